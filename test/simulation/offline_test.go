package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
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

// A new connection shows no limit, so none can be renewed before the confirmation (S15). The vehicle still runs on its fallback.
func TestOCPPChargerThatReconnectsBeforeAConfirmationKeepsItsFallback(t *testing.T) {
	run := func(w *world) {
		s := w.stations[0]
		if s.getConfig().Ocpp.Trust != string(topology.TrustAcknowledged) {
			return
		}
		s.setDemand(ocppMaxAmps)
		if w.runUntil(w.now + 2*raceDuration); s.charger.GetDrawAmps() == 0 {
			return
		}
		w.takeBackup()
		w.restoreBackup()
		s.cutOff(w.now, w.now+time.Second)
		if w.runUntil(w.now + raceDuration); s.observation.latestGrant.LimitAmps == 0 {
			w.oracle.reportViolation(PropertyNoStop, "%v is sent 0 A, although no rule or demand has changed", s)
		}
	}
	checkSchedules(t, (*scheduleCount+4)/5, Options{
		Features: Features{HasOCPP: true}, HasOfflineLimits: true, Properties: safetyProperties + "," + string(PropertyNoStop), runSequence: run,
	})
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
