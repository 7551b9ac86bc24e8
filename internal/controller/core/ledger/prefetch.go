package ledger

import "github.com/veltra-depots/ampgrant/internal/common/core/prefetch"

// Prefetch only makes the next change of the charger's account faster.
func (v *View) Prefetch(charger int) {
	prefetch.Object(&v.accounts[charger])
	prefetch.Object(&v.counters[v.layout.GetChargerCounter(charger)])
}

// PrefetchLists follows Prefetch, which has requested their addresses.
func (v *View) PrefetchLists(charger int) {
	entries := v.accounts[charger].entries
	prefetch.Slice(entries[:min(cap(entries), usualListLength)])
	prefetch.Slice(v.counters[v.layout.GetChargerCounter(charger)].peaks)
	prefetch.Slice(v.layout.Chargers[charger].AllCounters)
}
