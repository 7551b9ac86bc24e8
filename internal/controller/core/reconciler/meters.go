package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// meters is the reconciler's knowledge of the depot's meters. It outlasts an edit.
type meters struct {
	readings meter.Readings
	// graceEnd is set by a takeover with readings. Until then, delayed lists the chargers
	// that are sent nothing, because a grant would lower them only for a moment.
	graceEnd unit.Instant
	delayed  []Handle
}

// HandleReadings applies the readings of an update, after New or HandleUpdate has taken the rest of it.
func (r *Reconciler) HandleReadings(now unit.Instant, readings []meter.Reading) {
	hasNewReading := false
	for _, reading := range readings {
		hasNewReading = r.meters.readings.Add(now, reading) || hasNewReading
	}
	if hasNewReading && r.failure == nil {
		r.applyBaseLoad(now)
	}
}

func (r *Reconciler) applyBaseLoad(now unit.Instant) {
	previous := r.policy.BaseLoad
	if !r.policy.SetBaseLoad(sumBaseLoad(r.layout, &r.meters.readings)) {
		return
	}
	r.authority.HandleRuleChange(now, r.shared.Revision, true)
	r.needsAllocation = true
	for counter, amps := range r.policy.BaseLoad {
		if amps > previous[counter] && r.authority.GetSums()[counter] > r.policy.SafetyCaps[counter] {
			r.hasNewSafetyRule, r.shared.IsSafetyRuleLocal = true, true
		}
	}
}

func sumBaseLoad(depot *layout.Layout, readings *meter.Readings) layout.Counters {
	return depot.SumBaseLoad(func(circuit int) []unit.Amps {
		reading := readings.Find(depot.Circuits[circuit].ID)
		if reading == nil || reading.IsStale {
			return nil
		}
		return reading.ListAmps()
	})
}

// advanceReadings precedes every grant of a Step.
func (r *Reconciler) advanceReadings(now unit.Instant) {
	m, clock := &r.meters, r.authority.GetClock()
	if m.readings.IsEmpty() {
		return
	}
	staleEnd := m.readings.Advance(now, clock)
	if staleEnd != unit.DistantFuture {
		r.applyBaseLoad(now)
	}
	r.authority.HandleReadings(m.readings.GetEnd(clock), staleEnd)
	r.authority.ExpireReadings(m.readings.GetExpiredRevision())
	for _, handle := range m.delayed {
		if index := r.handles[handle]; index != authority.NewCharger {
			r.dirty.Add(index)
		}
	}
	m.delayed = m.delayed[:0]
}

// delaysGrant reports whether the charger is better left with the predecessor's grant, which ends
// with its reading. The others' answers or the next reading are about to allow it again.
func (r *Reconciler) delaysGrant(now unit.Instant, index int, limitAmps unit.Amps) bool {
	a, c := r.authority, &r.chargers[index]
	if now >= r.meters.graceEnd || !a.IsFenced(index) {
		return false
	}
	isCovered := r.mayBeMetered(index) && a.GetMeteredEnd(index) > now
	isCapped := a.IsUnderPendingCap(index) || a.GetExposure(index) > r.policy.Chargers[index].CapAmps
	if isCovered || isCapped && limitAmps < c.progress.GrantedAmps {
		return false
	}
	if a.ChooseWorstCase(index, limitAmps) >= min(limitAmps, c.progress.GrantedAmps) {
		return false
	}
	r.meters.delayed = append(r.meters.delayed, c.handle)
	return true
}

// mayBeMetered reports whether the charger may exceed its worst-case share now.
func (r *Reconciler) mayBeMetered(index int) bool {
	return r.planner.worstCase.isActive && r.isFast(index)
}

// isFast reports whether the charger can follow grants that last a few seconds.
func (r *Reconciler) isFast(index int) bool {
	config := &r.layout.Chargers[index]
	return config.Protocol == topology.ProtocolNative && config.Settle == 0 && !r.chargers[index].progress.IsSlow()
}

// observeSpeed follows a change of isFast.
func (r *Reconciler) observeSpeed(index int) {
	if w := &r.planner.worstCase; w.isActive && w.isFast[index] != r.isFast(index) {
		r.needsAllocation = true
	}
}

// worstCase is the allocation that would apply without readings.
type worstCase struct {
	// isActive is set while a reading leaves the chargers more than max_base_load_amps does.
	isActive bool
	// These are by charger, and valid while isActive is set.
	shares []unit.Amps
	isFast []bool

	planner *planner
	loads   []load
}

// allocateWorstCase sets the worst-case shares, and returns limits with those as the caps of
// the chargers that may have no more. The others then get all that the readings leave.
func (p *planner) allocateWorstCase(limits *policy.Policy, demands []allocator.Demand, loads []load, isFast func(index int) bool) *policy.Policy {
	w := &p.worstCase
	if w.isActive = limits.ExceedsWorstCase(); !w.isActive {
		return limits
	}
	if w.planner == nil {
		w.planner, w.isFast = newPlanner(p.layout), make([]bool, len(demands))
	}
	w.loads = append(w.loads[:0], loads...)
	for index := range w.loads {
		l := &w.loads[index]
		l.exposureAmps, l.fixedAmps = l.worstCaseAmps, min(l.fixedAmps, l.worstCaseAmps)
	}
	w.planner.allocate(&policy.Policy{Caps: limits.WorstCaseCaps, Chargers: limits.Chargers}, demands, w.loads)
	w.shares = append(w.shares[:0], w.planner.targets...)

	bounded := &policy.Policy{Caps: limits.Caps, SafetyCaps: limits.SafetyCaps, Chargers: slices.Clone(limits.Chargers)}
	for index, amps := range w.shares {
		if w.isFast[index] = isFast(index); !w.isFast[index] {
			bounded.Chargers[index].CapAmps = min(bounded.Chargers[index].CapAmps, amps)
		}
	}
	return bounded
}

