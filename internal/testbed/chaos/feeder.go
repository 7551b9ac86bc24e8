package chaos

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

// The last depots of the fleet share a feeder, and two of them a branch of it. Only the
// clients of this file change them.

const (
	feederDepotCount = 3
	// feederRandomStream is below those of the other clients.
	feederRandomStream = -100
	// A total outlasts several faults, and a lease.
	maxTotalDuration = 60 * time.Second
	// A depot's vehicles stay long enough for its budget to follow them.
	maxDemandDuration = 3 * time.Second
)

var (
	feederLabels = map[string]string{"feeder": "east"}
	branchLabels = map[string]string{"feeder": "east", "branch": "1"}
)

func (r *run) getFeederDepots() []topology.Depot {
	return r.depots[len(r.depots)-feederDepotCount:]
}

func (r *run) labelFeederDepots() {
	depots := r.getFeederDepots()
	depots[0].Labels, depots[1].Labels, depots[2].Labels = feederLabels, branchLabels, branchLabels
}

// drawTotalAmps returns 7 to 14 A for each charger of depotCount depots, so that their fallbacks fit.
func (r *run) drawTotalAmps(random *rand.Rand, depotCount int) int32 {
	chargerCount := int32(depotCount * len(r.getFeederDepots()[0].Chargers))
	return 7*chargerCount + random.Int32N(7*chargerCount)
}

// enforceFeederTotal keeps the feeder under a total that was reported as enforced, for nearly all of the run.
func (r *run) enforceFeederTotal(ctx, loadContext context.Context, random *rand.Rand) {
	for loadContext.Err() == nil {
		put := &workload.RulePut{ID: "feeder", Rule: rules.Rule{
			Tier: rules.TierUtility, Scope: rules.Scope{Labels: feederLabels}, TotalMaxAmps: new(r.drawTotalAmps(random, feederDepotCount)),
		}}
		duration := time.Duration(random.Int64N(int64(maxTotalDuration)))
		if statusCode, _ := r.generator.SendRule(ctx, workload.Event{Put: put}, "?wait=enforced&timeout=2s"); statusCode != http.StatusOK {
			duration = time.Second
		}
		_ = wait.Sleep(loadContext, duration)
	}
}

// scheduleBranchTotal repeatedly schedules a total in watts that overlaps the feeder's.
func (r *run) scheduleBranchTotal(ctx, loadContext context.Context, random *rand.Rand) {
	const lead, duration = 15 * time.Second, 10 * time.Second
	for loadContext.Err() == nil {
		start := time.Now().Add(lead)
		put := &workload.RulePut{ID: "branch", Rule: rules.Rule{
			Tier: rules.TierSafety, Scope: rules.Scope{Labels: branchLabels}, StartTime: &start, EndTime: new(start.Add(duration)),
			TotalMaxWatts: new(r.drawTotalAmps(random, 1) * rules.GetWattsPerAmp(topology.DefaultVoltage)),
		}}
		_ = r.generator.WriteRule(ctx, workload.Event{Put: put}, "")
		_ = wait.Sleep(loadContext, time.Until(*put.EndTime))
	}
}

// moveFeederDemand fills or empties one depot after another, so that budgets are always moving.
func (r *run) moveFeederDemand(ctx, loadContext context.Context, random *rand.Rand) {
	for wait.Sleep(loadContext, time.Duration(random.Int64N(int64(maxDemandDuration)))) == nil {
		occupancy := drawElement([]float64{0, 0.2, 1}, random)
		var patches []sim.BatchItem
		for _, charger := range drawElement(r.getFeederDepots(), random).Chargers {
			var amps int32
			if random.Float64() < occupancy {
				amps = charger.MaxAmps
			}
			patches = append(patches, sim.BatchItem{ID: charger.ID, ChargerPatch: sim.ChargerPatch{DemandMaxAmps: &amps}})
		}
		_ = r.generator.PatchChargers(ctx, patches)
	}
}

// darkenFeederDepot cuts off all chargers of a depot, in one case in four past their leases.
func (i *injection) darkenFeederDepot(ctx context.Context) error {
	depot, duration := drawElement(i.getFeederDepots(), i.random), i.drawBriefDuration()
	if i.random.IntN(4) == 0 {
		duration = pastLeaseDuration
	}
	i.record.faultyChargers = map[string]bool{}
	for _, charger := range depot.Chargers {
		i.record.faultyChargers[charger.ID] = true
	}
	setLoss := func(probability float64) error {
		var patches []sim.BatchItem
		for _, charger := range depot.Chargers {
			patches = append(patches, sim.BatchItem{ID: charger.ID, ChargerPatch: sim.ChargerPatch{UplinkLoss: &probability, DownlinkLoss: &probability}})
		}
		return i.generator.PatchChargers(ctx, patches)
	}
	i.logStep("cut depot %s off for %v", depot.ID, duration)
	if err := setLoss(1); err != nil {
		return err
	}
	return undoAfter(ctx, duration, func() error { return setLoss(0) })
}
