package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// OfflineDelay is the time without a confirmation after which a site's offline limits are caps (D4).
	OfflineDelay = 10 * time.Second
	// minRemainingLease is the rest of an OCPP lease at which a site without confirmations no longer waits for OfflineDelay.
	// It covers the time between two Steps, and the error of Progress.ReportedUntil.
	minRemainingLease = 4 * time.Second
	// offlineRulePrefix starts the ids of those caps. No valid rule id has it.
	offlineRulePrefix = "offline limit of "
)

// siteState is what a site adds to the reconciler. It outlasts an edit.
type siteState struct {
	// needsOwnAnchors is set from OfflineDelay, or from when a lease would not last that long, until the next confirmation.
	needsOwnAnchors bool
	// isOffline is set with needsOwnAnchors, and until the store has confirmed every anchor that was used meanwhile.
	isOffline bool
	// isStoreLost is set from OfflineDelay until the next confirmation. No division of a total is expected then.
	isStoreLost bool
	// offlineRuleIDs has the caps that the policy has for it.
	offlineRuleIDs []string
	// phases is nil while the store starts and ends the scheduled rules.
	phases *localPhases
	// These two are for any owner that follows a site. createdAt is the argument of New,
	// and startsCheckedFor the authority for which watchPassedStarts has last searched the rules.
	createdAt        unit.Instant
	startsCheckedFor *authority.Authority
}

// useConfiguredFallbacks adapts a site's layout. It needs no shares of the offline limits, since it goes on granting without the store.
func useConfiguredFallbacks(depot *layout.Layout) {
	for index := range depot.Chargers {
		depot.Chargers[index].HasDynamicFallback = false
	}
}

// advanceSite does for a site what the store's confirmations and activations do for any other owner. It begins each Step.
func (r *Reconciler) advanceSite(now unit.Instant) {
	if !r.authority.IsSite() || !r.clock.IsKnown() {
		return
	}
	s, confirmedAt := &r.site, r.clock.GetStoreConfirmedAt()
	r.clock.ConfirmLocally(now)
	age, isBinding := now.Sub(confirmedAt), r.authority.HasBindingOfflineLimit()
	if age > maxConfirmationAge {
		r.switchRulesLocally(now)
	}
	if s.isStoreLost != (age >= OfflineDelay) {
		s.isStoreLost, r.needsAllocation = !s.isStoreLost, r.needsAllocation || len(r.totals.budgetIDs) > 0
	}
	r.authority.SetStoreLost(s.isStoreLost)
	s.needsOwnAnchors = s.isStoreLost || age > maxConfirmationAge && (s.needsOwnAnchors || r.hasEndingLease(now))
	// A lease from an unconfirmed anchor was fitted beside the others as they were, so those may rise only once it is confirmed.
	s.isOffline = isBinding && (s.needsOwnAnchors || s.isOffline && r.clock.GetAnchorCutoff() > confirmedAt)
	r.shared.NeedsConfirmation = r.shared.NeedsConfirmation || s.isOffline && !s.needsOwnAnchors
	if r.authority.SetOffline(s.isOffline); s.isOffline != (s.offlineRuleIDs != nil) {
		r.switchOfflineCaps()
	}
	if s.needsOwnAnchors || !isBinding {
		r.clock.AllowOwnAnchors()
		r.serveUnanchored()
	}
}

// hasEndingLease reports whether an OCPP charger is about to drop to its fallback, because its renewal waits for a confirmation.
func (r *Reconciler) hasEndingLease(now unit.Instant) bool {
	return slices.ContainsFunc(r.shared.Unanchored.Indexes, func(index int) bool {
		progress := r.chargers[index].progress
		return progress.Reported.LimitAmps > progress.Reported.FallbackAmps && now < progress.ReportedUntil && progress.ReportedUntil < now.Add(minRemainingLease)
	})
}

// switchOfflineCaps adds the offline limits to the policy, or removes them. They are operator rules, so that no vehicle is paused to enforce them sooner (P8).
func (r *Reconciler) switchOfflineCaps() {
	s := &r.site
	deletedIDs := s.offlineRuleIDs
	var caps []*wire.Rule
	s.offlineRuleIDs = nil
	for circuit, config := range r.layout.Circuits {
		if amps := r.layout.GetHighestPhase(r.layout.OfflineLimits, circuit); deletedIDs == nil && amps < config.WorstCaseRatingAmps {
			id := offlineRulePrefix + config.ID
			caps = append(caps, &wire.Rule{Id: id, Tier: string(rules.TierOperator), Scope: &wire.Scope{Depot: r.depotID, Circuit: config.ID}, MaxAmps: new(int32(amps))})
			s.offlineRuleIDs = append(s.offlineRuleIDs, id)
		}
	}
	r.policy.Apply(caps, deletedIDs)
	r.handleLocalRuleChange()
}

func (r *Reconciler) handleLocalRuleChange() {
	r.needsAllocation, r.schedule.isStale, r.charging.isOutdated, r.early.limitedPolicy = true, true, true, nil
}

// restoreStoredRules precedes each update, which describes a change of the rules as the store has them. The next Step alters them again if need be.
func (r *Reconciler) restoreStoredRules() {
	if r.site.offlineRuleIDs != nil {
		r.switchOfflineCaps()
	}
	r.endLocalPhases()
}

// commitGoalsLocally precedes the grants of a site's Step, so that one grant takes a charger to its new target.
func (r *Reconciler) commitGoalsLocally(now unit.Instant) {
	if r.authority.IsSite() && r.schedule.plan != nil {
		for _, index := range r.dirty.Indexes {
			r.updateGoal(now, index)
		}
		r.authority.CommitLocally(now, &r.dirty)
	}
}

// commitGrantsLocally follows them. The next Step serves the chargers that have waited for another's ceiling.
func (r *Reconciler) commitGrantsLocally(now unit.Instant) {
	if r.authority.IsSite() && r.schedule.plan != nil {
		if r.authority.CommitLocally(now, &r.dirty); len(r.dirty.Indexes) > 0 {
			r.scanAt = min(r.scanAt, now.Add(time.Millisecond))
		}
	}
}
