package packed

import "slices"

// list is a sequence of strings in one byte slice.
type list struct {
	data []byte
	// ends has the offset in data at which each string ends.
	ends []uint32
}

func (l *list) getLength() int {
	return len(l.ends)
}

// getStart accepts the length of the list as index.
func (l *list) getStart(index int) int {
	if index == 0 {
		return 0
	}
	return int(l.ends[index-1])
}

func (l *list) getString(index int) []byte {
	return l.data[l.getStart(index):l.ends[index]]
}

func (l *list) setString(index int, content string) {
	start, end := l.getStart(index), int(l.ends[index])
	if growth := len(content) - (end - start); growth != 0 {
		tail := l.data[end:]
		l.data = growBy(l.data, growth)
		copy(l.data[end+growth:], tail)
		for later := index; later < len(l.ends); later++ {
			l.ends[later] += uint32(growth)
		}
	}
	copy(l.data[start:], content)
}

func (l *list) insertString(index int, content string) {
	l.ends = slices.Insert(l.ends, index, uint32(l.getStart(index)))
	l.setString(index, content)
}

// insertPair is two calls of insertString, but moves the later strings once.
func (l *list) insertPair(index int, first, second string) {
	start, growth := l.getStart(index), len(first)+len(second)
	tail := l.data[start:]
	l.data = growBy(l.data, growth)
	copy(l.data[start+growth:], tail)
	copy(l.data[start+copy(l.data[start:], first):], second)
	laterEnds := l.ends[index:]
	l.ends = growBy(l.ends, 2)
	for offset := len(laterEnds) - 1; offset >= 0; offset-- {
		l.ends[index+2+offset] = laterEnds[offset] + uint32(growth)
	}
	l.ends[index], l.ends[index+1] = uint32(start+len(first)), uint32(start+growth)
}

// growBy lengthens elements by count, which may be negative. Unlike append, it leaves at most an eighth unused.
func growBy[E any](elements []E, count int) []E {
	length := len(elements) + count
	if length > cap(elements) {
		elements = append(make([]E, 0, length+length/8), elements...)
	}
	return elements[:length]
}

func (l *list) appendString(content []byte) {
	l.data = append(l.data, content...)
	l.ends = append(l.ends, uint32(len(l.data)))
}

func (l *list) deleteString(index int) {
	l.setString(index, "")
	l.ends = slices.Delete(l.ends, index, index+1)
}

// appendStrings appends the strings of source from firstIndex on.
func (l *list) appendStrings(source *list, firstIndex int) {
	start := source.getStart(firstIndex)
	l.ends = slices.Grow(l.ends, source.getLength()-firstIndex)
	for _, end := range source.ends[firstIndex:] {
		l.ends = append(l.ends, end+uint32(len(l.data)-start))
	}
	l.data = append(l.data, source.data[start:]...)
}

// truncate frees the memory of the removed strings.
func (l *list) truncate(length int) {
	l.data, l.ends = slices.Clone(l.data[:l.getStart(length)]), slices.Clone(l.ends[:length])
}
