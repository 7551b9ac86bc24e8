package schedule

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Chargers is what budgets depend on, by charger index.
type Chargers struct {
	Demands []allocator.Demand
	// GetFixedAmps returns what a charger that cannot be told holds from startsAt on,
	// or allocator.NotFixed.
	GetFixedAmps func(index int, startsAt unit.StoreTime) unit.Amps
	LacksSteps   func(index int) bool
}

// UpdateBudgets divides the caps of each horizon, and calls onChange for each budget
// that changes. Steps only go down, so no budget exceeds the one before it.
func (p *Plan) UpdateBudgets(allocation *allocator.Allocator, chargers Chargers, onChange func(index int)) {
	count := len(p.layout.Chargers)
	fixedAmps, budgets := make([]unit.Amps, count), make([]unit.Amps, count)
	previous := slices.Repeat([]unit.Amps{unit.Unlimited}, count)
	for _, h := range p.Horizons {
		for index := range count {
			fixedAmps[index] = chargers.GetFixedAmps(index, h.StartsAt)
		}
		if h.IsNear {
			allocation.Allocate(h.policy, chargers.Demands, fixedAmps, budgets)
		} else {
			p.divideFallbacks(h, chargers, fixedAmps, previous, budgets)
		}
		for index, amps := range budgets {
			if amps = min(amps, previous[index]); amps != h.Budgets[index] {
				h.Budgets[index] = amps
				onChange(index)
			}
		}
		previous = h.Budgets
	}
}

// divideFallbacks gives chargers their fallbacks in id order, as far as they fit. Nobody
// knows which vehicles will be plugged in hours from now, and budgets that ignore demand
// cost no grants or writes meanwhile.
func (p *Plan) divideFallbacks(h *Horizon, chargers Chargers, fixedAmps, previous, budgets []unit.Amps) {
	headroom := slices.Clone(h.Caps)
	for index := range budgets {
		if fixedAmps[index] == allocator.NotFixed && chargers.LacksSteps(index) {
			fixedAmps[index] = min(p.layout.Chargers[index].FallbackAmps, previous[index])
		}
		budgets[index] = max(fixedAmps[index], 0)
		headroom.Add(&p.layout.Chargers[index], -budgets[index])
	}
	for index := range budgets {
		config := &p.layout.Chargers[index]
		lacksRoom := func(counter int32) bool { return headroom[counter] < config.FallbackAmps }
		fits := config.FallbackAmps <= min(h.ChargerCaps[index], previous[index]) && !slices.ContainsFunc(config.Counters, lacksRoom)
		if fixedAmps[index] == allocator.NotFixed && fits && !config.Draining {
			budgets[index] = config.FallbackAmps
			headroom.Add(config, -config.FallbackAmps)
		}
	}
}
