package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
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

// GetLatestAuditNumber returns that of the last entry of the audit trail.
func (s *State) GetLatestAuditNumber() uint64 {
	return s.history.getTrail().LatestNumber
}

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
func (h historyStamp) recordRuleAudit(trail *audit.Trail, tokenID, action string, edit *rulebook.Edit) {
	oldRule, newRule := edit.OldRule.Rule, edit.NewRule.Rule
	entry := wire.AuditEntry{TokenId: tokenID, Action: action, SubjectId: newRule.GetId()}
	rule := edit.Encoded
	var previous []byte
	switch {
	case newRule == nil:
		entry.SubjectId = oldRule.Id
		rule, _ = ruleset.Encode(oldRule)
	case oldRule != nil && !migrate.AuditWithoutPreviousValues.AppliesTo(h.clusterVersion):
		previous = edit.Replaced
	}
	if !migrate.ChargerRulesWithoutDepot.AppliesTo(h.clusterVersion) {
		entry.RuleDepotId = edit.OldRule.GetChargerDepotID()
		if newRule != nil {
			entry.RuleDepotId, entry.PreviousRuleDepotId = edit.NewRule.GetChargerDepotID(), entry.RuleDepotId
		}
	}
	entry.HasUnknownCharger = !migrate.HistoryInState.AppliesTo(h.clusterVersion) && (edit.OldRule.HasUnknownCharger() || edit.NewRule.HasUnknownCharger())
	entry.Version, entry.UnixMicros = h.revision, h.unixMicros
	trail.Append(h.clusterVersion, wire.GetAuditTier(oldRule, newRule), &entry, string(rule), previous)
}

func getRuleAction(edit *rulebook.Edit) string {
	if edit.NewRule.Rule == nil {
		return actionDeleteRule
	}
	return actionPutRule
}

func (s *State) appendAuditEntry(tier string, entry *wire.AuditEntry) {
	entry.Version, entry.UnixMicros = s.revision, s.rules.Clock.UnixMicros
	s.history.getTrail().Append(s.fleet.ClusterVersion, tier, entry, "", nil)
}

// encodeAuditEntry gives an entry of a snapshot the encoding that it had, and takes ownership of it.
func encodeAuditEntry(entry *wire.AuditEntry) []byte {
	rule, previousRule := entry.Rule, entry.PreviousRule
	entry.Rule, entry.PreviousRule = nil, nil
	data := facts.AppendMessage(nil, entry)
	appendRule := func(field protowire.Number, rule *wire.Rule) {
		if rule != nil {
			encoded, _ := ruleset.Encode(rule)
			data = append(facts.AppendFieldHeader(data, field, len(encoded)), encoded...)
		}
	}
	appendRule(audit.RuleField, rule)
	appendRule(audit.PreviousRuleField, previousRule)
	return data
}
