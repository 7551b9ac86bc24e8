package state

import (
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

// StartGeneration prepares a state that a restore or override has recovered, with every acknowledged write.
// That proof rests on assumptions about disks, so controllers and chargers may still hold unknown epochs and grants:
//
//   - The revision jumps to unixMicros, the wall clock. A cluster uses far less than
//     one revision per microsecond, so that exceeds every lost one. It must not
//     jump further, or the next restore would reuse this generation's epochs.
//   - The audit number jumps likewise, so an export that resumes after a lost entry skips no later one.
//   - All controllers are unregistered and all epochs end. A depot with a site node gets no owner until that has stopped.
//   - Every charger's limit ceiling rises to its max_amps, and its fallback
//     ceiling to the highest that its config allows. A draining charger has two configs, and both count.
//   - The state is unconfirmed until adminToken, which must be new, confirms it.
func (s *State) StartGeneration(unixMicros int64, adminToken *wire.Token) error {
	return s.startGeneration(s.rules.Clock.UnixMicros, unixMicros, adminToken, false)
}

// StartIncompleteGeneration is StartGeneration for a state that is known to have every acknowledged write only up to
// completeUnixMicros. The last entries of an override's log may be later, and uncommitted. In addition:
//
//   - No lease outlasts the start of a scheduled cap that may be lost; see restore_witnesses.go.
//   - Each OCPP charger needs a new setup, and its stored interrupted transactions are not resumed.
//   - Each depot is held until it has its evidence; see restore_holds.go.
//   - The tokens are disabled, and the confirmation revokes the unused node keys; see restore_credentials.go.
func (s *State) StartIncompleteGeneration(completeUnixMicros, unixMicros int64, adminToken *wire.Token) error {
	return s.startGeneration(completeUnixMicros, unixMicros, adminToken, true)
}

// GetRecovery returns nil unless a restore awaits its confirmation. It is read-only, and no later change modifies its result.
func (s *State) GetRecovery() *wire.Recovery {
	return s.recovery
}

func (s *State) startGeneration(completeUnixMicros, unixMicros int64, adminToken *wire.Token, mayLackWrites bool) error {
	if earliest := max(int64(s.revision)+1, minRestoreUnixMicros); unixMicros < earliest || unixMicros > maxRestoreUnixMicros {
		return fmt.Errorf("the wall clock shows %d µs since 1970, expected %d to %d; correct the clock",
			unixMicros, earliest, int64(maxRestoreUnixMicros))
	}
	s.effects = &Effects{}
	defer func() { s.effects = nil }()
	recoveredRevision := s.revision
	s.totals.MarkHeldTotals()
	s.raiseClusterVersion(wire.MinPeerVersion)
	s.skipLostFactNumbers(uint64(unixMicros))
	// The writes that an unconfirmed restore has lost may still be missing.
	lossStart := &wire.Recovery{RecoveredRevision: recoveredRevision, RecoveredUnixMicros: completeUnixMicros, MayLackWrites: mayLackWrites}
	if s.recovery.GetMayLackWrites() {
		lossStart = s.recovery
	}
	s.expectWitnesses(lossStart, uint64(unixMicros))
	s.recovery = &wire.Recovery{
		TokenId: adminToken.Id, RecoveredRevision: lossStart.RecoveredRevision, RecoveredUnixMicros: lossStart.RecoveredUnixMicros,
		GenerationRevision: uint64(unixMicros), MayLackWrites: lossStart.MayLackWrites,
	}
	s.startLineage(unixMicros)
	s.addRevisionGap(recoveredRevision, uint64(unixMicros))
	// With a list of revoked keys that has gone back, the seed would give a salt that a revoked gateway knows.
	s.access.TicketSeed = nil
	if mayLackWrites {
		s.access.DisableTokens()
		s.withdrawOCPPSetups(uint64(unixMicros))
		s.forgetInterruptedTransactions()
		s.holdAllDepots()
	}
	s.access.Tokens[adminToken.Id] = adminToken
	s.advanceClock(unixMicros, nil, nil)
	s.revision = uint64(unixMicros)
	clear(s.fleet.Controllers)
	s.assumeLostGeneration()
	s.assumeLostDelegations()
	for _, depot := range s.fleet.SortedDepots {
		depot.AreSumCeilingsOutdated = true
		s.startEpoch(depot, nil)
	}
	s.recordAudit("", actionRestore, "")
	s.totals.Table.ForgetReports()
	s.totals.UpdateTotals(unixMicros)
	s.releaseRuleUpdates()
	s.recordRestoreGap(completeUnixMicros)
	return nil
}
