package state

import (
	"cmp"
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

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
//   - The audit number jumps likewise, so an export that resumes after a lost entry skips no later one.
//   - All controllers are unregistered and all epochs end.
//   - Every charger's limit ceiling rises to its max_amps, and its fallback
//     ceiling to its configured fallback. A draining charger has two configs, and both count.
//   - The nodes that are still running report what the state lacks; see lostepochs.go and lostrevocations.go.
//   - The state is unconfirmed until adminToken, which must be new, confirms it.
func (s *State) StartGeneration(unixMicros int64, adminToken *wire.Token) error {
	return s.StartGenerationAfter(s.clock.unixMicros, unixMicros, adminToken)
}

// StartGenerationAfter is StartGeneration for a state that is known to have every acknowledged write
// only up to completeUnixMicros. The last entries of an override's log may be later, and uncommitted.
func (s *State) StartGenerationAfter(completeUnixMicros, unixMicros int64, adminToken *wire.Token) error {
	if earliest := max(int64(s.revision)+1, minRestoreUnixMicros); unixMicros < earliest || unixMicros > maxRestoreUnixMicros {
		return fmt.Errorf("the wall clock shows %d µs since 1970, expected %d to %d; correct the clock",
			unixMicros, earliest, int64(maxRestoreUnixMicros))
	}
	s.effects = &Effects{}
	defer func() { s.effects = nil }()
	// The writes that an unconfirmed restore has lost may still be missing.
	lossStart := cmp.Or(s.recovery, &wire.Recovery{RecoveredRevision: s.revision, RecoveredUnixMicros: completeUnixMicros})
	s.markHeldTotals()
	s.raiseClusterVersion(FormatVersion)
	s.skipLostFactNumbers(uint64(unixMicros))
	s.recovery = &wire.Recovery{
		TokenId: adminToken.Id, RecoveredRevision: lossStart.RecoveredRevision, RecoveredUnixMicros: lossStart.RecoveredUnixMicros,
		GenerationRevision: uint64(unixMicros), RevocationRevision: max(lossStart.RecoveredRevision, lossStart.RevocationRevision),
	}
	s.recovery.UnconfirmedRevocationRevision, s.recovery.LaterKeyIds = s.revision, lossStart.LaterKeyIds
	s.expectLostEpochs()
	s.tokens[adminToken.Id] = adminToken
	s.advanceClock(unixMicros, nil, nil)
	s.revision = uint64(unixMicros)
	clear(s.controllers)
	s.assumeLostGeneration()
	for _, depot := range s.sortedDepots {
		depot.areSumCeilingsOutdated = true
		s.startEpoch(depot, nil)
	}
	s.recordAudit("", actionRestore, "")
	s.totals.forgetReports()
	s.updateTotals(unixMicros)
	s.releaseRuleUpdates()
	s.recordRestoreGap(completeUnixMicros)
	return nil
}
