package state

import "fmt"

const (
	// maxRevision keeps versions exact in JSON numbers.
	maxRevision = 1<<53 - 1
	// minRevisionJump is about two days of writes at 50,000 per second. It is the
	// margin that remains if the restoring host's clock is behind.
	minRevisionJump = 1 << 33
)

// StartGeneration prepares a state that may have lost committed entries, after a
// restore from a backup or an operator's override. Controllers and chargers may
// then hold epochs and grants of which the state knows nothing, so:
//
//   - The revision jumps to at least unixMicros, the wall clock. A cluster uses far
//     less than one revision per microsecond, so that exceeds every lost one.
//   - All controllers are unregistered and all epochs end.
//   - Every charger's limit ceiling rises to its max_amps, and its fallback
//     ceiling to its configured fallback.
func (s *State) StartGeneration(unixMicros int64) error {
	revision := max(uint64(max(unixMicros, 0)), s.revision+minRevisionJump)
	if revision > maxRevision-minRevisionJump {
		return fmt.Errorf("the new revision %d is too close to the limit of %d; check the clock", revision, uint64(maxRevision))
	}
	s.effects = &Effects{}
	defer func() { s.effects = nil }()
	s.advanceClock(unixMicros, nil)
	s.revision = revision
	clear(s.controllers)
	for _, depot := range s.sortedDepots {
		records := depot.getWritableRecords()
		for index, slot := range depot.slots {
			record := &records[index]
			record.limitCeilingAmps = max(record.limitCeilingAmps, slot.charger.MaxAmps)
			record.fallbackCeilingAmps = max(record.fallbackCeilingAmps, slot.charger.FallbackAmps)
		}
		s.startEpoch(depot, nil)
	}
	s.recordAudit("", actionRestore, "", nil)
	return nil
}
