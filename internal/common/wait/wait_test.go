package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSleepEndsWithTheDurationOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectedErr := errors.New("timeout")
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, expectedErr)
		defer cancel()
		start := time.Now()

		assert.NoError(t, Sleep(ctx, time.Second))
		assert.Equal(t, time.Second, time.Since(start))
		assert.ErrorIs(t, Sleep(ctx, time.Hour), expectedErr)
		assert.Equal(t, time.Minute, time.Since(start))
		assert.ErrorIs(t, Sleep(ctx, 0), expectedErr)
	})
}

func TestNotifyMergesPendingNotifications(t *testing.T) {
	channel := make(chan struct{}, 1)
	Notify(channel)
	Notify(channel)
	assert.Len(t, channel, 1)
}
