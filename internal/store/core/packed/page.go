package packed

import (
	"bytes"
	"hash/maphash"
	"sort"
)

// maxEntryCount is the size at which a page is split.
const maxEntryCount = 128

// tagSeed affects only the speed of a lookup, never its result.
var tagSeed = maphash.MakeSeed()

// page holds entries in key order.
type page struct {
	// fields has each entry's key and then its value.
	fields     list
	generation uint64
	// tags has a hash of each key. A lookup by it reads three cache lines, and a
	// binary search about ten.
	tags [maxEntryCount]byte
}

type keyHash uint64

func hashKey(key string) keyHash { return keyHash(maphash.String(tagSeed, key)) }

func (h keyHash) getTag() byte      { return byte(h) }
func (h keyHash) getHintIndex() int { return int(h >> 8 % hintCount) }

func (p *page) getEntryCount() int        { return p.fields.getLength() / 2 }
func (p *page) getKey(index int) []byte   { return p.fields.getString(2 * index) }
func (p *page) getValue(index int) []byte { return p.fields.getString(2*index + 1) }

// findTag returns the first index from firstIndex on whose entry has tag, or -1.
func (p *page) findTag(tag byte, firstIndex int) int {
	if skippedCount := bytes.IndexByte(p.tags[firstIndex:p.getEntryCount()], tag); skippedCount >= 0 {
		return firstIndex + skippedCount
	}
	return -1
}

func (p *page) findEntry(key string, hash keyHash) (index int, exists bool) {
	for index = p.findTag(hash.getTag(), 0); index >= 0 && string(p.getKey(index)) != key; {
		index = p.findTag(hash.getTag(), index+1)
	}
	return index, index >= 0
}

// countKeysBelow returns the index that key has or would have.
func (p *page) countKeysBelow(key string) int {
	return sort.Search(p.getEntryCount(), func(index int) bool { return string(p.getKey(index)) >= key })
}

func (p *page) setValue(index int, value string) {
	p.fields.setString(2*index+1, value)
}

// insertEntry needs a key that the page does not have.
func (p *page) insertEntry(key, value string, hash keyHash) {
	index := p.countKeysBelow(key)
	copy(p.tags[index+1:], p.tags[index:])
	p.tags[index] = hash.getTag()
	p.fields.insertPair(2*index, key, value)
}

// appendEntry needs a key above all that the page has.
func (p *page) appendEntry(key, value []byte) {
	p.tags[p.getEntryCount()] = byte(maphash.Bytes(tagSeed, key))
	p.fields.appendString(key)
	p.fields.appendString(value)
}

func (p *page) deleteEntry(index int) {
	copy(p.tags[index:], p.tags[index+1:])
	p.fields.deleteString(2*index + 1)
	p.fields.deleteString(2 * index)
}

// appendEntries appends the entries of source from firstIndex on.
func (p *page) appendEntries(source *page, firstIndex int) {
	copy(p.tags[p.getEntryCount():], source.tags[firstIndex:])
	p.fields.appendStrings(&source.fields, 2*firstIndex)
}

// splitPage moves the upper half of the entries to a new page.
func (p *page) splitPage() *page {
	upper, keptCount := &page{generation: p.generation}, p.getEntryCount()/2
	upper.appendEntries(p, keptCount)
	p.fields.truncate(2 * keptCount)
	return upper
}
