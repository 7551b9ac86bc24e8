package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/offline"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// divisionPeriod is the time between two divisions of the offline limits.
	divisionPeriod = 2 * time.Second
	// firstDivisionDelay leaves the chargers the time to show a new owner their fallbacks.
	firstDivisionDelay = 5 * time.Second
	// maxConfirmationAge is the age of the latest confirmation from which the depot counts as offline. Nothing is
	// divided then: a raise needs the store, so fallbacks would be lowered for raises that never follow.
	maxConfirmationAge = 2 * time.Second
)

// offlineShares is the state of a depot with an offline limit.
type offlineShares struct {
	divider *offline.Divider
	// present has the fallbacks, and steps the shares from each start that is not near.
	present   *offline.Level
	steps     map[unit.StoreTime]*offline.Level
	dividedAt unit.Instant
	baseAmps  []unit.Amps // The targets without standby shares.
	standby   []unit.Amps // Scratch space of addStandby.
	room      layout.Counters
}

// newOfflineShares returns nil for a depot without an offline limit.
func (r *Reconciler) newOfflineShares(previous *offlineShares) *offlineShares {
	if r.layout.OfflineLimits == nil {
		return nil
	}
	count := len(r.layout.Chargers)
	s := &offlineShares{
		divider: offline.NewDivider(r.config.Offline, r.layout), present: offline.NewLevel(r.layout), steps: map[unit.StoreTime]*offline.Level{},
		dividedAt: r.startedAt.Add(firstDivisionDelay - divisionPeriod),
		baseAmps:  make([]unit.Amps, count), standby: make([]unit.Amps, count), room: r.layout.NewCounters(),
	}
	if previous != nil {
		s.dividedAt = previous.dividedAt
	}
	return s
}

// describeMembers brings the divider's members and the present shares up to date. targets has no standby shares.
func (r *Reconciler) describeMembers(targets []unit.Amps) {
	s, worstCaseTargets := r.offline, r.planner.GetWorstCaseTargets()
	for index := range r.chargers {
		c, config, m := &r.chargers[index], &r.layout.Chargers[index], &s.divider.Members[index]
		demand, limit := c.progress.Demand, &r.policy.Chargers[index]
		*m = offline.Member{Rank: r.getUrgencyRank(index), ArrivesAt: r.getExpectedArrival(index), IsVacant: demand.MaxAmps == 0 && !config.Draining && c.condition != allocation.Silent}
		if s.present.Shares[index] = c.progress.Authority.GetFallbackShare(); !config.HasDynamicFallback || config.Draining || c.condition == allocation.Silent {
			continue
		}
		m.LacksSteps, m.Budget = c.lacksSteps, offline.Budget(c.progress.Authority.GetOfflineState().RaisesRefilledAt)
		m.NeededAmps = r.getSteadyAmps(index)
		if !m.IsVacant {
			m.Role, m.MinAmps, m.MaxAmps = offline.Plugged, demand.GetLowerAmps(config.MinAmps), min(targets[index], worstCaseTargets[index], c.progress.GrantedAmps)
			m.NeededAmps, m.Priority, m.EnergyWh = max(limit.FloorAmps, m.NeededAmps), limit.Priority, demand.EnergyWh
			continue
		}
		m.Role, m.MinAmps, m.MaxAmps = offline.Idle, r.layout.GetLeastStandbyAmps(index), limit.CapAmps
		m.BaseAmps = min(targets[index], worstCaseTargets[index])
		if c.demandLimit.Remaining > 0 {
			m.MaxAmps = min(m.MaxAmps, c.demandLimit.Amps)
		}
	}
}

// computeStandbyRoom returns what limits leave for standby shares, beside the readings and after them. targets has no such shares.
func (r *Reconciler) computeStandbyRoom(limits *policy.Limits, targets []unit.Amps) layout.Counters {
	room := r.offline.room
	for counter := range room {
		room[counter] = min(limits.Caps[counter], limits.WorstCaseCaps[counter])
	}
	for index, amps := range targets {
		c, config := &r.chargers[index], &r.layout.Chargers[index]
		// No standby current may be in the way once a vehicle's pause or a cap above it has ended. Only a plan may defer it for hours.
		if demand := c.progress.Demand; demand.MaxAmps > 0 && !config.Draining && r.offline.divider.Members[index].Rank == 0 {
			amps = max(amps, min(demand.GetUpperAmps(config.MinAmps), config.MaxAmps))
		}
		if c.condition == allocation.Silent || config.Draining {
			amps = max(amps, r.ledger.GetAccount(index).GetExposure())
		}
		room.Add(config, -amps)
	}
	return room
}

