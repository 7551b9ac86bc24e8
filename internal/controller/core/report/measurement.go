package report

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// View is what status, summaries, budget reports and the cap history all judge caps by.
// The reconciler's is live, and a Snapshot has a copy.
type View struct {
	Layout   *layout.Layout
	Policy   *policy.Policy
	Ledger   *ledger.View
	Readings *meter.Readings
	// OutlastingLoads has the most that chargers and base load may draw from the end of a stale reading until that
	// of another meter's. It is nil without a stale reading, and is replaced, never modified.
	OutlastingLoads layout.Counters
	// StaleRises is as in meter.Progress.Rises.
	StaleRises []meter.Rise
}

// Period is the time about which a measurement is.
type Period struct {
	// From is the start of a scheduled cap, or 0 for now.
	From unit.StoreTime
	// since, unless it is unit.DistantFuture, extends now, or a start that has passed, into the recent past.
	since unit.Instant
	// isForHistory counts no more after the readings than the chargers could draw. A stored share that was
	// never granted keeps a cap from being enforced, because a successor may grant it, but exceeds nothing.
	isForHistory bool
	// countsDoubts is as in a ledger.Constraint. Doubts keep a cap from reading enforced, but move no budget.
	countsDoubts bool
}

// PresentPeriod is now, without doubts.
var PresentPeriod = Period{since: unit.DistantFuture}

// NewStatusPeriod takes the start of a scheduled cap, or 0 for now.
func NewStatusPeriod(from unit.StoreTime) Period {
	return Period{From: from, since: unit.DistantFuture, countsDoubts: true}
}

func newHistoryPeriod(since unit.Instant) Period {
	return Period{since: since, isForHistory: true, countsDoubts: true}
}

// MeasureCap returns the excess over one cap. On a metered circuit a cap must hold both beside
// the reading and after its end, because a charger that is cut off cannot be told of that.
func (v *View) MeasureCap(counter int32, capAmps unit.Amps, p Period) ledger.Excess {
	constraint := ledger.Constraint{Counter: counter, From: ledger.Breakpoint{Nominal: p.From}, Amps: capAmps, CountsDoubts: p.countsDoubts}
	excess := v.Ledger.ComputePeakExcess(constraint, p.since)
	baseLoadAmps := v.Ledger.GetBaseLoad(counter)
	// While the reading is valid, the excess beside it is the one that is really possible.
	isStale := baseLoadAmps < v.Policy.BaseLoad.Get(counter)
	if isStale {
		excess = getHigherExcess(excess, v.measureAfterStaleReading(constraint, p))
	}
	if isStale || excess.ChargerAmps == 0 && baseLoadAmps < v.Policy.WorstBaseLoad.Get(counter) {
		constraint.From.IsAfterReadings = true
		switch {
		case p.isForHistory && isStale: // The reading may have ended before a recent cut.
			constraint.PeakSince = new(p.since)
		case p.isForHistory:
			constraint.PeakSince = new(unit.DistantFuture)
		}
		if later := v.Ledger.ComputeExcess(constraint); isStale || later.ChargerAmps > 0 {
			excess = getHigherExcess(excess, later)
		}
	}
	return excess
}

// IsOverCap reports whether the chargers on a counter exceed the lowest of its rating and caps. With max_overload_seconds,
// only what outlasts the leases must fit the rating after the readings.
func (v *View) IsOverCap(counter int32) bool {
	capAmps, _ := v.Policy.GetCaps(counter)
	worstCaseCapAmps := v.Policy.GetWorstCaseCap(counter)
	if v.MeasureCap(counter, worstCaseCapAmps, NewStatusPeriod(0)).ChargerAmps > 0 {
		return true
	}
	return worstCaseCapAmps > capAmps && (v.Ledger.ComputeExcess(ledger.Constraint{Counter: counter, Amps: capAmps, CountsDoubts: true}).ChargerAmps > 0 ||
		v.Ledger.SumFallbackExposures(counter) > policy.SubtractBaseLoad(capAmps, v.Policy.WorstBaseLoad.Get(counter)))
}

// getHigherExcess keeps the chargers' and the confirmed part of both. Otherwise an excess of the
// base load alone would hide one of the chargers, and the cap would pass for enforced.
func getHigherExcess(first, second ledger.Excess) ledger.Excess {
	if second.Amps > first.Amps {
		first, second = second, first
		first.ChargerAmps = max(first.ChargerAmps, second.ChargerAmps)
	}
	first.ConfirmedAmps = max(first.ConfirmedAmps, second.ConfirmedAmps)
	return first
}

