package ocpp_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func (h *harness) receiveSamples(connectorID int, samples string) {
	h.receive(`[2,"a","MeterValues",{"connectorId":%d,"meterValue":[{"timestamp":%q,"sampledValue":[%s]}]}]`, connectorID, codec.FormatTime(h.now), samples)
}

func formatSample(measurand, location string, value int) string {
	return fmt.Sprintf(`{"measurand":%q,"location":%q,"value":"%d"}`, measurand, location, value)
}

func TestSamplesOfDifferentTimesShowOnlyARealOverdraw(t *testing.T) {
	for _, test := range []struct {
		// samples has pairs of a connector and its current.
		samples          [][2]int
		expectedPeakAmps int32
	}{
		{[][2]int{{1, 16}, {2, 16}, {1, 32}, {2, 0}, {1, 32}}, 32},
		{[][2]int{{1, 16}, {2, 16}, {1, 26}, {1, 26}, {2, 6}, {1, 26}}, 32},
		{[][2]int{{1, 32}, {2, 16}, {1, 16}, {2, 16}}, 32},
		{[][2]int{{1, 32}, {2, 32}, {1, 32}}, 64},
	} {
		h := newChargingHarness(t)
		var peakAmps int32
		for _, sample := range test.samples {
			h.advance(5 * time.Second)
			h.receiveSamples(sample[0], formatSample("Current.Import", "Outlet", sample[1]))
			peakAmps = max(peakAmps, h.status.Ocpp.GetMeasuredAmps())
		}
		require.Equal(t, test.expectedPeakAmps, peakAmps, test.samples)
	}
}

func TestInletSampleIsNotTakenForTheOutput(t *testing.T) {
	h := newChargingHarness(t)
	h.encoding.PhaseCount, h.encoding.MilliwattsPerAmp = 3, 500_000
	inlet := formatSample("Power.Active.Import", "Inlet", 60_000)
	h.receiveSamples(1, inlet)
	require.EqualValues(t, 79, h.status.Ocpp.GetMeasuredAmps(), "60 kW on three phases of at most 253 V")
	h.receiveSamples(1, inlet+","+formatSample("Power.Active.Import", "Outlet", 50_000))
	require.EqualValues(t, 100, h.status.Ocpp.GetMeasuredAmps())
}

func TestLoadOfTheBuildingIsNotThatOfAVacantCharger(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(0, 0)
	h.receiveSamples(0, formatSample("Current.Import", "Inlet", 50))
	require.Nil(t, h.status.Ocpp.MeasuredAmps)
}

func TestNeutralCurrentIsThatOfASinglePhaseCharger(t *testing.T) {
	h := newChargingHarness(t)
	h.receiveSamples(1, `{"measurand":"Current.Import","phase":"N","value":"32"}`)
	require.EqualValues(t, 32, h.status.Ocpp.GetMeasuredAmps())
}

func TestPhaseCurrentAtTheInletCountsIfThePowerExplainsIt(t *testing.T) {
	for inletAmps, expectedAmps := range map[int]int32{32: 32, 90: 10} {
		h := newChargingHarness(t)
		h.encoding.PhaseCount = 3
		h.receiveSamples(1, fmt.Sprintf(`{"measurand":"Current.Import","location":"Inlet","phase":"L1","value":"%d"},`, inletAmps)+formatSample("Power.Active.Import", "Outlet", 7360))
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps())
	}
}

func TestInletOfTheStationCountsOnlyIfNoOutletIsSampled(t *testing.T) {
	h := newChargingHarness(t)
	for _, expectedAmps := range []int32{0, 0, 60} {
		h.receiveSamples(0, formatSample("Current.Import", "Inlet", 60))
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps())
		h.advance(time.Minute)
	}
}

func TestDrawBeforeTheFirstGrantIsReportedOnRequest(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, limitAmps := range []int32{0, 21} {
			h := newHarness(t, version, func(_ *harness, config *ocppcharger.Config) { config.MeterPeriod = time.Minute })
			h.plug()
			h.sendGrant(limitAmps, limitAmps)
			h.connect()
			h.advance(3 * time.Second)
			h.session.HandleFrame(h.now, &chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: 2}})
			h.advance(time.Second)
			require.Equal(t, limitAmps, h.status.Ocpp.InheritedDrawAmps)
			require.Nil(t, h.status.Ocpp.MeasuredAmps, "the owner would take it for an overdraw of 0 A")
		}
	})
}

