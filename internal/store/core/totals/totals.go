package totals

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// A total caps the sum over several depots (S16). The store gives each depot a budget,
// which its owner gets as an ordinary cap, and counts what each depot may still hold.
// A budget rises only into what those counts leave of the total, and a reported count
// falls only by the owner's report of a version after which the budget has not risen.

// divisionInterval spaces the divisions that follow demand. Current moves from one depot
// to another in two of them: one lowers a budget, and one raises the other.
const divisionInterval = 200 * time.Millisecond

// Table has the totals that have not ended.
type Table struct {
	// List is in rule id order.
	List []*Total
	// dividedMicros and dueMicros are the entry times of the latest and the next division.
	// They do not follow the state's clock, which may stand still after a failover.
	dividedMicros, dueMicros int64
	// isOutdated is set within an entry that changes a total's rule, phase or depots.
	isOutdated bool
}

// Total is a rule that caps the sum over several depots, with its budgets.
type Total struct {
	Rule *wire.Rule
	// Budgets is in depot id order.
	Budgets []*wire.Budget
	// Intervals is as in a wire.StoredTotal.
	Intervals []*wire.DivisionInterval
	// continuesVersion is set if a rebuild has changed only the depots. It matters only to the division in the same entry, and is not stored.
	continuesVersion bool
}

func (t *Table) findTotal(ruleID string) *Total {
	index, exists := slices.BinarySearchFunc(t.List, ruleID, func(total *Total, id string) int { return cmp.Compare(total.Rule.Id, id) })
	if !exists {
		return nil
	}
	return t.List[index]
}

// findBudgetIndex accepts a nil total.
func (t *Total) findBudgetIndex(depotID string) (index int, exists bool) {
	if t == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(t.Budgets, depotID, func(budget *wire.Budget, id string) int { return cmp.Compare(budget.DepotId, id) })
}

// FindBudget accepts a nil total.
func (t *Total) FindBudget(depotID string) *wire.Budget {
	if index, exists := t.findBudgetIndex(depotID); exists {
		return t.Budgets[index]
	}
	return nil
}

func (t *Total) clone() *Total {
	clone := &Total{Rule: t.Rule, Budgets: make([]*wire.Budget, len(t.Budgets))}
	for index, budget := range t.Budgets {
		clone.Budgets[index] = budget.CloneVT()
	}
	return clone
}

// NoteWideChange is called for every wide rule that is saved, deleted, started or ended.
func (t *Table) NoteWideChange(rule *wire.Rule) {
	t.isOutdated = t.isOutdated || rule.IsTotal() || t.findTotal(rule.Id) != nil
}

// NoteTopologyChange is called for each rebuilt depot.
func (t *Table) NoteTopologyChange() {
	t.isOutdated = t.isOutdated || len(t.List) > 0
}

func (t *Table) scheduleDivision() {
	t.dueMicros = min(t.dueMicros, t.dividedMicros+divisionInterval.Microseconds())
}

// IsDivisionDue is also true after the leader's clock was set back.
func (t *Table) IsDivisionDue(unixMicros int64) bool {
	return len(t.List) > 0 && (unixMicros >= t.dueMicros || unixMicros < t.dividedMicros-divisionInterval.Microseconds())
}

// UpdateTotals ends each entry. Its changes get revisions of their own.
func (v *Divider) UpdateTotals(entryMicros int64) {
	if !v.Table.isOutdated && !v.Table.IsDivisionDue(entryMicros) {
		return
	}
	v.recordTotalPeaks()
	if v.Table.isOutdated {
		v.rebuildTotals()
	}
	v.Table.dividedMicros, v.Table.dueMicros = entryMicros, rulebook.Never
	v.divideTotals()
	v.recordTotalExcesses()
	if len(v.Table.List) == 0 {
		v.Table = Table{}
	}
}

// rebuildTotals brings the table in line with the rules, the clock and the topology. It
// sends the starts and removals of budgets, and leaves the other changes to the division.
func (v *Divider) rebuildTotals() {
	previous := v.Table
	totalRules := slices.DeleteFunc(v.Rules.Set.ListWideRules(), func(rule *wire.Rule) bool { return !rule.IsTotal() || v.Rules.Clock.HasRuleEnded(rule) })
	v.Table = Table{List: v.BuildTotals(totalRules)}
	revision := *v.Revision + 1
	for _, old := range previous.List {
		current := v.Table.findTotal(old.Rule.Id)
		for _, before := range old.Budgets {
			switch after := current.FindBudget(before.DepotId); {
			case after == nil:
				v.Host.SendBudget(revision, old, before, rulebook.PhaseAbsent)
			case after.Version == before.Version && before.IsScheduled && !after.IsScheduled:
				// An owner recognizes the start of a cap by its unchanged version.
				v.Host.SendBudget(revision, current, after, rulebook.PhaseActive)
			}
		}
	}
	v.MarkDepotsWithBudgets()
	v.forgetUnusedDemands()
}

