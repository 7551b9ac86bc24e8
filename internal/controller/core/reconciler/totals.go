package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// budgetReportInterval keeps a cut of many chargers from causing a write for each answer.
const budgetReportInterval = 50 * time.Millisecond

// totals is what the reconciler knows of the caps across depots. A budget is an ordinary
// rule to everything else; this file only tells the store what the depot needs and holds.
type totals struct {
	// budgetIDs is sorted, and may list budgets that were deleted since the latest report.
	budgetIDs []string
	// demand is nil after each allocation. It is also outdated after any rule change since
	// demandRevision, because lifting a cap that the budget hides causes no allocation.
	demand         *wire.DepotDemand
	demandRevision unit.Revision
	nextReportAt   unit.Instant
}

func (t *totals) addBudgets(update *wire.DepotUpdate) {
	for _, list := range [...][]*wire.Rule{update.PutRules, update.ScheduledRules} {
		for _, rule := range list {
			if _, isBudget := wire.ParseBudgetID(rule.Id); !isBudget {
				continue
			}
			if len(t.budgetIDs) == 0 {
				t.nextReportAt = unit.DistantPast
			}
			if position, exists := slices.BinarySearch(t.budgetIDs, rule.Id); !exists {
				t.budgetIDs = slices.Insert(t.budgetIDs, position, rule.Id)
			}
		}
	}
}

// reportBudgets gives the authority the report for its next writes, or schedules a Step that will.
func (r *Reconciler) reportBudgets(now unit.Instant) {
	t := &r.totals
	if len(t.budgetIDs) == 0 || r.layout.Root == layout.NoCircuit {
		return
	}
	if now < t.nextReportAt {
		r.scanAt = min(r.scanAt, t.nextReportAt)
		return
	}
	t.nextReportAt = now.Add(max(budgetReportInterval, r.passInterval))
	t.budgetIDs = slices.DeleteFunc(t.budgetIDs, func(id string) bool { return r.policy.GetRule(id) == nil && r.future.rules.GetRule(id) == nil })
	if len(t.budgetIDs) == 0 {
		r.authority.SetBudgetReport(nil)
		return
	}
	if t.demand == nil || t.demandRevision != r.shared.Revision {
		t.demand, t.demandRevision = r.newDemandModel().computeDemand(r.policy, t.budgetIDs), r.shared.Revision
	}
	report := &wire.BudgetReport{Demand: t.demand}
	for _, id := range t.budgetIDs {
		if usage := r.measureUsage(id); usage != nil {
			usage.RuleId, _ = wire.ParseBudgetID(id)
			report.Usages = append(report.Usages, usage)
		}
	}
	r.authority.SetBudgetReport(report)
}

// measureUsage returns nil for a scheduled budget that the horizons do not reflect yet.
func (r *Reconciler) measureUsage(budgetID string) *wire.BudgetUsage {
	a, f := r.authority, &r.future
	maxBaseLoad := r.layout.SumMaxBaseLoad()
	maxBaseLoadAmps := int32(slices.Max(r.layout.GetPhases(maxBaseLoad, r.layout.Root)))
	if budget := r.policy.GetRule(budgetID); budget != nil {
		bounds, _ := a.GetBounds()
		baseLoad := r.policy.BaseLoad
		return &wire.BudgetUsage{
			Version: budget.Version, HeldAmps: int32(max(unit.Amps(*budget.MaxAmps), getRootAmps(r.layout, baseLoad, bounds), r.getWorstCaseHold())),
			FixedAmps:    int32(r.newDemandModel().sumHighestFixed(baseLoad)),
			BaseLoadAmps: int32(slices.Max(r.layout.GetPhases(baseLoad, r.layout.Root))), MaxBaseLoadAmps: maxBaseLoadAmps,
		}
	}
	budget, storeTime := f.rules.GetRule(budgetID), a.GetClock().GetPassedTime()
	if f.plan == nil || f.isStale {
		return nil
	}
	usage := &wire.BudgetUsage{Version: budget.Version, HeldAmps: *budget.MaxAmps, HeldFromUnixMicros: rules.Never}
	startsAt, exists := f.getCalendar().FindStart(budget, storeTime)
	if !exists || startsAt.Sub(storeTime) > schedule.Lookahead {
		return usage
	}
	usage.HeldFromUnixMicros, usage.BaseLoadAmps, usage.MaxBaseLoadAmps = int64(startsAt), maxBaseLoadAmps, maxBaseLoadAmps
	model := demandModel{planner: r.planner, fixed: r.listSilentAmps(func(index int) unit.Amps { return a.GetExposureAt(index, startsAt) })}
	usage.FixedAmps = int32(model.sumFixed(maxBaseLoad))
	// The latest horizon up to the start has the budget's cap, or a lower one. Without any, the rating
	// is within the budget, but a lowered rating may still be pending.
	bounds, _ := a.GetBounds()
	boundAmps := max(r.layout.Circuits[r.layout.Root].RatingAmps, getRootAmps(r.layout, r.policy.BaseLoad, bounds))
	for position, h := range f.plan.Horizons {
		if h.StartsAt <= startsAt {
			boundAmps = getRootAmps(r.layout, maxBaseLoad, a.GetHorizonSums(position))
		}
	}
	usage.HeldAmps = max(usage.HeldAmps, int32(boundAmps))
	return usage
}

// addBudgetBlockers names the chargers that exceed the depot's budget of a total. Only
// the store knows whether the total holds, since budgets move while it does.
func (s *Snapshot) addBudgetBlockers(result *wire.Enforcement, totalID string) {
	budgetID := wire.GetBudgetID(totalID)
	if budget := s.policy.GetRule(budgetID); budget != nil && len(result.Blockers) == 0 {
		result.Blockers = s.GetEnforcement(budget).Blockers
	}
	if budget := s.scheduled.GetRule(budgetID); budget != nil && len(result.UnconfirmedChargerIds) == 0 {
		result.UnconfirmedChargerIds = s.GetEnforcement(budget).UnconfirmedChargerIds
	}
}

// describeCapRule returns the rule that users know for the id of a cap, and its wire.CircuitReport.CapScope.
func (s *Snapshot) describeCapRule(id string) (ruleID, capScope string) {
	ruleID, isBudget := wire.ParseBudgetID(id)
	switch {
	case isBudget:
		return ruleID, "total"
	case s.policy.GetRule(id).IsWide():
		return id, "each_depot"
	default:
		return id, ""
	}
}

func isBudgetRule(rule *wire.Rule) bool {
	_, isBudget := wire.ParseBudgetID(rule.Id)
	return isBudget
}
