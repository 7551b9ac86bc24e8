package simulation

import (
	"testing"
	"time"
)

// A charger of the first site goes silent at 0 A. Its delegated record has its configured fallback, for which the new total has no room.
func TestNewTotalStopsNoVehicleForADelegatedFallback(t *testing.T) {
	run := func(w *world) {
		silent := w.drawSiteDevice()
		silent.setPlugged(false)
		w.runUntil(w.now + 20*time.Second)
		silent.goOffline(time.Hour)
		w.runUntil(w.now + raceDuration)
		totalAmps := silent.observation.exposureAmps
		for _, d := range w.devices {
			if d != silent {
				totalAmps += getLowerAmps(d.demand)
			}
		}
		w.saveBindingCap("binding", totalAmps, 0)
		w.runUntil(w.now + 10*time.Second)
	}
	checkSchedules(t, (*scheduleCount+49)/50, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true}, runSequence: run})
}
