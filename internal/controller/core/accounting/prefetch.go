package accounting

import "github.com/veltra-depots/ampgrant/internal/common/core/prefetch"

// Prefetch only makes the next RecordStatus of a Charger.Handle faster.
func (c *Collector) Prefetch(handle int) {
	if handle < len(c.chargers) {
		prefetch.Object(&c.chargers[handle])
	}
}

// PrefetchConnectors follows Prefetch, which has requested their address.
func (c *Collector) PrefetchConnectors(handle int) {
	if handle < len(c.chargers) {
		prefetch.Slice(c.chargers[handle].connectors)
	}
}
