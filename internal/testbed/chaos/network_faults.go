package chaos

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
)

func (i *injection) blockLinks(links []proxy.Link) (undo func() error) {
	unblock := i.network.BlockLinks(links)
	return func() error {
		i.logStep("heal the network")
		unblock()
		return nil
	}
}

func (i *injection) separateFor(ctx context.Context, duration time.Duration, server *node, others ...*node) error {
	i.logStep("separate %s from %s", server.Name, joinNames(others))
	links := append(localcluster.ListLinks([]*node{server}, others), localcluster.ListLinks(others, []*node{server})...)
	return undoAfter(ctx, duration, i.blockLinks(links))
}

func (i *injection) isolateServer(ctx context.Context) error {
	return i.disruptServer(ctx, i.isolateNodes, i.drawBriefDuration())
}

func (i *injection) isolateServerPastLease(ctx context.Context) error {
	return i.disruptServer(ctx, i.isolateNodes, pastLeaseDuration)
}

// drawPartitionDuration is brief seven times out of eight.
func (i *injection) drawPartitionDuration() time.Duration {
	if i.random.IntN(8) == 0 {
		return pastLeaseDuration
	}
	return i.drawBriefDuration()
}

func (i *injection) blockOneDirection(ctx context.Context) error {
	server, err := i.drawServer(ctx)
	if err != nil {
		return err
	}
	i.recordGatewayFailures(server)
	senders, receivers := []*node{server}, excludeNodes(i.cluster.GetNodes(serverRoles...), server)
	if i.drawBool() {
		senders, receivers = receivers, senders
		i.logStep("block all data to %s", server.Name)
	} else {
		i.logStep("block all data from %s", server.Name)
	}
	return undoAfter(ctx, i.drawPartitionDuration(), i.blockLinks(localcluster.ListLinks(senders, receivers)))
}

// cutOneLink cuts a link that carries traffic: one to the store leader, or one
// from a gateway to a controller.
func (i *injection) cutOneLink(ctx context.Context) error {
	if i.random.IntN(4) == 0 {
		// For the depots of that controller, the gateway has failed.
		duration, gateway := i.drawPartitionDuration(), i.drawNode(localcluster.RoleGateway)
		i.recordGatewayFailures(gateway)
		return i.separateFor(ctx, duration, gateway, i.drawNode(localcluster.RoleController))
	}
	leader, err := i.cluster.FindStoreLeader(ctx)
	if err != nil {
		return err
	}
	peer := drawElement(excludeNodes(i.cluster.GetNodes(serverRoles...), leader), i.random)
	return i.separateFor(ctx, i.drawPartitionDuration(), leader, peer)
}

// cutAnyDirection blocks what server sends to peers, what it receives from them, or both.
func (i *injection) cutAnyDirection(ctx context.Context, server *node, peers []*node) error {
	duration, senders, receivers := i.drawPartitionDuration(), []*node{server}, peers
	switch i.random.IntN(3) {
	case 0:
		return i.separateFor(ctx, duration, server, peers...)
	case 1:
		senders, receivers = receivers, senders
	}
	i.logStep("block the data from %s to %s", joinNames(senders), joinNames(receivers))
	return undoAfter(ctx, duration, i.blockLinks(localcluster.ListLinks(senders, receivers)))
}

// cutLeaderFromRoles leaves the leader its quorum.
func (i *injection) cutLeaderFromRoles(ctx context.Context) error {
	leader, _, err := i.findStoreRoles(ctx)
	if err != nil {
		return err
	}
	roles := []localcluster.Role{localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI}
	if index := i.random.IntN(len(roles) + 1); index < len(roles) {
		roles = roles[index : index+1]
	}
	return i.cutAnyDirection(ctx, leader, i.cluster.GetNodes(roles...))
}

// peerRoles lists the roles with which each role has connections.
var peerRoles = map[localcluster.Role][]localcluster.Role{
	localcluster.RoleStore:      serverRoles,
	localcluster.RoleController: {localcluster.RoleStore, localcluster.RoleGateway, localcluster.RoleAPI},
	localcluster.RoleGateway:    {localcluster.RoleStore, localcluster.RoleController},
	localcluster.RoleAPI:        {localcluster.RoleStore, localcluster.RoleController},
}

func (i *injection) cutServerFromRole(ctx context.Context) error {
	server, err := i.drawServer(ctx)
	if err != nil {
		return err
	}
	role := drawElement(peerRoles[server.Role], i.random)
	peers := excludeNodes(i.cluster.GetNodes(role), server)
	if i.drawBool() {
		peers = []*node{drawElement(peers, i.random)}
	}
	// As in cutOneLink, a gateway has failed for the depots of a controller that it cannot reach.
	if role == localcluster.RoleController {
		i.recordGatewayFailures(server)
	} else if server.Role == localcluster.RoleController && len(peers) == 1 {
		i.recordGatewayFailures(peers...)
	}
	return i.cutAnyDirection(ctx, server, peers)
}

func (i *injection) cutControllerFromStores(ctx context.Context) error {
	return i.separateFor(ctx, i.drawPartitionDuration(), i.drawNode(localcluster.RoleController), i.cluster.GetNodes(localcluster.RoleStore)...)
}

func (i *injection) cutControllerFromGateways(ctx context.Context) error {
	return i.separateFor(ctx, pastLeaseDuration, i.drawNode(localcluster.RoleController), i.cluster.GetNodes(localcluster.RoleGateway)...)
}
