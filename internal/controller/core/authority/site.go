package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has the rules for the grants of a site node, and site_writer.go those for its writes.

// siteState is the part of an Authority that only a site has.
type siteState struct {
	// isOffline is the argument of SetOffline.
	isOffline bool
	// isStoreLost is the argument of SetStoreLost.
	isStoreLost bool
	// delegations is indexed like the chargers.
	delegations []delegation
	// unsent lists the chargers whose record has changed since it was last sent to the store.
	unsent layout.ChargerList
	// hasUrgentRecord is set if a grant or a drain may wait for one of them.
	hasUrgentRecord bool
}

// delegation is what the store may have of one charger.
type delegation struct {
	// isStored is set while every record that the store may have is delegated (D2).
	isStored bool
	// lowest and highest bound the ceilings of those records.
	lowest, highest storedCeilings
	// sent is the latest of them.
	sent writeEntry
}

type storedCeilings struct {
	limitAmps, fallbackAmps unit.Amps
}

func getStoredCeilings(ceiling *ledger.Profile) storedCeilings {
	return storedCeilings{ceiling.LimitAmps, ceiling.FallbackAmps}
}

func (s storedCeilings) isWithin(other storedCeilings) bool {
	return s.limitAmps <= other.limitAmps && s.fallbackAmps <= other.fallbackAmps
}

// newSiteState returns nil unless the owner is a site.
func newSiteState(start Epoch) *siteState {
	assignment, count := start.Update.Assignment, len(start.Layout.Chargers)
	if !assignment.IsDelegated {
		return nil
	}
	s := &siteState{delegations: make([]delegation, count), unsent: layout.NewChargerList(count)}
	for index := range s.delegations {
		stored := assignment.Records[start.Layout.Chargers[index].RecordIndex]
		ceilings := storedCeilings{unit.Amps(stored.LimitCeilingAmps), unit.Amps(stored.FallbackCeilingAmps)}
		s.delegations[index] = delegation{isStored: stored.IsDelegated, lowest: ceilings, highest: ceilings}
	}
	return s
}

// IsSite reports whether the depot is delegated to this owner.
func (a *Authority) IsSite() bool {
	return a.site != nil
}

// IsDelegated reports whether the store counts the charger at its ceilings until this site has stopped.
func (c *Charger) IsDelegated() bool {
	return c.authority.site != nil && c.authority.site.delegations[c.index].isStored
}

// AwaitsDelegation reports whether the charger may get no grant yet (D2). A draining one gets only 0 A, which needs none.
func (c *Charger) AwaitsDelegation() bool {
	return c.authority.site != nil && !c.config.Draining && !c.IsDelegated()
}

// GetAnchorCutoff returns the instant before which the charger's Status must have arrived to anchor a lease (S6, D3).
// One that is not delegated may have drained and got another owner, of which only a confirmation would tell (D2).
func (c *Charger) GetAnchorCutoff() unit.Instant {
	if c.IsDelegated() {
		return c.authority.clock.GetAnchorCutoff()
	}
	return c.authority.clock.GetStoreConfirmedAt()
}

// HasBindingOfflineLimit reports whether any offline limit is below what its circuit's rating allows without readings, which includes the overload of max_overload_seconds.
func (a *Authority) HasBindingOfflineLimit() bool {
	return layout.ContainsIndex(len(a.layout.OfflineLimits), func(counter int) bool { return a.isOfflineLimitBinding(int32(counter)) })
}

func (a *Authority) isOfflineLimitBinding(counter int32) bool {
	return a.layout.OfflineLimits[counter] < a.layout.Circuits[a.layout.GetCircuit(counter)].WorstCaseRatingAmps
}

// SetOffline says whether the policy has the offline limits as caps, and leases may run from unconfirmed anchors (D4).
func (a *Authority) SetOffline(isOffline bool) {
	a.site.isOffline = isOffline
}

// SetStoreLost says whether the site has had no confirmation for so long that the cap history has a gap.
func (a *Authority) SetStoreLost(isStoreLost bool) {
	a.site.isStoreLost = isStoreLost
}

func (a *Authority) recordsHistory() bool {
	return a.site == nil || !a.site.isStoreLost
}

// AllowsOfflineLease is false for a lease from an unconfirmed anchor that does not fit the offline limits beside all that
// outlasts the confirmed leases (D4). So those limits hold one lease after the latest confirmation, even if every cut is lost.
func (c *Charger) AllowsOfflineLease(limitAmps unit.Amps, heldUntil unit.Instant) bool {
	a := c.authority
	if a.site == nil || !a.site.isOffline || heldUntil < c.getConfirmedHoldEnd() {
		return true
	}
	return !slices.ContainsFunc(c.config.Counters, func(counter int32) bool {
		if !a.isOfflineLimitBinding(counter) {
			return false
		}
		freeAmps := policy.SubtractBaseLoad(a.layout.OfflineLimits[counter], a.policy.WorstBaseLoad.Get(counter)) - limitAmps
		if a.ledger.GetReserved(counter)-c.account.GetExposure() <= freeAmps || limitAmps <= c.getOutlastingAmps() {
			return false
		}
		for index := range a.layout.IterateChargers(counter) {
			if other := &a.chargers[index]; other != c {
				// A renewal may raise a fallback to the configured one without any headroom, but not above the standing limit.
				freeAmps -= max(other.getOutlastingAmps(), min(other.config.FallbackAmps, other.account.GetStandingLimit()))
			}
		}
		return freeAmps < 0
	})
}

