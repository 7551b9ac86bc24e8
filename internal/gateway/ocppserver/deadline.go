package ocppserver

import (
	"context"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// timerResolution is how late a session's deadline may be served.
const timerResolution = 20 * time.Millisecond

// RunTimers steps each session at its deadline until ctx ends. While the clock is in doubt it steps all, which ends them (O4).
func (s *Server) RunTimers(ctx context.Context) {
	for wait.Sleep(ctx, timerResolution) == nil {
		for c, isDue := s.popDueConnection(); isDue; c, isDue = s.popDueConnection() {
			// The connection has left the queue, so its next deadline must be scheduled whatever it is.
			c.update(func(time.Time) { c.deadline = time.Time{} })
		}
	}
}

func (s *Server) popDueConnection() (c *Connection, isDue bool) {
	now := time.Now()
	if s.checkClock(now) != nil {
		return s.deadlines.PopDue(math.MaxInt64)
	}
	return s.deadlines.PopDue(now.Sub(s.startedAt))
}
