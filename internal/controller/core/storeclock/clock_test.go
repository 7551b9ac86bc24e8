package storeclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestOnlyAStallUnderOneClockIDIsNoJump(t *testing.T) {
	for name, test := range map[string]struct {
		ids     [2]int64
		advance time.Duration
		isJump  bool
	}{
		"stall":      {[2]int64{1, 1}, 2 * time.Second, false},
		"slew":       {[2]int64{1, 1}, 1083 * time.Millisecond, true},
		"other id":   {[2]int64{1, 2}, 2 * time.Second, true},
		"unknown id": {[2]int64{}, 2 * time.Second, true},
	} {
		clock := storeclock.New()
		clock.SetNextID(test.ids[0])
		clock.HandleConfirmation(0, 0, 0)
		clock.SetNextID(test.ids[1])
		clock.HandleConfirmation(unit.Instant(time.Second), unit.Instant(time.Second), unit.StoreTime(0).Add(test.advance))
		require.Equal(t, test.isJump, clock.GetJumpSum() > 0, name)
		require.Positive(t, clock.GetSkewSum(), name)
	}
}
