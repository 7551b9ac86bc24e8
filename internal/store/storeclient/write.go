package storeclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const (
	// Each tier has a small and a bulk lane, and readings and operators' batches have one each.
	writeLaneCount = 2*len(wire.Priorities) + 2
	// maxPendingRoutineWrites is about 100 ms of an api node's throughput, and far
	// below its connection limit.
	maxPendingRoutineWrites = 2_048
	maxPendingSafetyWrites  = 65_536
	// The lane of operators' batches accepts a burst like any other. It sheds a flood, which would keep each batch
	// waiting for seconds: minShedCount are pending, and the oldest has been for maxBatchDelay.
	minShedCount    = 256
	maxBatchDelay   = 250 * time.Millisecond
	maxPendingBytes = 2 * wire.MaxWriteBytes
	// operatorLoadDuration covers the writes that have waited for a load which has ended.
	operatorLoadDuration = time.Second
	// maxBatchBytes ends a batch. A larger write is sent by itself.
	maxBatchBytes = 64 << 10
	// Beyond this many unanswered batches of a lane, each must have one more write than
	// the last. Batches thus grow with the rate and when the store slows down, for which
	// a message costs as much as several writes. See journal/hot-path.md.
	routineSmallBatchCount = 1
	// Fewer writes suffice after holdPerBatch for each such batch, or a distant store would count as a slow one.
	holdPerBatch = 250 * time.Microsecond
	// The writes of the other lanes are urgent or large, and so wait later.
	defaultSmallBatchCount = 8
	// maxUnansweredBytes keeps a burst of large writes here, below the backlog at
	// which the store refuses them.
	maxUnansweredBytes = 384 << 10
)

type pendingWrite struct {
	lane       *writeLane
	request    wire.WriteRequest
	sizeBytes  int
	enqueuedAt time.Time
	// handleResult is called without the lane's lock, once result or err is set.
	handleResult func(*wire.WriteResult, error)
	result       *wire.WriteResult
	err          error
	// attemptCount counts the sends that the store may have proposed. Guarded
	// by writeLane.mutex.
	attemptCount int
}

// writeLane sends writes over one stream to the current leader. The goroutine of a
// write sends it, with those that have accumulated while too many were unanswered.
type writeLane struct {
	client          *Client
	clientID        uint64
	maxPendingCount int
	smallBatchCount int
	shedsFloods     bool
	flushTrigger    *batching.Trigger
	queueDurations  node.StageHistogram
	// operatorLoadAt is when the latest replies with IsOperatorLoad arrived, or nil.
	operatorLoadAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// sender is nil while the lane has no stream.
	sender       *stream.Sender[wire.WriteRequests]
	pending      map[uint64]*pendingWrite // by sequence
	pendingBytes int
	// tokenShares lets a full lane admit the tokens that have not filled it.
	tokenShares fair.Shares
	// Sequence numbers below oldestPending are finished, and those from
	// nextUnsent on have not been sent on the current stream.
	oldestPending, nextUnsent, nextSequence uint64
	// unanswered has the batches of the current stream, oldest first.
	unanswered      []sentBatch
	unansweredBytes int
	sentAt          time.Time
	hasExpiryTimer  bool
	// finished belongs to finishWrites.
	finished []*pendingWrite
}

type sentBatch struct {
	// endSequence follows the sequence of its last write.
	endSequence uint64
	sizeBytes   int
}

func newWriteLane(client *Client, maxPendingCount, smallBatchCount int) *writeLane {
	return &writeLane{
		client:          client,
		clientID:        rand.Uint64() | 1,
		maxPendingCount: maxPendingCount,
		smallBatchCount: smallBatchCount,
		pending:         map[uint64]*pendingWrite{},
	}
}

