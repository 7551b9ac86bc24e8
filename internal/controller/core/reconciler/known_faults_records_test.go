package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has expected failures for rows of docs/known-faults.md about the shortfalls and the cap history.

// The lease ends about 35 s into the outage of 120 s. The first vehicle leaves after 2 s, and the second stays from 110 s to 115 s.
func TestShortfallsCountNoTimeBetweenTwoSessionsThatEndInOneOutage(t *testing.T) {
	f := newNightFixture(t)
	connector, device := &chargerpb.Connector{Id: 1}, f.devices["a"]
	var cutOffAt int64
	device.changeStatus = func(status *chargerpb.Status) {
		cutOffAt, connector.Session = status.Clock, &chargerpb.Session{Id: 1, SampledAt: status.Clock}
		status.Connectors = []*chargerpb.Connector{connector.CloneVT()}
	}
	f.runStations(time.Minute)
	f.owner.HandleDetach(device.handle, device.route)
	f.run(2 * time.Minute)
	connector.Session, connector.EndedSessions = nil, []*chargerpb.Session{{Id: 1, EndedAt: cutOffAt + 2e6}, {Id: 2, StartedAt: cutOffAt + 110e6, EndedAt: cutOffAt + 115e6}}
	device.changeStatus = func(status *chargerpb.Status) { status.Connectors = []*chargerpb.Connector{connector.CloneVT()} }
	device.demand.MaxAmps = 0
	f.runStations(time.Minute)
	expectFault(t, f.getShortfall().PausedSeconds > 30, "a vehicle counts as paused after it has left")
}

// A site's confirmations are 500 ms apart, and it dates the end of an excess by the next one.
func TestHistoryOfASiteEndsAnExcessWithin100Milliseconds(t *testing.T) {
	measureOverstatement := func(confirmationPeriod time.Duration) time.Duration {
		f := newFallbackFreeFixture(t, 64, 0, 32)
		f.delegateToSite()
		f.run(3 * time.Second)
		f.devices["a"].SetApplyDelay(2100 * time.Millisecond)
		rule := f.putCap("utility", 10)
		var enforcedAt int64
		for elapsed := time.Duration(0); elapsed < 8*time.Second; elapsed += stepDuration {
			f.dropsConfirmations = elapsed%confirmationPeriod != 0
			if f.run(stepDuration); enforcedAt == 0 && f.getEnforcement(rule).Enforced {
				enforcedAt = int64(f.readStoreClock())
			}
		}
		require.NotZero(t, enforcedAt)
		var exceededUntil int64
		for _, interval := range f.readHistory("cap") {
			if interval.Excess != nil {
				exceededUntil = interval.End
			}
		}
		require.NotZero(t, exceededUntil)
		return time.Duration(exceededUntil-enforcedAt) * time.Microsecond
	}
	require.LessOrEqual(t, measureOverstatement(50*time.Millisecond), 100*time.Millisecond)
	expectFault(t, measureOverstatement(500*time.Millisecond) > 100*time.Millisecond, "the excess ends late")
}
