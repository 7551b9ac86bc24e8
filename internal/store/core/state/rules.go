package state

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// ruleEdit is a RuleOperation with its lookups done.
type ruleEdit struct {
	// One of oldRule and newRule may be absent.
	oldRule, newRule resolvedRule
	// oldVersion is 0, or encoded is empty, for the absent one.
	oldVersion uint64
	encoded    ruleset.Encoded
	// replaced is a copy of the saved rule if both exist.
	replaced []byte
	// isUpdate is set if only effects change, as in most writes. No check reads
	// effects, so oldRule is then newRule, and the saved rule is not decoded.
	isUpdate bool
	// displacesOldRule is set if oldRule continues under another id; see ruleids.go.
	displacesOldRule bool
	// isConditional is set if the operation names the version that it expects.
	isConditional bool
	// These two hold for either rule. They spare a pass over a large batch the cache misses of its rules.
	hasCapHistory, isWide bool
}

// resolver has what one goroutine needs to resolve the operations of a batch.
type resolver struct {
	// arena has the encoded rules of the edits.
	arena ruleset.Arena
	// The cursors are nil for a small batch, whose lookups are prefetched.
	ruleCursor, chargerCursor *packed.Cursor
}

// resolveOperation gives the operation's rule the next revision as its version.
func (s *State) resolveOperation(operation *wire.RuleOperation, r *resolver) ruleEdit {
	edit := ruleEdit{newRule: s.resolveRuleNear(operation.Rule, r.chargerCursor)}
	edit.isConditional = operation.IfVersion != nil || len(operation.Precondition.GetIfMatch().GetVersions()) > 0
	saved := s.rules.GetEncodedNear(operation.Id, r.ruleCursor)
	if rule := operation.Rule; rule != nil {
		rule.Version = s.revision + 1
		encoded, identityBytes := r.arena.Encode(rule)
		edit.encoded, edit.oldVersion = encoded, ruleset.ReadVersion(saved, encoded[:identityBytes])
		edit.replaced = r.arena.Copy(saved)
		// Several labels are encoded in random order, on which the state must not depend.
		edit.isUpdate = edit.oldVersion != 0 && len(rule.Scope.Labels) <= 1
	}
	if edit.isUpdate {
		edit.oldRule = edit.newRule
	} else {
		edit.oldRule = s.resolveRuleNear(ruleset.Decode(saved), r.chargerCursor)
		edit.oldVersion = edit.oldRule.rule.GetVersion()
	}
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	edit.hasCapHistory, edit.isWide = oldRule.HasCapHistory() || newRule.HasCapHistory(), oldRule.IsWide() || newRule.IsWide()
	return edit
}

func (s *State) checkRuleOperation(token *wire.Token, operation *wire.RuleOperation, edit *ruleEdit) *wire.Refusal {
	oldRule := edit.oldRule.rule
	if operation.Rule != nil {
		if refusal := s.authorizeRule(token, operation.Rule); refusal != nil {
			return refusal
		}
		if refusal := s.checkEffectVersion(operation.Rule); refusal != nil {
			return refusal
		}
		if refusal := s.checkScopeTarget(operation.Rule.Scope, edit.newRule.charger); refusal != nil {
			return refusal
		}
	}
	if edit.displacesOldRule && !s.canSeeRule(token, oldRule) {
		oldRule = nil // Preconditions agree with the caller's reads, which get 404.
	}
	if oldRule != nil && !edit.displacesOldRule && !edit.isUpdate {
		if refusal := s.authorizeRule(token, oldRule); refusal != nil {
			refusal.Message += ", so it cannot change existing rule " + oldRule.Id
			return refusal
		}
	}
	if operation.Precondition != nil {
		if refusal := operation.Precondition.Check("rule "+operation.Id, oldRule != nil, edit.oldVersion); refusal != nil {
			return refusal
		}
	}
	switch {
	case operation.IfVersion != nil && oldRule == nil && *operation.IfVersion != 0:
		return refuse(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *operation.IfVersion, "rule %s does not exist", operation.Id)
	case operation.IfVersion != nil && oldRule != nil && *operation.IfVersion != edit.oldVersion:
		return refuse(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *operation.IfVersion,
			"rule %s has version %d", operation.Id, edit.oldVersion)
	case operation.Rule == nil && oldRule == nil:
		return refuse(wire.Refusal_CODE_NOT_FOUND, "id", operation.Id, "no such rule")
	}
	return nil
}

func (s *State) checkScopeTarget(scope *wire.Scope, charger chargerLocation) *wire.Refusal {
	const code = wire.Refusal_CODE_INVALID
	switch {
	case scope.Charger != "":
		if charger.configuredDepot == nil {
			return refuse(code, "scope.charger", scope.Charger, "no such charger")
		}
	case scope.Depot != "":
		summary := s.getSummary(scope.Depot)
		if summary == nil {
			return refuse(code, "scope.depot", scope.Depot, "no such depot")
		}
		if !summary.isInScope(scope) {
			return refuse(code, "scope.circuit", scope.Circuit, "depot %s has no such circuit", scope.Depot)
		}
	case !scope.Fleet:
		if !s.hasLabeledDepot(scope.Labels) {
			return refuse(code, "scope.labels", formatLabels(scope.Labels), "no depot has these labels")
		}
	}
	return nil
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for key, value := range labels {
		pairs = append(pairs, key+"="+value)
	}
	slices.Sort(pairs)
	return strings.Join(pairs, ",")
}

func (s *State) applyRuleEdit(edit *ruleEdit) {
	s.publishRuleEdit(edit)
	s.rules.Apply(edit.getSetEdit())
}

func (e *ruleEdit) getSetEdit() ruleset.Edit {
	return ruleset.Edit{Old: e.oldRule.rule, New: e.newRule.rule, Encoded: e.encoded, KeepsIdentity: e.isUpdate}
}

// publishRuleEdit records the change for each depot in which either rule is active or scheduled. It does not use s.rules.
func (s *State) publishRuleEdit(edit *ruleEdit) {
	oldRule, newRule := edit.oldRule, edit.newRule
	if edit.isWide {
		s.recordWideEdit(oldRule.rule, newRule.rule)
	}
	var oldBuffer, newBuffer [1]*depot
	newDepots := s.appendInformedDepots(newBuffer[:0], newRule)
	if !edit.isUpdate {
		for _, depot := range subtractDepots(s.appendInformedDepots(oldBuffer[:0], oldRule), newDepots) {
			s.addRuleToUpdate(s.recordRuleChange(depot), oldRule.rule, phaseAbsent)
		}
	}
	for _, depot := range newDepots {
		s.addRuleToUpdate(s.recordRuleChange(depot), newRule.rule, s.clock.getRulePhase(newRule.rule, depot))
	}
	if !edit.isUpdate && newRule.rule != nil {
		s.absentRules.RecordCreation(newRule.rule.Id, s.revision)
	}
}

// subtractDepots removes the depots of excluded, which is in id order, from depots.
func subtractDepots(depots, excluded []*depot) []*depot {
	return slices.DeleteFunc(depots, func(candidate *depot) bool {
		_, isExcluded := slices.BinarySearchFunc(excluded, candidate.id, func(other *depot, id string) int {
			return strings.Compare(other.id, id)
		})
		return isExcluded
	})
}