// newWriteLanes gives each lane its own stream, so that no write waits behind a
// lower tier's or a large one.
func newWriteLanes(client *Client, policy *batching.Policy) map[wire.WriteLane]*writeLane {
	lanes := map[wire.WriteLane]*writeLane{}
	for _, priority := range wire.Priorities {
		small := newWriteLane(client, maxPendingRoutineWrites, routineSmallBatchCount)
		if priority == wire.Priority_PRIORITY_SAFETY {
			small = newWriteLane(client, maxPendingSafetyWrites, defaultSmallBatchCount)
		}
		lanes[wire.WriteLane{Priority: priority}] = small
		lanes[wire.WriteLane{Priority: priority, IsBulk: true}] = newWriteLane(client, maxPendingRoutineWrites, defaultSmallBatchCount)
	}
	lanes[wire.WriteLane{Priority: wire.Priority_PRIORITY_UTILITY, IsReading: true}] = newWriteLane(client, maxPendingRoutineWrites, routineSmallBatchCount)
	batches := newWriteLane(client, maxPendingRoutineWrites, defaultSmallBatchCount)
	lanes[wire.WriteLane{Priority: wire.Priority_PRIORITY_OPERATOR, IsBatch: true}], batches.shedsFloods = batches, true
	for _, lane := range lanes {
		lane.flushTrigger = policy.NewTrigger(lane.flush)
	}
	return lanes
}

// startWrite queues a write for the next flush, as Client.StartWrite describes.
func (l *writeLane) startWrite(write *wire.Write, sizeBytes int, handleResult func(*wire.WriteResult, error)) (*pendingWrite, error) {
	pending := &pendingWrite{lane: l, sizeBytes: sizeBytes, handleResult: handleResult}
	pending.request.Write = write
	if l.enqueueWrite(pending) {
		return pending, nil
	}
	if leader, _ := l.client.tracker.getLeader(); leader == nil {
		return nil, ErrNotSaved
	}
	return nil, ErrOverloaded
}

func (l *writeLane) submitWrite(ctx context.Context, write *wire.Write, sizeBytes int) (*wire.WriteResult, error) {
	done := make(chan struct{})
	pending, err := l.startWrite(write, sizeBytes, func(*wire.WriteResult, error) { close(done) })
	if err != nil {
		return nil, err
	}
	if write.Priority == wire.Priority_PRIORITY_SAFETY || write.GetReading() != nil {
		l.flushTrigger.Request(batching.Safety)
	} else {
		l.flushTrigger.Request(batching.Routine)
	}
	select {
	case <-done:
		return pending.result, pending.err
	case <-ctx.Done():
	case <-l.client.ctx.Done():
	}
	pending.cancel()
	<-done
	return pending.result, pending.err
}

// cancel ends the write with ErrNotSaved or ErrOutcomeUnknown, unless it has ended.
func (w *pendingWrite) cancel() {
	w.lane.finishWrites(func() {
		if w.lane.pending[w.request.Sequence] == w {
			w.lane.failWriteLocked(w, ErrNotSaved)
		}
	})
}

// finishWrites calls finish with the lock, and then reports the results of the writes that it has finished.
func (l *writeLane) finishWrites(finish func()) {
	l.mutex.Lock()
	finish()
	finished := l.finished
	l.finished = nil
	l.mutex.Unlock()
	l.flush()
	for _, pending := range finished {
		pending.handleResult(pending.result, pending.err)
	}
}

// expireWrites needs one timer for all writes, since their deadlines are in the order of their sequence numbers.
func (l *writeLane) expireWrites() {
	l.finishWrites(func() {
		for len(l.pending) > 0 {
			oldest := l.pending[l.oldestPending]
			if remaining := requestTimeout - time.Since(oldest.enqueuedAt); remaining > 0 {
				time.AfterFunc(remaining, l.expireWrites)
				return
			}
			l.failWriteLocked(oldest, ErrNotSaved)
		}
		l.hasExpiryTimer = false
	})
}

