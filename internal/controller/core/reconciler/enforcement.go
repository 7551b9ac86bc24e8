package reconciler

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetEnforcement reports whether this version of the rule is applied and the chargers
// are within its caps, or whether it is scheduled and secured.
func (s *Snapshot) GetEnforcement(rule *wire.Rule) *wire.Enforcement {
	result := &wire.Enforcement{DepotId: s.summary.DepotId}
	if s.HasFailed() {
		return result
	}
	if rule.IsTotal() {
		defer s.addBudgetBlockers(result, rule.Id)
	}
	if scheduled := s.scheduled.GetRule(rule.GetId()); scheduled != nil && scheduled.Version == rule.Version && s.policy.GetRule(rule.GetId()) == nil {
		result.Scheduled = true
		s.checkScheduledCaps(result, scheduled)
	}
	active := s.policy.GetRule(rule.GetId())
	if active == nil || active.Version != rule.Version {
		return result
	}
	// Until its first confirmation, a new owner cannot tell which steps have passed, nor whether a stored sum ceiling rests on one.
	if !s.isClockKnown {
		return result
	}
	m := s.measureRule(active, newStatusPeriod(0))
	result.Applied, result.Enforced, result.ExcessAmps = true, m.ChargerAmps == 0, int32(m.ChargerAmps)
	if result.BaseLoadExcess = s.reportBaseLoadExcess(m); !result.Enforced {
		result.Blockers = s.findBlockers(s.listExceedingChargers(active, newStatusPeriod(0)), func(index int) unit.Amps {
			return max(s.chargers[index].excessAmps, 0) + s.ledger.GetAccount(index).GetDoubtedAmps()
		})
	} else if !hasStart(active) {
		s.checkUnreleasedSteps(result, active)
	}
	return result
}

func hasStart(rule *wire.Rule) bool {
	return rule.StartUnixMicros != nil || rule.Daily != nil
}

// checkUnreleasedSteps withdraws result.Enforced if the rule holds only by steps that have passed by the store's clock.
// That clock may have jumped during a takeover, which may break a scheduled cap but no other.
func (s *Snapshot) checkUnreleasedSteps(result *wire.Enforcement, rule *wire.Rule) {
	var chargers []int
	for counter, capAmps := range s.policy.IterateCaps(rule) {
		if excessAmps := s.ledger.ComputeExcessWithoutSteps(counter, capAmps); excessAmps > 0 {
			result.Enforced, result.ExcessAmps = false, max(result.ExcessAmps, int32(excessAmps))
			chargers = slices.AppendSeq(chargers, s.layout.IterateChargers(counter))
		}
	}
	slices.Sort(chargers)
	result.Blockers = s.findBlockers(slices.Compact(chargers), func(index int) unit.Amps {
		return s.ledger.GetAccount(index).GetExposure() - s.ledger.GetAccount(index).GetSteppedExposure()
	})
}

func (s *Snapshot) reportBaseLoadExcess(m measurement) *wire.BaseLoadExcess {
	if m.BaseLoadAmps <= m.capAmps {
		return nil
	}
	return &wire.BaseLoadExcess{
		CircuitId: s.layout.Circuits[m.circuit].ID, CapAmps: int32(m.capAmps),
		BaseLoadAmps: int32(m.BaseLoadAmps), Source: s.getBaseLoadSource(m.circuit, m.BaseLoadAmps),
	}
}

func (s *Snapshot) checkScheduledCaps(result *wire.Enforcement, rule *wire.Rule) {
	startsAt, h, isPlanned := s.findHorizon(rule, s.horizons, s.calendar, s.storeTime)
	if !isPlanned {
		return
	}
	start := newStatusPeriod(startsAt)
	m := s.measureRule(rule, start)
	if result.Secured, result.BaseLoadExcess = m.ChargerAmps == 0, s.reportBaseLoadExcess(m); result.Secured {
		result.UntrustedChargerIds = s.listUntrustedChargers(rule)
		return
	}
	for _, index := range s.listExceedingChargers(rule, start) {
		allowedAmps := h.Targets[index]
		if s.loads[index].condition == silent || s.chargers[index].lacksSteps {
			allowedAmps = 0
		}
		if s.measureCap(s.layout.GetChargerCounter(index), allowedAmps, start).Amps > 0 {
			result.UnconfirmedChargerIds = append(result.UnconfirmedChargerIds, s.layout.Chargers[index].ID)
		}
	}
}

