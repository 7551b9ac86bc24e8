package wire

import "slices"

// encodedRuleBytes is the usual size of an encoded rule.
const encodedRuleBytes = 64

// CountItems estimates the rules, chargers and other items of the update, each of which costs its owner 1 to 5 µs.
func (u *DepotUpdate) CountItems() int {
	ruleCount := len(u.PutRules) + len(u.ScheduledRules) + len(u.DeletedRuleIds) + len(u.EncodedRules)/encodedRuleBytes
	return ruleCount + len(u.Assignment.GetRecords()) + len(u.Planning.GetPutItems()) + len(u.Planning.GetDeletedItems())
}

// PutsSafetyRule ignores EncodedRules.
func (u *DepotUpdate) PutsSafetyRule() bool {
	return slices.ContainsFunc(u.PutRules, (*Rule).IsSafety)
}
