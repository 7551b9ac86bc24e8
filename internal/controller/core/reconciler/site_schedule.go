package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// localSwitchPeriod is far below the time for which a horizon outlives its start.
	localSwitchPeriod = 500 * time.Millisecond
	// maxActivationDelay is how long after its end by the store's clock a rule is usually still active.
	maxActivationDelay = 5 * time.Second
)

// localPhases starts and ends the scheduled rules while a site does not hear from the store (D10).
// Meanwhile the policy and the schedule have the wide rules as the depot's own.
type localPhases struct {
	// These two are as the store has sent them.
	storedRules     []*wire.Rule
	storedScheduled schedule.Rules

	timed    []*wire.Rule
	switchAt unit.Instant
}

// getScheduleTime returns the time by which horizons become near and pass.
func (r *Reconciler) getScheduleTime() unit.StoreTime {
	if r.site.phases != nil {
		return r.clock.GetStoreTime(r.clock.GetConfirmedAt())
	}
	return r.clock.GetPassedTime()
}

func (r *Reconciler) startLocalPhases() {
	p := &localPhases{storedScheduled: r.schedule.rules, switchAt: unit.DistantPast}
	var active, scheduled []*wire.Rule
	for _, id := range r.policy.ListOwnRuleIDs(func(rule *wire.Rule) bool { return !slices.Contains(r.site.offlineRuleIDs, rule.Id) }) {
		p.storedRules = append(p.storedRules, r.policy.GetRule(id))
	}
	active, scheduled = r.selection.ListRules()
	r.policy.SetWideRules(policy.WideSelection{})
	r.policy.Apply(active, nil)
	scheduled = slices.AppendSeq(scheduled, r.schedule.rules.WithWideRules(policy.WideSelection{}).Iterate())
	r.schedule.rules = schedule.NewRules(scheduled, policy.WideSelection{})

	for _, rule := range slices.Concat(p.storedRules, active) {
		if r.mayEndLocally(rule) {
			p.timed = append(p.timed, rule)
		}
	}
	p.timed = append(p.timed, slices.DeleteFunc(scheduled, func(rule *wire.Rule) bool { return r.policy.GetRule(rule.Id) != nil })...)
	r.site.phases = p
	r.handleLocalRuleChange()
}

// mayEndLocally takes a rule that the store has sent as active. One that is so only because
// the store's clocks disagree stays so, since nobody knows when it ends (S18).
func (r *Reconciler) mayEndLocally(rule *wire.Rule) bool {
	confirmedTime := r.clock.GetNominalStoreTime(r.clock.GetStoreConfirmedAt())
	return (rule.EndUnixMicros != nil || rule.Daily != nil) && r.mayBeActive(rule, confirmedTime.Add(-maxActivationDelay), r.getLatestTime())
}

// hasEndedLocally is for an early cap, which no update may come to end (S21).
func (r *Reconciler) hasEndedLocally(rule *wire.Rule) bool {
	return r.site.phases != nil && r.mayEndLocally(rule) && !r.mayBeActive(rule, r.clock.GetPassedTime(), r.getLatestTime())
}

func (r *Reconciler) getLatestTime() unit.StoreTime {
	return r.clock.GetStoreTime(r.clock.GetConfirmedAt())
}

