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
