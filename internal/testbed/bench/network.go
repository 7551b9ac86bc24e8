package bench

import (
	"context"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/internal/testbed/zones"
)

// Network partitions the servers of a local cluster.
type Network interface {
	BlockLinks(links []proxy.Link) (unblock func())
	Close()
}

// StartNetwork returns the zones of config if it has any. Otherwise it makes config start the nodes of proxiedRoles behind TCP proxies.
// The uplinks are nil unless config.Fleet has sites, which also puts the stores behind proxies.
func StartNetwork(ctx context.Context, config *localcluster.Config, seed uint64, proxiedRoles ...localcluster.Role) (_ Network, uplinks *Uplinks, err error) {
	if config.Zones.IsEnabled() {
		network, err := zones.Start(ctx, config.Zones, seed)
		return network, nil, err
	}
	network := proxy.NewNetwork()
	if len(localcluster.ListSiteDepotIDs(config.Fleet)) > 0 {
		proxiedRoles = append(proxiedRoles, localcluster.RoleStore)
		uplinks, err = addUplinks(config, network, seed)
	}
	config.StartProxy = func(node *localcluster.Node) (string, error) {
		if !slices.Contains(proxiedRoles, node.Role) {
			return node.ListenAddress, nil
		}
		return network.StartProxy(node.ListenAddress, node.SourceAddress)
	}
	return network, uplinks, err
}

// GetZoneConnectionCount has a connection for each write of one second, so that none waits in the generator.
func GetZoneConnectionCount(w *workload.Workload) int {
	const minCount, maxCount = 256, 8192
	return min(max(w.EstimateEventRate(), minCount), maxCount)
}
