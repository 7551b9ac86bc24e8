package fleet

import (
	"encoding/binary"

	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// ChargerLocation has the depot that lists a charger in its config, and the depot
// that holds its slot. They differ while it drains, and either may be nil.
type ChargerLocation struct {
	ConfiguredDepot, CountingDepot *Depot
}

// chargerEntry is a ChargerLocation as indexes of ChargerTable.Depots.
type chargerEntry struct {
	configuredIndex, countingIndex uint32
}

// ChargerTable has an entry for each charger that has a depot.
type ChargerTable struct {
	Entries packed.Map
	// cursor is for changes, which come in the order of a depot's chargers.
	cursor packed.Cursor
	// Depots is indexed by Depot.Index. Index 0 is always nil.
	Depots          []*Depot
	ConfiguredCount int
	// usedCount is a number of leading elements of Depots that are in use or reserved.
	usedCount int
}

// newChargerTable returns an empty table.
func newChargerTable() ChargerTable {
	return ChargerTable{Depots: []*Depot{nil}, usedCount: 1}
}

// addDepot gives added the lowest unused index.
func (t *ChargerTable) addDepot(added *Depot) {
	for t.usedCount < len(t.Depots) && t.Depots[t.usedCount] != nil {
		t.usedCount++
	}
	index := t.usedCount
	if index == len(t.Depots) {
		t.Depots = append(t.Depots, nil)
	}
	t.Depots[index], added.Index = added, uint32(index)
}

// RemoveDepot needs a depot that no entry names.
func (t *ChargerTable) RemoveDepot(removed *Depot) {
	t.Depots[removed.Index] = nil
	t.usedCount = min(t.usedCount, int(removed.Index))
}

func (t *ChargerTable) getEntry(id string, cursor *packed.Cursor) chargerEntry {
	data, exists := t.Entries.GetNear(id, cursor)
	if !exists {
		return chargerEntry{}
	}
	return chargerEntry{binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])}
}

// GetCharger returns the zero value for an unknown charger.
func (t *ChargerTable) GetCharger(id string) ChargerLocation {
	return t.GetChargerNear(id, nil)
}

// GetChargerNear is GetCharger with a cursor, which may be nil.
func (t *ChargerTable) GetChargerNear(id string, cursor *packed.Cursor) ChargerLocation {
	entry := t.getEntry(id, cursor)
	return ChargerLocation{t.Depots[entry.configuredIndex], t.Depots[entry.countingIndex]}
}

func (t *ChargerTable) updateEntry(id string, change func(*chargerEntry)) {
	entry := t.getEntry(id, &t.cursor)
	if change(&entry); entry == (chargerEntry{}) {
		t.Entries.Delete(id)
		return
	}
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 8), entry.configuredIndex)
	t.Entries.PutNear(id, string(binary.BigEndian.AppendUint32(data, entry.countingIndex)), &t.cursor)
}

// AddConfigured needs a charger that no config lists.
func (t *ChargerTable) AddConfigured(id string, depot *Depot) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.configuredIndex = depot.Index })
	t.ConfiguredCount++
}

// RemoveConfigured needs a charger that a config lists.
func (t *ChargerTable) RemoveConfigured(id string) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.configuredIndex = 0 })
	t.ConfiguredCount--
}

// AddCounting makes depot the one that holds the charger's slot.
func (t *ChargerTable) AddCounting(id string, depot *Depot) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.countingIndex = depot.Index })
}

// RemoveCounting follows the release of the charger's slot.
func (t *ChargerTable) RemoveCounting(id string) {
	t.updateEntry(id, func(entry *chargerEntry) { entry.countingIndex = 0 })
}
