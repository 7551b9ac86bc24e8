package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// searchIntervalPerRule is about twenty times what a search costs for each rule, so
	// that very many rules take little of the depot's time.
	searchIntervalPerRule = 5 * time.Microsecond
	// minBlameDuration leaves out the chargers of an excess that an ordinary round trip ends.
	minBlameDuration = 500 * time.Millisecond
	maxBlamedCount   = 16
)

// watchedRules has the active safety and utility rules of one layout.
type watchedRules struct {
	// own may keep a rule that an operator's has replaced, which spares most changes a lookup.
	own btree.Map[string, watchedRule]
	// wide has those of wideSelection. It is rebuilt only while a cap is pending.
	wide          []watchedRule
	wideSelection policy.WideSelection
	nextSearchAt  unit.Instant
}

type watchedRule struct {
	rule       *wire.Rule
	coverage   policy.Coverage
	sumCapAmps unit.Amps
}

func (r *Reconciler) newWatchedRule(rule *wire.Rule) watchedRule {
	watched := watchedRule{rule: rule, coverage: r.policy.GetCoverage(rule)}
	if circuit := watched.coverage.Circuit; circuit != layout.NoCircuit {
		watched.sumCapAmps = policy.GetSumCap(rule, r.layout.Circuits[circuit].RatingAmps, r.layout.Voltage)
	}
	return watched
}

// watchRules follows Policy.Apply.
func (r *Reconciler) watchRules(put []*wire.Rule, deletedIDs []string) {
	for _, id := range deletedIDs {
		r.watched.own.Delete(id)
	}
	for _, rule := range put {
		if rule.HasCapHistory() {
			r.watched.own.Set(rule.Id, r.newWatchedRule(rule))
		}
	}
}

// measurement is how far a rule is exceeded now. circuit is layout.NoCircuit if the
// cap is that of each charger.
type measurement struct {
	excessAmps, capAmps unit.Amps
	circuit             int
}

// measureExcess agrees with the rule's status.
func (r *Reconciler) measureExcess(watched *watchedRule) measurement {
	counterBounds, chargerBounds := r.authority.GetBounds()
	result := measurement{circuit: layout.NoCircuit}
	if watched.rule.ChargerMaxAmps != nil || watched.coverage.Circuit == layout.NoCircuit {
		for _, index := range watched.coverage.Chargers {
			if capAmps := r.getChargerCap(watched.rule, index); chargerBounds[index] > capAmps {
				result.excessAmps, result.capAmps = result.excessAmps+chargerBounds[index]-capAmps, capAmps
			}
		}
	}
	if circuit := watched.coverage.Circuit; circuit != layout.NoCircuit {
		if amps := getCircuitExcess(r.layout, circuit, r.policy.BaseLoad, counterBounds, watched.sumCapAmps); amps > result.excessAmps {
			result = measurement{amps, watched.sumCapAmps, circuit}
		}
	}
	return result
}

func (r *Reconciler) getChargerCap(rule *wire.Rule, index int) unit.Amps {
	return policy.GetChargerCap(rule, r.layout.Chargers[index].MaxAmps, r.layout.Voltage)
}

// updateExcesses reports whether every excess fits into the next report.
func (r *Reconciler) updateExcesses(now unit.Instant) (isComplete bool) {
	h, w := &r.history, &r.watched
	if len(h.open) == 0 && !r.authority.HasPendingCap() {
		return true
	}
	if r.authority.HasPendingCap() && now < w.nextSearchAt && !h.isNewObservation {
		r.scanAt = min(r.scanAt, w.nextSearchAt)
		return true
	}
	// An end that is dated too early would show an exceeded cap as enforced.
	storeTime := int64(r.authority.GetClock().GetLatestStoreTime(now))
	for position, excess := range h.open {
		h.open[position] = r.continueExcess(excess, storeTime)
	}
	h.open = slices.DeleteFunc(h.open, func(excess *wire.CapExcess) bool { return excess == nil })
	if h.isNewObservation {
		// Without confirmations the owner can only overestimate the store's clock, which
		// would leave a time between the gap and the excess that looks enforced.
		storeTime = int64(h.observedFrom)
		for position, excess := range h.open {
			if excess.IsContinuation {
				continue // Its earlier part, which may be larger, lasts until its start.
			}
			h.open[position] = excess.CloneVT()
			h.open[position].Start = min(excess.Start, storeTime)
		}
	}
	if h.isInterrupted {
		// An excess may end before the late confirmations that close the gap arrive.
		storeTime = int64(h.observedUntil)
	}
	isComplete = !r.authority.HasPendingCap() || r.searchExcesses(now, storeTime)
	if droppedCount := len(h.ended) - maxEndedExcessCount; droppedCount > 0 {
		h.ended, isComplete = slices.Delete(h.ended, 0, droppedCount), false
	}
	return isComplete
}

