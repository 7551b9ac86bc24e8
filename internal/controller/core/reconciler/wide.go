package reconciler

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// sharedPlanIntervalPerRule lets the plans of all depots take about a fifth of one processor.
const sharedPlanIntervalPerRule = planIntervalPerRule / 4

// applyWideRules reports whether the policy changed.
func (r *Reconciler) applyWideRules(wide *policy.WideRules) (hasChanged bool) {
	if wide == r.wide {
		return false
	}
	r.replaceWideRules(wide, r.selection)
	previous, selection := r.selection, wide.Select(r.labels, r.schedule.timeZone)
	if selection.IsEqual(previous) {
		return false
	}
	r.selection, r.charging.isOutdated = selection, true
	if hasChanged = r.policy.SetWideRules(selection); hasChanged && selection.HasNewSafetyRule(previous) {
		r.hasNewSafetyRule, r.shared.IsSafetyRuleLocal = true, false
	}

	s := &r.schedule
	s.rules = s.rules.WithWideRules(selection)
	// A near horizon holds a copy of the active rules.
	if !selection.HasSameScheduledRules(previous) || s.hasHorizons() && s.plan.IsNear() {
		s.isStale = true
	}
	s.hasNewSafetyRule = s.hasNewSafetyRule || selection.GetScheduledSafetyVersion() > previous.GetScheduledSafetyVersion()
	return hasChanged
}

// replaceWideRules lets the cap history check the rules that were saved or have started since the previous set.
func (r *Reconciler) replaceWideRules(wide *policy.WideRules, previous policy.WideSelection) {
	if isFirstAssignment := r.claim == nil; !isFirstAssignment && wide != r.wide {
		r.history.QueueWidePuts(r.wide.GetRevision(), wide, previous)
		r.handleClockReading(wide.GetClock())
	}
	r.wide, r.shared.Revision = wide, max(r.shared.Revision, unit.Revision(wide.GetRevision()))
}

// getSharedPlanInterval spaces the plans that wide rules make expensive. Every depot plans
// the same ones, so together they would otherwise occupy all processors.
func (r *Reconciler) getSharedPlanInterval() time.Duration {
	if r.config.CountDepots == nil {
		return 0
	}
	return time.Duration((r.selection.CountUpcoming()+r.selection.CountActiveDaily())*r.config.CountDepots()) * sharedPlanIntervalPerRule
}