// getWorstCaseShare returns the charger's target if all readings ended.
func (r *Reconciler) getWorstCaseShare(index int) unit.Amps {
	if w := &r.planner.worstCase; w.isActive {
		return w.shares[index]
	}
	return r.targets[index]
}

// markWorstCaseChanges follows an allocation.
func (r *Reconciler) markWorstCaseChanges() {
	if r.policy.WorstCaseCaps == nil {
		return
	}
	for index := range r.chargers {
		if goal := r.authority.GetGoal(index); goal.WorstCaseAmps != r.getWorstCaseShare(index) || goal.MayBeMetered != r.mayBeMetered(index) {
			r.dirty.Add(index)
		}
	}
}

// previewReading returns the base load with a further reading.
func (s *Snapshot) previewReading(reading *wire.Reading) layout.Counters {
	readings := s.readings.Clone()
	readings.Add(0, meter.Reading{Reading: reading})
	return sumBaseLoad(s.layout, &readings)
}

// reportBaseLoad returns nil for a circuit with neither a base load nor a meter.
func (s *Snapshot) reportBaseLoad(circuit int, maxBaseLoad layout.Counters) *wire.BaseLoadReport {
	phases, reading := s.layout.GetPhases(s.policy.BaseLoad, circuit), s.readings.Find(s.layout.Circuits[circuit].ID)
	report := &wire.BaseLoadReport{MaxAmps: int32(s.getCircuitAmps(maxBaseLoad, circuit)), Source: "maximum"}
	if reading == nil && report.MaxAmps == 0 && slices.Max(phases) == 0 {
		return nil
	}
	for phase := range topology.PhaseCount {
		report.Amps = append(report.Amps, int32(phases[phase%len(phases)]))
	}
	if reading == nil {
		return report
	}
	report.Source, report.AgeMs = "stale", max(s.storeTime.Sub(unit.StoreTime(reading.UnixMicros)).Milliseconds(), 0)
	if !reading.IsStale {
		report.Source, report.Amps = "reading", reading.Amps
	}
	return report
}

// getTightestPhase returns the cap and the exposure of the circuit's phase with the least headroom,
// among those that chargers use. Readings give the phases different caps.
func getTightestPhase(depot *layout.Layout, caps, sums layout.Counters, circuit int) (capAmps, exposureAmps unit.Amps) {
	caps, sums = depot.GetPhases(caps, circuit), depot.GetPhases(sums, circuit)
	capAmps = slices.Min(caps)
	for phase, amps := range sums {
		if amps > 0 && (exposureAmps == 0 || caps[phase]-amps < capAmps-exposureAmps) {
			capAmps, exposureAmps = caps[phase], amps
		}
	}
	return capAmps, exposureAmps
}

// explainCircuit returns the constraint of a charger whose circuits leave it less than it could take.
func (e *explainer) explainCircuit(index int) *wire.Constraint {
	counter := slices.MinFunc(e.layout.Chargers[index].Counters, func(a, b int32) int { return int(e.spare[a] - e.spare[b]) })
	if c := &e.chargers[index]; !c.isFast && c.targetAmps == c.worstCaseAmps && e.spare[counter] > 0 && e.policy.ExceedsWorstCase() {
		return &wire.Constraint{Kind: "worst_case", Amps: int32(c.worstCaseAmps)}
	}
	circuit := e.circuits[e.layout.GetCircuit(counter)]
	capAmps, _ := e.policy.GetCircuitCap(e.layout.GetCircuit(counter))
	return &wire.Constraint{
		Kind: "circuit", Amps: int32(capAmps), CircuitId: circuit.Id, RuleId: circuit.CapRuleId, CapScope: circuit.CapScope,
		BaseLoadAmps: int32(e.policy.BaseLoad[counter]), BaseLoadSource: circuit.BaseLoad.GetSource(),
	}
}

// reportWorstCase returns nil unless the charger's target depends on a reading.
func (c *chargerView) reportWorstCase() *int32 {
	if c.worstCaseAmps >= c.targetAmps {
		return nil
	}
	return new(int32(c.worstCaseAmps))
}

// findWorstCaseExcess returns by how much the chargers would exceed the rule's cap if all readings ended.
func (s *Snapshot) findWorstCaseExcess(rule *wire.Rule) (excessAmps unit.Amps, overCap []int) {
	// Without readings these sums are the exposure, of which the bounds know more.
	if !s.policy.HasLowReading() {
		return 0, nil
	}
	return s.findExcess(rule, s.layout.SumMaxBaseLoad(), s.worstCaseSums, s.chargerBounds)
}

// allocatePreview is allocate with the worst-case shares.
func (s *Snapshot) allocatePreview(p *planner, limits *policy.Policy) {
	isFast := func(index int) bool { return s.chargers[index].isFast }
	p.allocate(p.allocateWorstCase(limits, s.demands, s.loads, isFast), s.demands, s.loads)
}

// getWorstCaseHold returns what the depot may draw after its low readings end, or 0 without any.
// No other depot may get that current, because its grants would not end with these readings.
func (r *Reconciler) getWorstCaseHold() unit.Amps {
	if !r.policy.HasLowReading() {
		return 0
	}
	return getRootAmps(r.layout, r.layout.SumMaxBaseLoad(), r.authority.GetWorstCaseSums())
}
