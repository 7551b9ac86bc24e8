package ledger

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// uncertainty says how far the evidence on an account or a counter differs from its stepped exposure. It changes no
// grant. Only a load without unconfirmed current proves an excess, and only one with all doubted current proves that a cap holds.
type uncertainty struct {
	// unconfirmedAmps is the part of the stepped exposure that is a mere upper bound.
	unconfirmedAmps unit.Amps
	// doubtedAmps is what may be drawn above the stepped exposure, for either of the next two reasons.
	doubtedAmps unit.Amps
	// untrustedStepAmps is what the passed steps of an untrusted clock have freed.
	untrustedStepAmps unit.Amps
	// suspectedRiseAmps is the part of a suspected draw above the floor, which a stored sum ceiling may lack entirely.
	suspectedRiseAmps unit.Amps
}

func (u *uncertainty) replacePart(previous, next uncertainty) {
	u.unconfirmedAmps += next.unconfirmedAmps - previous.unconfirmedAmps
	u.doubtedAmps += next.doubtedAmps - previous.doubtedAmps
	u.untrustedStepAmps += next.untrustedStepAmps - previous.untrustedStepAmps
	u.suspectedRiseAmps += next.suspectedRiseAmps - previous.suspectedRiseAmps
}

func (a *Account) computeUncertainty(exposureAmps, steppedAmps unit.Amps) (u uncertainty) {
	if a.hasUntrustedClock {
		u.untrustedStepAmps = exposureAmps - steppedAmps
	}
	u.doubtedAmps, u.suspectedRiseAmps = max(u.untrustedStepAmps, a.suspectedAmps-steppedAmps), max(a.suspectedAmps-a.floorAmps, 0)
	u.unconfirmedAmps = steppedAmps - min(a.computeConfirmedAmps(), steppedAmps)
	return u
}

// computeConfirmedAmps returns the highest current that this owner has granted, or that the charger has shown it.
func (a *Account) computeConfirmedAmps() (amps unit.Amps) {
	if a.isDraining { // It counts on every circuit to which it may be wired.
		return 0
	}
	if !a.isFloorEstimate {
		amps = a.floorAmps
	}
	hasStoredCeiling := false
	for index := range a.entries {
		if e := &a.entries[index]; e.IsStoredCeiling {
			hasStoredCeiling = true
		} else {
			amps = max(amps, e.GetAmpsAt(Breakpoint{Nominal: a.clock.GetPassedTime()}, unit.DistantPast))
		}
	}
	if !hasStoredCeiling && !a.isFloorEstimate {
		return unit.Unlimited
	}
	return amps
}

// GetDoubtedAmps returns what the charger may draw above its stepped exposure, by a suspected draw or an untrusted clock.
func (a *Account) GetDoubtedAmps() unit.Amps {
	return a.doubtedAmps
}

// GetUntrustedStepAmps returns the part of the exposure that only the passed steps of an untrusted clock have freed.
func (a *Account) GetUntrustedStepAmps() unit.Amps {
	return a.untrustedStepAmps
}

// GetDoubtedAmps returns what the chargers on a counter may draw above GetBound.
func (v *View) GetDoubtedAmps(counter int32) unit.Amps {
	c := &v.counters[counter]
	if c.untrustedStepAmps == 0 && c.suspectedRiseAmps == 0 {
		return 0
	}
	stepAmps := min(c.untrustedStepAmps, max(v.GetBoundWithoutSteps(counter)-c.boundAmps, 0))
	return min(c.steppedAmps+c.doubtedAmps-c.boundAmps, stepAmps+c.suspectedRiseAmps)
}

// HasUnconfirmedAmps reports whether any of the exposure on a counter is a mere upper bound.
func (v *View) HasUnconfirmedAmps(counter int32) bool {
	return v.getLoad(counter).confirmedAmps < v.GetBound(counter)
}

// SetSuspectedDraw records a draw of amps that is not proven yet, or with 0 that there is none. It changes no exposure.
func (l *Ledger) SetSuspectedDraw(now unit.Instant, charger int, amps unit.Amps) {
	l.accounts[charger].suspectedAmps = amps
	l.updateAccount(now, charger)
}

// SetClockUntrusted records whether the charger may never take its steps. It changes no exposure.
func (l *Ledger) SetClockUntrusted(now unit.Instant, charger int, isUntrusted bool) {
	l.accounts[charger].hasUntrustedClock = isUntrusted
	l.updateAccount(now, charger)
}
