package chaos

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func (i *injection) killServer(ctx context.Context) error {
	return i.disruptServer(ctx, i.killNodes, i.drawBriefDuration()-minBriefDuration)
}

func (i *injection) pauseServer(ctx context.Context) error {
	return i.disruptServer(ctx, i.pauseNodes, i.drawBriefDuration())
}

func (i *injection) pauseServerPastLease(ctx context.Context) error {
	return i.disruptServer(ctx, i.pauseNodes, pastLeaseDuration)
}

func (i *injection) restartServer(ctx context.Context) error {
	server, err := i.drawServer(ctx)
	if err != nil {
		return err
	}
	return i.restartGracefully(ctx, server)
}

func (i *injection) restartServersInTurn(ctx context.Context) error {
	for _, server := range i.cluster.GetNodes(serverRoles...) {
		if err := i.restartGracefully(ctx, server); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) restartGracefully(ctx context.Context, server *node) error {
	i.recordGatewayFailures(server)
	i.check(expectCleanExit, i.apply("terminate", (*node).Terminate, server))
	if err := server.Start(); err != nil {
		return err
	}
	if err := server.WaitUntilReady(ctx); err != nil {
		return err
	}
	if server.Role == localcluster.RoleGateway {
		i.generator.RecordMarker(history.MarkerGatewayRecovery, server.OCPPAddress)
	}
	return nil
}

func (i *injection) forceTakeover(ctx context.Context) (err error) {
	owner := i.drawNode(localcluster.RoleController)
	if i.random.IntN(3) == 0 {
		if owner, err = i.cluster.FindStoreLeader(ctx); err != nil {
			return err
		}
	}
	disrupt := drawElement([]disruption{i.killNodes, i.pauseNodes}, i.random)
	return i.disruptFor(ctx, disrupt, i.drawDuration(time.Second, maxBriefDuration), owner)
}

// failSeveralRoles starts and ends each disruption while the system is still
// reacting to the previous one.
func (i *injection) failSeveralRoles(ctx context.Context) error {
	store, err := i.drawStore(ctx)
	if err != nil {
		return err
	}
	nodes := []*node{store, i.drawNode(localcluster.RoleController), i.drawNode(localcluster.RoleGateway)}
	var undos []func() error
	for _, index := range i.random.Perm(len(nodes)) {
		// Overlapping isolations would share links, so only the store is isolated.
		disrupt := drawElement([]disruption{i.killNodes, i.pauseNodes}, i.random)
		if nodes[index] == store {
			disrupt = i.drawDisruption()
		}
		undo, err := disrupt(nodes[index])
		if err := errors.Join(err, wait.Sleep(ctx, i.drawDuration(0, time.Second))); err != nil {
			return err
		}
		undos = append(undos, undo)
	}
	for _, index := range i.random.Perm(len(undos)) {
		if err := undoAfter(ctx, i.drawDuration(0, time.Second), undos[index]); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) restartAllServers(ctx context.Context) error {
	downtime := drawElement([]time.Duration{i.drawBriefDuration(), maxRestartDowntime}, i.random)
	return i.disruptFor(ctx, i.killNodes, downtime, i.cluster.GetNodes(serverRoles...)...)
}

// losePower keeps the page cache, so it loses no unsynced write.
func (i *injection) losePower(ctx context.Context) error {
	undo, err := i.killNodes(i.cluster.GetNodes(serverRoles...)...)
	if err != nil {
		return err
	}
	if err := i.clearRuntimeDirectories(i.cluster.GetNodes(localcluster.RoleStore)...); err != nil {
		return err
	}
	return undoAfter(ctx, i.drawBriefDuration(), undo)
}

func (i *injection) clearRuntimeDirectories(stores ...*node) error {
	return i.apply("clear the runtime directory of", func(store *node) error { return os.RemoveAll(store.RuntimeDirectory) }, stores...)
}
