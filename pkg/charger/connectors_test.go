package charger_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

func TestOnlyAChangeOfTheVehicleIsSentAtOnce(t *testing.T) {
	c := charger.Boot(charger.Persistent{})
	c.SetConnectors(&chargerpb.Connector{Id: 1, Session: &chargerpb.Session{Id: 1}})
	require.Len(t, c.HandleConnect(1).Status.Connectors, 1)
	c.SetConnectors(&chargerpb.Connector{Id: 1, Session: &chargerpb.Session{Id: 1, EnergyWh: 5}})
	assert.Nil(t, c.Advance(2).Status)
	c.SetConnectors(&chargerpb.Connector{Id: 1, Session: &chargerpb.Session{Id: 1, EnergyWh: 6, VehicleKey: charger.HashVehicleID("van-1")}})
	assert.EqualValues(t, 6, c.Advance(3).Status.Connectors[0].Session.EnergyWh)
}

func TestLargeConnectorsFitInAFrameWithTheirSessions(t *testing.T) {
	const clock = 1 << 46 // Two years.
	c := charger.Boot(charger.Persistent{})
	session := &chargerpb.Session{
		Id: math.MaxUint64, StartedAt: clock, EnergyWh: 1e6, SampledAt: clock, VehicleKey: charger.HashVehicleID("van-1"), StateOfChargePercent: new(int32(50)),
		StateOfChargeEnergyWh: 1e6, Needs: &chargerpb.ChargingNeeds{DepartureAt: clock, EnergyWh: 1e6, TargetPercent: 90, BatteryCapacityWh: 1e6},
	}
	large := &chargerpb.Connector{
		Id: 1, FaultCode: strings.Repeat("ä", 99), FaultText: strings.Repeat("x", 999), PowerWatts: new(int32(1e6)), RegisterWh: new(int64(1e12)), RegisterSampledAt: clock,
		Session: session, EndedSessions: []*chargerpb.Session{session, session, session},
	}
	c.SetConnectors(large, large, large)
	grant := &chargerpb.Grant{Epoch: 1 << 40, Sequence: 1, RuleVersion: 1 << 40, BootId: 1, LimitAmps: 500, ExpiresAt: clock + 1e6}
	for index := range charger.MaxStepCount {
		grant.Steps = append(grant.Steps, &chargerpb.Step{Clock: clock + int64(index) + 1e3, MaxAmps: int32(400 - index)})
	}
	c.HandleConnect(clock)
	for index, getStatus := range []func() *chargerpb.Status{
		func() *chargerpb.Status { return c.HandleGrant(clock, grant).Status },
		func() *chargerpb.Status { return c.HandleFence(clock, &chargerpb.Fence{Epoch: 1 << 41}).Status },
	} {
		status := getStatus()
		_, err := frame.Append(nil, &chargerpb.Uplink{Status: status})
		require.NoError(t, err)
		require.Len(t, status.Connectors, charger.MaxConnectorCount)
		assert.True(t, session.EqualVT(status.Connectors[1].Session))
		assert.Len(t, status.Connectors[1].EndedSessions, 1-index, "the answer to a fence also lists the steps")
	}
	assert.Len(t, large.EndedSessions, 3)
}

func TestSessionsThatEndInAnOutageAreSentUntilAnOwnerHasSavedThem(t *testing.T) {
	const second, start = int64(1e6), int64(1 << 40)
	listEndedIDs := func(status *chargerpb.Status) (ids []uint64) {
		for _, session := range status.Connectors[0].EndedSessions {
			ids = append(ids, session.Id)
		}
		return ids
	}
	// With a long key, only some of the sessions fit in a frame.
	for keyLength, expected := range map[int][]uint64{0: {3, 4, 5, 6, 7, 8, 9}, 46: {5, 6, 7, 8, 9}} {
		c := charger.Boot(charger.Persistent{})
		for id := uint64(1); id <= 9; id++ {
			clock := start + int64(id)
			session := &chargerpb.Session{Id: id, StartedAt: clock, SampledAt: clock, EndedAt: clock, EnergyWh: 50_000, VehicleKey: make([]byte, keyLength)}
			c.SetConnectors(&chargerpb.Connector{Id: 1, EndedSessions: []*chargerpb.Session{session}})
		}
		assert.Equal(t, expected, listEndedIDs(c.HandleConnect(start+second).Status))
		echoStatus := func(now int64) *chargerpb.Status {
			return c.HandleGrant(now, &chargerpb.Grant{BootId: 1, SeenClock: now - 1}).Status
		}
		assert.Equal(t, expected, listEndedIDs(echoStatus(start+2*second)))
		assert.Equal(t, expected, listEndedIDs(echoStatus(start+11*second)))
		assert.Equal(t, []uint64{9}, listEndedIDs(echoStatus(start+12*second)))
	}
}
