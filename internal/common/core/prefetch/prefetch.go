// Package prefetch asks the CPU to load memory that is about to be read. It has no other effect.
//
// A charger's state is rarely in the cache, and the code that reads it waits for one line after another. Requested together, those misses overlap.
package prefetch

import "unsafe"

// Object requests all of *pointer, which may be nil.
func Object[T any](pointer *T) {
	if pointer != nil { // Each request for an unmapped page costs a walk of the page tables.
		requestLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Slice requests all elements of a short slice.
func Slice[T any](elements []T) {
	var element T
	if len(elements) > 0 {
		requestLines(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(element))
	}
}
