package rulebook

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// canWriteRule keeps a refusal from telling a token about rules or depots outside its limits.
func (b *Book) canWriteRule(request access.Credential, rule *wire.Rule) bool {
	caller, refusal := b.Access.AuthenticateAt(request, b.Clock.UnixMicros)
	return refusal == nil && b.Access.AuthorizeRule(caller, rule) == nil
}

// ResolvedRule is a rule with the charger that it names. Its zero value is an absent rule.
type ResolvedRule struct {
	Rule *wire.Rule
	// charger is zero unless the rule has a charger scope and the charger is known.
	charger fleet.ChargerLocation
}

// ResolveRule looks up the charger that rule names, if any. rule may be nil.
func (b *Book) ResolveRule(rule *wire.Rule) ResolvedRule {
	return b.resolveRuleNear(rule, nil)
}

func (b *Book) resolveRuleNear(rule *wire.Rule, cursor *packed.Cursor) ResolvedRule {
	resolved := ResolvedRule{Rule: rule}
	if chargerID := rule.GetScope().GetCharger(); chargerID != "" {
		resolved.charger = b.Fleet.Chargers.GetChargerNear(chargerID, cursor)
	}
	return resolved
}

// GetChargerDepotID returns "" unless the rule names a charger that a depot counts.
func (r ResolvedRule) GetChargerDepotID() string {
	if r.charger.CountingDepot == nil {
		return ""
	}
	return r.charger.CountingDepot.ID
}

// AppendTargetDepots appends, in id order, the depots to which a rule applies
// whenever its schedule is active. An absent or dormant rule has none. A charger's
// rules stay with the depot in which it counts until it has drained.
func (b *Book) AppendTargetDepots(depots []*fleet.Depot, resolved ResolvedRule) []*fleet.Depot {
	switch rule := resolved.Rule; {
	case rule == nil:
	case rule.Scope.Charger != "":
		if depot := resolved.charger.CountingDepot; depot != nil && depot.LastSummary != nil {
			depots = append(depots, depot)
		}
	case rule.Scope.Depot != "":
		if depot := b.Fleet.Depots[rule.Scope.Depot]; depot != nil && depot.LastSummary.IsInScope(rule.Scope) {
			depots = append(depots, depot)
		}
	default:
		for _, depot := range b.Fleet.SortedDepots {
			if depot.LastSummary.IsInScope(rule.Scope) {
				depots = append(depots, depot)
			}
		}
	}
	return depots
}

// AppendInformedDepots appends the depots whose own updates carry the rule: it is
// active or scheduled, and not wide. In Version1 they carry all active rules.
func (b *Book) AppendInformedDepots(depots []*fleet.Depot, resolved ResolvedRule) []*fleet.Depot {
	if b.Fleet.IsReplaying(migrate.ActiveRulesInEachDepot) {
		return b.appendActiveDepots(depots, resolved)
	}
	if resolved.Rule == nil || resolved.Rule.IsWide() || b.Clock.HasRuleEnded(resolved.Rule) {
		return depots
	}
	return b.AppendTargetDepots(depots, resolved)
}

// ListDepotRules is the inverse of AppendTargetDepots, in rule id order.
func (b *Book) ListDepotRules(layout *fleet.Layout) []*wire.Rule {
	summary := layout.Depot.LastSummary
	if summary == nil {
		return nil
	}
	list := b.listDepotScopeRules(summary, ruleset.ClassAny)
	for _, slot := range layout.Slots {
		list = slices.AppendSeq(list, b.Set.IterateTargetRules(ruleset.GetChargerTarget(slot.Charger.Id), ruleset.ClassAny))
	}
	return wire.SortRules(b.appendWideRules(list, summary))
}

// listDepotScopeRules returns the rules of a class that name the depot or one of its circuits.
func (b *Book) listDepotScopeRules(summary *fleet.ConfigSummary, class ruleset.Class) []*wire.Rule {
	list := slices.Collect(b.Set.IterateTargetRules(ruleset.GetDepotTarget(summary.ID), class))
	return slices.DeleteFunc(list, func(rule *wire.Rule) bool { return !summary.IsInScope(rule.Scope) })
}

// appendWideRules accepts a nil summary.
func (b *Book) appendWideRules(list []*wire.Rule, summary *fleet.ConfigSummary) []*wire.Rule {
	return append(list, slices.DeleteFunc(b.Set.ListWideRules(), func(rule *wire.Rule) bool { return !summary.IsInScope(rule.Scope) })...)
}

// listSharedRules returns the rules of a depot that do not name a charger and that may
// restrict a change of its topology, in no defined order. guardedRules is from indexGuardedRules.
func (b *Book) listSharedRules(guardedRules ScopeIndex, summary *fleet.ConfigSummary) []*wire.Rule {
	return append(guardedRules.ListRules(summary), b.listDepotScopeRules(summary, ruleset.ClassGuarded)...)
}

// CanSeeRule reports whether rule concerns any depot that the caller may access.
func (b *Book) CanSeeRule(caller *wire.Token, rule *wire.Rule) bool {
	return rule.Scope.Fleet || b.Access.CoversScope(caller, rule.Scope) ||
		slices.ContainsFunc(b.AppendTargetDepots(nil, b.ResolveRule(rule)), func(depot *fleet.Depot) bool {
			return b.Access.CanAccessDepot(caller, depot.ID)
		})
}

// GetUTCOffset returns the present offset of the depot's time zone, in seconds.
func (b *Book) GetUTCOffset(depot *fleet.Depot) int32 {
	if depot.LastSummary == nil {
		return 0
	}
	return b.Clock.OffsetSeconds[depot.LastSummary.TimeZone]
}
