package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

// maxPrefetchedCount lookups fit a processor's own cache.
const maxPrefetchedCount = 512

// lookupKeys is the scratch space of prefetchLookups.
type lookupKeys struct {
	ruleIDs, chargerIDs []string
	keys                []idempotency.Key
	// loadedSum keeps the compiler from removing the loads.
	loadedSum int32
}

// prefetchLookups only makes the application of entries faster. In a large fleet, each write otherwise
// waits for about fifteen cache misses in turn. See journal/store-density.md.
func (s *State) prefetchLookups(entries []*wire.Entry) {
	l := &s.lookups
	for _, entry := range entries {
		for _, write := range entry.Writes {
			l.addWrite(write)
		}
		for _, write := range entry.DepotWrites[:min(len(entry.DepotWrites), maxPrefetchedCount)] {
			if target := s.fleet.Depots[write.DepotId]; target != nil {
				l.loadedSum += target.PrefetchRecords(write.Records[:min(len(write.Records), maxPrefetchedCount)])
			}
		}
	}
	s.keys.Prefetch(l.keys)
	s.rules.Set.Prefetch(l.ruleIDs)
	s.fleet.Chargers.Entries.Prefetch(l.chargerIDs)
	l.ruleIDs, l.chargerIDs, l.keys = l.ruleIDs[:0], l.chargerIDs[:0], l.keys[:0]
}

func (l *lookupKeys) addWrite(write *wire.ClientWrite) {
	if len(write.KeyHash) == idempotency.KeyBytes && write.Write != nil && len(l.keys) < maxPrefetchedCount {
		key := idempotency.Key(write.KeyHash)
		l.keys = append(l.keys, key, deriveRefusalKey(key, write))
	}
	operations := write.Write.GetRules().GetOperations()
	for _, operation := range operations[:min(len(operations), maxPrefetchedCount-len(l.ruleIDs))] {
		l.ruleIDs = append(l.ruleIDs, operation.Id)
		if chargerID := operation.Rule.GetScope().GetCharger(); chargerID != "" {
			l.chargerIDs = append(l.chargerIDs, chargerID)
		}
	}
}
