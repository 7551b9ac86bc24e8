package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// queueVersion is the first format version whose entries go to the record store.
const queueVersion = 5

// Version 1 has one log for the utility and operator tiers and one for the rest. Versions 2 to 4 keep both, and add one for each tier.
const routineLog, criticalLog = 0, 1

var (
	version1Limit = facts.LegacySize{Count: 20_000, Bytes: math.MaxInt}
	version2Limit = facts.LegacySize{Count: 100_000, Bytes: 32 << 20}
)

func (t *Trail) getVersion1Queue(tier string) *facts.Queue {
	if tier == string(rules.TierSafety) || tier == wire.AuditTierAdmin {
		return &t.version1Queues[criticalLog]
	}
	return &t.version1Queues[routineLog]
}

// ListVersion1Entries returns what a snapshot has as its routine and its critical entries.
func (t *Trail) ListVersion1Entries() (routine, critical []facts.Fact) {
	return t.version1Queues[routineLog].ListFacts(), t.version1Queues[criticalLog].ListFacts()
}

func (t *Trail) appendLegacy(formatVersion uint32, tier string, number uint64, data []byte) {
	if formatVersion == 1 {
		t.getVersion1Queue(tier).AppendLegacy(number, data, version1Limit)
	} else {
		t.GetQueue(tier).AppendLegacy(number, data, version2Limit)
	}
}

func (t *Trail) restoreLegacy(snapshot *wire.Snapshot, encodeEntry func(*wire.AuditEntry) []byte) {
	for _, entry := range slices.Concat(snapshot.RoutineAuditEntries, snapshot.CriticalAuditEntries) {
		t.appendLegacy(1, entry.GetTier(), entry.Number, encodeEntry(entry))
	}
	for _, entry := range snapshot.AuditEntries {
		t.appendLegacy(2, entry.GetTier(), entry.Number, encodeEntry(entry))
	}
	for _, gap := range snapshot.AuditGaps {
		t.GetQueue(gap.Tier).RestoreHeader(&wire.StoredFactQueue{Overflow: &wire.FactLoss{ThroughNumber: gap.Number, End: gap.UnixMicros}})
	}
}

// Migrate converts a trail from before format version 5. It drops nothing, and modifies no copy of the trail.
func (t *Trail) Migrate() {
	migrated := NewTrail()
	migrated.LatestNumber = t.LatestNumber
	for index := range t.version1Queues {
		for _, fact := range t.version1Queues[index].ListFacts() {
			migrated.GetQueue(facts.MustDecode(fact.Data, &wire.AuditEntry{}).GetTier()).Load(fact.Number, fact.Data)
		}
	}
	for index, tier := range wire.AuditTiers {
		for _, fact := range t.Queues[index].ListFacts() {
			migrated.Queues[index].Load(fact.Number, fact.Data)
		}
		overflow := cmp.Or(t.Queues[index].EncodeHeader().GetOverflow(), estimateVersion1Loss(t.getVersion1Queue(tier).ListFacts()))
		migrated.Queues[index].RestoreHeader(&wire.StoredFactQueue{Overflow: overflow})
	}
	*t = migrated
}

// estimateVersion1Loss bounds what a log of version 1 may have dropped, which its snapshots do not record.
func estimateVersion1Loss(kept []facts.Fact) *wire.FactLoss {
	fullChunkCount := (len(kept) - 1) / facts.LegacyChunkLength
	if fullChunkCount*facts.LegacyChunkLength < version1Limit.Count || kept[0].Number == 1 {
		return nil
	}
	return &wire.FactLoss{ThroughNumber: kept[0].Number - 1, End: summarizeEntry(kept[0].Data).End}
}
