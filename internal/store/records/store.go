// Package records is the record store: a Pebble database that a Raft group of its own replicates over the
// store's members. It holds the billing outbox and the collections. See docs/records.md.
//
// It depends on the control state, never the reverse. The control state names the group and its members. A
// replica that fails is stopped and opened again within the process, and shares no lock with the control state.
package records

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
)

// synchronizeTimeout bounds the wait of Synchronize for the local replica.
const synchronizeTimeout = 4 * time.Second

// ErrControlUnavailable marks an error of Control.AuthorizeAdmin that says nothing about the caller.
var ErrControlUnavailable = errors.New("this member's control state is not current")

// Control is the control state as the record store uses it.
type Control interface {
	// GetStatus returns the status of this member's replica of the control group.
	GetStatus() replica.Status
	// GetRecordGroup returns the group in the local state, and the term in which this member leads, or 0.
	GetRecordGroup() (group *wire.RecordGroup, leaderTerm uint64)
	// GetClusterVersion returns the version of the local state.
	GetClusterVersion() uint32
	// GetRetentionUnixMicros returns the time by which records expire, or 0 for an empty state.
	GetRetentionUnixMicros() int64
	// CommitGroupChange returns once change is applied, or leaderTerm has ended.
	CommitGroupChange(ctx context.Context, leaderTerm uint64, change *wire.RecordGroupChange) error
	// AuthorizeAdmin returns nil if caller may read and change the billing outbox.
	AuthorizeAdmin(ctx context.Context, caller *wire.Caller) error
	// HasMigratedBilling reports whether the outbox has all messages that an earlier release kept in the control state.
	HasMigratedBilling() bool
	// LocateCharger reports whether the depot depotID has the charger in the local state, or else whether another does.
	LocateCharger(chargerID, depotID string) (isInDepot, isElsewhere bool)
	// IsRemoved is state.State.IsRemoved of the local state.
	IsRemoved(depotID, chargerID string, epoch uint64, unixMicros int64) bool
	// ListRuleEnds is state.State.ListRuleEnds of the local state.
	ListRuleEnds(tier string, after *wire.RuleEndPosition) *wire.RuleEnds
	// GetLatestAuditNumber is state.State.GetLatestAuditNumber of the local state.
	GetLatestAuditNumber() uint64
	// ListTotalStates returns state.State.DescribeTotal of each total in the local state that has an event.
	ListTotalStates() []*wire.DepotEvent
	// GetTariffs is state.State.GetTariffs of the local state.
	GetTariffs(depotID string) (tariffs *planning.Depot, timeZone string)
	// GetPosition returns the revision of the local state, and the time.
	GetPosition() (revision uint64, unixMicros int64)
}

// Config configures a member of the record store.
type Config struct {
	Node    *node.Node
	Control Control
	// These five are those of the control group.
	DataDirectory, RuntimeDirectory    string
	HeartbeatInterval, ElectionTimeout time.Duration
	ReadClocks                         func() replica.HostClocks

	// BillingQuotaBytes applies while this member leads. It defaults to outbox.DefaultQuotaBytes.
	BillingQuotaBytes uint64
	// CheckpointLogBytes is the log volume between two flushes of the database. It defaults to 128 MiB.
	CheckpointLogBytes int
	// FileSystem holds the database, and defaults to the operating system's.
	FileSystem vfs.FS
}

// Store is one member of the record store. It implements recordclient.Collections.
type Store struct {
	config  Config
	logger  *slog.Logger
	disk    *diskMonitor
	client  *recordclient.Client
	metrics *metrics
	// siteLimiters maps a depot id to the *rate.Limiter of its sites.
	siteLimiters sync.Map
	// group is nil unless a replica is open.
	group atomic.Pointer[group]
	// stopReason says why group is nil.
	stopReason atomic.Pointer[string]

	mutex sync.Mutex
	// changed is closed and replaced when GetStatus may return another leader term.
	changed chan struct{}
}

// New returns a member that does nothing until Run, which must follow.
func New(config Config) *Store {
	config.BillingQuotaBytes = cmp.Or(config.BillingQuotaBytes, outbox.DefaultQuotaBytes)
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	s := &Store{config: config, logger: config.Node.Logger.With("group", "records"), disk: &diskMonitor{}, changed: make(chan struct{})}
	s.stopReason.Store(new(errNoGroup.Error()))
	s.metrics = registerMetrics(config.Node.Registry, s)
	s.client = recordclient.New(config.Node, s.findLeader)
	return s
}

