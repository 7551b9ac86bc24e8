package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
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
	r.prefetchChargers(indexes)
	for _, handle := range handles {
		r.energy.PrefetchConnectors(int(handle))
	}
}

// prefetchChargers has one pass for each level of pointers.
func (r *Reconciler) prefetchChargers(indexes []int) {
	for _, index := range indexes {
		prefetch.Object(&r.chargers[index])
		prefetch.Object(&r.demands[index])
		prefetch.Object(&r.layout.Chargers[index])
		prefetch.Object(r.authority.GetCharger(index))
		r.ledger.Prefetch(index)
	}
	for _, index := range indexes {
		delivery.Prefetch(r.chargers[index].machine)
		r.ledger.PrefetchLists(index)
	}
}
