package bench

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

// retransmissionTimeout is what a lost segment adds beside a round trip, since TCP repairs the loss.
const retransmissionTimeout = 200 * time.Millisecond

// Uplinks delays the links between the site nodes and the stores by a network profile.
type Uplinks struct {
	network *proxy.Network
	profile sim.NetworkProfile

	mutex  sync.Mutex
	random *rand.Rand
}

// ListUplinks returns both directions between the sites and the stores.
func ListUplinks(cluster *localcluster.Cluster, sites ...*localcluster.Node) []proxy.Link {
	stores := cluster.GetNodes(localcluster.RoleStore)
	return append(localcluster.ListLinks(sites, stores), localcluster.ListLinks(stores, sites)...)
}

// SetAddedDelay adds delay to each direction of the sites' uplinks, beside that of the profile.
func (u *Uplinks) SetAddedDelay(cluster *localcluster.Cluster, delay time.Duration, sites ...*localcluster.Node) {
	u.network.SetDelay(ListUplinks(cluster, sites...), func() time.Duration { return delay + u.drawDelay() })
}

func (u *Uplinks) drawDelay() time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delay := u.profile.DrawDelay(u.random)
	if u.random.Float64() < u.profile.LossProbability {
		delay += retransmissionTimeout + 2*u.profile.MedianDelay
	}
	return delay
}

// addUplinks makes config start each site behind an uplink with config.Network. The stores must be behind the proxies of network.
func addUplinks(config *localcluster.Config, network *proxy.Network, seed uint64) (*Uplinks, error) {
	profile, err := sim.GetNetworkProfile(config.GetNetwork())
	uplinks := &Uplinks{network: network, profile: profile, random: rand.New(rand.NewPCG(seed, 0))}
	config.BeforeSitesStart = func(cluster *localcluster.Cluster) {
		uplinks.SetAddedDelay(cluster, 0, cluster.GetNodes(localcluster.RoleSite)...)
	}
	return uplinks, err
}
