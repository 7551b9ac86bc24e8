package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// findLoosenedRules returns, by id, why each safety or utility rule would allow more current
// after the change, or the same current at other times.
func (s *State) findLoosenedRules(plan *topologyPlan) map[string]string {
	check := &looseningCheck{state: s, guardedRules: s.indexGuardedRules(), reasons: map[string]string{}, successorCounts: map[*depotEdit]int{}}
	for _, edit := range plan.edits {
		if edit.oldConfig != nil {
			check.checkEdit(plan, edit)
		}
	}
	return check.reasons
}

// configView is a config, indexed for the checks of a change. It is nil for an absent depot.
type configView struct {
	config  *wire.Depot
	summary *configSummary
	paths   map[string][]string
	// circuits has the root under "" too, which is the circuit of a depot's scope.
	circuits map[string]*wire.Circuit
}

func newConfigView(config *wire.Depot, paths map[string][]string) *configView {
	if config == nil {
		return nil
	}
	view := &configView{config: config, summary: summarizeConfig(config), paths: paths, circuits: map[string]*wire.Circuit{}}
	for _, circuit := range config.Circuits {
		view.circuits[circuit.Id] = circuit
		if circuit.Parent == "" {
			view.circuits[""] = circuit
		}
	}
	return view
}

func (e *depotEdit) getNewView() *configView {
	if e.newView == nil {
		e.newView = newConfigView(e.newConfig, e.layout.circuitPaths)
	}
	return e.newView
}

// getCircuit returns nil if the depot or the circuit is absent.
func (v *configView) getCircuit(id string) *wire.Circuit {
	if v == nil {
		return nil
	}
	return v.circuits[id]
}

// coversCircuit reports whether a scope that selects the depot includes the circuit's chargers.
func (v *configView) coversCircuit(scope *wire.Scope, circuitID string) bool {
	return scope.Circuit == "" || slices.Contains(v.paths[circuitID], scope.Circuit)
}

// move stands for all chargers that an edit takes from one circuit to another, or
// to other ancestors.
type move struct {
	oldCircuitID, newCircuitID string
	destination                *depotEdit
}

type looseningCheck struct {
	state        *State
	guardedRules scopeIndex
	// reasons has the first reason that was found for each rule id.
	reasons map[string]string
	// successorCounts has the number of depots that list the chargers of an old config.
	successorCounts map[*depotEdit]int
}

// checkRule calls findReason unless the rule needs no protection or has a reason.
func (c *looseningCheck) checkRule(rule *wire.Rule, findReason func() string) {
	if rule.Tier == string(rules.TierOperator) || c.state.clock.hasRuleEnded(rule) || c.reasons[rule.Id] != "" {
		return
	}
	if reason := findReason(); reason != "" {
		c.reasons[rule.Id] = reason
	}
}

func (c *looseningCheck) checkEdit(plan *topologyPlan, edit *depotEdit) {
	before := newConfigView(edit.oldConfig, edit.oldPaths)
	// moves has one charger of each move.
	var moves []*wire.Charger
	isListed, successors := map[move]bool{}, map[*depotEdit]bool{}
	for _, charger := range edit.oldConfig.Chargers {
		destination := plan.findDestination(edit, charger.Id)
		successors[destination] = true
		c.checkChargerRules(charger, edit, destination)
		if destination == nil || edit.keepsPath(charger.Id) {
			continue
		}
		key := move{charger.Circuit, destination.newChargers[charger.Id].Circuit, destination}
		if !isListed[key] {
			isListed[key], moves = true, append(moves, charger)
		}
	}
	delete(successors, nil)
	c.successorCounts[edit] = len(successors)
	for _, rule := range c.state.listSharedRules(c.guardedRules, before.summary) {
		c.checkRule(rule, func() string { return findDepotLoosening(rule, before, edit.getNewView()) })
		c.checkRule(rule, func() string {
			for _, charger := range moves {
				// A move within the depot matters only to the rule of a circuit.
				destination := plan.findDestination(edit, charger.Id)
				if destination == edit && rule.Scope.Circuit == "" {
					continue
				}
				if reason := c.findMoveLoosening(rule, charger, before, edit, destination); reason != "" {
					return reason
				}
			}
			return ""
		})
	}
}

