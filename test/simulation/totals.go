package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	wattsPerAmp = 3 * topology.DefaultVoltage
	// maxStartAmps is the highest current that a vehicle needs to start.
	maxStartAmps = 10
)

var feederLabels = map[string]string{"feeder": "east"}

// totalActions are added to a schedule with Options.HasTotals.
var totalActions = []action{
	{"change total", 6, newAdminAction((*world).changeTotal)},
	{"change feeder", 1, newAdminAction((*world).changeFeeder)},
	{"move demand between depots", 12, (*world).moveDemand},
}

// total is a cap on the sum over sites. Like a capacity, a lower value holds from when the
// store reports it as enforced, and a scheduled one from its start if it was reported as secured.
type total struct {
	rule                    *wire.Rule
	coversSite              [maxDepotCount]bool
	savedAmps, enforcedAmps int32
	capSchedule
}

// changeTotal saves one of two totals, which overlap and are often scheduled.
func (w *world) changeTotal() {
	rule := &wire.Rule{}
	if w.drawBool(0.35) {
		rule = w.drawScheduledCap(drawOne(w.scheduler, w.drawDuration(0, 15*time.Second), w.drawDuration(0, 70*time.Second)))
	}
	rule = &wire.Rule{
		Id: drawOne(w.scheduler, "total.fleet", "total.fleet", "total.feeder"), Tier: drawOne(w.scheduler, "safety", "utility"), Scope: &wire.Scope{Fleet: true},
		StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily,
	}
	if rule.Id == "total.feeder" {
		rule.Scope = &wire.Scope{Labels: feederLabels}
	}
	if amps := w.random.Int32N(40); w.drawBool(0.7) {
		rule.TotalMaxAmps = &amps
	} else {
		rule.TotalMaxWatts = new(amps*wattsPerAmp + w.random.Int32N(wattsPerAmp))
	}
	w.saveRule(rule)
}

// changeFeeder makes a depot join or leave the label scope.
func (w *world) changeFeeder() {
	w.editTopology(func(edited *wiring) {
		depot := drawOne(w.scheduler, edited.depots...)
		depot.Labels = drawOne(w.scheduler, feederLabels, feederLabels, nil)
	})
}

// moveDemand fills one site with vehicles and empties the other, so that the whole total must move.
func (w *world) moveDemand(time.Duration) {
	busyIndex := w.random.IntN(maxDepotCount)
	for _, d := range w.devices {
		if d.demand.MinAmps, d.demand.MaxAmps = 0, 0; d.slot.placement.depotIndex == busyIndex {
			d.demand.MaxAmps = 32
		}
		w.logf(d, "demands %+v", d.demand)
		d.performActions(d.logic.HandleDemand(d.readClock(), d.demand))
	}
}

// updateTotals follows a change of the site's topology or rules.
func (o *oracle) updateTotals() {
	previous := o.totals
	o.totals = nil
	for _, rule := range o.site.rules {
		if !rule.IsTotal() {
			continue
		}
		t := &total{rule: rule, savedAmps: max(rule.GetTotalMaxAmps(), rule.GetTotalMaxWatts()/wattsPerAmp), enforcedAmps: math.MaxInt32}
		for index, depot := range o.site.depots {
			t.coversSite[index] = !o.site.isDeleted[index] && (rule.Scope.Fleet || depot.Labels["feeder"] != "")
		}
		o.totals = append(o.totals, t)
		if index := slices.IndexFunc(previous, func(old *total) bool { return old.rule.Id == rule.Id }); index >= 0 {
			t.inherit(previous[index])
		}
	}
}

// inherit keeps what was reported of old, unless a site has joined or the schedule has changed.
func (t *total) inherit(old *total) {
	for index, isCovered := range t.coversSite {
		if isCovered && !old.coversSite[index] {
			return
		}
	}
	if t.rule == old.rule || !hasSchedule(t.rule) && !hasSchedule(old.rule) {
		t.enforcedAmps, t.capSchedule = max(t.savedAmps, old.enforcedAmps), old.capSchedule
	}
}

// forgetTotals drops all reports. Nothing holds by a wrong clock, or by budgets that a restore has lost.
func (o *oracle) forgetTotals() {
	o.totals = nil
	o.updateTotals()
}

func (o *oracle) followTotal(t *total) {
	nowMicros := o.store.readWallClock()
	if nowMicros < t.nextChangeMicros {
		return
	}
	isActive := isActiveAt(t.rule, nowMicros)
	if t.enforcedAmps = math.MaxInt32; isActive && t.isSecured {
		t.enforcedAmps = t.savedAmps
		o.statistics.SecuredTotalCount++
	}
	t.capSchedule = capSchedule{isActive: isActive, phaseStartMicros: nowMicros, nextChangeMicros: findNextChange(t.rule, nowMicros)}
}

