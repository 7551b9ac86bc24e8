package chaos

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

// The models that cannot be trusted have a depot of their own, with two 32 A chargers on each
// circuit and a cap of 40 A. The ledger counts 64 A there, so the cap is never enforced and the
// verifier cannot check it. This file checks what the vehicles really draw.
const (
	quirkDepotID      = "quirks"
	quirkMaxAmps      = 32
	quirkCapAmps      = 40
	quirkPollInterval = 200 * time.Millisecond
)

var (
	// trustedQuirks are spread over the other depots, where every promise must still hold.
	trustedQuirks = []ocppcharger.Quirk{
		ocppcharger.IgnoresScheduleCall, ocppcharger.ShortScheduleError, ocppcharger.EndsAtZero, ocppcharger.NonstandardSamples,
	}
	untrustedModels = [][]ocppcharger.Quirk{
		{ocppcharger.SingleStackLevel}, {ocppcharger.LacksMaximumProfile}, {ocppcharger.MalformedSettings}, {ocppcharger.AcceptsNoProfile},
		{ocppcharger.ExtraConnector, ocppcharger.LacksTrigger},
	}
)

// addQuirks gives one of trustedQuirks to every third OCPP charger, and adds the depot of untrustedModels.
func (r *run) addQuirks() {
	if !r.hasOCPP {
		return
	}
	count := 0
	for _, depot := range r.depots {
		for index := range depot.Chargers {
			if charger := &depot.Chargers[index]; charger.OCPP != nil && index%3 == 0 {
				model := *charger.OCPP
				model.FirmwareVersion = ocppcharger.FormatFirmwareVersion(trustedQuirks[count%len(trustedQuirks)])
				charger.OCPP = &model
				count++
			}
		}
	}
	// The workload's events go on using the original fleet, whose last depots are the idle ones.
	fleet := *r.config.Workload.Fleet
	fleet.Depots = append(slices.Clip(r.depots), newQuirkDepot())
	r.config.Workload.Fleet, r.config.Workload.UncontrolledDepot = &fleet, quirkDepotID
}

func newQuirkDepot() topology.Depot {
	depot := topology.Depot{ID: quirkDepotID, Circuits: []topology.Circuit{{ID: "main", RatingAmps: int32(2 * quirkMaxAmps * len(untrustedModels))}}}
	for _, quirks := range untrustedModels {
		circuitID := string(quirks[0])
		depot.Circuits = append(depot.Circuits, topology.Circuit{ID: circuitID, Parent: "main", RatingAmps: 2 * quirkMaxAmps})
		for number := range 2 {
			depot.Chargers = append(depot.Chargers, topology.Charger{
				ID: fmt.Sprintf("%s-%d", circuitID, number+1), Circuit: circuitID, MaxAmps: quirkMaxAmps, Protocol: topology.ProtocolOCPP,
				SettleSeconds: new(int32(0)), MinPauseSeconds: new(int32(0)), MinIncreaseIntervalSeconds: new(int32(0)),
				OCPP: &topology.OCPPModel{
					Trust: topology.TrustAcknowledged, LeaseSeconds: topology.MinLeaseSeconds, FirmwareVersion: ocppcharger.FormatFirmwareVersion(quirks...),
				},
			})
		}
	}
	return depot
}

// startQuirkDepot plugs the vehicles in after the commissioning, as the manual says.
func (r *run) startQuirkDepot(ctx context.Context) error {
	if !r.hasOCPP {
		return nil
	}
	depot := newQuirkDepot()
	for _, circuit := range depot.Circuits[1:] {
		if err := r.capQuirkDepot(ctx, circuit.ID, quirkCapAmps); err != nil {
			return err
		}
	}
	var patches []sim.BatchItem
	for _, charger := range depot.Chargers {
		patches = append(patches, sim.BatchItem{ID: charger.ID, ChargerPatch: sim.ChargerPatch{DemandMaxAmps: new(int32(quirkMaxAmps))}})
	}
	if err := undoAfter(ctx, healthyInterval, func() error { return r.generator.PatchChargers(ctx, patches) }); err != nil {
		return err
	}
	return r.waitForQuirkDraw(ctx, topology.DefaultMinAmps, quirkCapAmps)
}

func (r *run) capQuirkDepot(ctx context.Context, circuitID string, amps int32) error {
	rule := rules.Rule{Tier: rules.TierSafety, Scope: rules.Scope{Depot: quirkDepotID, Circuit: circuitID}, MaxAmps: &amps}
	return r.generator.WriteRule(ctx, workload.Event{Put: &workload.RulePut{ID: quirkDepotID + "." + circuitID, Rule: rule}}, "")
}

// checkQuirkDraw fails unless the vehicles on each circuit draw from minAmps to maxAmps.
func (r *run) checkQuirkDraw(ctx context.Context, minAmps, maxAmps int32) error {
	for pair := range slices.Chunk(newQuirkDepot().Chargers, 2) {
		// Current that moves between two requests must not count twice, so the first charger is read again.
		var views [3]sim.ChargerView
		for index := range views {
			if err := r.cluster.Request(ctx, http.MethodGet, r.cluster.GetChargerURL(pair[index%2].ID), nil, &views[index]); err != nil {
				return err
			}
		}
		if amps := min(*views[0].DrawAmps, *views[2].DrawAmps) + *views[1].DrawAmps; amps < minAmps || amps > maxAmps {
			return fmt.Errorf("circuit %s draws %d A at %s, expected %d to %d A", pair[0].Circuit, amps, time.Now().UTC().Format("15:04:05.000"), minAmps, maxAmps)
		}
	}
	return nil
}

func (r *run) waitForQuirkDraw(ctx context.Context, minAmps, maxAmps int32) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		if err := r.checkQuirkDraw(ctx, minAmps, maxAmps); err == nil || time.Now().After(deadline) || wait.Sleep(ctx, quirkPollInterval) != nil {
			return err
		}
	}
}

func (r *run) watchQuirkDepot(ctx, loadContext context.Context) {
	for r.hasOCPP && wait.Sleep(loadContext, quirkPollInterval) == nil {
		if err := r.checkQuirkDraw(ctx, 0, quirkCapAmps); err != nil {
			r.quirkExcess.CompareAndSwap(nil, &err)
		}
	}
}

// checkQuirkDepot follows each fault.
func (i *injection) checkQuirkDepot(ctx context.Context) {
	if i.hasOCPP {
		i.check(expectQuirksCharge, i.waitForQuirkDraw(ctx, topology.DefaultMinAmps, quirkCapAmps))
		i.check(expectQuirksWithinCap, *cmp.Or(i.quirkExcess.Swap(nil), new(error)))
	}
}

// disturbQuirkDepot requires that a safety cap of 0 A stops every vehicle, also across a reboot.
func (i *injection) disturbQuirkDepot(ctx context.Context) error {
	depot := newQuirkDepot()
	i.logStep("reboot chargers of depot %s, and cap it at 0 A", quirkDepotID)
	for _, index := range i.random.Perm(len(depot.Chargers))[:len(depot.Chargers)/2] {
		if err := i.generator.RebootCharger(ctx, depot.Chargers[index].ID, i.drawBriefDuration()); err != nil {
			return err
		}
	}
	root := depot.Circuits[0]
	if err := i.capQuirkDepot(ctx, root.ID, 0); err != nil {
		return err
	}
	i.check(expectQuirksWithinCap, undoAfter(ctx, maxBriefDuration, func() error { return i.waitForQuirkDraw(ctx, 0, 0) }))
	return i.capQuirkDepot(ctx, root.ID, root.RatingAmps)
}
