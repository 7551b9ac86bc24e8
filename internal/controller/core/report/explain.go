package report

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// These keep a depot's report linear in its size.
const (
	maxBlockersPerCharger = 20
	maxEqualRuleCount     = 8
)

// explainer finds out why chargers have the targets and limits that they have.
type explainer struct {
	*Snapshot
	circuits []*wire.CircuitReport
	// spare is what the vehicles' targets and the other chargers' exposures leave of the caps.
	spare layout.Counters
	// admissionSpare is the same with each charging vehicle at its minimum.
	admissionSpare layout.Counters
	blockers       map[int][]*wire.Blocker // By circuit.
	// steps is nil until explainStep needs it.
	steps *stepExplainer
	// equalShares has the targets without the charging plan. It is nil until explainPlan needs it.
	equalShares []unit.Amps
	// priorityChargers has, by counter, the index of the charging charger with the highest priority. It is nil until findPriorityCharger needs it.
	priorityChargers map[int32]int
}

func (s *Snapshot) newExplainer(circuits []*wire.CircuitReport) *explainer {
	spare, admissionSpare := slices.Clone(s.Policy.Caps), slices.Clone(s.Policy.Caps)
	for index, l := range s.Loads {
		config, amps := &s.Layout.Chargers[index], s.Chargers[index].TargetAmps
		if l.Condition != allocation.Prompt {
			amps = max(amps, l.ExposureAmps)
		} else if s.Demands[index].MaxAmps == 0 && !s.Layout.ReserveStandby {
			continue
		}
		spare.Add(config, -amps)
		if l.Condition != allocation.Silent {
			amps = min(s.Chargers[index].TargetAmps, s.Demands[index].GetLowerAmps(config.MinAmps))
		}
		admissionSpare.Add(config, -amps)
	}
	return &explainer{s, circuits, spare, admissionSpare, map[int][]*wire.Blocker{}, nil, nil, nil}
}

func (e *explainer) findConstraint(index int) *wire.Constraint {
	config, demand, targetAmps := &e.Layout.Chargers[index], &e.Chargers[index].Demand, e.Chargers[index].TargetAmps
	capAmps, vehicleAmps := e.Policy.Chargers[index].CapAmps, demand.GetUpperAmps(config.MinAmps)
	upperAmps, demandLimit := min(capAmps, vehicleAmps), e.Chargers[index].DemandLimit
	switch {
	case config.Draining:
		return &wire.Constraint{Kind: "draining"}
	case e.Loads[index].Condition == allocation.Silent && !e.Chargers[index].IsResponsive && !e.Chargers[index].IsRefusing:
		return &wire.Constraint{Kind: "unresponsive", Amps: int32(e.Loads[index].ExposureAmps)}
	case e.Loads[index].Condition == allocation.Silent && demand.MaxAmps > 0:
		return &wire.Constraint{Kind: "uncontrolled", Amps: int32(e.Loads[index].ExposureAmps)}
	case demandLimit.Kind != "" && targetAmps >= demandLimit.Amps && demandLimit.Amps < min(upperAmps, demand.MaxAmps) && e.findStoppingRule(index) == "":
		return &wire.Constraint{Kind: demandLimit.Kind, Amps: int32(demandLimit.Amps), RemainingMs: demandLimit.Remaining.Milliseconds()}
	case demand.MaxAmps == 0:
		return &wire.Constraint{Kind: "idle", Amps: int32(config.FallbackAmps), RuleId: e.findStoppingRule(index)}
	case e.Chargers[index].IsUnderEarlyLimit && targetAmps < upperAmps:
		return &wire.Constraint{Kind: "incoming_cap", Amps: int32(targetAmps)}
	case e.Chargers[index].SteppedTargetAmps < targetAmps:
		return e.explainStep(index)
	case targetAmps < upperAmps && upperAmps >= demand.GetLowerAmps(config.MinAmps):
		if constraint := e.explainPlan(index); constraint != nil {
			return constraint
		}
		return e.explainCircuit(index)
	case vehicleAmps < capAmps:
		return &wire.Constraint{Kind: "vehicle", Amps: int32(demand.MaxAmps)}
	case capAmps < config.MaxAmps:
		return e.explainCap(index, e.Layout.GetChargerCounter(index), nil)
	default:
		return &wire.Constraint{Kind: "charger", Amps: int32(capAmps)}
	}
}