func TestAlignedSampleCountsOnlyWithoutPeriodicOnes(t *testing.T) {
	const aligned = `{"measurand":"Current.Import","context":"Sample.Clock","value":"%d"}`
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	for _, test := range []struct {
		sample       string
		delay        time.Duration
		expectedAmps int32
	}{
		{fmt.Sprintf(aligned, 20), time.Second, 20},
		{formatSample("Current.Import", "Outlet", 10), time.Second, 10},
		{fmt.Sprintf(aligned, 18), time.Minute, 10},
		{fmt.Sprintf(aligned, 18), 10 * time.Second, 18},
		{`{"measurand":"Current.Import","context":"Trigger","value":"10"}`, time.Second, 10},
		{fmt.Sprintf(aligned, 19), 10 * time.Second, 19},
		{formatSample("Current.Import", "Outlet", 10), time.Second, 10},
		{fmt.Sprintf(aligned, 18), 3 * time.Minute, 18},
	} {
		h.advance(test.delay)
		h.receiveSamples(1, test.sample)
		h.answerUpstream()
		require.Equal(t, test.expectedAmps, h.status.Ocpp.GetMeasuredAmps())
	}
}

func TestWattsAreConvertedByThePreviousVoltageWhileAVehicleMaySettle(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.charger.Config.WattsPerAmp = 1000
	h.reportStart(1, "DRIVER-A")
	for _, milliwatts := range []int64{1_000_000, 500_000} {
		h.encoding = h.encoding.CloneVT()
		h.encoding.MilliwattsPerAmp = milliwatts
		h.sendGrant(20, 20)
	}
	for _, expectedAmps := range []int32{20, 20, 40} {
		h.receiveSamples(1, formatSample("Power.Active.Import", "Outlet", 20_000))
		h.answerUpstream()
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps())
		h.advance(70 * time.Second)
	}
}

func TestAlignedSampleAboveTheLimitWaitsForATriggeredOne(t *testing.T) {
	const triggered = `{"measurand":%q,"context":"Trigger","value":"%d"}`
	for name, test := range map[string]struct {
		sample       string
		expectedAmps int32
	}{
		"within the limit": {fmt.Sprintf(triggered, "Current.Import", 10), 10},
		"above the limit":  {fmt.Sprintf(triggered, "Current.Import", 17), 17},
		"only the energy":  {fmt.Sprintf(triggered, "Energy.Active.Import.Register", 10), 18},
		"less exact":       {fmt.Sprintf(triggered, "Power.Active.Import", 2300), 18},
		"no current":       {fmt.Sprintf(triggered, "Current.Import", 0), 18},
		"another mean":     {`{"measurand":"Current.Import","context":"Sample.Clock","value":"19"}`, 19},
	} {
		h := newScriptedHarness(t, codec.Version16)
		h.reportStart(1, "DRIVER-A")
		h.reconnectProxy(10)
		h.reportStatus("Charging", "")
		h.interceptCall = func(call codec.Frame) string {
			return map[string]string{"TriggerMessage": `{"status":"Accepted"}`}[call.Action]
		}
		h.sent = nil
		h.receiveSamples(1, `{"measurand":"Current.Import","context":"Sample.Clock","value":"18"}`)
		h.answerUpstream()
		require.Nil(t, h.status.Ocpp.MeasuredAmps, name)
		require.Contains(t, joinPayloads(selectCalls(h.sent, "TriggerMessage")), "MeterValues", name)
		h.advance(time.Second)
		h.receiveSamples(1, test.sample)
		h.answerUpstream()
		require.Contains(t, []int32{0, test.expectedAmps}, h.status.Ocpp.GetMeasuredAmps(), name)
		h.advance(5 * time.Second)
		require.Equal(t, test.expectedAmps, h.status.Ocpp.GetMeasuredAmps(), name)
	}
}

