package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// defaultChecksumInterval is the default of Config.ChecksumInterval. A checksum costs
	// about as much CPU as a snapshot, and writes nothing.
	defaultChecksumInterval = time.Minute
	// Below that, the interval is checksumCostFactor times the duration of a checksum, and at least minRoutineChecksumInterval.
	// It bounds the time for which a leader answers reads from a corrupt state.
	checksumCostFactor         = 200
	minRoutineChecksumInterval = 5 * time.Second
	// While a member lacks its proof, the time between checksums doubles from minChecksumInterval
	// to maxChecksumBackoff, so that a slow member can finish one.
	minChecksumInterval = 250 * time.Millisecond
	maxChecksumBackoff  = 8 * time.Second
	// proofPollInterval delays only requests that wait for a proof.
	proofPollInterval = 5 * time.Millisecond
)

const disputeMessage = "the stores have different states, and no majority agrees with the leader's"

var errDisputed = status.Error(codes.Unavailable, disputeMessage)

// checksumJob is the state just after an entry that requests a checksum.
type checksumJob struct {
	proposalID, restoreCount uint64
	snapshot                 *state.Snapshot
}

// comparison gives the replica what the members compare. All but restoreCount belongs to the goroutine that applies entries.
type comparison struct {
	// replica is nil for a machine that only replays a log.
	replica      *replica.Replica
	jobs         chan checksumJob
	restoreCount atomic.Uint64
	// effectHash covers the entries after that of proposalID, which is 0 until an entry has requested a checksum.
	proposalID, effectHash uint64
	unrecordedHashes       []uint64
	// requestedAt is when the latest request was applied.
	requestedAt atomic.Pointer[time.Time]
	// checksumNanos is the duration of the latest checksum.
	checksumNanos atomic.Int64
}

// addEffects follows each entry, with the state locked.
func (c *comparison) addEffects(revision uint64, effects *state.Effects) {
	if c.proposalID != 0 {
		c.effectHash = effects.ExtendHash(c.effectHash, revision)
		c.unrecordedHashes = append(c.unrecordedHashes, c.effectHash)
	}
}

func (c *comparison) recordEffects() {
	if len(c.unrecordedHashes) > 0 {
		c.replica.RecordEffects(c.proposalID, c.unrecordedHashes)
		c.unrecordedHashes = c.unrecordedHashes[:0]
	}
}

// forgetState follows the load of a snapshot.
func (c *comparison) forgetState() {
	if c.proposalID = 0; c.replica != nil {
		c.restoreCount.Add(1)
		c.replica.ForgetChecksums()
	}
}

// compareAfter follows an entry that ends a group.
func (m *machine) compareAfter(proposalID uint64, entry *wire.Entry) {
	c := &m.comparison
	if c.replica == nil {
		return
	}
	if len(entry.DivergedMemberNames) > 0 {
		c.replica.ClearDifferingNames()
	}
	if !entry.RequestsChecksum {
		return
	}
	c.recordEffects()
	c.proposalID, c.effectHash = proposalID, 0
	c.replica.RecordEffects(proposalID, nil)
	c.requestedAt.Store(new(time.Now()))
	// Only the latest request counts, as in the replay of a log.
	select {
	case <-c.jobs:
	default:
	}
	c.jobs <- checksumJob{proposalID, c.restoreCount.Load(), m.takeSnapshot()}
}

// computeChecksums passes each checksum to the replica, which compares it with its peers'.
func (s *server) computeChecksums(ctx context.Context) (err error) {
	c := &s.machine.comparison
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case job := <-c.jobs:
			var checksum []byte
			start := time.Now()
			if checksum, err = job.snapshot.ComputeChecksum(); err == nil {
				c.checksumNanos.Store(int64(time.Since(start)))
				s.replica.RecordChecksum(job.proposalID, checksum, func() bool { return job.restoreCount == c.restoreCount.Load() })
				s.metrics.checksums.Inc()
			}
		}
	}
	return err
}

// requestChecksums also reports each unsafe divergence to the state, until the term ends. Its
// interval counts from the request of any term, so that frequent elections postpone none.
func (s *server) requestChecksums(term *leaderTerm) {
	var backoff time.Duration
	for isRunning := true; isRunning; isRunning = wait.Sleep(term.ctx, timerInterval) == nil {
		needsChecksum, differingNames := s.replica.GetComparison()
		if len(differingNames) > 0 {
			s.node.Logger.Error("the stores have had different states; no limit rises until an admin runs 'ampgrant cluster confirm'", "members", differingNames)
			_ = term.commitEntry(term.ctx, &wire.Entry{DivergedMemberNames: slices.Sorted(slices.Values(append(differingNames, s.node.Name)))})
		}
		interval := min(backoff, s.checksumInterval)
		if !needsChecksum {
			costInterval := checksumCostFactor * time.Duration(s.machine.comparison.checksumNanos.Load())
			interval, backoff = min(max(costInterval, minRoutineChecksumInterval), s.checksumInterval), 0
		}
		if requestedAt := s.machine.comparison.requestedAt.Load(); requestedAt != nil && time.Since(*requestedAt) < interval {
			continue
		}
		if term.commitEntry(term.ctx, &wire.Entry{RequestsChecksum: true}) == nil && needsChecksum {
			backoff = min(max(2*backoff, minChecksumInterval), maxChecksumBackoff)
		}
	}
}

// waitForProof returns once a majority has confirmed or disputed this member's state.
func (t *leaderTerm) waitForProof(ctx context.Context) (isDisputed bool, err error) {
	for t.log.GetProof() == replica.ProofPending {
		if wait.Sleep(ctx, proofPollInterval) != nil {
			return false, status.FromContextError(ctx.Err()).Err()
		}
		if t.ctx.Err() != nil {
			return false, errNotLeader
		}
	}
	return t.log.GetProof() == replica.ProofDisputed, nil
}

// canAssignDepots reports whether owners may act on this member's state. On a disputed one they only cut and renew.
func (t *leaderTerm) canAssignDepots() bool {
	proof := t.log.GetProof()
	return proof == replica.ProofVerified || proof == replica.ProofDisputed && readState(t.machine, (*state.State).IsUnconfirmed)
}

// checkDispute refuses all writes but cuts while this member's state is disputed.
func (s *server) checkDispute(write *wire.Write) *wire.Refusal {
	if term := s.latestTerm.Load(); term == nil || term.log.GetProof() != replica.ProofDisputed || readState(s.machine, func(current *state.State) bool { return current.IsCut(write) }) {
		return nil
	}
	return &wire.Refusal{Code: wire.Refusal_CODE_CONFLICT, Message: disputeMessage + "; only safety cuts, readings and revocations are accepted"}
}

// ReadDiscardedState returns the rules, depots and tokens of the state that the member in dataDirectory has discarded as diverged.
func ReadDiscardedState(dataDirectory string) (state.Contents, error) {
	replayed := newMachine()
	if err := replica.ReplayDiscarded(dataDirectory, replayed); err != nil {
		return state.Contents{}, err
	}
	return replayed.state.ListContents(), nil
}
