package state

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Each tier keeps its latest RetainedAuditCount entries, or fewer if they exceed
// RetainedAuditBytes. The count holds the largest batch, and lets an export that
// follows 5,000 changes/s be interrupted for 20 s.
const (
	RetainedAuditCount = 100_000
	RetainedAuditBytes = 32 << 20
	// oldRetainedAuditCount applies to each of the two logs of Version1.
	oldRetainedAuditCount = 20_000
)

// The fields of wire.AuditEntry that are copied without the generated code.
const (
	auditRuleField         = 7
	auditPreviousRuleField = 8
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

// auditTrail has a log for each tier, so that no tier displaces another's entries.
// A copy stays valid while the original grows.
type auditTrail struct {
	latestNumber uint64
	// byTier is in the order of wire.AuditTiers.
	byTier [len(wire.AuditTiers)]auditLog
	// Version1 has one log for the utility and operator tiers and one for the rest.
	// Later versions keep both and add nothing to them.
	oldRoutine, oldCritical auditLog
}

func newAuditTrail() auditTrail {
	old := auditLog{retainedCount: oldRetainedAuditCount, retainedBytes: math.MaxInt, readUnixMicros: readAuditTime}
	trail := auditTrail{oldRoutine: old, oldCritical: old}
	for index := range trail.byTier {
		trail.byTier[index] = auditLog{retainedCount: RetainedAuditCount, retainedBytes: RetainedAuditBytes, readUnixMicros: readAuditTime}
	}
	return trail
}

func readAuditTime(entry []byte) int64 {
	return decodeMessage(entry, &wire.AuditEntry{}).UnixMicros
}

func (a *auditTrail) getLog(tier string) *auditLog {
	return &a.byTier[slices.Index(wire.AuditTiers[:], tier)]
}

func (a *auditTrail) getOldLog(tier string) *auditLog {
	if tier == string(rules.TierSafety) || tier == wire.AuditTierAdmin {
		return &a.oldCritical
	}
	return &a.oldRoutine
}

// recordAudit records a change of the current revision, of anything but a rule or a depot.
func (s *State) recordAudit(tokenID, action, subjectID string) {
	s.appendAuditEntry(wire.AuditTierAdmin, &wire.AuditEntry{TokenId: tokenID, Action: action, SubjectId: subjectID}, "", nil)
}

// recordRuleAudit records the new rule and the one that it replaces, or else the
// deleted one.
func (s *State) recordRuleAudit(tokenID, action string, edit *ruleEdit) {
	s.recordCapEdit(edit)
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	entry := wire.AuditEntry{TokenId: tokenID, Action: action, SubjectId: newRule.GetId()}
	rule := edit.encoded
	var previous []byte
	switch {
	case newRule == nil:
		entry.SubjectId = oldRule.Id
		rule, _ = encodeRule(oldRule)
	case oldRule != nil && s.IsVersionAtLeast(Version2):
		previous = edit.replaced
	}
	if s.IsVersionAtLeast(Version4) {
		entry.RuleDepotId = edit.oldRule.getChargerDepotID()
		if newRule != nil {
			entry.RuleDepotId, entry.PreviousRuleDepotId = edit.newRule.getChargerDepotID(), entry.RuleDepotId
		}
	}
	s.appendAuditEntry(wire.GetAuditTier(oldRule, newRule), &entry, rule, previous)
}

func (s *State) appendAuditEntry(tier string, entry *wire.AuditEntry, rule encodedRule, previousRule []byte) {
	s.audit.latestNumber++
	entry.Number, entry.Version, entry.UnixMicros = s.audit.latestNumber, s.revision, s.clock.unixMicros
	log := s.audit.getOldLog(tier)
	if s.IsVersionAtLeast(Version2) {
		log = s.audit.getLog(tier)
	}
	log.addEntry(entry, rule, previousRule)
}

// addEntry takes the rules apart from entry, because they are encoded already.
func (l *auditLog) addEntry(entry *wire.AuditEntry, rule encodedRule, previousRule []byte) {
	l.appendEntry(entry.Number, func(data []byte) []byte {
		// A call of appendMessage would move entry to the heap.
		start := len(data)
		data = append(data, make([]byte, entry.SizeVT())...)
		_, _ = entry.MarshalToSizedBufferVT(data[start:])
		if rule != "" {
			data = append(appendFieldHeader(data, auditRuleField, len(rule)), rule...)
		}
		if len(previousRule) > 0 {
			data = append(appendFieldHeader(data, auditPreviousRuleField, len(previousRule)), previousRule...)
		}
		return data
	})
}

// restoreEntry takes ownership of entry.
func (l *auditLog) restoreEntry(entry *wire.AuditEntry) {
	var rule, previousRule encodedRule
	if entry.Rule != nil {
		rule, _ = encodeRule(entry.Rule)
	}
	if entry.PreviousRule != nil {
		previousRule, _ = encodeRule(entry.PreviousRule)
	}
	entry.Rule, entry.PreviousRule = nil, nil
	l.addEntry(entry, rule, []byte(previousRule))
}

func (a *auditTrail) restore(snapshot *wire.Snapshot) {
	a.latestNumber = snapshot.AuditNumber
	for _, entry := range snapshot.RoutineAuditEntries {
		a.oldRoutine.restoreEntry(entry)
	}
	for _, entry := range snapshot.CriticalAuditEntries {
		a.oldCritical.restoreEntry(entry)
	}
	for _, entry := range snapshot.AuditEntries {
		a.getLog(entry.GetTier()).restoreEntry(entry)
	}
	for _, gap := range snapshot.AuditGaps {
		log := a.getLog(gap.Tier)
		log.droppedNumber, log.droppedUnixMicros = gap.Number, gap.UnixMicros
	}
}

func (e *snapshotEncoder) writeAuditTrail(trail *auditTrail) {
	for entry := range trail.oldRoutine.all() {
		e.writeField(routineAuditField, entry)
	}
	for entry := range trail.oldCritical.all() {
		e.writeField(criticalAuditField, entry)
	}
	var gaps []*wire.AuditGap
	for index, tier := range wire.AuditTiers {
		log := &trail.byTier[index]
		for entry := range log.all() {
			e.writeField(auditField, entry)
		}
		if log.droppedNumber != 0 {
			gaps = append(gaps, &wire.AuditGap{Tier: tier, Number: log.droppedNumber, UnixMicros: log.droppedUnixMicros})
		}
	}
	e.writePart(&wire.Snapshot{AuditGaps: gaps})
}
