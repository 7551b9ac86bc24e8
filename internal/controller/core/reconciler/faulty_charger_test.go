package reconciler_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestSequenceFromBeforeARebootReleasesNothing(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	a := f.devices["a"]
	a.dropsUplink = true
	f.putCap("operator", 40)
	f.run(3 * stepDuration)
	grant := f.getLatestGrant("a")
	for offset := range int64(2) {
		f.owner.HandleStatus(f.now, a.handle, a.route, &chargerpb.Status{
			BootId: grant.BootId + 1, Clock: f.readClock() + offset, Epoch: grant.Epoch, Sequence: grant.Sequence, LimitAmps: 6, FallbackAmps: 6,
		})
	}
	require.EqualValues(t, 6, f.getReport("a").ExposureAmps)
	f.putCap("safety", 0)
	f.run(3 * stepDuration)
	require.Zero(t, f.devices["b"].GetLimit().ActiveAmps)
}

func TestArbitraryStatusesFailNoAssertion(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, reconciler.DefaultConfig, 200, "a", "b")
		f.depot.Chargers[0].SettleSeconds = random.Int32N(2)
		distort := func(value int64) int64 {
			if random.IntN(12) > 0 {
				return value
			}
			values := []int64{0, -1, value - 1, value + 1, value + 1, value + 40, value * 2, math.MaxInt32, math.MaxInt64}
			return values[random.IntN(len(values)-int(seed%4))]
		}
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			status.Clock, status.MeasuredAmps = distort(status.Clock), new(status.LimitAmps)
			for _, field := range []*uint64{&status.BootId, &status.Epoch, &status.Sequence} {
				*field = uint64(distort(int64(*field)))
			}
			for _, field := range []*int32{&status.LimitAmps, &status.FallbackAmps, &status.DemandMinAmps, &status.DemandMaxAmps, status.MeasuredAmps} {
				*field = int32(distort(int64(*field)))
			}
		}
		actions := []func(){
			f.takeOver, f.putTopology,
			func() { f.reboot("a") },
			func() { f.setDemand("a", random.Int32N(33)) },
			func() { f.putCap("operator", random.Int32N(70)) },
			func() { f.devices["a"].dropsDownlink = random.IntN(2) == 0 },
			func() {
				start := int64(f.readStoreClock().Add(time.Second))
				f.putRule(&wire.Rule{Id: "later", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(random.Int32N(40)), StartUnixMicros: &start})
			},
		}
		for range 40 {
			actions[random.IntN(len(actions))]()
			f.run(stepDuration << random.IntN(7))
			require.Len(t, f.owner.Snapshot(f.now).Report("").Chargers, 2, "seed %d", seed)
		}
		f.putRule(&wire.Rule{Id: "stop", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(0))})
		f.run(time.Second)
		require.Zero(t, f.devices["b"].GetLimit().ActiveAmps, "seed %d", seed)
	}
}

func TestFailedDepotReportsNothingAndRecoversInANewEpoch(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	rule := f.putCap("safety", 64)
	f.run(time.Second)
	failed := f.owner
	failed.HandleUpdate(f.now, &wire.DepotUpdate{Assignment: &wire.Assignment{Depot: f.depot}}, f.wide) // It lacks the records.
	require.NotNil(t, failed.Step(f.now).Failure, "the request for a new epoch in this output is lost")

	snapshot := failed.Snapshot(f.now)
	require.False(t, snapshot.GetEnforcement(rule).Enforced)
	require.NotEmpty(t, snapshot.Report("").Summary.AssertionFailure)
	_, err := failed.Attach("a", []byte("a"))
	require.ErrorIs(t, err, reconciler.ErrFailed)

	f.clearLogs()
	rule = f.putCap("safety", 20)
	f.run(1100 * time.Millisecond)
	require.Greater(t, f.owner.GetEpoch(), failed.GetEpoch())
	require.Equal(t, []int32{32, 10}, f.devices["a"].limits)
	require.True(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
}

func TestStuckChargerThatReportsItsLimitCountsAsOverdrawing(t *testing.T) {
	for name, isHung := range map[string]bool{"acknowledges grants": false, "receives nothing": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
			f.devices["a"].dropsDownlink = isHung
			f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.LimitAmps = 32 }
			f.putCap("safety", 40)
			f.run(45 * time.Second)
			require.True(t, f.getRecord(0).IsOverdrawing)
			require.EqualValues(t, 8, f.devices["b"].GetLimit().ActiveAmps)
		})
	}
}

