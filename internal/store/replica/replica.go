// Package replica replicates a state machine over store nodes. It connects the
// deterministic core in package consensus to disks, sockets and time.
//
// One mutex guards the core. Whichever goroutine has an input takes the mutex,
// calls the core and passes its outputs on, so a proposal crosses no event loop.
// It also sends the messages. The slow work runs on one goroutine each: the disk,
// the state machine and snapshots.
package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
)

// drainTimeouts limits a graceful shutdown, in election timeouts.
const drainTimeouts = 8

var (
	// ErrNotLeader reports that this node does not lead. A proposal refused
	// with it was not appended.
	ErrNotLeader = consensus.ErrNotLeader
	// ErrOverloaded reports too many uncommitted bytes. The proposal was not appended.
	ErrOverloaded = consensus.ErrOverloaded
	// ErrInvalidChange reports a membership change that was refused.
	ErrInvalidChange = consensus.ErrInvalidChange
	// ErrDiverged reports that this node's state machine is not that of the majority.
	ErrDiverged = consensus.ErrDiverged
	// ErrSuperseded reports that a restore or override has replaced this node's cluster.
	ErrSuperseded = disk.ErrSuperseded
)

type (
	// Leadership is a node's view of who leads.
	Leadership = consensus.Leadership
	// Status describes a node and the cluster as that node sees it.
	Status = consensus.Status
	// ClientCounts says how many clients of each role a node reaches.
	ClientCounts = consensus.ClientCounts
	// MemberStatus describes one member.
	MemberStatus = consensus.MemberStatus
)

// Replica is one member of the replicated log.
type Replica struct {
	config     Config
	coreConfig consensus.Config
	directory  *disk.Directory
	markFile   *disk.MarkFile
	metrics    *metrics
	// steadyClock, proof and term are the core's after the latest update.
	steadyClock atomic.Pointer[clocksync.Steady]
	proof       atomic.Int32
	term        atomic.Uint64
	commitIndex atomic.Uint64
	// lacksSpace is the core's at the latest check. hasSnapshotFailed is set while snapshots do not fit on the disk.
	lacksSpace, hasSnapshotFailed atomic.Bool

	// Each signal has capacity 1 and wakes one of Run's goroutines.
	writeSignal chan struct{}
	taskSignal  chan struct{}
	pruneSignal chan struct{}
	// snapshots has capacity 1, since the core asks for one at a time.
	snapshots chan snapshotJob
	// lifetime ends when the replica stops; its cause is the failure, if any.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// transfers counts the goroutines that send to peers.
	transfers sync.WaitGroup
	// leadership is the last one published. It belongs to runTasks, and then to Run.
	leadership Leadership
	applied    appliedEnd

	mutex      sync.Mutex
	core       *consensus.Node
	pacer      pacer
	peers      map[string]*peer
	readRounds []*readRound
}

// readRound is shared by the reads that one quorum round answers.
type readRound struct {
	number uint64
	done   chan struct{}
	err    error
}

// Open loads the data directory. An empty or corrupt one is not an error: the
// node then rejoins through its peers. Run must follow; it restores the state
// machine, and releases the directory when it returns.
func Open(config Config) (*Replica, error) {
	coreConfig, err := config.buildCoreConfig()
	if err != nil {
		return nil, err
	}
	if config.ReadClocks == nil {
		config.ReadClocks = ReadHostClocks
	}
	if config.Group == nil {
		config.Group = newControlGroup(config.Node)
	}
	r := &Replica{
		config:      config,
		coreConfig:  coreConfig,
		writeSignal: make(chan struct{}, 1),
		taskSignal:  make(chan struct{}, 1),
		pruneSignal: make(chan struct{}, 1),
		pacer:       pacer{policy: config.Node.Batching},
		snapshots:   make(chan snapshotJob, 1),
		peers:       map[string]*peer{},
	}
	if r.directory, err = disk.Lock(config.DataDirectory); err != nil {
		return nil, err
	}
	if r.markFile, err = disk.OpenMarkFile(config.RuntimeDirectory, config.Node.Name); err != nil {
		return nil, errors.Join(err, r.directory.Close())
	}
	if err := r.loadCore(); err != nil {
		return nil, errors.Join(err, r.closeFiles())
	}
	r.steadyClock.Store(new(r.core.GetSteadyClock()))
	r.lifetime, r.stop = context.WithCancelCause(context.Background())
	r.metrics = registerMetrics(config.Node.Registry, config.Group.MetricPrefix, r.GetStatus)
	return r, nil
}

