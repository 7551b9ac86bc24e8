package layout

// ChargerList is a set of charger indexes in insertion order.
type ChargerList struct {
	// Indexes is only read by callers.
	Indexes  []int
	contains []bool
}

// NewChargerList returns an empty list for a layout with chargerCount chargers.
func NewChargerList(chargerCount int) ChargerList {
	return ChargerList{contains: make([]bool, chargerCount)}
}

// Add appends index unless the list contains it.
func (l *ChargerList) Add(index int) {
	if !l.contains[index] {
		l.contains[index] = true
		l.Indexes = append(l.Indexes, index)
	}
}

// Contains reports whether index is in the list.
func (l *ChargerList) Contains(index int) bool {
	return l.contains[index]
}

// Retain calls keep for each index in order and removes those it rejects.
func (l *ChargerList) Retain(keep func(index int) bool) {
	kept := l.Indexes[:0]
	for _, index := range l.Indexes {
		if l.contains[index] = keep(index); l.contains[index] {
			kept = append(kept, index)
		}
	}
	l.Indexes = kept
}

// Clear empties the list.
func (l *ChargerList) Clear() {
	l.Retain(func(int) bool { return false })
}
