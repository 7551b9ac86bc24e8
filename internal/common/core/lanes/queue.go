// Package lanes provides a keyed priority queue in which the latest value wins.
//
// The queue guarantees that:
//   - a key is queued at most once, so the number of keys bounds its length;
//   - a superseded value is never returned;
//   - a merged item keeps the highest lane, and its position unless it is promoted;
//   - higher lanes are served first, and each lane in FIFO order;
//   - no lane starves: see MaxBypassCount.
package lanes

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// MaxBypassCount is the number of consecutive items from higher lanes after
// which a waiting lower lane is served once.
const MaxBypassCount = 16

const laneCount = int(wire.Lane_LANE_SAFETY) + 1

// Queue holds one value for each key. The zero value is an empty queue. It is
// not safe for concurrent use.
type Queue[K comparable, V any] struct {
	// Every item in items is linked into lanes[item.lane] and no other list.
	items map[K]*item[K, V]
	lanes [laneCount]list[K, V]
	// free links removed items, so that a queue in steady state does not allocate.
	free *item[K, V]
}

type item[K comparable, V any] struct {
	previous, next *item[K, V]
	lane           wire.Lane
	key            K
	value          V
}

type list[K comparable, V any] struct {
	head, tail *item[K, V]
	length     int
	// bypassCount counts the items popped from higher lanes since this lane
	// was last served or empty.
	bypassCount int
}

// Len returns the number of queued keys.
func (q *Queue[K, V]) Len() int {
	return len(q.items)
}

// Contains reports whether a value is queued for key.
func (q *Queue[K, V]) Contains(key K) bool {
	return q.items[key] != nil
}

// Put queues value for key and reports whether it replaced a queued value.
// A lane that this version does not know is treated as the nearest known one.
func (q *Queue[K, V]) Put(key K, lane wire.Lane, value V) (superseded bool) {
	lane = min(max(lane, wire.Lane_LANE_ROUTINE), wire.Lane_LANE_SAFETY)
	if queued, found := q.items[key]; found {
		queued.value = value
		if lane > queued.lane {
			q.lanes[queued.lane].unlink(queued)
			queued.lane = lane
			q.lanes[lane].append(queued)
		}
		return true
	}
	if q.items == nil {
		q.items = make(map[K]*item[K, V])
	}
	added := q.allocateItem()
	*added = item[K, V]{key: key, lane: lane, value: value}
	q.items[key] = added
	q.lanes[lane].append(added)
	return false
}

// Pop removes and returns the next item. found is false if the queue is empty.
func (q *Queue[K, V]) Pop() (key K, lane wire.Lane, value V, found bool) {
	if len(q.items) == 0 {
		return key, lane, value, false
	}
	head := q.selectLane().head
	key, lane, value = head.key, head.lane, head.value
	q.releaseItem(head)
	return key, lane, value, true
}

// GetSafetyCount returns the number of keys in the safety lane.
func (q *Queue[K, V]) GetSafetyCount() int {
	return q.lanes[wire.Lane_LANE_SAFETY].length
}

// PopSafety is Pop for the safety lane alone.
func (q *Queue[K, V]) PopSafety() (value V, found bool) {
	if head := q.lanes[wire.Lane_LANE_SAFETY].head; head != nil {
		return q.Remove(head.key)
	}
	return value, false
}

// Remove removes and returns the value queued for key, if any.
func (q *Queue[K, V]) Remove(key K) (value V, found bool) {
	queued, found := q.items[key]
	if found {
		value = queued.value
		q.releaseItem(queued)
	}
	return value, found
}

// selectLane returns the lowest lane that has reached MaxBypassCount, or else
// the highest lane with an item. The queue must not be empty.
func (q *Queue[K, V]) selectLane() *list[K, V] {
	selected := 0
	for index := range q.lanes {
		if q.lanes[index].head == nil {
			continue
		}
		selected = index
		if q.lanes[index].bypassCount >= MaxBypassCount {
			break
		}
	}
	for index := range selected {
		if q.lanes[index].head != nil {
			q.lanes[index].bypassCount++
		}
	}
	q.lanes[selected].bypassCount = 0
	return &q.lanes[selected]
}

func (q *Queue[K, V]) allocateItem() *item[K, V] {
	reused := q.free
	if reused == nil {
		return new(item[K, V])
	}
	q.free = reused.next
	return reused
}

func (q *Queue[K, V]) releaseItem(removed *item[K, V]) {
	q.lanes[removed.lane].unlink(removed)
	delete(q.items, removed.key)
	*removed = item[K, V]{next: q.free}
	q.free = removed
}

func (l *list[K, V]) append(added *item[K, V]) {
	added.previous, added.next = l.tail, nil
	if l.tail == nil {
		l.head = added
	} else {
		l.tail.next = added
	}
	l.tail = added
	l.length++
}

func (l *list[K, V]) unlink(removed *item[K, V]) {
	if removed.previous == nil {
		l.head = removed.next
	} else {
		removed.previous.next = removed.next
	}
	if removed.next == nil {
		l.tail = removed.previous
	} else {
		removed.next.previous = removed.previous
	}
	if l.length--; l.length == 0 {
		l.bypassCount = 0
	}
}
