package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A total caps the sum over several depots (S16). The store gives each depot a budget,
// which its owner gets as an ordinary cap, and counts what each depot may still hold.
// A budget rises only into what those counts leave of the total, and a reported count
// falls only by the owner's report of a version after which the budget has not risen.

// divisionInterval spaces the divisions that follow demand. Current moves from one depot
// to another in two of them: one lowers a budget, and one raises the other.
const divisionInterval = 200 * time.Millisecond

// totalTable has the totals that have not ended.
type totalTable struct {
	// list is in rule id order.
	list []*total
	// dividedMicros and dueMicros are the entry times of the latest and the next division.
	// They do not follow the state's clock, which may stand still after a failover.
	dividedMicros, dueMicros int64
	// isOutdated is set within an entry that changes a total's rule, phase or depots.
	isOutdated bool
}

type total struct {
	rule *wire.Rule
	// budgets is in depot id order.
	budgets []*wire.Budget
	// intervals is as in a wire.StoredTotal.
	intervals []*wire.DivisionInterval
}

func (t *totalTable) findTotal(ruleID string) *total {
	index, exists := slices.BinarySearchFunc(t.list, ruleID, func(total *total, id string) int { return cmp.Compare(total.rule.Id, id) })
	if !exists {
		return nil
	}
	return t.list[index]
}

// findBudgetIndex accepts a nil total.
func (t *total) findBudgetIndex(depotID string) (index int, exists bool) {
	if t == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(t.budgets, depotID, func(budget *wire.Budget, id string) int { return cmp.Compare(budget.DepotId, id) })
}

// findBudget accepts a nil total.
func (t *total) findBudget(depotID string) *wire.Budget {
	if index, exists := t.findBudgetIndex(depotID); exists {
		return t.budgets[index]
	}
	return nil
}

func (t *total) clone() *total {
	clone := &total{rule: t.rule, budgets: make([]*wire.Budget, len(t.budgets))}
	for index, budget := range t.budgets {
		clone.budgets[index] = budget.CloneVT()
	}
	return clone
}

// noteWideChange is called for every wide rule that is saved, deleted, started or ended.
func (t *totalTable) noteWideChange(rule *wire.Rule) {
	t.isOutdated = t.isOutdated || rule.IsTotal() || t.findTotal(rule.Id) != nil
}

func (t *totalTable) noteTopologyChange() {
	t.isOutdated = t.isOutdated || len(t.list) > 0
}

func (t *totalTable) scheduleDivision() {
	t.dueMicros = min(t.dueMicros, t.dividedMicros+divisionInterval.Microseconds())
}

// isDivisionDue is also true after the leader's clock was set back.
func (t *totalTable) isDivisionDue(unixMicros int64) bool {
	return len(t.list) > 0 && (unixMicros >= t.dueMicros || unixMicros < t.dividedMicros-divisionInterval.Microseconds())
}

// updateTotals ends each entry. Its changes get revisions of their own.
func (s *State) updateTotals(entryMicros int64) {
	if !s.totals.isOutdated && !s.totals.isDivisionDue(entryMicros) {
		return
	}
	s.recordTotalPeaks()
	if s.totals.isOutdated {
		s.rebuildTotals()
	}
	s.totals.dividedMicros, s.totals.dueMicros = entryMicros, never
	s.divideTotals()
	s.recordTotalExcesses()
	if len(s.totals.list) == 0 {
		s.totals = totalTable{}
	}
}

// rebuildTotals brings the table in line with the rules, the clock and the topology. It
// sends the starts and removals of budgets, and leaves the other changes to the division.
func (s *State) rebuildTotals() {
	previous := s.totals
	totalRules := slices.DeleteFunc(s.rules.ListWideRules(), func(rule *wire.Rule) bool { return !rule.IsTotal() || s.clock.hasRuleEnded(rule) })
	s.totals = totalTable{list: s.buildTotals(totalRules)}
	revision := s.revision + 1
	for _, old := range previous.list {
		current := s.totals.findTotal(old.rule.Id)
		for _, before := range old.budgets {
			switch after := current.findBudget(before.DepotId); {
			case after == nil:
				s.sendBudget(revision, old, before, phaseAbsent)
			case after.Version == before.Version && before.IsScheduled && !after.IsScheduled:
				// An owner recognizes the start of a cap by its unchanged version.
				s.sendBudget(revision, current, after, phaseActive)
			}
		}
	}
	s.markDepotsWithBudgets()
	s.forgetUnusedDemands()
}