// measureAfterStaleReading returns the excess from the end of a stale reading until that of another meter's.
// Limits that fitted the earlier caps without the stale reading no longer end with it, and may exceed a new cap then.
func (v *View) measureAfterStaleReading(c ledger.Constraint, p Period) ledger.Excess {
	var doubtedAmps unit.Amps
	if c.CountsDoubts {
		doubtedAmps = v.Ledger.GetDoubtedAmps(c.Counter)
	}
	measure := func(chargerAmps, baseLoadAmps unit.Amps) ledger.Excess {
		amps := min(chargerAmps+baseLoadAmps, v.OutlastingLoads.Get(c.Counter)) + doubtedAmps - c.Amps
		if amps <= 0 {
			return ledger.Excess{}
		}
		lowered := c
		lowered.Amps -= baseLoadAmps - v.Ledger.GetBaseLoad(c.Counter)
		bound := v.Ledger.ComputeExcess(lowered)
		return ledger.Excess{
			Amps: min(amps, bound.Amps), ChargerAmps: min(amps, chargerAmps+doubtedAmps, bound.ChargerAmps), BaseLoadAmps: baseLoadAmps,
			ConfirmedAmps: max(min(amps-doubtedAmps, bound.ConfirmedAmps), 0),
		}
	}
	excess := measure(v.OutlastingLoads.Get(c.Counter), v.Policy.BaseLoad.Get(c.Counter))
	if isBeforeStart := p.From != 0 && p.since == unit.DistantFuture; !isBeforeStart || excess.Amps == 0 || v.StaleRises == nil {
		return excess
	}
	// A limit outlasts a reading only with steps that fit the scheduled caps without it. Those of
	// earlier grants end with the reading, so they must not withdraw a cap that is secured.
	excess = ledger.Excess{}
	for _, rise := range v.StaleRises {
		var amps unit.Amps
		for index := range v.Layout.IterateChargers(c.Counter) {
			amps += v.Ledger.GetAccount(index).GetExposureFrom(c.From, rise.From)
		}
		excess = getHigherExcess(excess, measure(amps, rise.BaseLoad.Get(c.Counter)))
	}
	return excess
}

// GetHighestLoad returns the lowest cap on a counter for which MeasureCap finds no excess.
func (v *View) GetHighestLoad(counter int32, p Period) unit.Amps {
	amps := v.MeasureCap(counter, 0, p).Amps
	return amps + v.MeasureCap(counter, amps, p).Amps
}

// measurement is how far a rule is exceeded.
type measurement struct {
	// Excess is that of the circuit, or the sum of the chargers' if that is higher and circuit is layout.NoCircuit.
	ledger.Excess
	capAmps unit.Amps
	circuit int
}

// isEstimate reports whether only mere upper bounds exceed the rule, which the history records as a gap.
func (m measurement) isEstimate() bool {
	return m.Amps > 0 && m.ConfirmedAmps == 0
}

func (v *View) measureRule(rule *wire.Rule, p Period) measurement {
	m := measurement{circuit: layout.NoCircuit}
	// The counters of the chargers come first.
	for counter, capAmps := range v.Policy.IterateCaps(rule) {
		excess := v.MeasureCap(counter, capAmps, p)
		chargerAmps, confirmedAmps := max(m.ChargerAmps, excess.ChargerAmps), max(m.ConfirmedAmps, excess.ConfirmedAmps)
		if _, isCharger := v.Layout.FindCounterCharger(counter); isCharger && excess.Amps > 0 {
			chargerAmps, confirmedAmps = m.Amps+excess.Amps, m.ConfirmedAmps+excess.ConfirmedAmps
			m.Amps, m.capAmps = chargerAmps, capAmps
		} else if excess.Amps > m.Amps {
			m = measurement{excess, capAmps, v.Layout.GetCircuit(counter)}
		}
		m.ChargerAmps, m.ConfirmedAmps = chargerAmps, confirmedAmps
	}
	return m
}

// measureHistory is measureRule for the history from since on. The store judges a total, but knows
// of no doubts, so the owner records a gap while they let its depot exceed the budget.
func (v *View) measureHistory(rule *wire.Rule, since unit.Instant) measurement {
	m := v.measureRule(rule, newHistoryPeriod(since))
	if m.Amps > 0 || !rule.IsTotal() || !v.HasDoubtedLoad() {
		return m
	}
	if budget := v.Policy.GetRule(wire.GetBudgetID(rule.Id)); budget != nil {
		m = v.measureRule(budget, newHistoryPeriod(since))
		m.ConfirmedAmps = 0
	}
	return m
}

// HasDoubtedLoad reports whether the depot may draw more than its budget reports count.
func (v *View) HasDoubtedLoad() bool {
	if v.Layout.Root == layout.NoCircuit {
		return false
	}
	for counter := range v.Layout.IterateCounters(v.Layout.Root) {
		if v.Ledger.GetDoubtedAmps(counter) > 0 {
			return true
		}
	}
	return false
}

// listExceedingChargers returns the chargers on the counters where the rule is exceeded.
func (v *View) listExceedingChargers(rule *wire.Rule, p Period) (chargers []int) {
	for counter, capAmps := range v.Policy.IterateCaps(rule) {
		if v.MeasureCap(counter, capAmps, p).ChargerAmps > 0 {
			chargers = slices.AppendSeq(chargers, v.Layout.IterateChargers(counter))
		}
	}
	slices.Sort(chargers)
	return slices.Compact(chargers)
}

// getBaseLoadSource returns the wire.BaseLoadReport.Source of a base load of amps on a circuit.
func (v *View) getBaseLoadSource(circuit int, amps unit.Amps) string {
	reading := v.Readings.Find(circuit)
	isOwnReading := reading != nil && slices.Contains(reading.Amps, int32(amps))
	switch {
	case isOwnReading && reading.State == meter.Valid:
		return "reading"
	case amps == v.Layout.GetHighestPhase(v.Layout.MaxBaseLoad, circuit):
		return "maximum"
	case isOwnReading || reading != nil && slices.Contains(reading.ObservedMaxAmps, int32(amps)):
		return "stale"
	}
	return "reading" // Of the circuits below.
}

// Clone returns a copy that later changes of the depot do not affect.
func (v *View) Clone() View {
	return View{v.Layout, v.Policy.CloneStored(), v.Ledger.Clone(), v.Readings.Clone(), v.OutlastingLoads, v.StaleRises}
}
