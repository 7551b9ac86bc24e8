package connectors

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestOmittedConnectorKeepsItsReport(t *testing.T) {
	var reports Reports
	charging := &chargerpb.Connector{Id: 2, State: chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING}
	reports.Record(1, &chargerpb.Status{Connectors: []*chargerpb.Connector{charging, {Id: 0}, {Id: math.MaxInt32}}})
	reports.Record(2, &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: 1, State: chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE}}})
	require.Len(t, reports, 2)
	assert.Same(t, charging, reports[1].Connector)
	assert.Equal(t, Counts{Plugged: 1, Demanding: 1, Drawing: 1}, reports.Count(true))
}

func TestConvertTime(t *testing.T) {
	var reports Reports
	reports.Record(unit.Instant(time.Hour), &chargerpb.Status{Clock: 5_000_000, Connectors: []*chargerpb.Connector{{Id: 1}}})
	instant, isKnown := reports[0].ConvertTime(-55_000_000)
	assert.True(t, isKnown)
	assert.Equal(t, unit.Instant(59*time.Minute), instant)
	for _, clock := range []int64{0, math.MinInt64, math.MaxInt64} {
		_, isKnown = reports[0].ConvertTime(clock)
		assert.False(t, isKnown, "clock %d", clock)
	}
}

func TestSessionKeepsItsSamplesThroughAReconnect(t *testing.T) {
	var reports Reports
	for _, session := range []*chargerpb.Session{{Id: 7, EnergyWh: 9000, SampledAt: 5, StateOfChargePercent: new(int32(40))}, {Id: 7, SampledAt: 1}} {
		reports.Record(0, &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: 1, Session: session}}})
		assert.EqualValues(t, 9000, reports[0].Session.EnergyWh)
		assert.EqualValues(t, 40, reports[0].Session.GetStateOfChargePercent())
	}
	reports.Record(0, &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: 1, Session: &chargerpb.Session{Id: 8}}}})
	assert.Zero(t, reports[0].Session.EnergyWh)
}
