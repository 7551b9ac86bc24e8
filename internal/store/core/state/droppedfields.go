package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// mayLackStoredFields reports whether the operation looks like an edit with the first release's
// 'rule apply'. The sender of a rule with any later field knows them all.
func mayLackStoredFields(operation *wire.RuleOperation) bool {
	rule := operation.Rule
	return operation.GetIfVersion() != 0 && rule != nil && rule.Reason == "" && findLaterField(rule) == ""
}

// checkDroppedFields refuses such an operation if the stored rule has a later field. That CLI shows no
// difference for the fields that it drops, so a cap would vanish unseen.
func (s *State) checkDroppedFields(request credential, operation *wire.RuleOperation) *wire.Refusal {
	stored := s.rules.getRule(operation.Id)
	if stored.GetVersion() != operation.GetIfVersion() || findLaterField(stored) == "" || !s.canWriteRule(request, stored) {
		return nil
	}
	return refuse(wire.Refusal_CODE_CONFLICT, "id", operation.Id,
		"the rule would lose its %s, which the first release's CLI and Go client drop without showing it; export the rules again "+
			"with the server's release, or if that is intended, give the rule a reason or confirm with allow_loosening=true", findLaterField(stored))
}

// findLaterField names an effect or a part of the schedule that the first release lacked, or returns "".
func findLaterField(rule *wire.Rule) string {
	switch {
	case rule.MaxWatts != nil:
		return "max_watts"
	case rule.TotalMaxAmps != nil:
		return "total_max_amps"
	case rule.TotalMaxWatts != nil:
		return "total_max_watts"
	case len(rule.Daily.GetWeekdays()) > 0:
		return "daily.weekdays"
	}
	return ""
}
