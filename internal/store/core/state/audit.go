package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// The values of AuditEntry.action.
const (
	actionPutRule        = "put_rule"
	actionDeleteRule     = "delete_rule"
	actionExpireRule     = "expire_rule"
	actionPutDepot       = "put_depot"
	actionDeleteDepot    = "delete_depot"
	actionRetireCharger  = "retire_charger"
	actionIsolateCharger = "isolate_charger"
	actionCreateToken    = "create_token"
	actionRevokeToken    = "revoke_token"
	actionRestore        = "restore"
)

// recordAudit records a change of the current revision, of anything but a rule or a depot.
func (s *State) recordAudit(tokenID, action, subjectID string) {
	s.appendAuditEntry(wire.AuditTierAdmin, &wire.AuditEntry{TokenId: tokenID, Action: action, SubjectId: subjectID})
}

// recordDepotAudit records a change of a depot. A nil config is an absent depot.
func (s *State) recordDepotAudit(tokenID, depotID string, oldConfig, newConfig *wire.Depot) {
	entry := &wire.AuditEntry{TokenId: tokenID, Action: actionPutDepot, SubjectId: depotID}
	if newConfig == nil {
		entry.Action = actionDeleteDepot
	}
	if !s.isReplaying(migrate.AuditWithoutPreviousValues) {
		audit.SetDepotChange(entry, oldConfig, newConfig)
	}
	s.appendAuditEntry(wire.AuditTierAdmin, entry)
}

// recordRuleAudit records the new rule and the one that it replaces, or else the
// deleted one. It changes only trail, and reads no rule but those in edit.
func (s *State) recordRuleAudit(trail *audit.Trail, tokenID, action string, edit *ruleEdit) {
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	entry := wire.AuditEntry{TokenId: tokenID, Action: action, SubjectId: newRule.GetId()}
	rule := edit.encoded
	var previous []byte
	switch {
	case newRule == nil:
		entry.SubjectId = oldRule.Id
		rule, _ = ruleset.Encode(oldRule)
	case oldRule != nil && !s.isReplaying(migrate.AuditWithoutPreviousValues):
		previous = edit.replaced
	}
	if !s.isReplaying(migrate.ChargerRulesWithoutDepot) {
		entry.RuleDepotId = edit.oldRule.getChargerDepotID()
		if newRule != nil {
			entry.RuleDepotId, entry.PreviousRuleDepotId = edit.newRule.getChargerDepotID(), entry.RuleDepotId
		}
	}
	entry.HasUnknownCharger = !s.isReplaying(migrate.HistoryInState) && (edit.oldRule.hasUnknownCharger() || edit.newRule.hasUnknownCharger())
	entry.Version, entry.UnixMicros = s.revision, s.clock.unixMicros
	trail.Append(s.clusterVersion, wire.GetAuditTier(oldRule, newRule), &entry, string(rule), previous)
}

func (r resolvedRule) hasUnknownCharger() bool {
	return r.rule.GetScope().GetCharger() != "" && r.charger.countingDepot == nil
}

func (s *State) appendAuditEntry(tier string, entry *wire.AuditEntry) {
	entry.Version, entry.UnixMicros = s.revision, s.clock.unixMicros
	s.audit.Append(s.clusterVersion, tier, entry, "", nil)
}

// encodeAuditEntry gives an entry of a snapshot the encoding that it had, and takes ownership of it.
func encodeAuditEntry(entry *wire.AuditEntry) []byte {
	rule, previousRule := entry.Rule, entry.PreviousRule
	entry.Rule, entry.PreviousRule = nil, nil
	data := appendMessage(nil, entry)
	appendRule := func(field protowire.Number, rule *wire.Rule) {
		if rule != nil {
			encoded, _ := ruleset.Encode(rule)
			data = append(appendFieldHeader(data, field, len(encoded)), encoded...)
		}
	}
	appendRule(audit.RuleField, rule)
	appendRule(audit.PreviousRuleField, previousRule)
	return data
}
