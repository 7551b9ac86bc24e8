package report

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetEnforcement reports whether this version of the rule is applied and the chargers
// are within its caps, or whether it is scheduled and secured.
func (s *Snapshot) GetEnforcement(rule *wire.Rule) *wire.Enforcement {
	result := &wire.Enforcement{DepotId: s.Summary.DepotId}
	if s.HasFailed() {
		return result
	}
	if rule.IsTotal() {
		defer s.addBudgetBlockers(result, rule.Id)
	}
	if scheduled := s.Scheduled.GetRule(rule.GetId()); scheduled != nil && scheduled.Version == rule.Version && s.Policy.GetRule(rule.GetId()) == nil {
		result.Scheduled = true
		s.checkScheduledCaps(result, scheduled)
	}
	active := s.Policy.GetRule(rule.GetId())
	if active == nil || active.Version != rule.Version {
		return result
	}
	// Until its first confirmation, a new owner cannot tell which steps have passed, nor whether a stored sum ceiling rests on one.
	if !s.IsClockKnown {
		return result
	}
	m := s.measureRule(active, NewStatusPeriod(0))
	isEnforced, excessAmps := s.judgeMeasurement(active, m)
	result.Applied, result.Enforced, result.ExcessAmps, result.BaseLoadExcess = true, isEnforced, int32(excessAmps), s.reportBaseLoadExcess(m)
	if m.ChargerAmps != 0 {
		result.Blockers = s.findBlockers(s.listExceedingChargers(active, NewStatusPeriod(0)), func(index int) unit.Amps {
			return max(s.Chargers[index].ExcessAmps, 0) + s.Ledger.GetAccount(index).GetDoubtedAmps()
		})
	} else if !isEnforced {
		result.Blockers = s.findUnreleasedSteps(active)
	}
	return result
}

// CheckActiveRule returns Enforced and ExcessAmps of GetEnforcement for an active rule that is no total. The store's clock must be known.
func (v *View) CheckActiveRule(rule *wire.Rule) (isEnforced bool, excessAmps unit.Amps) {
	return v.judgeMeasurement(rule, v.measureRule(rule, NewStatusPeriod(0)))
}

// judgeMeasurement takes a rule for not enforced if it holds only by steps that have passed by the store's clock.
// That clock may have jumped during a takeover, which may break a scheduled cap but no other.
func (v *View) judgeMeasurement(rule *wire.Rule, m measurement) (isEnforced bool, excessAmps unit.Amps) {
	if excessAmps = m.ChargerAmps; excessAmps == 0 && !HasStart(rule) {
		for counter, capAmps := range v.Policy.IterateCaps(rule) {
			excessAmps = max(excessAmps, v.Ledger.ComputeExcessWithoutSteps(counter, capAmps))
		}
	}
	return excessAmps == 0, excessAmps
}

// HasStart reports whether the rule has a start or a daily window.
func HasStart(rule *wire.Rule) bool {
	return rule.StartUnixMicros != nil || rule.Daily != nil
}

// findUnreleasedSteps returns the chargers by whose passed steps alone the rule holds.
func (s *Snapshot) findUnreleasedSteps(rule *wire.Rule) []*wire.Blocker {
	var chargers []int
	for counter, capAmps := range s.Policy.IterateCaps(rule) {
		if s.Ledger.ComputeExcessWithoutSteps(counter, capAmps) > 0 {
			chargers = slices.AppendSeq(chargers, s.Layout.IterateChargers(counter))
		}
	}
	slices.Sort(chargers)
	return s.findBlockers(slices.Compact(chargers), func(index int) unit.Amps {
		return s.Ledger.GetAccount(index).GetExposure() - s.Ledger.GetAccount(index).GetSteppedExposure()
	})
}

func (s *Snapshot) reportBaseLoadExcess(m measurement) *wire.BaseLoadExcess {
	if m.BaseLoadAmps <= m.capAmps {
		return nil
	}
	return &wire.BaseLoadExcess{
		CircuitId: s.Layout.Circuits[m.circuit].ID, CapAmps: int32(m.capAmps),
		BaseLoadAmps: int32(m.BaseLoadAmps), Source: s.getBaseLoadSource(m.circuit, m.BaseLoadAmps),
	}
}

func (s *Snapshot) checkScheduledCaps(result *wire.Enforcement, rule *wire.Rule) {
	startsAt, h, isPlanned := s.FindHorizon(rule, s.Horizons, s.Calendar, s.StoreTime)
	if !isPlanned {
		return
	}
	start := NewStatusPeriod(startsAt)
	m := s.measureRule(rule, start)
	if result.Secured, result.BaseLoadExcess = m.ChargerAmps == 0, s.reportBaseLoadExcess(m); result.Secured {
		result.UntrustedChargerIds = s.listUntrustedChargers(rule)
		return
	}
	for _, index := range s.listExceedingChargers(rule, start) {
		allowedAmps := h.Targets[index]
		if s.Loads[index].Condition == allocation.Silent || s.Chargers[index].LacksSteps {
			allowedAmps = 0
		}
		if s.MeasureCap(s.Layout.GetChargerCounter(index), allowedAmps, start).Amps > 0 {
			result.UnconfirmedChargerIds = append(result.UnconfirmedChargerIds, s.Layout.Chargers[index].ID)
		}
	}
}

