package allocator

import (
	"github.com/veltra-depots/ampgrant/internal/core/policy"
)

// previousAllocation holds the inputs and the result of the last call. With the
// headroom that it left, they show whether a change can affect any target.
type previousAllocation struct {
	isValid  bool
	caps     []int32
	chargers []policy.Charger
	demands  []Demand
	targets  []int32
	// isAdmissionLimited is false if the order of admission had no effect.
	isAdmissionLimited bool
	// The root was full before the fill reached unfilledPriority.
	unfilledPriority int32
}

func (p *previousAllocation) save(limits *policy.Policy, demands []Demand, targets []int32) {
	p.caps = append(p.caps[:0], limits.Caps...)
	p.chargers = append(p.chargers[:0], limits.Chargers...)
	p.demands = append(p.demands[:0], demands...)
	p.targets = append(p.targets[:0], targets...)
}

// canReuseTargets reports whether the previous targets are certain to be the
// result for these inputs. If not, it leaves a.previous partly updated.
func (a *Allocator) canReuseTargets(limits *policy.Policy, demands []Demand) bool {
	p := &a.previous
	if !p.isValid {
		return false
	}
	for counter, capAmps := range limits.Caps {
		if change := capAmps - p.caps[counter]; change != 0 {
			if a.headroom[counter]+change < 0 || a.headroom[counter] < a.getLargestIndivisibleAmps() {
				return false
			}
			a.headroom[counter], p.caps[counter] = a.headroom[counter]+change, capAmps
		}
	}
	for index, limit := range limits.Chargers {
		if demands[index] != p.demands[index] {
			return false
		}
		if limit != p.chargers[index] {
			if !a.isChangeWithoutEffect(index, p.chargers[index], limit) {
				return false
			}
			p.chargers[index] = limit
		}
	}
	return true
}

// getLargestIndivisibleAmps returns a headroom at which a counter has refused no charger.
func (a *Allocator) getLargestIndivisibleAmps() int32 {
	amps := int32(1)
	for index, c := range a.chargers {
		amps = max(amps, c.minAmps, c.fallbackAmps, a.previous.demands[index].MinAmps)
	}
	return amps
}

func (a *Allocator) isChangeWithoutEffect(index int, before, after policy.Charger) bool {
	p, c := &a.previous, a.chargers[index]
	demand, target := p.demands[index], p.targets[index]
	if demand.MaxAmps == 0 {
		return (c.fallbackAmps <= before.CapAmps) == (c.fallbackAmps <= after.CapAmps)
	}
	if before.Priority != after.Priority && (p.isAdmissionLimited || max(before.Priority, after.Priority) > p.unfilledPriority) {
		return false
	}
	upperBefore, upperAfter := min(before.CapAmps, demand.MaxAmps), min(after.CapAmps, demand.MaxAmps)
	wasBinding := target == upperBefore || upperBefore < max(c.minAmps, demand.MinAmps)
	return before.FloorAmps == after.FloorAmps && (upperBefore == upperAfter || !wasBinding && target <= upperAfter)
}
