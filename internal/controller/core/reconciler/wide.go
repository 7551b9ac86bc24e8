package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// applyWideRules reports whether the policy changed.
func (r *Reconciler) applyWideRules(wide *policy.WideRules) (hasChanged bool) {
	if wide == r.wide {
		return false
	}
	r.wide, r.shared.Revision = wide, max(r.shared.Revision, unit.Revision(wide.GetRevision()))
	previous, selection := r.selection, wide.Select(r.labels, r.future.timeZone)
	if selection.IsEqual(previous) {
		return false
	}
	r.selection = selection
	if hasChanged = r.policy.SetWideRules(selection); hasChanged && selection.HasNewSafetyRule(previous) {
		r.hasNewSafetyRule, r.shared.IsSafetyRuleLocal = true, false
	}

	f := &r.future
	f.rules = f.rules.WithWideRules(selection)
	// A near horizon holds a copy of the active rules.
	if !selection.HasSameScheduledRules(previous) || f.hasHorizons() && f.plan.IsNear() {
		f.isStale = true
	}
	if f.hasHorizons() {
		for rule := range previous.IterateScheduled() {
			if r.policy.GetRule(rule.Id).GetVersion() == rule.Version {
				r.handleRuleStart(rule)
			}
		}
	}
	return hasChanged
}