// getOutlastingAmps returns what the charger may still draw once every lease from a confirmed anchor is over.
func (c *Charger) getOutlastingAmps() unit.Amps {
	return c.account.GetSettledExposureAfter(c.getConfirmedHoldEnd())
}

// getConfirmedHoldEnd returns when every lease from an anchor that the store has confirmed is over.
func (c *Charger) getConfirmedHoldEnd() unit.Instant {
	return c.authority.clock.GetStoreConfirmedAt().Add(c.hold)
}

// continuesAtSite is continues for a record that a site has written. Its own ceilings, which the store does not have, stay valid
// unless the store would have changed them: for a longer settle time, or for a grant that a restore has lost.
func (c *Charger) continuesAtSite(old *Charger) bool {
	stored, known := getStoredCeilings(&c.usable), &old.authority.site.delegations[old.index]
	isOwnCeiling := known.lowest.isWithin(stored) && stored.isWithin(known.highest)
	return isOwnCeiling && c.keepsOCPPSettings(old) && c.config.Settle <= old.config.Settle && (old.isFenced || !c.authority.isUnconfirmed)
}

// copyOwnCeilings precedes copyKnowledge at a site.
func (c *Charger) copyOwnCeilings(now unit.Instant, old *Charger) {
	c.share, c.hasUnknownSteps = old.share, old.hasUnknownSteps
	c.written.ceiling, c.written.stepDelay, c.written.jumpSum = old.written.ceiling, old.written.stepDelay, old.written.jumpSum
	c.useOwnCeiling()
	c.setHighestCeiling(now, old.account.GetCeiling())
}

// inheritSiteBounds replaces the stored sum ceilings, which a site neither waits for nor keeps to.
func (a *Authority) inheritSiteBounds(update *wire.DepotUpdate) {
	w := &a.writer
	w.writtenSums = a.decodeSumCeilings(nil)
	w.committedSums, w.usableSums = w.writtenSums, w.writtenSums
	for counter := range int32(len(w.writtenSums)) {
		if update.CommittedWriteNumber > 0 || w.lastNumber > 0 {
			a.ledger.RaiseBounds(counter, unit.Unlimited)
		}
	}
	for index := range a.chargers {
		w.urgent.Add(index)
	}
}

// getKnownStepAmps returns the most that a charger with unknown steps, of a site or from before a restore, may keep at a scheduled start
// without headroom (D10). Its ceilings may cover current that a predecessor has given to others from then on.
func (c *Charger) getKnownStepAmps(at ledger.Breakpoint) unit.Amps {
	if !c.HasIssuedGrant() {
		return 0
	}
	return c.held.latestGrant.GetAmpsAt(at, c.authority.clock.GetEarliest(at.Nominal))
}

// hasUnstoredOverdrawAtSite reports whether a native charger's ceilings have risen to its maximum without headroom, while the caps above it
// still pass for enforced. Any other owner can use such ceilings only once the store has them, and with them the overdraw (D2).
func (c *Charger) hasUnstoredOverdrawAtSite() bool {
	return c.authority.site != nil && c.config.OCPP == nil && c.isOverdrawing && !c.isOverdrawStored
}

// unknownStepState is that of any owner that follows a site or a restore.
type unknownStepState struct {
	// isResolved is set once every charger with unknown steps has had a grant.
	isResolved bool
	// hasStartPassed is set by RecordPassedStart.
	hasStartPassed bool
}

func (c *Charger) awaitsKnownSteps() bool {
	return c.hasUnknownSteps && !c.HasIssuedGrant()
}

// NeedsPassedStarts reports whether a call of RecordPassedStart could still change any grant.
func (a *Authority) NeedsPassedStarts() bool {
	s := &a.unknownSteps
	s.isResolved = s.isResolved || !layout.ContainsIndex(len(a.chargers), func(index int) bool { return a.chargers[index].awaitsKnownSteps() })
	return !s.isResolved && !s.hasStartPassed
}

// RecordPassedStart says that a scheduled rule may have started since the epoch began.
func (a *Authority) RecordPassedStart() {
	a.unknownSteps.hasStartPassed = true
}

// applyUnstoredSteps lowers keptAmps by the passed steps that an exceeded cap may rely on, and that no step ceiling has (D10).
// The ceilings that a site's successor writes cover the inherited limit, so they lack its own first steps too.
func (c *Charger) applyUnstoredSteps(keptAmps unit.Amps) unit.Amps {
	switch a := c.authority; {
	case a.unknownSteps.hasStartPassed && c.awaitsKnownSteps() && c.isAboveCap():
		return 0
	case c.held.followsSite && len(c.held.latestGrant.Steps) > 0 && c.isAboveCap():
		kept := ledger.Profile{LimitAmps: keptAmps, HeldUntil: unit.DistantFuture, Steps: c.held.latestGrant.Steps}
		return kept.GetAmpsAt(ledger.Breakpoint{Nominal: a.clock.GetPassedTime()}, unit.DistantPast)
	}
	return keptAmps
}
