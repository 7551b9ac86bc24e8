package records

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestLeaderEndsTheSessionsAndStatesOfRemovedChargers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	running, owner, now := c.waitForLeader().store.Load().group.Load(), c.newClient(pki.RoleController), time.Now().UnixMicro()
	labels := map[string]string{"region": "east"}
	readings := &wire.EnergyReport{DepotId: "north", Epoch: 1, Number: 1, UnixMicros: now, Context: &wire.DepotContext{TimeZone: "UTC", Labels: labels}}
	states := &wire.EventReport{DepotId: "north", Epoch: 1, Number: 1, UnixMicros: now}
	for _, id := range []string{"kept", "removed"} {
		readings.Connectors = append(readings.Connectors, &wire.ConnectorReadings{
			ChargerId: id, ConnectorId: 1, MaxWatts: 22_000, Readings: []*wire.SessionReading{{SessionId: 1, Start: now, UnixMicros: now}},
		})
		states.Events = append(states.Events, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: id, State: "plugged", UnixMicros: now})
	}
	for _, send := range []func() error{func() error { return owner.ReportEnergy(t.Context(), readings) }, func() error { return owner.ReportEvents(t.Context(), states) }} {
		_, err := retryCall(t.Context(), func() (any, error) { return nil, send() })
		require.NoError(t, err)
	}

	require.NoError(t, running.term.Load().findRemovals())

	require.NoError(t, running.machine.readSnapshot(func(store kv.Reader) error {
		sessions, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Until: now + 1, RequiresEnd: true, Limit: 10})
		require.NoError(t, err)
		events, err := eventlog.ReadPage(store, &wire.EventQuery{AfterNumber: new(uint64(2)), TokenLabels: labels})
		require.NoError(t, err)
		require.Equal(t, []int{1, 1}, []int{len(sessions.Sessions), len(events.Events)})
		assert.Equal(t, []string{"removed", "removed", ""}, []string{sessions.Sessions[0].ChargerId, events.Events[0].ChargerId, events.Events[0].State})
		return nil
	}))
}
