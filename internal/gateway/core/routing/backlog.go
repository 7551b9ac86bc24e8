package routing

import "time"

// This file keeps a gateway that lacks CPU time from adding to its own load. See journal/gateway-overload.md.

// backlog is the state of a gateway whose input or output has not been empty for a whole tick.
type backlog struct {
	exists bool
	// duration is the sum of all such ticks.
	duration time.Duration
	// probed has the connections whose Probe arrived during one and is unanswered, oldest first.
	probed []*connection
	// isProbedTurn alternates, so that those answers and all other frames share the output evenly.
	isProbedTurn bool
}

// SetBacklogged precedes a Tick, and tells whether the gateway has been behind since the previous one.
func (r *Router) SetBacklogged(isBacklogged bool) {
	r.backlog.exists = isBacklogged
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
	b.isProbedTurn = !b.isProbedTurn
	for !found && len(b.probed) > 0 && (b.isProbedTurn || r.frames.Len() == 0) {
		c := b.probed[0]
		c.isProbed, b.probed[0], b.probed = false, nil, b.probed[1:]
		queued, found = r.frames.Remove(c.id)
	}
	if !found {
		_, _, queued, found = r.frames.Pop()
	}
	return queued, found
}
