package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// This file has expected failures for rows of docs/known-faults.md about the energy of a session.

// The vehicle draws 10 Wh a minute for three hours, in which the station could have delivered the jump of 50 kWh.
func TestJumpOfAFinalReadingThatFitsTheTransactionIsNoEnergy(t *testing.T) {
	const minuteCount = 180
	var registersWh []int
	for minute := range minuteCount + 1 {
		registersWh = append(registersWh, lifetimeWh+10*minute)
	}
	r := newRecordingRun(t, codec.Version16, 1)
	r.skipTime(3 * time.Minute)
	r.sendTransaction(time.Minute, append(registersWh, registersWh[minuteCount]+50_000), func(int) {})
	sessions, _ := r.readRecords()
	require.Len(t, sessions, 1)
	knownbug.ExpectFailure(t, t.Name(), "got 51800", compareCount("Wh", 10*minuteCount, int(sessions[0].Amount.GetEnergyWh())))
}

// Only the start has the meter's lifetime register.
func TestJumpOfSamplesThatCountFromTheStartIsNoEnergy(t *testing.T) {
	r := newRecordingRun(t, codec.Version16, 1)
	r.skipTime(3 * time.Minute)
	r.sendTransaction(time.Minute, []int{lifetimeWh, 300, 50_600, 50_900, 51_200}, func(int) {})
	sessions, _ := r.readRecords()
	require.Len(t, sessions, 1)
	knownbug.ExpectFailure(t, t.Name(), "got 51200", compareCount("Wh", 900, int(sessions[0].Amount.GetEnergyWh())))
}

// The first register is sampled a minute after the start, so the session lacks the energy of that minute.
func TestSessionWhoseStartHasNoRegisterIsIncomplete(t *testing.T) {
	model := meteredModel{
		formatBegin: func(int) []string { return nil },
		formatSample: func(index, _, registerWh int) []string {
			if index == 0 {
				return nil
			}
			return []string{formatRegister(registerWh, "")}
		},
	}
	r := newRecordingRun(t, codec.Version201, 1)
	for _, message := range model.listMessages(codec.Version201, r.now) {
		r.sendMessage(message)
	}
	sessions, _ := r.readRecords()
	require.Len(t, sessions, 3)
	var failure error
	if !sessions[0].LacksFinalReading {
		failure = compareCount("Wh in a finished session", sampleCount*minuteWh, int(sessions[0].Amount.GetEnergyWh()))
	}
	knownbug.ExpectFailure(t, t.Name(), "got 600", failure)
}

// The first 60 samples are kilowatt-hours without their unit, and the later readings are right.
func TestRightSamplesAfterFaultyOnesAreNoJump(t *testing.T) {
	const faultyCount, sampleCount = 60, 63
	registersWh := []int{0}
	for index := 1; index <= sampleCount; index++ {
		if registersWh = append(registersWh, index*minuteWh); index <= faultyCount {
			registersWh[index] /= 1000
		}
	}
	r := newRecordingRun(t, codec.Version16, 1)
	r.skipTime(3 * time.Minute)
	r.sendTransaction(time.Minute, registersWh, func(int) {})
	sessions, _ := r.readRecords()
	require.Len(t, sessions, 1)
	knownbug.ExpectFailure(t, t.Name(), "got 618", compareCount("Wh", sampleCount*minuteWh, int(sessions[0].Amount.GetEnergyWh())))
}

// The statuses of a resume and of the departure overtake the resume's start, which arrives on the next connection.
func TestVehicleThatLeavesJustAfterAResumeHasOneSessionThroughAReconnect(t *testing.T) {
	countSessions := func(isReconnected bool) int {
		r := newRecordingRun(t, codec.Version16, 1)
		transaction := r.startTransaction(r.now, "DRIVER", 0)
		r.sendStatus("Charging", "")
		r.skipTime(20 * time.Second)
		r.sendGrant(0, 0)
		transaction.end(r.now, "Other", 100)
		r.sendStatus("Finishing", "")
		r.skipTime(10 * time.Second)
		r.sendGrant(20, 20)
		resumedAt := r.now
		r.sendStatus("Charging", "")
		r.skipTime(time.Second)
		leftAt := r.now
		r.sendStatus("Available", "")
		r.skipTime(time.Second)
		r.recordStatus()
		if isReconnected {
			r.reconnect()
			r.sendStatus("Available", "")
			r.recordStatus()
		}
		r.startTransaction(resumedAt, "DRIVER", 100).end(leftAt, "EVDisconnected", 101)
		r.skipTime(time.Minute)
		r.sendGrant(20, 20)
		sessions, _ := r.readRecords()
		return len(sessions)
	}
	require.Equal(t, 1, countSessions(false))
	knownbug.ExpectFailure(t, t.Name(), "got 2", compareCount("sessions", 1, countSessions(true)))
}
