package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// runOutdatedPlanning marks stations that have connected as planned, which must free none of their current (S20).
func (w *world) runOutdatedPlanning() {
	for _, s := range w.stations {
		if len(s.slot.record.GetDeviceId()) > 0 {
			w.editConfig(s.slot, func(config *wire.Charger) { config.IsPlanned = true })
		}
	}
	w.saveBindingCap("binding", ocppMaxAmps+w.random.Int32N(ocppMaxAmps), 0)
	w.runUntil(w.now + w.drawDuration(10*time.Second, 20*time.Second))
}
