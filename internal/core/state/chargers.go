package state

// chargerEntry is all that the state knows by charger id. It is one structure
// because the cost of a large batch is that of its cache misses.
type chargerEntry struct {
	id string
	// configuredDepot lists the charger in its config, and countingDepot holds its
	// slot. They differ while it drains, and either may be nil.
	configuredDepot, countingDepot *depot
	// rules holds the rules that name the charger, in no particular order.
	rules []*savedRule
}

// chargerTable has an entry for each charger that has a depot or a rule.
type chargerTable struct {
	entries         map[string]*chargerEntry
	configuredCount int
}

// getCharger returns a copy, which is zero for an unknown charger.
func (t *chargerTable) getCharger(id string) chargerEntry {
	if entry := t.entries[id]; entry != nil {
		return *entry
	}
	return chargerEntry{}
}

func (t *chargerTable) getOrAddEntry(id string) *chargerEntry {
	entry := t.entries[id]
	if entry == nil {
		entry = &chargerEntry{id: id}
		t.entries[id] = entry
	}
	return entry
}

func (t *chargerTable) pruneEntry(entry *chargerEntry) {
	if entry.configuredDepot == nil && entry.countingDepot == nil && len(entry.rules) == 0 {
		delete(t.entries, entry.id)
	}
}

// addConfigured needs a charger that no config lists.
func (t *chargerTable) addConfigured(id string, depot *depot) {
	t.getOrAddEntry(id).configuredDepot = depot
	t.configuredCount++
}

// removeConfigured leaves the entry, since a configured charger always counts somewhere.
func (t *chargerTable) removeConfigured(id string) {
	t.entries[id].configuredDepot = nil
	t.configuredCount--
}

func (t *chargerTable) setCountingDepot(id string, depot *depot) {
	entry := t.getOrAddEntry(id)
	entry.countingDepot = depot
	t.pruneEntry(entry)
}
