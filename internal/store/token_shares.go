package store

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A lane refuses the writes that have waited too long, whoever has filled it. So those of a token with few waiting writes go first.

// tokenShares counts, by token, the writes of one lane that have had to wait, until they are committed or refused.
type tokenShares struct {
	// ordered lacks the writes that have overtaken others.
	all, ordered fair.Shares
}

func (l lane) hasTokenShares() bool {
	return l.isRoutine() && !l.isBulk()
}

// countWrites takes fair.Shares.AddTask or RemoveTask.
func (s *laneSet) countWrites(queued *proposal, count func(*fair.Shares, string)) {
	if !queued.hasWaited || !queued.lane.hasTokenShares() {
		return
	}
	shares := &s.shares[queued.lane]
	for _, write := range queued.entry.GetWrites() {
		if count(&shares.all, write.Write.GetTokenId()); !queued.isBelowShare {
			count(&shares.ordered, write.Write.GetTokenId())
		}
	}
}

// splitByShare returns the writes that may overtake the queue of l, and the others. None overtakes one of its own token.
func (p *proposer) splitByShare(l lane, writes []*wire.ClientWrite) (overtaking, ordered []*wire.ClientWrite) {
	if len(writes) == 0 || !l.hasTokenShares() {
		return nil, writes
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shares := &p.lanes.shares[l]
	if shares.all.IsEmpty() {
		return nil, writes
	}
	for _, write := range writes {
		if tokenID := write.Write.TokenId; !shares.ordered.HasTask(tokenID) && shares.all.IsBelowShare(tokenID) {
			overtaking = append(overtaking, write)
		} else {
			ordered = append(ordered, write)
		}
	}
	return overtaking, ordered
}

func (s *laneSet) findQueueIndex(submitted *proposal) int {
	queue := s.queues[submitted.lane]
	if submitted.isBelowShare {
		if index := slices.IndexFunc(queue, func(p *proposal) bool { return !p.isBelowShare && !p.hasProposedFragments() }); index >= 0 {
			return index
		}
	}
	return len(queue)
}
