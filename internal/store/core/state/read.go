package state

import (
	"iter"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Page sizes of rule and audit queries.
const (
	DefaultPageSize = 100
	MaxPageSize     = 10_000
)

// Answer is the result of a read, with the topology in it still encoded.
type Answer struct {
	result  *wire.ReadResult
	layouts []fleet.EncodedLayout
}

// Decode may run concurrently with any method of the State, so that a large
// topology delays no write. Call it once.
func (a Answer) Decode() *wire.ReadResult {
	for _, layout := range a.layouts {
		stored := layout.Decode()
		if stored.Config != nil {
			a.result.Depots = append(a.result.Depots, stored.Config)
		}
		for _, draining := range stored.Draining {
			if !draining.IsForeign {
				a.result.DrainingChargerIds = append(a.result.DrainingChargerIds, draining.Charger.Id)
			}
		}
	}
	return a.result
}

// Read answers a query from the current state. It is read-only.
func (s *State) Read(read *wire.Read) Answer {
	caller, refusal := s.authenticate(read)
	if refusal != nil {
		return Answer{result: &wire.ReadResult{Refusal: refusal}}
	}
	var result *wire.ReadResult
	var layouts []fleet.EncodedLayout
	switch query := read.Query.(type) {
	case *wire.Read_RuleId:
		result = s.readRule(caller, query.RuleId)
	case *wire.Read_Rules:
		result = s.readRules(caller, query.Rules)
	case *wire.Read_Topology:
		layouts, refusal = s.readLayouts(caller, query.Topology.GetDepotIds())
		result = &wire.ReadResult{Refusal: refusal}
	case *wire.Read_Devices:
		result = s.readDevices(caller, query.Devices)
	case *wire.Read_Audit, *wire.Read_CapHistory, *wire.Read_Shortfalls:
		result = s.readQueuedFacts(caller, read)
	case *wire.Read_Planning:
		result = s.readPlanningItems(caller, query.Planning)
	case *wire.Read_TagKey:
		result = &wire.ReadResult{TagKey: s.planning.GetTagKey()}
	case *wire.Read_Recovery:
		result = s.readRecovery(caller)
	case *wire.Read_ChargerId:
		depot, refusal := s.findChargerDepot(caller, query.ChargerId)
		result = &wire.ReadResult{Refusal: refusal}
		if refusal == nil {
			result.ChargerDepotId = depot.ID
		}
	default:
		result = &wire.ReadResult{Refusal: refusals.Newf(wire.Refusal_CODE_INVALID, "query", "", "is missing or of an unknown kind")}
	}
	result.Revision, result.TopologyRevision = s.revision, s.fleet.TopologyRevision
	return Answer{result, layouts}
}

func getPageSize(limit uint32) int {
	if limit == 0 {
		return DefaultPageSize
	}
	return int(min(limit, MaxPageSize))
}

func (s *State) readRule(caller *wire.Token, id string) *wire.ReadResult {
	resolved := s.rules.ResolveRule(s.rules.Set.GetRule(id))
	rule := resolved.Rule
	if rule == nil || !s.rules.CanSeeRule(caller, rule) {
		return &wire.ReadResult{Refusal: refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "id", id, "no such rule")}
	}
	result := &wire.ReadResult{Rules: []*wire.Rule{rule}, Total: s.totals.ReadTotal(caller, id)}
	for _, depot := range s.rules.AppendTargetDepots(nil, resolved) {
		switch phase := s.rules.Clock.GetRulePhase(rule, depot); {
		case !s.access.CanAccessDepot(caller, depot.ID):
		case phase == rulebook.PhaseActive:
			result.ActiveDepotIds = append(result.ActiveDepotIds, depot.ID)
		case phase == rulebook.PhaseScheduled:
			result.ScheduledDepotIds = append(result.ScheduledDepotIds, depot.ID)
		}
	}
	return result
}

