package state

import (
	"bytes"
	"cmp"
	"iter"
	"math"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxAuditPageBytes ends a page of large entries early.
const maxAuditPageBytes = 2 << 20

func (s *State) readAudit(caller *wire.Token, filter *wire.AuditFilter) *wire.ReadResult {
	// An export would otherwise skip every entry up to its old position without a word.
	if filter.GetAfterNumber() > s.audit.latestNumber {
		return &wire.ReadResult{Refusal: refuse(wire.Refusal_CODE_CONFLICT, "after", filter.GetAfterNumber(),
			"is above the latest entry, %d; it is from another cluster, or from before a restore", s.audit.latestNumber)}
	}
	result := &wire.ReadResult{LatestAuditNumber: s.audit.latestNumber}
	pageBytes := 0
	for encoded := range s.audit.listEntries(filter) {
		if s.isQueryCanceled() {
			break
		}
		entry := s.selectAuditEntry(caller, filter, encoded)
		if entry == nil {
			continue
		}
		if len(result.AuditEntries) == getPageSize(filter.GetLimit()) || pageBytes >= maxAuditPageBytes {
			result.Truncated = true
			break
		}
		result.AuditEntries, pageBytes = append(result.AuditEntries, entry), pageBytes+len(encoded)
	}
	// The page stands for the entries above this number.
	lowerBound := filter.GetAfterNumber()
	if result.Truncated && !isAscending(filter) {
		lowerBound = result.AuditEntries[len(result.AuditEntries)-1].Number
	}
	for _, gap := range s.audit.listGaps() {
		if gap.Number > lowerBound && (filter.GetTier() == "" || filter.Tier == gap.Tier) {
			result.AuditGaps = append(result.AuditGaps, gap)
		}
	}
	return result
}

func isAscending(filter *wire.AuditFilter) bool {
	return filter != nil && filter.AfterNumber != nil
}

// selectAuditEntry returns what the caller may see of an entry that matches filter,
// or nil. A limited token sees the changes of its rules only.
func (s *State) selectAuditEntry(caller *wire.Token, filter *wire.AuditFilter, encoded []byte) *wire.AuditEntry {
	// A search of the bytes spares most entries their decoding.
	if !bytes.Contains(encoded, []byte(filter.GetRuleId())) || !bytes.Contains(encoded, []byte(filter.GetTokenId())) {
		return nil
	}
	entry := decodeMessage(encoded, &wire.AuditEntry{})
	switch {
	case filter.GetRuleId() != "" && filter.RuleId != entry.Rule.GetId():
		return nil
	case filter.GetTokenId() != "" && filter.TokenId != entry.TokenId:
		return nil
	case filter.GetTier() != "" && filter.Tier != entry.GetTier():
		return nil
	case !caller.IsLimited():
		return entry
	}
	entry.Rule, entry.PreviousRule = s.selectAuditedRule(caller, entry.Rule, entry.RuleDepotId), s.selectAuditedRule(caller, entry.PreviousRule, entry.PreviousRuleDepotId)
	if entry.Rule == nil && entry.PreviousRule == nil {
		return nil
	}
	return entry
}

// selectAuditedRule returns rule if the caller may see it, or nil. Without a recorded depot, a charger's present one decides.
func (s *State) selectAuditedRule(caller *wire.Token, rule *wire.Rule, chargerDepotID string) *wire.Rule {
	if rule == nil || chargerDepotID == "" && !s.canSeeRule(caller, rule) || chargerDepotID != "" && !s.canAccessDepot(caller, chargerDepotID) {
		return nil
	}
	return rule
}

// listEntries merges the logs that may have entries for filter, from its position
// and in its order.
func (a *auditTrail) listEntries(filter *wire.AuditFilter) iter.Seq[[]byte] {
	logs := []*auditLog{&a.oldRoutine, &a.oldCritical}
	for index, tier := range wire.AuditTiers {
		if filter.GetTier() == "" || filter.Tier == tier {
			logs = append(logs, &a.byTier[index])
		}
	}
	isForward := isAscending(filter)
	var cursors []*auditCursor
	for _, log := range logs {
		if isForward {
			cursors = append(cursors, log.seek(filter.GetAfterNumber()+1))
			continue
		}
		cursor := log.seek(cmp.Or(filter.GetBeforeNumber(), math.MaxUint64))
		cursor.moveBackward()
		cursors = append(cursors, cursor)
	}
	return func(yield func([]byte) bool) {
		for {
			next := findNextCursor(cursors, isForward)
			if next == nil || !yield(next.getEntry()) {
				return
			}
			if isForward {
				next.moveForward()
			} else {
				next.moveBackward()
			}
		}
	}
}

// findNextCursor returns the valid cursor with the lowest number if isForward, and
// otherwise with the highest, or nil.
func findNextCursor(cursors []*auditCursor, isForward bool) *auditCursor {
	var next *auditCursor
	for _, cursor := range cursors {
		if !cursor.isValid() {
			continue
		}
		if next == nil || (cursor.getNumber() < next.getNumber()) == isForward {
			next = cursor
		}
	}
	return next
}

// listGaps returns, for each tier that has lost entries, the newest that it has lost.
func (a *auditTrail) listGaps() []*wire.AuditGap {
	var gaps []*wire.AuditGap
	for index, tier := range wire.AuditTiers {
		log := &a.byTier[index]
		gap := &wire.AuditGap{Tier: tier, Number: log.droppedNumber, UnixMicros: log.droppedUnixMicros}
		if gap.Number == 0 {
			gap.Number, gap.UnixMicros = a.getOldLog(tier).estimateOldGap()
		}
		if gap.Number != 0 {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// estimateOldGap bounds what a log of Version1 may have dropped, which its snapshots
// do not record.
func (l *auditLog) estimateOldGap() (number uint64, unixMicros int64) {
	if len(l.fullChunks)*logChunkLength < l.retainedCount {
		return 0, 0
	}
	oldest := decodeMessage(l.fullChunks[0].getEntry(0), &wire.AuditEntry{})
	return oldest.Number - 1, oldest.UnixMicros
}
