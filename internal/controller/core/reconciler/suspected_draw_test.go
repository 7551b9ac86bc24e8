package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// suspectedDrawRules each allow 40 A, and return whether status says that this holds.
var suspectedDrawRules = map[string]func(f *fixture) (isHeld func() bool){
	"depot cap": func(f *fixture) func() bool {
		rule := f.putCap("safety", 40)
		return func() bool { return f.getEnforcement(rule).Enforced }
	},
	"charger cap": func(f *fixture) func() bool {
		rule := &wire.Rule{Id: "cap", Tier: "operator", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(40))}
		f.putRule(rule)
		return func() bool { return f.getEnforcement(rule).Enforced }
	},
	"total": func(f *fixture) func() bool {
		rule := &wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(40))}
		f.putRule(rule)
		return func() bool { return f.getEnforcement(rule).Enforced && f.budgetReport.Usages[0].HeldAmps <= 40 }
	},
	"scheduled cap": func(f *fixture) func() bool {
		rule := f.putScheduledCap(40, 10*time.Minute)
		return func() bool { return f.getEnforcement(rule).Secured }
	},
	"rating": func(f *fixture) func() bool {
		f.depot.Circuits[0].RatingAmps = 40
		f.putTopology()
		return func() bool { return f.owner.Summarize(f.now).OverCapCount == 0 }
	},
}

// startSuspectedDraw makes charger a, of 32 A, show 50 A, and returns after its first such Status.
func (f *fixture) startSuspectedDraw(distort func(*chargerpb.Status)) {
	f.devices["a"].changeStatus = distort
	for startedAt := f.now; !f.getRecord(0).IsOverdrawing; f.run(stepDuration) {
		require.Less(f.t, f.now.Sub(startedAt), time.Minute)
	}
}

func showMeasuredOverdraw(status *chargerpb.Status) {
	status.MeasuredAmps = new(int32(50))
}

func showMeasuredLimit(status *chargerpb.Status) {
	status.MeasuredAmps = new(status.LimitAmps)
}

func TestFirstSampleAboveMaxAmpsWithdrawsEnforced(t *testing.T) {
	distortions := map[string]func(*chargerpb.Status){
		"measurement": showMeasuredOverdraw,
		"limit":       func(status *chargerpb.Status) { status.LimitAmps = 50 },
	}
	events := map[string]func(*fixture){
		"no event": func(*fixture) {},
		"takeover": (*fixture).takeOver,
		"edit":     func(f *fixture) { f.depot.Chargers[0].MaxAmps--; f.putTopology() },
		"takeover beside a cut-off charger": func(f *fixture) {
			f.setCutOff("a", true)
			f.takeOver()
		},
	}
	for ruleName, putRule := range suspectedDrawRules {
		for distortionName, distort := range distortions {
			for eventName, event := range events {
				t.Run(ruleName+", "+distortionName+", "+eventName, func(t *testing.T) {
					f := newFallbackFreeFixture(t, 64, 0, 32)
					isHeld := putRule(f)
					f.run(15 * time.Second)
					require.True(t, isHeld())
					f.startSuspectedDraw(distort)
					for step := range int(40 * time.Second / stepDuration) {
						require.False(t, isHeld(), "step %d", step)
						if step == 100 || step == 200 {
							event(f)
						}
						f.run(stepDuration)
					}
				})
			}
		}
	}
}

func TestRefutedSampleRestoresEnforced(t *testing.T) {
	for ruleName, putRule := range suspectedDrawRules {
		for eventName, event := range map[string]func(*fixture){
			"next sample": func(*fixture) {},
			"takeover":    (*fixture).takeOver,
			"reset of a cut-off charger": func(f *fixture) {
				f.setCutOff("a", true)
				f.saveWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: "a"}})
			},
		} {
			t.Run(ruleName+", "+eventName, func(t *testing.T) {
				f := newFallbackFreeFixture(t, 64, 0, 32, 6)
				isHeld := putRule(f)
				f.run(15 * time.Second)
				f.clearLogs()
				f.startSuspectedDraw(showMeasuredOverdraw)
				f.devices["a"].changeStatus = showMeasuredLimit
				require.False(t, isHeld())
				event(f)
				f.run(6 * time.Second)
				require.True(t, isHeld())
				require.LessOrEqual(t, f.getRecord(0).LimitCeilingAmps, int32(32))
				require.False(t, f.hasStopped("b"))
			})
		}
	}
}

func TestSuspectedDrawNamesItsChargerAsTheBlocker(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	rule := f.putCap("safety", 40)
	higherRule := f.putRule(&wire.Rule{Id: "higher", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(50))})
	f.startSuspectedDraw(showMeasuredOverdraw)
	require.True(t, f.getEnforcement(higherRule).Enforced)
	enforcement := f.getEnforcement(rule)
	require.EqualValues(t, 10, enforcement.ExcessAmps)
	require.Len(t, enforcement.Blockers, 1)
	require.Equal(t, "uncontrolled", enforcement.Blockers[0].Reason)
}

