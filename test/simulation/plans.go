package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// This file has the schedules with departures. The ranks and ceilings of a plan count as operator rules for P4 and P8.
// What a plan must leave each vehicle is the oracle's own knowledge, and follows docs/planning.md.

// maxOrderRestartCount bounds the plans that restart the time to converge, so that plans which never settle fail.
const maxOrderRestartCount = 2

// planCeilingLifetime is the age at which a plan must stop deferring.
const planCeilingLifetime = 15 * time.Minute

var planActions = []action{
	{"change departure", 4, newAdminAction(func(w *world) { w.changeDeparture(drawOne(w.scheduler, w.site.slots...)) })},
	{"change plan settings", 1, newAdminAction((*world).changePlanSettings)},
	{"stall planner", 1, func(w *world, until time.Duration) { w.plannerStalledUntil = max(w.plannerStalledUntil, until) }},
}

// plannedSite is the part of a world that only schedules with departures use.
type plannedSite struct {
	planner             roster.Planner
	plannerStalledUntil time.Duration
	orderChangedAt      time.Duration
	// ownersWithPlans has each epoch that has had a plan.
	ownersWithPlans []*ownedDepot
	// hasHadDeparture is indexed by slot. hasHadDefault and hasHadObjective are for any depot.
	hasHadDeparture                [maxSlotCount]bool
	hasHadDefault, hasHadObjective bool
}

// directive is what a plan says of one charger. A rank of 0 means equal sharing.
type directive struct {
	rank                                               int
	usableAmps, protectedAmps, steadyAmps, ceilingAmps int32
}

// order is indexed by slot.
type order [maxSlotCount]directive

func (w *world) savePlanningItem(item *wire.PlanningItem) (isSaved bool) {
	header := planning.GetHeader(item)
	w.logf(label("admin"), "saves %v", item)
	return w.savePlanningOperation(&wire.PlanningOperation{Kind: header.Kind, Id: header.ID, Item: item})
}

func (w *world) savePlanningOperation(operation *wire.PlanningOperation) (isSaved bool) {
	return w.store.commitWrite(&wire.Write{Change: &wire.Write_Planning{Planning: &wire.PlanningBatch{Operations: []*wire.PlanningOperation{operation}}}}) != 0
}

func (w *world) addDepartures() {
	for _, s := range w.site.slots {
		w.changeDeparture(s)
	}
	if w.drawBool(0.4) {
		w.changePlanSettings()
	}
}

// changeDeparture draws needs from a few minutes of charging to more than any stay allows.
func (w *world) changeDeparture(s *slot) {
	if w.drawBool(0.2) {
		w.logf(label("admin"), "deletes the departure of %s", s.id)
		w.savePlanningOperation(&wire.PlanningOperation{Kind: planning.KindDeparture, Id: s.id})
		return
	}
	w.saveDeparture(s, w.drawLogDuration(20*time.Second, 12*time.Hour), drawOne[int64](w.scheduler, 1000, 5000, 20_000, 60_000, 400_000))
}

func (w *world) saveDeparture(s *slot, stay time.Duration, energyWh int64) {
	departure := &wire.Departure{Id: s.id, ChargerId: s.id, DepartureUnixMicros: w.store.readWallClock() + stay.Microseconds(), EnergyWh: energyWh}
	if w.savePlanningItem(&wire.PlanningItem{Departure: departure}) {
		w.hasHadDeparture[s.index] = true
		w.statistics.DepartureCount++
	}
}

func (w *world) changePlanSettings() {
	settings := &wire.PlanSettings{DepotId: drawOne(w.scheduler, w.site.depots...).Id, Objective: drawOne(w.scheduler, "", "cost", "cost", "peak")}
	if w.drawBool(0.3) {
		settings.DefaultDeparture = &wire.DefaultDeparture{Time: fmt.Sprintf("%02d:00", w.random.IntN(24)), EnergyWh: 20_000}
	}
	w.savePlanSettings(settings)
}

