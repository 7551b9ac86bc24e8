package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/totals"
)

// State is the replicated state.
type State struct {
	// Each of these parts may use those before it. See linkParts.
	fleet  fleet.Fleet
	access access.Table
	rules  rulebook.Book
	totals totals.Divider

	revision   uint64
	clockJumps clockJumps
	// nextRepeatMicros is at most the lowest result of findRepeatTime.
	nextRepeatMicros int64

	// recovery is nil unless a restore awaits its confirmation. It is replaced, never modified.
	recovery *wire.Recovery
	// These two are as in a wire.Snapshot. They are replaced, never modified.
	lineage *wire.Lineage
	holds   []*wire.RestoreHold
	// witnesses is nil unless the latest restore may lack writes. It is replaced, never modified.
	witnesses *wire.WitnessTable
	// lostEpochs is empty except in Version4.
	lostEpochs lostEpochTable

	expectedNodes map[string]*wire.ExpectedNode
	// recordGroup is replaced, never modified.
	recordGroup *wire.RecordGroup
	// version4Billing is replaced, never modified; see migrate_billing.go.
	version4Billing []*wire.Version4Billing
	clients         clientTable
	// keys has the idempotency keys.
	keys        idempotency.Store
	absentRules idempotency.AbsentRules
	history     history
	capChanges  capChanges
	planning    plandata.Table
	passwords   passwords.Table
	siteChanges siteChangeLog

	// effects collects the output of the entry that is being applied.
	effects *Effects
	// updatedDepots lists the depots whose LatestRuleUpdate that entry has set.
	updatedDepots []*fleet.Depot
	// These four are scratch space, which a View must not share.
	resolver      rulebook.Resolver
	lookups       lookupKeys
	slabs         effectSlabs
	reusedUpdates []wire.DepotUpdate
	// isCanceled is set in a View.
	isCanceled func() bool
}

// New returns the state of a new cluster, which has tokens and nothing else.
func New(tokens []*wire.Token) *State {
	state := &State{
		nextRepeatMicros: rulebook.Never,
		fleet:            fleet.New(FormatVersion),
		expectedNodes:    map[string]*wire.ExpectedNode{},
		access:           access.NewTable(tokens),
		clients:          clientTable{clients: map[uint64]*client{}},
		keys:             idempotency.NewTables(),
		history:          newHistory(audit.NewTrail(), caplog.New()),
	}
	state.linkParts()
	return state
}

// Apply applies one committed entry and takes ownership of it. It fails, without
// any change, only for an entry that this build does not know.
func (s *State) Apply(entry *wire.Entry) (*Effects, error) {
	defer s.history.finishJobs()
	return s.applyEntry(entry)
}

// ApplyGroup is Apply for each of entries up to the first error, but faster. It calls handleEffects after
// each, which may use no method of s but GetRevision.
func (s *State) ApplyGroup(entries []*wire.Entry, handleEffects func(*Effects)) error {
	defer s.history.closeBatch(&s.resolver.Arena)
	s.startPrefetching(entries)
	defer s.stopPrefetching()
	for _, entry := range entries {
		effects, err := s.applyEntry(entry)
		if err != nil {
			return err
		}
		handleEffects(effects)
	}
	return nil
}

// ReplayGroup is ApplyGroup for a caller that uses no DepotUpdate after the call, whose memory is then reused.
func (s *State) ReplayGroup(entries []*wire.Entry, handleEffects func(*Effects)) error {
	count := 0
	for _, entry := range entries {
		count += len(entry.Writes) + len(entry.DepotWrites)
	}
	s.reusedUpdates = slices.Grow(s.reusedUpdates, min(count, maxPrefetchedCount))
	s.slabs.updates = s.reusedUpdates[:min(count, maxPrefetchedCount)]
	defer clear(s.slabs.updates)
	return s.ApplyGroup(entries, handleEffects)
}

func (s *State) applyEntry(entry *wire.Entry) (*Effects, error) {
	if err := checkEntry(entry); err != nil {
		return nil, err
	}
	effects := &Effects{Results: make([]*wire.WriteResult, len(entry.Writes))}
	effects.expectedUpdateCount = min(len(entry.Writes)+len(entry.DepotWrites), prefetchedWriteCount)
	s.effects = effects
	s.siteChanges.start(s.revision)
	previousVersion := s.fleet.ClusterVersion
	s.raiseClusterVersion(entry.FormatVersion)
	s.advanceClock(entry.UnixMicros, entry.ZoneOffsets, entry.ClockUpdate)
	effects.clockLeadMicros = s.rules.Clock.UnixMicros - entry.UnixMicros
	s.startCapHistory()
	s.migrateCapScopes(previousVersion)
	if entry.CommitStall != nil {
		s.getCapRecorder().RecordCommitStall(entry.CommitStall)
	}
	s.ConfirmFacts(entry.StoredFacts)
	s.dropFacts(entry.DroppedFacts)
	s.recordRecoveryUse(entry)
	s.applyDivergence(entry.DivergedMemberNames)
	previousRevision := s.revision
	for index, write := range entry.Writes {
		s.prefetchWrites()
		effects.Results[index] = s.applyClientWrite(write)
	}
	for index, write := range entry.DepotWrites {
		if index%prefetchedDepotWriteCount == 0 {
			s.prefetchDepotWrites(entry.DepotWrites[index:])
		}
		s.applyDepotWrite(write)
	}
	for _, command := range entry.ControllerCommands {
		s.applyControllerCommand(command)
	}
	s.applyRestoreReports(entry)
	s.applyWitnesses(entry.Witnesses)
	s.applySiteContacts(entry.SiteContacts)
	s.access.AddNodeKeys(entry.PutNodeKeys)
	s.applyTicketSeed(entry.TicketSeed)
	s.applyRecordGroupChange(entry.RecordGroupChange)
	s.applyBillingImport(entry.HasImportedBilling)
	if entry.DepotWork != nil {
		s.applyDepotWork(entry.DepotWork)
	}
	s.updateExpectedNodes(entry.PutNodes, entry.ForgottenNodeNames)
	s.deleteEndedRules(entry.DefersExpiry)
	s.repeatReadings()
	s.expireDepartures()
	s.releaseHolds(previousRevision)
	if s.revision > 0 {
		s.startLineage(entry.UnixMicros)
	}
	s.totals.UpdateTotals(entry.UnixMicros)
	s.updateCapScopes()
	s.updateDepotSpans()
	s.publishWideUpdates()
	for _, output := range effects.sessions {
		output.update.Revision = s.revision
		if rulebook.DecodeFewRules(output.update); output.isSite {
			s.siteChanges.recordUpdate(output.update)
		}
	}
	s.releaseRuleUpdates()
	s.effects = nil
	return effects, nil
}

// GetRevision returns the revision of the latest change. It is read-only.
func (s *State) GetRevision() uint64 {
	return s.revision
}

// Counts are the sizes of the state, for metrics.
type Counts struct {
	DepotCount, ChargerCount, RuleCount, ControllerCount int
}

// GetCounts is read-only.
func (s *State) GetCounts() Counts {
	return Counts{
		DepotCount:      len(s.fleet.Depots),
		ChargerCount:    s.fleet.Chargers.ConfiguredCount,
		RuleCount:       s.rules.Set.GetLength(),
		ControllerCount: len(s.ListControllers()),
	}
}
