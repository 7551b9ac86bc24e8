// Package localcluster runs a whole cluster on loopback as child processes, and
// injects process faults. The dev, bench and chaos commands and the end-to-end
// tests use it. It requires Linux.
package localcluster

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/provision"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// tmpfsDirectory holds the stores' runtime directories.
	tmpfsDirectory = "/dev/shm"
	startTimeout   = 3 * time.Minute
)

// Cluster is a running cluster. Its fields do not change after Start.
type Cluster struct {
	// APIURL is the base URL of the first api node.
	APIURL string
	// APIRootCAs verifies the api nodes. It is nil without Config.UsesHTTPS.
	APIRootCAs *x509.CertPool
	// SimulatorURLs are the base URLs of the simulators, in shard order.
	SimulatorURLs []string
	// Tokens maps each token role to a bearer token.
	Tokens map[string]string

	config    Config
	client    *http.Client
	isResumed bool
	// simulatorIndexes maps each charger id to its simulator.
	simulatorIndexes map[string]int
	files            provision.Directory
	directoryLock    *os.File
	runtimeDirectory string
	ports            *portAllocator
	// serverCPUs and loadCPUs are nil without Config.ServerCPUCount.
	serverCPUs, loadCPUs []int
	// controllerCPUs is nil without Config.PinsControllers.
	controllerCPUs []int
	stopOnce       sync.Once
	stopErr        error

	mutex sync.Mutex
	nodes []*Node
}

// Start starts all nodes and returns once they are ready, the fleet's topology
// is applied and all chargers are connected. ctx bounds only the start. A busy
// port or a bad configuration fails before any process starts. The nodes run
// until Stop, or until the calling process ends.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.resolvePaths(); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: config, client: http.DefaultClient, directoryLock: lock, files: provision.Directory(filepath.Join(config.Directory, nodesDirectoryName))}
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("cluster is not ready after %s", startTimeout))
	defer cancel()
	if err = c.prepare(); err == nil {
		err = c.launch(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.stop((*Node).Kill))
	}
	return c, nil
}

