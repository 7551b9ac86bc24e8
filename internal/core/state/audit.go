package state

import (
	"iter"
	"sort"

	"github.com/veltra-depots/ampgrant/internal/wire"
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
	rule                       *wire.Rule
}

func (e *auditEntry) encode() *wire.AuditEntry {
	return &wire.AuditEntry{
		Number: e.number, Version: e.version, UnixMicros: e.unixMicros,
		TokenId: e.tokenID, Action: e.action, SubjectId: e.subjectID, Rule: e.rule,
	}
}

func decodeAuditEntry(encoded *wire.AuditEntry) auditEntry {
	return auditEntry{
		number: encoded.Number, version: encoded.Version, unixMicros: encoded.UnixMicros,
		tokenID: encoded.TokenId, action: encoded.Action, subjectID: encoded.SubjectId, rule: encoded.Rule,
	}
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

// recordAudit records a change of the current revision. rule is nil for a change
// of anything else.
func (s *State) recordAudit(tokenID, action, subjectID string, rule *wire.Rule) {
	s.appendAuditEntry(auditEntry{tokenID: tokenID, action: action, subjectID: subjectID, rule: rule}, rule == nil || rule.IsSafety())
}

// recordRuleReplacement records a put. oldRule may be nil.
func (s *State) recordRuleReplacement(tokenID string, oldRule, newRule *wire.Rule) {
	s.appendAuditEntry(auditEntry{tokenID: tokenID, action: actionPutRule, subjectID: newRule.Id, rule: newRule},
		oldRule.IsSafety() || newRule.IsSafety())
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
