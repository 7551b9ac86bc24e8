package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	wattsPerAmp = 3 * topology.DefaultVoltage
	// maxStartAmps is the highest current that a vehicle needs to start.
	maxStartAmps = 10
)

var feederLabels = map[string]string{"feeder": "east"}

// totalActions are added to a schedule with Features.HasTotals.
var totalActions = []action{
	{"change total", 6, newAdminAction((*world).changeTotal)},
	{"change feeder", 1, newAdminAction((*world).changeFeeder)},
	{"move demand between depots", 12, (*world).moveDemand},
}

// total is a cap on the sum over sites. The store reports on it.
type total struct {
	promise
	coversSite [maxDepotCount]bool
	excesses   [maxDepotCount]*excess
	// polledCommitCount is the store's count when the status was last read.
	polledCommitCount int
	loggedBudgets     string
	// inheritedUntilMicros is 0, or the end of the earlier schedule under which enforcedAmps was reported.
	inheritedUntilMicros int64
}

func getTotalAmps(rule *wire.Rule) int32 {
	return max(rule.GetTotalMaxAmps(), rule.GetTotalMaxWatts()/wattsPerAmp)
}

func (w *wiring) isUnderTotal(depotIndex int, rule *wire.Rule) bool {
	return rule.IsTotal() && w.isInFleet(depotIndex) && (rule.Scope.Fleet || w.depots[depotIndex].Labels["feeder"] != "")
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
	amps := w.random.Int32N(40)
	for index := range w.site.depots {
		amps += w.drawBaseLoadAllowance(index, 0)
	}
	if w.drawBool(0.7) {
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
		d.setPlugged(d.slot.placement.depotIndex == busyIndex)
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
		t := &total{promise: promise{name: rule.Id, rule: rule, savedAmps: getTotalAmps(rule), enforcedAmps: unlimitedAmps}}
		for index := range o.site.depots {
			t.coversSite[index] = o.site.isUnderTotal(index, rule)
		}
		o.totals = append(o.totals, t)
		if index := slices.IndexFunc(previous, func(old *total) bool { return old.rule.Id == rule.Id }); index >= 0 {
			t.inherit(previous[index], o.store.readWallClock())
		}
	}
}

// inherit keeps what was reported of old, unless a site has joined. Under another schedule, that lasts only while both are active.
func (t *total) inherit(old *total, nowMicros int64) {
	for index, isCovered := range t.coversSite {
		if isCovered && !old.coversSite[index] {
			return
		}
	}
	if t.rule == old.rule || !hasSchedule(t.rule) && !hasSchedule(old.rule) {
		t.promise.inherit(&old.promise)
		t.inheritedUntilMicros = old.inheritedUntilMicros
	} else if isActiveAt(old.rule, nowMicros) && isActiveAt(t.rule, nowMicros) {
		t.promise.inherit(&old.promise)
		t.capSchedule = capSchedule{isActive: true, phaseStartMicros: nowMicros, nextChangeMicros: findNextChange(t.rule, nowMicros), phaseStartedAt: old.phaseStartedAt}
		t.inheritedUntilMicros = min(findNextChange(old.rule, nowMicros), cmp.Or(old.inheritedUntilMicros, rules.Never))
	}
}

func (s *store) readTotal(ruleID string) *wire.TotalStatus {
	return s.state.Read(&wire.Read{TokenId: s.tokenID, Query: &wire.Read_RuleId{RuleId: ruleID}}).Decode().Total
}

// pollTotal takes the store's word, once the store is in the same phase as the oracle.
func (o *oracle) pollTotal(t *total) {
	if t.inheritedUntilMicros != 0 && (o.store.readWallClock() >= t.inheritedUntilMicros || o.store.hasClockJumped) {
		t.enforcedAmps, t.inheritedUntilMicros = unlimitedAmps, 0
	}
	isReported := t.isActive && t.enforcedAmps == t.savedAmps && t.inheritedUntilMicros == 0 || !t.isActive && t.secured != nil
	if isReported || t.polledCommitCount == o.store.commitCount || t.isScheduled() && (o.store.hasUnnoticedJump || !o.isStoreInPhase(&t.promise)) {
		return
	}
	// The store knows that no owner has reported since such a start. With meters, a high reading may have outdated the reports too.
	isStartedByJump := t.isActive && t.secured != nil && !o.HasMeters
	if t.polledCommitCount = o.store.commitCount; o.HasEdits && o.reportsOutdatedAt == o.now || !o.HasEdits && !isStartedByJump && o.mayHaveOutdatedReports() {
		return
	}
	switch status := o.store.readTotal(t.rule.Id); {
	case t.isActive && status.GetIsEnforced():
		o.logf(o.store, "reports %s enforced at %d A", t.name, t.savedAmps)
		t.enforcedAmps, t.reportedRevision, t.inheritedUntilMicros = t.savedAmps, t.rule.Version, 0
		o.statistics.EnforcedTotalCount++
	case !t.isActive && status.GetIsSecured():
		o.recordSecured(&t.promise, o.store, t.rule.Version, o.now)
	}
}

