package packed

import (
	"bytes"
	"slices"
)

const (
	// prefetchWidth lookups advance together. A processor has about that many cache misses in flight.
	prefetchWidth = 16
	// hintCount is several times the keys between two calls of Prefetch.
	hintCount = 1024
)

// hintTable has a page index for the hash of each recently prefetched key. A lookup checks that page's bounds.
type hintTable struct {
	pageIndexes [hintCount]uint32
	// loadedSum keeps the compiler from removing the loads.
	loadedSum byte
}

// Prefetch makes the next lookups and changes of keys faster, and has no other effect. A single lookup waits for one cache
// miss after another, whereas these overlap. It must not run concurrently with any other method.
func (m *Map) Prefetch(keys []string) {
	if len(m.pages) == 0 {
		return
	}
	if m.hints == nil {
		m.hints = &hintTable{}
	}
	for group := range slices.Chunk(keys, prefetchWidth) {
		m.prefetchGroup(group)
	}
}

// prefetchGroup has a loop for each level of the lookup, whose iterations do not depend on each other.
func (m *Map) prefetchGroup(keys []string) {
	var pageIndexes, entryIndexes [prefetchWidth]int
	var pages [prefetchWidth]*page
	var tags [prefetchWidth]byte
	for count := len(m.pages); count > 1; count -= count / 2 {
		for index, key := range keys {
			step := count / 2
			if string(m.lowerBounds.getString(pageIndexes[index]+step)) > key {
				step = 0
			}
			pageIndexes[index] += step
		}
	}
	sum := byte(0)
	for index, key := range keys {
		hash := hashKey(key)
		m.hints.pageIndexes[hash.getHintIndex()], tags[index], pages[index] = uint32(pageIndexes[index]), hash.getTag(), m.pages[pageIndexes[index]]
	}
	for _, current := range pages[:len(keys)] {
		sum += byte(current.getEntryCount()) + current.tags[maxEntryCount/4] + current.tags[maxEntryCount*3/4]
	}
	for index, current := range pages[:len(keys)] {
		entryIndexes[index] = bytes.IndexByte(current.tags[:current.getEntryCount()], tags[index])
	}
	var starts, ends [prefetchWidth]int
	for index, current := range pages[:len(keys)] {
		if entryIndex := entryIndexes[index]; entryIndex >= 0 {
			starts[index], ends[index] = current.fields.getStart(2*entryIndex), int(current.fields.ends[2*entryIndex+1])
		}
	}
	for index, current := range pages[:len(keys)] {
		if start, end := starts[index], ends[index]; end > start {
			sum += current.fields.data[start] + current.fields.data[end-1]
		}
	}
	m.hints.loadedSum = sum
}
