package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// listMembersTimeout is how long unreachable stores delay the cluster's status.
const listMembersTimeout = time.Second

// A failover that waited for longer than maxHealthyLag would violate P7. The record store's clients wait for 4.5 s.
const (
	maxHealthyLag       = time.Second
	maxHealthyRecordLag = 4 * time.Second
)

func (s *server) getCluster(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.ClusterStatus], error) {
	d := s.getClusterDirectory()
	status := client.ClusterStatus{APINode: s.node.Name, HasQuorum: s.store.IsDirectoryFresh()}
	var calls sync.WaitGroup
	var lagProblems, clockProblems []string
	calls.Go(func() { status.Stores, lagProblems = s.listStores(ctx) })
	calls.Go(func() { clockProblems = s.listClockProblems(ctx) })
	responses, sites := s.fetchAllSummaries(ctx, d)
	calls.Wait()
	if err := s.checkCutOff(responses); err != nil {
		return nil, err
	}

	view := s.store.GetClusterView()
	status.ClusterVersion = view.ClusterVersion
	status.Gateways, status.APIs = selectNodes(view.Nodes, pki.RoleGateway), selectNodes(view.Nodes, pki.RoleAPI)
	controllers := map[string]client.ControllerStatus{}
	for _, node := range selectNodes(view.Nodes, pki.RoleController) {
		controllers[node.Name] = client.ControllerStatus{Name: node.Name, Reachable: node.Reachable, UnavailableReason: node.UnavailableReason, Version: node.Version}
	}
	for _, entry := range d.entries.GetControllers() {
		controller := controllers[entry.Name]
		controller.Name, controller.Address, controller.Draining = entry.Name, entry.Address, entry.Draining
		_, controller.Reachable = responses[entry.Name]
		controllers[entry.Name] = controller
	}
	depotCounts := map[string]int{}
	for _, depot := range d.depots {
		if !caller.CanAccessDepot(depot.Id, depot.Labels) {
			continue
		}
		depotCounts[depot.Owner]++
		status.DepotCount++
		if !controllers[depot.Owner].Reachable && !depot.IsDelegated {
			status.UnownedDepotCount++
		}
	}
	status.Controllers = convertAll(slices.Sorted(maps.Keys(controllers)), func(name string) client.ControllerStatus {
		controller := controllers[name]
		controller.DepotCount = depotCounts[name]
		// Controllers report their readiness through the stores. After checkCutOff, none that owns a depot reaches one.
		if controller.Reachable && view.ReachableMemberCount == 0 {
			controller.UnavailableReason = "no store node answers"
		}
		return controller
	})
	status.Problems = append(listProblems(&status, view.CutOffNodeNames), slices.Concat(lagProblems, clockProblems)...)
	d.addSites(&status, sites, caller)
	d.addRecovery(&status, caller)
	status.Healthy = len(status.Problems) == 0
	return &output[client.ClusterStatus]{status}, nil
}

// listStores returns the last known members as unreachable if no store answers.
func (s *server) listStores(ctx context.Context) (stores []client.StoreStatus, lagProblems []string) {
	ctx, cancel := context.WithTimeout(ctx, listMembersTimeout)
	defer cancel()
	members, err := s.store.ListMembers(ctx)
	if err != nil {
		s.node.Logger.Debug("cannot list the store's members", "error", err)
		return convertAll(s.storeMembers.Load().GetMembers(), func(member *wire.Member) client.StoreStatus {
			return client.StoreStatus{StoreMember: client.StoreMember{Name: member.Name, Address: member.Address}, Voter: member.Voter}
		}), nil
	}
	s.storeMembers.Store(&wire.ListMembersResponse{Members: members})
	return convertAll(members, func(member *wire.Member) client.StoreStatus {
		return client.StoreStatus{
			StoreMember:       client.StoreMember{Name: member.Name, Address: member.Address},
			Voter:             member.Voter,
			Leader:            member.Leader,
			Reachable:         member.Reachable,
			UnavailableReason: member.UnavailableReason,
			Version:           member.Version,
			LastTerm:          member.LastTerm,
			LastIndex:         member.LastIndex,
			Records:           convertRecordStatus(member.Records),
		}
	}), listLagProblems(members)
}

