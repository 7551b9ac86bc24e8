package ledger

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// getOfflineAmps returns what the reservation lets the charger draw once its lease has ended by its own clock.
func (r *Reservation) getOfflineAmps() unit.Amps {
	return r.FallbackAmps - r.UntrustedDropAmps
}

// GetOfflineExposure is GetFallbackExposure if the charger's clock ends its leases, whether or not that is trusted.
func (a *Account) GetOfflineExposure() unit.Amps {
	amps := a.floorAmps
	for index := range a.entries {
		amps = max(amps, a.entries[index].getOfflineAmps())
	}
	return amps
}

// GetOfflineSum returns the sum of the offline exposures on a circuit's counter. It needs a depot with an offline limit.
func (v *View) GetOfflineSum(counter int32) unit.Amps {
	return v.offlineSums[counter]
}

func (l *Ledger) updateOfflineSums(charger int) {
	amps := l.accounts[charger].GetOfflineExposure()
	l.offlineSums.Add(&l.layout.Chargers[charger], amps-l.offlineAmps[charger])
	l.offlineAmps[charger] = amps
}

// SumFallbackExposures returns what the chargers on a circuit's counter may draw once their leases have ended.
func (v *View) SumFallbackExposures(counter int32) (amps unit.Amps) {
	for charger := range v.layout.IterateChargers(counter) {
		amps += v.accounts[charger].GetFallbackExposure()
	}
	return amps
}

// GetSettledExposureAfter is GetExposureAfter without the superseded reservations whose vehicle has settled by instant.
// It needs an owner whose clock does not stall, as a site's.
func (a *Account) GetSettledExposureAfter(instant unit.Instant) unit.Amps {
	isSettled := func(e entry) bool { return e.settledAt <= instant }
	if !slices.ContainsFunc(a.entries, isSettled) {
		return a.GetExposureAfter(instant)
	}
	settled := *a
	settled.entries = slices.DeleteFunc(slices.Clone(a.entries), isSettled)
	return settled.GetExposureAfter(instant)
}
