package bench

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	faultTimeout = time.Minute
	// A storm kills one in stormDivisor gateways.
	stormDivisor       = 3
	chargersPerGateway = 10_000
)

// getStormGatewayCount returns a multiple of stormDivisor.
func getStormGatewayCount(chargerCount int) int {
	return stormDivisor * (1 + (chargerCount-1)/(stormDivisor*chargersPerGateway))
}

// faultAction is what a fault does to its nodes.
type faultAction int

const (
	actionKill faultAction = iota
	actionPause
	actionStarve
	// actionIsolate blocks the links between gateways and controllers that end at the node.
	actionIsolate
)

// faultKinds gives the role of each fault's first node. A store is always the leader.
var faultKinds = map[workload.Fault]struct {
	role   localcluster.Role
	action faultAction
}{
	workload.FaultStorm:             {localcluster.RoleController, actionKill},
	workload.FaultKillStoreLeader:   {localcluster.RoleStore, actionKill},
	workload.FaultKillController:    {localcluster.RoleController, actionKill},
	workload.FaultKillGateway:       {localcluster.RoleGateway, actionKill},
	workload.FaultKillAPI:           {localcluster.RoleAPI, actionKill},
	workload.FaultPauseStoreLeader:  {localcluster.RoleStore, actionPause},
	workload.FaultPauseController:   {localcluster.RoleController, actionPause},
	workload.FaultPauseGateway:      {localcluster.RoleGateway, actionPause},
	workload.FaultPauseAPI:          {localcluster.RoleAPI, actionPause},
	workload.FaultStarveStoreLeader: {localcluster.RoleStore, actionStarve},
	workload.FaultStarveController:  {localcluster.RoleController, actionStarve},
	workload.FaultStarveGateway:     {localcluster.RoleGateway, actionStarve},
	workload.FaultStarveAPI:         {localcluster.RoleAPI, actionStarve},
	workload.FaultIsolateController: {localcluster.RoleController, actionIsolate},
	workload.FaultIsolateGateway:    {localcluster.RoleGateway, actionIsolate},
}

// hasPartitions reports whether the controllers need proxies, which cost other workloads latency.
func hasPartitions(w *workload.Workload) bool {
	if !w.HasFaults() && slices.Contains(workload.Names, w.Name) {
		return false
	}
	for event, err := range w.Events {
		if err == nil && faultKinds[event.Fault].action == actionIsolate {
			return true
		}
	}
	return false
}

// faultInjector applies a workload's faults, one at a time.
type faultInjector struct {
	cluster     *localcluster.Cluster
	network     Network
	progress    *log.Logger
	runDuration time.Duration

	mutex sync.Mutex
	// recoveryDuration is set by workload.FaultRestartStores.
	recoveryDuration time.Duration
	// faultCounts rotates the faults of a role over its nodes.
	faultCounts map[localcluster.Role]int
}

func (f *faultInjector) injectFault(ctx context.Context, generator *load.Generator, fault workload.Fault) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ctx, cancel := context.WithTimeoutCause(ctx, faultTimeout, fmt.Errorf("fault %s has not ended after %v", fault, faultTimeout))
	defer cancel()
	if fault == workload.FaultRestartStores {
		return f.restartStoresLocked(ctx, generator)
	}
	nodes, err := f.selectNodesLocked(ctx, fault)
	if err != nil {
		return err
	}
	description := string(fault)
	for _, node := range nodes {
		description += " " + node.Name
	}
	f.progress.Printf("fault: %s", description)
	generator.RecordMarker(history.MarkerFaultStart, description)
	defer generator.RecordMarker(history.MarkerFaultEnd, description)
	endFault, err := f.startFault(faultKinds[fault].action, nodes)
	if err != nil {
		return err
	}
	if err := wait.Sleep(ctx, fault.GetDowntime()); err != nil {
		return err
	}
	if err := endFault(); err != nil {
		return err
	}
	return f.cluster.WaitUntilReady(ctx)
}

func (f *faultInjector) startFault(action faultAction, nodes []*localcluster.Node) (endFault func() error, err error) {
	switch action {
	case actionIsolate:
		peers := f.cluster.GetNodes(localcluster.RoleGateway)
		if nodes[0].Role == localcluster.RoleGateway {
			peers = f.cluster.GetNodes(localcluster.RoleController)
		}
		unblock := f.network.BlockLinks(append(localcluster.ListLinks(nodes, peers), localcluster.ListLinks(peers, nodes)...))
		return func() error { unblock(); return nil }, nil
	case actionStarve:
		return nodes[0].Starve()
	case actionPause:
		return func() error { return ForEachNode(nodes, (*localcluster.Node).Resume) }, ForEachNode(nodes, (*localcluster.Node).Pause)
	default:
		return func() error { return ForEachNode(nodes, (*localcluster.Node).Start) }, ForEachNode(nodes, (*localcluster.Node).Kill)
	}
}

func (f *faultInjector) selectNodesLocked(ctx context.Context, fault workload.Fault) ([]*localcluster.Node, error) {
	role := faultKinds[fault].role
	if role == localcluster.RoleStore {
		leader, err := f.cluster.FindStoreLeader(ctx)
		return []*localcluster.Node{leader}, err
	}
	candidates := f.cluster.GetNodes(role)
	nodes := []*localcluster.Node{candidates[f.faultCounts[role]%len(candidates)]}
	f.faultCounts[role]++
	if fault == workload.FaultStorm {
		gateways := f.cluster.GetNodes(localcluster.RoleGateway)
		nodes = append(nodes, gateways[:(len(gateways)+stormDivisor-1)/stormDivisor]...)
	}
	return nodes, nil
}

// ForEachNode applies action to all nodes at the same time.
func ForEachNode(nodes []*localcluster.Node, action func(*localcluster.Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}