func (o *oracle) logBudgets(t *total) {
	text := ""
	for _, b := range o.store.readTotal(t.rule.Id).GetBudgets() {
		text += fmt.Sprintf(" [%s: %d A, held %d A, fixed %d A]", b.DepotId, b.Amps, b.HeldAmps, b.FixedAmps)
	}
	if text != t.loggedBudgets {
		o.logf(o.store, "divides %s of %d A:%s", t.name, t.savedAmps, text)
		t.loggedBudgets = text
	}
}

// sumSites returns the sum over the total's sites of the root's most loaded phase.
func (t *total) sumSites(sums, baseLoad *circuitAmps) (sum int32) {
	for index, isCovered := range t.coversSite {
		if isCovered {
			sum += getRootLoad(index, sums, baseLoad)
		}
	}
	return sum
}

func getRootLoad(depotIndex int, sums, baseLoad *circuitAmps) (highest int32) {
	for phase, amps := range sums[depotIndex][0] {
		highest = max(highest, amps+baseLoad[depotIndex][0][phase])
	}
	return highest
}

// checkTotal is checkCap for a total.
func (o *oracle) checkTotal(t *total, sums, baseLoad *circuitAmps) {
	if o.pollTotal(t); o.isTracing() {
		o.logBudgets(t)
	}
	loadAmps := t.sumSites(sums, baseLoad)
	for index, isCovered := range t.coversSite {
		if isCovered {
			t.excesses[index] = o.observeExcess(t.excesses[index], &t.promise, o.site.ids[index].depot, loadAmps)
			o.observeLoad(&t.promise, index, 0, loadAmps)
		}
	}
	if exposureAmps := t.sumSites(sums, &noBaseLoad); loadAmps > t.enforcedAmps && exposureAmps > 0 {
		if loadAmps = t.sumSites(sums, o.computeLowestBaseLoad(t.reportedRevision)); loadAmps > t.enforcedAmps {
			o.reportExcess(&t.promise, exposureAmps, loadAmps-exposureAmps)
		}
	}
}

// mayExhaustTotal reports whether a total above a site may have no room for the base loads,
// the fixed loads and all vehicles' minimums. Otherwise its budgets must leave room for them.
func (p *pauseInputs) mayExhaustTotal(installed *wiring, activeRules []*wire.Rule, allowed *limits, baseLoad *circuitAmps, choices [][]load, depotIndex int) bool {
	return slices.ContainsFunc(activeRules, func(rule *wire.Rule) bool {
		if !installed.isUnderTotal(depotIndex, rule) {
			return false
		}
		var sums circuitAmps
		for _, loads := range choices {
			highestAmps := map[placement]int32{}
			for _, l := range loads {
				amps := l.fixedAmps
				if amps == notFixed && l.demand.MaxAmps > 0 {
					amps = max(getLowerAmps(l.demand), allowed.chargers[l.slotIndex].floorAmps)
				}
				l.placement.circuitMask &= 1 // Only the root counts, and only once.
				highestAmps[l.placement] = max(highestAmps[l.placement], amps)
			}
			for wires, amps := range highestAmps {
				sums.add(wires, amps)
			}
		}
		var neededAmps int32
		for index := range installed.depots {
			if installed.isUnderTotal(index, rule) || installed.isDeleted[index] {
				neededAmps += max(getRootLoad(index, &sums, baseLoad), p.getSiteReserve(rule.Id, index))
			}
		}
		return neededAmps > getTotalAmps(rule)
	})
}

// observeBudgets runs after every event of a schedule with plans and totals.
func (o *oracle) observeBudgets() {
	if o.budgetCommitCount == o.store.commitCount {
		return
	}
	o.budgetCommitCount = o.store.commitCount
	var latest [maxDepotCount][]int32
	for _, t := range o.totals {
		for _, budget := range o.store.readTotal(t.rule.Id).GetBudgets() {
			if index := slices.IndexFunc(o.site.ids[:], func(ids depotIDSet) bool { return ids.depot == budget.DepotId }); index >= 0 {
				latest[index] = append(latest[index], budget.Amps)
			}
		}
	}
	for index, amounts := range latest {
		if history := o.budgetAmps[index]; len(history) == 0 || !slices.Equal(history[len(history)-1].value, amounts) {
			o.budgetAmps[index] = append(history, timelineEntry[[]int32]{o.now, amounts})
		}
	}
}