// prepare allocates ports and writes the files that the nodes need.
func (c *Cluster) prepare() error {
	if err := removeIfExists(c.GetManifestPath()); err != nil {
		return err
	}
	previous, err := readLayout(c.config.Directory)
	if err != nil {
		return err
	}
	if err := c.config.applyDefaults(previous); err != nil {
		return err
	}
	if c.config.ServerCPUCount != 0 {
		if c.serverCPUs, c.loadCPUs, err = divideCPUs(c.config.ServerCPUCount); err != nil {
			return err
		}
	}
	if err := c.reserveControllerCPUs(); err != nil {
		return err
	}
	c.isResumed = previous.Version != 0
	c.simulatorIndexes = assignSimulators(c.config.Fleet, c.config.SimulatorCount)
	if err := c.checkSimulatorsKeepChargers(previous); err != nil {
		return err
	}
	if c.ports, err = newPortAllocator(c.config.BasePort); err != nil {
		return err
	}
	// Each run has new runtime directories. To the stores, a resumed run is
	// therefore a recovery from power loss, which needs all of them.
	if c.runtimeDirectory, err = os.MkdirTemp(tmpfsDirectory, "ampgrant-"); err != nil {
		return err
	}
	if err := c.planNodes(previous); err != nil {
		return err
	}
	if err := c.provisionCluster(); err != nil {
		return err
	}
	if c.config.UsesHTTPS {
		if err := c.createHTTPSCertificate(); err != nil {
			return err
		}
	}
	// A new node's hosts are compared with the files of the others, which must be complete.
	for _, node := range c.GetNodes() {
		if err := c.prepareNode(node); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) launch(ctx context.Context) error {
	if err := startNodes(ctx, c.GetNodes(RoleStore)); err != nil {
		return err
	}
	if err := startNodes(ctx, c.GetNodes(RoleAPI, RoleController, RoleGateway)); err != nil {
		return err
	}
	if err := c.applyTopology(ctx); err != nil {
		return fmt.Errorf("apply topology: %w", err)
	}
	if c.config.BeforeSitesStart != nil {
		c.config.BeforeSitesStart(c)
	}
	if err := startNodes(ctx, c.GetNodes(RoleSite)); err != nil {
		return err
	}
	if err := startNodes(ctx, c.GetNodes(RoleSimulator)); err != nil {
		return err
	}
	if err := c.waitForChargers(ctx); err != nil {
		return err
	}
	if err := c.WaitForRecordStore(ctx); err != nil {
		return err
	}
	return writeJSON(c.GetManifestPath(), c.GetManifest())
}

func startNodes(ctx context.Context, nodes []*Node) error {
	if err := runConcurrently(nodes, (*Node).Start); err != nil {
		return err
	}
	return waitUntilReady(ctx, nodes)
}

// saveFleet sends a fleet that is too large for one write in parts. The PUT then only
// removes the depots of a previous run.
func (c *Cluster) saveFleet(ctx context.Context) error {
	topologyURL := fmt.Sprintf("%s/v1/topology?allow_loosening=%t", c.APIURL, c.config.AllowLoosening)
	if parts := c.config.Fleet.SplitDepots(); len(parts) > 1 {
		for _, depots := range parts {
			patch := client.TopologyPatch{Depots: depots, ConfirmRewired: topology.SelectChargerIDs(depots, c.config.RewiredChargerIDs)}
			if err := c.Request(ctx, http.MethodPatch, topologyURL, patch, nil); err != nil {
				return err
			}
		}
		if !c.isResumed {
			return nil
		}
	} else if ids := c.config.RewiredChargerIDs; len(ids) > 0 {
		topologyURL += "&confirm_rewired=" + url.QueryEscape(strings.Join(ids, ","))
	}
	return c.Request(ctx, http.MethodPut, topologyURL+"&allow_removal=true", c.config.Fleet, nil)
}

// applyTopology skips the write if the previous run applied the same fleet, so
// that changes made over the API since then survive.
func (c *Cluster) applyTopology(ctx context.Context) error {
	content, err := json.Marshal(c.config.Fleet)
	if err != nil {
		return err
	}
	path := filepath.Join(c.config.Directory, TopologyFileName)
	if applied, err := os.ReadFile(path); err != nil || !c.isResumed || !bytes.Equal(applied, content) {
		if err := c.saveFleet(ctx); err != nil {
			return err
		}
		if err := replaceFile(path, content); err != nil {
			return err
		}
	}
	if c.config.HistoryDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(c.config.HistoryDirectory, 0o700); err != nil {
		return err
	}
	return replaceFile(filepath.Join(c.config.HistoryDirectory, history.TopologyFileName), content)
}

// GetTokenPath returns the file that holds the bearer token of a token role.
func (c *Cluster) GetTokenPath(role string) string {
	return c.files.GetTokenPath(role)
}

// GetManifestPath returns the absolute path of ManifestFileName.
func (c *Cluster) GetManifestPath() string {
	return filepath.Join(c.config.Directory, ManifestFileName)
}

// GetNodes returns the nodes that have one of the roles, or all nodes if no role
// is given. It includes nodes that are down.
func (c *Cluster) GetNodes(roles ...Role) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, node.Role)
	})
}

// AddController starts a further controller and waits until it is ready. It must
// not run concurrently with other methods of the cluster.
func (c *Cluster) AddController(ctx context.Context) (*Node, error) {
	node := c.defineNode(RoleController)
	for _, step := range []func(*Node) error{c.assignListener, c.assignMonitor, c.prepareNode, (*Node).Start} {
		if err := step(node); err != nil {
			return nil, err
		}
	}
	return node, node.WaitUntilReady(ctx)
}

// Stop terminates all nodes, the simulators first and the stores last. It reports
// those that did not exit cleanly. Further calls return the same result.
func (c *Cluster) Stop() error {
	return c.stop((*Node).Terminate)
}

func (c *Cluster) stop(stopNode func(*Node) error) error {
	c.stopOnce.Do(func() {
		errs := []error{removeIfExists(c.GetManifestPath())}
		for _, role := range slices.Backward(Roles) {
			errs = append(errs, runConcurrently(c.GetNodes(role), stopNode))
		}
		if c.ports != nil {
			c.ports.release()
		}
		c.stopErr = errors.Join(append(errs, os.RemoveAll(c.runtimeDirectory), c.directoryLock.Close())...)
	})
	return c.stopErr
}

func runConcurrently(nodes []*Node, action func(*Node) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { errs[index] = action(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}
