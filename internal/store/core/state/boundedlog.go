package state

import (
	"iter"
	"slices"
)

const logChunkLength = 256

// boundedLog keeps at least the newest retainedCount values, and drops older ones
// a chunk at a time. Values are never overwritten, so a clone stays valid while
// the original grows.
type boundedLog[T any] struct {
	retainedCount int
	// All chunks but the last are full.
	chunks [][]T
}

func (l *boundedLog[T]) getLength() int {
	if len(l.chunks) == 0 {
		return 0
	}
	return (len(l.chunks)-1)*logChunkLength + len(l.chunks[len(l.chunks)-1])
}

// getValue counts index from the oldest retained value.
func (l *boundedLog[T]) getValue(index int) *T {
	return &l.chunks[index/logChunkLength][index%logChunkLength]
}

// appendValue returns the number of values that it drops.
func (l *boundedLog[T]) appendValue(value T) (droppedCount int) {
	length := l.getLength()
	if length%logChunkLength == 0 {
		if length >= l.retainedCount+logChunkLength {
			droppedCount, l.chunks[0], l.chunks = logChunkLength, nil, l.chunks[1:]
		}
		l.chunks = append(l.chunks, make([]T, 0, logChunkLength))
	}
	last := &l.chunks[len(l.chunks)-1]
	*last = append(*last, value)
	return droppedCount
}

// clone returns a read-only view.
func (l *boundedLog[T]) clone() boundedLog[T] {
	return boundedLog[T]{chunks: slices.Clone(l.chunks)}
}

// all yields the values, oldest first.
func (l *boundedLog[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := range l.getLength() {
			if !yield(l.getValue(index)) {
				return
			}
		}
	}
}
