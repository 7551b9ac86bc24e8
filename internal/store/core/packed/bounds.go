package packed

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// prefix has the first 16 bytes of a key, padded with zeros. Two keys with different prefixes are ordered as those are.
type prefix struct {
	high, low uint64
}

func newPrefix(key string) prefix {
	var padded [16]byte
	copy(padded[:], key)
	return prefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// boundList has the lower bound of each page, in order. Most comparisons read only a prefix, with one load and no branch.
type boundList struct {
	keys     list
	prefixes []prefix
}

func (b *boundList) insertBound(index int, key string) {
	b.keys.insertString(index, key)
	b.prefixes = slices.Insert(b.prefixes, index, newPrefix(key))
}

func (b *boundList) deleteBound(index int) {
	b.keys.deleteString(index)
	b.prefixes = slices.Delete(b.prefixes, index, index+1)
}

func (b *boundList) clone() boundList {
	cloned := boundList{prefixes: slices.Clone(b.prefixes)}
	cloned.keys.appendStrings(&b.keys, 0)
	return cloned
}

// compareAbove returns 1 if the bound at index is above key, and otherwise 0.
func (b *boundList) compareAbove(index int, key string, keyPrefix prefix) int {
	bound := b.prefixes[index]
	if (bound.high^keyPrefix.high)|(bound.low^keyPrefix.low) == 0 && string(b.keys.getString(index)) > key {
		return 1
	}
	_, borrow := bits.Sub64(keyPrefix.low, bound.low, 0)
	_, borrow = bits.Sub64(keyPrefix.high, bound.high, borrow)
	return int(borrow)
}

// searchPage returns the index of the last bound that is at most key, or -1 if the list is empty.
func (b *boundList) searchPage(key string) int {
	pageIndex, keyPrefix := min(len(b.prefixes)-1, 0), newPrefix(key)
	for count := len(b.prefixes); count > 1; count -= count / 2 {
		pageIndex += count / 2 & (b.compareAbove(pageIndex+count/2, key, keyPrefix) - 1)
	}
	return pageIndex
}

func (b *boundList) isInPage(key string, pageIndex int) bool {
	keyPrefix, pageCount := newPrefix(key), len(b.prefixes)
	return pageIndex < pageCount && b.compareAbove(pageIndex, key, keyPrefix) == 0 &&
		(pageIndex+1 == pageCount || b.compareAbove(pageIndex+1, key, keyPrefix) == 1)
}