// switchRulesLocally makes each rule active that may be so by the store's clock. So a cap starts up to 1% early, and ends up to 1% late.
// It keeps its steps until it has certainly started, since a grant without them could exceed it then.
func (r *Reconciler) switchRulesLocally(now unit.Instant) {
	if r.site.phases == nil {
		r.startLocalPhases()
	}
	// The history does not judge these starts, and the confirmations of this time may still arrive.
	r.history.InterruptUntil(now, wire.CapGap_CAUSE_NO_STORE)
	p := r.site.phases
	if r.schedule.calendar.Uncertainty = r.getLatestTime().Sub(r.clock.GetPassedTime()); now < p.switchAt {
		return
	}
	p.switchAt, r.early.limitedPolicy = now.Add(localSwitchPeriod), nil
	var scheduleUpdate wire.DepotUpdate
	var started []*wire.Rule
	var endedIDs []string
	for _, rule := range p.timed {
		isActive := r.mayBeActive(rule, r.clock.GetPassedTime(), r.getLatestTime())
		switch {
		case isActive == (r.policy.GetRule(rule.Id) != nil):
		case isActive:
			started = append(started, rule)
		default:
			scheduleUpdate.ScheduledRules, endedIDs = append(scheduleUpdate.ScheduledRules, rule), append(endedIDs, rule.Id)
		}
		if isActive && r.schedule.rules.GetRule(rule.Id) != nil && !r.hasStartBetween(rule, r.clock.GetPassedTime(), r.getLatestTime()) {
			scheduleUpdate.DeletedRuleIds = append(scheduleUpdate.DeletedRuleIds, rule.Id)
		}
	}
	if len(started)+len(endedIDs)+len(scheduleUpdate.DeletedRuleIds) > 0 {
		r.schedule.rules.Apply(&scheduleUpdate)
		r.policy.Apply(started, endedIDs)
		r.handleLocalRuleChange()
	}
}

// mayBeActive reports whether the rule is active at any time from one store time until another.
func (r *Reconciler) mayBeActive(rule *wire.Rule, from, until unit.StoreTime) bool {
	location := r.schedule.calendar.Location
	return location == nil && rule.Daily != nil || r.hasStartBetween(rule, from, until) || rule.GetSchedule().IsActiveAt(from.ToTime(), cmp.Or(location, time.UTC))
}

func (r *Reconciler) hasStartBetween(rule *wire.Rule, from, until unit.StoreTime) bool {
	start, exists := wire.FindNextStart(rule, from.ToTime(), cmp.Or(r.schedule.calendar.Location, time.UTC))
	return exists && !start.After(until.ToTime())
}

// endLocalPhases returns to the rules as the store has sent them.
func (r *Reconciler) endLocalPhases() {
	p := r.site.phases
	if p == nil {
		return
	}
	r.policy.Apply(p.storedRules, r.policy.ListOwnRuleIDs(func(rule *wire.Rule) bool { return !slices.Contains(r.site.offlineRuleIDs, rule.Id) }))
	r.policy.SetWideRules(r.selection)
	r.schedule.rules, r.schedule.calendar.Uncertainty, r.site.phases = p.storedScheduled, 0, nil
	// A cap that the site has started may be a scheduled one again, so no grant may precede the plan that has its horizon.
	r.schedule.nextPlanAt, r.schedule.nextSharedPlanAt = unit.DistantPast, unit.DistantPast
	r.handleLocalRuleChange()
}

// watchPassedStarts tells the authority of an active rule that has started in this epoch. A charger may
// have taken a site's step for it since its latest report, and no stored ceiling shows that (D10).
func (r *Reconciler) watchPassedStarts() {
	if !r.clock.IsKnown() || !r.needsAllocation && r.site.startsCheckedFor == r.authority || !r.authority.NeedsPassedStarts() {
		return
	}
	r.site.startsCheckedFor = r.authority
	createdAt := r.site.createdAt
	from := r.clock.GetNominalStoreTime(createdAt).Add(-r.clock.GetUncertainty() - r.clock.GetStoreConfirmedAt().Sub(createdAt)/50 - time.Second)
	hasStarted := func(rule *wire.Rule) bool {
		return r.hasStartBetween(rule, from, r.getLatestTime().Add(maxActivationDelay))
	}
	if wide, _ := r.selection.ListRules(); slices.ContainsFunc(wide, hasStarted) || len(r.policy.ListOwnRuleIDs(hasStarted)) > 0 {
		r.authority.RecordPassedStart()
	}
}
