package metering_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// source is a charger of one phase at 32 A, with an exact clock.
type source struct {
	connector.Limits
}

func (source) GetEncoding() *chargerpb.OcppEncoding {
	return &chargerpb.OcppEncoding{ConnectorCount: 1, PhaseCount: 1, Voltage: 230}
}
func (source) HasAcceptedGrant() bool                            { return true }
func (source) FindAcceptedAmps(time.Time) int32                  { return 32 }
func (source) IsPaused(time.Time) bool                           { return false }
func (source) ConvertTimestamp(_, timestamp time.Time) time.Time { return timestamp }

var startedAt = time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)

// newChargingStation has a session that began at 500 kWh.
func newChargingStation() *metering.Station {
	meters, connectors := metering.NewStation(connector.Config{Version: codec.Version16, OpenedAt: startedAt}, source{}, source{})
	connectors.HandleStatus(startedAt, connector.Message{Report: &codec.Report{ConnectorID: "1", Status: "Charging"}, OccurredAt: startedAt})
	meters.StartSession(startedAt, 1, 500_000)
	return meters
}

// recordSamples takes lists of sampledValue.
func recordSamples(t *testing.T, meters *metering.Station, now time.Time, lists ...string) {
	var elements []string
	for _, list := range lists {
		elements = append(elements, fmt.Sprintf(`{"timestamp":%q,"sampledValue":[%s]}`, codec.FormatTime(now), list))
	}
	values, err := metering.ParseValues([]byte("[" + strings.Join(elements, ",") + "]"))
	require.NoError(t, err)
	meters.RecordValues(now, 1, values)
}

func TestEnergyOfASessionInEachFormOfTheRegister(t *testing.T) {
	const begin = `{"value":"500000","context":"Transaction.Begin"}`
	for name, messages := range map[string][][]string{
		"plain":                     {{`{"value":"509000"}`}},
		"one phase":                 {{`{"value":"509000","phase":"L1"}`}},
		"three phases":              {{`{"value":"170000","phase":"L1"},{"value":"170000","phase":"L2"},{"value":"169000","phase":"L3"}`}},
		"an element for each phase": {{`{"value":"300000","phase":"L1"}`, `{"value":"209000","phase":"L2"}`}},
		"total and phases":          {{`{"value":"509000"},{"value":"170000","phase":"L1"}`}},
		"start at the end":          {{`{"value":"509000"},` + begin}},
		"start in a later element":  {{`{"value":"509000"}`, begin}},
		"relative":                  {{`{"value":"0"}`}, {`{"value":"9000"}`}},
		"relative with the start":   {{`{"value":"4000"},` + begin}, {`{"value":"9000"},` + begin}},
		"one sample of 0":           {{`{"value":"504000"}`}, {`{"value":"0"}`}, {`{"value":"509000"}`}},
		"rounded below the start":   {{`{"value":"499","unit":"kWh"}`}, {`{"value":"509","unit":"kWh"}`}},
	} {
		meters := newChargingStation()
		for _, lists := range messages {
			recordSamples(t, meters, startedAt, lists...)
			require.LessOrEqual(t, meters.SumEnergy().SessionWh, 9000.0, name)
		}
		require.Equal(t, metering.Energy{SessionWh: 9000}, meters.SumEnergy(), name)
	}
}

func TestSampleIsRequestedOnceAVehicleHasChargedWithoutOne(t *testing.T) {
	meters := newChargingStation()
	needsSampleAfter := func(seconds time.Duration) bool {
		_, needsSample := meters.Step(startedAt.Add(seconds*time.Second), &timer.Timer{})
		return needsSample
	}
	recordSamples(t, meters, startedAt.Add(time.Minute), `{"measurand":"Current.Import","value":"16"}`)
	require.False(t, needsSampleAfter(125))
	require.True(t, needsSampleAfter(135))
	meters.RecordTrigger(startedAt.Add(135 * time.Second))
	require.False(t, needsSampleAfter(140))
}

func TestNewestRegisterAndStateOfChargeCountInAnyOrder(t *testing.T) {
	formatElement := func(minute, value int, context string) string {
		return fmt.Sprintf(`{"timestamp":%q,"sampledValue":[{"value":"%d","context":%q},{"value":"%[2]d","context":%[3]q,"measurand":"SoC"}]}`,
			codec.FormatTime(startedAt.Add(time.Duration(minute)*time.Minute)), value, context)
	}
	for _, elements := range [][2]string{
		{formatElement(1, 40, "Sample.Periodic"), formatElement(2, 80, "Sample.Periodic")},
		{formatElement(2, 40, "Sample.Clock"), formatElement(2, 80, "Transaction.End")},
		{formatElement(2, 40, "Sample.Clock"), formatElement(1, 80, "Transaction.End")},
	} {
		for _, list := range []string{elements[0] + "," + elements[1], elements[1] + "," + elements[0]} {
			values, err := metering.ParseValues([]byte("[" + list + "]"))
			require.NoError(t, err)
			require.Equal(t, metering.Reading{RegisterWh: new(80.0), StateOfChargePercent: new(int32(80))}, values.GetReading(), list)
		}
	}
}
