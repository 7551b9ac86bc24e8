// Package kv is the ordered key-value interface of the record store's state machines.
// Package records implements it on disk, and Memory without I/O.
package kv

import (
	"bytes"
	"slices"
)

// Reader reads one consistent state. No key has an empty value.
type Reader interface {
	// Get returns nil if key is absent. The caller may keep the value, but not modify it.
	Get(key []byte) ([]byte, error)
	// Scan calls visit for the keys in keys until it returns false. The arguments
	// of visit are valid only during the call, which must not write.
	Scan(keys Range, visit func(key, value []byte) bool) error
}

// Writer reads its own writes. It retains none of its arguments.
type Writer interface {
	Reader
	Put(key, value []byte) error
	Delete(key []byte) error
	// DeleteRange deletes the keys from start up to, and not including, end.
	DeleteRange(start, end []byte) error
}

// Range has the keys from Start up to, and not including, End. A nil End is unbounded.
type Range struct {
	Start, End []byte
	// IsReverse selects descending order.
	IsReverse bool
}

// NewPrefixRange returns the range of the keys that start with prefix.
func NewPrefixRange(prefix []byte) Range {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return Range{Start: prefix, End: append(bytes.Clone(prefix[:index]), value+1)}
		}
	}
	return Range{Start: prefix}
}
