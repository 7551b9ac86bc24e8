package wire

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// HasOfflineLimit reports whether any of the depot's circuits has one. It accepts nil.
func (d *Depot) HasOfflineLimit() bool {
	return d != nil && (d.OfflinePercent != nil || slices.ContainsFunc(d.Circuits, func(circuit *Circuit) bool { return circuit.OfflineAmps != nil }))
}

// ResolveOfflineLimit returns the offline limit of one of the depot's circuits, or nil if it has none.
func (d *Depot) ResolveOfflineLimit(circuit *Circuit) *int32 {
	if circuit.Parent != "" {
		return circuit.OfflineAmps
	}
	return topology.GetOfflineLimit(circuit.RatingAmps, circuit.OfflineAmps, d.OfflinePercent)
}

// MarkDynamicFallbacks derives each charger's HasDynamicFallback from the offline limits. The depot need not be valid.
func (d *Depot) MarkDynamicFallbacks() {
	var circuits map[string]*Circuit
	if d.HasOfflineLimit() {
		circuits = make(map[string]*Circuit, len(d.Circuits))
		for _, circuit := range d.Circuits {
			circuits[circuit.Id] = circuit
		}
	}
	for _, charger := range d.Chargers {
		circuit := circuits[charger.Circuit]
		charger.HasDynamicFallback = false
		for depth := 0; depth < topology.MaxDepth && circuit != nil && !charger.HasDynamicFallback; depth++ {
			charger.HasDynamicFallback, circuit = d.ResolveOfflineLimit(circuit) != nil, circuits[circuit.Parent]
		}
	}
}

// GetHighestFallbackAmps returns the highest fallback that an owner may grant under this config. It accepts nil.
func (c *Charger) GetHighestFallbackAmps() int32 {
	if c.GetHasDynamicFallback() {
		return c.MaxAmps
	}
	return c.GetFallbackAmps()
}
