package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// TestOfflineSchedules is TestSchedules with offline limits.
func TestOfflineSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+1)/2, testOptions[t.Name()])
	if result.scheduleCount < defaultScheduleCount/2 {
		return
	}
	for _, action := range offlineActions {
		require.Positive(t, result.ActionCounts[action.name], action.name)
	}
	require.Greater(t, result.FallbackRaiseCount, result.scheduleCount)
	require.Positive(t, result.KeptCurrentCount)
}

func TestOfflineEditSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestOfflineOCPPSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}

// A charger that is disconnected gets no grant that would lower the fallback which its owner remembers (S19).
func TestFallbackThatAStepHasReleasedReturnsOnlyIntoHeadroom(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, Options{Features: Features{HasSecondPath: true}, HasOfflineLimits: true, Properties: safetyProperties, runSequence: func(w *world) {
		absent := w.drawDevice()
		for _, d := range w.devices {
			d.setPlugged(d == absent)
		}
		w.runUntil(w.now + time.Minute)
		start := w.store.readWallClock() + time.Minute.Microseconds()
		w.saveRule(&wire.Rule{
			Id: "pause", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(0)),
			StartUnixMicros: &start, EndUnixMicros: new(start + (20 * time.Second).Microseconds()),
		})
		w.runUntil(w.now + 20*time.Second)
		absent.endProtection()
		absent.goOffline(3 * time.Minute)
		for _, d := range w.devices {
			d.setPlugged(true)
		}
		w.runUntil(w.now + 4*time.Minute)
	}})
}
