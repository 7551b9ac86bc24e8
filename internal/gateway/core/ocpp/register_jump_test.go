package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// sendTransaction sends a message with the present time for each of registersWh, of which the first is the start and the last the end.
func (r *recordingRun) sendTransaction(interval time.Duration, registersWh []int, afterMessage func(index int)) {
	transactionID := ""
	for index, registerWh := range registersWh {
		r.skipTime(interval)
		timestamp := codec.FormatTime(r.now)
		message := modelMessage{action: "MeterValues", payload: fmt.Sprintf(`{"connectorId":1,"transactionId":%s,"meterValue":[{"timestamp":%q,"sampledValue":[{"value":"%d"}]}]}`, transactionID, timestamp, registerWh)}
		switch index {
		case 0:
			message = modelMessage{action: "StartTransaction", payload: fmt.Sprintf(`{"connectorId":1,"idTag":"A","meterStart":%d,"timestamp":%q}`, registerWh, timestamp)}
			transactionID = codec.AssignTransactionID(codec.Frame{Action: message.action, Payload: []byte(message.payload)})
		case len(registersWh) - 1:
			message = modelMessage{action: "StopTransaction", payload: fmt.Sprintf(`{"transactionId":%s,"meterStop":%d,"reason":"EVDisconnected","timestamp":%q}`, transactionID, registerWh, timestamp)}
		}
		r.sendMessage(message)
		afterMessage(index)
	}
	r.sendStatus("Available", "")
}

func TestJumpOfARegisterIsNoEnergyAndLeavesTheSessionIncomplete(t *testing.T) {
	for name, test := range map[string]struct {
		risesWh      []int
		expectedWh   int64
		isIncomplete bool
	}{
		"lasting jump":          {[]int{0, 300, 50_600, 50_900, 51_200}, 900, true},
		"jump above 1 MWh":      {[]int{0, 300, 2_000_600, 2_000_900, 2_001_200}, 900, true},
		"jump of the end":       {[]int{0, 300, 600, 50_900}, 600, true},
		"two jumps":             {[]int{0, 300, 50_600, 90_900, 91_200, 91_500}, 900, true},
		"jump that is undone":   {[]int{0, 300, 50_600, 50_900, 1200, 1500}, 1500, true},
		"one wrong sample":      {[]int{0, 300, 50_600, 900, 1200}, 1200, false},
		"three times the power": {[]int{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 11_000}, 11_000, false},
	} {
		for _, startWh := range []int{0, 1000, lifetimeWh} {
			r := newRecordingRun(t, codec.Version16, 1)
			r.skipTime(3 * time.Minute)
			var registersWh []int
			for _, riseWh := range test.risesWh {
				registersWh = append(registersWh, startWh+riseWh)
			}
			r.sendTransaction(time.Minute, registersWh, func(index int) {
				if name == "lasting jump" && index == 3 {
					running, _ := r.readRecords()
					require.False(t, running[0].LacksFinalReading, "a running session is not incomplete")
					r.reconnect()
				}
			})
			sessions, depotWh := r.readRecords()
			require.Len(t, sessions, 1, name)
			require.Equal(t, test.expectedWh, sessions[0].Amount.GetEnergyWh(), "%s, start of %d Wh", name, startWh)
			require.Equal(t, test.expectedWh, depotWh, name)
			require.Equal(t, test.isIncomplete, sessions[0].LacksFinalReading, name)
		}
	}
}

func TestSessionWhoseEndHasNoRegisterIsIncomplete(t *testing.T) {
	for name, test := range map[string]struct {
		registersWh  []int
		isIncomplete bool
	}{
		"end of 0":                 {[]int{lifetimeWh, lifetimeWh + 300, 0}, true},
		"end of 0 without samples": {[]int{lifetimeWh, 0}, true},
		"negative end":             {[]int{lifetimeWh, lifetimeWh + 300, -1}, true},
		"no energy":                {[]int{lifetimeWh, lifetimeWh}, false},
		"no meter":                 {[]int{0, 0}, false},
		"relative samples":         {[]int{lifetimeWh, 300, 600}, false},
		"relative samples of 0":    {[]int{lifetimeWh, 0, 0}, false},
	} {
		r := newRecordingRun(t, codec.Version16, 1)
		r.sendTransaction(time.Minute, test.registersWh, func(int) {})
		sessions, _ := r.readRecords()
		require.Len(t, sessions, 1, name)
		require.Equal(t, test.isIncomplete, sessions[0].LacksFinalReading, name)
	}
}

