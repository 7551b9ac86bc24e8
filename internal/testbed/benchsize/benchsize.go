// Package benchsize shrinks benchmarks under -short, with which CI runs each of them once.
package benchsize

import "testing"

// Select returns full, or short under -short.
func Select[T any](full, short T) T {
	if testing.Short() {
		return short
	}
	return full
}

// ListCases returns cases, or only the first under -short.
func ListCases[T any](cases ...T) []T {
	return Select(cases, cases[:1])
}
