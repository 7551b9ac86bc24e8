package ocppserver

import (
	"context"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// timerResolution is how late a session's deadline may be served.
const timerResolution = 20 * time.Millisecond

// RunTimers steps each session at its deadline until ctx ends. While the clock is in doubt it steps all, which ends them (O4).
func (s *Server) RunTimers(ctx context.Context) {
	var buffer [prefetch.MaxGroupSize]*Connection
	for wait.Sleep(ctx, timerResolution) == nil {
		for due := s.popDueConnections(buffer[:0]); len(due) > 0; due = s.popDueConnections(buffer[:0]) {
			prefetch.Nodes(due)
			for _, c := range due {
				// The connection has left the queue, so its next deadline must be scheduled whatever it is.
				c.update(func(time.Time) { c.deadline = time.Time{} })
			}
			clear(due)
		}
	}
}

// popDueConnections appends to due up to its capacity.
func (s *Server) popDueConnections(due []*Connection) []*Connection {
	now := time.Now()
	if s.checkClock(now) != nil {
		return s.deadlines.AppendDue(due, math.MaxInt64)
	}
	return s.deadlines.AppendDue(due, now.Sub(s.startedAt))
}