func (s *State) readRules(caller *wire.Token, filter *wire.RuleFilter) *wire.ReadResult {
	candidates, refusal := s.listCandidateRules(caller, filter)
	if refusal != nil {
		return &wire.ReadResult{Refusal: refusal}
	}
	result := &wire.ReadResult{}
	for rule := range candidates {
		if s.isQueryCanceled() {
			break
		}
		isMatch := rule.Id > filter.GetAfterId() && strings.HasPrefix(rule.Id, filter.GetIdPrefix()) &&
			(filter.GetTier() == "" || rule.Tier == filter.Tier)
		if !isMatch || !s.rules.CanSeeRule(caller, rule) {
			continue
		}
		if len(result.Rules) == getPageSize(filter.GetLimit()) {
			result.Truncated = true
			break
		}
		result.Rules = append(result.Rules, rule)
	}
	return result
}

// listCandidateRules applies the filter's depot and charger, and yields in id order.
func (s *State) listCandidateRules(caller *wire.Token, filter *wire.RuleFilter) (iter.Seq[*wire.Rule], *wire.Refusal) {
	depotID, chargerID := filter.GetDepotId(), filter.GetChargerId()
	if depotID != "" {
		if refusal := s.checkDepotAccess(caller, depotID); refusal != nil {
			return nil, refusal
		}
	}
	switch {
	case chargerID != "":
		depot, refusal := s.findChargerDepot(caller, chargerID)
		if refusal != nil || depotID != "" && depotID != depot.ID {
			return slices.Values[[]*wire.Rule](nil), refusal
		}
		layout := depot.DecodeLayout()
		index := layout.FindSlot(chargerID)
		return slices.Values(slices.DeleteFunc(s.rules.ListDepotRules(layout), func(rule *wire.Rule) bool {
			return !layout.Slots[index].IsInScope(rule.Scope)
		})), nil
	case depotID != "":
		return slices.Values(s.rules.ListDepotRules(s.fleet.Depots[depotID].DecodeLayout())), nil
	default:
		return func(yield func(*wire.Rule) bool) {
			for _, data := range s.rules.Set.Ascend(max(filter.GetAfterId(), filter.GetIdPrefix())) {
				if rule := ruleset.Decode(data); !strings.HasPrefix(rule.Id, filter.GetIdPrefix()) || !yield(rule) {
					return
				}
			}
		}, nil
	}
}

// findChargerDepot returns the depot in which a charger counts, if the caller may access it.
func (s *State) findChargerDepot(caller *wire.Token, chargerID string) (*fleet.Depot, *wire.Refusal) {
	depot := s.fleet.Chargers.GetCharger(chargerID).CountingDepot
	if depot == nil || !s.access.CanAccessDepot(caller, depot.ID) {
		return nil, fleet.RefuseUnknownCharger(chargerID)
	}
	return depot, nil
}

// checkDepotAccess checks that the caller may access the depot and that it exists.
func (s *State) checkDepotAccess(caller *wire.Token, depotID string) *wire.Refusal {
	switch {
	case !s.access.CanAccessDepot(caller, depotID):
		return refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "depot_id", depotID, "is outside the depots to which token %s is limited", caller.Id)
	case s.fleet.GetSummary(depotID) == nil:
		return refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "depot_id", depotID, "no such depot")
	}
	return nil
}

func (s *State) readLayouts(caller *wire.Token, depotIDs []string) (layouts []fleet.EncodedLayout, refusal *wire.Refusal) {
	depots := s.fleet.SortedDepots
	if len(depotIDs) > 0 {
		depots = nil
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(depotIDs))) {
		if refusal := s.checkDepotAccess(caller, id); refusal != nil {
			return nil, refusal
		}
		depots = append(depots, s.fleet.Depots[id])
	}
	for _, depot := range depots {
		if s.access.CanAccessDepot(caller, depot.ID) {
			layouts = append(layouts, depot.Layout)
		}
	}
	return layouts, nil
}
