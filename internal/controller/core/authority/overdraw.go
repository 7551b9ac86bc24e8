package authority

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// RecordOverdraw counts a charger that ignores its limits at its hardware maximum. That
// lasts until an admin resets it, because a charger without a vehicle looks obedient.
func (a *Authority) RecordOverdraw(now unit.Instant, index int) {
	if !a.chargers[index].isOverdrawing {
		a.countOverdraw(index)
		a.withdrawEnforcement(now, index)
	}
}

func (a *Authority) countOverdraw(index int) {
	config := &a.layout.Chargers[index]
	a.chargers[index].isOverdrawing = true
	a.ledger.SetFloor(index, max(config.MaxAmps, config.HardwareMaxAmps))
}

// IsOverdrawing reports whether the charger has been measured above its exposure.
func (a *Authority) IsOverdrawing(index int) bool {
	return a.chargers[index].isOverdrawing
}
