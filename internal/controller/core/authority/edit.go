package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// NewCharger is the previous index of a charger of which the authority knows only its stored record.
const NewCharger = -1

// Edit returns the authority for an edit of the depot within the epoch, and each
// charger's previous index. a must not be used afterwards, and the caller sets the
// horizons and the readings again.
//
// The ceilings come from the store, which rejects all writes for the previous layout
// from now on. Fences, reservations and their deadlines are kept, so that frequent
// edits neither delay cuts nor hold a silent charger's current for ever.
func (a *Authority) Edit(now unit.Instant, edit Epoch) (next *Authority, previousIndexes []int) {
	next = newAuthority(a.config, now, edit)
	next.writer.lastNumber = a.writer.lastNumber
	next.ObserveLostEpoch(a.lostEpoch)
	previousIndexes = slices.Repeat([]int{NewCharger}, len(next.chargers))
	for index := range next.chargers {
		c := &next.chargers[index]
		previous, exists := a.layout.FindCharger(c.config.ID)
		if !exists {
			continue
		}
		old := &a.chargers[previous]
		if c.hasDeviceOf(old) && c.continues(old) {
			if previousIndexes[index] = previous; a.site != nil {
				c.copyOwnCeilings(now, old)
			}
			c.copyKnowledge(now, old)
			continue
		}
		if c.hasDeviceOf(old) && !c.config.Draining { // An isolated charger must stay at 0 A.
			c.copyUnstoredEvidence(now, old)
		}
	}
	next.inheritBounds(edit.Update)
	next.copyPresumedSums(a)
	next.copyKnownSums(a, previousIndexes)
	next.ledger.CopyPeaks(now, a.ledger)
	// Frequent edits must not hide for how long a cap has been exceeded.
	if next.updatePendingCaps(now); a.HasPendingCap() && next.HasPendingCap() {
		next.caps.pending[0].since = a.caps.pending[0].since
	}
	return next, previousIndexes
}

// hasDeviceOf is false if the edit has retired the charger's device or changed its protocol.
func (c *Charger) hasDeviceOf(old *Charger) bool {
	return c.binding.check(old.binding.deviceID) == nil && (c.binding.isStored || !old.binding.isStored) && c.config.Protocol == old.config.Protocol
}

// continues is false if the store has changed the charger's record by itself, as it does for an isolated charger.
func (c *Charger) continues(old *Charger) bool {
	if c.authority.site != nil {
		return c.continuesAtSite(old)
	}
	stored, highest := &c.usable, old.account.GetCeiling()
	isOwnCeiling := old.usable.LimitAmps <= stored.LimitAmps && stored.LimitAmps <= highest.LimitAmps &&
		old.usable.FallbackAmps <= stored.FallbackAmps && stored.FallbackAmps <= highest.FallbackAmps
	return isOwnCeiling && c.keepsOCPPSettings(old)
}

// copyUnstoredEvidence keeps what the device has shown of itself, because the edit may have overtaken that write.
func (c *Charger) copyUnstoredEvidence(now unit.Instant, old *Charger) {
	if !old.IsDeviceStateStored() {
		c.SetDeviceState(old.deviceState)
	}
	if isReset := old.isOverdrawStored && !c.isOverdrawing; old.isOverdrawing && !isReset {
		c.RecordOverdraw(now, old.account.GetFloor())
	}
	if amps := old.account.GetSuspectedDraw(); amps != old.storedSuspectedAmps {
		c.setSuspectedDraw(now, amps)
	}
}

func (c *Charger) copyKnowledge(now unit.Instant, old *Charger) {
	if old.goal.PacedUntil == PendingIncrease && c.goal.PacedUntil != PendingIncrease { // The edit has overtaken that write.
		c.increaseWriteNumber = c.authority.writer.lastNumber + 1
	}
	c.epoch, c.sequence, c.isFenced, c.goal = old.epoch, old.sequence, old.isFenced, old.goal
	c.binding.deviceID, c.lacksClock, c.showsDraw, c.held = old.binding.deviceID, old.lacksClock, old.showsDraw, old.held
	c.contradictsStop = old.contradictsStop
	c.copyFallback(old)
	if old.share != shareUnknown {
		c.recordKnownShare()
	}
	if !old.isConfigured {
		c.withdrawSetup()
	}
	c.authority.ledger.CopyReservations(now, c.index, old.authority.ledger, old.index)
	c.EndPlanning(now) // The edit may have overtaken the write of the binding.
	c.updateClockTrust(now)
	c.copyUnstoredEvidence(now, old)
	if old.isFenced {
		c.holdForReplacement(now, c.usable.LimitAmps)
	}
	// A stored hold runs from its write, which was before now.
	if c.usable.HeldUntil != unit.DistantFuture {
		c.usable.HeldUntil = min(c.usable.HeldUntil, old.usable.HeldUntil.Postpone(max(c.config.Settle-old.config.Settle, 0)))
	}
}
