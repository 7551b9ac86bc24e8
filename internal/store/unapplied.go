package store

import (
	"math"
	"slices"
)

// unappliedEntry is an entry of this term that has its date, and whose effects are not in the sessions' streams yet.
// Confirmations need no disk and overtake it, so they tell the owners of what time they may lack the changes.
type unappliedEntry struct {
	id         uint64
	unixMicros int64
}

// recordApplied follows the publication of the effects of the entries with ids, which are in log order.
func (p *proposer) recordApplied(ids []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range slices.Backward(ids) {
		// The ids of a term are consecutive.
		if len(p.unapplied) > 0 && id-p.unapplied[0].id < uint64(len(p.unapplied)) {
			p.unapplied = p.unapplied[id-p.unapplied[0].id+1:]
			return
		}
	}
}

// getOldestUnappliedDate returns math.MaxInt64 if all entries are applied.
func (p *proposer) getOldestUnappliedDate() (unixMicros int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.unapplied) == 0 {
		return math.MaxInt64
	}
	return p.unapplied[0].unixMicros
}
