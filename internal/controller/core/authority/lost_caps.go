package authority

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A restore may have lost a scheduled cap that was secured. That cap holds by the chargers' steps, which each grant
// repeats, and by the leases that end before its start. So no lease is extended past that start (S15).

// GetLostCaps returns nil unless an unconfirmed restore may have lost a scheduled cap of the depot.
func (a *Authority) GetLostCaps() *wire.LostCaps {
	return a.lostCaps
}

// GetGenerationRevision returns 0 unless an unconfirmed restore may lack writes.
func (a *Authority) GetGenerationRevision() unit.Revision {
	return a.generationRevision
}

// ObserveLostEpoch takes an epoch from before the restore. If it is later than that of every witness, any cap may be lost.
func (a *Authority) ObserveLostEpoch(epoch unit.Epoch) {
	if a.lostEpoch = max(a.lostEpoch, epoch); a.generationRevision != 0 && epoch > a.witnessedEpoch {
		a.lostCaps = &wire.LostCaps{}
	}
}

// GetEditRevision returns the revision of the depot's latest edit.
func (a *Authority) GetEditRevision() unit.Revision {
	return a.editRevision
}

// HasLostCaps reports whether any step of the charger may be all that is left of a cap.
func (c *Charger) HasLostCaps() bool {
	return c.authority.lostCaps != nil
}

// MayOutlastLostCap reports whether a grant now could break a lost cap unless it is at most the charger's fallback.
// Only native firmware lists all the steps that such a grant would replace.
func (c *Charger) MayOutlastLostCap() bool {
	a := c.authority
	if a.lostCaps == nil {
		return false
	}
	startsAt := a.clock.GetEarliest(unit.StoreTime(a.lostCaps.FirstStartUnixMicros))
	return c.config.OCPP != nil || a.lostCaps.FirstStartUnixMicros == 0 || startsAt <= a.clock.GetConfirmedAt().Add(c.hold+c.hold/50)
}

// getRenewableAmps returns the most that a grant may keep beyond the charger's present lease.
func (c *Charger) getRenewableAmps() unit.Amps {
	if !c.MayOutlastLostCap() || c.KeepsLimit() {
		return unit.Unlimited
	}
	_, fallbackAmps := c.account.GetStanding(unit.DistantPast)
	return fallbackAmps
}
