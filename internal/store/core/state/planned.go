package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// isPlanned reports whether config attests that the charger has no power, and no device has contradicted that (S20).
func (b binding) isPlanned(config *wire.Charger) bool {
	return config.GetIsPlanned() && len(b.deviceID) == 0 && len(b.retiredDeviceIDs) == 0
}

// attestIsolation releases all current of a charger that has no power.
func (r *record) attestIsolation() {
	r.targetAmps, r.limitCeilingAmps, r.fallbackCeilingAmps, r.suspectedAmps, r.isOverdrawing = 0, 0, 0, 0, false
}
