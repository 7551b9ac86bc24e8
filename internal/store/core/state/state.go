package state

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// State is the replicated state.
type State struct {
	clusterVersion   uint32
	revision         uint64
	topologyRevision uint64
	clock            clock
	clockJumps       clockJumps
	// nextRepeatMicros is at most the lowest result of findRepeatTime.
	nextRepeatMicros int64

	depots map[string]*depot
	// sortedDepots holds the values of depots in id order.
	sortedDepots []*depot
	chargers     chargerTable
	labels       labelIndex
	// removedBindings keeps, by charger id, the retired devices of removed chargers.
	removedBindings map[string]*wire.DeviceBinding
	removed         removedElements
	// recovery is nil unless a restore awaits its confirmation. It is replaced, never modified.
	recovery *wire.Recovery
	// These three are as in a wire.Snapshot. They are replaced, never modified.
	lineage  *wire.Lineage
	holds    []*wire.RestoreHold
	nodeKeys []*wire.NodeKey
	// witnesses is nil unless the latest restore may lack writes. It is replaced, never modified.
	witnesses *wire.WitnessTable
	// gatewayRevocationRevision is as in a wire.Directory.
	gatewayRevocationRevision uint64
	// lostEpochs and revokedFingerprints are empty except in Version4.
	lostEpochs          lostEpochTable
	revokedFingerprints []uint64

	rules       ruleset.Set
	totals      totalTable
	controllers map[string]*controller
	// depotWork holds the average of each depot's wire.DepotWork, unless that is 0.
	depotWork     map[string]uint32
	expectedNodes map[string]*wire.ExpectedNode
	tokens        map[string]*wire.Token
	// revokedKeyIDs is sorted. A change replaces it, because snapshots and directories share it.
	revokedKeyIDs [][]byte
	// ticketSeed is empty until a key is revoked; see ticketsalt.go.
	ticketSeed []byte
	// recordGroup is replaced, never modified.
	recordGroup *wire.RecordGroup
	// version4Billing is replaced, never modified; see migrate_billing.go.
	version4Billing []*wire.Version4Billing
	clients         clientTable
	// keys has the idempotency keys.
	keys        idempotency.Store
	absentRules idempotency.AbsentRules
	audit       audit.Trail
	capLog      caplog.Log
	capChanges  capChanges
	planning    plandata.Table
	passwords   passwords.Table

	// effects collects the output of the entry that is being applied.
	effects *Effects
	// updatedDepots lists the depots whose latestRuleUpdate that entry has set.
	updatedDepots []*depot
	// These two are scratch space, which a View must not share.
	resolver resolver
	lookups  lookupKeys
	// isCanceled is set in a View.
	isCanceled func() bool
}

// New returns the state of a new cluster, which has tokens and nothing else.
func New(tokens []*wire.Token) *State {
	state := &State{
		nextRepeatMicros: never,
		clusterVersion:   FormatVersion,
		depots:           map[string]*depot{},
		chargers:         newChargerTable(),
		removedBindings:  map[string]*wire.DeviceBinding{},
		controllers:      map[string]*controller{},
		expectedNodes:    map[string]*wire.ExpectedNode{},
		tokens:           map[string]*wire.Token{},
		clients:          clientTable{clients: map[uint64]*client{}},
		keys:             idempotency.NewTables(),
		audit:            audit.NewTrail(),
		capLog:           caplog.New(),
	}
	for _, token := range tokens {
		state.tokens[token.Id] = token
	}
	return state
}

// Apply applies one committed entry and takes ownership of it. It fails, without
// any change, only for an entry that this build does not know.
func (s *State) Apply(entry *wire.Entry) (*Effects, error) {
	if err := checkEntry(entry); err != nil {
		return nil, err
	}
	effects := &Effects{Results: make([]*wire.WriteResult, len(entry.Writes))}
	s.effects = effects
	previousVersion := s.clusterVersion
	s.raiseClusterVersion(entry.FormatVersion)
	s.advanceClock(entry.UnixMicros, entry.ZoneOffsets, entry.ClockUpdate)
	effects.clockLeadMicros = s.clock.unixMicros - entry.UnixMicros
	s.startCapHistory()
	s.migrateCapScopes(previousVersion)
	if entry.CommitStall != nil {
		s.getCapRecorder().RecordCommitStall(entry.CommitStall)
	}
	s.ConfirmFacts(entry.StoredFacts)
	s.recordRecoveryUse(entry)
	s.applyDivergence(entry.DivergedMemberNames)
	previousRevision := s.revision
	for index, write := range entry.Writes {
		effects.Results[index] = s.applyClientWrite(write)
	}
	for _, write := range entry.DepotWrites {
		s.applyDepotWrite(write)
	}
	for _, command := range entry.ControllerCommands {
		s.applyControllerCommand(command)
	}
	s.applyRestoreReports(entry)
	s.applyWitnesses(entry.Witnesses)
	s.applySiteContacts(entry.SiteContacts)
	s.addNodeKeys(entry.PutNodeKeys)
	s.applyTicketSeed(entry.TicketSeed)
	s.applyRecordGroupChange(entry.RecordGroupChange)
	s.applyBillingImport(entry.HasImportedBilling)
	if entry.DepotWork != nil {
		s.applyDepotWork(entry.DepotWork)
	}
	s.updateExpectedNodes(entry.PutNodes, entry.ForgottenNodeNames)
	s.deleteEndedRules()
	s.repeatReadings()
	s.expireDepartures()
	s.releaseHolds(previousRevision)
	if s.revision > 0 {
		s.startLineage(entry.UnixMicros)
	}
	s.updateTotals(entry.UnixMicros)
	s.updateCapScopes()
	s.updateDepotSpans()
	s.publishWideUpdates()
	for _, output := range effects.sessions {
		output.update.Revision = s.revision
		decodeFewRules(output.update)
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
		DepotCount:      len(s.depots),
		ChargerCount:    s.chargers.configuredCount,
		RuleCount:       s.rules.GetLength(),
		ControllerCount: len(s.ListControllers()),
	}
}

// getSortedValues returns the values of a map in key order.
func getSortedValues[V any](values map[string]V) []V {
	sorted := make([]V, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		sorted = append(sorted, values[key])
	}
	return sorted
}
