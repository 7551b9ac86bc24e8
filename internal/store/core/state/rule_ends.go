package state

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// These bound one result of ListRuleEnds, and so the time for which it holds the state.
const maxRuleEndCount, maxCoveredDepotCount = 256, 4096

// ListRuleEnds returns events for the tier's ended rules that follow after, or nil if the position stays. It is read-only.
func (s *State) ListRuleEnds(tier string, after *wire.RuleEndPosition) *wire.RuleEnds {
	// A clock that was ahead has been corrected, so its rules end again. A smaller difference is this member's lag.
	if present := s.rules.Clock.GetEarliest(); after.UnixMicros > present+maxClockStep.Microseconds() {
		gap := &wire.DepotEvent{
			Kind: wire.DepotEvent_KIND_GAP, UnixMicros: present, Rule: &wire.Rule{Scope: &wire.Scope{Fleet: true}}, // Every filter and token selects that scope.
			Text: "the store's clock has been set back, so expired " + tier + " rules may be active again",
		}
		return &wire.RuleEnds{Tier: tier, Events: []*wire.DepotEvent{gap}, Position: &wire.RuleEndPosition{UnixMicros: present}}
	}
	ends, coveredCount := &wire.RuleEnds{Tier: tier}, 0
	for _, position := range s.rules.Set.ListEnded(ruleset.GetTierIndex(tier), after, maxRuleEndCount) {
		event := s.describeRuleEnd(s.rules.Set.GetRule(position.RuleId))
		ends.Events, ends.Position = append(ends.Events, event), position
		if coveredCount += len(event.CoveredDepots); coveredCount >= maxCoveredDepotCount {
			break
		}
	}
	if ends.Position == nil {
		return nil
	}
	return ends
}

func (s *State) describeRuleEnd(rule *wire.Rule) *wire.DepotEvent {
	resolved := s.rules.ResolveRule(rule)
	event := &wire.DepotEvent{
		Kind: wire.DepotEvent_KIND_RULE_END, RuleId: rule.Id, Instance: rule.Version, UnixMicros: *rule.EndUnixMicros, Rule: rule,
		DepotId: cmp.Or(rule.Scope.Depot, resolved.GetChargerDepotID()),
	}
	if depot := s.fleet.Depots[event.DepotId]; depot != nil && depot.LastSummary != nil {
		event.Labels = depot.LastSummary.Labels
	}
	if len(rule.Scope.Labels) > 0 {
		for _, depot := range s.rules.AppendTargetDepots(nil, resolved) {
			event.CoveredDepots = append(event.CoveredDepots, &wire.CoveredDepot{Id: depot.ID, Labels: depot.LastSummary.Labels})
		}
	}
	return event
}
