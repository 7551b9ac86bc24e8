package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

const (
	leaseDuration = 30 * time.Second
	// pastLeaseDuration outlasts every lease that was granted before a fault.
	pastLeaseDuration = leaseDuration + 3*time.Second
	minBriefDuration  = 100 * time.Millisecond
	maxBriefDuration  = 5 * time.Second
)

type node = localcluster.Node

var serverRoles = []localcluster.Role{localcluster.RoleStore, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI}

// injection is one fault in progress. Its methods run on one goroutine.
type injection struct {
	*run
	// random belongs to this fault, so a different store leader cannot shift
	// the draws of later faults.
	random    *rand.Rand
	record    *FaultRecord
	scheduled scheduledCap
	// earliestRecoveryTime, unless zero, is when status can first show all effects of the fault.
	earliestRecoveryTime time.Time
}

// logStep adds a step to the fault's record and to the progress output.
func (i *injection) logStep(format string, arguments ...any) {
	step := fmt.Sprintf(format, arguments...)
	i.record.Steps = append(i.record.Steps, step)
	i.config.Progress.Printf("fault %d, %s: %s", i.record.Number, i.record.Kind, step)
}

// apply performs an action on all nodes at the same time.
func (i *injection) apply(verb string, action func(*node) error, nodes ...*node) error {
	i.logStep("%s %s", verb, joinNames(nodes))
	return bench.ForEachNode(nodes, action)
}

// recordGatewayFailures tells the verifier which OCPP chargers P7 does not cover in this fault.
func (i *injection) recordGatewayFailures(failed ...*node) {
	for _, n := range failed {
		if n.Role == localcluster.RoleGateway {
			i.generator.RecordMarker(history.MarkerGatewayFailure, n.OCPPAddress)
		}
	}
}

func joinNames(nodes []*node) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return strings.Join(names, ", ")
}

// check counts an expectation, which has failed unless err is nil.
func (i *injection) check(expectation string, err error) {
	i.expectations.countCheck(expectation, i.record, err)
}

func (i *injection) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(i.random.Int64N(int64(longest-shortest))).Truncate(time.Millisecond)
}

// drawBriefDuration favours short durations, which end during an election or a takeover.
func (i *injection) drawBriefDuration() time.Duration {
	return min(i.drawDuration(minBriefDuration, maxBriefDuration), i.drawDuration(minBriefDuration, maxBriefDuration))
}

func (i *injection) drawBool() bool { return i.random.IntN(2) == 0 }

// drawServer prefers stores and controllers, which hold the state.
func (i *injection) drawServer(ctx context.Context) (*node, error) {
	role := drawElement(append(serverRoles, localcluster.RoleStore, localcluster.RoleController), i.random)
	if role == localcluster.RoleStore {
		return i.drawStore(ctx)
	}
	return i.drawNode(role), nil
}

func (i *injection) drawNode(role localcluster.Role) *node {
	return drawElement(i.cluster.GetNodes(role), i.random)
}

// drawStore returns the leader half of the time.
func (i *injection) drawStore(ctx context.Context) (*node, error) {
	leader, followers, err := i.findStoreRoles(ctx)
	if err != nil {
		return nil, err
	}
	if i.drawBool() {
		return followers[0], nil
	}
	return leader, nil
}

// findStoreRoles returns the followers in random order.
func (i *injection) findStoreRoles(ctx context.Context) (leader *node, followers []*node, err error) {
	if leader, err = i.cluster.FindStoreLeader(ctx); err != nil {
		return nil, nil, err
	}
	i.logStep("%s leads", leader.Name)
	followers = excludeNodes(i.cluster.GetNodes(localcluster.RoleStore), leader)
	i.random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	return leader, followers, nil
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(nodes, func(n *node) bool { return slices.Contains(excluded, n) })
}

// A disruption takes nodes out of service until the returned function is called.
type disruption func(nodes ...*node) (undo func() error, err error)

func (i *injection) killNodes(nodes ...*node) (func() error, error) {
	i.recordGatewayFailures(nodes...)
	return func() error { return i.apply("start", (*node).Start, nodes...) }, i.apply("kill", (*node).Kill, nodes...)
}

func (i *injection) pauseNodes(nodes ...*node) (func() error, error) {
	i.recordGatewayFailures(nodes...)
	return func() error { return i.apply("resume", (*node).Resume, nodes...) }, i.apply("pause", (*node).Pause, nodes...)
}

// isolateNodes cuts each node off from all other servers.
func (i *injection) isolateNodes(nodes ...*node) (func() error, error) {
	servers := i.cluster.GetNodes(serverRoles...)
	i.recordGatewayFailures(nodes...)
	i.logStep("isolate %s", joinNames(nodes))
	return i.blockLinks(append(localcluster.ListLinks(nodes, servers), localcluster.ListLinks(servers, nodes)...)), nil
}

func (i *injection) drawDisruption() disruption {
	return drawElement([]disruption{i.killNodes, i.pauseNodes, i.isolateNodes}, i.random)
}

func (i *injection) disruptFor(ctx context.Context, disrupt disruption, duration time.Duration, nodes ...*node) error {
	undo, err := disrupt(nodes...)
	if err != nil {
		return err
	}
	return undoAfter(ctx, duration, undo)
}

func (i *injection) disruptServer(ctx context.Context, disrupt disruption, duration time.Duration) error {
	server, err := i.drawServer(ctx)
	if err != nil {
		return err
	}
	return i.disruptFor(ctx, disrupt, duration, server)
}

func undoAfter(ctx context.Context, duration time.Duration, undo func() error) error {
	if err := wait.Sleep(ctx, duration); err != nil {
		return err
	}
	return undo()
}