func TestOnlyAPeriodicSampleWithoutPowerShowsThatALimitInWattsIsUnchecked(t *testing.T) {
	const current = `{"measurand":"Current.Import","context":%q,"value":"16"}`
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	h.encoding.MilliwattsPerAmp = 230_000
	for _, test := range []struct {
		sample       string
		expectedAmps int32
		hasWarning   bool
	}{
		{fmt.Sprintf(current, "Transaction.Begin"), 0, false},
		{formatSample("Power.Active.Import", "Outlet", 2300), 10, false},
		{fmt.Sprintf(current, "Trigger"), 10, false},
		{fmt.Sprintf(current, "Sample.Clock"), 10, false},
		{fmt.Sprintf(current, "Sample.Periodic"), 0, true},
	} {
		h.receiveSamples(1, test.sample)
		h.answerUpstream()
		require.Equal(t, test.expectedAmps, h.status.Ocpp.GetMeasuredAmps(), test.sample)
		require.Equal(t, test.hasWarning, strings.Contains(strings.Join(h.status.Ocpp.Warnings, ""), "needs Power.Active.Import"), test.sample)
	}
}

func TestOwnerGetsNoPartialSumWhileAnAlignedSampleIsHeld(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"TriggerMessage": `{"status":"Accepted"}`}[call.Action]
	}
	for index, amps := range []int{32, 6} {
		h.receiveSamples(index+1, fmt.Sprintf(`{"measurand":"Current.Import","context":"Sample.Clock","value":"%d"}`, amps))
		h.answerUpstream()
		require.Nil(t, h.status.Ocpp.MeasuredAmps)
	}
	h.advance(6 * time.Second)
	require.GreaterOrEqual(t, h.status.Ocpp.GetMeasuredAmps(), int32(32))
}

func TestMeanOfOneConnectorIsNotAddedToTheTriggeredSampleOfAnother(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"TriggerMessage": `{"status":"Accepted"}`}[call.Action]
	}
	receiveCurrent := func(connectorID int, context string, amps int) {
		h.receiveSamples(connectorID, fmt.Sprintf(`{"measurand":"Current.Import","context":%q,"value":"%d"}`, context, amps))
		h.answerUpstream()
		require.LessOrEqual(t, h.status.Ocpp.GetMeasuredAmps(), int32(20))
	}
	receiveCurrent(2, "Sample.Clock", 20)
	h.advance(10 * time.Second)
	receiveCurrent(1, "Sample.Clock", 13)
	receiveCurrent(2, "Sample.Clock", 7)
	receiveCurrent(1, "Trigger", 20)
	receiveCurrent(2, "Trigger", 0)
	require.EqualValues(t, 20, h.status.Ocpp.GetMeasuredAmps())
}

func TestOnlyTheFirstMeanAfterTheEndOfATransactionIsDiscarded(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.reportConnectorStatus(2, "Available")
	h.advance(time.Minute)
	h.sendGrant(0, 0)
	for _, expectedAmps := range []int32{0, 16} {
		h.advance(20 * time.Second)
		h.receiveSamples(2, `{"measurand":"Current.Import","context":"Sample.Clock","value":"16"}`)
		h.answerUpstream()
		h.advance(7 * time.Second)
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps())
	}
}

func TestMeanThatExceedsTheLimitWithAHeldOneOutlastsTheReplacementOfThatOne(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"TriggerMessage": `{"status":"Accepted"}`}[call.Action]
	}
	receiveCurrent := func(connectorID int, context string) {
		h.receiveSamples(connectorID, fmt.Sprintf(`{"measurand":"Current.Import","context":%q,"value":"20"}`, context))
		h.answerUpstream()
	}
	receiveCurrent(2, "Sample.Clock")
	h.advance(10 * time.Second)
	receiveCurrent(1, "Sample.Clock")
	receiveCurrent(2, "Sample.Clock")
	receiveCurrent(1, "Trigger")
	h.advance(7 * time.Second)
	require.EqualValues(t, 40, h.status.Ocpp.GetMeasuredAmps())
}

func TestSecondMeanAfterTheEndOfATransactionCountsWhileTheStatusStaysCharging(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.reportEnd(1, "DRIVER-A", "Local", h.now)
	h.sendGrant(10, 10)
	for _, expectedAmps := range []int32{0, 32} {
		h.advance(20 * time.Second)
		h.receiveSamples(1, `{"measurand":"Current.Import","context":"Sample.Clock","value":"32"}`)
		h.answerUpstream()
		h.advance(7 * time.Second)
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps())
	}
}

