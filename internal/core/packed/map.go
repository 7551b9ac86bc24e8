// Package packed has an ordered map that stores its keys and values in large byte
// slices. The garbage collector follows three pointers for each page of up to 128
// entries, and none for an entry. journal/state-machine.md has the measurements.
package packed

import (
	"iter"
	"slices"
	"sort"
)

// Map maps strings to bytes. Its zero value is empty. All methods but Put, Delete
// and Clone may run concurrently with each other.
//
// The slices that it returns are valid until its next change, and must not be modified.
type Map struct {
	// pages is in key order. Page i has the keys from lowerBounds[i] to below
	// lowerBounds[i+1], and lowerBounds[0] is "".
	pages       []*page
	lowerBounds []string
	length      int
	// generation counts the calls of Clone. A page of an earlier one may be shared.
	generation uint64
}

// GetLength returns the number of entries.
func (m *Map) GetLength() int {
	return m.length
}

// findPage returns the index of the page to which key belongs, or -1 if there is no page.
func (m *Map) findPage(key string) int {
	return sort.Search(len(m.lowerBounds), func(index int) bool { return m.lowerBounds[index] > key }) - 1
}

// Get returns the value of key.
func (m *Map) Get(key string) (value []byte, exists bool) {
	if pageIndex := m.findPage(key); pageIndex >= 0 {
		if index, exists := m.pages[pageIndex].findEntry(key); exists {
			return m.pages[pageIndex].getValue(index), true
		}
	}
	return nil, false
}

// Put copies key and value into the map.
func (m *Map) Put(key, value string) {
	if len(m.pages) == 0 {
		m.pages, m.lowerBounds = []*page{{generation: m.generation}}, []string{""}
	}
	pageIndex := m.findPage(key)
	target := m.getWritablePage(pageIndex)
	index, exists := target.findEntry(key)
	if !exists {
		target.insertKey(index, key)
		m.length++
	}
	target.setValue(index, value)
	if target.entryCount == maxEntryCount {
		upper := target.splitPage()
		m.pages = slices.Insert(m.pages, pageIndex+1, upper)
		m.lowerBounds = slices.Insert(m.lowerBounds, pageIndex+1, string(upper.getKey(0)))
	}
}

// Delete removes key if it exists.
func (m *Map) Delete(key string) {
	pageIndex := m.findPage(key)
	if pageIndex < 0 {
		return
	}
	if index, exists := m.pages[pageIndex].findEntry(key); exists {
		m.getWritablePage(pageIndex).deleteEntry(index)
		m.length--
		m.mergeIfSparse(pageIndex)
		m.mergeIfSparse(pageIndex - 1)
	}
}

// mergeIfSparse merges a page with the next one if they fit into half a page, so
// that memory stays proportional to the number of entries.
func (m *Map) mergeIfSparse(pageIndex int) {
	if pageIndex < 0 || pageIndex+1 == len(m.pages) || m.pages[pageIndex].entryCount+m.pages[pageIndex+1].entryCount >= maxEntryCount/2 {
		return
	}
	next := m.pages[pageIndex+1]
	m.getWritablePage(pageIndex).appendEntries(next, 0, next.entryCount)
	m.pages = slices.Delete(m.pages, pageIndex+1, pageIndex+2)
	m.lowerBounds = slices.Delete(m.lowerBounds, pageIndex+1, pageIndex+2)
}

func (m *Map) getWritablePage(pageIndex int) *page {
	if shared := m.pages[pageIndex]; shared.generation != m.generation {
		m.pages[pageIndex] = &page{generation: m.generation}
		m.pages[pageIndex].appendEntries(shared, 0, shared.entryCount)
	}
	return m.pages[pageIndex]
}

// Ascend yields the keys from firstKey on, in order, with their values. The map
// must not change meanwhile.
func (m *Map) Ascend(firstKey string) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pageIndex := m.findPage(firstKey)
		if pageIndex < 0 {
			return
		}
		index, _ := m.pages[pageIndex].findEntry(firstKey)
		for _, current := range m.pages[pageIndex:] {
			for ; index < current.entryCount; index++ {
				if !yield(current.getKey(index), current.getValue(index)) {
					return
				}
			}
			index = 0
		}
	}
}

// Clone returns an independent map in time proportional to the number of pages.
// Each of the two copies a page before it first changes it.
func (m *Map) Clone() Map {
	m.generation++
	return Map{pages: slices.Clone(m.pages), lowerBounds: slices.Clone(m.lowerBounds), length: m.length, generation: m.generation}
}