// buildTotals returns a total for each rule, with the budgets of s.totals.
func (s *State) buildTotals(totalRules []*wire.Rule) (totals []*total) {
	index, depotsByRule := newScopeIndex(totalRules), make(map[*wire.Rule][]*depot, len(totalRules))
	for _, depot := range s.sortedDepots {
		covering := index.listRules(depot.lastSummary)
		// The chargers of a removed depot draw current until they have drained, also if its labels are not known.
		if depot.lastSummary == nil {
			covering = slices.DeleteFunc(slices.Clone(totalRules), func(rule *wire.Rule) bool { return s.totals.findTotal(rule.Id).findBudget(depot.id) == nil })
		}
		for _, rule := range covering {
			depotsByRule[rule] = append(depotsByRule[rule], depot)
		}
	}
	for _, rule := range totalRules {
		totals = append(totals, s.buildTotal(rule, s.totals.findTotal(rule.Id), depotsByRule[rule]))
	}
	return totals
}

// buildTotal takes over the budgets of previous, which may be nil and is left unchanged.
// A budget that the owner has yet to get has the version 0.
func (s *State) buildTotal(rule *wire.Rule, previous *total, depots []*depot) *total {
	built, schedule := &total{rule: rule}, rule.GetSchedule()
	for _, depot := range depots {
		old := previous.findBudget(depot.id)
		isActive := s.clock.isActive(schedule, s.getUTCOffset(depot))
		budget := &wire.Budget{DepotId: depot.id}
		// A site that has not heard of a new schedule ends its budget by the old one (D9).
		hasSameSchedule := old != nil && schedule == previous.rule.GetSchedule()
		if old != nil && s.continuesBudget(old, isActive, hasSameSchedule) && (hasSameSchedule || depot.delegation == nil) {
			budget = old.CloneVT()
			if !old.IsScheduled && !isActive { // Its owner has yet to report on the start.
				budget.Version, budget.HeldFromUnixMicros = 0, never
			}
		}
		budget.IsScheduled = !isActive
		if old != nil && rule.Version != previous.rule.Version {
			budget.Version, budget.HeldInBackup = 0, false
		}
		built.budgets = append(built.budgets, budget)
	}
	if !s.isReplaying(migrate.SecondDivision) && s.setDuplicateAmps(built, depots) {
		return built
	}
	if previous != nil && rule.Version == previous.rule.Version && slices.EqualFunc(built.budgets, previous.budgets, func(a, b *wire.Budget) bool {
		return a.DepotId == b.DepotId && a.IsScheduled == b.IsScheduled
	}) {
		built.intervals = previous.intervals
	}
	return built
}

// continuesBudget reports whether what the owner has reported of old is still true.
func (s *State) continuesBudget(old *wire.Budget, isActive, hasSameSchedule bool) bool {
	switch {
	case hasSameSchedule && s.effects != nil && s.effects.hasChangedLead:
		return true // Chargers may hold steps for the start by the store's clock, which has not moved.
	case !old.IsScheduled:
		return isActive
	case isActive:
		// A step of the clock or another time zone may start it earlier than the chargers were told.
		return hasSameSchedule && old.HeldFromUnixMicros <= s.clock.getLatest()
	default:
		return hasSameSchedule
	}
}

func (s *State) getUTCOffset(depot *depot) int32 {
	if depot.lastSummary == nil {
		return 0
	}
	return s.clock.offsetSeconds[depot.lastSummary.timeZone]
}

func (s *State) markDepotsWithBudgets() {
	hasBudget := map[string]bool{}
	for _, total := range s.totals.list {
		for _, budget := range total.budgets {
			hasBudget[budget.DepotId] = true
		}
	}
	for _, depot := range s.sortedDepots {
		depot.hasBudget = hasBudget[depot.id]
	}
}

func (s *State) forgetUnusedDemands() {
	for _, depot := range s.sortedDepots {
		if !depot.hasBudget {
			depot.demand = nil
		}
	}
}

// sendBudget skips a removed depot, which counts at its ceilings.
func (s *State) sendBudget(revision uint64, total *total, budget *wire.Budget, phase rulePhase) {
	s.revision = revision
	if depot := s.depots[budget.DepotId]; depot != nil && depot.summary != nil {
		s.addRuleToUpdate(s.recordScheduledChange(depot), budget.BuildRule(total.rule), phase)
	}
}

func getBudgetPhase(budget *wire.Budget) rulePhase {
	if budget.IsScheduled {
		return phaseScheduled
	}
	return phaseActive
}

// addBudgetsToUpdate completes an update that replaces the depot's rules.
func (s *State) addBudgetsToUpdate(update *wire.DepotUpdate, depot *depot) {
	for _, total := range s.totals.list {
		if budget := total.findBudget(depot.id); budget != nil && depot.summary != nil {
			s.addRuleToUpdate(update, budget.BuildRule(total.rule), getBudgetPhase(budget))
		}
	}
}

