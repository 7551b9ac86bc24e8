package reconciler

// indexList is a set of charger indexes in insertion order.
type indexList struct {
	indexes  []int
	contains []bool
}

func newIndexList(chargerCount int) indexList {
	return indexList{contains: make([]bool, chargerCount)}
}

func (l *indexList) add(index int) {
	if !l.contains[index] {
		l.contains[index] = true
		l.indexes = append(l.indexes, index)
	}
}

// retain calls keep for each index in order and removes those it rejects.
func (l *indexList) retain(keep func(index int) bool) {
	kept := l.indexes[:0]
	for _, index := range l.indexes {
		if l.contains[index] = keep(index); l.contains[index] {
			kept = append(kept, index)
		}
	}
	l.indexes = kept
}

func (l *indexList) clear() {
	l.retain(func(int) bool { return false })
}