// savePlanSettings adds a tariff whose next two hours are expensive.
func (w *world) savePlanSettings(settings *wire.PlanSettings) {
	now := w.store.readWallClock()
	w.savePlanningItem(&wire.PlanningItem{Tariff: &wire.Tariff{
		DepotId: settings.DepotId, Currency: "EUR", BaseMicrosPerKwh: new(int64(100_000)),
		Prices: []*wire.DatedPrice{{StartUnixMicros: now - time.Hour.Microseconds(), EndUnixMicros: now + 2*time.Hour.Microseconds(), MicrosPerKwh: 400_000}},
	}})
	w.savePlanningItem(&wire.PlanningItem{Settings: settings})
	w.hasHadDefault, w.hasHadObjective = w.hasHadDefault || settings.DefaultDeparture != nil, w.hasHadObjective || settings.Objective != ""
}

// planDepot is a worker, which may be slow.
func (c *controller) planDepot(depot *ownedDepot, input *roster.Input) {
	c.schedule(max(c.now+c.drawLogDuration(time.Millisecond, time.Second), c.plannerStalledUntil), &c.process, func() {
		result := c.planner.ComputeResult(input)
		if result.Failure != "" {
			c.oracle.reportViolation(PropertyNoPanic, "%s", result.Failure)
		}
		if c.checkRanks(input, result); !depot.hasEnded {
			depot.reconciler.HandlePlan(input, result)
			depot.needsStep = true
			c.stepDepots()
		}
	})
}

// recordOrder leaves out what no departure, objective or offline limit accounts for, so that the reference does not follow such a plan.
func (c *controller) recordOrder(depot *ownedDepot) {
	var latest order
	for id, d := range depot.reconciler.IterateDirectives {
		if s := c.site.getSlot(id); c.hasHadDeparture[s.index] || c.hasHadDefault {
			latest[s.index] = directive{d.Rank, int32(d.UsableAmps), int32(d.ProtectedAmps), 0, unlimitedAmps}
			if c.options.HasOfflineLimits {
				latest[s.index].steadyAmps = int32(d.SteadyAmps)
			}
			// Standby current for expected vehicles may lower a limit to the steady current, and no further.
			if c.hasHadObjective || latest[s.index].steadyAmps > 0 && d.CeilingAmps >= d.SteadyAmps {
				latest[s.index].ceilingAmps = min(int32(d.CeilingAmps), unlimitedAmps)
			}
		}
	}
	if latest == depot.getOrder() {
		return
	}
	if len(depot.orders) == 0 {
		c.ownersWithPlans, depot.orders = append(c.ownersWithPlans, depot), timeline[order]{{}}
	}
	c.logf(c, "follows the order %v in %s", latest, depot.claim.DepotId)
	c.statistics.OrderCount++
	depot.orders, c.orderChangedAt = append(depot.orders, timelineEntry[order]{c.now, latest}), c.now
}

func (d *ownedDepot) getOrder() order {
	if len(d.orders) == 0 {
		return order{}
	}
	return d.orders[len(d.orders)-1].value
}

// getPresentOrder returns the directive that each charger has from its present owner.
func (w *world) getPresentOrder() (present order) {
	for _, s := range w.site.slots {
		if s.owner == nil {
			continue
		}
		if depot := s.owner.findDepot(s.depotID); depot != nil {
			present[s.index] = depot.getOrder()[s.index]
		}
	}
	return present
}

// mayPauseInOrder reports whether any recent plan that ranks the paused device leaves it no room.
func (p *pauseInputs) mayPauseInOrder(allowed limits, baseLoad *circuitAmps, choices [][]load, pausedIndex int) bool {
	slotIndex := p.paused.slot.index
	// Reserved standby current goes before the ranks, so idle chargers count too.
	if len(p.ownersWithPlans) > 0 && !slices.Contains(allowed.reservesStandby[:], true) {
		choices = removeUnrelatedLoads(choices, choices[pausedIndex])
	}
	for _, owner := range p.ownersWithPlans {
		if owner.hasEnded && owner.endedAt < p.start {
			continue
		}
		for _, entry := range owner.orders.listSince(p.start) {
			if allowed.order = entry.value; allowed.order[slotIndex].rank == 0 {
				continue
			}
			for _, budgeted := range p.listBudgetedLimits(allowed, baseLoad) {
				for loads := range listCombinations(choices) {
					if admitVehicles(&budgeted, loads).targets[pausedIndex] == 0 {
						return true
					}
				}
			}
		}
	}
	return false
}

