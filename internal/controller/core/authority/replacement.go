package authority

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// After a restore, the reports of a retired device say nothing of a replacement that the backup lacks (S12, S15).
// The store counts that replacement from the end of the drain, and until then the owner does.

// HoldForReplacement precedes each Status of the charger. It keeps a report from lowering the exposure of one that may have been replaced.
func (c *Charger) HoldForReplacement(now unit.Instant) {
	c.holdForReplacement(now, c.account.GetExposure())
}

func (c *Charger) holdForReplacement(now unit.Instant, amps unit.Amps) {
	if c.config.MayBeReplaced && amps > c.account.GetFloor() {
		c.authority.ledger.SetFloor(now, c.index, amps, !c.isOverdrawing)
	}
}

// IsHeldOnlyForReplacement reports whether the drain would have ended without HoldForReplacement.
func (c *Charger) IsHeldOnlyForReplacement() bool {
	return c.config.MayBeReplaced && c.account.HasOnlyFloor() && !c.isOverdrawing && !c.showsDraw && !c.contradictsStop
}
