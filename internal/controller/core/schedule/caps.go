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
	highestMaxAmps        unit.Amps
}

func newCapBuilder(depot *layout.Layout, scopes *policy.Policy) *capBuilder {
	b := &capBuilder{layout: depot, scopes: scopes, coveringCaps: slices.Repeat([]unit.Amps{unit.Unlimited}, len(depot.Circuits))}
	for index := range depot.Circuits {
		b.sumCaps = append(b.sumCaps, depot.Circuits[index].RatingAmps)
	}
	for index := range depot.Chargers {
		b.chargerCaps = append(b.chargerCaps, depot.Chargers[index].MaxAmps)
		b.highestMaxAmps = max(b.highestMaxAmps, depot.Chargers[index].MaxAmps)
	}
	return b
}

// IsBinding reports whether the rule caps anything below its rating or maximum.
func IsBinding(depot *layout.Layout, scopes *policy.Policy, rule *wire.Rule) bool {
	return newCapBuilder(depot, scopes).add(rule)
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
		if amps := policy.GetChargerCap(rule, b.highestMaxAmps, b.layout.Voltage); amps < b.highestMaxAmps {
			lower(&b.coveringCaps[coverage.Circuit], amps)
		}
	case len(coverage.Chargers) > 0:
		index := coverage.Chargers[0]
		lower(&b.chargerCaps[index], policy.GetChargerCap(rule, b.layout.Chargers[index].MaxAmps, b.layout.Voltage))
	}
	return isBinding
}

func (b *capBuilder) build() (caps layout.Counters, chargerCaps []unit.Amps) {
	caps, chargerCaps = b.layout.NewCounters(), slices.Clone(b.chargerCaps)
	for circuit, amps := range b.sumCaps {
		b.layout.SetPhases(caps, circuit, amps)
	}
	// No meter's reading is known to last until a start.
	for counter, baseLoadAmps := range b.layout.SumMaxBaseLoad() {
		caps[counter] = policy.SubtractBaseLoad(caps[counter], baseLoadAmps)
	}
	for index := range chargerCaps {
		for _, circuit := range b.layout.Chargers[index].Path {
			chargerCaps[index] = min(chargerCaps[index], b.coveringCaps[circuit])
		}
	}
	return caps, chargerCaps
}
