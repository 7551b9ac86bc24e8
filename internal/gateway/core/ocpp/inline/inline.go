// Package inline keeps the state of a charger's first outlets inside its owner. Most chargers have no others, and
// each separate object costs a cache miss in every step and in every collection. See journal/cache-misses.md.
package inline

// count covers the whole station and one connector.
const count = 2

// Storage backs one list of pointers. It must not be copied after the first Append.
type Storage[T any] struct {
	pointers [count]*T
	elements [count]T
}

// Append adds a pointer to a copy of element. list is nil or the result of the previous call.
func (s *Storage[T]) Append(list []*T, element T) []*T {
	index := len(list)
	if index >= count {
		return append(list, new(element))
	}
	s.elements[index], s.pointers[index] = element, &s.elements[index]
	return s.pointers[:index+1]
}
