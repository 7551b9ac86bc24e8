package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// GetEnforcement reports whether this version of the rule is applied and the
// exposure is within its caps. From then on no grant raises it above them.
func (r *Reconciler) GetEnforcement(now time.Duration, rule *wire.Rule) *wire.Enforcement {
	result := &wire.Enforcement{DepotId: r.depotID}
	active := r.policy.GetRule(rule.GetId())
	if active == nil || active.Version != rule.Version {
		return result
	}
	result.Applied = true
	coverage := r.policy.GetCoverage(active)
	var overCap []int
	for _, index := range coverage.Chargers {
		if excessAmps := r.ledger.GetExposure(index) - policy.GetChargerCap(active, r.layout.Chargers[index].MaxAmps); excessAmps > 0 {
			result.ExcessAmps += excessAmps
			overCap = append(overCap, index)
		}
	}
	if circuit := coverage.Circuit; circuit != layout.NoCircuit {
		capAmps := policy.GetSumCap(active, r.layout.Circuits[circuit].RatingAmps)
		if excessAmps := r.ledger.GetCircuitExposure(circuit) - capAmps; excessAmps > 0 {
			result.ExcessAmps = max(result.ExcessAmps, excessAmps)
			overCap = coverage.Chargers
		}
	}
	result.Enforced = result.ExcessAmps == 0
	result.Blockers = r.findBlockers(now, overCap, func(index int) int32 { return min(r.shares[index], r.targets[index]) })
	return result
}

// findBlockers returns those of the chargers whose exposure exceeds their share,
// the one with the latest expiry first.
func (r *Reconciler) findBlockers(now time.Duration, chargers []int, getShare func(index int) int32) []*wire.Blocker {
	var blockers []*wire.Blocker
	for _, index := range chargers {
		exposureAmps := r.ledger.GetExposure(index)
		if excessAmps := exposureAmps - getShare(index); excessAmps > 0 {
			blockers = append(blockers, &wire.Blocker{
				ChargerId:        r.layout.Chargers[index].ID,
				ExposureAmps:     exposureAmps,
				ExcessAmps:       excessAmps,
				LeaseRemainingMs: max(r.ledger.GetLastExpiry(index)-now, 0).Milliseconds(),
				FallbackAmps:     r.ledger.GetFallbackExposure(index),
			})
		}
	}
	slices.SortStableFunc(blockers, func(a, b *wire.Blocker) int { return cmp.Compare(b.LeaseRemainingMs, a.LeaseRemainingMs) })
	return blockers
}

// Preview returns the targets that a change of the active rules would alter.
func (r *Reconciler) Preview(change *wire.DepotPreview) []*wire.TargetChange {
	limits := policy.New(r.layout, r.policy.ListRules())
	for _, id := range change.DeletedRuleIds {
		limits.Delete(id)
	}
	for _, rule := range change.PutRules {
		limits.Put(rule)
	}
	targets := make([]int32, len(r.targets))
	r.computeTargets(limits, make([]int32, len(r.targets)), targets)
	var changes []*wire.TargetChange
	for index, amps := range targets {
		if amps != r.targets[index] {
			changes = append(changes, &wire.TargetChange{
				DepotId: r.depotID, ChargerId: r.layout.Chargers[index].ID, OldTargetAmps: r.targets[index], NewTargetAmps: amps,
				Plugged: r.demands[index].MaxAmps > 0,
			})
		}
	}
	return changes
}
