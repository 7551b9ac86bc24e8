package routing

import "time"

// This file keeps a gateway that lacks CPU time from adding to its own load. See journal/gateway-overload.md.

// backlog is the state of a gateway whose input or output has not been empty for a whole tick.
type backlog struct {
	exists bool
	// duration is the sum of all such ticks.
	duration time.Duration
	// caughtUpAt is the time of the latest tick without a backlog, or without a queued frame.
	caughtUpAt time.Duration
	// stallDuration is the sum of the arguments of RecordStall.
	stallDuration time.Duration
	// probed has the connections whose Probe arrived during one and is unanswered, oldest first.
	probed []*connection
	// isProbedTurn alternates, so that those answers and all other frames share the output evenly.
	isProbedTurn bool
	// Unless frameLimit is 0, only allowance further frames may leave, beside those of the safety lane.
	frameLimit, allowance int
}

// SetBacklogged precedes a Tick, and tells whether the gateway has been behind since the previous one.
func (r *Router) SetBacklogged(isBacklogged bool) {
	r.backlog.exists = isBacklogged
}

// isOverloaded is false in the bursts after a failure, in which a spare frame may be the first to go around a frozen gateway.
func (r *Router) isOverloaded() bool {
	return r.now-r.backlog.caughtUpAt >= OverloadDelay
}

// RecordStall precedes a Tick that is late by duration because the process had no processor.
func (r *Router) RecordStall(duration time.Duration) {
	r.backlog.stallDuration += duration
}

// moment is a time, and the sum of the stalls until then.
type moment struct {
	time, stallDuration time.Duration
}

func (r *Router) getMoment() moment {
	return moment{r.now, r.backlog.stallDuration}
}

// LimitFrames lets only count frames and all safety cuts leave until the next call or Tick, and as many after each Tick. 0 ends the limit.
// A gateway that wrote faster than it reads would move its queue into the sockets, where nothing merges and no cut overtakes.
func (r *Router) LimitFrames(count int) {
	r.backlog.frameLimit, r.backlog.allowance = count, count
}

// GetDueFrameCount returns a number of frames that PopFrame would return. It is 0 only if that would return none.
func (r *Router) GetDueFrameCount() int {
	if r.backlog.frameLimit > 0 {
		return min(r.frames.Len(), max(r.frames.GetSafetyCount(), r.backlog.allowance))
	}
	return r.frames.Len()
}

// getAttentiveTime returns a clock that stops during a backlog, when a charger's silence may be the gateway's own delay.
func (r *Router) getAttentiveTime() time.Duration {
	return r.now - r.backlog.duration
}

// answerProbe lets the answer overtake a backlog. The charger would otherwise give up a path that works, and
// its replacement costs the gateway as much as 5 to 50 frames.
func (r *Router) answerProbe(c *connection) {
	r.queueHeartbeat(c, heartbeat)
	if r.backlog.exists && !c.isProbed {
		c.isProbed, r.backlog.probed = true, append(r.backlog.probed, c)
	}
}

// popQueuedFrame answers a Probe with whatever frame its connection has queued.
func (r *Router) popQueuedFrame() (queued queuedFrame, found bool) {
	b := &r.backlog
	if b.frameLimit > 0 && b.allowance == 0 {
		return r.frames.PopSafety()
	}
	b.isProbedTurn = !b.isProbedTurn
	for !found && len(b.probed) > 0 && (b.isProbedTurn || r.frames.Len() == 0) {
		c := b.probed[0]
		c.isProbed, b.probed[0], b.probed = false, nil, b.probed[1:]
		queued, found = r.frames.Remove(c.id)
	}
	if !found {
		_, _, queued, found = r.frames.Pop()
	}
	if found && b.frameLimit > 0 {
		b.allowance--
	}
	return queued, found
}
