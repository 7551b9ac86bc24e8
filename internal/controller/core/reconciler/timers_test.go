package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestResendRateWhileAllDownlinksStall(t *testing.T) {
	for name, test := range map[string]struct {
		causeFrames              func(*fixture)
		expectedFramesPerCharger int
	}{
		"cut":        {func(f *fixture) { f.putCap("utility", 100) }, 3},
		"fence":      {(*fixture).takeOver, 3},
		"safety cut": {func(f *fixture) { f.putCap("safety", 100) }, 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 320, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
			for _, d := range f.devices {
				d.dropsDownlink = true
			}
			f.clearLogs()
			test.causeFrames(f)
			f.run(3 * time.Second)
			require.Equal(t, test.expectedFramesPerCharger*len(f.devices), len(f.deliveries))

			for _, d := range f.devices {
				d.dropsDownlink = false
			}
			f.run(3 * time.Second)
			for id, d := range f.devices {
				require.Equal(t, f.state.GetRevision(), d.GetLimit().RuleVersion, id)
				require.True(t, f.getReport(id).Responsive, id)
			}
		})
	}
}

func TestLostSafetyCutOfOneDepotIsResentWithoutWaitingForARoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		tier                     string
		scope                    *wire.Scope
		expectedFramesPerCharger int
	}{
		"depot":   {"safety", &wire.Scope{Depot: "north"}, 2},
		"fleet":   {"safety", &wire.Scope{Fleet: true}, 1},
		"utility": {"utility", &wire.Scope{Depot: "north"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 320, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
			for _, d := range f.devices {
				d.dropsDownlink = true
			}
			f.clearLogs()
			f.putRule(&wire.Rule{Id: "cap", Tier: test.tier, Scope: test.scope, MaxAmps: new(int32(100))})
			f.run(4 * stepDuration)
			require.Len(t, f.deliveries, test.expectedFramesPerCharger*len(f.devices))
			f.run(300 * time.Millisecond)
			require.Len(t, f.deliveries, test.expectedFramesPerCharger*len(f.devices), "only one resend is early")
		})
	}
}

func TestLoweredCapDoesNotWaitForTheFullFenceTimeout(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 60, "a", "b", "c")
	f.devices["a"].dropsDownlink = true
	f.takeOver()
	rule := f.putCap("utility", 40)
	f.run(4 * stepDuration)
	f.requireLimits(20, 13, 13)
	for range 3 {
		f.run(250 * time.Millisecond)
		f.requireLimits(20, 8, 8)
		require.True(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
		f.takeOver()
	}
}

func TestStatusThatAwaitsEchoGetsOneGrantAlthoughDemandIsUnchanged(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 32, "a")
	f.devices["a"].dropsUplink = true
	f.setDemand("a", 0)
	f.setDemand("a", 32)
	f.devices["a"].dropsUplink = false
	f.clearLogs()
	f.run(2 * time.Second)
	require.Len(t, f.deliveries, 1)
	require.False(t, f.deliveries[0].IsRepetition)
}
