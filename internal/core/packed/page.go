package packed

import "sort"

// maxEntryCount is the size at which a page is split.
const maxEntryCount = 128

// page holds entries in key order, each as its key followed by its value.
type page struct {
	data       []byte
	generation uint64
	entryCount int
	// Entry i has its key at offsets[2*i] and its value at offsets[2*i+1].
	// offsets[2*entryCount] is len(data).
	offsets [2*maxEntryCount + 1]uint32
}

func (p *page) getKey(index int) []byte {
	return p.data[p.offsets[2*index]:p.offsets[2*index+1]]
}

func (p *page) getValue(index int) []byte {
	return p.data[p.offsets[2*index+1]:p.offsets[2*index+2]]
}

// findEntry returns the index that key has or would have.
func (p *page) findEntry(key string) (index int, exists bool) {
	index = sort.Search(p.entryCount, func(index int) bool { return string(p.getKey(index)) >= key })
	return index, index < p.entryCount && string(p.getKey(index)) == key
}

// setField replaces the bytes from offsets[field] to offsets[field+1].
func (p *page) setField(field int, content string) {
	start, end := int(p.offsets[field]), int(p.offsets[field+1])
	if growth := len(content) - (end - start); growth != 0 {
		tail := p.data[end:]
		p.data = append(p.data, make([]byte, max(growth, 0))...)[:len(p.data)+growth]
		copy(p.data[end+growth:], tail)
		for later := field + 1; later <= 2*p.entryCount; later++ {
			p.offsets[later] += uint32(growth)
		}
	}
	copy(p.data[start:], content)
}

func (p *page) setValue(index int, value string) {
	p.setField(2*index+1, value)
}

// insertKey adds an entry with an empty value.
func (p *page) insertKey(index int, key string) {
	copy(p.offsets[2*index+2:], p.offsets[2*index:2*p.entryCount+1])
	p.offsets[2*index+1] = p.offsets[2*index]
	p.entryCount++
	p.setField(2*index, key)
}

func (p *page) deleteEntry(index int) {
	p.offsets[2*index+1] = p.offsets[2*index]
	p.setValue(index, "")
	copy(p.offsets[2*index:], p.offsets[2*index+2:2*p.entryCount+1])
	p.entryCount--
}

// appendEntries appends the entries of source from startIndex to below endIndex.
func (p *page) appendEntries(source *page, startIndex, endIndex int) {
	start, end := source.offsets[2*startIndex], source.offsets[2*endIndex]
	for field, offset := range source.offsets[2*startIndex : 2*endIndex+1] {
		p.offsets[2*p.entryCount+field] = offset - start + uint32(len(p.data))
	}
	p.data = append(p.data, source.data[start:end]...)
	p.entryCount += endIndex - startIndex
}

// splitPage moves the upper half of the entries to a new page.
func (p *page) splitPage() *page {
	upper := &page{generation: p.generation}
	upper.appendEntries(p, p.entryCount/2, p.entryCount)
	p.entryCount /= 2
	p.data = p.data[:p.offsets[2*p.entryCount]]
	return upper
}
