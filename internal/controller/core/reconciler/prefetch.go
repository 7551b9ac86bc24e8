package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// MaxPrefetchCount chargers fit into the first-level cache together.
const MaxPrefetchCount = 8

// PrefetchChargers only makes the next calls of HandleStatus faster. It takes at most MaxPrefetchCount handles.
func (r *Reconciler) PrefetchChargers(handles []Handle) {
	if r.failure != nil {
		return
	}
	indexes := make([]int, 0, MaxPrefetchCount)
	for _, handle := range handles {
		if index := r.handles[handle]; index != authority.NewCharger {
			indexes = append(indexes, index)
			r.energy.Prefetch(int(handle))
		}
	}
	r.prefetchChargers(indexes, true)
	for _, handle := range handles {
		r.energy.PrefetchConnectors(int(handle))
	}
}

// prefetchChargers has one pass for each level of pointers. precedesStatus adds what only HandleStatus reads.
func (r *Reconciler) prefetchChargers(indexes []int, precedesStatus bool) {
	for _, index := range indexes {
		prefetch.Object(&r.chargers[index])
		prefetch.Object(&r.demands[index])
		prefetch.Object(&r.layout.Chargers[index])
		prefetch.Object(r.authority.GetCharger(index))
		r.ledger.Prefetch(index)
	}
	for _, index := range indexes {
		delivery.Prefetch(r.chargers[index].machine)
		prefetch.Object(r.chargers[index].vehicle)
		r.ledger.PrefetchLists(index)
	}
	for depth, hasMessages := 0, true; hasMessages && depth < delivery.MessageDepth; depth++ {
		hasMessages = false
		for _, index := range indexes {
			hasMessages = delivery.PrefetchMessages(r.chargers[index].machine, depth, precedesStatus) || hasMessages
		}
	}
}

// prefetchDueChargers requests the next chargers from startIndex on whose deadlines have passed, and returns the index after them.
func (r *Reconciler) prefetchDueChargers(now unit.Instant, startIndex int) (endIndex int) {
	indexes := make([]int, 0, MaxPrefetchCount)
	for endIndex = startIndex; endIndex < len(r.deadlines) && len(indexes) < MaxPrefetchCount; endIndex++ {
		if now >= r.deadlines[endIndex] {
			indexes = append(indexes, endIndex)
		}
	}
	r.prefetchChargers(indexes, false)
	return endIndex
}
