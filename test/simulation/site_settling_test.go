package simulation

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// The offline limit has room for one vehicle. The other one is stopped, and still settles from its fallback when the first needs a renewal (D4).
func TestSettlingNeighbourDelaysNoOfflineRenewal(t *testing.T) {
	run := func(w *world) {
		devices := w.listSiteDevices()
		if len(devices) < 2 || w.hasSlowChargers {
			return
		}
		for _, d := range w.devices {
			d.setPlugged(false)
		}
		const settle = 25 * time.Second
		w.editTopology(func(edited *wiring) {
			depot := edited.depots[0]
			depot.Circuits[0].OfflineAmps = new(int32(topology.DefaultMinAmps))
			for index, config := range depot.Chargers {
				if config.FallbackAmps = 0; index == 1 {
					config.FallbackAmps, config.SettleSeconds = topology.DefaultMinAmps, int32(settle/time.Second)
				}
			}
		})
		w.runUntil(w.now + raceDuration)
		devices[1].slot.settle = settle
		for index, d := range devices[:2] {
			d.setDemand(charger.Demand{MaxAmps: topology.DefaultMinAmps, SessionEnergyWh: int64(index) * 10_000})
		}
		w.runUntil(w.now + raceDuration)
		w.protectOfflineVehicles(raceDuration)
		w.blockUplink(0, w.now+time.Hour)
		w.runUntil(w.now + raceDuration)
	}
	options := Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasSecondPath: true}, runSequence: run}
	checkSchedules(t, (*scheduleCount+49)/50, options)
}
