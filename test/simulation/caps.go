package simulation

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// capacity is a rating or the cap of a rule. A higher value holds as soon as it is
// saved, and a lower one from when an owner reports it as enforced. A scheduled
// one that an owner has reported as secured holds from its start.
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
	capSchedule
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
		for _, depotID := range o.site.listScopeDepotIDs(rule.Scope) {
			if c := o.newRuleCap(rule, depotID, revision); c != nil {
				o.caps = append(o.caps, c)
			}
		}
	}
	for _, c := range o.caps {
		if index := slices.IndexFunc(previous, c.isSameAs); index >= 0 {
			old := previous[index]
			if c.isScheduled() && c.rule != old.rule {
				continue
			}
			c.enforcedAmps, c.capSchedule = max(c.savedAmps, old.enforcedAmps), old.capSchedule
			hasSameIDs := c.depotID == old.depotID && c.circuitID == old.circuitID
			if hasSameIDs && (c.rule != nil || c.savedAmps == old.savedAmps) {
				c.minEpoch = old.minEpoch
			}
		}
	}
	o.followSchedules()
	o.updateTotals()
}

// isSameAs is false for a rule whose ids have come to denote another circuit.
func (c *capacity) isSameAs(other *capacity) bool {
	return c.name == other.name && c.depotIndex == other.depotIndex && c.circuitIndex == other.circuitIndex
}

// newRuleCap returns nil for a rule without a cap, or with ids that denote nothing.
func (o *oracle) newRuleCap(rule *wire.Rule, depotID string, revision uint64) *capacity {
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
	c.depotID, c.circuitID = depotID, rule.Scope.Circuit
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
	o.forgetSchedules()
	o.restoreRevision = revision
	for _, d := range o.devices {
		seen := &d.observation
		seen.restoreLimitAmps, seen.restoreFallbackAmps = seen.exposureAmps, d.getFallbackAmps()
		for _, grant := range seen.grants {
			seen.allowAfterRestore(grant.LimitAmps, grant.FallbackAmps)
		}
	}
}

// pollEnforcement accepts the report of every owner, deposed ones included, because an api
// node cannot know that an owner has been deposed.
func (o *oracle) pollEnforcement(owner *controller, depot *ownedDepot) {
	var snapshot *reconciler.Snapshot
	for _, c := range o.caps {
		if !o.needsReport(c, owner, depot) {
			continue
		}
		if snapshot == nil {
			snapshot = depot.reconciler.Snapshot(owner.readClock())
		}
		switch {
		case c.isScheduled() && !c.isActive:
			if c.isSecured = snapshot.GetEnforcement(c.rule).Secured; c.isSecured {
				o.logf(owner, "reports %s secured at %d A", c.name, c.savedAmps)
			}
		case c.enforcedAmps == c.savedAmps:
			if enforcement := snapshot.GetEnforcement(c.rule); enforcement.Applied && !enforcement.Enforced {
				o.reportViolation(PropertyNoStop, "%v takes %s for pending, although it was enforced", owner, c.name)
			}
		case c.isEnforcedIn(snapshot):
			o.logf(owner, "reports %s enforced at %d A", c.name, c.savedAmps)
			c.enforcedAmps = c.savedAmps
			o.statistics.EnforcedCapCount++
		}
	}
}

func (o *oracle) needsReport(c *capacity, owner *controller, depot *ownedDepot) bool {
	depotID := c.depotID
	if c.slot != nil {
		depotID = c.slot.depotID
	}
	switch {
	case depot.layoutRevision < c.minEpoch || depot.claim.DepotId != depotID:
		return false
	case c.isScheduled() && o.store.hasClockJumped, c.rule != nil && o.mayHaveMissedJump(depot):
		return false
	case c.isScheduled() && owner.storeUnixMicros < c.phaseStartMicros:
		return false // The report may be on an earlier window.
	case c.isScheduled() && !c.isActive:
		return !c.isSecured && c.nextChangeMicros != rules.Never
	}
	return c.enforcedAmps != c.savedAmps || o.keepsEnforcement && c.rule != nil && o.isCurrent(depot)
}

func (c *capacity) isEnforcedIn(snapshot *reconciler.Snapshot) bool {
	if c.rule != nil {
		return snapshot.GetEnforcement(c.rule).Enforced
	}
	const noChargerID = "-"
	return slices.ContainsFunc(snapshot.Report(noChargerID).Circuits, func(circuit *wire.CircuitReport) bool {
		return circuit.Id == c.circuitID && circuit.ExposureAmps <= c.savedAmps
	})
}
