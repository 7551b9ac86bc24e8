package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// planIntervalPerRule is about twenty times what a plan costs for each rule or charger, so
// that a stream of changes among very many scheduled rules takes little of the depot's time.
const planIntervalPerRule = 20 * time.Microsecond

// future is the reconciler's knowledge of the scheduled rules.
type future struct {
	timeZone string
	// calendar is loaded when the first rule needs it.
	calendar *schedule.Calendar
	rules    schedule.Rules
	// plan is nil until the store's clock is known. It has the rules of plannedRevision.
	plan            *schedule.Plan
	plannedRevision unit.Revision
	isStale         bool
	nextPlanAt      unit.Instant
	needsBudgets    bool
	// Before nextSharedPlanAt, only the passage of time or a scheduled safety rule causes a plan.
	nextSharedPlanAt unit.Instant
	hasNewSafetyRule bool
}

func newFuture(timeZone string, scheduled schedule.Rules) future {
	return future{timeZone: timeZone, rules: scheduled, isStale: true, nextPlanAt: unit.DistantPast, nextSharedPlanAt: unit.DistantPast}
}

func (f *future) hasHorizons() bool {
	return f.plan != nil && len(f.plan.Horizons) > 0
}

func (f *future) getCalendar() schedule.Calendar {
	if f.calendar == nil && f.rules.GetCount() > 0 {
		location, _ := time.LoadLocation(f.timeZone) // Calendar allows for nil.
		f.calendar = &schedule.Calendar{Location: location}
	}
	if f.calendar == nil {
		return schedule.Calendar{}
	}
	return *f.calendar
}

// updateFuture follows an update that removes deletedIDs from the active rules.
func (r *Reconciler) updateFuture(now unit.Instant, update *wire.DepotUpdate, deletedIDs []string) {
	f := &r.future
	f.hasNewSafetyRule = f.hasNewSafetyRule || slices.ContainsFunc(update.ScheduledRules, (*wire.Rule).IsSafety)
	if update.ReplaceRules {
		f.rules, f.isStale = schedule.NewRules(update.ScheduledRules, r.selection), true
		return
	}
	started, hasChanged := f.rules.Apply(update)
	f.isStale = f.isStale || hasChanged
	if !f.hasHorizons() {
		return
	}
	for _, rule := range started {
		r.handleRuleStart(now, rule)
	}
	if f.plan.IsNear() {
		mayEnd := func(rule *wire.Rule) bool { return rule.EndUnixMicros != nil || rule.Daily != nil }
		f.isStale = f.isStale || slices.ContainsFunc(update.PutRules, mayEnd)
		r.needsAllocation = !f.isStale && f.plan.ApplyActiveRules(update.PutRules, deletedIDs) || r.needsAllocation
	}
}

// handleRuleStart follows the activation of a scheduled rule by the store.
func (r *Reconciler) handleRuleStart(now unit.Instant, rule *wire.Rule) {
	storeTime := r.authority.GetClock().GetPassedTime()
	if startsAt, exists := r.future.getCalendar().FindStart(rule, storeTime); exists && startsAt.Sub(storeTime) < time.Minute {
		r.authority.HandleActivation(now, startsAt)
	}
}

// reviewStepDelays stores for a successor how far jumps of the store's clock have delayed the steps.
// A clock that is being slewed jumps at every confirmation, so this is no more frequent than other writes.
func (r *Reconciler) reviewStepDelays(now unit.Instant) {
	jumpSum := r.authority.GetClock().GetJumpSum()
	if jumpSum == r.reviewedJumpSum || now < r.nextJumpReviewAt {
		return
	}
	r.reviewedJumpSum, r.nextJumpReviewAt = jumpSum, now.Add(r.config.Authority.WriteBehindDelay)
	if r.authority.HasSteps() {
		for index := range r.chargers {
			r.dirty.Add(index)
		}
	}
}

// updatePlan rebuilds the horizons if that is due, and reports whether budgets must be computed at once.
func (r *Reconciler) updatePlan(now unit.Instant) (hasNewHorizons bool) {
	f, clock := &r.future, r.authority.GetClock()
	if !clock.IsKnown() {
		return false
	}
	storeTime := clock.GetPassedTime()
	isOutdated := f.plan != nil && (storeTime >= f.plan.ValidUntil || storeTime < f.plan.ValidFrom)
	if !f.isStale && !isOutdated || now < f.nextPlanAt {
		return false
	}
	if !isOutdated && !f.hasNewSafetyRule && now < f.nextSharedPlanAt {
		return false
	}
	f.nextSharedPlanAt, f.hasNewSafetyRule = now.Add(r.getSharedPlanInterval()), false
	hadHorizons := f.hasHorizons() || f.plan == nil
	f.plan = schedule.NewPlan(r.layout, r.policy, f.rules, f.getCalendar(), storeTime)
	f.plannedRevision, f.isStale = r.shared.Revision, false
	f.nextPlanAt = now.Add(time.Duration(f.rules.GetCount()) * planIntervalPerRule)
	if !hadHorizons && !f.hasHorizons() {
		return false
	}
	f.nextPlanAt = f.nextPlanAt.Add(time.Duration(len(r.chargers)) * planIntervalPerRule)
	var horizons []*authority.Horizon
	for _, h := range f.plan.Horizons {
		horizons = append(horizons, &h.Horizon)
	}
	r.authority.SetHorizons(horizons)
	for index := range r.chargers {
		r.dirty.Add(index)
	}
	f.needsBudgets, r.needsAllocation = true, true
	return true
}

func (r *Reconciler) updateBudgets() {
	f := &r.future
	if !f.hasHorizons() || !f.needsBudgets && !f.plan.IsNear() {
		return
	}
	f.needsBudgets = false
	f.plan.UpdateBudgets(r.planner.allocator, schedule.Chargers{
		Demands: r.demands,
		GetFixedAmps: func(index int, startsAt unit.StoreTime) unit.Amps {
			if r.chargers[index].condition != silent {
				return allocator.NotFixed
			}
			return r.authority.GetExposureAt(index, startsAt)
		},
		LacksSteps: func(index int) bool { return r.chargers[index].lacksSteps },
	}, r.dirty.Add)
}
