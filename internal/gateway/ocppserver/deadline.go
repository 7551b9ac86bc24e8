package ocppserver

import (
	"container/heap"
	"context"
	"math"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// timerResolution is how late a session's deadline may be served. A runtime timer for each
// session would cost a wake-up, a goroutine and the growth of its stack whenever it fires.
const timerResolution = 20 * time.Millisecond

// RunTimers steps each session at its deadline until ctx ends. While the clock is in doubt it steps all, which ends them (O4).
func (s *Server) RunTimers(ctx context.Context) {
	for wait.Sleep(ctx, timerResolution) == nil {
		for c := s.popDueConnection(); c != nil; c = s.popDueConnection() {
			// The connection has left the queue, so its next deadline must be scheduled whatever it is.
			c.update(func(time.Time) { c.deadline = time.Time{} })
		}
	}
}

func (s *Server) popDueConnection() *Connection {
	now := time.Now()
	if s.checkClock(now) != nil {
		return s.deadlines.popDue(math.MaxInt64)
	}
	return s.deadlines.popDue(now.Sub(s.startedAt))
}

// deadlineQueue has at most one monotonic time for each connection. It is safe for concurrent use.
type deadlineQueue struct {
	mutex   sync.Mutex
	entries deadlineHeap
}

func (q *deadlineQueue) schedule(c *Connection, deadline time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.entries.contains(c) {
		q.entries[c.deadlineIndex].deadline = deadline
		heap.Fix(&q.entries, c.deadlineIndex)
	} else {
		c.deadlineIndex = len(q.entries)
		heap.Push(&q.entries, deadlineEntry{deadline, c})
	}
}

func (q *deadlineQueue) remove(c *Connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.entries.contains(c) {
		heap.Remove(&q.entries, c.deadlineIndex)
	}
}

// popDue returns nil if no deadline is at or before now.
func (q *deadlineQueue) popDue(now time.Duration) *Connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) == 0 || q.entries[0].deadline > now {
		return nil
	}
	return heap.Pop(&q.entries).(*Connection)
}

type deadlineEntry struct {
	deadline   time.Duration
	connection *Connection
}

// deadlineHeap implements heap.Interface.
type deadlineHeap []deadlineEntry

func (h *deadlineHeap) contains(c *Connection) bool {
	return c.deadlineIndex < len(*h) && (*h)[c.deadlineIndex].connection == c
}

func (h *deadlineHeap) Len() int {
	return len(*h)
}

func (h *deadlineHeap) Less(first, second int) bool {
	return (*h)[first].deadline < (*h)[second].deadline
}

func (h *deadlineHeap) Swap(first, second int) {
	entries := *h
	entries[first], entries[second] = entries[second], entries[first]
	entries[first].connection.deadlineIndex, entries[second].connection.deadlineIndex = first, second
}

func (h *deadlineHeap) Push(entry any) {
	*h = append(*h, entry.(deadlineEntry))
}

func (h *deadlineHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex].connection
	(*h)[lastIndex], *h = deadlineEntry{}, (*h)[:lastIndex]
	return last
}
