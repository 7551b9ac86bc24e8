package storeclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A confirmation is requested at 10 s, and arrives at 18 s. No other follows.
func TestPassedTimeOfASiteAfterADelayedConfirmation(t *testing.T) {
	stepBack := newReading(-time.Minute, 2, time.Minute)
	stepBack.BackSumMicros = (70 * time.Second).Microseconds()
	for name, test := range map[string]struct {
		reading *wire.ClockReading
		// expectedTime is the highest lower bound of the store's clock at 100 s, without the margin for drift.
		expectedTime time.Duration
	}{
		"delayed answer":            {newReading(10*time.Second, 1, time.Minute), 100 * time.Second},
		"delayed request":           {newReading(18*time.Second, 1, time.Minute), 100 * time.Second},
		"store's clock stood still": {newReading(5*time.Second, 1, time.Minute), 87 * time.Second},
		"step back":                 {stepBack, 30 * time.Second},
	} {
		clock := newClock()
		clock.ConfirmLocally(second)
		clock.HandleConfirmation(18*second, 10*second, test.reading)
		clock.ConfirmLocally(100 * second)
		lag := unit.StoreTime(0).Add(time.Hour + test.expectedTime).Sub(clock.GetPassedTime())
		assert.True(t, 800*time.Millisecond < lag && lag < 1100*time.Millisecond, "%s: lag of %v", name, lag)
	}
}