func TestSampleThatNoEarlierLimitExplainsWithdrawsEnforcedJustAfterACut(t *testing.T) {
	for name, test := range map[string]struct {
		measuredAmps int32
		event        func(*fixture)
		isEnforced   bool
	}{
		"earlier limit":  {32, func(*fixture) {}, true},
		"above max_amps": {50, func(*fixture) {}, false},
		"edit":           {50, (*fixture).putTopology, false},
		"next sample":    {50, func(f *fixture) { f.run(6 * time.Second) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, measuredAmps := newFallbackFreeFixture(t, 64, 0, 32), int32(32)
			f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(measuredAmps) }
			f.run(15 * time.Second)
			measuredAmps = test.measuredAmps
			f.depot.Chargers[0].MaxAmps = 24
			f.putTopology()
			rule := f.putCap("safety", 20)
			f.run(100 * time.Millisecond)
			f.requireLimits(20)
			measuredAmps = 20
			test.event(f)
			require.False(t, f.getRecord(0).IsOverdrawing)
			require.LessOrEqual(t, f.getRecord(0).LimitCeilingAmps, int32(32))
			require.Equal(t, test.isEnforced, f.getEnforcement(rule).Enforced)
		})
	}
}

// showOverdrawAfterCut makes charger a acknowledge the returned cap of 20 A with a sample of 50 A.
func (f *fixture) showOverdrawAfterCut() *wire.Rule {
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(status.LimitAmps) }
	f.run(15 * time.Second)
	f.devices["a"].changeStatus = showMeasuredOverdraw
	rule := f.putCap("safety", 20)
	f.run(100 * time.Millisecond)
	f.requireLimits(20)
	require.False(f.t, f.getRecord(0).IsOverdrawing)
	return rule
}

func TestOnlyALowerSampleOrAResetEndsASuspectedDraw(t *testing.T) {
	events := map[string]func(*fixture){
		"silence":        func(f *fixture) { f.setCutOff("a", true) },
		"no measurement": func(f *fixture) { f.devices["a"].changeStatus = nil },
		"implausible sample": func(f *fixture) {
			f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(int32(-1)) }
		},
		"takeover": func(f *fixture) { f.setCutOff("a", true); f.takeOver() },
		"edit":     func(f *fixture) { f.setCutOff("a", true); f.putTopology() },
		"removal":  func(f *fixture) { f.setCutOff("a", true); f.depot.Chargers = nil; f.putTopology() },
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			f := newFallbackFreeFixture(t, 64, 0, 32)
			rule := f.showOverdrawAfterCut()
			event(f)
			for second := range 90 {
				f.run(time.Second)
				require.False(t, f.getEnforcement(rule).Enforced, "second %d", second)
			}
			require.EqualValues(t, 50, f.getRecord(0).SuspectedAmps)
			f.requireNeverEnforced(0)

			f.saveWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: "a"}})
			f.run(time.Second)
			require.True(t, f.getEnforcement(rule).Enforced)
		})
	}
}

func TestSampleWithdrawsACapOfZeroAmps(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.devices["a"].changeStatus = showMeasuredLimit
	f.run(15 * time.Second)
	rule := f.putCap("safety", 0)
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)
	f.devices["a"].changeStatus = showMeasuredOverdraw
	f.setDemand("a", 31)
	enforcement := f.getEnforcement(rule)
	require.False(t, enforcement.Enforced)
	require.EqualValues(t, 50, enforcement.ExcessAmps)
}

func TestEarlierLimitExplainsASampleOnlyWhileTheVehicleRamps(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.devices["a"].changeStatus = showMeasuredLimit
	f.run(15 * time.Second)
	rule := f.putCap("safety", 20)
	f.run(4 * time.Second)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(int32(32)) }
	f.setDemand("a", 31)
	require.False(t, f.getEnforcement(rule).Enforced)
}

func TestSuspectedDrawIsAGapInTheHistory(t *testing.T) {
	for _, name := range []string{"depot cap", "total"} {
		t.Run(name, func(t *testing.T) {
			f := newFallbackFreeFixture(t, 64, 0, 32)
			suspectedDrawRules[name](f)
			f.run(15 * time.Second)
			f.startSuspectedDraw(showMeasuredOverdraw)
			shownAt := f.readStoreClock()
			f.setCutOff("a", true)
			f.run(time.Minute)
			f.requireNeverEnforced(shownAt)
			require.Zero(t, f.getHighestExcess())
		})
	}
}

func TestSampleUnderALaterEpochCountsOnlyOnceTheOwnerIsConfirmed(t *testing.T) {
	for _, isDeposed := range []bool{true, false} {
		f := newFallbackFreeFixture(t, 64, 0, 10)
		f.devices["a"].changeStatus = showMeasuredLimit
		f.run(15 * time.Second)
		f.dropsConfirmations = isDeposed
		f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Epoch, status.MeasuredAmps = status.Epoch+1, new(int32(32)) }
		f.run(15 * time.Second)
		require.Equal(t, !isDeposed, f.getRecord(0).IsOverdrawing)
	}
}

func TestOverdrawFromBeforeAResetExplainsNoLaterSample(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.startSuspectedDraw(showMeasuredOverdraw)
	f.run(15 * time.Second)
	f.devices["a"].changeStatus = nil
	f.saveWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: "a"}})
	f.run(45 * time.Second)
	require.False(t, f.getEnforcement(f.showOverdrawAfterCut()).Enforced)
}
