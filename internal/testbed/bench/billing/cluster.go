package billing

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	gatewayCount     = 3
	chargersPerDepot = 50
	maxAmps          = 32

	// Each of cutDepotCount depots has one native charger, whose safety cap is lowered and raised in turn.
	cutDepotCount = 8
	cutAmps       = 10
	cutInterval   = 200 * time.Millisecond
	cutTimeout    = 30 * time.Second
)

func buildDepot(id string, protocol topology.Protocol, chargerIDs ...string) topology.Depot {
	depot := topology.Depot{ID: id, Circuits: []topology.Circuit{{ID: "main", RatingAmps: int32(maxAmps * len(chargerIDs))}}}
	for _, chargerID := range chargerIDs {
		depot.Chargers = append(depot.Chargers, topology.Charger{ID: chargerID, Circuit: "main", MaxAmps: maxAmps, FallbackAmps: 6, Protocol: protocol})
	}
	return depot
}

func formatCutID(depotIndex int) string {
	return fmt.Sprintf("cut-%d", depotIndex)
}

func (r *run) startCluster(ctx context.Context, fail context.CancelCauseFunc) (err error) {
	fleet := &topology.Fleet{}
	for index := range cutDepotCount {
		fleet.Depots = append(fleet.Depots, buildDepot(formatCutID(index), topology.ProtocolNative, formatCutID(index)))
	}
	r.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: r.Binary, Directory: r.Directory, Fleet: fleet, GatewayCount: gatewayCount, CSMSURL: r.csms.url,
		OnUnexpectedExit: func(node *localcluster.Node, err error) { fail(fmt.Errorf("%s exited: %w", node.Name, err)) },
	})
	if err == nil {
		r.api = client.New(r.cluster.APIURL, r.cluster.Tokens[token.RoleAdmin])
	}
	return err
}

// addChargers plugs the native chargers, and adds the OCPP chargers, which no simulator runs.
func (r *run) addChargers(ctx context.Context) error {
	for index := range cutDepotCount {
		if err := r.cluster.Request(ctx, http.MethodPatch, r.cluster.GetChargerURL(formatCutID(index)), map[string]int{"demand_max_amps": maxAmps}, nil); err != nil {
			return err
		}
	}
	issuer, err := pki.LoadChargerIssuer(r.cluster.GetFiles().GetChargerIssuerPath())
	if err != nil {
		return err
	}
	link := &chargerLink{httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: issuer.OCPPClientConfig()}}}
	for _, gateway := range r.cluster.GetNodes(localcluster.RoleGateway) {
		link.gatewayAddresses = append(link.gatewayAddresses, gateway.OCPPAddress)
	}
	patch := &client.TopologyPatch{}
	var chargerIDs []string
	for index := range r.ChargerCount {
		added := &charger{
			chargerLink: link, id: fmt.Sprintf("van-%d", index), index: index, recorder: r.recorder,
			payloadBytes: r.PayloadBytes, interval: time.Duration(r.ChargerCount) * time.Second / time.Duration(r.Rate), resentNumbers: map[int]bool{},
		}
		if added.password, err = passwordfile.AddPassword(r.cluster.GetFiles().GetOCPPPasswordsPath(), added.id); err != nil {
			return err
		}
		r.chargers, chargerIDs = append(r.chargers, added), append(chargerIDs, added.id)
		if len(chargerIDs) == chargersPerDepot || index == r.ChargerCount-1 {
			patch.Depots, chargerIDs = append(patch.Depots, buildDepot(fmt.Sprintf("vans-%d", len(patch.Depots)), topology.ProtocolOCPP, chargerIDs...)), nil
		}
	}
	_, err = r.api.PatchTopology(ctx, patch, client.WriteOptions{})
	return err
}

// runCuts times each lowering of a safety cap from its request until it is enforced. It returns nil when ctx ends.
func (r *run) runCuts(ctx context.Context, depotIndex int) error {
	id := formatCutID(depotIndex)
	for isCut := true; wait.Sleep(ctx, cutInterval) == nil; isCut = !isCut {
		rule, start := client.Rule{Tier: rules.TierSafety, Scope: rules.Scope{Depot: id}, MaxAmps: new(int32(maxAmps))}, time.Now()
		if isCut {
			*rule.MaxAmps = cutAmps
		}
		result, err := r.api.PutRule(ctx, id, rule, client.WriteOptions{WaitTimeout: cutTimeout})
		switch {
		case ctx.Err() != nil:
		case err != nil:
			return fmt.Errorf("save the cap of depot %s: %w", id, err)
		case result.Status != client.RuleEnforced:
			return fmt.Errorf("the cap of depot %s is %s after %v", id, result.Status, cutTimeout)
		case isCut:
			r.recorder.recordCut(time.Since(start))
		}
	}
	return nil
}