// listUntrustedChargers returns the ids of the chargers whose steps the rule's caps may need although their clocks
// are not trusted (O4). All chargers count at their maximums, because any limit or step may still rise before the start.
// A budget counts as 0 A, because any later division may lower it.
func (s *Snapshot) listUntrustedChargers(rule *wire.Rule) (ids []string) {
	for counter, capAmps := range s.Policy.IterateCaps(rule) {
		if rule.IsBudget() {
			capAmps = 0
		}
		if _, isCharger := s.Layout.FindCounterCharger(counter); !isCharger && capAmps >= s.Layout.Circuits[s.Layout.GetCircuit(counter)].WorstCaseRatingAmps {
			continue // No rating relies on such a step.
		}
		sumAmps, previousCount := s.Policy.WorstBaseLoad.Get(counter), len(ids)
		for index := range s.Layout.IterateChargers(counter) {
			config := &s.Layout.Chargers[index]
			sumAmps += max(config.MaxAmps, s.Ledger.GetAccount(index).GetExposure())
			if s.Chargers[index].KeepsLimit && config.OCPP.Trust != topology.TrustUncontrolled {
				ids = append(ids, config.ID)
			}
		}
		if sumAmps <= capAmps {
			ids = ids[:previousCount]
		}
	}
	return MergeIDs(ids, nil)
}

// FindHorizon returns a scheduled rule's start and the latest horizon up to it. Only if that has
// the rule's caps or lower ones does it keep the step ceilings from rising above them.
func (v *View) FindHorizon(rule *wire.Rule, horizons []*schedule.Horizon, calendar schedule.Calendar, storeTime unit.StoreTime) (startsAt unit.StoreTime, latest *schedule.Horizon, isPlanned bool) {
	startsAt, exists := calendar.FindStart(rule, storeTime)
	if !exists || startsAt.Sub(storeTime) > schedule.Lookahead {
		return 0, nil, false
	}
	for _, h := range horizons {
		if h.From.Nominal <= startsAt {
			latest = h
		}
	}
	for counter, capAmps := range v.Policy.IterateCaps(rule) {
		if latest == nil || latest.Caps[counter] > capAmps {
			return startsAt, nil, false
		}
	}
	return startsAt, latest, true
}

// findBlockers returns those of the chargers that have an excess, the one with the latest expiry first.
func (s *Snapshot) findBlockers(chargers []int, getExcess func(index int) unit.Amps) []*wire.Blocker {
	var blockers []*wire.Blocker
	for _, index := range chargers {
		if account, excessAmps := s.Ledger.GetAccount(index), getExcess(index); excessAmps > 0 {
			blockers = append(blockers, &wire.Blocker{
				ChargerId:        s.Layout.Chargers[index].ID,
				ExposureAmps:     int32(account.GetExposure()),
				ExcessAmps:       int32(excessAmps),
				LeaseRemainingMs: s.Chargers[index].HoldRemaining.Milliseconds(),
				FallbackAmps:     int32(account.GetFallbackExposure()),
				Reason:           s.Chargers[index].BlockerReason,
			})
		}
	}
	slices.SortStableFunc(blockers, func(a, b *wire.Blocker) int { return cmp.Compare(b.LeaseRemainingMs, a.LeaseRemainingMs) })
	return blockers
}

// addBudgetBlockers names the chargers or the base load that exceed the depot's budget of a total. Only
// the store knows whether the total holds, since budgets move while it does.
func (s *Snapshot) addBudgetBlockers(result *wire.Enforcement, totalID string) {
	if slices.Contains(s.ExceededTotalIDs, totalID) {
		result.Enforced, result.Secured = false, false
	}
	budgetID := wire.GetBudgetID(totalID)
	for _, budget := range []*wire.Rule{s.Policy.GetRule(budgetID), s.Scheduled.GetRule(budgetID)} {
		if budget == nil {
			continue
		}
		report := s.GetEnforcement(budget)
		if s.HasUnreportedLoad {
			result.Enforced, result.Secured = result.Enforced && (report.Enforced || !report.Applied), result.Secured && (report.Secured || !report.Scheduled)
			result.ExcessAmps = max(result.ExcessAmps, report.ExcessAmps)
		}
		if len(result.Blockers) == 0 {
			result.Blockers = report.Blockers
		}
		if len(result.UnconfirmedChargerIds) == 0 {
			result.UnconfirmedChargerIds = report.UnconfirmedChargerIds
		}
		if report.Scheduled { // The total may be secured while a lowered budget is not.
			result.UntrustedChargerIds = MergeIDs(result.UntrustedChargerIds, s.listUntrustedChargers(budget))
		}
		if result.BaseLoadExcess == nil && report.BaseLoadExcess != nil {
			result.BaseLoadExcess = report.BaseLoadExcess
			result.BaseLoadExcess.IsBudget = true
		}
	}
}