// addPresentStandby follows the allocation for now. It gives the idle chargers their shares as targets, out of current that no vehicle can use.
func (r *Reconciler) addPresentStandby() {
	if r.offline != nil {
		copy(r.offline.baseAmps, r.planner.Targets)
		r.describeMembers(r.offline.baseAmps)
		r.addStandby(r.planner, &r.policy.Limits)
	}
}

// addStepStandby is addPresentStandby for the planner's targets at a near start.
func (r *Reconciler) addStepStandby(p *allocation.Planner, h *schedule.Horizon) {
	if r.offline == nil {
		return
	}
	limits := r.schedule.plan.GetLimits(h, h.Policy)
	for index := range r.chargers {
		if m := &r.offline.divider.Members[index]; m.Role == offline.Idle {
			m.BaseAmps, m.MaxAmps = min(p.Targets[index], p.GetWorstCaseTargets()[index]), min(r.targets[index], limits.Chargers[index].CapAmps)
		}
	}
	r.addStandby(p, limits)
	r.describeMembers(r.offline.baseAmps)
}

func (r *Reconciler) addStandby(p *allocation.Planner, limits *policy.Limits) {
	s, room := r.offline, r.computeStandbyRoom(limits, p.Targets)
	s.divider.FitStandby(room, s.present.Shares, s.standby)
	for index, amps := range s.standby {
		c, config := &r.chargers[index], &r.layout.Chargers[index]
		// A silent charger keeps its share meanwhile, which is reserved anyway.
		isSilentIdle := c.condition == allocation.Silent && config.HasDynamicFallback && !config.Draining && c.progress.Demand.MaxAmps == 0 && !c.progress.IsUncontrolled
		if isSilentIdle && !slices.ContainsFunc(config.Counters, func(counter int32) bool { return room[counter] <= 0 }) {
			amps = min(s.present.Shares[index], r.ledger.GetAccount(index).GetStandingLimit())
			if amps > limits.Chargers[index].CapAmps {
				amps = 0
			}
		}
		// Under a cap that waits for cuts, even the share that fits could prolong that wait beside a slow charger.
		if amps > 0 && !c.progress.Authority.IsUnderPendingCap() {
			p.GetWorstCaseTargets()[index] = max(p.GetWorstCaseTargets()[index], amps)
			p.Targets[index] = max(p.Targets[index], amps)
		}
	}
}

// addStepShares completes the targets of a start that is not near, which so far has only those of the excluded chargers.
func (r *Reconciler) addStepShares(h *schedule.Horizon, previous, targets []unit.Amps) {
	s := r.offline
	if s == nil {
		return
	}
	level := s.steps[h.From.Nominal]
	if level == nil {
		level = offline.NewLevel(r.layout)
		for index := range level.Shares {
			ceiling := r.ledger.GetAccount(index).GetCeiling()
			level.Shares[index] = min(s.present.Shares[index], ceiling.GetAmpsAt(h.AfterReadings.From, unit.DistantPast))
		}
		s.steps[h.From.Nominal] = level
	}
	level.ChargerCaps = h.Caps[len(level.Capacity):]
	r.setCapacity(s, level, h.Caps, func(index int) unit.Amps { return targets[index] })
	s.divider.Fit(level, previous)
	for index := range targets {
		if s.divider.Members[index].Role != offline.Excluded {
			targets[index] = level.Shares[index]
		}
	}
}

// setCapacity gives the level what caps leave beside the worst-case base load and the excluded chargers.
func (r *Reconciler) setCapacity(s *offlineShares, level *offline.Level, caps []unit.Amps, getExcludedAmps func(index int) unit.Amps) {
	for counter := range level.Capacity {
		level.Capacity[counter] = policy.SubtractBaseLoad(caps[counter], r.policy.WorstBaseLoad.Get(int32(counter)))
	}
	for index := range r.chargers {
		if s.divider.Members[index].Role == offline.Excluded {
			level.Capacity.Add(&r.layout.Chargers[index], -getExcludedAmps(index))
		}
	}
}

// listFallbackLimits returns the offline limits, and the rating of each circuit with max_overload_seconds if that is lower.
// The worst-case shares on such a circuit include its overload, which no fallback may use (S17).
func (r *Reconciler) listFallbackLimits() layout.Counters {
	if !r.layout.HasLeaseOverload {
		return r.layout.OfflineLimits
	}
	limits := slices.Clone(r.layout.OfflineLimits)
	for counter, amps := range limits {
		if circuit := &r.layout.Circuits[r.layout.GetCircuit(int32(counter))]; circuit.WorstCaseRatingAmps > circuit.RatingAmps {
			limits[counter] = min(amps, circuit.RatingAmps)
		}
	}
	return limits
}