func (r *Replica) loadCore() error {
	stored, err := r.directory.Load()
	if errors.Is(err, disk.ErrCorrupt) {
		path, moveErr := r.directory.Quarantine()
		r.config.Node.Logger.Error("the data directory is corrupt; rejoining as an empty node", "error", err, "moved_to", path)
		stored, err = consensus.Stored{}, moveErr
	}
	if err != nil {
		return err
	}
	if stored.Identity != nil && stored.Identity.GetName() != r.config.Node.Name {
		return fmt.Errorf("data directory %s belongs to member %s, not to %s", r.config.DataDirectory, stored.Identity.GetName(), r.config.Node.Name)
	}
	r.core, err = consensus.New(r.coreConfig, stored, r.markFile.Read())
	return err
}

func (r *Replica) closeFiles() error {
	return errors.Join(r.directory.Close(), r.markFile.Close())
}

// Register adds the peer service to server, which must accept pki.RoleStore.
func (r *Replica) Register(server grpc.ServiceRegistrar) {
	raftrpc.RegisterRaftServer(server, r.GetService())
}

// Run replicates until ctx ends, then transfers leadership and returns nil.
// Keep the gRPC server running until it returns. It returns an error if the disk
// or the state machine fails.
func (r *Replica) Run(ctx context.Context) error {
	var group errgroup.Group
	for _, loop := range []func() error{r.runWrites, r.runTasks, r.runSnapshots, r.recordLogEnds, r.runSpaceChecks, r.runCPUChecks, func() error { return r.runClock(ctx) }} {
		group.Go(func() error {
			err := loop()
			r.stop(err)
			return err
		})
	}
	<-r.lifetime.Done()
	r.mutex.Lock()
	r.finishReads(consensus.ReadResult{Round: ^uint64(0), Err: ErrNotLeader})
	r.mutex.Unlock()
	// The first failure is the lifetime's cause.
	_ = group.Wait()
	r.transfers.Wait()
	r.publishLeadership(Leadership{Term: r.leadership.Term})

	err := context.Cause(r.lifetime)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	if errors.Is(err, consensus.ErrMarkDisproved) {
		err = errors.Join(fmt.Errorf("%w; start the store again and it will rejoin", err), r.markFile.Clear())
	}
	if disk.IsOutOfSpace(err) {
		r.deleteQuarantineIfReady()
	}
	if errors.Is(err, ErrDiverged) {
		path, moveErr := r.directory.Quarantine()
		err = errors.Join(fmt.Errorf("%w; its data was moved to %s; start the store again and it will rejoin", err, path), moveErr)
	}
	return errors.Join(err, r.closeFiles())
}

// runClock ticks the core until ctx has ended and the core is drained.
func (r *Replica) runClock(ctx context.Context) error {
	ticker := time.NewTicker(r.coreConfig.GetTickInterval())
	defer ticker.Stop()
	var drainDeadline time.Time
	for isDone := false; !isDone; {
		select {
		case <-r.lifetime.Done():
			return nil
		case <-ticker.C:
		}
		r.update(func() {
			if ctx.Err() != nil && drainDeadline.IsZero() {
				drainDeadline = time.Now().Add(drainTimeouts * r.coreConfig.ElectionTimeout)
				r.core.Drain()
			}
			r.core.Tick()
			if err := r.core.CompareChecksums(); err != nil {
				r.stop(err)
			}
			isDone = !drainDeadline.IsZero() && (r.core.IsDrained() || time.Now().After(drainDeadline))
		})
	}
	return nil
}

// update runs change with the core locked and passes on the core's outputs. Once
// the replica has stopped, it does nothing.
func (r *Replica) update(change func()) {
	flushLinks(r.updateCore(change, make([]*peerLink, 0, 8)))
}

func flushLinks(links []*peerLink) {
	for _, link := range links {
		link.flush()
	}
}

// updateCore is update, except that it appends the links that the caller must flush.
func (r *Replica) updateCore(change func(), links []*peerLink) []*peerLink {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lifetime.Err() != nil {
		return links
	}
	r.core.SetClocks(r.config.ReadClocks())
	change()
	r.publishSteadyClock()
	r.proof.Store(int32(r.core.GetProof()))
	r.term.Store(r.core.GetTerm())
	r.commitIndex.Store(r.core.GetCommitIndex())
	links = r.queueMessages(r.core.TakeMessages(), links)
	if r.core.HasWrite() {
		wait.Notify(r.writeSignal)
	}
	if r.core.AreTasksDue() {
		wait.Notify(r.taskSignal)
	}
	for _, result := range r.core.TakeReadResults() {
		r.finishReads(result)
	}
	return links
}

// finishReads needs the mutex.
func (r *Replica) finishReads(result consensus.ReadResult) {
	for len(r.readRounds) > 0 && r.readRounds[0].number <= result.Round {
		r.readRounds[0].err = result.Err
		close(r.readRounds[0].done)
		r.readRounds = r.readRounds[1:]
	}
}