// The last sample is 6 kWh too high, which the station could have delivered in its time.
func TestFinalReadingBelowTheLastSample(t *testing.T) {
	r := newRecordingRun(t, codec.Version16, 1)
	r.sendTransaction(15*time.Minute, []int{lifetimeWh, lifetimeWh + 1000, lifetimeWh + 8000, lifetimeWh + 2000}, func(int) {})
	sessions, _ := r.readRecords()
	require.Len(t, sessions, 1)
	require.True(t, sessions[0].LacksFinalReading)
	var failure error
	if actualWh := sessions[0].Amount.GetEnergyWh(); actualWh != 2000 {
		failure = fmt.Errorf("expected 2000 Wh, got %d Wh", actualWh)
	}
	knownbug.ExpectFailure(t, t.Name(), "got 8000 Wh", failure)
}

func TestQueuedSampleOfEachQuarterHourIsReported(t *testing.T) {
	h := newReportingHarness(t, codec.Version16)
	h.skipTime(3 * time.Hour)
	h.connect()
	h.sendGrant(20, 20)
	startedAt := h.now.Add(-2 * time.Hour).Truncate(time.Hour)
	transaction := h.startTransaction(startedAt, "A", lifetimeWh)
	var reportedWh []int64
	for minute := 1; minute <= 60; minute++ {
		h.receive(`[2,"samples","MeterValues",{"connectorId":1,"transactionId":%s,"meterValue":[{"timestamp":%q,"sampledValue":[{"value":"%d"}]}]}]`,
			transaction.id, codec.FormatTime(startedAt.Add(time.Duration(minute)*time.Minute)), lifetimeWh+100*minute)
		reportedWh = append(reportedWh, h.getConnector().Session.GetEnergyWh())
	}
	require.Subset(t, reportedWh, []int64{1500, 3000, 4500, 6000})
}

func TestQueuedSampleWaitsOnlyBrieflyForTheOwner(t *testing.T) {
	h := newReportingHarness(t, codec.Version16)
	h.skipTime(3 * time.Hour)
	h.connect()
	h.sendGrant(20, 20)
	startedAt := h.now.Add(-2 * time.Hour)
	transaction := h.startTransaction(startedAt, "A", lifetimeWh)
	h.lacksOwner = true
	h.receive(`[2,"samples","MeterValues",{"connectorId":1,"transactionId":%s,"meterValue":[{"timestamp":%q,"sampledValue":[{"value":"%d"}]}]}]`,
		transaction.id, codec.FormatTime(startedAt.Add(15*time.Minute)), lifetimeWh+100)
	require.Zero(t, h.countReplies("samples", codec.TypeResult))
	h.advance(200 * time.Millisecond)
	require.Equal(t, 1, h.countReplies("samples", codec.TypeResult))
}

// A charger without a clock dates each queued message when it sends it.
func TestEnergyFromTheQueueOfAChargerWithoutAClockIsNoJump(t *testing.T) {
	registersWh := []int{lifetimeWh}
	for range 200 {
		registersWh = append(registersWh, registersWh[len(registersWh)-1]+map[bool]int{false: 300, true: 20_000}[len(registersWh)%20 == 0])
	}
	r := newRecordingRun(t, codec.Version16, 1)
	r.sendTransaction(time.Second, registersWh, func(int) {})
	sessions, _ := r.readRecords()
	require.EqualValues(t, registersWh[200]-lifetimeWh, sessions[0].Amount.GetEnergyWh())
	require.False(t, sessions[0].LacksFinalReading)
}

// The samples count kilowatt-hours from the start of the transaction without their unit, and the start and the end are in watt-hours.
func TestFinalReadingThatFitsTheTransactionIsNoJump(t *testing.T) {
	const sampleCount, expectedWh = 120, 36_000
	for _, startWh := range []int{0, lifetimeWh} {
		for _, isLastSampleExact := range []bool{false, true} {
			for _, reconnectIndex := range []int{-1, sampleCount - 10} {
				registersWh := []int{startWh}
				for index := 1; index <= sampleCount; index++ {
					registersWh = append(registersWh, index*expectedWh/sampleCount/1000)
				}
				if isLastSampleExact {
					registersWh[sampleCount] = startWh + expectedWh
				}
				r := newRecordingRun(t, codec.Version16, 1)
				r.skipTime(3 * time.Minute)
				r.sendTransaction(time.Minute, append(registersWh, startWh+expectedWh), func(index int) {
					if index == reconnectIndex {
						r.reconnect()
					}
				})
				sessions, depotWh := r.readRecords()
				name := fmt.Sprintf("startWh %d, isLastSampleExact %t, reconnectIndex %d", startWh, isLastSampleExact, reconnectIndex)
				require.Len(t, sessions, 1, name)
				require.EqualValues(t, expectedWh, sessions[0].Amount.GetEnergyWh(), name)
				require.EqualValues(t, expectedWh, depotWh, name)
				require.False(t, sessions[0].LacksFinalReading, name)
			}
		}
	}
}
