package recordclient

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
)

const (
	heartbeatInterval = outbox.LeaseDuration / 5
	// silenceTimeout lets the client replace a dead connection before its lease expires.
	silenceTimeout = 3 * heartbeatInterval
	// maxSentBatchCount makes commands accumulate, so batches grow with the load.
	maxSentBatchCount = 4
	// maxBatchBytes ends a batch, and maxSentBytes the window. A single command may be larger.
	maxBatchBytes, maxSentBytes = 512 << 10, 1 << 20
	// Background commands get a part of the window, and only small batches. The leader applies all
	// clients' commands in one order, so these bound how long a charger waits while a backlog drains.
	maxBackgroundBatchCount, maxBackgroundCommandCount, maxBackgroundBytes = 2, 128, 64 << 10
)

var errClosed = errors.New("the client has closed")

// session is one stream to one leader. The transport's mutex guards its last three fields.
type session struct {
	*networkTransport
	ctx    context.Context
	leader rpc.RecordsClient
	stream rpc.Records_ExecuteClient

	// sentBatches await their replies, in order.
	sentBatches   [][]*call
	repliedAt     time.Time
	isClosingSent bool
}

func (t *networkTransport) run() {
	defer close(t.done)
	for streamNumber := uint64(1); t.ctx.Err() == nil; streamNumber++ {
		if address := t.findLeader(); address != "" {
			err := t.runSession(address, streamNumber)
			if errors.Is(err, errClosed) {
				return
			}
			t.node.Logger.Debug("stream to the record store ended", "address", address, "error", err)
		}
		_ = wait.Sleep(t.ctx, retryInterval)
	}
}

func (t *networkTransport) runSession(address string, streamNumber uint64) error {
	connection, err := t.node.Dial(address, pki.RoleStore)
	if err != nil {
		return err
	}
	defer connection.Close()
	group, ctx := errgroup.WithContext(t.ctx)
	s := &session{networkTransport: t, ctx: ctx, leader: rpc.NewRecordsClient(connection), repliedAt: time.Now().Add(t.node.GetOpeningAllowance())}
	defer s.end()
	group.Go(func() error { return s.watchLeader(address) })
	group.Go(func() error {
		if err := s.openStream(streamNumber); err != nil {
			return err
		}
		group.Go(s.receiveReplies)
		return s.sendBatches()
	})
	return group.Wait()
}

// openStream waits for the first reply, so no command can reach a later term than the one that sent it.
func (s *session) openStream(streamNumber uint64) (err error) {
	if s.stream, err = s.leader.Execute(s.ctx); err != nil {
		return err
	}
	if s.node.Credentials.Role == pki.RoleSite {
		stream.PaceUplink(s.stream.Context())
	} else {
		// A batch of facts or of reports would fill the queue that the safety writes from this zone share.
		stream.PaceServerLink(s.stream.Context())
	}
	if err := s.stream.Send(&wire.RecordRequests{ClientId: s.clientID, StreamNumber: streamNumber}); err != nil {
		return err
	}
	for replies := (&wire.RecordReplies{IsHeartbeat: true}); replies.IsHeartbeat; {
		if replies, err = s.stream.Recv(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session, s.repliedAt = s, time.Now()
	close(s.sessionStarted)
	s.sessionStarted = make(chan struct{})
	return nil
}

// end returns the unanswered calls to the front of the queue, in their order.
func (s *session) end() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = nil
	for _, unanswered := range slices.Backward(slices.Concat(s.sentBatches...)) {
		if !unanswered.isAbandoned {
			s.insertCallLocked(unanswered, (*list.List).PushFront)
		}
	}
}

func (s *session) watchLeader(address string) error {
	for wait.Sleep(s.ctx, 2*retryInterval) == nil {
		if current := s.findLeader(); current != "" && current != address {
			return fmt.Errorf("%s leads now", current)
		}
		s.mutex.Lock()
		silence := time.Since(s.repliedAt)
		s.mutex.Unlock()
		if silence > silenceTimeout {
			return fmt.Errorf("no reply for %v", silenceTimeout)
		}
	}
	return s.ctx.Err()
}

func (s *session) sendBatches() error {
	heartbeats := time.Tick(heartbeatInterval)
	for isHeartbeatDue := false; ; {
		if requests := s.takeBatch(isHeartbeatDue); requests != nil {
			if err := s.stream.Send(requests); err != nil {
				return err
			}
			isHeartbeatDue = false
			continue
		}
		select {
		case <-s.sendSignal:
		case <-heartbeats:
			isHeartbeatDue = true
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

// takeBatch returns nil if nothing is to be sent now.
func (s *session) takeBatch(isHeartbeatDue bool) *wire.RecordRequests {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosingSent {
		return nil
	}
	calls, requests := s.takeCallsLocked(), &wire.RecordRequests{}
	for _, taken := range calls {
		requests.Commands = append(requests.Commands, taken.command)
	}
	s.isClosingSent = s.isClosing && s.foregroundQueue.Len() == 0
	if requests.IsClosing = s.isClosingSent; len(calls) > 0 || requests.IsClosing {
		s.sentBatches = append(s.sentBatches, calls)
	} else if !isHeartbeatDue {
		return nil
	}
	return requests
}

// takeCallsLocked removes as many calls from the queues as the window allows.
func (s *session) takeCallsLocked() (calls []*call) {
	sentBytes, backgroundBatchCount := 0, 0
	for _, batch := range s.sentBatches {
		for _, sent := range batch {
			sentBytes += sent.sizeBytes
		}
		if len(batch) > 0 && batch[len(batch)-1].isBackground {
			backgroundBatchCount++
		}
	}
	if len(s.sentBatches) >= maxSentBatchCount || sentBytes >= maxSentBytes {
		return nil
	}
	sizeBytes := 0
	takeFrom := func(queue *list.List, maxCount, maxBytes int) {
		for ; maxCount > 0 && queue.Len() > 0 && sizeBytes < maxBytes; maxCount-- {
			next := queue.Front().Value.(*call)
			s.dequeueCallLocked(next)
			next.wasSent, sizeBytes, calls = true, sizeBytes+next.sizeBytes, append(calls, next)
		}
	}
	takeFrom(&s.foregroundQueue, s.foregroundQueue.Len(), maxBatchBytes)
	if backgroundBatchCount < maxBackgroundBatchCount {
		takeFrom(&s.backgroundQueue, maxBackgroundCommandCount, min(sizeBytes+maxBackgroundBytes, maxBatchBytes))
	}
	return calls
}

func (s *session) receiveReplies() error {
	for {
		replies, err := s.stream.Recv()
		if err == nil {
			err = s.deliverResults(replies)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) deliverResults(replies *wire.RecordReplies) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.repliedAt = time.Now(); replies.IsHeartbeat {
		return nil
	}
	results := replies.Results
	if len(s.sentBatches) == 0 || len(s.sentBatches[0]) != len(results) {
		return fmt.Errorf("a reply with %d results matches no request", len(results))
	}
	for index, answered := range s.sentBatches[0] {
		answered.result <- results[index]
	}
	s.sentBatches = slices.Delete(s.sentBatches, 0, 1)
	if s.isClosingSent && len(s.sentBatches) == 0 {
		return errClosed
	}
	wait.Notify(s.sendSignal)
	return nil
}
