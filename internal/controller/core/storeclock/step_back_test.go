package storeclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestPassedTimeFollowsAStepBackOfJustOverAMinute(t *testing.T) {
	clock, before, later := storeclock.New(), unit.StoreTime(0).Add(time.Hour), unit.Instant(time.Second)
	after := before.Add(time.Second - 60500*time.Millisecond)
	clock.HandleConfirmation(0, 0, before)
	clock.HandleConfirmation(later, later, after)
	assert.Equal(t, after, clock.GetPassedTime())
}
