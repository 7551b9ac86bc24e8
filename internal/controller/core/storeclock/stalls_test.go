package storeclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestConfirmationBeforeAStallDatesOnlyEarlierDeadlines(t *testing.T) {
	toInstant := func(seconds int64) unit.Instant { return unit.Instant(0).Add(time.Duration(seconds) * time.Second) }
	toStoreTime := func(seconds int64) unit.StoreTime { return unit.StoreTime(0).Add(time.Duration(seconds) * time.Second) }
	clock := storeclock.New(nil)
	confirm := func(ownSeconds, storeSeconds int64) {
		clock.HandleConfirmation(toInstant(ownSeconds), toInstant(ownSeconds), &wire.ClockReading{UnixMicros: int64(toStoreTime(storeSeconds))})
	}
	confirm(10, 1010)
	confirm(11, 1031)
	confirm(12, 1032)
	confirm(13, 1043)
	start := toStoreTime(1100)
	assert.Equal(t, toInstant(70), clock.GetEarliest(start))
	assert.Equal(t, toInstant(100), clock.GetEarliestBeforeStalls(toInstant(9), start))
	assert.Equal(t, toInstant(80), clock.GetEarliestBeforeStalls(toInstant(10), start), "the first stall may have begun at that instant")
	assert.Equal(t, unit.DistantPast, clock.GetEarliestBeforeStalls(toInstant(12), start))
	assert.Equal(t, unit.DistantPast, clock.GetEarliestBeforeStalls(toInstant(9), toStoreTime(1043)), "that time has passed")

	clock.HandleReading(&wire.ClockReading{UnixMicros: int64(toStoreTime(1048)), CorrectionCount: 1, JumpSumMicros: 5_000_000})
	assert.Equal(t, toInstant(95), clock.GetEarliestBeforeStalls(toInstant(9), start), "a forward correction brings the start nearer")
}
