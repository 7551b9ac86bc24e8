package store

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// A complete update that included later entries would be followed by their
// incremental updates, and the controller could start an epoch twice (S10).
func TestRegistrationIsPublishedBeforeTheNextEntryIsApplied(t *testing.T) {
	m, log := newMachine(), &stalledLog{term: 1}
	term := newLeaderTerm(1, termConfig{log: log, machine: m, presence: &presenceTable{},
		logger: slog.New(slog.DiscardHandler), metrics: newMetrics(prometheus.NewRegistry(), m)})
	m.replaceTerm(term)
	defer m.replaceTerm(nil)
	var controllerCounts []int
	for _, name := range []string{"a", "b"} {
		registration := newControllerProposal(wire.ControllerCommand_ACTION_REGISTER, state.ControllerID{Name: name, Incarnation: 1})
		registration.handleEffects = func(*state.Effects) { controllerCounts = append(controllerCounts, m.state.GetCounts().ControllerCount) }
		require.NoError(t, term.proposer.submitProposal(registration, laneControl))
	}
	require.NoError(t, m.Apply(log.entries))
	assert.Equal(t, []int{1, 2}, controllerCounts)
}

func TestPanicInTheReplayOfAReplacedLogIsAnError(t *testing.T) {
	require.ErrorContains(t, guardedMachine{newMachine()}.Restore(nil), "panic in the replay")
}

func TestReadersShareTheDirectorysDepotsUntilTheStateChanges(t *testing.T) {
	m := newAdminMachine()
	addDepot := func(id string) {
		applied := newDepotProposal(t, id, 1)
		applied.entry.FormatVersion = state.FormatVersion
		require.NoError(t, m.applyGroup(nil, []*proposal{applied}))
	}
	listDepots := func(role pki.Role) []*wire.DepotEntry {
		directory, _ := m.getDirectory(pki.Peer{Role: role})
		return directory.Depots
	}
	addDepot("north")
	assert.Same(t, listDepots(pki.RoleAPI)[0], listDepots(pki.RoleGateway)[0])

	var snapshot bytes.Buffer
	require.NoError(t, m.Snapshot()(&snapshot))
	addDepot("south")
	assert.Len(t, listDepots(pki.RoleGateway), 2)
	require.NoError(t, m.Restore(&snapshot))
	assert.Len(t, listDepots(pki.RoleGateway), 1)
}
