package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/provision"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/zones"
)

// Role is the ampgrant subcommand that a node runs.
type Role string

// The roles of a local cluster.
const (
	RoleStore      Role = "store"
	RoleController Role = "controller"
	RoleGateway    Role = "gateway"
	RoleAPI        Role = "api"
	RoleSite       Role = "site"
	RoleSimulator  Role = "sim"
)

// Roles lists all roles in the order in which they start.
var Roles = []Role{RoleStore, RoleAPI, RoleController, RoleGateway, RoleSite, RoleSimulator}

const (
	// chargersPerProcess is the load of a gateway or a simulator by default.
	chargersPerProcess = 10_000
	// chargersPerDegradedGateway bounds the load after one gateway has failed.
	chargersPerDegradedGateway = 15_000
	// chargersPerController is the load above which the deployment guide asks for a third controller.
	chargersPerController = 20_000
	// maxChargersPerProcess leaves a margin below a limit of 20,000 open files.
	maxChargersPerProcess = 19_000
	maxNodesPerRole       = 64
)

// threadCount is each node's GOMAXPROCS. With the default, every process on a
// large machine wakes idle threads that spin in search of work.
const threadCount = 4

// Config describes a local cluster. Only Directory and Fleet are required.
type Config struct {
	// Binary is the path of ampgrant. The default is the running executable.
	Binary string
	// Directory holds credentials, data and logs. If it already holds a
	// cluster, that cluster resumes.
	Directory string
	// Fleet is what the simulators run. It is applied over the REST API, unless
	// the previous run in Directory applied the same one. Each depot with site_node gets a site.
	Fleet *topology.Fleet
	// AllowLoosening confirms that Fleet loosens physical assumptions or rules of the previous run.
	AllowLoosening bool
	// RewiredChargerIDs confirms the chargers that Fleet puts on other circuits or phases than the previous run did.
	RewiredChargerIDs []string
	// BasePort is the first api node's port; simulators start 50 above it. If it
	// is 0, a new cluster reserves a free range and a resumed one keeps its ports.
	BasePort int

	// A count of 0 selects the default: 3 stores, 2 or 3 controllers, 1 api node, and
	// enough gateways and simulators for Fleet, with capacity to lose one
	// gateway. A resumed cluster keeps its stores and simulators.
	StoreCount, ControllerCount, GatewayCount, APICount, SimulatorCount int
	// ServerCPUCount, unless it is 0, pins all servers together to that many CPUs, and the simulators to the others.
	ServerCPUCount int
	// PinsControllers gives each controller one CPU of its own, if the servers have at least two for each.
	PinsControllers bool
	// UsesHTTPS makes the api nodes serve TLS, with a new self-signed certificate.
	UsesHTTPS bool
	// CSMSURL, if set, is the gateways' and the sites' --csms.
	CSMSURL string

	// Protocol is a value of --protocol. It selects the version of Fleet's OCPP chargers.
	Protocol string
	// Network, Seed and Churn are the simulators' flags.
	Network string
	Seed    uint64
	Churn   bool
	// HistoryDirectory, if set, receives the topology and the events of
	// controllers and simulators.
	HistoryDirectory string

	// Zones, if enabled, spreads the servers of each role over zones, with at least one in each by default. The caller
	// runs the zones.Network, and sets no StartProxy.
	Zones zones.Config
	// StartProxy, if set, is called once for each store, controller and gateway
	// before it first starts. It returns the address that the other nodes dial
	// instead of node.ListenAddress. A store's proxy address becomes part of the
	// cluster's membership, so a resumed cluster needs the same one.
	StartProxy func(node *Node) (address string, err error)
	// BeforeSitesStart, if set, is called once all nodes have their addresses.
	BeforeSitesStart func(*Cluster)
	// OnUnexpectedExit, if set, is called when a node exits without Kill,
	// Terminate or Stop. It must not call methods that stop the node.
	OnUnexpectedExit func(node *Node, err error)
}

