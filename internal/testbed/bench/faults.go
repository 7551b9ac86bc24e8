package bench

import (
	"context"
	"fmt"
	"log"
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
	// failoverDowntime is longer than the 2 s that the failover figure covers,
	// so the node's return cannot shorten it.
	failoverDowntime = 3 * time.Second
	faultTimeout     = time.Minute
	// A storm kills one in stormDivisor gateways.
	stormDivisor       = 3
	chargersPerGateway = 10_000
)

// getStormGatewayCount returns a multiple of stormDivisor.
func getStormGatewayCount(chargerCount int) int {
	return stormDivisor * (1 + (chargerCount-1)/(stormDivisor*chargersPerGateway))
}

// faultInjector applies a workload's faults, one at a time.
type faultInjector struct {
	cluster  *localcluster.Cluster
	progress *log.Logger

	mutex                sync.Mutex
	controllerFaultCount int
}

func (f *faultInjector) injectFault(ctx context.Context, generator *load.Generator, fault workload.Fault) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ctx, cancel := context.WithTimeoutCause(ctx, faultTimeout, fmt.Errorf("fault %s has not ended after %v", fault, faultTimeout))
	defer cancel()
	nodes, err := f.selectNodesLocked(ctx, fault)
	if err != nil {
		return err
	}
	begin, downtime, end := (*localcluster.Node).Kill, failoverDowntime, (*localcluster.Node).Start
	switch fault {
	case workload.FaultStorm:
		downtime = 0
	case workload.FaultPauseStoreLeader, workload.FaultPauseController:
		begin, end = (*localcluster.Node).Pause, (*localcluster.Node).Resume
	}
	description := string(fault)
	for _, node := range nodes {
		description += " " + node.Name
	}
	f.progress.Printf("fault: %s", description)
	generator.RecordMarker(history.MarkerFaultStart, description)
	defer generator.RecordMarker(history.MarkerFaultEnd, description)
	if err := ForEachNode(nodes, begin); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, downtime); err != nil {
		return err
	}
	if err := ForEachNode(nodes, end); err != nil {
		return err
	}
	return f.cluster.WaitUntilReady(ctx)
}

func (f *faultInjector) selectNodesLocked(ctx context.Context, fault workload.Fault) ([]*localcluster.Node, error) {
	if fault == workload.FaultKillStoreLeader || fault == workload.FaultPauseStoreLeader {
		leader, err := f.cluster.FindStoreLeader(ctx)
		return []*localcluster.Node{leader}, err
	}
	controllers := f.cluster.GetNodes(localcluster.RoleController)
	nodes := []*localcluster.Node{controllers[f.controllerFaultCount%len(controllers)]}
	f.controllerFaultCount++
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
