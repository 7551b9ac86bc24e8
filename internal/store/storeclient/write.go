package storeclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const (
	// maxPendingRoutineWrites is about 100 ms of an api node's throughput, and far
	// below its connection limit.
	maxPendingRoutineWrites = 2_048
	maxPendingSafetyWrites  = 65_536
	maxPendingBytes         = 2 * wire.MaxWriteBytes
	// maxBatchBytes ends a batch. A larger write is sent by itself.
	maxBatchBytes = 64 << 10
	// routineBatchInterval lets routine writes accumulate after a partial batch.
	routineBatchInterval = time.Millisecond
	// Beyond smallBatchCount unanswered batches, each must have one more write
	// than the last. Batches thus grow when the store slows down, for which a log
	// entry costs about as much as a write. See journal/write-throughput.md.
	smallBatchCount = 8
	// maxUnansweredBytes keeps a burst of large writes here, below the backlog at
	// which the store refuses them.
	maxUnansweredBytes = 384 << 10
)

type pendingWrite struct {
	request   wire.WriteRequest
	sizeBytes int
	// done is closed once result or err is set.
	done   chan struct{}
	result *wire.WriteResult
	err    error
	// attemptCount counts the sends that the store may have proposed. Guarded
	// by writeLane.mutex.
	attemptCount int
}

// writeLane sends writes over one stream to the current leader. Whatever has
// accumulated while the previous batch was being sent, or while too many were
// unanswered, forms the next one.
type writeLane struct {
	client          *Client
	clientID        uint64
	maxPendingCount int
	batchInterval   time.Duration
	hasUnsent       chan struct{}

	mutex        sync.Mutex
	pending      map[uint64]*pendingWrite // by sequence
	pendingBytes int
	// Sequence numbers below oldestPending are finished, and those from
	// nextUnsent on have not been sent on the current stream.
	oldestPending, nextUnsent, nextSequence uint64
	// unanswered has the batches of the current stream, oldest first.
	unanswered      []sentBatch
	unansweredBytes int
}

type sentBatch struct {
	// endSequence follows the sequence of its last write.
	endSequence uint64
	sizeBytes   int
}

func newWriteLane(client *Client, maxPendingCount int, batchInterval time.Duration) *writeLane {
	return &writeLane{
		client:          client,
		clientID:        rand.Uint64() | 1,
		maxPendingCount: maxPendingCount,
		batchInterval:   batchInterval,
		hasUnsent:       make(chan struct{}, 1),
		pending:         map[uint64]*pendingWrite{},
	}
}

// newWriteLanes gives each lane its own stream, so that no write waits behind a
// lower tier's or a large one.
func newWriteLanes(client *Client) map[wire.WriteLane]*writeLane {
	lanes := map[wire.WriteLane]*writeLane{}
	for _, priority := range wire.Priorities {
		small := newWriteLane(client, maxPendingRoutineWrites, routineBatchInterval)
		if priority == wire.Priority_PRIORITY_SAFETY {
			small = newWriteLane(client, maxPendingSafetyWrites, 0)
		}
		lanes[wire.WriteLane{Priority: priority}] = small
		lanes[wire.WriteLane{Priority: priority, IsBulk: true}] = newWriteLane(client, maxPendingRoutineWrites, 0)
	}
	return lanes
}

func (l *writeLane) submitWrite(ctx context.Context, write *wire.Write, sizeBytes int) (*wire.WriteResult, error) {
	pending := &pendingWrite{sizeBytes: sizeBytes, done: make(chan struct{})}
	pending.request.Write = write
	if !l.enqueueWrite(pending) {
		if leader, _ := l.client.tracker.getLeader(); leader == nil {
			return nil, ErrNotSaved
		}
		return nil, ErrOverloaded
	}
	timeout := time.NewTimer(requestTimeout)
	defer timeout.Stop()
	select {
	case <-pending.done:
		return pending.result, pending.err
	case <-timeout.C:
	case <-ctx.Done():
	case <-l.client.ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending[pending.request.Sequence] == pending {
		l.failWriteLocked(pending, ErrNotSaved)
	}
	return pending.result, pending.err
}

func (l *writeLane) enqueueWrite(pending *pendingWrite) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending) >= l.maxPendingCount || l.pendingBytes+pending.sizeBytes > maxPendingBytes {
		return false
	}
	pending.request.Sequence = l.nextSequence
	l.nextSequence++
	l.pending[pending.request.Sequence] = pending
	l.pendingBytes += pending.sizeBytes
	l.wakeSenderLocked()
	return true
}

