package topology

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// An offline limit is the most that a circuit may draw, base load included, while its chargers have no lease.

// GetOfflineLimit returns the lower of offlineAmps and offlinePercent of ratingAmps, or nil if both are nil.
// offlinePercent applies to the root circuit only.
func GetOfflineLimit(ratingAmps int32, offlineAmps, offlinePercent *int32) *int32 {
	if offlinePercent == nil {
		return offlineAmps
	}
	return new(min(ratingAmps**offlinePercent/100, getOrDefault(offlineAmps, ratingAmps)))
}

// HasOfflineLimit reports whether any of the depot's circuits has one.
func (d *Depot) HasOfflineLimit() bool {
	return d.OfflinePercent != nil || slices.ContainsFunc(d.Circuits, func(circuit Circuit) bool { return circuit.OfflineAmps != nil })
}

// validateOfflineLimit checks that the circuit's offline limit carries unleasedAmps, which is the
// base load and the fallbacks on its most loaded phase. The error's path starts at the depot.
func (d *Depot) validateOfflineLimit(index int, unleasedAmps int32) error {
	const problem = "the %d A of max_base_load_amps and fallback_amps under circuit %s%s"
	c := &d.Circuits[index]
	if c.OfflineAmps != nil && *c.OfflineAmps < unleasedAmps {
		return invalid.PrefixElement("circuits", index,
			invalid.Errorf("offline_amps", *c.OfflineAmps, "is below "+problem, unleasedAmps, invalid.Shorten(c.ID), d.describeUncontrolled()))
	}
	if hasValidPercent := d.OfflinePercent != nil && d.validateOfflinePercent() == nil; c.Parent != "" || !hasValidPercent {
		return nil
	}
	if amps := *GetOfflineLimit(c.RatingAmps, nil, d.OfflinePercent); amps < unleasedAmps {
		return invalid.Errorf("offline_percent", *d.OfflinePercent, "is %d A, which is below "+problem, amps, unleasedAmps, invalid.Shorten(c.ID), d.describeUncontrolled())
	}
	return nil
}

func (d *Depot) validateOfflinePercent() error {
	return invalid.CheckRange("offline_percent", getOrDefault(d.OfflinePercent, 0), 0, 100)
}

// validateSite refuses a site node whose chargers no offline limit would bound.
func (d *Depot) validateSite() error {
	lacksLimit := func(circuit Circuit) bool { return circuit.Parent == "" && circuit.OfflineAmps == nil }
	if d.HasSite && d.OfflinePercent == nil && slices.ContainsFunc(d.Circuits, lacksLimit) {
		return invalid.Errorf("site_node", true, "needs offline_percent, or offline_amps on the root circuit")
	}
	return nil
}

const offlineRisk = "it may draw that much through an outage, whatever cap is saved meanwhile"

// CompareOfflineLimits finds the changes that let any chargers keep more current without a lease. It needs no
// chargers. newIDs maps the id of each circuit of before to that of its successor in after, if it has one.
func CompareOfflineLimits(before, after *Depot, newIDs map[string]string) []Loosening {
	if !after.HasOfflineLimit() {
		return nil
	}
	oldCircuits, newCircuits := before.indexCircuitsByID(), after.indexCircuitsByID()
	c := comparison{subject: "depot " + after.ID}
	c.compareOfflineLimit("offline_percent", before.OfflinePercent, after.OfflinePercent, false)
	oldIDs := map[string]string{}
	for _, old := range before.Circuits {
		successor := &Circuit{}
		if c.subject = NameCircuit(before.ID, old.ID); newIDs[old.ID] != "" {
			successor = newCircuits[newIDs[old.ID]]
			c.subject, oldIDs[successor.ID] = NameCircuit(after.ID, successor.ID), old.ID
		}
		c.compareOfflineLimit("offline_amps", old.OfflineAmps, successor.OfflineAmps, before.hasOfflineLimitFrom(old.Parent, oldCircuits))
	}
	for _, added := range after.Circuits {
		if c.subject = NameCircuit(after.ID, added.ID); oldIDs[added.ID] == "" {
			c.compareOfflineLimit("offline_amps", nil, added.OfflineAmps, before.hasOfflineLimitFrom(oldIDs[added.Parent], oldCircuits))
		}
	}
	return c.loosenings
}

// compareOfflineLimit is for a depot that still has an offline limit. A first limit below another one only narrows that, so isNested excuses it.
func (c *comparison) compareOfflineLimit(field string, before, after *int32, isNested bool) {
	switch {
	case before == nil && after != nil && !isNested:
		c.addLoosening(field, "none", *after, false, offlineRisk)
	case before != nil && after == nil:
		c.addLoosening(field, *before, "none", true, "only the depot's other offline limits would apply")
	case before != nil && *after > *before:
		c.addLoosening(field, *before, *after, false, offlineRisk)
	}
}

// hasOfflineLimitFrom reports whether the depot, the circuit with this id or an ancestor of it has an offline limit.
func (d *Depot) hasOfflineLimitFrom(circuitID string, circuits map[string]*Circuit) bool {
	for circuit := circuits[circuitID]; circuit != nil; circuit = circuits[circuit.Parent] {
		if circuit.OfflineAmps != nil {
			return true
		}
	}
	return d.OfflinePercent != nil
}

func (d *Depot) indexCircuitsByID() map[string]*Circuit {
	circuits := make(map[string]*Circuit, len(d.Circuits))
	for index := range d.Circuits {
		circuits[d.Circuits[index].ID] = &d.Circuits[index]
	}
	return circuits
}