func TestCurrentWithoutAPhaseIsNamedAndCountsAsALowerBound(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
	h.encoding.PhaseCount = 3
	h.sendGrant(20, 6)
	h.receiveSamples(1, formatSample("Current.Import", "Outlet", 30))
	require.Contains(t, strings.Join(h.status.Ocpp.Warnings, ""), "they have no phase")
	require.EqualValues(t, 10, h.status.Ocpp.GetMeasuredAmps())
	require.True(t, h.status.Ocpp.IsMeasurementLowerBound)
}

func TestHiddenClockThatIsAheadIsNamedAndRaisesNoLimit(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock), func(_ *harness, config *ocppcharger.Config) {
		config.MeterPeriod = 5 * time.Second
	})
	h.charger.StepClock(time.Hour)
	h.sendGrant(20, 6)
	h.plug()
	h.advance(15 * time.Second)
	h.sendGrant(20, 6)
	h.requireLimit(6)
	require.Regexp(t, "has timestamps that are off by", h.status.Ocpp.Warnings)
}

func (h *harness) receiveMean(connectorID, amps int) {
	h.receiveSamples(connectorID, fmt.Sprintf(`{"measurand":"Current.Import","context":"Sample.Clock","value":"%d"}`, amps))
	h.answerUpstream()
	h.advance(7 * time.Second)
}

func TestFirstMeanOfAConnectionIsDiscardedAtAVacantConnector(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.reportConnectorStatus(2, "Available")
	h.reconnectProxy(0)
	for _, expectedAmps := range []int32{0, 16} {
		h.advance(20 * time.Second)
		h.receiveMean(2, 16)
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps())
	}
}

// The means are a minute apart, and the first is 20 A under a limit of 20 A. An expected value of 0 stands for no new measurement.
func TestMeanThatFallsAfterACutCountsOnlyOnceItsIntervalFollowsTheCut(t *testing.T) {
	for name, test := range map[string]struct {
		cutDelay            time.Duration
		means, expectedAmps []int
	}{
		"obeyed":        {40 * time.Second, []int{18, 10}, []int{0, 10}},
		"obeyed late":   {50 * time.Second, []int{19, 13, 10}, []int{0, 0, 10}},
		"ignored":       {20 * time.Second, []int{20}, []int{20}},
		"partly obeyed": {20 * time.Second, []int{18, 16}, []int{0, 16}},
	} {
		h := newScriptedHarness(t, codec.Version16)
		h.reportStart(1, "DRIVER-A")
		h.sendGrant(20, 20)
		h.receiveMean(1, 20)
		h.advance(test.cutDelay - 7*time.Second)
		h.sendGrant(10, 10)
		h.advance(time.Minute - test.cutDelay)
		for index, amps := range test.means {
			sampledAt, actualAmps := h.now, 0
			if h.receiveMean(1, amps); h.status.Ocpp.MeasuredAt >= sampledAt.Add(-time.Second).UnixMicro() {
				actualAmps = int(h.status.Ocpp.GetMeasuredAmps())
			}
			require.Equal(t, test.expectedAmps[index], actualAmps, "%s, mean %d", name, index)
			h.advance(53 * time.Second)
		}
	}
}

func TestMeanOfAnEndedTransactionIsNotAddedToTheSampleOfAnother(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.reportConnectorStatus(1, "Available")
	h.advance(5 * time.Second)
	h.receiveSamples(1, `{"measurand":"Current.Import","context":"Sample.Clock","value":"9"}`)
	h.receiveSamples(2, `{"measurand":"Current.Import","context":"Trigger","value":"20"}`)
	require.EqualValues(t, 20, h.status.Ocpp.GetMeasuredAmps())
}

func TestQueuedSampleOfAClockThatIsAheadIsNotTakenForALiveOne(t *testing.T) {
	for _, offset := range []time.Duration{27 * time.Second, 70 * time.Minute} {
		for age, isUsable := range map[time.Duration]bool{0: true, offset - 5*time.Second: false, offset: false} {
			h := newHarness(t, codec.Version16, withQuirks(ocppcharger.StuckClock, ocppcharger.LacksTrigger))
			h.charger.StepClock(offset)
			h.sendGrant(20, 20)
			h.advance(15 * time.Second)
			h.receive(`[2,"a","MeterValues",{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[%s]}]}]`,
				codec.FormatTime(h.now.Add(offset-age)), formatSample("Current.Import", "Outlet", 16))
			require.Equal(t, isUsable, h.status.Ocpp.MeasuredAmps != nil, "offset %v, age %v", offset, age)
		}
	}
}
