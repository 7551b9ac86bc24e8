package state

import "slices"

// chargerLocation has the depot that lists a charger in its config, and the depot
// that holds its slot. They differ while it drains, and either may be nil.
type chargerLocation struct {
	configuredDepot, countingDepot *depot
}

// chargerEntry is a chargerLocation as indexes of chargerTable.depots.
type chargerEntry struct {
	configuredIndex, countingIndex uint32
}

// chargerTable has an entry for each charger that has a depot. The entries and
// their keys, which are hashes of the ids, have no pointers.
type chargerTable struct {
	entries map[keyHash]chargerEntry
	// depots is indexed by depot.index. Index 0 is always nil.
	depots          []*depot
	configuredCount int
}

func newChargerTable() chargerTable {
	return chargerTable{entries: map[keyHash]chargerEntry{}, depots: []*depot{nil}}
}

// addDepot gives added the lowest unused index.
func (t *chargerTable) addDepot(added *depot) {
	index := 1 + slices.Index(t.depots[1:], nil)
	if index == 0 {
		index, t.depots = len(t.depots), append(t.depots, nil)
	}
	t.depots[index], added.index = added, uint32(index)
}

// removeDepot needs a depot that no entry names.
func (t *chargerTable) removeDepot(removed *depot) {
	t.depots[removed.index] = nil
}

// getCharger returns the zero value for an unknown charger.
func (t *chargerTable) getCharger(id string) chargerLocation {
	entry := t.entries[hashKey(id)]
	return chargerLocation{t.depots[entry.configuredIndex], t.depots[entry.countingIndex]}
}

func (t *chargerTable) updateEntry(id string, change func(*chargerEntry)) {
	key := hashKey(id)
	entry := t.entries[key]
	if change(&entry); entry == (chargerEntry{}) {
		delete(t.entries, key)
	} else {
		t.entries[key] = entry
	}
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
