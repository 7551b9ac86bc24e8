package state

import (
	"iter"
	"sort"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// RetainedAuditCount is how many of the latest audit entries are kept, of the
// routine and of the critical kind each.
const RetainedAuditCount = 20_000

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

// auditEntry is a wire.AuditEntry without the message overhead.
type auditEntry struct {
	number, version            uint64
	unixMicros                 int64
	tokenID, action, subjectID string
	rule                       encodedRule
}

func (e *auditEntry) encode() *wire.AuditEntry {
	return &wire.AuditEntry{
		Number: e.number, Version: e.version, UnixMicros: e.unixMicros,
		TokenId: e.tokenID, Action: e.action, SubjectId: e.subjectID, Rule: e.rule.decode(),
	}
}

func decodeAuditEntry(encoded *wire.AuditEntry) auditEntry {
	entry := auditEntry{
		number: encoded.Number, version: encoded.Version, unixMicros: encoded.UnixMicros,
		tokenID: encoded.TokenId, action: encoded.Action, subjectID: encoded.SubjectId,
	}
	if encoded.Rule != nil {
		entry.rule, _ = encodeRule(encoded.Rule)
	}
	return entry
}

// auditTrail has two logs, so that a flood of utility and operator rules does not
// displace the changes of safety rules, topology and tokens.
type auditTrail struct {
	latestNumber      uint64
	routine, critical boundedLog[auditEntry]
}

func newAuditTrail() auditTrail {
	return auditTrail{
		routine:  boundedLog[auditEntry]{retainedCount: RetainedAuditCount},
		critical: boundedLog[auditEntry]{retainedCount: RetainedAuditCount},
	}
}

// recordAudit records a change of the current revision, of anything but a rule.
func (s *State) recordAudit(tokenID, action, subjectID string) {
	s.appendAuditEntry(auditEntry{tokenID: tokenID, action: action, subjectID: subjectID}, true)
}

// recordRuleAudit records the new rule, or else the deleted one.
func (s *State) recordRuleAudit(tokenID, action string, edit *ruleEdit) {
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	entry := auditEntry{tokenID: tokenID, action: action, subjectID: newRule.GetId(), rule: edit.encoded}
	if newRule == nil {
		entry.subjectID = oldRule.Id
		entry.rule, _ = encodeRule(oldRule)
	}
	s.appendAuditEntry(entry, oldRule.IsSafety() || newRule.IsSafety())
}

func (s *State) appendAuditEntry(entry auditEntry, isCritical bool) {
	s.audit.latestNumber++
	entry.number, entry.version, entry.unixMicros = s.audit.latestNumber, s.revision, s.clock.unixMicros
	if isCritical {
		s.audit.critical.appendValue(entry)
	} else {
		s.audit.routine.appendValue(entry)
	}
}

// listBefore yields the entries of both logs with a number below beforeNumber,
// newest first.
func (a *auditTrail) listBefore(beforeNumber uint64) iter.Seq[*auditEntry] {
	type cursor struct {
		log *boundedLog[auditEntry]
		// remainingCount is the number of entries that have not been yielded.
		remainingCount int
	}
	newCursor := func(log *boundedLog[auditEntry]) *cursor {
		return &cursor{log, sort.Search(log.getLength(), func(index int) bool { return log.getValue(index).number >= beforeNumber })}
	}
	getNextNumber := func(c *cursor) uint64 {
		if c.remainingCount == 0 {
			return 0
		}
		return c.log.getValue(c.remainingCount - 1).number
	}
	return func(yield func(*auditEntry) bool) {
		newer, older := newCursor(&a.routine), newCursor(&a.critical)
		for newer.remainingCount+older.remainingCount > 0 {
			if getNextNumber(newer) < getNextNumber(older) {
				newer, older = older, newer
			}
			newer.remainingCount--
			if !yield(newer.log.getValue(newer.remainingCount)) {
				return
			}
		}
	}
}