// listLagProblems leaves out the members that listProblems names as down or not ready.
func listLagProblems(members []*wire.Member) (problems []string) {
	for _, member := range members {
		if !member.Reachable || member.UnavailableReason != "" {
			continue
		}
		lag, recordLag := time.Duration(member.LagMicros)*time.Microsecond, time.Duration(member.Records.GetLagMicros())*time.Microsecond
		if member.LimitsWrites {
			problems = append(problems, fmt.Sprintf("The store node %s is %.1f s behind, so routine writes are limited to its rate.", member.Name, lag.Seconds()))
		} else if lag > maxHealthyLag {
			problems = append(problems, fmt.Sprintf("The store node %s is %.1f s behind.", member.Name, lag.Seconds()))
		}
		if recordLag > maxHealthyRecordLag && member.Records.UnavailableReason == "" {
			problems = append(problems, fmt.Sprintf("The record store on %s is %.1f s behind.", member.Name, recordLag.Seconds()))
		}
	}
	return problems
}

func convertRecordStatus(status *wire.RecordMemberStatus) *client.RecordStoreStatus {
	if status == nil {
		return nil
	}
	return &client.RecordStoreStatus{State: status.State, UnavailableReason: status.UnavailableReason, DiskBytes: status.DiskBytes}
}

func selectNodes(nodes []*wire.NodeStatus, role pki.Role) []client.NodeStatus {
	selected := []client.NodeStatus{}
	for _, node := range nodes {
		if node.Role == string(role) {
			selected = append(selected, client.NodeStatus{Name: node.Name, Reachable: node.Reachable, UnavailableReason: node.UnavailableReason, Version: node.Version})
		}
	}
	return selected
}

// listProblems takes the cutOffNodeNames of a storeclient.ClusterView.
func listProblems(status *client.ClusterStatus, cutOffNodeNames map[string][]string) []string {
	problems := []string{}
	addProblem := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, fmt.Sprintf(format, arguments...))
		}
	}
	checkNode := func(role pki.Role, name string, isReachable bool, unavailableReason string) {
		// A controller with an expired certificate answers no new connection, but still reports why.
		addProblem(!isReachable && unavailableReason == "", "The %s node %s is down.", role, name)
		addProblem(unavailableReason != "", "The %s node %s is not ready: %s.", role, name, unavailableReason)
	}
	addProblem(!status.HasQuorum, "The api node %s reaches no store leader.", status.APINode)
	hasStore := slices.ContainsFunc(status.Stores, func(store client.StoreStatus) bool { return store.Reachable })
	addProblem(!hasStore, "No store node answers, so the state of the gateways and api nodes is unknown.")
	for _, store := range status.Stores {
		checkNode(pki.RoleStore, store.Name, store.Reachable, store.UnavailableReason)
		if store.Records != nil && store.UnavailableReason == "" {
			reason := store.Records.UnavailableReason
			addProblem(reason != "", "The record store on %s is not ready: %s.", store.Name, reason)
		}
		names := cutOffNodeNames[store.Name]
		addProblem(len(names) > 0, "The store node %s receives no heartbeats from %s.", store.Name, strings.Join(names, ", "))
	}
	for _, controller := range status.Controllers {
		checkNode(pki.RoleController, controller.Name, controller.Reachable, controller.UnavailableReason)
	}
	for _, gateway := range status.Gateways {
		checkNode(pki.RoleGateway, gateway.Name, gateway.Reachable, gateway.UnavailableReason)
	}
	for _, api := range status.APIs {
		checkNode(pki.RoleAPI, api.Name, api.Reachable, api.UnavailableReason)
	}
	addProblem(len(status.Controllers) == 0, "No controller has joined the cluster.")
	addProblem(len(status.Gateways) == 0 && hasStore, "No gateway has joined the cluster.")
	addProblem(status.UnownedDepotCount > 0, "Depots without a live controller: %d of %d.", status.UnownedDepotCount, status.DepotCount)
	return problems
}