// Register adds the record store's services to server.
func (s *Store) Register(server grpc.ServiceRegistrar) {
	rpc.RegisterRecordsServer(server, service{store: s})
	raftrpc.RegisterRecordRaftServer(server, raftService{store: s})
}

// GetReplica returns nil unless the replica of an established group is open. After a failure it returns another one.
func (s *Store) GetReplica() *replica.Replica {
	if g := s.group.Load(); g != nil && g.isEstablished.Load() {
		return g.replica
	}
	return nil
}

func (s *Store) findLeader() string {
	status := s.getLedStatus()
	return findAddress(status, status.Leader)
}

func (s *Store) announceChange() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.changed = make(chan struct{})
}

// WatchLeadership returns a channel that is closed once the LeaderTerm of GetStatus may have changed.
func (s *Store) WatchLeadership() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

// GetStatus waits for no disk.
func (s *Store) GetStatus() *wire.RecordMemberStatus {
	status := s.getReplicaStatus()
	if err := s.disk.checkSpace(); err != nil && status.UnavailableReason == "" {
		status.UnavailableReason = err.Error()
	}
	return status
}

// IsReady reports whether this member votes in an established group, knows its leader and has caught up.
func (s *Store) IsReady() bool {
	return s.getReplicaStatus().UnavailableReason == ""
}

func (s *Store) getReplicaStatus() *wire.RecordMemberStatus {
	status := &wire.RecordMemberStatus{State: "stopped", UnavailableReason: *s.stopReason.Load(), DiskBytes: s.disk.usedBytes.Load()}
	g := s.group.Load()
	if g == nil {
		return status
	}
	replicaStatus := g.replica.GetStatus()
	status.State, status.UnavailableReason = replicaStatus.State, replicaStatus.Problem
	status.LagMicros = replicaStatus.Lag.Microseconds()
	switch {
	case !g.isEstablished.Load():
		status.UnavailableReason = "the record group is being created"
	case len(replicaStatus.Members) == 0:
		status.UnavailableReason = "this member has no records, and no member of the record group has made contact"
	case g.isCopying():
		status.UnavailableReason = "copying the record database from the leader"
	}
	if term := g.getServingTerm(); term != nil {
		status.LeaderTerm = term.number
	}
	return status
}

// WriteBatch implements recordclient.Collections.
func (s *Store) WriteBatch(ctx context.Context, batch *wire.RecordBatch) error {
	return s.client.WriteBatch(ctx, batch)
}

// ImportBilling implements recordclient.Collections.
func (s *Store) ImportBilling(ctx context.Context, chargerID string, imported *wire.ImportBillingMessages) error {
	return s.client.ImportBilling(ctx, chargerID, imported)
}

// Synchronize implements recordclient.Collections.
func (s *Store) Synchronize(ctx context.Context) error {
	_, err := s.waitForCurrentMachine(ctx)
	return err
}

// IsCurrent reports whether the local replica has got, within timeout, every command that was answered
// before the call. It does not wait for a replica that is not ready.
func (s *Store) IsCurrent(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.IsReady() && s.Synchronize(ctx) == nil
}

func (s *Store) waitForCurrentMachine(ctx context.Context) (*machine, error) {
	ctx, cancel := context.WithTimeout(ctx, synchronizeTimeout)
	defer cancel()
	position, err := s.client.GetPosition(ctx)
	if err != nil {
		return nil, err
	}
	g := s.group.Load()
	if g == nil || g.id != position.GroupId {
		return nil, recordclient.ErrUnavailable
	}
	return g.machine, g.machine.waitForPosition(ctx, position.EntryCount)
}

// ReadCollection implements recordclient.Collections.
func (s *Store) ReadCollection(name string, read func(kv.Reader) error) error {
	g := s.group.Load()
	if g == nil || !g.isEstablished.Load() {
		return recordclient.ErrUnavailable
	}
	return g.machine.readSnapshot(func(snapshot kv.Reader) error {
		return read(collection.NewReader(snapshot, name))
	})
}

// Export streams the local replica to output, with every command that was answered before the call, and returns its position.
// The export is checksummed and marks its own end. It holds whole billing messages, with drivers' id tags.
func (s *Store) Export(ctx context.Context, output io.Writer) (*wire.RecordPosition, error) {
	current, err := s.waitForCurrentMachine(ctx)
	if err != nil {
		return nil, err
	}
	writer := newExportWriter(output)
	position, err := current.writeState(writer)
	if err != nil {
		return nil, err
	}
	return position, writer.writeEnd(position)
}
