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
	// minEpoch excludes the reports of owners that cannot know savedAmps.
	minEpoch uint64
}

// updateCaps follows a change of the site's topology or rules at revision.
func (o *oracle) updateCaps(revision uint64) {
	previous := o.caps
	o.caps = nil
	for depotIndex, depot := range o.site.depots {
		for circuitIndex, circuit := range depot.Circuits {
			o.caps = append(o.caps, &capacity{
				name:       "the rating of " + depot.Id + "/" + circuit.Id,
				depotIndex: depotIndex, circuitIndex: circuitIndex,
				savedAmps: circuit.RatingAmps, enforcedAmps: circuit.RatingAmps, minEpoch: revision,
			})
		}
	}
	for _, rule := range o.site.rules {
		if rule.MaxAmps != nil {
			o.caps = append(o.caps, o.newRuleCap(rule))
		}
	}
	for _, c := range o.caps {
		if index := slices.IndexFunc(previous, func(old *capacity) bool { return old.name == c.name }); index >= 0 {
			old := previous[index]
			c.enforcedAmps = max(c.savedAmps, old.enforcedAmps)
			if c.rule != nil || c.savedAmps == old.savedAmps {
				c.minEpoch = old.minEpoch
			}
		}
	}
}

func (o *oracle) newRuleCap(rule *wire.Rule) *capacity {
	c := &capacity{name: "rule " + rule.Id, rule: rule, savedAmps: *rule.MaxAmps, enforcedAmps: math.MaxInt32}
	if scope := rule.Scope; scope.Charger != "" {
		c.slot = o.site.getSlot(scope.Charger)
	} else {
		c.depotIndex = slices.Index(depotIDs[:], scope.Depot)
		c.circuitIndex = max(slices.Index(circuitIDs[:], scope.Circuit), 0)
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
		depotIndex := c.depotIndex
		if c.slot != nil {
			depotIndex = c.slot.placement.depotIndex
		}
		if c.enforcedAmps == c.savedAmps || depot.claim.Epoch < c.minEpoch || depot.claim.DepotId != depotIDs[depotIndex] {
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
		return depot.reconciler.GetEnforcement(owner.readClock(), c.rule).Enforced
	}
	const noChargerID = "-"
	circuits := depot.reconciler.Report(owner.readClock(), noChargerID).Circuits
	return len(circuits) > 0 && circuits[c.circuitIndex].ExposureAmps <= c.savedAmps
}
