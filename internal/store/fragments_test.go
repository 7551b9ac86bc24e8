package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func newAdminMachine() *machine {
	m := newMachine()
	m.state = state.New([]*wire.Token{{Id: "admin", Role: "admin"}})
	return m
}

// newDepotProposal has about 120 bytes for each charger.
func newDepotProposal(t *testing.T, id string, chargerCount int) *proposal {
	depot := &wire.Depot{Id: id, TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "root", RatingAmps: 100}}}
	for number := range chargerCount {
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: fmt.Sprintf("%s-%0100d", id, number), Circuit: "root", MaxAmps: 32, MinAmps: 6, PhaseMask: 7})
	}
	write, refusal := state.PrepareWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{depot}}}})
	require.Nil(t, refusal)
	return &proposal{entry: &wire.Entry{Writes: []*wire.ClientWrite{write}}}
}

func TestFragmentsSurviveSnapshotsAndALeaderThatLeftSome(t *testing.T) {
	leader, log := newAdminMachine(), &stalledLog{}
	startTerm := func(number uint64) *proposer {
		log.term = number
		leader.replaceTerm(newLeaderTerm(number, termConfig{
			log: log, machine: leader, presence: &presenceTable{}, logger: slog.New(slog.DiscardHandler), metrics: newMetrics(prometheus.NewRegistry(), leader),
		}))
		return leader.term.proposer
	}
	defer leader.replaceTerm(nil)
	require.NoError(t, startTerm(1).submitProposal(newDepotProposal(t, "lost", 8_000), laneBulkOperator))
	log.entries = log.entries[:2]
	saved, replyCount := newDepotProposal(t, "saved", 9_000), 0
	saved.handleEffects = func(*state.Effects) { replyCount++ }
	require.NoError(t, startTerm(2).submitProposal(saved, laneBulkOperator))

	follower := newAdminMachine()
	for index := 0; index < len(log.entries); index++ { //nolint:intrange // The log grows.
		assert.Zero(t, follower.state.GetCounts().ChargerCount)
		assert.Less(t, len(log.entries[index]), maxFragmentBytes+100)
		require.NoError(t, leader.Apply(log.entries[index:index+1]))
		require.NoError(t, follower.Apply(log.entries[index:index+1]))
		var snapshot bytes.Buffer
		require.NoError(t, follower.Snapshot()(&snapshot))
		follower = newMachine()
		require.NoError(t, follower.Restore(&snapshot))
	}
	assert.Equal(t, 1, replyCount)
	assert.Equal(t, 9_000, follower.state.GetCounts().ChargerCount)
	expected, _ := leader.takeSnapshot().ComputeChecksum()
	actual, _ := follower.takeSnapshot().ComputeChecksum()
	assert.Equal(t, expected, actual)
}

func TestSafetyWritesWaitForOneWindowOfALargeEntry(t *testing.T) {
	proposer, log := newTestProposer()
	large, small, bulk := newSizedProposal(100*maxFragmentBytes), newSizedProposal(100), newSizedProposal(3*maxFragmentBytes)
	require.NoError(t, proposer.submitProposal(large, laneBulkOperator))
	require.NoError(t, proposer.submitProposal(small, laneSafety))
	require.NoError(t, proposer.submitProposal(bulk, laneBulkSafety))
	var committed []*proposal
	for len(committed) < len(log.entries) {
		committed = append(committed, proposer.takeProposals(binary.BigEndian.Uint64(log.entries[len(committed)]))...)
	}
	assert.Equal(t, fragmentWindowCount, slices.Index(committed, small))
	assert.Equal(t, fragmentWindowCount+4, slices.Index(committed, bulk))
}

func TestLargeEntryFailsIfTheLogRefusesAFragment(t *testing.T) {
	proposer, log := newTestProposer()
	var failures []error
	large := newSizedProposal(100 * maxFragmentBytes)
	large.handleFailure = func(err error) { failures = append(failures, err) }
	require.NoError(t, proposer.submitProposal(large, laneBulkOperator))
	log.err = replica.ErrNotLeader
	for _, data := range log.entries {
		proposer.takeProposals(binary.BigEndian.Uint64(data))
	}
	assert.Equal(t, []error{replica.ErrNotLeader}, failures)
	assert.Zero(t, proposer.lanes.backlogBytes)
	assert.Zero(t, proposer.fragmentInLogBytes)
}

// buildFragments returns the log entries of one write, each time from a new proposer.
func buildFragments(t *testing.T, depotID string, chargerCount int) [][]byte {
	proposer, log := newTestProposer()
	require.NoError(t, proposer.submitProposal(newDepotProposal(t, depotID, chargerCount), laneBulkOperator))
	proposer.takeProposals()
	return log.entries
}

// Up to version 3, the proposer of an ended term could append fragments in a later term.
func TestInterleavedFragmentsAreNeverJoined(t *testing.T) {
	const currentCount, nextCount = 9_000, 5_000
	stale, current, next := buildFragments(t, "south", currentCount), buildFragments(t, "north", currentCount), buildFragments(t, "west", nextCount)
	for name, test := range map[string]struct{ entries, expectedEntries [][]byte }{
		"equal counts, so the leader acknowledged the write": {slices.Concat(current[:2], stale[:2], current[2:], next), slices.Concat(current, next)},
		"unequal counts, so every member stopped":            {slices.Concat(current[:1], stale[:3], current[1:], next), next},
		"stale fragments after the last one":                 {slices.Concat(stale[:1], current, stale[1:3], next), slices.Concat(current, next)},
	} {
		t.Run(name, func(t *testing.T) {
			expected, actual := newAdminMachine(), newAdminMachine()
			require.NoError(t, expected.Apply(test.expectedEntries))
			require.GreaterOrEqual(t, expected.state.GetCounts().ChargerCount, nextCount)
			for entries := range slices.Chunk(test.entries, 1) {
				require.NoError(t, actual.Apply(entries))
				var snapshot bytes.Buffer
				require.NoError(t, actual.Snapshot()(&snapshot))
				require.NoError(t, actual.Restore(&snapshot))
			}
			expectedChecksum, _ := expected.takeSnapshot().ComputeChecksum()
			actualChecksum, _ := actual.takeSnapshot().ComputeChecksum()
			assert.Equal(t, expectedChecksum, actualChecksum)
		})
	}
}

func TestEntryContinuesFromASnapshotWithoutProposalIDs(t *testing.T) {
	entries, member := buildFragments(t, "north", 9_000), newAdminMachine()
	require.NoError(t, member.Apply(entries[:2]))
	for _, fragment := range member.fragments[laneBulkOperator] {
		fragment.ProposalId = 0
	}
	require.NoError(t, member.Apply(entries[2:]))
	assert.Equal(t, 9_000, member.state.GetCounts().ChargerCount)
}

func TestEndedTermAppendsNothing(t *testing.T) {
	leader, log := newAdminMachine(), &stalledLog{term: 2}
	ended := newLeaderTerm(1, termConfig{
		log: log, machine: leader, presence: &presenceTable{}, logger: slog.New(slog.DiscardHandler), metrics: newMetrics(prometheus.NewRegistry(), leader),
	})
	var failure error
	large := newDepotProposal(t, "north", 9_000)
	large.handleFailure = func(err error) { failure = err }
	require.NoError(t, ended.proposer.submitProposal(large, laneBulkOperator))
	assert.ErrorIs(t, failure, replica.ErrNotLeader)
	assert.ErrorIs(t, ended.proposer.submitProposal(newSizedProposal(100), laneControl), replica.ErrNotLeader)
	assert.Empty(t, log.entries)
}
