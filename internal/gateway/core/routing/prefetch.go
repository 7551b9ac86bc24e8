package routing

import "github.com/veltra-depots/ampgrant/internal/common/core/prefetch"

// PrefetchConnections only makes the next HandleFrame of each id faster.
func (r *Router) PrefetchConnections(ids []ConnectionID) {
	for _, id := range ids {
		r.connectionsByID.Prefetch(id)
	}
	for _, id := range ids {
		prefetch.Object(r.connectionsByID.Get(id))
	}
	for _, id := range ids {
		if c := r.connectionsByID.Get(id); c != nil {
			prefetch.Object(c.status)
		}
	}
	for _, id := range ids {
		if c := r.connectionsByID.Get(id); c != nil && c.isLocal {
			prefetch.Object(c.status.GetOcpp())
			prefetch.Slice(c.sentDetails.Connectors)
		}
	}
}
