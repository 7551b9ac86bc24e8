package authority

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// ceiling is a bound on a charger's exposure that the store keeps for the next owner.
type ceiling struct {
	limitAmps unit.Amps
	// fallbackAmps applies after a whole lease, or from heldUntil if that is earlier.
	fallbackAmps unit.Amps
	heldUntil    unit.Instant
	// steps is in time order, and never modified.
	steps []ledger.Step
}

// getAmpsAt returns the bound from storeTime on.
func (c *ceiling) getAmpsAt(storeTime unit.StoreTime) unit.Amps {
	amps := c.limitAmps
	for _, step := range c.steps {
		if step.StartsAt <= storeTime {
			amps = step.Amps
		}
	}
	return amps
}

func (c *ceiling) isEqual(other *ceiling) bool {
	return c.limitAmps == other.limitAmps && c.fallbackAmps == other.fallbackAmps &&
		c.heldUntil == other.heldUntil && slices.Equal(c.steps, other.steps)
}

// intersect returns the ceiling that allows what both allow.
func (c *ceiling) intersect(other *ceiling) ceiling {
	return ceiling{
		min(c.limitAmps, other.limitAmps), min(c.fallbackAmps, other.fallbackAmps), min(c.heldUntil, other.heldUntil),
		mergeSteps(c, other, func(a, b unit.Amps) unit.Amps { return min(a, b) }),
	}
}

// unite returns the ceiling that allows what either allows.
func (c *ceiling) unite(other *ceiling) ceiling {
	return ceiling{
		max(c.limitAmps, other.limitAmps), max(c.fallbackAmps, other.fallbackAmps), max(c.heldUntil, other.heldUntil),
		mergeSteps(c, other, func(a, b unit.Amps) unit.Amps { return max(a, b) }),
	}
}

func mergeSteps(a, b *ceiling, choose func(a, b unit.Amps) unit.Amps) []ledger.Step {
	if slices.Equal(a.steps, b.steps) {
		return a.steps
	}
	steps := slices.Concat(a.steps, b.steps)
	for index := range steps {
		startsAt := steps[index].StartsAt
		steps[index].Amps = choose(a.getAmpsAt(startsAt), b.getAmpsAt(startsAt))
	}
	slices.SortFunc(steps, compareSteps)
	return slices.Compact(steps)
}

// compareSteps orders by time, and the lower of two simultaneous steps first.
func compareSteps(a, b ledger.Step) int {
	return cmp.Or(cmp.Compare(a.StartsAt, b.StartsAt), cmp.Compare(a.Amps, b.Amps))
}
