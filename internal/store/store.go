// Package store is the store role. It joins the state machine (core/state) to the
// replicated log (replica) and serves the other roles over gRPC.
//
// A write passes three goroutines on the leader: the receiver of its stream checks
// and proposes it, the log's applier queues the replies and session updates, and
// the sender of each stream sends them. A sender's batch is whatever arrived while
// the previous one was being sent.
//
// The lock order is machine.mutex, leaderTerm.mutex, then any other.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// DefaultControllerTimeout is the default of Config.ControllerTimeout.
	DefaultControllerTimeout = 400 * time.Millisecond
	minControllerTimeout     = 200 * time.Millisecond
)

// Config configures a member of the store.
type Config struct {
	Node *node.Node
	// Listener is closed by Run.
	Listener      net.Listener
	DataDirectory string
	// RuntimeDirectory belongs on tmpfs.
	RuntimeDirectory string
	// Peers maps member names to addresses. It is needed only to rejoin with an
	// empty data directory.
	Peers map[string]string
	// ControllerTimeout is the silence after which a controller loses its depots.
	// A takeover is safe at any moment, so it may be short.
	ControllerTimeout time.Duration
	// HeartbeatInterval and ElectionTimeout are as in replica.Config.
	HeartbeatInterval, ElectionTimeout time.Duration
}

// replicatedLog is the part of replica.Replica that a leaderTerm uses.
type replicatedLog interface {
	Propose(data []byte) error
	ExpediteCommit()
	ReadIndex(ctx context.Context) error
}

// server implements the Store service.
type server struct {
	rpc.UnimplementedStoreServer

	node              *node.Node
	controllerTimeout time.Duration
	replica           *replica.Replica
	machine           *machine
	metrics           *metrics
	goroutines        sync.WaitGroup
}

// Run serves until ctx ends, then transfers any leadership and returns nil. It
// returns an error if the disk or the listener fails.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	s, err := newServer(config)
	if err != nil {
		return err
	}
	grpcServer := config.Node.NewGRPCServer(pki.RoleStore, pki.RoleController, pki.RoleGateway, pki.RoleAPI)
	s.replica.Register(grpcServer)
	rpc.RegisterStoreServer(grpcServer, s)
	config.Node.SetReadinessCheck(s.replica.CheckReady)

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := grpcServer.Serve(config.Listener); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	group.Go(func() error { s.followRevocations(groupCtx); return nil })
	group.Go(func() error {
		defer grpcServer.Stop()
		defer s.handleLeadership(replica.Leadership{})
		return s.replica.Run(groupCtx)
	})
	err = group.Wait()
	s.goroutines.Wait()
	return err
}

func newServer(config Config) (*server, error) {
	s := &server{
		node:              config.Node,
		controllerTimeout: cmp.Or(config.ControllerTimeout, DefaultControllerTimeout),
		machine:           newMachine(),
	}
	if s.controllerTimeout < minControllerTimeout {
		return nil, fmt.Errorf("controller timeout %v is below the minimum of %v", s.controllerTimeout, minControllerTimeout)
	}
	s.metrics = newMetrics(config.Node.Registry, s.machine)
	var err error
	s.replica, err = replica.Open(replica.Config{
		Node:              config.Node,
		DataDirectory:     config.DataDirectory,
		RuntimeDirectory:  config.RuntimeDirectory,
		Peers:             config.Peers,
		HeartbeatInterval: config.HeartbeatInterval,
		ElectionTimeout:   config.ElectionTimeout,
		StateMachine:      s.machine,
		OnLeadership:      s.handleLeadership,
	})
	return s, err
}

// handleLeadership runs between two calls of machine.Apply, so a term sees every
// entry from its start to its end.
func (s *server) handleLeadership(leadership replica.Leadership) {
	current, _ := s.machine.getTerm()
	if current != nil && leadership.IsLeader && leadership.Term == current.number {
		return
	}
	var next *leaderTerm
	if leadership.IsLeader {
		next = newLeaderTerm(leadership.Term, termConfig{
			log: s.replica, machine: s.machine, logger: s.node.Logger, metrics: s.metrics, controllerTimeout: s.controllerTimeout,
		})
	}
	s.machine.replaceTerm(next)
	if next != nil {
		s.goroutines.Go(next.runTimers)
	}
}
