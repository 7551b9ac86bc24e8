package authority

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Charger is the authority over one charger. An edit of the depot replaces it.
type Charger struct {
	authority *Authority
	index     int
	config    *layout.Charger
	account   *ledger.Account

	// epoch is above the depot's for a charger that an edit brought in, because
	// the owner of its former depot may have had a higher one.
	epoch unit.Epoch
	// sequence is that of the latest grant.
	sequence unit.Sequence
	// isFenced is set once the charger has reported under epoch. Until then it
	// counts at its stored ceiling (S8).
	isFenced bool
	// isConfigured is set while an OCPP charger is known to hold the guard profile (O6).
	isConfigured bool
	// isOverdrawing is set once a meter has shown the charger above its exposure.
	isOverdrawing, isOverdrawStored bool
	// storedSuspectedAmps is the suspected draw in the latest committed record.
	storedSuspectedAmps unit.Amps
	// showsDraw is set while the latest measurement of a native charger is above 0 A by more than its error,
	// or an OCPP charger reports that it charges above its limit.
	showsDraw bool
	// contradictsStop is the argument of RecordContradictedStop.
	contradictsStop bool
	share           shareState
	// reportedShareAmps is the argument of RecordReportedShare.
	reportedShareAmps unit.Amps
	// inheritedEnd is from RecordInheritedEnd. hasInheritedEnd lasts until a reboot, or a grant that is no cut within that end.
	inheritedEnd    unit.Instant
	hasInheritedEnd bool
	// setupWriteNumber is that of the first write with isConfigured, until the store has it, and otherwise 0.
	setupWriteNumber uint64
	// increaseWriteNumber is the same for the first write with PendingIncrease.
	increaseWriteNumber uint64
	// hasUnknownSteps is as in the latest committed record, or set if that is delegated.
	hasUnknownSteps bool
	ocppState
	// hold is the longest time for which one lease keeps current reserved.
	hold     time.Duration
	binding  binding
	goal     Goal
	fallback fallbackState

	// written is the record as last sent. usable is the lowest ceiling that a successor may find: the
	// stored one, or that of a write whose outcome is unknown. No grant exceeds it (S7).
	written record
	usable  ledger.Profile
}

func (c *Charger) inheritRecord(now unit.Instant, stored *wire.ChargerRecord, hasReadings bool) {
	r := decodeRecord(now, stored)
	r.jumpSum = c.authority.clock.GetJumpSum()
	c.written, c.usable, c.deviceState = r, r.ceiling, stored.OcppDeviceState
	c.isConfigured, c.binding, c.goal = r.isConfigured, binding{stored.DeviceId, stored.RetiredDeviceIds, r.isBound}, r.Goal
	c.fallback = fallbackState{OfflineState: r.offline, shareAmps: r.ceiling.FallbackAmps, storedRefilledAt: r.offline.RaisesRefilledAt, isInherited: c.config.OCPP != nil}

	c.hasUnknownSteps = stored.HasUnknownSteps || stored.IsDelegated
	isLeased := r.ceiling.LimitAmps > r.ceiling.FallbackAmps
	inherited := ledger.Reservation{Profile: r.ceiling, IsStoredCeiling: true, IsEstimate: r.isEstimate || r.IsResponsive && isLeased}
	inherited.MayBeFromRestore = r.isEstimate && wire.IsRecoveredRevision(uint64(c.authority.epoch))
	inherited.HeldUntil = min(inherited.HeldUntil, now.Add(c.hold))
	// The predecessor's clock is unknown, so the steps of scheduled caps release nothing. But its
	// readings were saved before this epoch began.
	if hasShare(&r.ceiling) {
		c.share, inherited.Steps = shareStored, slices.Clone(inherited.Steps)
		for index, step := range inherited.Steps {
			if step.From.IsAfterReadings {
				inherited.Steps[index].Latest = now.Add(meter.Hold)
			}
		}
	} else if hasReadings && c.config.OCPP == nil {
		// Even ceilings of 10/10 A may cover a grant of 10/0 A that rests on a reading.
		c.share = shareUnknown
	}
	c.setHighestCeiling(now, r.ceiling)
	c.authority.ledger.Reserve(now, c.index, inherited, r.stepDelay)
	if c.isOverdrawStored = r.isOverdrawing; r.isOverdrawing {
		c.RecordOverdraw(now, r.ceiling.FallbackAmps)
	}
	c.storedSuspectedAmps = r.suspectedAmps
	c.setSuspectedDraw(now, r.suspectedAmps)
	c.updateClockTrust(now)
	c.inheritSetup(now)
}

// GetAccount returns the charger's account in the ledger.
func (c *Charger) GetAccount() *ledger.Account {
	return c.account
}

// GetEpoch returns the epoch of the charger's fence and grants.
func (c *Charger) GetEpoch() unit.Epoch {
	return c.epoch
}

// IsFenced reports whether the charger accepts no grant of an earlier owner any more.
func (c *Charger) IsFenced() bool {
	return c.isFenced
}

// HasIssuedGrant reports whether this owner has issued any grant to the charger.
func (c *Charger) HasIssuedGrant() bool {
	return c.sequence > 0
}

// fail reports a broken safety rule.
func (c *Charger) fail(format string, arguments ...any) {
	panic(fmt.Sprintf("charger %s: %s", c.config.ID, fmt.Sprintf(format, arguments...)))
}

// IsUnconfirmed is Authority.IsUnconfirmed.
func (c *Charger) IsUnconfirmed() bool {
	return c.authority.isUnconfirmed
}