// listBudgetedLimits returns allowed, and a copy for each recent budget of the paused device's depot that leaves a ranked vehicle without
// protection less. How the budgets divide a total is the store's choice, and a plan may give all of one to its first vehicles.
func (p *pauseInputs) listBudgetedLimits(allowed limits, baseLoad *circuitAmps) []limits {
	choices, depotIndex := []limits{allowed}, p.paused.slot.placement.depotIndex
	if c := allowed.chargers[p.paused.slot.index]; c.getProtectedFallback() > 0 || c.floorAmps > 0 {
		return choices
	}
	for _, entry := range p.budgetAmps[depotIndex].listSince(p.start) {
		for _, amps := range entry.value {
			budgeted := allowed
			for phase, headroomAmps := range allowed.headroom[depotIndex][0] {
				budgeted.headroom[depotIndex][0][phase] = min(headroomAmps, amps-baseLoad[depotIndex][0][phase])
			}
			choices = appendDistinct(choices, budgeted)
		}
	}
	return choices
}

// listBudgets returns the active budgets as caps. How they divide a total is the
// store's choice, which findTotalMismatch checks.
func (w *world) listBudgets() (caps []*wire.Rule) {
	for _, t := range w.oracle.totals {
		for _, budget := range w.store.readTotal(t.rule.Id).GetBudgets() {
			if !budget.IsScheduled {
				caps = append(caps, &wire.Rule{Scope: &wire.Scope{Depot: budget.DepotId}, MaxAmps: budget.BuildRule(t.rule).MaxAmps})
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
	if mismatch := w.findNeedlessPauseUnderTotals(); mismatch != "" {
		return mismatch
	}
	baseLoad := w.computeWorstCaseBaseLoad()
	var demands circuitAmps
	allowed := w.site.computeLimits(&w.site.wiring, w.listActiveRules(), baseLoad, baseLoad)
	w.capDeferredVehicles(&allowed)
	for d, amps := range w.allocateReference(allowed, order{}, nil) {
		if wires := d.slot.placement; d.demand.MaxAmps > 0 || d.getUncontrolledAmps() > 0 || w.site.depots[wires.depotIndex].ReserveStandby {
			demands.add(wires, amps)
		}
	}
	// Beside its readings, a depot may draw more than beside its worst-case base load.
	var granted circuitAmps
	for _, d := range w.devices {
		if d.isActive() && w.HasMeters && (d.demand.MaxAmps > 0 || w.site.depots[d.slot.placement.depotIndex].ReserveStandby) {
			granted.add(d.slot.placement, d.commandAmps)
		}
	}
	var demandAmps, usableAmps, meteredAmps [maxDepotCount]int32
	for index := range w.site.depots {
		meteredAmps[index] = getRootLoad(index, &granted, w.computePresentBaseLoad())
		demandAmps[index] = getRootLoad(index, &demands, baseLoad)
		usableAmps[index] = demandAmps[index]
		for _, budget := range w.listBudgets() {
			if budget.Scope.Depot == w.site.ids[index].depot {
				usableAmps[index] = min(usableAmps[index], max(*budget.MaxAmps, getRootLoad(index, w.sumUncontrolledLoads(), baseLoad)))
			}
		}
	}
	var isLimited [maxDepotCount]bool
	for _, t := range w.oracle.totals {
		if !isActiveAt(t.rule, w.store.readWallClock()) {
			continue
		}
		if !w.store.readTotal(t.rule.Id).GetIsEnforced() && t.sumSites(w.sumUncontrolledLoads(), baseLoad) <= t.savedAmps {
			return fmt.Sprintf("%s is not enforced: %v", t.rule.Id, w.store.readTotal(t.rule.Id))
		}
		freeAmps := t.savedAmps
		for index, isCovered := range t.coversSite {
			if isCovered {
				freeAmps -= max(usableAmps[index], meteredAmps[index])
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

// mayHaveOutdatedReports reports whether the store may still go by reports from before a clock jump,
// a reading above its maximum, or a charger's loss of control. An owner needs no charger to renew its report.
func (o *oracle) mayHaveOutdatedReports() bool {
	start := o.now - o.getMaxInputAge()
	lacksOwner := func(d *device) bool { return d.isActive() && !d.observation.hadOneServingOwner(start) }
	if o.reportsRenewedAt < o.reportsOutdatedAt && !slices.ContainsFunc(o.listAllDevices(), lacksOwner) {
		o.reportsRenewedAt = start
	}
	return o.reportsRenewedAt < o.reportsOutdatedAt
}