// BuildTotals returns a total for each rule, with the budgets of Table.
func (v *Divider) BuildTotals(totalRules []*wire.Rule) (list []*Total) {
	index, depotsByRule := rulebook.NewScopeIndex(totalRules), make(map[*wire.Rule][]*fleet.Depot, len(totalRules))
	for _, depot := range v.Fleet.SortedDepots {
		covering := index.ListRules(depot.LastSummary)
		// The chargers of a removed depot draw current until they have drained, also if its labels are not known.
		if depot.LastSummary == nil {
			covering = slices.DeleteFunc(slices.Clone(totalRules), func(rule *wire.Rule) bool { return v.Table.findTotal(rule.Id).FindBudget(depot.ID) == nil })
		}
		for _, rule := range covering {
			depotsByRule[rule] = append(depotsByRule[rule], depot)
		}
	}
	for _, rule := range totalRules {
		list = append(list, v.buildTotal(rule, v.Table.findTotal(rule.Id), depotsByRule[rule]))
	}
	return list
}

// buildTotal takes over the budgets of previous, which may be nil and is left unchanged.
// A budget that the owner has yet to get has the version 0.
func (v *Divider) buildTotal(rule *wire.Rule, previous *Total, depots []*fleet.Depot) *Total {
	built, schedule := &Total{Rule: rule}, rule.GetSchedule()
	built.continuesVersion = previous != nil && rule.Version == previous.Rule.Version && !v.Fleet.IsReplaying(migrate.JoinsExtendGaps)
	for _, depot := range depots {
		old := previous.FindBudget(depot.ID)
		isActive := v.Rules.Clock.IsActive(schedule, v.Rules.GetUTCOffset(depot))
		budget := &wire.Budget{DepotId: depot.ID}
		// A site that has not heard of a new schedule ends its budget by the old one (D9).
		hasSameSchedule := old != nil && schedule == previous.Rule.GetSchedule()
		if old != nil && v.continuesBudget(old, isActive, hasSameSchedule) && (hasSameSchedule || depot.Delegation == nil) {
			budget = old.CloneVT()
			if !old.IsScheduled && !isActive { // Its owner has yet to report on the start.
				budget.Version, budget.HeldFromUnixMicros = 0, rulebook.Never
			}
		} else if old != nil && depot.Delegation != nil && !v.Fleet.IsReplaying(migrate.ReachableOfflineSites) {
			budget = v.renewSiteBudget(depot, old, previous.Rule, rule, isActive)
		}
		if budget.IsScheduled = !isActive; old.GetIsScheduled() && isActive {
			built.continuesVersion = false
		}
		if old != nil && rule.Version != previous.Rule.Version {
			budget.Version, budget.HeldInBackup, budget.ClosedSiteAmps = 0, false, nil
		}
		built.Budgets = append(built.Budgets, budget)
	}
	if previous != nil && slices.ContainsFunc(depots, func(depot *fleet.Depot) bool { return previous.FindBudget(depot.ID) == nil }) {
		forgetClosures(built.Budgets)
	}
	if !v.Fleet.IsReplaying(migrate.SecondDivision) && v.setDuplicateAmps(built, depots) {
		return built
	}
	if previous != nil && rule.Version == previous.Rule.Version && slices.EqualFunc(built.Budgets, previous.Budgets, func(a, b *wire.Budget) bool {
		return a.DepotId == b.DepotId && a.IsScheduled == b.IsScheduled
	}) {
		built.Intervals = previous.Intervals
	}
	return built
}

// continuesBudget reports whether what the owner has reported of old is still true.
func (v *Divider) continuesBudget(old *wire.Budget, isActive, hasSameSchedule bool) bool {
	switch {
	case hasSameSchedule && v.Host.HasChangedLead():
		return true // Chargers may hold steps for the start by the store's clock, which has not moved.
	case !old.IsScheduled:
		return isActive
	case isActive:
		// A step of the clock or another time zone may start it earlier than the chargers were told.
		return hasSameSchedule && old.HeldFromUnixMicros <= v.Rules.Clock.GetLatest()
	default:
		return hasSameSchedule
	}
}

// MarkDepotsWithBudgets sets HasBudget of each depot.
func (v *Divider) MarkDepotsWithBudgets() {
	hasBudget := map[string]bool{}
	for _, total := range v.Table.List {
		for _, budget := range total.Budgets {
			hasBudget[budget.DepotId] = true
		}
	}
	for _, depot := range v.Fleet.SortedDepots {
		depot.HasBudget = hasBudget[depot.ID]
	}
}

func (v *Divider) forgetUnusedDemands() {
	for _, depot := range v.Fleet.SortedDepots {
		if !depot.HasBudget {
			depot.Demand = nil
		}
	}
}

// GetBudgetPhase returns the phase in which an owner gets the budget.
func GetBudgetPhase(budget *wire.Budget) rulebook.RulePhase {
	if budget.IsScheduled {
		return rulebook.PhaseScheduled
	}
	return rulebook.PhaseActive
}

// ForgetReports counts every depot at its ceilings, because a restore may have lost increases of budgets.
func (t *Table) ForgetReports() {
	for _, total := range t.List {
		for _, budget := range total.Budgets {
			budget.ReportedVersion, budget.OutdatedReport, budget.ClosedSiteAmps = 0, nil, nil
		}
	}
	t.isOutdated = true
}