func (l *writeLane) canSendLocked() bool {
	unsentCount := int(l.nextSequence - l.nextUnsent)
	return unsentCount > max(len(l.unanswered)-smallBatchCount, 0) && l.unansweredBytes < maxUnansweredBytes
}

func (l *writeLane) wakeSenderLocked() {
	if l.canSendLocked() {
		wait.Notify(l.hasUnsent)
	}
}

// failWriteLocked reports notSavedError only if no attempt can have been proposed.
func (l *writeLane) failWriteLocked(pending *pendingWrite, notSavedError error) {
	pending.err = notSavedError
	if pending.attemptCount > 0 {
		pending.err = ErrOutcomeUnknown
	}
	l.finishWriteLocked(pending)
}

func (l *writeLane) finishWriteLocked(pending *pendingWrite) {
	delete(l.pending, pending.request.Sequence)
	l.pendingBytes -= pending.sizeBytes
	for l.oldestPending < l.nextSequence && l.pending[l.oldestPending] == nil {
		l.oldestPending++
	}
	for len(l.unanswered) > 0 && l.unanswered[0].endSequence <= l.oldestPending {
		l.unansweredBytes -= l.unanswered[0].sizeBytes
		l.unanswered = l.unanswered[1:]
	}
	close(pending.done)
	l.wakeSenderLocked()
}

// run opens one stream after another until the client is closed.
func (l *writeLane) run() {
	ctx := l.client.ctx
	for {
		leader, err := l.client.tracker.waitForLeader(ctx)
		if err != nil {
			return
		}
		err = leader.call(ctx, l.runStream)
		l.client.tracker.node.Logger.Debug("write stream ended", "error", err)
		leader.waitBeforeRetry(ctx)
	}
}

func (l *writeLane) runStream(ctx context.Context, store rpc.StoreClient) error {
	group, ctx := errgroup.WithContext(ctx)
	stream, err := store.Write(ctx)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.nextUnsent, l.unanswered, l.unansweredBytes = l.oldestPending, nil, 0
	l.mutex.Unlock()
	group.Go(func() error { return l.receiveReplies(stream) })
	group.Go(func() error { return l.sendBatches(ctx, stream) })
	return group.Wait()
}

func (l *writeLane) sendBatches(ctx context.Context, stream rpc.Store_WriteClient) error {
	for ctx.Err() == nil {
		batch, sizeBytes := l.takeBatch()
		if len(batch.Requests) == 0 {
			select {
			case <-l.hasUnsent:
			case <-ctx.Done():
			}
			continue
		}
		if err := stream.Send(batch); err != nil {
			return err
		}
		if sizeBytes < maxBatchBytes {
			time.Sleep(l.batchInterval)
		}
	}
	return ctx.Err()
}

func (l *writeLane) takeBatch() (batch *wire.WriteRequests, sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch = &wire.WriteRequests{ClientId: l.clientID, OldestPendingSequence: l.oldestPending}
	if !l.canSendLocked() {
		return batch, 0
	}
	for ; l.nextUnsent < l.nextSequence && sizeBytes < maxBatchBytes; l.nextUnsent++ {
		if pending := l.pending[l.nextUnsent]; pending != nil {
			pending.attemptCount++
			sizeBytes += pending.sizeBytes
			batch.Requests = append(batch.Requests, &pending.request)
		}
	}
	if len(batch.Requests) > 0 {
		l.unanswered = append(l.unanswered, sentBatch{l.nextUnsent, sizeBytes})
		l.unansweredBytes += sizeBytes
	}
	return batch, sizeBytes
}

func (l *writeLane) receiveReplies(stream rpc.Store_WriteClient) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		l.deliverReplies(batch.Replies)
	}
}

func (l *writeLane) deliverReplies(replies []*wire.WriteReply) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, reply := range replies {
		switch pending := l.pending[reply.Sequence]; {
		case pending == nil: // The call has timed out or been canceled.
		case reply.Result == nil:
			pending.attemptCount--
			l.failWriteLocked(pending, ErrOverloaded)
		default:
			pending.result = reply.Result
			l.finishWriteLocked(pending)
		}
	}
}