func (l *writeLane) enqueueWrite(pending *pendingWrite) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tokenID := pending.request.Write.GetTokenId()
	isBelowShare := len(l.pending) >= minShedCount && l.tokenShares.IsBelowShare(tokenID)
	if len(l.pending) >= l.maxPendingCount && !isBelowShare || l.pendingBytes+pending.sizeBytes > maxPendingBytes {
		return false
	}
	pending.enqueuedAt = time.Now()
	if l.shedsFloods && len(l.pending) >= minShedCount && pending.enqueuedAt.Sub(l.pending[l.oldestPending].enqueuedAt) > maxBatchDelay && !isBelowShare {
		return false
	}
	pending.request.Sequence = l.nextSequence
	l.nextSequence++
	l.pending[pending.request.Sequence] = pending
	l.pendingBytes += pending.sizeBytes
	l.tokenShares.AddTask(tokenID)
	if !l.hasExpiryTimer {
		l.hasExpiryTimer = true
		time.AfterFunc(requestTimeout, l.expireWrites)
	}
	return true
}

func (l *writeLane) canSendLocked() bool {
	unsentCount := int(l.nextSequence - l.nextUnsent)
	if unsentCount == 0 || l.unansweredBytes >= maxUnansweredBytes {
		return false
	}
	excessCount := len(l.unanswered) - l.smallBatchCount
	return unsentCount > excessCount || time.Since(l.sentAt) >= time.Duration(excessCount)*holdPerBatch
}

// flush must follow each change that canSendLocked depends on. The end of a hold needs no timer, since a reply will follow.
func (l *writeLane) flush() {
	l.mutex.Lock()
	sender, canSend := l.sender, l.canSendLocked()
	l.mutex.Unlock()
	if sender != nil && canSend {
		sender.Flush()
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
	l.tokenShares.RemoveTask(pending.request.Write.GetTokenId())
	for l.oldestPending < l.nextSequence && l.pending[l.oldestPending] == nil {
		l.oldestPending++
	}
	for len(l.unanswered) > 0 && l.unanswered[0].endSequence <= l.oldestPending {
		l.unansweredBytes -= l.unanswered[0].sizeBytes
		l.unanswered = l.unanswered[1:]
	}
	l.finished = append(l.finished, pending)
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
	transport, err := store.Write(ctx)
	if err != nil {
		return err
	}
	var sender *stream.Sender[wire.WriteRequests]
	sender = stream.NewSender(transport, func() *wire.WriteRequests { return l.takeBatch(sender) })
	l.replaceSender(sender)
	defer l.replaceSender(nil)
	for l.flush(); ; {
		batch, err := transport.Recv()
		if err != nil {
			return err
		}
		if batch.IsOperatorLoad {
			l.operatorLoadAt.Store(new(time.Now()))
		}
		l.finishWrites(func() { l.applyRepliesLocked(batch.Replies) })
	}
}

// replaceSender makes all pending writes unsent.
func (l *writeLane) replaceSender(sender *stream.Sender[wire.WriteRequests]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sender, l.nextUnsent, l.unanswered, l.unansweredBytes = sender, l.oldestPending, nil, 0
}

// takeBatch gives nothing to the sender of an earlier stream, which would lose it.
func (l *writeLane) takeBatch(sender *stream.Sender[wire.WriteRequests]) *wire.WriteRequests {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sender != l.sender || !l.canSendLocked() {
		return nil
	}
	batch, sizeBytes := &wire.WriteRequests{ClientId: l.clientID, OldestPendingSequence: l.oldestPending}, 0
	for ; l.nextUnsent < l.nextSequence && sizeBytes < maxBatchBytes; l.nextUnsent++ {
		if pending := l.pending[l.nextUnsent]; pending != nil {
			if pending.attemptCount++; len(batch.Requests) == 0 {
				l.queueDurations.RecordDuration(time.Since(pending.enqueuedAt))
			}
			sizeBytes += pending.sizeBytes
			batch.Requests = append(batch.Requests, &pending.request)
		}
	}
	if len(batch.Requests) == 0 {
		return nil
	}
	l.unanswered = append(l.unanswered, sentBatch{l.nextUnsent, sizeBytes})
	l.unansweredBytes, l.sentAt = l.unansweredBytes+sizeBytes, time.Now()
	return batch
}

func (l *writeLane) applyRepliesLocked(replies []*wire.WriteReply) {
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