func (e *explainer) findPendingIncrease(index int) *wire.PendingIncrease {
	switch c := &e.Chargers[index]; {
	case c.SteppedTargetAmps <= e.Ledger.GetAccount(index).GetStandingLimit():
		return nil
	case e.IsUnconfirmed:
		return &wire.PendingIncrease{WaitingFor: "admin"}
	case !c.IsFenced || !c.IsConnected:
		return &wire.PendingIncrease{WaitingFor: "charger"}
	case c.IsWaitingForStore:
		return &wire.PendingIncrease{WaitingFor: "store"}
	}
	circuit := e.Layout.GetCircuit(e.findTightestCounter(index, func(counter int32) unit.Amps { return e.Policy.Caps[counter] - e.Ledger.GetReserved(counter) }))
	blockers, isKnown := e.blockers[circuit]
	if !isKnown {
		blockers = e.findBlockers(e.Layout.Circuits[circuit].Chargers, func(other int) unit.Amps {
			exposureAmps := e.Ledger.GetAccount(other).GetExposure()
			if l := &e.Loads[other]; l.Condition == allocation.Silent {
				return exposureAmps - l.FixedAmps // The targets already leave room for that.
			}
			return exposureAmps - e.Chargers[other].TargetAmps
		})
		blockers = blockers[:min(len(blockers), maxBlockersPerCharger)]
		e.blockers[circuit] = blockers
	}
	return &wire.PendingIncrease{WaitingFor: "cuts", CircuitId: e.Layout.Circuits[circuit].ID, Blockers: blockers}
}

// findStoppingRule returns the id of a rule whose cap is below the charger's minimum, or "". A budget follows demand, and so is none.
func (e *explainer) findStoppingRule(index int) string {
	config := &e.Layout.Chargers[index]
	lowerAmps := max(e.Chargers[index].Demand.GetLowerAmps(config.MinAmps), 1)
	counters := slices.DeleteFunc(slices.Clone(config.AllCounters), func(counter int32) bool { return e.getCap(counter) >= lowerAmps })
	for _, id := range e.listBindingRules(counters) {
		if _, isBudget := wire.ParseBudgetID(id); !isBudget {
			return id
		}
	}
	return ""
}

func (e *explainer) getCap(counter int32) unit.Amps {
	capAmps, _ := e.Policy.GetCaps(counter)
	return capAmps
}