// searchExcesses opens an excess for each exceeded rule that has none.
func (r *Reconciler) searchExcesses(now unit.Instant, storeTime int64) (isComplete bool) {
	h, w := &r.history, &r.watched
	if !w.wideSelection.IsEqual(r.selection) {
		w.wide, w.wideSelection = w.wide[:0], r.selection
		for _, rule := range r.selection.ListRulesWithHistory() {
			w.wide = append(w.wide, r.newWatchedRule(rule))
		}
	}
	// Below a millisecond the pause would cost more timers than it saves searches.
	w.nextSearchAt = now.Add((time.Duration(w.own.Len()+len(w.wide)) * searchIntervalPerRule).Truncate(time.Millisecond))
	isComplete = true
	visitRule := func(id string, watched watchedRule) bool {
		measured := r.measureExcess(&watched)
		if measured.excessAmps == 0 || !r.policy.GetRule(id).HasCapHistory() {
			return true
		}
		position, isOpen := slices.BinarySearchFunc(h.open, id, func(e *wire.CapExcess, id string) int { return cmp.Compare(e.RuleId, id) })
		if !isOpen && len(h.open) == maxOpenExcessCount {
			isComplete = false
		} else if !isOpen {
			h.open = slices.Insert(h.open, position, r.newExcess(watched.rule, measured, storeTime))
		}
		return isComplete
	}
	w.own.Scan(visitRule)
	for _, watched := range w.wide {
		visitRule(watched.rule.Id, watched)
	}
	return isComplete
}

func (r *Reconciler) newExcess(rule *wire.Rule, measured measurement, storeTime int64) *wire.CapExcess {
	excess := &wire.CapExcess{
		RuleId: rule.Id, FirstVersion: rule.Version, Version: rule.Version, IsSafety: rule.IsSafety(),
		Start: storeTime, ExcessAmps: int32(measured.excessAmps), CapAmps: int32(measured.capAmps),
	}
	if measured.circuit != layout.NoCircuit {
		excess.CircuitId = r.layout.Circuits[measured.circuit].ID
	}
	if rule.MaxWatts != nil {
		excess.Voltage = r.layout.Voltage
	}
	return excess
}

// continueExcess returns what replaces an open excess, or nil if the rule is no longer
// exceeded. An excess goes on through later versions, or a rule that changes often
// would split a long one into many brief ones.
func (r *Reconciler) continueExcess(excess *wire.CapExcess, storeTime int64) *wire.CapExcess {
	var watched watchedRule
	var measured measurement
	if rule := r.policy.GetRule(excess.RuleId); rule.HasCapHistory() && rule.IsSafety() == excess.IsSafety {
		watched = r.newWatchedRule(rule)
		measured = r.measureExcess(&watched)
	}
	if measured.excessAmps == 0 {
		r.history.endExcess(excess, storeTime)
		return nil
	}
	duration := time.Duration(storeTime-excess.Start) * time.Microsecond
	hasNewVersion := watched.rule.Version != excess.Version
	switch {
	case hasNewVersion && duration >= caphistory.MinLastingExcess, measured.excessAmps != unit.Amps(excess.ExcessAmps) && caphistory.IsSplitDue(excess, storeTime):
		r.history.endExcess(excess, storeTime)
		excess = r.newExcess(watched.rule, measured, storeTime)
		excess.IsContinuation = true
		r.blameChargers(excess, &watched, measured)
	case hasNewVersion || measured.excessAmps > unit.Amps(excess.ExcessAmps):
		excess = excess.CloneVT()
		if excess.Version = watched.rule.Version; measured.excessAmps > unit.Amps(excess.ExcessAmps) {
			peak := r.newExcess(watched.rule, measured, storeTime)
			excess.ExcessAmps, excess.CapAmps, excess.CircuitId = peak.ExcessAmps, peak.CapAmps, peak.CircuitId
		}
	case duration >= minBlameDuration && len(excess.Chargers) == 0, r.history.isHeartbeatDue && len(excess.Chargers) > 0:
		excess = excess.CloneVT()
		r.blameChargers(excess, &watched, measured)
	}
	return excess
}

func (h *capHistory) endExcess(excess *wire.CapExcess, storeTime int64) {
	ended := excess.CloneVT()
	ended.End = max(storeTime, ended.Start+1)
	h.ended, h.endedCount = append(h.ended, ended), h.endedCount+1
}

// blameChargers lists the chargers that hold more than the rules leave for them.
func (r *Reconciler) blameChargers(excess *wire.CapExcess, watched *watchedRule, measured measurement) {
	var blamed []*wire.ExcessCharger
	for _, index := range watched.coverage.Chargers {
		allowedAmps := min(r.planner.shares[index], r.targets[index])
		if measured.circuit == layout.NoCircuit {
			allowedAmps = r.getChargerCap(watched.rule, index)
		}
		if amps := r.authority.GetExposureAfterSteps(index); amps > allowedAmps {
			c := &r.chargers[index]
			blamed = append(blamed, &wire.ExcessCharger{
				Id: r.layout.Chargers[index].ID, ExposureAmps: int32(amps), ExcessAmps: int32(amps - allowedAmps),
				IsUnreachable: c.condition == silent || !c.progress.IsConnected,
			})
		}
	}
	slices.SortStableFunc(blamed, func(a, b *wire.ExcessCharger) int { return cmp.Compare(b.ExcessAmps, a.ExcessAmps) })
	excess.Chargers = slices.Clone(blamed[:min(len(blamed), maxBlamedCount)])
	excess.OmittedChargerCount = uint32(len(blamed) - len(excess.Chargers))
}