func (c *chargerLimits) getProtectedFallback() int32 {
	if c.isAtSite {
		return 0
	}
	return c.fallbackAmps
}

func (d directive) getProtectedAmps(c *chargerLimits, demand charger.Demand) int32 {
	if amps := max(d.protectedAmps, c.getProtectedFallback(), c.floorAmps); amps > 0 {
		return max(amps, getLowerAmps(demand))
	}
	return 0
}

// applyOrder returns the floors and caps that allowed.order amounts to.
func applyOrder(allowed *limits, loads []load) limits {
	result := *allowed
	result.order = order{}
	equalShares := computeTargets(&result, loads)
	a := allocation{limits: result, loads: loads}
	var vehicles []int
	for index, l := range loads {
		switch {
		case l.fixedAmps != notFixed:
			a.raiseTarget(index, l.fixedAmps)
		case l.demand.MaxAmps > 0:
			vehicles = append(vehicles, index)
		case allowed.reservesStandby[l.placement.depotIndex]:
			a.raiseTarget(index, equalShares[index])
		}
	}
	var protectedAmps [maxDeviceCount]int32
	var isOrdered [maxDepotCount]bool
	for _, index := range vehicles {
		l := &loads[index]
		d, c := allowed.order[l.slotIndex], &a.chargers[l.slotIndex]
		if d.rank == 0 {
			a.raiseTarget(index, equalShares[index])
			continue
		}
		isOrdered[l.placement.depotIndex] = true
		if protectedAmps[index] = d.getProtectedAmps(c, l.demand); c.priority <= 0 {
			c.capAmps = min(c.capAmps, max(d.ceilingAmps, protectedAmps[index]))
		}
		a.raiseTarget(index, min(equalShares[index], protectedAmps[index]))
	}
	// Within a priority, the minimums of the protected currents come first, then those currents, then the ranks with their steady and their usable currents, and then the vehicles without one.
	type turn struct {
		index, stage int
		amps         int32
	}
	var turns []turn
	for _, index := range vehicles {
		if d := allowed.order[loads[index].slotIndex]; d.rank > 0 {
			if d.steadyAmps > 0 {
				turns = append(turns, turn{index, 1, max(d.steadyAmps, getLowerAmps(loads[index].demand))})
			}
			turns = append(turns, turn{index, -1, min(protectedAmps[index], getLowerAmps(loads[index].demand))})
			turns = append(turns, turn{index, 0, protectedAmps[index]}, turn{index, 2, max(d.usableAmps, getLowerAmps(loads[index].demand))})
		} else {
			turns = append(turns, turn{index, 3, unlimitedAmps})
		}
	}
	slices.SortStableFunc(turns, func(x, y turn) int {
		first, second := loads[x.index].slotIndex, loads[y.index].slotIndex
		return cmp.Or(cmp.Compare(a.chargers[second].priority, a.chargers[first].priority), x.stage-y.stage, allowed.order[first].rank-allowed.order[second].rank, first-second)
	})
	for _, t := range turns {
		if amps := min(t.amps-a.targets[t.index], a.getMaxIncrease(t.index)); amps > 0 && a.targets[t.index]+amps >= getLowerAmps(loads[t.index].demand) {
			a.raiseTarget(t.index, amps)
		}
	}
	for _, index := range vehicles {
		if slotIndex := loads[index].slotIndex; isOrdered[loads[index].placement.depotIndex] {
			result.chargers[slotIndex].floorAmps, result.chargers[slotIndex].capAmps = a.targets[index], a.chargers[slotIndex].capAmps
			if a.targets[index] == 0 {
				result.chargers[slotIndex].capAmps = 0
			}
		}
	}
	return result
}

