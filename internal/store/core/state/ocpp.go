package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// followOCPPModel keeps the record a bound on what was sent under previous.
func (r *record) followOCPPModel(charger, previous *wire.Charger) {
	r.isConfigured = r.isConfigured && charger.KeepsSetupOf(previous)
	if charger.HasShorterLeaseThan(previous) {
		// The limit then counts until the charger accepts another.
		r.fallbackCeilingAmps = r.limitCeilingAmps
	}
}
