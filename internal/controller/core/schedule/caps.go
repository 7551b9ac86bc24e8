package schedule

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// capBuilder accumulates the caps of scheduled rules in constant time for each rule.
type capBuilder struct {
	layout *layout.Layout
	// scopes resolves the rules' scopes.
	scopes *policy.Policy
	// sumCaps and coveringCaps are by circuit. The second bounds each charger below it.
	sumCaps, coveringCaps []unit.Amps
	chargerCaps           []unit.Amps
}

// newCapBuilder starts without the ratings. One that was lowered may still be pending, and so implies no cap.
func newCapBuilder(depot *layout.Layout, scopes *policy.Policy) *capBuilder {
	newCaps := func(count int) []unit.Amps { return slices.Repeat([]unit.Amps{unit.Unlimited}, count) }
	return &capBuilder{depot, scopes, newCaps(len(depot.Circuits)), newCaps(len(depot.Circuits)), newCaps(len(depot.Chargers))}
}

// add reports whether the rule lowers any cap so far.
func (b *capBuilder) add(rule *wire.Rule) (isBinding bool) {
	lower := func(current *unit.Amps, amps unit.Amps) {
		isBinding = isBinding || amps < *current
		*current = min(*current, amps)
	}
	switch coverage := b.scopes.GetCoverage(rule); {
	case coverage.Circuit != layout.NoCircuit:
		lower(&b.sumCaps[coverage.Circuit], policy.GetSumCap(rule, b.layout.Circuits[coverage.Circuit].RatingAmps, b.layout.Voltage))
		lower(&b.coveringCaps[coverage.Circuit], policy.GetChargerCap(rule, 0, b.layout.Voltage))
	case len(coverage.Chargers) > 0:
		index := coverage.Chargers[0]
		lower(&b.chargerCaps[index], policy.GetChargerCap(rule, b.layout.Chargers[index].MaxAmps, b.layout.Voltage))
	}
	return isBinding
}

// build returns the caps by counter.
func (b *capBuilder) build() []unit.Amps {
	caps := b.layout.NewCounters()
	for circuit, amps := range b.sumCaps {
		b.layout.SetPhases(caps, circuit, amps)
	}
	for index, amps := range b.chargerCaps {
		for _, circuit := range b.layout.Chargers[index].Path {
			amps = min(amps, b.coveringCaps[circuit])
		}
		caps = append(caps, amps)
	}
	return caps
}
