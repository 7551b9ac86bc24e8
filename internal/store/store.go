// Package store is the store role. It joins the state machine (core/state) to the
// replicated log (replica) and serves the other roles over gRPC.
//
// A write passes three goroutines on the leader: the receiver of its stream checks and
// proposes it, the log's writer sends it to the followers and syncs it, and the applier
// applies it and sends the session updates and the replies.
//
// The lock order is machine.mutex, leaderTerm.mutex, then any other.
package store

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/records"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// DefaultControllerTimeout is the default of Config.ControllerTimeout. It is five of a
	// controller's heartbeats, and leaves half of a safety cut's 500 ms for the takeover.
	DefaultControllerTimeout = 250 * time.Millisecond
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
	// A takeover is safe at any moment, so it may be short. It grows for a controller that
	// has been late; see detector.AdaptiveTimeout.
	ControllerTimeout time.Duration
	// HeartbeatInterval and ElectionTimeout are as in replica.Config.
	HeartbeatInterval, ElectionTimeout time.Duration
	// ChecksumInterval is how often the members compare their states. It defaults to a minute.
	ChecksumInterval time.Duration
	// ReadClocks defaults to replica.ReadHostClocks.
	ReadClocks func() replica.HostClocks
	// RecordFileSystem holds the record store's database, and defaults to the operating system's.
	RecordFileSystem vfs.FS
}

// replicatedLog is the part of replica.Replica that a leaderTerm uses.
type replicatedLog interface {
	QueueProposal(term uint64, data []byte, urgency replica.Urgency) (send func(), err error)
	MeasureRoom(delay time.Duration) int
	MeasureFailoverRoom() int
	MeasureBurstRoom() int
	LacksSpace() bool
	ReadIndex(ctx context.Context) error
	GetProof() replica.Proof
	ReadClocks() (replica.HostClocks, clocksync.Steady)
}

// server implements the Store service.
type server struct {
	rpc.UnimplementedStoreServer

	// electedTerm is the term that this member has won, or 0. It serves that term one commit later.
	electedTerm atomic.Uint64

	node              *node.Node
	controllerTimeout time.Duration
	checksumInterval  time.Duration
	readHostClocks    func() replica.HostClocks
	// latestTerm is machine.term for those that must not wait for machine.mutex.
	latestTerm atomic.Pointer[leaderTerm]
	presence   presenceTable
	sites      siteTable
	logSummary atomic.Pointer[logSummary]
	replica    *replica.Replica
	machine    *machine
	records    *records.Store
	metrics    *metrics
	queries    queryLimiters
	goroutines sync.WaitGroup
}

// Run serves until ctx ends, then transfers any leadership and returns nil. It
// returns an error if the disk or the listener fails, or if the state cannot be trusted.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	revoked, err := readRevokedKeys(config.DataDirectory)
	if err != nil {
		return err
	}
	s, err := newServer(config)
	if err != nil {
		return err
	}
	if revoked.ClusterID != s.replica.GetStatus().ClusterID {
		revoked = revokedKeys{}
	}
	config.Node.Credentials.SetRevokedKeys(revoked.KeyIDs)
	grpcServer := config.Node.NewGRPCServer(pki.RoleStore, pki.RoleController, pki.RoleGateway, pki.RoleAPI, pki.RoleSite)
	s.replica.Register(grpcServer)
	s.records.Register(grpcServer)
	rpc.RegisterStoreServer(grpcServer, s)
	config.Node.SetReadinessCheck(s.replica.CheckReady)

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return grpcServer.Serve(config.Listener) })
	group.Go(func() error { s.followRevocations(groupCtx, config.DataDirectory, revoked); return nil })
	var recordStore sync.WaitGroup
	recordsCtx, stopRecords := context.WithCancel(groupCtx)
	recordStore.Go(func() { s.records.Run(recordsCtx) })
	group.Go(func() error {
		defer grpcServer.Stop()
		defer recordStore.Wait()
		defer stopRecords()
		defer s.handleLeadership(replica.Leadership{})
		return s.replica.Run(groupCtx)
	})
	group.Go(func() error { return s.computeChecksums(groupCtx) })
	s.goroutines.Go(func() { s.summarizeLog(groupCtx) })
	s.goroutines.Go(func() { s.transferFacts(groupCtx) })
	s.goroutines.Go(func() { s.publishReplicaReadiness(groupCtx) })
	s.goroutines.Go(func() { s.publishClientCounts(groupCtx) })
	err = group.Wait()
	s.goroutines.Wait()
	return err
}

func newServer(config Config) (*server, error) {
	s := &server{
		node:              config.Node,
		controllerTimeout: cmp.Or(config.ControllerTimeout, DefaultControllerTimeout),
		checksumInterval:  cmp.Or(config.ChecksumInterval, defaultChecksumInterval),
		machine:           newMachine(),
		queries:           newQueryLimiters(),
	}
	if s.controllerTimeout < minControllerTimeout {
		return nil, fmt.Errorf("controller timeout %v is below the minimum of %v", s.controllerTimeout, minControllerTimeout)
	}
	if s.readHostClocks = config.ReadClocks; s.readHostClocks == nil {
		s.readHostClocks = replica.ReadHostClocks
	}
	s.presence.controllerTimeout = s.controllerTimeout
	s.metrics = newMetrics(config.Node.Registry, s.machine)
	s.metrics.applyDurations = config.Node.GetStageHistogram("apply")
	config.Node.Registry.MustRegister(nodeCollector(s.listNodes), prometheus.CollectorFunc(s.collectSiteMetrics))
	var err error
	s.replica, err = replica.Open(replica.Config{
		Node:                  config.Node,
		DataDirectory:         config.DataDirectory,
		RuntimeDirectory:      config.RuntimeDirectory,
		Peers:                 config.Peers,
		HeartbeatInterval:     config.HeartbeatInterval,
		ElectionTimeout:       config.ElectionTimeout,
		StateMachine:          s.machine,
		ComparesStates:        true,
		CollectsEntries:       true,
		EarlySnapshotLogBytes: earlySnapshotLogBytes,
		OnLeadership:          s.handleLeadership,
		ReadClocks:            s.readHostClocks,
	})
	if err == nil {
		s.machine.comparison.replica = s.replica
		config.Node.Registry.MustRegister(clockCollector{s})
	}
	if err == nil {
		s.records = s.newRecordStore(config)
		config.Node.Registry.MustRegister(factCollector{s})
	}
	return s, err
}

// handleLeadership runs between two calls of machine.Apply, so a term sees every
// entry from its start to its end.
func (s *server) handleLeadership(leadership replica.Leadership) {
	current, _ := s.machine.getTerm()
	if current != nil && leadership.IsLeader && leadership.Term == current.number {
		return
	}
	if leadership.Name == s.node.Name {
		s.electedTerm.Store(leadership.Term)
	} else {
		s.electedTerm.Store(0)
	}
	var next *leaderTerm
	if leadership.IsLeader {
		next = newLeaderTerm(leadership.Term, termConfig{
			log: s.replica, machine: s.machine, logger: s.node.Logger, metrics: s.metrics, controllerTimeout: s.controllerTimeout,
			presence: &s.presence, clock: s.resumeClock(leadership.Term),
		})
	}
	s.latestTerm.Store(next)
	s.machine.replaceTerm(next)
	if next != nil {
		s.goroutines.Go(next.runTimers)
		s.goroutines.Go(func() { s.superviseClock(next) })
		s.startPeriodicProposals(next)
		s.startFactMaintenance(next)
	}
}
