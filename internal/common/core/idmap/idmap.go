// Package idmap maps ids that a counter has assigned. The map of the runtime reads two or three cache lines
// one after another for a lookup, and none of them can be prefetched. This one usually reads one.
package idmap

import (
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
)

const minSlotCount = 16

// Map has no nil values. The zero value is empty. It is not safe for concurrent use.
type Map[V any] struct {
	// slots is indexed by the low bits of an id. Its length is a power of two, and at least twice count.
	slots []slot[V]
	// collisions has the entries whose slots were occupied.
	collisions map[uint64]*V
	count      int
}

type slot[V any] struct {
	id    uint64
	value *V
}

// getSlot returns nil before the first Put.
func (m *Map[V]) getSlot(id uint64) *slot[V] {
	if len(m.slots) == 0 {
		return nil
	}
	return &m.slots[id&uint64(len(m.slots)-1)]
}

// Len returns the number of entries.
func (m *Map[V]) Len() int {
	return m.count
}

// Prefetch only makes the next Get of id faster.
func (m *Map[V]) Prefetch(id uint64) {
	prefetch.Object(m.getSlot(id))
}

// Get returns nil for an id without an entry.
func (m *Map[V]) Get(id uint64) *V {
	if s := m.getSlot(id); s != nil && s.id == id && s.value != nil {
		return s.value
	}
	return m.collisions[id]
}

// Put adds or replaces an entry.
func (m *Map[V]) Put(id uint64, value *V) {
	if m.Delete(id); 2*m.count >= len(m.slots) {
		grown := Map[V]{slots: make([]slot[V], max(2*len(m.slots), minSlotCount)), collisions: map[uint64]*V{}}
		for id, value := range m.All() {
			grown.Put(id, value)
		}
		*m = grown
	}
	if s := m.getSlot(id); s.value == nil {
		*s = slot[V]{id, value}
	} else {
		m.collisions[id] = value
	}
	m.count++
}

// Delete does nothing for an id without an entry.
func (m *Map[V]) Delete(id uint64) {
	if m.Get(id) == nil {
		return
	}
	if s := m.getSlot(id); s.id == id {
		s.value = nil
	}
	delete(m.collisions, id)
	m.count--
}

// All has no defined order.
func (m *Map[V]) All() iter.Seq2[uint64, *V] {
	return func(yield func(uint64, *V) bool) {
		for _, s := range m.slots {
			if s.value != nil && !yield(s.id, s.value) {
				return
			}
		}
		for id, value := range m.collisions {
			if !yield(id, value) {
				return
			}
		}
	}
}

// ListValues has no defined order.
func (m *Map[V]) ListValues() []*V {
	values := make([]*V, 0, m.count)
	for _, value := range m.All() {
		values = append(values, value)
	}
	return values
}
