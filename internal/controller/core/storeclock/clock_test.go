package storeclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const second = unit.Instant(time.Second)

func newReading(sinceStart time.Duration, correctionCount uint64, jumpSum time.Duration) *wire.ClockReading {
	return &wire.ClockReading{UnixMicros: (time.Hour + sinceStart).Microseconds(), CorrectionCount: correctionCount, JumpSumMicros: jumpSum.Microseconds()}
}

// newClock returns one that was confirmed at the instant 0, after an earlier jump of a minute.
func newClock() *storeclock.Clock {
	clock := storeclock.New(newReading(0, 1, time.Minute))
	clock.HandleConfirmation(0, 0, newReading(0, 1, time.Minute))
	return clock
}

func TestOnlyACorrectionIsAJump(t *testing.T) {
	for name, test := range map[string]struct {
		reading                     *wire.ClockReading
		expectedJump, expectedStall time.Duration
	}{
		"drift and slew":      {reading: newReading(1010600*time.Microsecond, 1, time.Minute)},
		"short stall":         {reading: newReading(1083*time.Millisecond, 1, time.Minute), expectedStall: 83 * time.Millisecond},
		"stall":               {reading: newReading(3*time.Second, 1, time.Minute), expectedStall: 2 * time.Second},
		"jump":                {reading: newReading(3*time.Second, 2, 62*time.Second), expectedJump: 2 * time.Second},
		"jump during a stall": {newReading(4*time.Second, 2, 62*time.Second), 2 * time.Second, time.Second},
	} {
		clock := newClock()
		clock.HandleConfirmation(second, second, test.reading)
		assert.Equal(t, test.expectedJump, clock.GetJumpSum(), name)
		assert.InDelta(t, test.expectedStall, clock.GetSkewSum()-clock.GetJumpSum(), float64(11*time.Millisecond), name)
	}
}

func TestPassedTimeFallsOnlyByACorrection(t *testing.T) {
	clock, start := newClock(), unit.StoreTime(0).Add(time.Hour)
	clock.HandleConfirmation(second, second, newReading(-time.Millisecond, 1, time.Minute))
	assert.Equal(t, start, clock.GetPassedTime())
	clock.HandleReading(newReading(-time.Second, 2, time.Minute))
	clock.HandleConfirmation(2*second, 2*second, newReading(time.Second, 1, time.Minute))
	assert.Equal(t, start.Add(-time.Second), clock.GetPassedTime(), "the confirmation precedes the correction")
}

func TestStepsAreTimedByAJumpAsSoonAsItCounts(t *testing.T) {
	clock, start := newClock(), unit.StoreTime(0).Add(time.Hour+time.Minute)
	clock.HandleReading(newReading(20*time.Second, 2, 80*time.Second))
	assert.Equal(t, 40*second, clock.GetEarliest(start))
	clock.HandleConfirmation(second, second, newReading(time.Second, 1, time.Minute))
	assert.Equal(t, 40*second, clock.GetEarliest(start), "the confirmation precedes the correction")
}
