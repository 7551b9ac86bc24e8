package state

import "fmt"

const (
	// maxRevision keeps versions exact in JSON numbers.
	maxRevision = 1<<53 - 1
	// The wall clock of a restore must be in this range: from the year 2025, which
	// rejects a clock that was reset, and with room for later revisions.
	minRestoreUnixMicros = 1_735_689_600_000_000
	maxRestoreUnixMicros = maxRevision / 2
)

// StartGeneration prepares a state that may have lost committed entries, after a
// restore from a backup or an operator's override. Controllers and chargers may
// then hold epochs and grants of which the state knows nothing, so:
//
//   - The revision jumps to unixMicros, the wall clock. A cluster uses far less than
//     one revision per microsecond, so that exceeds every lost one. It must not
//     jump further, or the next restore would reuse this generation's epochs.
//   - All controllers are unregistered and all epochs end.
//   - Every charger's limit ceiling rises to its max_amps, and its fallback
//     ceiling to its configured fallback.
func (s *State) StartGeneration(unixMicros int64) error {
	if earliest := max(int64(s.revision)+1, minRestoreUnixMicros); unixMicros < earliest || unixMicros > maxRestoreUnixMicros {
		return fmt.Errorf("the wall clock shows %d µs since 1970, expected %d to %d; correct the clock",
			unixMicros, earliest, int64(maxRestoreUnixMicros))
	}
	s.effects = &Effects{}
	defer func() { s.effects = nil }()
	s.advanceClock(unixMicros, nil)
	s.revision = uint64(unixMicros)
	clear(s.controllers)
	for _, depot := range s.sortedDepots {
		records := depot.getWritableRecords()
		for index, slot := range depot.decodeLayout().slots {
			record := &records[index]
			record.limitCeilingAmps = max(record.limitCeilingAmps, slot.charger.MaxAmps)
			record.fallbackCeilingAmps = max(record.fallbackCeilingAmps, slot.charger.FallbackAmps)
		}
		s.startEpoch(depot, nil)
	}
	s.recordAudit("", actionRestore, "")
	return nil
}
