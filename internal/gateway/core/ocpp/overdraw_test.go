package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (h *harness) receiveCurrent(connectorID, amps int) {
	h.receiveSamples(connectorID, formatSample("Current.Import", "Outlet", amps))
	h.answerUpstream()
}

// The owner counts an overdraw only by a measurement that is dated after the cut.
func TestOldSampleOfOneConnectorHidesNoOverdrawOfTheOthers(t *testing.T) {
	for name, reportLastSample := range map[string]func(h *harness){
		"vacant":         func(h *harness) { h.reportConnectorStatus(1, "Available"); h.receiveCurrent(1, 32) },
		"suspended":      func(h *harness) { h.receiveCurrent(1, 32); h.reportConnectorStatus(1, "SuspendedEV") },
		"still charging": func(h *harness) { h.receiveCurrent(1, 4) },
	} {
		for _, otherAmps := range [][]int{{32}, {8, 8}} {
			h := newSharedLimitHarness(t)
			h.encoding.ConnectorCount = 3
			reportLastSample(h)
			h.advance(2 * time.Second)
			h.sendGrant(10, 10)
			var measuredAt int64
			for round := range 10 {
				for index, amps := range otherAmps {
					h.advance(time.Second)
					h.reportConnectorStatus(index+2, "Charging")
					h.receiveCurrent(index+2, amps)
					require.GreaterOrEqual(t, h.status.Ocpp.MeasuredAt, measuredAt, name)
					measuredAt = h.status.Ocpp.MeasuredAt
				}
				if round >= 3 {
					require.LessOrEqual(t, h.now.Sub(time.UnixMicro(measuredAt)), 2*time.Second, "%s, %v A", name, otherAmps)
					require.Greater(t, h.status.Ocpp.GetMeasuredAmps(), int32(11), "%s, %v A", name, otherAmps)
					require.Equal(t, name != "vacant", h.status.Ocpp.IsMeasurementLowerBound, name)
				}
			}
		}
	}
}

func TestOverdrawOfOneConnectorIsReportedWithoutAFurtherSample(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(10, 10)
	h.receiveCurrent(1, 4)
	h.advance(30 * time.Second)
	h.receiveCurrent(2, 32)
	sampledAt := h.now
	h.advance(2 * time.Second)
	require.Equal(t, sampledAt.UnixMicro(), h.status.Ocpp.MeasuredAt)
	require.EqualValues(t, 32, h.status.Ocpp.GetMeasuredAmps())
}

// Without a measurement for 150 s, the owner withdraws the trust.
func TestSamplesWithoutCurrentArriveAsALowerBound(t *testing.T) {
	for _, sample := range []string{
		formatSample("Current.Import", "Outlet", 0), formatSample("Power.Active.Import", "Outlet", 0), `{"measurand":"Current.Import","value":"0.2"}`,
	} {
		for _, limitAmps := range []int32{0, 20} {
			h := newChargingHarness(t)
			for index := range 6 {
				if h.advance(2 * time.Second); index == 3 {
					h.sendGrant(limitAmps, limitAmps)
				}
				h.receiveSamples(1, sample)
				require.Equal(t, new(int32(0)), h.status.Ocpp.MeasuredAmps, sample)
				require.Equal(t, h.now.UnixMicro(), h.status.Ocpp.MeasuredAt, sample)
			}
			require.True(t, h.status.Ocpp.IsMeasurementLowerBound, sample)
		}
	}
}
