package schedule

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// DivideFallbacks sets the targets of a horizon that is not near. Chargers get their fallbacks in id
// order, as far as those fit the horizon's caps beside baseLoad, and their previous targets. Nobody knows
// which vehicles will be plugged in hours from now, and targets that ignore demand cost no grants or
// writes meanwhile. fixedAmps is as for the allocator.
func (p *Plan) DivideFallbacks(h *Horizon, baseLoad layout.Counters, fixedAmps, previous, targets []unit.Amps) {
	headroom := slices.Clone(h.Caps)
	for counter, amps := range baseLoad {
		headroom[counter] -= amps
	}
	setTarget := func(index int, amps unit.Amps) {
		targets[index] = amps
		layout.Counters(headroom).Add(&p.layout.Chargers[index], -amps)
	}
	for index, amps := range fixedAmps {
		setTarget(index, max(amps, 0))
	}
	for index, amps := range fixedAmps {
		config := &p.layout.Chargers[index]
		lacksRoom := func(counter int32) bool { return headroom[counter] < config.FallbackAmps }
		if amps == allocator.NotFixed && !config.Draining && config.FallbackAmps <= previous[index] && !slices.ContainsFunc(config.AllCounters, lacksRoom) {
			setTarget(index, config.FallbackAmps)
		}
	}
}
