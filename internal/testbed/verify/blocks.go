package verify

import "iter"

const blockLength = 128

// blockList is a list that grows without copying. Growing slices took most of
// the time and the memory of loading a history.
type blockList[T any] [][]T

func (l *blockList[T]) add(element T) {
	if len(*l) == 0 || len((*l)[len(*l)-1]) == blockLength {
		*l = append(*l, make([]T, 0, blockLength))
	}
	last := &(*l)[len(*l)-1]
	*last = append(*last, element)
}

func (l blockList[T]) iterateElements() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, block := range l {
			for i := range block {
				if !yield(&block[i]) {
					return
				}
			}
		}
	}
}