// forgetReports counts every depot at its ceilings, because a restore may have lost increases of budgets.
func (t *totalTable) forgetReports() {
	for _, total := range t.list {
		for _, budget := range total.budgets {
			budget.ReportedVersion = 0
		}
	}
	t.isOutdated = true
}

// forgetDepotReports counts a depot at its ceilings after an edit that adds to its load, such as a rename after
// which another depot's chargers may be wired to it. Its totals would otherwise read enforced without that load.
func (t *totalTable) forgetDepotReports(depotID string) {
	for _, total := range t.list {
		if budget := total.findBudget(depotID); budget != nil {
			budget.ReportedVersion = 0
		}
	}
}

// applyBudgetReport takes the report of an accepted write. It may be nil.
func (s *State) applyBudgetReport(depot *depot, report *wire.BudgetReport) {
	if depot.summary == nil && len(s.totals.list) > 0 {
		s.totals.scheduleDivision() // A removed depot counts at its ceilings.
	}
	// An owner that cannot measure its budgets yet reports only its demand.
	hasBudget := report != nil && len(report.Usages) == 0 && !s.isReplaying(migrate.FirstDivision)
	for _, usage := range report.GetUsages() {
		budget := s.totals.findTotal(usage.RuleId).findBudget(depot.id)
		if budget == nil {
			continue
		}
		hasBudget = true
		if s.recordUsageRise(depot.id, budget, usage); s.applyBudgetUsage(depot, budget, usage) {
			s.totals.scheduleDivision()
		}
	}
	if hasBudget && !depot.demand.EqualVT(report.Demand) {
		depot.demand = report.Demand
		s.totals.scheduleDivision()
	}
}

func (s *State) applyBudgetUsage(depot *depot, budget *wire.Budget, usage *wire.BudgetUsage) (hasChanged bool) {
	if budget.IsScheduled != (usage.HeldFromUnixMicros != 0) {
		return false
	}
	hasRisen := !budget.IsScheduled && usage.HeldAmps > budget.HeldAmps && !s.isReplaying(migrate.FirstDivision)
	if hasRisen {
		budget.HeldAmps = usage.HeldAmps
	}
	wasClamped := budget.IsClamped
	budget.IsClamped = usage.IsClamped || wasClamped && usage.Version < budget.RaisedVersion
	hasRisen = hasRisen || budget.IsClamped != wasClamped
	// The value of a late report may be that of the present budget, and yet the owner
	// has been allowed more in between.
	if usage.Version < budget.RaisedVersion {
		return hasRisen
	}
	heldAmps := max(usage.HeldAmps, budget.Amps)
	if s.isReplaying(migrate.FirstDivision) {
		heldAmps = s.limitVersion2Report(depot, budget, usage, heldAmps)
	}
	isEstimate := usage.IsEstimate && heldAmps > budget.Amps
	// Divisions go by the depot's present demand only from its first report after a scheduled start.
	followsStart := usage.HeldFromUnixMicros != budget.HeldFromUnixMicros && !s.isReplaying(migrate.FirstDivision)
	hasChanged = hasRisen || followsStart || budget.ReportedVersion < budget.RaisedVersion ||
		heldAmps != budget.HeldAmps || usage.FixedAmps != budget.FixedAmps || isEstimate != budget.IsEstimate
	budget.IsEstimate = isEstimate
	budget.HeldAmps, budget.HeldFromUnixMicros, budget.FixedAmps = heldAmps, usage.HeldFromUnixMicros, usage.FixedAmps
	budget.ReportedVersion, budget.BaseLoadAmps, budget.MaxBaseLoadAmps = usage.Version, usage.BaseLoadAmps, usage.MaxBaseLoadAmps
	return hasChanged
}

// encode returns nil for an empty table.
func (t *totalTable) encode() *wire.StoredTotals {
	if len(t.list) == 0 {
		return nil
	}
	stored := &wire.StoredTotals{DividedUnixMicros: t.dividedMicros, DueUnixMicros: t.dueMicros}
	for _, total := range t.list {
		stored.Totals = append(stored.Totals, &wire.StoredTotal{RuleId: total.rule.Id, Budgets: total.budgets, Intervals: total.intervals})
	}
	return stored.CloneVT()
}

// restoreTotals needs the rules to be restored.
func (s *State) restoreTotals(stored *wire.StoredTotals) {
	s.totals = totalTable{dividedMicros: stored.GetDividedUnixMicros(), dueMicros: stored.GetDueUnixMicros()}
	for _, entry := range stored.GetTotals() {
		s.totals.list = append(s.totals.list, &total{s.rules.GetRule(entry.RuleId), entry.Budgets, entry.Intervals})
	}
}