func TestOverdrawingChargerCountsAtItsDrawWhateverItsMaxAmps(t *testing.T) {
	for name, test := range map[string]struct{ measuredAmps, expectedAmps int32 }{
		"at its former maximum": {32, 32},
		"above it":              {40, 40},
		"in milliamperes":       {32_000, 32},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 48, "a", "b")
			a := f.devices["a"]
			a.changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = &test.measuredAmps }
			f.run(20 * time.Second)
			a.changeStatus, a.config.MaxAmps = nil, 6
			for _, event := range []func(){f.putTopology, f.takeOver} {
				event()
				f.run(35 * time.Second)
				require.Equal(t, 48-test.expectedAmps, f.devices["b"].GetLimit().ActiveAmps)
			}
			f.saveWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: "a"}})
			f.run(2 * time.Second)
			f.requireLimits(6, 32)
		})
	}
}

func TestOneWrongSampleLowersNoNeighbour(t *testing.T) {
	for name, distort := range map[string]func(*chargerpb.Status, int32){
		"measurement": func(status *chargerpb.Status, amps int32) { status.MeasuredAmps = &amps },
		"limit":       func(status *chargerpb.Status, amps int32) { status.LimitAmps = amps },
	} {
		for ratingAmps, wrongAmps := range map[int32]int32{200: 200, 64: 80} {
			t.Run(fmt.Sprint(name, wrongAmps), func(t *testing.T) {
				f := newFixture(t, reconciler.DefaultConfig, ratingAmps, "a", "b")
				isWrong := false
				f.devices["a"].changeStatus = func(status *chargerpb.Status) {
					if status.MeasuredAmps = new(status.LimitAmps); isWrong {
						distort(status, wrongAmps)
					}
					isWrong = false
				}
				for range 3 {
					f.run(20 * time.Second)
					f.requireLimits(32, 32)
					isWrong = true
				}
				require.True(t, f.getRecord(0).IsOverdrawing)
			})
		}
	}
}

func TestStuckChargerCountsAtItsReportedLimitAboveMaxAmps(t *testing.T) {
	for _, stuckAmps := range []int32{32, 40} {
		f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
		a := f.devices["a"]
		a.changeStatus, a.config.MaxAmps = func(status *chargerpb.Status) { status.LimitAmps = stuckAmps }, 16
		f.putTopology()
		f.putCap("safety", 48)
		f.run(time.Second)
		require.EqualValues(t, 16, f.devices["b"].GetLimit().ActiveAmps)
		f.run(10 * time.Second)
		require.Equal(t, 48-stuckAmps, f.devices["b"].GetLimit().ActiveAmps)
	}
}

func TestExcessiveLimitUnderAnEarlierGrantReleasesNothing(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	a := f.devices["a"]
	a.changeStatus, a.linkDelay = func(status *chargerpb.Status) { status.LimitAmps = 32 }, 2*stepDuration
	f.putCap("safety", 40)
	f.run(stepDuration)
	a.dropsDownlink = true
	f.putCap("safety", 38)
	f.run(time.Second)
	require.EqualValues(t, 32, f.getReport("a").ExposureAmps)
}

func TestDrainDoesNotEndWhileTheChargerMeasuresCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		drawDuration          time.Duration
		expectedDrainCount    int
		expectedNeighbourAmps int32
	}{
		"stuck contactor": {time.Minute, 1, 16},
		"lagging meter":   {500 * time.Millisecond, 0, 32},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 48, "a", "b")
			f.devices["b"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(int32(24)) }
			f.run(10 * time.Second)
			f.depot.Chargers = f.depot.Chargers[:1]
			f.putTopology()
			f.run(test.drawDuration)
			f.devices["b"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(int32(0)) }
			f.run(10 * time.Second)

			require.Len(t, f.takeSnapshot().Depots[0].Draining, test.expectedDrainCount)
			require.Equal(t, test.expectedNeighbourAmps, f.devices["a"].GetLimit().ActiveAmps)
		})
	}
}

