package state

import (
	"encoding/binary"

	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// chargerLocation has the depot that lists a charger in its config, and the depot
// that holds its slot. They differ while it drains, and either may be nil.
type chargerLocation struct {
	configuredDepot, countingDepot *depot
}

// chargerEntry is a chargerLocation as indexes of chargerTable.depots.
type chargerEntry struct {
	configuredIndex, countingIndex uint32
}

// chargerTable has an entry for each charger that has a depot.
type chargerTable struct {
	entries packed.Map
	// cursor is for changes, which come in the order of a depot's chargers.
	cursor packed.Cursor
	// depots is indexed by depot.index. Index 0 is always nil.
	depots          []*depot
	configuredCount int
	// usedCount is a number of leading elements of depots that are in use or reserved.
	usedCount int
}

func newChargerTable() chargerTable {
	return chargerTable{depots: []*depot{nil}, usedCount: 1}
}

// addDepot gives added the lowest unused index.
func (t *chargerTable) addDepot(added *depot) {
	for t.usedCount < len(t.depots) && t.depots[t.usedCount] != nil {
		t.usedCount++
	}
	index := t.usedCount
	if index == len(t.depots) {
		t.depots = append(t.depots, nil)
	}
	t.depots[index], added.index = added, uint32(index)
}

// removeDepot needs a depot that no entry names.
func (t *chargerTable) removeDepot(removed *depot) {
	t.depots[removed.index] = nil
	t.usedCount = min(t.usedCount, int(removed.index))
}

func (t *chargerTable) getEntry(id string, cursor *packed.Cursor) chargerEntry {
	data, exists := t.entries.GetNear(id, cursor)
	if !exists {
		return chargerEntry{}
	}
	return chargerEntry{binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])}
}

// getCharger returns the zero value for an unknown charger.
func (t *chargerTable) getCharger(id string) chargerLocation {
	return t.getChargerNear(id, nil)
}

func (t *chargerTable) getChargerNear(id string, cursor *packed.Cursor) chargerLocation {
	entry := t.getEntry(id, cursor)
	return chargerLocation{t.depots[entry.configuredIndex], t.depots[entry.countingIndex]}
}

func (t *chargerTable) updateEntry(id string, change func(*chargerEntry)) {
	entry := t.getEntry(id, &t.cursor)
	if change(&entry); entry == (chargerEntry{}) {
		t.entries.Delete(id)
		return
	}
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 8), entry.configuredIndex)
	t.entries.PutNear(id, string(binary.BigEndian.AppendUint32(data, entry.countingIndex)), &t.cursor)
}

// addConfigured needs a charger that no config lists.
func (t *chargerTable) addConfigured(id string, depot *depot) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.configuredIndex = depot.index })
	t.configuredCount++
}

func (t *chargerTable) removeConfigured(id string) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.configuredIndex = 0 })
	t.configuredCount--
}

func (t *chargerTable) addCounting(id string, depot *depot) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.countingIndex = depot.index })
}

func (t *chargerTable) removeCounting(id string) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.countingIndex = 0 })
}
