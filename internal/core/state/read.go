package state

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

// Page sizes of rule and audit queries.
const (
	DefaultPageSize = 100
	MaxPageSize     = 10_000
)

// Read answers a query from the current state. It is read-only.
func (s *State) Read(read *wire.Read) *wire.ReadResult {
	caller, refusal := s.authenticate(read.TokenId)
	if refusal != nil {
		return &wire.ReadResult{Refusal: refusal}
	}
	var result *wire.ReadResult
	switch query := read.Query.(type) {
	case *wire.Read_RuleId:
		result = s.readRule(caller, query.RuleId)
	case *wire.Read_Rules:
		result = s.readRules(caller, query.Rules)
	case *wire.Read_Topology:
		result = s.readTopology(caller, query.Topology.GetDepotIds())
	case *wire.Read_Audit:
		result = s.readAudit(caller, query.Audit)
	case *wire.Read_ChargerId:
		depot, _, refusal := s.findVisibleCharger(caller, query.ChargerId)
		result = &wire.ReadResult{Refusal: refusal}
		if refusal == nil {
			result.ChargerDepotId = depot.id
		}
	default:
		result = &wire.ReadResult{Refusal: refuse(wire.Refusal_CODE_INVALID, "query", "", "is missing or of an unknown kind")}
	}
	result.Revision, result.TopologyRevision = s.revision, s.topologyRevision
	return result
}

func getPageSize(limit uint32) int {
	if limit == 0 {
		return DefaultPageSize
	}
	return int(min(limit, MaxPageSize))
}

func (s *State) readRule(caller *wire.Token, id string) *wire.ReadResult {
	resolved := s.rules.byID[id].resolve()
	rule := resolved.rule
	if rule == nil || !s.canSeeRule(caller, rule) {
		return &wire.ReadResult{Refusal: refuse(wire.Refusal_CODE_NOT_FOUND, "id", id, "no such rule")}
	}
	result := &wire.ReadResult{Rules: []*wire.Rule{rule}}
	for _, depot := range s.appendActiveDepots(nil, resolved) {
		if s.canAccessDepot(caller, depot.id) {
			result.ActiveDepotIds = append(result.ActiveDepotIds, depot.id)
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
		isMatch := rule.Id > filter.GetAfterId() && strings.HasPrefix(rule.Id, filter.GetIdPrefix()) &&
			(filter.GetTier() == "" || rule.Tier == filter.Tier)
		if !isMatch || !s.canSeeRule(caller, rule) {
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
		depot, index, refusal := s.findVisibleCharger(caller, chargerID)
		if refusal != nil || depotID != "" && depotID != depot.id {
			return slices.Values[[]*wire.Rule](nil), refusal
		}
		return slices.Values(slices.DeleteFunc(s.listDepotRules(depot), func(rule *wire.Rule) bool {
			return !depot.slots[index].isInScope(rule.Scope)
		})), nil
	case depotID != "":
		return slices.Values(s.listDepotRules(s.depots[depotID])), nil
	default:
		return func(yield func(*wire.Rule) bool) {
			s.rules.sortedIDs.Ascend(max(filter.GetAfterId(), filter.GetIdPrefix()), func(id string) bool {
				return strings.HasPrefix(id, filter.GetIdPrefix()) && yield(s.rules.byID[id].encoded.decode())
			})
		}, nil
	}
}

// isInScope decides for a rule that applies to the slot's depot.
func (s *slot) isInScope(scope *wire.Scope) bool {
	return (scope.Charger == "" || scope.Charger == s.charger.Id) &&
		(scope.Circuit == "" || slices.Contains(s.circuitPath, scope.Circuit))
}

// findVisibleCharger is findCharger among the depots that the caller may access.
func (s *State) findVisibleCharger(caller *wire.Token, chargerID string) (*depot, int, *wire.Refusal) {
	depot, index, refusal := s.findCharger(chargerID)
	if refusal == nil && !s.canAccessDepot(caller, depot.id) {
		return nil, 0, refuseUnknownCharger(chargerID)
	}
	return depot, index, refusal
}

// checkDepotAccess checks that the caller may access the depot and that it exists.
func (s *State) checkDepotAccess(caller *wire.Token, depotID string) *wire.Refusal {
	switch {
	case !s.canAccessDepot(caller, depotID):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "depot_id", depotID, "is outside the depots to which token %s is limited", caller.Id)
	case s.getConfig(depotID) == nil:
		return refuse(wire.Refusal_CODE_NOT_FOUND, "depot_id", depotID, "no such depot")
	}
	return nil
}

func (s *State) readTopology(caller *wire.Token, depotIDs []string) *wire.ReadResult {
	depots := s.sortedDepots
	if len(depotIDs) > 0 {
		depots = nil
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(depotIDs))) {
		if refusal := s.checkDepotAccess(caller, id); refusal != nil {
			return &wire.ReadResult{Refusal: refusal}
		}
		depots = append(depots, s.depots[id])
	}
	result := &wire.ReadResult{}
	for _, depot := range depots {
		if !s.canAccessDepot(caller, depot.id) {
			continue
		}
		if depot.config != nil {
			result.Depots = append(result.Depots, depot.config)
		}
		for _, slot := range depot.slots {
			if slot.isDraining {
				result.DrainingChargerIds = append(result.DrainingChargerIds, slot.charger.Id)
			}
		}
	}
	return result
}

func (s *State) readAudit(caller *wire.Token, filter *wire.AuditFilter) *wire.ReadResult {
	beforeNumber := filter.GetBeforeNumber()
	if beforeNumber == 0 {
		beforeNumber = math.MaxUint64
	}
	result := &wire.ReadResult{}
	for entry := range s.audit.listBefore(beforeNumber) {
		isMatch := (filter.GetRuleId() == "" || entry.rule != "" && entry.subjectID == filter.RuleId) &&
			(filter.GetTokenId() == "" || entry.tokenID == filter.TokenId)
		if !isMatch || !s.canSeeAuditEntry(caller, entry) {
			continue
		}
		if len(result.AuditEntries) == getPageSize(filter.GetLimit()) {
			result.Truncated = true
			break
		}
		result.AuditEntries = append(result.AuditEntries, entry.encode())
	}
	return result
}

// canSeeAuditEntry shows a limited token the changes of its rules only.
func (s *State) canSeeAuditEntry(caller *wire.Token, entry *auditEntry) bool {
	return !caller.IsLimited() || entry.rule != "" && s.canSeeRule(caller, entry.rule.decode())
}
