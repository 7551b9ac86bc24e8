package load

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	prepareTimeout      = 3 * time.Minute
	pollInterval        = 200 * time.Millisecond
	concurrentPollCount = 8
	maxChargerBatchSize = 1000
)

// Prepare applies the workload's setup and waits until the fleet has converged.
func (g *Generator) Prepare(ctx context.Context) error {
	g.config.Progress.Print("applying the setup and waiting for the fleet to converge")
	if err := g.ensureTopology(ctx); err != nil {
		return err
	}
	if err := g.locateChargers(ctx); err != nil {
		return err
	}
	if err := g.createFloodTokens(ctx); err != nil {
		return err
	}
	var patches []sim.BatchItem
	for _, event := range g.config.Workload.Setup {
		if event.Charger != nil {
			patches = append(patches, *event.Charger)
		} else if g.isCoordinator() && event.Departure == nil {
			if err := g.WriteRule(ctx, event, ""); err != nil {
				return err
			}
		}
	}
	if err := g.PatchChargers(ctx, patches); err != nil {
		return err
	}
	if err := g.saveDepartures(ctx); err != nil {
		return err
	}
	return g.WaitForConvergence(ctx, prepareTimeout)
}

// ensureTopology creates the fleet in an empty cluster. It never replaces one,
// since the cluster may serve real chargers.
func (g *Generator) ensureTopology(ctx context.Context) error {
	if !g.isCoordinator() {
		return nil
	}
	expected := g.config.Workload.Fleet
	var actual topology.Fleet
	if err := g.query(ctx, "/v1/topology", &actual); err != nil {
		return err
	}
	if len(actual.Depots) == 0 {
		for _, depots := range expected.SplitDepots() {
			request := g.newRequest(http.MethodPatch, "/v1/topology", client.TopologyPatch{Depots: depots}, time.Now())
			if err := sendOnce(ctx, g.apiEndpoints, request).decode(request, nil); err != nil {
				return err
			}
		}
		return nil
	}
	if !slices.Equal(listPlacements(&actual), listPlacements(expected)) {
		return fmt.Errorf("the cluster's %d depots differ from the workload's %d; start it on the file that --write-topology writes for the same workload, scale and seed",
			len(actual.Depots), len(expected.Depots))
	}
	return nil
}

func listPlacements(fleet *topology.Fleet) []string {
	var placements []string
	for _, depot := range fleet.Depots {
		for _, charger := range depot.Chargers {
			placements = append(placements, fmt.Sprintln(depot.ID, charger.Circuit, charger.ID, charger.MaxAmps))
		}
	}
	slices.Sort(placements)
	return placements
}

func (g *Generator) locateChargers(ctx context.Context) error {
	for index := range g.simulators {
		states, err := g.listSimulatorChargers(ctx, index)
		if err != nil {
			return err
		}
		for _, state := range states {
			g.simulatorIndexes[state.ID] = index
		}
	}
	return nil
}

func (g *Generator) listSimulatorChargers(ctx context.Context, simulatorIndex int) ([]sim.ChargerView, error) {
	var list sim.ChargerList
	request := g.newRequest(http.MethodGet, "/v1/chargers", nil, time.Now())
	err := g.callSimulator(ctx, simulatorIndex, request, &list)
	return list.Chargers, err
}

func (g *Generator) callSimulator(ctx context.Context, simulatorIndex int, request *Request, result any) error {
	return sendOnce(ctx, []endpoint{g.simulators[simulatorIndex]}, request).decode(request, result)
}

// ListChargers returns the state of the chargers of all the generator's simulators.
func (g *Generator) ListChargers(ctx context.Context) ([]sim.ChargerView, error) {
	var all []sim.ChargerView
	for index := range g.simulators {
		states, err := g.listSimulatorChargers(ctx, index)
		if err != nil {
			return nil, err
		}
		all = append(all, states...)
	}
	return all, nil
}

// GetLinkBytes returns the traffic of the chargers of all the generator's simulators so far.
func (g *Generator) GetLinkBytes(ctx context.Context) (int64, error) {
	var totalBytes int64
	for index := range g.simulators {
		var traffic sim.Traffic
		if err := g.callSimulator(ctx, index, g.newRequest(http.MethodGet, "/v1/traffic", nil, time.Now()), &traffic); err != nil {
			return 0, err
		}
		totalBytes += traffic.LinkBytes
	}
	return totalBytes, nil
}

// PatchChargers changes those of the chargers that the generator's simulators hold.
func (g *Generator) PatchChargers(ctx context.Context, patches []sim.BatchItem) error {
	bySimulator := make(map[int][]sim.BatchItem)
	for _, patch := range patches {
		if index, isOwn := g.simulatorIndexes[patch.ID]; isOwn {
			bySimulator[index] = append(bySimulator[index], patch)
		}
	}
	for index, own := range bySimulator {
		for batch := range slices.Chunk(own, maxChargerBatchSize) {
			if err := g.callSimulator(ctx, index, g.newChargerRequest(batch, time.Now()), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// RebootCharger restarts a charger of one of the generator's simulators.
func (g *Generator) RebootCharger(ctx context.Context, id string, downtime time.Duration) error {
	body := map[string]int64{"downtime_ms": downtime.Milliseconds()}
	return g.callSimulator(ctx, g.simulatorIndexes[id], g.newRequest(http.MethodPost, "/v1/chargers/"+url.PathEscape(id)+"/reboot", body, time.Now()), nil)
}

// WaitForConvergence returns once each charger of the generator's shard has been
// seen responsive and at its target, under a confirmed owner. Under load, that is
// never so for all at once. An unresponsive charger's target proves nothing, since
// it is at most what the charger holds.
func (g *Generator) WaitForConvergence(ctx context.Context, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentPollCount)
	for _, depot := range g.config.Workload.Fleet.Depots {
		if g.isInShard(depot.ID) && depot.ID != g.config.Workload.UncontrolledDepot {
			group.Go(func() error { return g.waitForDepot(ctx, depot.ID, deadline) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("the fleet has not converged within %v: %w", timeout, err)
	}
	return nil
}

func (g *Generator) waitForDepot(ctx context.Context, depotID string, deadline time.Time) error {
	hasConverged := make(map[string]bool)
	for ctx.Err() == nil {
		err := g.checkDepotConvergence(ctx, depotID, hasConverged)
		if err == nil || time.Now().After(deadline) || wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// checkDepotConvergence adds chargers to hasConverged, and returns an error that
// names one that is still missing.
func (g *Generator) checkDepotConvergence(ctx context.Context, depotID string, hasConverged map[string]bool) error {
	var status client.DepotStatus
	err := g.query(ctx, "/v1/depots/"+url.PathEscape(depotID)+"/status", &status)
	if status.Condition == client.ConditionUnconfirmed || status.Condition == client.ConditionOffline {
		return fmt.Errorf("the owner of depot %s has no confirmation from the store", depotID)
	}
	for _, charger := range status.Chargers {
		if charger.Connected && charger.Responsive && charger.LimitAmps == charger.TargetAmps {
			hasConverged[charger.ID] = true
		} else if !hasConverged[charger.ID] {
			err = fmt.Errorf("charger %s has limit %d A and target %d A, connected %t, responsive %t",
				charger.ID, charger.LimitAmps, charger.TargetAmps, charger.Connected, charger.Responsive)
		}
	}
	return err
}
