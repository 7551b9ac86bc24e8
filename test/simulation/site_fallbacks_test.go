package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// The configured fallbacks fill the offline limit beside the stated maximum of the base load. A reading then raises that maximum (S19).
func TestAnyOwnerFitsTheFallbacksToAnObservedMaximum(t *testing.T) {
	for name, hasSite := range map[string]bool{"site": true, "central owner": false} {
		run := func(w *world) {
			w.plugAllVehicles()
			for _, m := range w.meters {
				m.amps = phaseAmps{}
			}
			w.editTopology(func(edited *wiring) {
				depot := edited.depots[0]
				depot.HasSite, depot.OfflinePercent = hasSite, nil
				for _, circuit := range depot.Circuits {
					circuit.OfflineAmps = nil
				}
				for amps := int32(0); amps == 0 || amps <= depot.Circuits[0].RatingAmps && new(depot.Decode()).Validate() != nil; amps++ {
					depot.Circuits[0].OfflineAmps = new(amps)
				}
			})
			w.runUntil(w.now + raceDuration)
			for _, m := range w.meters {
				m.amps[0] = w.site.depots[m.depotIndex].Circuits[m.circuitIndex].MaxBaseLoadAmps + topology.DefaultMinAmps
			}
			w.runUntil(w.now + raceDuration)
			w.endFaults()
			w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
			w.checkKeptCurrent()
		}
		options := Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasMeters: true}, runSequence: run}
		t.Run(name, func(t *testing.T) { checkSchedules(t, (*scheduleCount+49)/50, options) })
	}
}

func TestSiteReportsWhatItWouldKeepBesideTheBaseLoad(t *testing.T) {
	run := func(w *world) {
		w.runUntil(w.now + raceDuration)
		c, _ := w.getSite(0)
		expectedAmps := c.owned[0].reconciler.Summarize(c.readClock()).Offline.KeptAmps
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(w.now + 2*raceDuration)
		var draws circuitAmps
		for _, d := range w.listSiteDevices() {
			draws.add(d.slot.placement, d.getDrawAmps())
		}
		// Offline, a vehicle may also get more than it has now, where an offline limit cuts its neighbours.
		if actualAmps := slices.Max(draws[0][0][:]); actualAmps < expectedAmps {
			w.oracle.reportViolation(PropertyStatus, "kept_amps was %d A, but the vehicles keep %d A", expectedAmps, actualAmps)
		} else if expectedAmps > 0 && actualAmps == expectedAmps {
			w.statistics.KeptCurrentCount++
		}
	}
	result := checkSchedules(t, (*scheduleCount+49)/50, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasMeters: true}, runSequence: run})
	if result.scheduleCount >= defaultScheduleCount/50 {
		require.Greater(t, result.KeptCurrentCount, result.scheduleCount/3)
	}
}
