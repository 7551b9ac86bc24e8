// Package maputil has the map functions that the parts of the store's state share.
package maputil

import (
	"maps"
	"slices"
)

// NewSet returns a map that is true for each of values.
func NewSet[V comparable](values []V) map[V]bool {
	set := make(map[V]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}

// GetSortedValues returns the values of a map in key order.
func GetSortedValues[V any](values map[string]V) []V {
	sorted := make([]V, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		sorted = append(sorted, values[key])
	}
	return sorted
}
