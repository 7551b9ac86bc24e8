package ledger

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file accounts for what chargers may draw once all meters' readings have ended (S17).

// Metering is the part of a reservation that depends on a reading.
type Metering struct {
	// IsMetered is set if the limit drops to WorstCaseAmps by MeteredUntil.
	IsMetered     bool
	WorstCaseAmps unit.Amps
	MeteredUntil  unit.Instant
	// MayBeMetered is set for a predecessor's limit, which may drop as far as the
	// fallback when its reading ends, or not at all.
	MayBeMetered bool
}

// getWorstCaseAmps returns the most that the reservation allows without a reading.
func (r *Reservation) getWorstCaseAmps() unit.Amps {
	if r.IsMetered {
		return max(min(r.LimitAmps, r.WorstCaseAmps), r.FallbackAmps)
	}
	return max(r.LimitAmps, r.FallbackAmps)
}

// coversMetering is the part of covers that concerns readings.
func (r *Reservation) coversMetering(other *Reservation) bool {
	if other.LimitAmps <= r.getWorstCaseAmps() {
		return true
	}
	return other.IsMetered && other.MeteredUntil <= r.MeteredUntil && other.getWorstCaseAmps() <= r.getWorstCaseAmps()
}

// GetWorstCaseExposure returns the charger's exposure after all readings end.
func (l *Ledger) GetWorstCaseExposure(charger int) unit.Amps {
	if l.WorstCaseSums == nil {
		return l.GetExposure(charger)
	}
	return l.accounts[charger].worstCaseAmps
}

// GetStandingWorstCase is GetStandingLimit for the time after all readings end. It counts
// only current for which this owner or a predecessor is known to have found headroom.
func (l *Ledger) GetStandingWorstCase(charger int, storeTime unit.StoreTime) (amps unit.Amps) {
	for index := range l.accounts[charger].entries {
		e := &l.accounts[charger].entries[index]
		knownAmps := e.getWorstCaseAmps()
		if e.MayBeMetered {
			knownAmps = e.FallbackAmps
		}
		if !e.isSuperseded() {
			amps = max(amps, min(knownAmps, e.GetExposureAt(storeTime, unit.DistantPast)))
		}
	}
	return amps
}

func (l *Ledger) updateWorstCase(charger int) {
	account := &l.accounts[charger]
	amps := account.floorAmps
	for index := range account.entries {
		amps = max(amps, account.entries[index].getWorstCaseAmps())
	}
	l.WorstCaseSums.Add(&l.layout.Chargers[charger], amps-account.worstCaseAmps)
	account.worstCaseAmps = amps
}
