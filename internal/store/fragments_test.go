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
	assert.Zero(t, proposer.fragmentInLogCount)
}
