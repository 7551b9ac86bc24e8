package kv

import (
	"bytes"
	"cmp"
)

// ScanPage calls visit for up to maxCount keys with prefix, from start on unless that is nil.
// It returns the start of the next page, or nil after the last.
func ScanPage(store Reader, prefix, start []byte, maxCount int, visit func(key, value []byte) error) (next []byte, err error) {
	keys := NewPrefixRange(prefix)
	if start != nil {
		keys.Start = start
	}
	scanErr := store.Scan(keys, func(key, value []byte) bool {
		if maxCount--; maxCount < 0 {
			next = bytes.Clone(key)
			return false
		}
		err = visit(key, value)
		return err == nil
	})
	return next, cmp.Or(scanErr, err)
}
