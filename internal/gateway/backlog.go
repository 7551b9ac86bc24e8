package gateway

import (
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/pacing"
)

// maxTickDelay is the lateness from which a tick shows that the process lacked a processor.
const maxTickDelay = 5 * tickInterval

// getStallDuration returns the lateness of a tick that follows the previous one by elapsed, or 0 up to maxTickDelay.
func getStallDuration(elapsed time.Duration) time.Duration {
	if lateness := elapsed - tickInterval; lateness > maxTickDelay {
		return lateness
	}
	return 0
}

// stageMonitor tells whether one stage of the gateway has had work waiting for a whole tick. It is safe for concurrent use.
type stageMonitor struct {
	// isBehind is the latest report, and hasCaughtUp is set by any report without waiting work.
	isBehind, hasCaughtUp atomic.Bool
}

// report follows each batch of the stage.
func (m *stageMonitor) report(hasWaitingWork bool) {
	if m.isBehind.Swap(hasWaitingWork) && !hasWaitingWork {
		m.hasCaughtUp.Store(true)
	}
}

// takeBacklog is called once in each tick.
func (m *stageMonitor) takeBacklog() (hasBacklog bool) {
	isBehind := m.isBehind.Load()
	return !m.hasCaughtUp.Swap(!isBehind) && isBehind
}

// backlogMonitor watches all stages.
type backlogMonitor struct {
	reads, standbyRequests, writes stageMonitor
}

// takeBacklog is called by each tick, with the time since the previous one.
func (m *backlogMonitor) takeBacklog(elapsed time.Duration) pacing.Backlog {
	hasReads, hasRequests, hasWrites := m.reads.takeBacklog(), m.standbyRequests.takeBacklog(), m.writes.takeBacklog()
	switch {
	case hasWrites:
		return pacing.OutputBacklog
	case hasReads, hasRequests, getStallDuration(elapsed) > 0:
		return pacing.InputBacklog
	}
	return pacing.NoBacklog
}