// capDeferredVehicles lowers allowed to what the depots may ask of a total. That excludes the current that a plan defers.
func (w *world) capDeferredVehicles(allowed *limits) {
	present := w.getPresentOrder()
	for _, d := range w.listAllDevices() {
		if planned, c := present[d.slot.index], &allowed.chargers[d.slot.index]; d.isActive() && d.demand.MaxAmps > 0 && planned.rank > 0 && planned.steadyAmps == 0 && c.priority <= 0 && !c.isAtSite {
			c.capAmps = min(c.capAmps, max(planned.ceilingAmps, planned.getProtectedAmps(c, d.demand)))
		}
	}
}

// deferAllVehicles gives every vehicle so little need that it waits for the cheap hours.
func (w *world) deferAllVehicles() {
	for _, s := range w.site.slots {
		w.saveDeparture(s, 10*time.Hour, 5000)
	}
	for _, depot := range w.site.depots {
		w.savePlanSettings(&wire.PlanSettings{DepotId: depot.Id, Objective: "cost"})
	}
	for _, d := range w.devices {
		d.setDemand(charger.Demand{MaxAmps: 32})
	}
	w.endFaults()
	w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
}

// requireNoDirective goes by the owner's directive. checkConvergence then shows that the limit follows it.
func (w *world) requireNoDirective(s *slot, cause string, isViolated func(directive) bool) {
	if w.checkConvergence(w.getConvergenceTimeout(), settlingDuration); isViolated(w.getPresentOrder()[s.index]) {
		w.oracle.reportViolation(PropertyConvergence, "%s still follows %+v %s", s.id, w.getPresentOrder()[s.index], cause)
	}
}

// runStoppedPlanner checks that a missing plan defers no vehicle.
func (w *world) runStoppedPlanner() {
	w.deferAllVehicles()
	w.plannerStalledUntil = w.now + 24*time.Hour
	w.runUntil(w.now + 2*time.Second)
	d, isRanked := w.drawDevice(), func(d directive) bool { return d.rank > 0 }
	switch w.random.IntN(3) {
	case 0:
		d.setPlugged(false)
		w.runUntil(w.now + 10*time.Second)
		d.setPlugged(true)
		w.requireNoDirective(d.slot, "with another vehicle", isRanked)
	case 1:
		w.store.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, d.slot.owner.getID())
		w.runUntil(w.now + 20*time.Second)
		w.requireNoDirective(d.slot, "after a takeover", isRanked)
	default:
		w.runUntil(w.now + planCeilingLifetime)
		w.requireNoDirective(d.slot, "after 15 minutes without a plan", func(d directive) bool { return d.rank > 0 && d.ceilingAmps != unlimitedAmps })
	}
}

// runUnresumableStations checks that a plan pauses no station that would end its transaction.
func (w *world) runUnresumableStations() {
	if !w.hasCSMS { // The gateway restarts a transaction with an id tag of its own then.
		return
	}
	w.editTopology(func(edited *wiring) {
		for _, config := range edited.depots[0].Chargers {
			if config.Ocpp != nil {
				config.Ocpp.ResumeIdTag = ""
			}
		}
	})
	for _, s := range w.stations {
		s.charger.Quirks = listQuirks(ocppcharger.EndsAtZero)
	}
	w.settleQuirks()
	var running []*station
	for _, s := range w.stations {
		if s.charger.GetDrawAmps() > 0 && s.charger.Config.Version == codec.Version16 { // In 2.0.1 the gateway can make it keep its transaction.
			running = append(running, s)
		}
	}
	for _, s := range running {
		w.saveDeparture(s.slot, 10*time.Hour, 5000)
		w.savePlanSettings(&wire.PlanSettings{DepotId: s.slot.depotID, Objective: "cost"})
	}
	w.runUntil(w.now + steadyDuration)
	for _, s := range running {
		if s.charger.GetDrawAmps() == 0 {
			w.oracle.recordViolation(PropertyNoStop, "a plan pauses %v, which cannot resume", s)
		}
	}
}
