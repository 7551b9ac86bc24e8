package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

// Prefetching only makes the application of entries faster. In a large fleet, each write otherwise waits for about fifteen
// cache misses in turn. It stays just ahead of the writes, or the TLB would lose their pages again. See journal/store-costs.md.
const (
	prefetchedWriteCount      = 16
	prefetchedDepotWriteCount = 8
	// maxPrefetchedCount lookups fit a processor's own cache.
	maxPrefetchedCount = 512
)

// lookupKeys is the scratch space of the prefetching.
type lookupKeys struct {
	// writes has those of the group. The first startedCount have been applied, or are.
	writes              []*wire.ClientWrite
	startedCount        int
	ruleIDs, chargerIDs []string
	keys                []idempotency.Key
	// loadedSum keeps the compiler from removing the loads.
	loadedSum int32
}

func (s *State) startPrefetching(entries []*wire.Entry) {
	for _, entry := range entries {
		s.lookups.writes = append(s.lookups.writes, entry.Writes...)
	}
}

// stopPrefetching releases the group's entries and effects.
func (s *State) stopPrefetching() {
	clear(s.lookups.writes)
	s.lookups.writes, s.lookups.startedCount, s.slabs = s.lookups.writes[:0], 0, effectSlabs{}
}

// prefetchWrites precedes each write. Outside a group it does nothing.
func (s *State) prefetchWrites() {
	l := &s.lookups
	index := l.startedCount
	if index >= len(l.writes) {
		return
	}
	if l.startedCount++; index%prefetchedWriteCount != 0 {
		return
	}
	writes := l.writes[index:min(index+prefetchedWriteCount, len(l.writes))]
	for _, write := range writes {
		l.addWrite(write)
	}
	s.keys.Prefetch(l.keys)
	s.rules.Set.Prefetch(l.ruleIDs)
	s.fleet.Chargers.Entries.Prefetch(l.chargerIDs)
	l.ruleIDs, l.chargerIDs, l.keys = l.ruleIDs[:0], l.chargerIDs[:0], l.keys[:0]
	s.slabs.results, s.slabs.rules = make([]wire.WriteResult, len(writes)), make([]*wire.Rule, len(writes))
	if len(s.slabs.updates) < len(writes) {
		s.slabs.updates = make([]wire.DepotUpdate, len(writes))
	}
}

// prefetchDepotWrites takes the rest of an entry's writes.
func (s *State) prefetchDepotWrites(writes []*wire.DepotWrite) {
	for _, write := range writes[:min(len(writes), prefetchedDepotWriteCount)] {
		if target := s.fleet.Depots[write.DepotId]; target != nil {
			s.lookups.loadedSum += target.PrefetchRecords(write.Records[:min(len(write.Records), maxPrefetchedCount)])
		}
	}
}

func (l *lookupKeys) addWrite(write *wire.ClientWrite) {
	if len(write.KeyHash) == idempotency.KeyBytes {
		l.keys = append(l.keys, idempotency.Key(write.KeyHash))
	}
	operations := write.Write.GetRules().GetOperations()
	for _, operation := range operations[:min(len(operations), maxPrefetchedCount-len(l.ruleIDs))] {
		l.ruleIDs = append(l.ruleIDs, operation.Id)
		if chargerID := operation.Rule.GetScope().GetCharger(); chargerID != "" {
			l.chargerIDs = append(l.chargerIDs, chargerID)
		}
	}
}
