package store

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func TestNewLeaderResumesTheBalancingInSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, log := newAdminMachine(), &stalledLog{term: 2}
		applyProposal := func(applied *proposal) {
			applied.entry.FormatVersion = state.FormatVersion
			require.NoError(t, m.applyGroup(nil, []*proposal{applied}))
		}
		for index := range 50 {
			applyProposal(newDepotProposal(t, fmt.Sprint("depot-", index), 500))
		}
		for _, name := range []string{"a", "b"} {
			applyProposal(newControllerProposal(wire.ControllerCommand_ACTION_REGISTER, state.ControllerID{Name: name, Incarnation: 1}))
		}
		require.True(t, m.state.HasOverloadedController())

		term := newLeaderTerm(2, termConfig{log: log, machine: m, presence: &presenceTable{},
			logger: slog.New(slog.DiscardHandler), metrics: newMetrics(prometheus.NewRegistry(), m)})
		m.replaceTerm(term)
		defer m.replaceTerm(nil)
		stepCount := 0
		for range fleet.WorkInterval / timerInterval {
			time.Sleep(timerInterval)
			term.proposeBalanceStep()
			require.NoError(t, m.Apply(log.entries[stepCount:]))
			stepCount = len(log.entries)
		}
		require.False(t, m.state.CanBalance())
		require.Greater(t, stepCount, 10)
	})
}
