package packed

import "slices"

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
	var pageIndexes [prefetchWidth]int
	var prefixes [prefetchWidth]prefix
	for index, key := range keys {
		prefixes[index] = newPrefix(key)
	}
	for count := len(m.pages); count > 1; count -= count / 2 {
		for index, key := range keys {
			pageIndexes[index] += count / 2 & (m.lowerBounds.compareAbove(pageIndexes[index]+count/2, key, prefixes[index]) - 1)
		}
	}
	var pages [prefetchWidth]*page
	var tags [prefetchWidth]byte
	for index, key := range keys {
		hash := hashKey(key)
		m.hints.pageIndexes[hash.getHintIndex()], tags[index], pages[index] = uint32(pageIndexes[index]), hash.getTag(), m.pages[pageIndexes[index]]
	}
	sum := byte(0)
	for _, current := range pages[:len(keys)] {
		sum += byte(current.getEntryCount()) + current.tags[maxEntryCount/4] + current.tags[maxEntryCount*3/4]
	}
	// A third of the pages have another key with the same tag.
	type candidate struct {
		fields                 *list
		entryIndex, start, end int
	}
	candidates := make([]candidate, 0, 2*prefetchWidth)
	for index, current := range pages[:len(keys)] {
		for entryIndex := current.findTag(tags[index], 0); entryIndex >= 0 && len(candidates) < cap(candidates); {
			candidates = append(candidates, candidate{fields: &current.fields, entryIndex: entryIndex})
			entryIndex = current.findTag(tags[index], entryIndex+1)
		}
	}
	for index := range candidates {
		c := &candidates[index]
		c.start, c.end = c.fields.getStart(2*c.entryIndex), int(c.fields.ends[2*c.entryIndex+1])
	}
	for _, c := range candidates {
		if c.end > c.start {
			sum += c.fields.data[c.start] + c.fields.data[c.end-1]
		}
	}
	m.hints.loadedSum = sum
}
