package rulebook

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// HasUnknownCharger reports whether the rule names a charger that no depot counts.
func (r ResolvedRule) HasUnknownCharger() bool {
	return r.Rule.GetScope().GetCharger() != "" && r.charger.CountingDepot == nil
}

// Edit is a RuleOperation with its lookups done.
type Edit struct {
	// One of OldRule and NewRule may be absent.
	OldRule, NewRule ResolvedRule
	// oldVersion is 0, or encoded is empty, for the absent one.
	oldVersion uint64
	Encoded    ruleset.Encoded
	// Replaced is a copy of the saved rule if both exist.
	Replaced []byte
	// IsUpdate is set if only effects change, as in most writes. No check reads
	// effects, so OldRule is then NewRule, and the saved rule is not decoded.
	IsUpdate bool
	// DisplacesOldRule is set if OldRule continues under another id; see ruleids.go.
	DisplacesOldRule bool
	// isConditional is set if the operation names the version that it expects.
	isConditional bool
	// These two hold for either rule. They spare a pass over a large batch the cache misses of its rules.
	HasCapHistory, IsWide bool
}

// Resolver has what one goroutine needs to resolve the operations of a batch.
type Resolver struct {
	// Arena has the encoded rules of the edits.
	Arena ruleset.Arena
	// The cursors are nil for a small batch, whose lookups are prefetched.
	RuleCursor, ChargerCursor *packed.Cursor
}

// ResolveOperation gives the operation's rule the next revision as its version.
func (b *Book) ResolveOperation(operation *wire.RuleOperation, r *Resolver) Edit {
	edit := Edit{NewRule: b.resolveRuleNear(operation.Rule, r.ChargerCursor)}
	edit.isConditional = operation.IfVersion != nil || len(operation.Precondition.GetIfMatch().GetVersions()) > 0
	saved := b.Set.GetEncodedNear(operation.Id, r.RuleCursor)
	if rule := operation.Rule; rule != nil {
		rule.Version = *b.Revision + 1
		encoded, identityBytes := r.Arena.Encode(rule)
		edit.Encoded, edit.oldVersion = encoded, ruleset.ReadVersion(saved, encoded[:identityBytes])
		edit.Replaced = r.Arena.Copy(saved)
		// Several labels are encoded in random order, on which the state must not depend.
		edit.IsUpdate = edit.oldVersion != 0 && len(rule.Scope.Labels) <= 1
	}
	if edit.IsUpdate {
		edit.OldRule = edit.NewRule
	} else {
		edit.OldRule = b.resolveRuleNear(ruleset.Decode(saved), r.ChargerCursor)
		edit.oldVersion = edit.OldRule.Rule.GetVersion()
	}
	oldRule, newRule := edit.OldRule.Rule, edit.NewRule.Rule
	edit.HasCapHistory, edit.IsWide = oldRule.HasCapHistory() || newRule.HasCapHistory(), oldRule.IsWide() || newRule.IsWide()
	return edit
}

func (b *Book) checkRuleOperation(token *wire.Token, operation *wire.RuleOperation, edit *Edit) *wire.Refusal {
	oldRule := edit.OldRule.Rule
	if operation.Rule != nil {
		if refusal := b.Access.AuthorizeRule(token, operation.Rule); refusal != nil {
			return refusal
		}
		if refusal := b.checkEffectVersion(operation.Rule); refusal != nil {
			return refusal
		}
		if refusal := b.checkScopeTarget(operation.Rule.Scope, edit.NewRule.charger); refusal != nil {
			return refusal
		}
	}
	if edit.DisplacesOldRule && !b.CanSeeRule(token, oldRule) {
		oldRule = nil // Preconditions agree with the caller's reads, which get 404.
	}
	if oldRule != nil && !edit.DisplacesOldRule && !edit.IsUpdate {
		if refusal := b.Access.AuthorizeRule(token, oldRule); refusal != nil {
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
		return refusals.Newf(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *operation.IfVersion, "rule %s does not exist", operation.Id)
	case operation.IfVersion != nil && oldRule != nil && *operation.IfVersion != edit.oldVersion:
		return refusals.Newf(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *operation.IfVersion,
			"rule %s has version %d", operation.Id, edit.oldVersion)
	case operation.Rule == nil && oldRule == nil:
		return refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "id", operation.Id, "no such rule")
	}
	return nil
}

func (b *Book) checkScopeTarget(scope *wire.Scope, charger fleet.ChargerLocation) *wire.Refusal {
	const code = wire.Refusal_CODE_INVALID
	switch {
	case scope.Charger != "":
		if charger.ConfiguredDepot == nil {
			return refusals.Newf(code, "scope.charger", scope.Charger, "no such charger")
		}
	case scope.Depot != "":
		summary := b.Fleet.GetSummary(scope.Depot)
		if summary == nil {
			return refusals.Newf(code, "scope.depot", scope.Depot, "no such depot")
		}
		if !summary.IsInScope(scope) {
			return refusals.Newf(code, "scope.circuit", scope.Circuit, "depot %s has no such circuit", scope.Depot)
		}
	case !scope.Fleet:
		if !b.Fleet.HasLabeledDepot(scope.Labels) {
			return refusals.Newf(code, "scope.labels", fleet.FormatLabels(scope.Labels), "no depot has these labels")
		}
	}
	return nil
}

// GetSetEdit returns the edit of the rule set.
func (e *Edit) GetSetEdit() ruleset.Edit {
	return ruleset.Edit{Old: e.OldRule.Rule, New: e.NewRule.Rule, Encoded: e.Encoded, KeepsIdentity: e.IsUpdate}
}

// SubtractDepots removes the depots of excluded, which is in id order, from depots.
func SubtractDepots(depots, excluded []*fleet.Depot) []*fleet.Depot {
	return slices.DeleteFunc(depots, func(candidate *fleet.Depot) bool {
		_, isExcluded := slices.BinarySearchFunc(excluded, candidate.ID, func(other *fleet.Depot, id string) int {
			return strings.Compare(other.ID, id)
		})
		return isExcluded
	})
}
