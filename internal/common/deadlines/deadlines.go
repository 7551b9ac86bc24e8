// Package deadlines orders many timers for the one goroutine that serves them. Each runtime
// timer that fires costs a wake-up, a goroutine and the growth of its stack.
package deadlines

import (
	"container/heap"
	"sync"
	"time"
)

// Timer is in at most one Queue, and must not be copied meanwhile.
type Timer[T any] struct {
	// Owner is set before the timer is scheduled.
	Owner T
	index int
}

// Queue has at most one deadline for each Timer. Deadlines are readings of one monotonic clock.
// The zero value is empty. It is safe for concurrent use.
type Queue[T any] struct {
	mutex   sync.Mutex
	entries entryHeap[T]
}

// Schedule replaces the deadline of timer, and reports whether it is now the earliest.
func (q *Queue[T]) Schedule(timer *Timer[T], deadline time.Duration) (isEarliest bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.entries.contains(timer) {
		timer.index, q.entries = len(q.entries), append(q.entries, entry[T]{timer: timer})
	}
	q.entries[timer.index].deadline = deadline
	heap.Fix(&q.entries, timer.index)
	return timer.index == 0
}

// Remove does nothing for a timer that is not scheduled.
func (q *Queue[T]) Remove(timer *Timer[T]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.entries.contains(timer) {
		heap.Remove(&q.entries, timer.index)
	}
}

// GetEarliest returns the deadline of the timer that AppendDue would remove next.
func (q *Queue[T]) GetEarliest() (deadline time.Duration, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) == 0 {
		return 0, false
	}
	return q.entries[0].deadline, true
}

// AppendDue removes the earliest timers whose deadlines are not after now, and appends their owners up to the capacity of owners.
func (q *Queue[T]) AppendDue(owners []T, now time.Duration) []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(owners) < cap(owners) && len(q.entries) > 0 && q.entries[0].deadline <= now {
		owners = append(owners, heap.Pop(&q.entries).(*Timer[T]).Owner)
	}
	return owners
}

type entry[T any] struct {
	deadline time.Duration
	timer    *Timer[T]
}

// entryHeap implements heap.Interface.
type entryHeap[T any] []entry[T]

func (h *entryHeap[T]) contains(timer *Timer[T]) bool {
	return timer.index < len(*h) && (*h)[timer.index].timer == timer
}

func (h *entryHeap[T]) Len() int {
	return len(*h)
}

func (h *entryHeap[T]) Less(first, second int) bool {
	return (*h)[first].deadline < (*h)[second].deadline
}

func (h *entryHeap[T]) Swap(first, second int) {
	entries := *h
	entries[first], entries[second] = entries[second], entries[first]
	entries[first].timer.index, entries[second].timer.index = first, second
}

// Push is not called, because its argument would be allocated.
func (h *entryHeap[T]) Push(added any) {
	*h = append(*h, added.(entry[T]))
}

func (h *entryHeap[T]) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex].timer
	(*h)[lastIndex], *h = entry[T]{}, (*h)[:lastIndex]
	return last
}
