package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// passTimePerCounter is about four times what a pass costs for each counter of each charger.
	passTimePerCounter = 50 * time.Nanosecond
	// minPassInterval is the resolution of the caller's timers. Smaller depots never wait.
	minPassInterval = 5 * time.Millisecond
)

// applyAssignment starts the epoch, or applies an edit and keeps what is known of the chargers that remain.
func (r *Reconciler) applyAssignment(now unit.Instant, update *wire.DepotUpdate, wide *policy.WideRules) {
	assignment, previous := update.Assignment, r.layoutState
	depot, active, scheduled := r.getAssignedRules(update)
	count := len(depot.Chargers)
	selection := wide.Select(assignment.Depot.Labels, assignment.Depot.TimeZone)
	r.layoutState = layoutState{
		labels:          assignment.Depot.Labels,
		layout:          depot,
		policy:          active,
		readings:        &r.meters.readings,
		selection:       selection,
		schedule:        newScheduleState(assignment.Depot.TimeZone, scheduled.WithWideRules(selection)),
		chargers:        make([]chargerState, count),
		demands:         make([]allocator.Demand, count),
		isFast:          make([]bool, count),
		targets:         make([]unit.Amps, count),
		deadlines:       make([]unit.Instant, count),
		needsAllocation: true,
		passInterval:    getPassInterval(depot),
		nextPassAt:      unit.DistantPast,
		dirty:           layout.NewChargerList(count),
		waiting:         layout.NewChargerList(count),
		isCounterHeld:   make([]bool, len(depot.NewCounters())),
	}
	r.replaceWideRules(wide, previous.selection)
	r.policy.SetWideRules(selection)
	r.totals.addBudgets(update)
	r.readings.SetLayout(depot, r.readings.FindRenames(depot))
	r.policy.SetBaseLoad(r.readings.SumBaseLoad(meter.Stale), r.readings.SumBaseLoad(meter.Valid))
	r.planner, r.meters.horizon = allocation.NewPlanner(depot, r.demands, r.isFast), nil
	r.history.QueueEdit(unit.StoreTime(update.SavedUnixMicros))
	epoch := authority.Epoch{Update: update, Layout: depot, Policy: r.policy, Clock: r.clock, BaseLoad: r.readings.SumBaseLoad(meter.Outdated), GetHold: delivery.GetHold}
	previousIndexes := slices.Repeat([]int{authority.NewCharger}, count)
	if previous.authority == nil {
		r.authority = authority.New(r.config.Authority, now, epoch)
	} else {
		r.authority, previousIndexes = previous.authority.Edit(now, epoch)
	}
	if !r.readings.IsEmpty() {
		r.authority.InheritReadings()
	}
	r.ledger, r.shared.Layout, r.shared.Unanchored = r.authority.GetLedger(), depot, layout.NewChargerList(count)
	if previous.outlastingLoads != nil {
		r.outlastingLoads = depot.NewCounters()
		for counter := range r.outlastingLoads {
			if old, exists := previous.layout.FindCounter(depot, int32(counter)); exists {
				r.outlastingLoads[counter] = previous.outlastingLoads.Get(old)
			}
		}
	}
	if r.authority.IsSite() {
		r.siteFallbacks = r.newOfflineShares(previous.siteFallbacks)
	} else {
		r.offline = r.newOfflineShares(previous.offline)
	}
	r.assignChargers(now, &previous, previousIndexes)
}

func (r *Reconciler) assignChargers(now unit.Instant, previous *layoutState, previousIndexes []int) {
	for _, c := range previous.chargers {
		r.handles[c.handle] = authority.NewCharger
	}
	for index, previousIndex := range previousIndexes {
		c := &r.chargers[index]
		if previousIndex == authority.NewCharger {
			c.machine, c.handle = delivery.New(&r.shared, now, index, r.authority.GetCharger(index)), Handle(len(r.handles))
			r.handles = append(r.handles, index)
		} else {
			*c = previous.chargers[previousIndex]
			c.condition, c.lacksSteps = allocation.Prompt, false
			r.handles[c.handle] = index
		}
		c.progress = c.machine.GetProgress()
		c.progress.Index, c.progress.Authority = index, r.authority.GetCharger(index)
		r.assignVehicle(now, index)
		r.observeProgress(index)
		r.dirty.Add(index)
	}
	for _, c := range previous.chargers {
		if r.handles[c.handle] == authority.NewCharger {
			r.energy.RemoveCharger(int(c.handle), r.claim.Epoch)
		}
	}
	for _, index := range previous.waiting.Indexes {
		if next := r.handles[previous.chargers[index].handle]; next != authority.NewCharger {
			r.waiting.Add(next)
		}
	}
	if r.claim == nil || len(previous.chargers) != len(r.chargers) || slices.Contains(previousIndexes, authority.NewCharger) {
		r.buildClaim(uint64(r.authority.GetLayoutRevision()))
	}
}

// getPassInterval keeps a very large depot from spending all its time on allocations,
// one for each batch of answers, while the answers queue up.
func getPassInterval(depot *layout.Layout) time.Duration {
	var interval time.Duration
	for index := range depot.Chargers {
		interval += time.Duration(len(depot.Chargers[index].Counters)) * passTimePerCounter
	}
	if interval < minPassInterval {
		return 0
	}
	return interval
}