func (s *store) readTotal(ruleID string) *wire.TotalStatus {
	return s.state.Read(&wire.Read{TokenId: s.tokenID, Query: &wire.Read_RuleId{RuleId: ruleID}}).Decode().Total
}

// pollTotal takes the store's word, once the store is in the same phase as the oracle.
func (o *oracle) pollTotal(t *total) {
	isReported := t.isActive && t.enforcedAmps == t.savedAmps || t.isSecured
	// The store starts a secured total by its own clock, and later versions continue its budgets.
	o.hasScheduledTotal = o.hasScheduledTotal || hasSchedule(t.rule)
	if isReported || o.mayAnyOwnerHaveMissedJump() || o.hasScheduledTotal && o.store.hasClockJumped {
		return
	}
	if hasSchedule(t.rule) && o.store.state.GetUnixMicros() < t.phaseStartMicros {
		return
	}
	switch status := o.store.readTotal(t.rule.Id); {
	case t.isActive && status.GetIsEnforced():
		o.logf(o.store, "reports %s enforced at %d A", t.rule.Id, t.savedAmps)
		t.enforcedAmps = t.savedAmps
		o.statistics.EnforcedTotalCount++
	case !t.isActive && status.GetIsSecured():
		o.logf(o.store, "reports %s secured at %d A", t.rule.Id, t.savedAmps)
		t.isSecured = true
	}
}

// sumSites returns the sum over the selected sites on the most loaded phase.
func (o *oracle) sumSites(isSelected func(siteIndex int) bool, getAmps func(*device) int32) int32 {
	var sums [topology.PhaseCount]int32
	for _, d := range o.devices {
		for phase := range sums {
			if wiring := d.observation.placement; isSelected(wiring.depotIndex) {
				sums[phase] += getAmps(d) * int32(wiring.phaseMask>>phase&1)
			}
		}
	}
	return slices.Max(sums[:])
}

func (o *oracle) checkTotals() {
	for _, t := range o.totals {
		o.followTotal(t)
		o.pollTotal(t)
		amps := o.sumSites(func(index int) bool { return t.coversSite[index] }, func(d *device) int32 { return d.observation.exposureAmps })
		if amps > t.enforcedAmps {
			o.reportViolation(PropertyCaps, "exposure of %d A exceeds %d A, the enforced value of %s, which has %v:%s",
				amps, t.enforcedAmps, t.rule.Id, o.store.readTotal(t.rule.Id), o.formatExposures())
		}
	}
}

// listBudgets returns a depot's active budgets as caps. How they divide a total is the
// store's choice, which findTotalMismatch checks.
func (w *world) listBudgets(depotID string) (caps []*wire.Rule) {
	for _, t := range w.oracle.totals {
		for _, budget := range w.store.readTotal(t.rule.Id).GetBudgets() {
			if budget.DepotId == depotID && !budget.IsScheduled {
				caps = append(caps, budget.BuildRule(t.rule))
			}
		}
	}
	return caps
}

// findTotalMismatch requires that each active total is enforced, and that a site gets less
// than its vehicles accept only under a total whose budgets leave no room for another vehicle.
func (w *world) findTotalMismatch() string {
	if len(w.oracle.totals) == 0 {
		return ""
	}
	unlimited, _ := w.computeReferenceWith(nil, func(string) []*wire.Rule { return nil })
	getDemand := func(d *device) int32 {
		if d.demand.MaxAmps == 0 && !w.site.depots[d.observation.placement.depotIndex].ReserveStandby {
			return 0
		}
		return unlimited[d]
	}
	var demandAmps, usableAmps [maxDepotCount]int32
	for index := range w.site.depots {
		demandAmps[index] = w.oracle.sumSites(func(other int) bool { return other == index }, getDemand)
		usableAmps[index] = demandAmps[index]
		for _, budget := range w.listBudgets(w.site.ids[index].depot) {
			usableAmps[index] = min(usableAmps[index], *budget.MaxAmps)
		}
	}
	var isLimited [maxDepotCount]bool
	for _, t := range w.oracle.totals {
		if !isActiveAt(t.rule, w.store.readWallClock()) {
			continue
		}
		if !w.store.readTotal(t.rule.Id).GetIsEnforced() {
			return fmt.Sprintf("%s is not enforced: %v", t.rule.Id, w.store.readTotal(t.rule.Id))
		}
		freeAmps := t.savedAmps
		for index, isCovered := range t.coversSite {
			if isCovered {
				freeAmps -= usableAmps[index]
			}
		}
		for index, isCovered := range t.coversSite {
			isLimited[index] = isLimited[index] || isCovered && freeAmps < maxStartAmps
		}
	}
	for index := range w.site.depots {
		if usableAmps[index] < demandAmps[index] && !isLimited[index] {
			return fmt.Sprintf("%s may draw %d of %d A, although its totals have room", depotIDs[index], usableAmps[index], demandAmps[index])
		}
	}
	return ""
}
