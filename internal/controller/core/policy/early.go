package policy

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// EarlyLimits come from updates that are still on their way (S21). They only lower the limits, and are no
// rules, so no status or history rests on them. Both slices are by counter, may be nil, and are never modified.
type EarlyLimits struct {
	// Caps are of the safety tier, and include the base load.
	Caps []unit.Amps
	// BaseLoad counts where it is above that of the policy.
	BaseLoad layout.Counters
}

// SetEarlyLimits replaces the early limits, and reports whether they differ from the previous ones.
func (p *Policy) SetEarlyLimits(early EarlyLimits) (changed bool) {
	previous := p.early
	if slices.Equal(previous.Caps, early.Caps) && slices.Equal(previous.BaseLoad, early.BaseLoad) {
		return false
	}
	p.early = early
	for counter := range p.layout.GetCounterCount() {
		if previous.getCap(counter) == early.getCap(counter) && previous.BaseLoad.Get(counter) == early.BaseLoad.Get(counter) {
			continue
		}
		if charger, exists := p.layout.FindCounterCharger(counter); exists {
			p.updateCharger(charger)
		} else {
			p.updateCounter(counter)
		}
	}
	return true
}

func (e *EarlyLimits) getCap(counter int32) unit.Amps {
	if e.Caps == nil {
		return NoCap
	}
	return e.Caps[counter]
}

// HasEarlyRise reports whether an early reading is above the base load of a circuit's counter.
func (p *Policy) HasEarlyRise(counter int32) bool {
	return p.early.BaseLoad != nil && p.early.BaseLoad[counter] > p.BaseLoad.Get(counter)
}

// CloneStored is Clone without the early limits.
func (p *Policy) CloneStored() *Policy {
	clone := p.Clone()
	clone.SetEarlyLimits(EarlyLimits{})
	return clone
}
