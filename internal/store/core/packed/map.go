// Package packed has an ordered map that stores its keys and values in large byte
// slices. The garbage collector follows three pointers for each page of up to 128
// entries, and none for an entry. journal/state-machine.md has the measurements.
package packed

import (
	"iter"
	"slices"
	"unsafe"
)

// Map maps strings to bytes. Its zero value is empty. All methods but the puts, Delete,
// Prefetch and Clone may run concurrently with each other.
//
// The slices that it returns are valid until its next change, and must not be modified.
type Map struct {
	// pages is in key order. Each page has the keys from its lower bound to below
	// that of the next one. The first bound is "".
	pages       []*page
	lowerBounds boundList
	length      int
	// generation counts the calls of Clone. A page of an earlier one may be shared.
	generation uint64
	// hints is nil before the first Prefetch.
	hints *hintTable
}

// GetLength returns the number of entries.
func (m *Map) GetLength() int {
	return m.length
}

// Cursor makes a series of lookups in one Map faster if consecutive keys are near each other, as in a sorted batch.
// Its zero value is ready to use, and no change of the map invalidates it.
type Cursor struct {
	pageIndex int
}

// findPage returns the index of the page to which key belongs, or -1 if there is no page. cursor may be nil.
func (m *Map) findPage(key string, hash keyHash, cursor *Cursor) int {
	if cursor != nil && len(m.pages) > 0 {
		if !m.lowerBounds.isInPage(key, cursor.pageIndex) {
			cursor.pageIndex = m.lowerBounds.searchPage(key)
		}
		return cursor.pageIndex
	}
	if m.hints != nil {
		if pageIndex := int(m.hints.pageIndexes[hash.getHintIndex()]); m.lowerBounds.isInPage(key, pageIndex) {
			return pageIndex
		}
	}
	return m.lowerBounds.searchPage(key)
}

// Get returns the value of key.
func (m *Map) Get(key string) (value []byte, exists bool) {
	return m.GetNear(key, nil)
}

// GetNear is Get with a cursor, which may be nil.
func (m *Map) GetNear(key string, cursor *Cursor) (value []byte, exists bool) {
	hash := hashKey(key)
	if pageIndex := m.findPage(key, hash, cursor); pageIndex >= 0 {
		if index, exists := m.pages[pageIndex].findEntry(key, hash); exists {
			return m.pages[pageIndex].getValue(index), true
		}
	}
	return nil, false
}

// Put copies key and value into the map.
func (m *Map) Put(key, value string) {
	m.PutNear(key, value, nil)
}

// PutBytes is Put without a conversion of value.
func (m *Map) PutBytes(key string, value []byte) {
	m.Put(key, unsafe.String(unsafe.SliceData(value), len(value)))
}

// PutNear is Put with a cursor, which may be nil.
func (m *Map) PutNear(key, value string, cursor *Cursor) {
	if len(m.pages) == 0 {
		m.insertPage(0, &page{generation: m.generation}, "")
	}
	hash := hashKey(key)
	pageIndex := m.findPage(key, hash, cursor)
	target := m.getWritablePage(pageIndex)
	if index, exists := target.findEntry(key, hash); exists {
		target.setValue(index, value)
		return
	}
	target.insertEntry(key, value, hash)
	m.length++
	if target.getEntryCount() == maxEntryCount {
		upper := target.splitPage()
		m.insertPage(pageIndex+1, upper, string(upper.getKey(0)))
	}
}

func (m *Map) insertPage(pageIndex int, inserted *page, lowerBound string) {
	m.pages = slices.Insert(m.pages, pageIndex, inserted)
	m.lowerBounds.insertBound(pageIndex, lowerBound)
}

// Delete removes key if it exists.
func (m *Map) Delete(key string) {
	hash := hashKey(key)
	pageIndex := m.findPage(key, hash, nil)
	if pageIndex < 0 {
		return
	}
	if index, exists := m.pages[pageIndex].findEntry(key, hash); exists {
		m.getWritablePage(pageIndex).deleteEntry(index)
		m.length--
		m.mergeIfSparse(pageIndex)
		m.mergeIfSparse(pageIndex - 1)
	}
}

// mergeIfSparse merges a page with the next one if they fit into half a page, so
// that memory stays proportional to the number of entries.
func (m *Map) mergeIfSparse(pageIndex int) {
	if pageIndex < 0 || pageIndex+1 == len(m.pages) || m.pages[pageIndex].getEntryCount()+m.pages[pageIndex+1].getEntryCount() >= maxEntryCount/2 {
		return
	}
	m.getWritablePage(pageIndex).appendEntries(m.pages[pageIndex+1], 0)
	m.pages = slices.Delete(m.pages, pageIndex+1, pageIndex+2)
	m.lowerBounds.deleteBound(pageIndex + 1)
}

func (m *Map) getWritablePage(pageIndex int) *page {
	if shared := m.pages[pageIndex]; shared.generation != m.generation {
		// Without spare room, the first insertion would copy the page again.
		sizeBytes := len(shared.fields.data)
		m.pages[pageIndex] = &page{generation: m.generation, fields: list{data: make([]byte, 0, sizeBytes+sizeBytes/16)}}
		m.pages[pageIndex].appendEntries(shared, 0)
	}
	return m.pages[pageIndex]
}

// Ascend yields the keys from firstKey on, in order, with their values. The map
// must not change meanwhile.
func (m *Map) Ascend(firstKey string) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pageIndex := m.lowerBounds.searchPage(firstKey)
		if pageIndex < 0 {
			return
		}
		index := m.pages[pageIndex].countKeysBelow(firstKey)
		for _, current := range m.pages[pageIndex:] {
			for ; index < current.getEntryCount(); index++ {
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
	return Map{pages: slices.Clone(m.pages), lowerBounds: m.lowerBounds.clone(), length: m.length, generation: m.generation}
}

// Builder makes a Map from entries in key order, several times faster than Put. Its zero value is ready.
type Builder struct {
	built Map
}

// Append copies an entry whose key is above all earlier ones.
func (b *Builder) Append(key, value []byte) {
	// The first insertions into a page need no split.
	const entryCount = maxEntryCount * 3 / 4
	m := &b.built
	if m.length%entryCount == 0 {
		added, lowerBound, sizeBytes := &page{}, "", 0
		if m.length > 0 {
			lowerBound, sizeBytes = string(key), len(m.pages[len(m.pages)-1].fields.data)
		}
		added.fields = list{data: make([]byte, 0, sizeBytes+sizeBytes/16), ends: make([]uint32, 0, 2*entryCount)}
		m.insertPage(len(m.pages), added, lowerBound)
	}
	m.pages[len(m.pages)-1].appendEntry(key, value)
	m.length++
}

// GetMap ends the use of the builder.
func (b *Builder) GetMap() Map {
	return b.built
}
