package routing

import (
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
)

// Each gateway has the ids of the whole fleet's chargers, so these types have no pointer for a charger that the
// garbage collector would follow. See journal/cold-start.md.

// idList is an immutable sequence of charger ids.
type idList struct {
	text string
	// ends has the offset in text at which each id ends.
	ends []uint32
}

func newIDList(ids []string) idList {
	list, end := idList{text: strings.Join(ids, ""), ends: make([]uint32, len(ids))}, 0
	for index, id := range ids {
		end += len(id)
		list.ends[index] = uint32(end)
	}
	return list
}

func (l idList) isEqual(other idList) bool {
	return l.text == other.text && slices.Equal(l.ends, other.ends)
}

// listIDs yields strings that share the list's memory.
func (l idList) listIDs() iter.Seq[string] {
	return func(yield func(string) bool) {
		start := uint32(0)
		for _, end := range l.ends {
			if !yield(l.text[start:end]) {
				return
			}
			start = end
		}
	}
}

// idHash stands for a charger id. It is cryptographic, so nobody can choose an id that takes another's route.
type idHash [16]byte

func hashID(chargerID string) idHash {
	sum := sha256.Sum256([]byte(chargerID))
	return idHash(sum[:])
}

// listingIndex maps each charger id to a listing. Its zero value is empty.
type listingIndex struct {
	numbersByCharger map[idHash]uint32
	listingsByNumber map[uint32]*listing
	// lastNumber is that of the latest listing. The first is 1.
	lastNumber uint32
}

// addListing precedes the first setListing with added.
func (i *listingIndex) addListing(added *listing) {
	if i.lastNumber == 0 {
		i.numbersByCharger, i.listingsByNumber = map[idHash]uint32{}, map[uint32]*listing{}
	}
	i.lastNumber++
	added.number, i.listingsByNumber[i.lastNumber] = i.lastNumber, added
}

// removeListing follows the deletion of the last charger of removed.
func (i *listingIndex) removeListing(removed *listing) {
	delete(i.listingsByNumber, removed.number)
}

// getListing returns nil for an unknown charger.
func (i *listingIndex) getListing(hash idHash) *listing {
	return i.listingsByNumber[i.numbersByCharger[hash]]
}

func (i *listingIndex) setListing(hash idHash, listed *listing) {
	i.numbersByCharger[hash] = listed.number
}

func (i *listingIndex) deleteCharger(hash idHash) {
	delete(i.numbersByCharger, hash)
}
