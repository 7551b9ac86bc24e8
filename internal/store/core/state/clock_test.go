package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func (h *harness) correctClock(step time.Duration) {
	h.now = h.now.Add(step)
	h.applyEntry(&wire.Entry{ClockUpdate: &wire.ClockUpdate{StepMicros: step.Microseconds()}})
}

func (h *harness) disputeClock(lead, lag time.Duration) {
	h.applyEntry(&wire.Entry{ClockUpdate: &wire.ClockUpdate{LeadMicros: lead.Microseconds(), LagMicros: lag.Microseconds()}})
}

// advanceTime commits an entry only if the leader would.
func (h *harness) advanceTime(duration time.Duration) {
	if h.now = h.now.Add(duration); h.state.IsScheduleDue(h.now.UnixMicro()) {
		h.applyEntry(&wire.Entry{})
	}
}

// forEachScheduledCap runs test with a cap that is active from 13:00 to 14:00. The harness starts at 12:00.
func forEachScheduledCap(t *testing.T, test func(t *testing.T, h *harness, isActive func() bool)) {
	for _, kind := range []string{"depot", "fleet", "total"} {
		for _, isDaily := range []bool{false, true} {
			t.Run(kind+map[bool]string{true: " daily"}[isDaily], func(t *testing.T) {
				h := newFleetHarness(t)
				rule := map[string]*wire.Rule{"depot": newRule("utility", northScope), "fleet": newRule("utility", &wire.Scope{Fleet: true}), "total": newTotal(30)}[kind]
				if isDaily {
					rule.Daily = &wire.DailyWindow{Start: "13:00", End: "14:00"}
				} else {
					rule.StartUnixMicros, rule.EndUnixMicros = new(h.now.Add(time.Hour).UnixMicro()), new(h.now.Add(2*time.Hour).UnixMicro())
				}
				h.requireSaved(newRuleWrite("utility", "cap", rule))
				test(t, h, func() bool { return len(h.getDepot("north").rules) > 0 })
			})
		}
	}
}

func TestDisputedCapStartsByTheEarliestClockAndEndsByTheLatest(t *testing.T) {
	forEachScheduledCap(t, func(t *testing.T, h *harness, isActive func() bool) {
		h.disputeClock(20*time.Minute, 10*time.Minute)
		h.state = restoreCopy(t, h.state.TakeSnapshot())
		for _, step := range []struct {
			duration time.Duration
			expected bool
		}{{40*time.Minute - time.Microsecond, false}, {time.Microsecond, true}, {90*time.Minute - time.Microsecond, true}, {time.Microsecond, false}} {
			h.advanceTime(step.duration)
			require.Equal(t, step.expected, isActive(), "at %v", h.now)
		}
	})
}

func TestEndOfADisputeRestoresTheSchedule(t *testing.T) {
	forEachScheduledCap(t, func(t *testing.T, h *harness, isActive func() bool) {
		h.disputeClock(1000*time.Hour, 0)
		require.True(t, isActive())
		h.disputeClock(0, 0)
		require.False(t, isActive())
		h.advanceTime(time.Hour)
		require.True(t, isActive())
	})
}

func TestClockThatIsDecadesBehindRevivesNoRule(t *testing.T) {
	forEachScheduledCap(t, func(t *testing.T, h *harness, isActive func() bool) {
		h.advanceTime(3 * time.Hour)
		h.disputeClock(0, 50*365*24*time.Hour)
		require.False(t, isActive())
	})
}

func TestOnlyACorrectionSetsTheClockBack(t *testing.T) {
	forEachScheduledCap(t, func(t *testing.T, h *harness, isActive func() bool) {
		h.advanceTime(3 * time.Hour)
		_, err := h.state.Apply(&wire.Entry{FormatVersion: wire.Version, UnixMicros: h.now.Add(-90 * time.Minute).UnixMicro()})
		require.NoError(t, err)
		require.Equal(t, h.now.UnixMicro(), h.state.GetUnixMicros())
		h.correctClock(-90 * time.Minute)
		require.True(t, isActive())
	})
}

func TestStoreAddsEachJumpToTheStoredSteps(t *testing.T) {
	h := newFleetHarness(t)
	writeNumber := uint64(0)
	writeSteps := func(knownJump time.Duration) {
		writeNumber++
		view := h.getDepot("north")
		h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
			DepotId: "north", Epoch: view.epoch, LayoutRevision: view.getLayoutRevision(), Number: writeNumber, JumpSumMicros: knownJump.Microseconds(),
			Records: []*wire.ChargerRecord{{LimitCeilingAmps: 32, StepCeilings: []*wire.StepCeiling{{StartUnixMicros: h.now.Add(time.Hour).UnixMicro(), Amps: 6}}}},
		}}})
	}
	getDelay := func(index int) time.Duration {
		return time.Duration(decodeSnapshot(t, h.state.TakeSnapshot()).Depots[0].Records[index].StepDelayMs) * time.Millisecond
	}
	writeSteps(0)
	h.correctClock(time.Minute)
	h.correctClock(-time.Hour)
	assert.Equal(t, time.Minute, getDelay(0))
	assert.Zero(t, getDelay(1), "a record without steps")

	writeSteps(0)
	assert.Equal(t, time.Minute, getDelay(0), "a write that the correction has overtaken")
	writeSteps(time.Minute)
	assert.Zero(t, getDelay(0))

	h.disputeClock(time.Second, 0)
	h.applyEntry(&wire.Entry{ClockUpdate: &wire.ClockUpdate{StartedOrigin: 1}})
	assert.Equal(t, time.Second, getDelay(0), "a start from wall clocks that were ahead")
	h.correctClock(time.Hour)
	assert.Equal(t, time.Second, getDelay(0), "no step was timed by an unverified clock")
}

func TestVersion4EntryStepsBackByItsDateAlone(t *testing.T) {
	for _, stepBack := range []time.Duration{time.Second, 10 * time.Second, time.Hour} {
		h := newFleetHarness(t)
		snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
		snapshot.FormatVersion = state.Version4
		replica, err := state.Restore(snapshot)
		require.NoError(t, err)
		write, refusal := state.PrepareWrite(newLeftReading("north", 5, 5, 5))
		require.Nil(t, refusal)
		_, err = replica.Apply(&wire.Entry{FormatVersion: state.Version4, UnixMicros: h.now.Add(-stepBack).UnixMicro(), Writes: []*wire.ClientWrite{write}})
		require.NoError(t, err)
		assert.Equal(t, stepBack > time.Minute, replica.GetUnixMicros() < h.now.UnixMicro(), "stepBack %v", stepBack)
		assert.Equal(t, stepBack == 10*time.Second, decodeSnapshot(t, replica.TakeSnapshot()).Depots[0].Readings[0].IsStale, "stepBack %v", stepBack)
	}
}