// listBindingRules returns the rules that set the counters' caps, each once, by tier and then in the order of counters.
func (e *explainer) listBindingRules(counters []int32) (ids []string) {
	for _, counter := range counters {
		for _, id := range e.Policy.ListBindingRules(counter, 1+maxEqualRuleCount) {
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	slices.SortStableFunc(ids, func(a, b string) int { return cmp.Compare(e.getTierRank(a), e.getTierRank(b)) })
	return ids
}

// getTierRank is lowest for the highest tier.
func (e *explainer) getTierRank(ruleID string) int {
	switch rule := e.Policy.GetRule(ruleID); {
	case rule.IsSafety():
		return 0
	case rule.GetTier() == string(rules.TierUtility):
		return 1
	}
	return 2
}

// explainCircuit returns the constraint of a charger whose circuits leave it less than it could take.
func (e *explainer) explainCircuit(index int) *wire.Constraint {
	// Vehicles are admitted before the rest is shared, so a circuit that is full only of those shares pauses none.
	if c, config := &e.Chargers[index], &e.Layout.Chargers[index]; c.TargetAmps == 0 {
		admits := func(counter int32) bool { return e.admissionSpare[counter] >= c.Demand.GetLowerAmps(config.MinAmps) }
		if counter := e.findTightestCounter(index, e.admissionSpare.Get); !admits(counter) {
			return e.explainCap(index, counter, slices.DeleteFunc(slices.Clone(config.Counters), admits))
		}
	}
	counter := e.findTightestCounter(index, e.spare.Get)
	if c := &e.Chargers[index]; !e.IsFast[index] && c.TargetAmps == c.WorstCaseAmps && e.spare[counter] > 0 && e.Policy.ExceedsWorstCase() {
		return &wire.Constraint{Kind: "worst_case", Amps: int32(c.WorstCaseAmps)}
	}
	isLooser := func(other int32) bool { return e.spare[other] > max(e.spare[counter], 0) }
	return e.explainCap(index, counter, slices.DeleteFunc(slices.Clone(e.Layout.Chargers[index].Counters), isLooser))
}

// explainCap names the cap on counter, unless a higher tier has one that leaves the charger no more. Lifting
// the named rule alone would not help then, or while one of fullCounters has a rule, so those are listed too.
func (e *explainer) explainCap(index int, counter int32, fullCounters []int32) *wire.Constraint {
	if e.Policy.IsOverloadBinding(counter) {
		return &wire.Constraint{Kind: "overload", Amps: int32(e.Policy.Caps[counter]), CircuitId: e.Layout.Circuits[e.Layout.GetCircuit(counter)].ID}
	}
	config := &e.Layout.Chargers[index]
	equalAmps := max(e.getCap(counter), e.Chargers[index].Demand.GetLowerAmps(config.MinAmps)-1)
	equalCounters := slices.DeleteFunc(slices.Clone(config.AllCounters), func(other int32) bool {
		if _, isCharger := e.Layout.FindCounterCharger(other); isCharger {
			return other != counter && e.getCap(other) > e.Chargers[index].TargetAmps
		}
		// A circuit below the binding one may have a lower cap and yet not be full.
		return e.getCap(other) > equalAmps || fullCounters != nil && !slices.Contains(fullCounters, other)
	})
	if own := e.Policy.ListBindingRules(counter, 1); len(own) > 0 {
		rank := e.getTierRank(own[0])
		for _, other := range equalCounters {
			if ids := e.Policy.ListBindingRules(other, 1); len(ids) > 0 && e.getTierRank(ids[0]) < rank {
				counter, rank = other, e.getTierRank(ids[0])
			}
		}
	}
	constraint := &wire.Constraint{Kind: "charger_rule", Amps: int32(e.getCap(counter))}
	if counter == e.Layout.GetChargerCounter(index) {
		constraint.RuleId = e.Policy.ListBindingRules(counter, 1)[0]
	} else {
		circuit := e.circuits[e.Layout.GetCircuit(counter)]
		constraint.Kind, constraint.CircuitId, constraint.RuleId, constraint.CapScope = "circuit", circuit.Id, circuit.CapRuleId, circuit.CapScope
		constraint.PriorityChargerId = e.findPriorityCharger(index, counter)
		constraint.BaseLoadAmps, constraint.BaseLoadSource = int32(e.Policy.BaseLoad[counter]), circuit.BaseLoad.GetSource()
	}
	for _, id := range e.listBindingRules(slices.Concat(equalCounters, fullCounters)) {
		if id, _ = wire.ParseBudgetID(id); id != constraint.RuleId && len(constraint.EqualRuleIds) < maxEqualRuleCount {
			constraint.EqualRuleIds = append(constraint.EqualRuleIds, id)
		}
	}
	return constraint
}

// findPriorityCharger returns the id of the charging charger on counter with the highest priority, or "" unless that is above the charger at index.
func (e *explainer) findPriorityCharger(index int, counter int32) string {
	getPriority := func(index int) int32 { return e.Policy.Chargers[index].Priority }
	if e.priorityChargers == nil {
		e.priorityChargers = map[int32]int{}
		for other := range e.Layout.Chargers {
			if e.Chargers[other].TargetAmps == 0 || e.Demands[other].MaxAmps == 0 {
				continue
			}
			for _, own := range e.Layout.Chargers[other].AllCounters {
				if highest, exists := e.priorityChargers[own]; !exists || getPriority(other) > getPriority(highest) {
					e.priorityChargers[own] = other
				}
			}
		}
	}
	if highest, exists := e.priorityChargers[counter]; exists && getPriority(highest) > getPriority(index) {
		return e.Layout.Chargers[highest].ID
	}
	return ""
}

// findTightestCounter returns the counter above the charger with the least free current, and the innermost of those.
func (e *explainer) findTightestCounter(index int, getFreeAmps func(counter int32) unit.Amps) int32 {
	return slices.MinFunc(e.Layout.Chargers[index].Counters, func(a, b int32) int { return cmp.Compare(getFreeAmps(a), getFreeAmps(b)) })
}
