package rulebook

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// findLoosenedRules returns, by id, why each safety or utility rule would allow more current
// after the change, or the same current at other times.
func (b *Book) findLoosenedRules(plan *fleet.TopologyPlan) map[string]string {
	check := &looseningCheck{book: b, guardedRules: b.indexGuardedRules(), reasons: map[string]string{}, successorCounts: map[*fleet.DepotEdit]int{}}
	for _, edit := range plan.Edits {
		if edit.OldConfig != nil {
			check.checkEdit(plan, edit)
		}
	}
	return check.reasons
}

type looseningCheck struct {
	book         *Book
	guardedRules ScopeIndex
	// reasons has the first reason that was found for each rule id.
	reasons map[string]string
	// successorCounts has the number of depots that list the chargers of an old config.
	successorCounts map[*fleet.DepotEdit]int
}

// checkRule calls findReason unless the rule needs no protection or has a reason.
func (c *looseningCheck) checkRule(rule *wire.Rule, findReason func() string) {
	if rule.Tier == string(rules.TierOperator) || c.book.Clock.HasRuleEnded(rule) || c.reasons[rule.Id] != "" {
		return
	}
	if reason := findReason(); reason != "" {
		c.reasons[rule.Id] = reason
	}
}

func (c *looseningCheck) checkEdit(plan *fleet.TopologyPlan, edit *fleet.DepotEdit) {
	before := fleet.NewConfigView(edit.OldConfig, edit.OldPaths)
	// moves has one charger of each move.
	var moves []*wire.Charger
	isListed, successors := map[fleet.Move]bool{}, map[*fleet.DepotEdit]bool{}
	for _, charger := range edit.OldConfig.Chargers {
		destination := plan.FindDestination(edit, charger.Id)
		successors[destination] = true
		c.checkChargerRules(charger, edit, destination)
		if destination == nil || edit.KeepsPath(charger.Id) {
			continue
		}
		key := fleet.Move{OldCircuitID: charger.Circuit, NewCircuitID: destination.NewChargers[charger.Id].Circuit, Destination: destination}
		if !isListed[key] {
			isListed[key], moves = true, append(moves, charger)
		}
	}
	delete(successors, nil)
	c.successorCounts[edit] = len(successors)
	for _, rule := range c.book.listSharedRules(c.guardedRules, before.Summary) {
		c.checkRule(rule, func() string { return findDepotLoosening(rule, before, edit.GetNewView()) })
		c.checkRule(rule, func() string {
			for _, charger := range moves {
				// A move within the depot matters only to the rule of a circuit.
				destination := plan.FindDestination(edit, charger.Id)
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
func (c *looseningCheck) checkChargerRules(charger *wire.Charger, source, destination *fleet.DepotEdit) {
	for _, rule := range slices.Collect(c.book.Set.IterateTargetRules(ruleset.GetChargerTarget(charger.Id), ruleset.ClassGuarded)) {
		c.checkRule(rule, func() string {
			switch {
			case destination == nil:
				return "charger " + charger.Id + " is removed"
			case raisesPercentage(rule, charger.MaxAmps, destination.NewChargers[charger.Id].MaxAmps):
				return "it is a percentage of the max_amps of charger " + charger.Id + ", which rises"
			}
			return findSiteLoosening(rule, source.OldConfig, destination.NewConfig)
		})
	}
}

// findDepotLoosening returns why a rule of a depot or a circuit is looser afterwards, or "".
func findDepotLoosening(rule *wire.Rule, before, after *fleet.ConfigView) string {
	depotID := before.Config.Id
	switch {
	case after == nil && rule.IsWide():
		return "" // Its chargers drain, or move and are checked for that.
	case after == nil:
		return "depot " + depotID + " is removed"
	case !after.Summary.IsInScope(rule.Scope) && rule.IsWide():
		return "depot " + depotID + " no longer has its labels"
	case !after.Summary.IsInScope(rule.Scope):
		return "circuit " + rule.Scope.Circuit + " of depot " + depotID + " is removed"
	}
	return findCapLoosening(rule, before, after)
}

// findMoveLoosening returns why a rule of a depot or a circuit limits a moved charger less, or "".
func (c *looseningCheck) findMoveLoosening(rule *wire.Rule, charger *wire.Charger, before *fleet.ConfigView, source, destination *fleet.DepotEdit) string {
	if !before.CoversCircuit(rule.Scope, charger.Circuit) {
		return ""
	}
	after := destination.GetNewView()
	if !after.Summary.IsInScope(rule.Scope) || !after.CoversCircuit(rule.Scope, destination.NewChargers[charger.Id].Circuit) {
		return "charger " + charger.Id + " leaves its scope"
	}
	isSplit := destination.OldConfig == nil && c.successorCounts[source] > 1
	if isSplit && capsSum(rule) {
		return "depot " + destination.ID + " is split from depot " + source.ID + ", and each gets the whole cap"
	}
	return findCapLoosening(rule, before, after)
}

// findCapLoosening compares two depots that are both in the rule's scope.
func findCapLoosening(rule *wire.Rule, before, after *fleet.ConfigView) string {
	oldCircuit, newCircuit := before.Circuits[rule.Scope.Circuit], after.Circuits[rule.Scope.Circuit]
	switch {
	case raisesPercentage(rule, oldCircuit.RatingAmps, newCircuit.RatingAmps):
		return "it is a percentage of the rating of circuit " + newCircuit.Id + " of depot " + after.Config.Id + ", which is higher"
	case (capsSum(rule) || rule.IsTotal()) && newCircuit.MaxBaseLoadAmps < oldCircuit.MaxBaseLoadAmps:
		return "the max_base_load_amps of circuit " + newCircuit.Id + " of depot " + after.Config.Id + " is lower"
	}
	return findSiteLoosening(rule, before.Config, after.Config)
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
