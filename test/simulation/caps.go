package simulation

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// capacity is a rating or the cap of a rule. A higher value holds as soon as it is
// saved, and a lower one from when an owner reports it as enforced.
type capacity struct {
	name string
	// The scope is slot if that is not nil, and otherwise a circuit.
	slot                     *slot
	depotIndex, circuitIndex int
	rule                     *wire.Rule // nil for a rating

	savedAmps    int32
	enforcedAmps int32
	// depotID and circuitID are the ids under which owners report the circuit.
	depotID, circuitID string
	// minEpoch excludes the reports of owners that cannot know savedAmps.
	minEpoch uint64
}

// updateCaps follows a change of the site's topology or rules at revision.
func (o *oracle) updateCaps(revision uint64) {
	previous := o.caps
	o.caps = nil
	for depotIndex, depot := range o.site.depots {
		for circuitIndex, circuit := range depot.Circuits {
			ids := &o.site.ids[depotIndex]
			if ids.isOmitted[circuitIndex] {
				continue
			}
			rating := &capacity{
				name:       "the rating of " + depot.Id + "/" + circuit.Id,
				depotIndex: depotIndex, circuitIndex: circuitIndex, depotID: ids.depot, circuitID: ids.circuits[circuitIndex],
				savedAmps: circuit.RatingAmps, enforcedAmps: circuit.RatingAmps, minEpoch: revision,
			}
			if previous != nil { // A fuse that the topology omitted may be overdrawn already.
				rating.enforcedAmps = math.MaxInt32
			}
			o.caps = append(o.caps, rating)
		}
	}
	for _, rule := range o.site.rules {
		if c := o.newRuleCap(rule, revision); c != nil {
			o.caps = append(o.caps, c)
		}
	}
	for _, c := range o.caps {
		if index := slices.IndexFunc(previous, c.isSameAs); index >= 0 {
			old := previous[index]
			c.enforcedAmps = max(c.savedAmps, old.enforcedAmps)
			hasSameIDs := c.depotID == old.depotID && c.circuitID == old.circuitID
			if hasSameIDs && (c.rule != nil || c.savedAmps == old.savedAmps) {
				c.minEpoch = old.minEpoch
			}
		}
	}
}

// isSameAs is false for a rule whose ids have come to denote another circuit.
func (c *capacity) isSameAs(other *capacity) bool {
	return c.name == other.name && c.depotIndex == other.depotIndex && c.circuitIndex == other.circuitIndex
}

// newRuleCap returns nil for a rule without a cap, or with ids that denote nothing.
func (o *oracle) newRuleCap(rule *wire.Rule, revision uint64) *capacity {
	if rule.MaxAmps == nil {
		return nil
	}
	c := &capacity{name: "rule " + rule.Id, rule: rule, savedAmps: *rule.MaxAmps, enforcedAmps: math.MaxInt32}
	if rule.Scope.Charger != "" {
		c.slot = o.site.getSlot(rule.Scope.Charger)
		return c
	}
	if revision != rule.Version { // An earlier owner may have had the rule for another circuit.
		c.minEpoch = revision
	}
	var exists bool
	c.depotID, c.circuitID = rule.Scope.Depot, rule.Scope.Circuit
	if c.depotIndex, c.circuitIndex, exists = o.site.findCircuit(c.depotID, c.circuitID); !exists {
		return nil
	}
	return c
}

// observeRestore follows a restore, which can bring back the version of a rule
// that an owner from before the restore still has.
func (o *oracle) observeRestore(revision uint64) {
	o.updateCaps(revision)
	for _, c := range o.caps {
		c.minEpoch = revision
	}
}

// pollEnforcement accepts the report of every owner, deposed ones included, because an api
// node cannot know that an owner has been deposed.
func (o *oracle) pollEnforcement(owner *controller, depot *ownedDepot) {
	for _, c := range o.caps {
		depotID := c.depotID
		if c.slot != nil {
			depotID = c.slot.depotID
		}
		if c.enforcedAmps == c.savedAmps || depot.layoutRevision < c.minEpoch || depot.claim.DepotId != depotID {
			continue
		}
		if c.isEnforcedBy(owner, depot) {
			o.logf(owner, "reports %s enforced at %d A", c.name, c.savedAmps)
			c.enforcedAmps = c.savedAmps
			o.statistics.EnforcedCapCount++
		}
	}
}

func (c *capacity) isEnforcedBy(owner *controller, depot *ownedDepot) bool {
	if c.rule != nil {
		return depot.reconciler.Snapshot(owner.readClock()).GetEnforcement(c.rule).Enforced
	}
	const noChargerID = "-"
	circuits := depot.reconciler.Snapshot(owner.readClock()).Report(noChargerID).Circuits
	return slices.ContainsFunc(circuits, func(circuit *wire.CircuitReport) bool {
		return circuit.Id == c.circuitID && circuit.ExposureAmps <= c.savedAmps
	})
}
