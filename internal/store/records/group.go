package records

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
)

const (
	// timingFactor slows the group's heartbeats and elections against the control group's. Its failover
	// is less urgent, and its disk writes are larger.
	timingFactor = 2
	// defaultCheckpointLogBytes lets a member miss 32 MiB of entries, or 256 MiB while it runs, without copying the database.
	defaultCheckpointLogBytes = 128 << 20
	// followerRetainedBytes is several elections at the peak. Only a member that lacks more when its leader fails must copy the database.
	followerRetainedBytes = 4 << 20
)

// group is this member's replica of the record group, from one start until its stop.
type group struct {
	config   Config
	id       string
	logger   *slog.Logger
	registry *prometheus.Registry
	disk     *diskMonitor
	machine  *machine
	replica  *replica.Replica
	// announceChange wakes the member's watchers.
	announceChange func()
	isEstablished  atomic.Bool
	term           atomic.Pointer[leaderTerm]

	// ctx ends when the group must stop. Its cause is the failure, if any.
	ctx        context.Context
	fail       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// done is closed once the group has released its directory.
	done chan struct{}

	mutex sync.Mutex
	// copy is nil unless the member is copying another's database.
	copy *databaseCopy
}

// createGroup creates a group whose only member is this one. The others join it as they would join the control group.
func createGroup(config Config, groupID, address string) error {
	name := config.Node.Name
	return replica.Bootstrap(buildGroupPath(config.DataDirectory, groupID), name, groupID, map[string]string{name: address},
		func(output io.Writer) error { return writeSnapshot(output, newPosition(groupID)) })
}

// run opens the directory, calls onOpen, and replicates until g.ctx ends or the replica fails.
func (g *group) run(onOpen func()) {
	defer close(g.done)
	groupPath := buildGroupPath(g.config.DataDirectory, g.id)
	err := createGroupDirectory(g.config.DataDirectory, g.id)
	if err != nil {
		g.fail(err)
		return
	}
	fileSystem := throttledFileSystem{g.config.FileSystem, g.config.Node.Batching}
	engine := engineConfig{fileSystem: fileSystem, logger: g.logger, reportFailure: g.fail, stopped: g.ctx.Done()}
	if g.machine, err = openMachine(engine, groupPath, g.id, g.deliverResults); err != nil {
		g.fail(err)
		return
	}
	defer g.machine.close()
	if g.replica, err = replica.Open(g.buildReplicaConfig(groupPath)); err != nil {
		g.fail(err)
		return
	}
	onOpen()
	g.goroutines.Go(g.followMembership)
	g.goroutines.Go(g.scrubPeriodically)
	g.goroutines.Go(g.purgePeriodically)
	g.goroutines.Go(func() {
		g.repeatWhileLeading(removalSearchInterval, "cannot end the records of removed chargers and depots", (*leaderTerm).findRemovals)
	})
	g.goroutines.Go(func() {
		g.repeatWhileLeading(ruleEndInterval, "cannot log the ends of rules", (*leaderTerm).logRuleEnds)
	})
	g.goroutines.Go(func() {
		g.repeatWhileLeading(totalStateInterval, "cannot log the enforcement of totals", (*leaderTerm).logTotalStates)
	})
	g.goroutines.Go(func() {
		g.repeatWhileLeading(auditNumberInterval, "cannot log the position of the audit trail", (*leaderTerm).logAuditNumber)
	})
	g.fail(g.replica.Run(g.ctx))
	g.goroutines.Wait()
}

// getFailure returns nil unless the group has stopped, or is stopping, by itself.
func (g *group) getFailure() error {
	if err := context.Cause(g.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (g *group) buildReplicaConfig(groupPath string) replica.Config {
	peers := map[string]string{}
	for _, member := range g.config.Control.GetStatus().Members {
		peers[member.Name] = member.Address
	}
	return replica.Config{
		Node:                  &node.Node{Name: g.config.Node.Name, Logger: g.logger, Registry: g.registry, Batching: g.config.Node.Batching},
		DataDirectory:         groupPath,
		RuntimeDirectory:      filepath.Join(g.config.RuntimeDirectory, rootName),
		Peers:                 peers,
		StateMachine:          g.machine,
		ReadClocks:            g.config.ReadClocks,
		OnLeadership:          g.handleLeadership,
		HeartbeatInterval:     timingFactor * cmp.Or(g.config.HeartbeatInterval, replica.DefaultHeartbeatInterval),
		ElectionTimeout:       g.getElectionTimeout(),
		SnapshotLogBytes:      cmp.Or(g.config.CheckpointLogBytes, defaultCheckpointLogBytes),
		FollowerRetainedBytes: followerRetainedBytes,
		LimitsOnlyLogLag:      true,
		FollowsRemovals:       true,
		Group: &replica.Group{
			ID:           g.id,
			Name:         "record store",
			MetricPrefix: metricPrefix,
			Dial:         g.config.Node.Dial,
			NewClient: func(connection grpc.ClientConnInterface) raftrpc.RaftClient {
				return raftrpc.NewRecordRaftClient(connection)
			},
			IsDiskFull:      func() bool { return g.disk.checkSpace() != nil },
			PaceReceiver:    g.yieldToControlLog,
			PrepareSnapshot: g.prepareSnapshot,
		},
	}
}

// handleLeadership runs between two calls of machine.Apply, so a term starts with all earlier entries applied.
func (g *group) handleLeadership(leadership replica.Leadership) {
	current := g.term.Load()
	if current != nil && leadership.IsLeader && leadership.Term == current.number {
		return
	}
	if current != nil {
		current.cancel()
	}
	var next *leaderTerm
	if leadership.IsLeader {
		next = newLeaderTerm(g, leadership.Term)
		// The group dates nothing by its steady clock, but a member detects its resume from a memory snapshot by it.
		if host, steady := g.replica.ReadClocks(); !steady.IsKnown() {
			g.replica.StartSteadyClock(leadership.Term, clocksync.NewSteady(replica.DrawClockOrigin(), leadership.Term, host.BootMicros, host.UnixMicros))
		}
	}
	g.term.Store(next)
	g.announceChange()
}

func (g *group) deliverResults(applied appliedEntry) {
	if term := g.term.Load(); term != nil && term.number == applied.term {
		term.deliverResults(applied.position.EntryCount, applied.Results)
	}
}

// getDrainTimeout exceeds the time that a healthy replica takes to hand over its leadership and stop.
func (g *group) getDrainTimeout() time.Duration {
	return 10 * g.getElectionTimeout()
}

func (g *group) getElectionTimeout() time.Duration {
	return timingFactor * cmp.Or(g.config.ElectionTimeout, replica.DefaultElectionTimeout)
}

// getServingTerm returns nil unless this member leads an established group. g may be nil.
func (g *group) getServingTerm() *leaderTerm {
	if g == nil || !g.isEstablished.Load() || g.ctx.Err() != nil {
		return nil
	}
	return g.term.Load()
}

func (g *group) summarizeBilling() *wire.BillingSummary {
	return readIndex(g.machine, func(index *outbox.Index) *wire.BillingSummary { return index.Summarize(g.config.BillingQuotaBytes) })
}