// getReservedFallback returns what a charger that is excluded from the division keeps, or may get by its configured fallback within its worst-case share.
// One that is below no offline limit can still share a rating of listFallbackLimits.
func (r *Reconciler) getReservedFallback(index int) unit.Amps {
	amps, config, progress := r.ledger.GetAccount(index).GetOfflineExposure(), &r.layout.Chargers[index], r.chargers[index].progress
	if config.HasDynamicFallback || config.Draining {
		return amps
	}
	return max(amps, progress.Authority.RoundToMinimum(min(config.FallbackAmps, progress.GrantedAmps, r.planner.GetWorstCaseTargets()[index])))
}

// listLevels returns the present level and those of the starts that are not near. It forgets the others.
func (r *Reconciler) listLevels() []*offline.Level {
	s := r.offline
	levels, steps := []*offline.Level{s.present}, make(map[unit.StoreTime]*offline.Level, len(s.steps))
	for _, h := range r.schedule.listHorizons() {
		if level := s.steps[h.From.Nominal]; level != nil && !h.IsNear {
			levels, steps[h.From.Nominal] = append(levels, level), level
		}
	}
	s.steps = steps
	return levels
}

// divideOfflineLimits moves the fallbacks towards the vehicles. It needs targets that are up to date.
func (r *Reconciler) divideOfflineLimits(now unit.Instant) {
	s := r.offline
	if s == nil || now.Sub(s.dividedAt) < divisionPeriod || r.needsAllocation || r.schedule.plan == nil ||
		now.Sub(r.clock.GetConfirmedAt()) > maxConfirmationAge {
		return
	}
	s.dividedAt = now
	if r.describeMembers(s.baseAmps); r.authority.IsUnconfirmed() {
		r.lowerUnconfirmedShares()
		return
	}
	r.setCapacity(s, s.present, r.listFallbackLimits(), r.getReservedFallback)
	room := r.computeStandbyRoom(&r.policy.Limits, s.baseAmps)
	for index := range r.chargers {
		// A raise must not wait for a cut, because it would hold back an arrival behind it.
		if m := &s.divider.Members[index]; m.Role != offline.Excluded {
			room.Add(&r.layout.Chargers[index], -max(r.ledger.GetAccount(index).GetExposure()-r.targets[index], 0))
		}
	}
	levels, storeTime := r.listLevels(), r.clock.GetPassedTime()
	isRaised := s.divider.Update(now, storeTime, levels, room)
	for index := range r.chargers {
		r.applyShare(index, storeTime, isRaised[index])
	}
	if len(levels) > 1 {
		r.schedule.needsTargets, r.needsAllocation = true, true
	}
	if r.needsAllocation {
		r.reallocate()
	}
}

// lowerUnconfirmedShares fits the known fallbacks to the offline limits. It leaves out those that a restore has
// only assumed, because a fallback that was lowered for them could not rise again until the confirmation (S15).
func (r *Reconciler) lowerUnconfirmedShares() {
	s := r.offline
	isAssumed := func(index int) bool { return r.ledger.GetAccount(index).HasRestoreEstimate() }
	for index := range r.chargers {
		if isAssumed(index) {
			s.divider.Members[index].Role = offline.Excluded
		}
	}
	r.setCapacity(s, s.present, r.listFallbackLimits(), func(index int) unit.Amps {
		if isAssumed(index) {
			return 0
		}
		return r.ledger.GetAccount(index).GetOfflineExposure()
	})
	s.divider.Fit(s.present, nil)
	for index := range r.chargers {
		if s.present.Shares[index] < r.authority.GetCharger(index).GetFallbackShare() {
			r.applyShare(index, r.clock.GetPassedTime(), false)
			r.schedule.needsTargets, r.needsAllocation = true, true
		}
	}
	if r.needsAllocation {
		r.reallocate()
	}
}

func (r *Reconciler) applyShare(index int, storeTime unit.StoreTime, isRaised bool) {
	s, a := r.offline, r.authority.GetCharger(index)
	m, shareAmps, state := &s.divider.Members[index], s.present.Shares[index], a.GetOfflineState()
	if m.Role == offline.Excluded {
		return
	}
	budget := m.Budget.Clamp(storeTime)
	if isRaised {
		budget = budget.SpendRaise(storeTime)
	}
	// A grant may have lowered an idle charger's share below its target.
	r.needsAllocation = r.needsAllocation || m.Role == offline.Idle && (shareAmps != a.GetFallbackShare() || r.targets[index] > max(shareAmps, s.baseAmps[index]))
	// A raise may have waited for headroom, which no event announces.
	if shareAmps != a.GetFallbackShare() || budget != m.Budget || a.AwaitsFallbackRaise() {
		state.RaisesRefilledAt = unit.StoreTime(budget)
		a.SetOfflineState(state)
		a.SetFallbackShare(shareAmps)
		r.dirty.Add(index)
	}
}
