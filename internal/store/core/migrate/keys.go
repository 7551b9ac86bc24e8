package migrate

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

// ConvertKeys returns the idempotency keys of a state whose version has risen to version. It takes ownership of keys.
func ConvertKeys(keys idempotency.Store, version uint32, tokens map[string]*wire.Token) idempotency.Store {
	released, isReleased := keys.(*releasedKeys)
	if !isReleased {
		return keys
	}
	if released.version = version; version < Version5 {
		return released
	}
	tables, tiers := idempotency.NewTables(), map[uint64]idempotency.Tier{}
	for _, valid := range tokens {
		fingerprint := valid.GetFingerprint()
		if _, hasUsedKey := released.displaced[fingerprint]; !hasUsedKey {
			continue
		}
		if tiers[fingerprint] = idempotency.GetRoleTier(valid.Role); valid.Role == token.RoleMeter {
			tiers[fingerprint] = idempotency.TierReading
		}
		released.convertWatermarks(tables, fingerprint, tiers[fingerprint])
	}
	// Records are added from the oldest to the newest.
	for _, fingerprint := range slices.Sorted(maps.Keys(tiers)) {
		for _, record := range released.displaced[fingerprint].records {
			tables[tiers[fingerprint]].AddRecord(record)
		}
	}
	for _, queue := range []int{criticalQueue, utilityQueue, sharedQueue} {
		for record := range released.queues[queue].All() {
			if queue == sharedQueue || !released.hasRecord(sharedQueue, record) {
				tables[released.findTier(record, tiers)].AddRecord(*record)
			}
		}
	}
	for record := range released.queues[readingQueue].All() {
		tables[idempotency.TierReading].AddRecord(*record)
	}
	return tables
}

// convertWatermarks assumes an eviction wherever version 4 cannot exclude one.
func (k *releasedKeys) convertWatermarks(tables *idempotency.Tables, fingerprint uint64, tier idempotency.Tier) {
	displaced := k.displaced[fingerprint]
	// The displaced records do not say which of them are of readings, so those of other roles than meter end in the wrong table.
	mayLackReadings := len(displaced.records) > 0 && k.queues[readingQueue].GetLength() > readingKeyCount
	tables[idempotency.TierReading].SetWatermark(fingerprint, idempotency.Watermark{HasEvictions: mayLackReadings})
	displaced.watermark.HasEvictions = len(displaced.records) == displacedKeyCount
	tables[tier].SetWatermark(fingerprint, displaced.watermark)
}

// findTier takes a record that is not of a reading. If its token is revoked or unknown, only its queues tell its role.
func (k *releasedKeys) findTier(record *idempotency.Record, tiers map[uint64]idempotency.Tier) idempotency.Tier {
	switch tier, isValid := tiers[record.TokenFingerprint]; {
	case isValid && tier != idempotency.TierReading:
		return tier
	case k.hasRecord(criticalQueue, record):
		return idempotency.TierSafety
	case k.hasRecord(utilityQueue, record):
		return idempotency.TierUtility
	}
	return idempotency.TierOperator
}
