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
		l.data = slices.Grow(l.data, max(growth, 0))[:len(l.data)+growth]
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

func (l *list) truncate(length int) {
	l.data, l.ends = l.data[:l.getStart(length)], l.ends[:length]
}