// ForgetDepotReports counts a depot at its ceilings, because its load may have risen by an unknown amount.
func (t *Table) ForgetDepotReports(depotID string) {
	for _, total := range t.List {
		if budget := total.FindBudget(depotID); budget != nil {
			budget.ReportedVersion, budget.OutdatedReport, budget.ClosedSiteAmps = 0, nil, nil
		}
	}
}

// ApplyBudgetReport takes the report of an accepted write. It may be nil.
func (v *Divider) ApplyBudgetReport(depot *fleet.Depot, report *wire.BudgetReport) {
	if depot.Summary == nil && len(v.Table.List) > 0 {
		v.Table.scheduleDivision() // A removed depot counts at its ceilings.
		v.forgetUnprovenReports(depot.ID)
	}
	if report.GetIsWithdrawal() && !v.Fleet.IsReplaying(migrate.UncheckedSiteBudgets) {
		v.withdrawReports(depot.ID)
		return
	}
	// An owner that cannot measure its budgets yet reports only its demand.
	hasBudget := report != nil && len(report.Usages) == 0 && !v.Fleet.IsReplaying(migrate.FirstDivision)
	for _, usage := range report.GetUsages() {
		budget := v.Table.findTotal(usage.RuleId).FindBudget(depot.ID)
		if budget == nil {
			continue
		}
		hasBudget = true
		if v.recordUsageRise(depot.ID, budget, usage); v.applyBudgetUsage(depot, budget, usage) {
			v.Table.scheduleDivision()
		}
	}
	if hasBudget && !depot.Demand.EqualVT(report.Demand) {
		depot.Demand = report.Demand
		v.Table.scheduleDivision()
	}
}

func (v *Divider) applyBudgetUsage(depot *fleet.Depot, budget *wire.Budget, usage *wire.BudgetUsage) (hasChanged bool) {
	if budget.IsScheduled != (usage.HeldFromUnixMicros != 0) {
		return false
	}
	hasRisen := !budget.IsScheduled && usage.HeldAmps > budget.HeldAmps && !v.Fleet.IsReplaying(migrate.FirstDivision)
	if hasRisen {
		budget.HeldAmps = usage.HeldAmps
	}
	if report := budget.OutdatedReport; report != nil {
		report.HeldAmps = max(report.HeldAmps, usage.HeldAmps)
	}
	wasUnproven := budget.IsUnproven
	budget.IsUnproven = usage.IsClamped || wasUnproven && usage.Version < budget.RaisedVersion
	hasRisen = hasRisen || budget.IsUnproven != wasUnproven
	// The value of a late report may be that of the present budget, and yet the owner
	// has been allowed more in between.
	if usage.Version < budget.RaisedVersion {
		return hasRisen
	}
	heldAmps := max(usage.HeldAmps, budget.Amps)
	if v.Fleet.IsReplaying(migrate.FirstDivision) {
		heldAmps = v.limitVersion2Report(depot, budget, usage, heldAmps)
	}
	isEstimate := usage.IsEstimate && heldAmps > budget.Amps
	// Divisions go by the depot's present demand only from its first report after a scheduled start.
	followsStart := usage.HeldFromUnixMicros != budget.HeldFromUnixMicros && !v.Fleet.IsReplaying(migrate.FirstDivision)
	hasChanged = hasRisen || followsStart || budget.ReportedVersion < budget.RaisedVersion ||
		heldAmps != budget.HeldAmps || usage.FixedAmps != budget.FixedAmps || isEstimate != budget.IsEstimate
	budget.IsEstimate, budget.OutdatedReport = isEstimate, nil
	budget.HeldAmps, budget.HeldFromUnixMicros, budget.FixedAmps = heldAmps, usage.HeldFromUnixMicros, usage.FixedAmps
	budget.ReportedVersion, budget.BaseLoadAmps, budget.MaxBaseLoadAmps = usage.Version, usage.BaseLoadAmps, usage.MaxBaseLoadAmps
	return hasChanged
}

// Encode returns nil for an empty table.
func (t *Table) Encode() *wire.StoredTotals {
	if len(t.List) == 0 {
		return nil
	}
	stored := &wire.StoredTotals{DividedUnixMicros: t.dividedMicros, DueUnixMicros: t.dueMicros}
	for _, total := range t.List {
		stored.Totals = append(stored.Totals, &wire.StoredTotal{RuleId: total.Rule.Id, Budgets: total.Budgets, Intervals: total.Intervals})
	}
	return stored.CloneVT()
}

// RestoreTotals needs the rules to be restored.
func (v *Divider) RestoreTotals(stored *wire.StoredTotals) {
	v.Table = Table{dividedMicros: stored.GetDividedUnixMicros(), dueMicros: stored.GetDueUnixMicros()}
	for _, entry := range stored.GetTotals() {
		v.Table.List = append(v.Table.List, &Total{Rule: v.Rules.Set.GetRule(entry.RuleId), Budgets: entry.Budgets, Intervals: entry.Intervals})
	}
}