// applyDefaults completes and checks the configuration. previous is the layout
// of the previous run, or the zero value.
func (c *Config) applyDefaults(previous layout) error {
	if c.Fleet == nil {
		return errors.New("no fleet is configured")
	}
	c.Network = c.GetNetwork()
	if _, err := sim.GetNetworkProfile(c.Network); err != nil {
		return err
	}
	chargerCount := c.Fleet.CountChargers()
	c.BasePort = cmp.Or(c.BasePort, previous.BasePort)
	c.StoreCount = cmp.Or(c.StoreCount, len(previous.StorePorts), 3)
	if c.Zones.IsEnabled() {
		c.ControllerCount, c.APICount = cmp.Or(c.ControllerCount, zones.Count), cmp.Or(c.APICount, zones.Count)
		c.GatewayCount = cmp.Or(c.GatewayCount, zones.Count*max(1, divideRoundingUp(chargerCount, (zones.Count-1)*chargersPerDegradedGateway)))
	}
	c.ControllerCount = cmp.Or(c.ControllerCount, min(max(divideRoundingUp(chargerCount, chargersPerController), 2), 3))
	c.APICount = cmp.Or(c.APICount, 1)
	c.GatewayCount = cmp.Or(c.GatewayCount, getDefaultGatewayCount(chargerCount))
	c.SimulatorCount = cmp.Or(c.SimulatorCount, previous.SimulatorCount, max(1, divideRoundingUp(chargerCount, chargersPerProcess)))
	if previousCount := len(previous.StorePorts); previousCount > 0 && previousCount != c.StoreCount {
		return fmt.Errorf("store count %d differs from the %d stores of the cluster in %q", c.StoreCount, previousCount, c.Directory)
	}
	return c.validateCounts(chargerCount)
}

func (c *Config) validateCounts(chargerCount int) error {
	if !slices.Contains(provision.StoreCounts, c.StoreCount) {
		return fmt.Errorf("store count %d is not one of %v", c.StoreCount, provision.StoreCounts)
	}
	for _, role := range Roles {
		count := c.getCount(role)
		if role == RoleSite {
			if count > maxSiteCount || count > 0 && c.Zones.IsEnabled() {
				return fmt.Errorf("%d depots have a site node; a local cluster has at most %d, and none with zones", count, maxSiteCount)
			}
			continue
		}
		if count < 1 || count > maxNodesPerRole {
			return fmt.Errorf("%s count %d is not between 1 and %d", role, count, maxNodesPerRole)
		}
		if (role == RoleGateway || role == RoleSimulator) && chargerCount > count*maxChargersPerProcess {
			return fmt.Errorf("%s count %d is too low for %d chargers: one process holds at most %d", role, count, chargerCount, maxChargersPerProcess)
		}
	}
	return nil
}

// resolvePaths makes all paths absolute, so that a node's command works from
// any working directory.
func (c *Config) resolvePaths() error {
	if c.Directory == "" {
		return errors.New("no data directory is configured")
	}
	var err error
	if c.Binary == "" {
		if c.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	for _, path := range []*string{&c.Binary, &c.Directory, &c.HistoryDirectory} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	return nil
}

func (c *Config) getCount(role Role) int {
	return map[Role]int{
		RoleStore:      c.StoreCount,
		RoleController: c.ControllerCount,
		RoleGateway:    c.GatewayCount,
		RoleAPI:        c.APICount,
		RoleSite:       len(ListSiteDepotIDs(c.Fleet)),
		RoleSimulator:  c.SimulatorCount,
	}[role]
}

func getDefaultGatewayCount(chargerCount int) int {
	return max(2, divideRoundingUp(chargerCount, chargersPerProcess), divideRoundingUp(chargerCount, chargersPerDegradedGateway)+1)
}

func divideRoundingUp(dividend, divisor int) int {
	return (dividend + divisor - 1) / divisor
}
