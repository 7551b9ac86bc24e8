package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

type updateRecorder struct {
	updates []*wire.SessionUpdate
}

func (r *updateRecorder) Send(update *wire.SessionUpdate) error {
	r.updates = append(r.updates, update)
	return nil
}

type confirmingLog struct{ replicatedLog }

func (confirmingLog) ReadIndex(context.Context) error { return nil }

func TestConfirmationHasTheLeadersRecentClockJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder updateRecorder
		s := newWriteFixture(t).session
		s.term.log, s.ctx = confirmingLog{s.term.log}, t.Context()
		s.attached, s.hasConfirmationRequest = make(chan struct{}), make(chan struct{})
		s.outbox, s.sender = newOutbox[*wire.SessionUpdate](s.ctx, nil, maxSessionWeight), stream.NewSender(&recorder, s.takeMessage)
		close(s.attached)
		go func() { assert.NoError(t, s.confirmRequests()) }()

		earlierClockID := s.term.clockJumps.IdentifyClock(time.Since(s.term.startedAt), time.Now().UnixMicro())
		time.Sleep(time.Millisecond)

		// A monotonic clock that has counted an hour less is the same as a jump of the wall clock.
		s.term.startedAt = s.term.startedAt.Add(time.Hour)
		s.requestedConfirmation.Store(1)
		s.hasConfirmationRequest <- struct{}{}
		synctest.Wait()
		require.Len(t, recorder.updates, 1)
		require.Equal(t, time.Hour.Microseconds(), recorder.updates[0].RecentJumpMicros)
		require.NotContains(t, []int64{0, earlierClockID}, recorder.updates[0].ClockId)

		time.Sleep(time.Millisecond)
		s.requestedConfirmation.Store(2)
		s.hasConfirmationRequest <- struct{}{}
		synctest.Wait()
		require.Equal(t, recorder.updates[0].ClockId, recorder.updates[1].ClockId)
	})
}