func TestLateSamplesOfASettlingVehicleAreNoOverdraw(t *testing.T) {
	for settleDuration, isOverdrawing := range map[time.Duration]bool{10 * time.Second: false, 20 * time.Second: true} {
		f := newFixture(t, reconciler.DefaultConfig, 64, "a")
		f.depot.Chargers[0].SettleSeconds, f.depot.Chargers[0].MinPauseSeconds = 10, 5
		f.putTopology()
		f.run(time.Second)
		d := f.devices["a"]
		followedAt := d.GetLimit().ExpiresAt + settleDuration.Microseconds()

		// Every Status from the fence on is held for 70 s, in which the lease ends and the vehicle follows.
		var backlog []*chargerpb.Status
		d.changeStatus = func(status *chargerpb.Status) {
			held := status.CloneVT()
			if held.MeasuredAmps = new(status.LimitAmps); status.Clock < followedAt {
				held.MeasuredAmps = new(int32(32))
			}
			if status.Sequence == 0 {
				backlog, status.BootId = append(backlog, held), 0
			}
		}
		f.takeOver()
		f.run(70 * time.Second)
		for _, status := range backlog {
			f.owner.HandleStatus(f.now, d.handle, d.route, status)
		}
		require.Equal(t, isOverdrawing, f.owner.Summarize(f.now).OverdrawingCount == 1, "the vehicle follows after %v", settleDuration)
	}
}

func TestDrainEndsIfTheChargerMeasuresNothingAtZero(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 48, "a", "b")
	f.devices["b"].changeStatus = func(status *chargerpb.Status) {
		if status.LimitAmps > 0 {
			status.MeasuredAmps = new(status.LimitAmps)
		}
	}
	f.run(10 * time.Second)
	f.depot.Chargers = f.depot.Chargers[:1]
	f.putTopology()

	f.run(time.Second)

	require.Empty(t, f.takeSnapshot().Depots[0].Draining)
}

func TestRepeatedCutsHideNoOverdraw(t *testing.T) {
	for name, ignoresLimits := range map[string]bool{"ignores its limits": true, "follows each limit after 9 s": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
			f.depot.Chargers[0].SettleSeconds = 10
			f.putTopology()
			var statuses []*chargerpb.Status
			f.devices["a"].changeStatus = func(status *chargerpb.Status) {
				statuses = append(statuses, status)
				for !ignoresLimits && len(statuses) > 1 && status.Clock-statuses[1].Clock >= (9*time.Second).Microseconds() {
					statuses = statuses[1:]
				}
				status.MeasuredAmps = new(statuses[0].LimitAmps)
			}
			f.run(10 * time.Second)
			for capAmps := int32(48); capAmps >= 40; capAmps -= 2 {
				f.putCap("safety", capAmps)
				f.run(6 * time.Second)
			}
			require.Equal(t, ignoresLimits, f.getRecord(0).IsOverdrawing)
			if ignoresLimits {
				require.EqualValues(t, 8, f.devices["b"].GetLimit().ActiveAmps)
			}
		})
	}
}

func TestOverdrawOfAChargerThatAnswersNoFenceCounts(t *testing.T) {
	for _, isOverdrawing := range []bool{false, true} {
		f := newFallbackFreeFixture(t, 40, 0, 32, 32)
		f.devices["a"].dropsDownlink = true
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			if status.MeasuredAmps = new(status.LimitAmps); isOverdrawing {
				status.MeasuredAmps = new(int32(20))
			}
		}
		f.takeOver()
		f.run(time.Minute)
		require.Equal(t, isOverdrawing, f.getRecord(0).IsOverdrawing)
		if isOverdrawing {
			f.requireLimits(0, 8)
		}
	}
}

func TestDelayedSettlingOfAnUnfencedChargerIsNoOverdraw(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot.Chargers[0].SettleSeconds = 15
	f.putTopology()
	d, grant := f.devices["a"], f.getLatestGrant("a")
	f.setCutOff("a", true)
	f.run(90 * time.Second)
	f.takeOver()
	for _, sinceExpiry := range []time.Duration{time.Second, 6 * time.Second, 11 * time.Second} {
		f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
			BootId: grant.BootId, Clock: grant.ExpiresAt + sinceExpiry.Microseconds(), Epoch: grant.Epoch, Sequence: grant.Sequence, MeasuredAmps: new(int32(32)),
		})
		f.run(5 * time.Second)
	}
	require.False(t, f.getRecord(0).IsOverdrawing)
}