// checkChargerRules checks the rules that name the charger. They follow it to its
// destination, which is nil if it is removed.
func (c *looseningCheck) checkChargerRules(charger *wire.Charger, source, destination *depotEdit) {
	for _, rule := range slices.Collect(c.state.rules.IterateTargetRules(ruleset.GetChargerTarget(charger.Id), ruleset.ClassGuarded)) {
		c.checkRule(rule, func() string {
			switch {
			case destination == nil:
				return "charger " + charger.Id + " is removed"
			case raisesPercentage(rule, charger.MaxAmps, destination.newChargers[charger.Id].MaxAmps):
				return "it is a percentage of the max_amps of charger " + charger.Id + ", which rises"
			}
			return findSiteLoosening(rule, source.oldConfig, destination.newConfig)
		})
	}
}

// findDepotLoosening returns why a rule of a depot or a circuit is looser afterwards, or "".
func findDepotLoosening(rule *wire.Rule, before, after *configView) string {
	depotID := before.config.Id
	switch {
	case after == nil && rule.IsWide():
		return "" // Its chargers drain, or move and are checked for that.
	case after == nil:
		return "depot " + depotID + " is removed"
	case !after.summary.isInScope(rule.Scope) && rule.IsWide():
		return "depot " + depotID + " no longer has its labels"
	case !after.summary.isInScope(rule.Scope):
		return "circuit " + rule.Scope.Circuit + " of depot " + depotID + " is removed"
	}
	return findCapLoosening(rule, before, after)
}

// findMoveLoosening returns why a rule of a depot or a circuit limits a moved charger less, or "".
func (c *looseningCheck) findMoveLoosening(rule *wire.Rule, charger *wire.Charger, before *configView, source, destination *depotEdit) string {
	if !before.coversCircuit(rule.Scope, charger.Circuit) {
		return ""
	}
	after := destination.getNewView()
	if !after.summary.isInScope(rule.Scope) || !after.coversCircuit(rule.Scope, destination.newChargers[charger.Id].Circuit) {
		return "charger " + charger.Id + " leaves its scope"
	}
	isSplit := destination.oldConfig == nil && c.successorCounts[source] > 1
	if isSplit && capsSum(rule) {
		return "depot " + destination.id + " is split from depot " + source.id + ", and each gets the whole cap"
	}
	return findCapLoosening(rule, before, after)
}

// findCapLoosening compares two depots that are both in the rule's scope.
func findCapLoosening(rule *wire.Rule, before, after *configView) string {
	oldCircuit, newCircuit := before.circuits[rule.Scope.Circuit], after.circuits[rule.Scope.Circuit]
	switch {
	case raisesPercentage(rule, oldCircuit.RatingAmps, newCircuit.RatingAmps):
		return "it is a percentage of the rating of circuit " + newCircuit.Id + " of depot " + after.config.Id + ", which is higher"
	case (capsSum(rule) || rule.IsTotal()) && newCircuit.MaxBaseLoadAmps < oldCircuit.MaxBaseLoadAmps:
		return "the max_base_load_amps of circuit " + newCircuit.Id + " of depot " + after.config.Id + " is lower"
	}
	return findSiteLoosening(rule, before.config, after.config)
}

// findSiteLoosening compares the settings of a depot by which rules are interpreted.
func findSiteLoosening(rule *wire.Rule, before, after *wire.Depot) string {
	if rule.Daily != nil && wire.ResolveTimeZone(before.TimeZone) != wire.ResolveTimeZone(after.TimeZone) {
		return "its daily window shifts with the time_zone of depot " + after.Id
	}
	if isInWatts := rule.MaxWatts != nil || rule.TotalMaxWatts != nil; isInWatts && after.ResolveVoltage() < before.ResolveVoltage() {
		return "it is in watts, which allow more current at the lower voltage of depot " + after.Id
	}
	return ""
}

// capsSum reports whether the rule limits the sum over a depot or a circuit.
func capsSum(rule *wire.Rule) bool {
	return rule.MaxAmps != nil || rule.MaxPercent != nil || rule.MaxWatts != nil
}

// raisesPercentage reports whether the rule's cap is higher for newAmps than for oldAmps.
func raisesPercentage(rule *wire.Rule, oldAmps, newAmps int32) bool {
	if rule.MaxPercent == nil {
		return false
	}
	oldCapAmps := oldAmps * *rule.MaxPercent / 100
	isBinding := rule.MaxAmps == nil || oldCapAmps < *rule.MaxAmps
	return isBinding && newAmps**rule.MaxPercent/100 > oldCapAmps
}