// listUntrustedChargers returns the ids of the chargers whose steps the rule's caps may need although their clocks
// are not trusted (O4). All chargers count at their maximums, because any limit or step may still rise before the start.
// A budget counts as 0 A, because any later division may lower it.
func (s *Snapshot) listUntrustedChargers(rule *wire.Rule) (ids []string) {
	for counter, capAmps := range s.policy.IterateCaps(rule) {
		if rule.IsBudget() {
			capAmps = 0
		}
		if _, isCharger := s.layout.FindCounterCharger(counter); !isCharger && capAmps >= s.layout.Circuits[s.layout.GetCircuit(counter)].RatingAmps {
			continue // No rating relies on such a step.
		}
		sumAmps, previousCount := s.policy.WorstBaseLoad.Get(counter), len(ids)
		for index := range s.layout.IterateChargers(counter) {
			config := &s.layout.Chargers[index]
			sumAmps += max(config.MaxAmps, s.ledger.GetAccount(index).GetExposure())
			if s.chargers[index].keepsLimit && config.OCPP.Trust != topology.TrustUncontrolled {
				ids = append(ids, config.ID)
			}
		}
		if sumAmps <= capAmps {
			ids = ids[:previousCount]
		}
	}
	return mergeIDs(ids, nil)
}

// findHorizon returns a scheduled rule's start and the latest horizon up to it. Only if that has
// the rule's caps or lower ones does it keep the step ceilings from rising above them.
func (v *depotView) findHorizon(rule *wire.Rule, horizons []*schedule.Horizon, calendar schedule.Calendar, storeTime unit.StoreTime) (startsAt unit.StoreTime, latest *schedule.Horizon, isPlanned bool) {
	startsAt, exists := calendar.FindStart(rule, storeTime)
	if !exists || startsAt.Sub(storeTime) > schedule.Lookahead {
		return 0, nil, false
	}
	for _, h := range horizons {
		if h.From.Nominal <= startsAt {
			latest = h
		}
	}
	for counter, capAmps := range v.policy.IterateCaps(rule) {
		if latest == nil || latest.Caps[counter] > capAmps {
			return startsAt, nil, false
		}
	}
	return startsAt, latest, true
}

// getExcessAmps returns how much the charger may draw above its target, now or after the readings.
func (r *Reconciler) getExcessAmps(index int) unit.Amps {
	amps := r.ledger.GetAccount(index).GetSteppedExposure() - r.targets[index]
	if h := r.meters.horizon; h != nil && amps <= 0 {
		return r.getWorstCaseExposure(index) - h.Targets[index]
	}
	return amps
}

// getBlockerReason returns the wire.Blocker.Reason of a charger whose exposure is above its target.
func (r *Reconciler) getBlockerReason(now unit.Instant, index int) string {
	c := &r.chargers[index]
	switch {
	case c.progress.IsConnected && (c.progress.IsRefusing || c.progress.Authority.IsOverdrawing()):
		return "uncontrolled"
	case c.progress.IsUnreachable(now):
		return "unreachable"
	case c.progress.IsUncontrolled || c.condition == silent && c.progress.IsConnected && !c.progress.IsAwaiting():
		return "uncontrolled"
	case r.layout.Chargers[index].Settle > 0 && r.ledger.GetAccount(index).GetStandingLimit() <= r.targets[index]:
		return "settling"
	default:
		return "unacknowledged"
	}
}

// findBlockers returns those of the chargers that have an excess, the one with the latest expiry first.
func (s *Snapshot) findBlockers(chargers []int, getExcess func(index int) unit.Amps) []*wire.Blocker {
	var blockers []*wire.Blocker
	for _, index := range chargers {
		if account, excessAmps := s.ledger.GetAccount(index), getExcess(index); excessAmps > 0 {
			blockers = append(blockers, &wire.Blocker{
				ChargerId:        s.layout.Chargers[index].ID,
				ExposureAmps:     int32(account.GetExposure()),
				ExcessAmps:       int32(excessAmps),
				LeaseRemainingMs: s.chargers[index].holdRemaining.Milliseconds(),
				FallbackAmps:     int32(account.GetFallbackExposure()),
				Reason:           s.chargers[index].blockerReason,
			})
		}
	}
	slices.SortStableFunc(blockers, func(a, b *wire.Blocker) int { return cmp.Compare(b.LeaseRemainingMs, a.LeaseRemainingMs) })
	return blockers
}
