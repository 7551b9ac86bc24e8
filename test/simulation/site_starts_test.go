package simulation

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// checkOfflineStart runs sequence in sites with two prompt chargers, of which only running has a vehicle.
func checkOfflineStart(t *testing.T, offlineAmps int32, sequence func(w *world, running, idle *device)) {
	options := Options{Features: Features{HasSecondPath: true}, HasSites: true, HasOfflineLimits: true, Properties: safetyProperties + "," + string(PropertyConvergence)}
	options.runSequence = func(w *world) {
		devices := w.listSiteDevices()
		if w.hasSlowChargers || w.maxSettle > 0 || len(devices) < 2 || devices[0].lacksSteps || devices[1].lacksSteps {
			return
		}
		w.editTopology(func(edited *wiring) {
			edited.depots[0].OfflinePercent = nil
			for _, circuit := range edited.depots[0].Circuits {
				circuit.OfflineAmps = nil
			}
			edited.depots[0].Circuits[0].OfflineAmps = &offlineAmps
			for _, config := range edited.depots[0].Chargers {
				config.FallbackAmps = 0
			}
		})
		for _, d := range w.devices {
			d.setPlugged(d == devices[0])
		}
		w.runUntil(w.now + raceDuration)
		sequence(w, devices[0], devices[1])
	}
	checkSchedules(t, (*scheduleCount+19)/20, options)
}

func (w *world) saveSiteCap(amps int32, delay time.Duration) {
	start := w.store.readWallClock() + delay.Microseconds()
	w.saveRule(&wire.Rule{Id: "boundary", Tier: "utility", Scope: &wire.Scope{Depot: depotIDs[0]}, MaxAmps: &amps, StartUnixMicros: &start})
}

// The limit before the step exceeds the offline limit, and the one after it fits.
func TestOfflineSiteRenewsALeaseWhoseStepHasPassed(t *testing.T) {
	checkOfflineStart(t, 11, func(w *world, running, _ *device) {
		w.saveSiteCap(10, 12*time.Second)
		w.runUntil(w.now + 3*time.Second)
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(w.now + 2*raceDuration)
		if expectedAmps := w.computeOfflineReference()[running]; running.commandAmps != expectedAmps {
			w.oracle.reportViolation(PropertyConvergence, "%v holds %d A, expected %d A", running, running.commandAmps, expectedAmps)
		}
	})
}

// After 10 minutes without the store, the site is unsure for 12 s whether the cap has started.
func TestOfflineSiteMovesCurrentWhileItIsUnsureOfAStart(t *testing.T) {
	checkOfflineStart(t, 11, func(w *world, running, idle *device) {
		const notice = 10 * time.Minute
		start := w.now + notice
		w.saveSiteCap(10, notice)
		w.runUntil(w.now + 3*time.Second)
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(start)
		running.setPlugged(false)
		idle.setPlugged(true)
		if w.runUntil(w.now + 4*time.Second); idle.commandAmps == 0 && w.computeOfflineReference()[idle] > 0 {
			w.oracle.reportViolation(PropertyConvergence, "%v has no current 4 s after its vehicle has arrived", idle)
		}
	})
}
