package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// checkDroppedFields refuses a batch in which a rule looks as if the CLI of the first release had exported
// and applied it. That CLI shows no difference for the fields that it drops, so a cap would vanish unseen.
func checkDroppedFields(batch *wire.RuleBatch, edits []ruleEdit) *wire.Refusal {
	if !batch.MayDropFields {
		return nil
	}
	for index, operation := range batch.Operations {
		if operation.GetIfVersion() == 0 || operation.Rule == nil {
			continue
		}
		if field := findDroppedField(decodeRule(edits[index].replaced), operation.Rule); field != "" {
			refusal := refuse(wire.Refusal_CODE_CONFLICT, "id", operation.Id,
				"the rule would lose its %s, which an earlier CLI or Go client drops without showing it; "+
					"export the rules again with this release, or confirm with allow_loosening=true", field)
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}

// findDroppedField returns "" if requested has any later field, since its sender then knows them all.
func findDroppedField(stored, requested *wire.Rule) string {
	if findLaterField(requested) != "" || requested.Reason != "" {
		return ""
	}
	return findLaterField(stored)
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
