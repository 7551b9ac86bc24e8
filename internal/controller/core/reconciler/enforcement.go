package reconciler

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetEnforcement reports whether this version of the rule is applied and the chargers
// are within its caps, or whether it is scheduled and secured. Both then stay so.
func (s *Snapshot) GetEnforcement(rule *wire.Rule) *wire.Enforcement {
	result := &wire.Enforcement{DepotId: s.summary.DepotId}
	if rule.IsTotal() {
		defer s.addBudgetBlockers(result, rule.Id)
	}
	if scheduled := s.scheduled.GetRule(rule.GetId()); scheduled != nil && scheduled.Version == rule.Version {
		result.Scheduled = true
		result.Secured, result.UnconfirmedChargerIds = s.checkScheduledCaps(scheduled)
	}
	active := s.policy.GetRule(rule.GetId())
	if active == nil || active.Version != rule.Version {
		return result
	}
	excessAmps, overCap := s.findExcess(active, s.policy.BaseLoad, s.counterBounds, s.chargerBounds)
	if excessAmps == 0 {
		excessAmps, overCap = s.findWorstCaseExcess(active)
	}
	result.Applied, result.Enforced, result.ExcessAmps = true, excessAmps == 0, int32(excessAmps)
	result.Blockers = s.findBlockers(overCap, func(index int) unit.Amps { return min(s.chargers[index].shareAmps, s.chargers[index].targetAmps) })
	return result
}

// findExcess returns by how much the given currents exceed the rule's caps, and the chargers under those caps.
func (s *Snapshot) findExcess(rule *wire.Rule, baseLoad, counters layout.Counters, chargers []unit.Amps) (excessAmps unit.Amps, overCap []int) {
	coverage := s.policy.GetCoverage(rule)
	for _, index := range coverage.Chargers {
		if amps := chargers[index] - policy.GetChargerCap(rule, s.layout.Chargers[index].MaxAmps, s.layout.Voltage); amps > 0 {
			excessAmps += amps
			overCap = append(overCap, index)
		}
	}
	if circuit := coverage.Circuit; circuit != layout.NoCircuit {
		if amps := getCircuitExcess(s.layout, circuit, baseLoad, counters, policy.GetSumCap(rule, s.layout.Circuits[circuit].RatingAmps, s.layout.Voltage)); amps > 0 {
			excessAmps, overCap = max(excessAmps, amps), coverage.Chargers
		}
	}
	return excessAmps, overCap
}

// getCircuitExcess returns the most by which counters exceeds what baseLoad leaves of capAmps on any phase.
func getCircuitExcess(depot *layout.Layout, circuit int, baseLoad, counters layout.Counters, capAmps unit.Amps) (excessAmps unit.Amps) {
	for phase, amps := range depot.GetPhases(counters, circuit) {
		excessAmps = max(excessAmps, amps-policy.SubtractBaseLoad(capAmps, depot.GetPhases(baseLoad, circuit)[phase]))
	}
	return excessAmps
}

func (s *Snapshot) checkScheduledCaps(rule *wire.Rule) (isSecured bool, unconfirmedIDs []string) {
	startsAt, exists := s.calendar.FindStart(rule, s.storeTime)
	if !exists || unit.Revision(rule.Version) > s.plannedRevision {
		return false, nil
	}
	// The latest horizon up to the start has the rule's caps, or lower ones.
	count, _ := slices.BinarySearchFunc(s.horizons, startsAt+1, func(h horizonView, t unit.StoreTime) int { return cmp.Compare(h.startsAt, t) })
	if count == 0 || startsAt.Sub(s.storeTime) > schedule.Lookahead {
		// A rule at or above the ratings needs no steps, but a lowered rating may still be pending.
		excessAmps, _ := s.findExcess(rule, s.policy.BaseLoad, s.counterBounds, s.chargerBounds)
		return excessAmps == 0 && !schedule.IsBinding(s.layout, s.policy, rule), nil
	}
	h := &s.horizons[count-1]
	excessAmps, overCap := s.findExcess(rule, s.layout.SumMaxBaseLoad(), h.sums, h.ceilings)
	for _, index := range overCap {
		cannotStep := s.loads[index].condition == silent || s.chargers[index].lacksSteps
		if h.ceilings[index] > h.budgets[index] || cannotStep && h.ceilings[index] > 0 {
			unconfirmedIDs = append(unconfirmedIDs, s.layout.Chargers[index].ID)
		}
	}
	return excessAmps == 0, unconfirmedIDs
}

// getBlockerReason returns the wire.Blocker.Reason of a charger whose exposure is above its target.
func (r *Reconciler) getBlockerReason(index int) string {
	c := &r.chargers[index]
	switch description := r.describeCharger(index); {
	case !c.progress.IsConnected || c.progress.State == delivery.Silent && description.Fault == "":
		return "unreachable"
	case c.condition == silent:
		return "uncontrolled"
	case r.authority.GetStandingLimit(index) <= r.targets[index]:
		return "settling"
	default:
		return "unacknowledged"
	}
}

// findBlockers returns those of the chargers whose exposure exceeds their share,
// the one with the latest expiry first.
func (s *Snapshot) findBlockers(chargers []int, getShare func(index int) unit.Amps) []*wire.Blocker {
	var blockers []*wire.Blocker
	for _, index := range chargers {
		exposureAmps := s.loads[index].exposureAmps
		if excessAmps := exposureAmps - getShare(index); excessAmps > 0 {
			blockers = append(blockers, &wire.Blocker{
				ChargerId:        s.layout.Chargers[index].ID,
				ExposureAmps:     int32(exposureAmps),
				ExcessAmps:       int32(excessAmps),
				LeaseRemainingMs: s.chargers[index].holdRemaining.Milliseconds(),
				FallbackAmps:     int32(s.chargers[index].fallbackExposureAmps),
				Reason:           s.chargers[index].blockerReason,
			})
		}
	}
	slices.SortStableFunc(blockers, func(a, b *wire.Blocker) int { return cmp.Compare(b.LeaseRemainingMs, a.LeaseRemainingMs) })
	return blockers
}
