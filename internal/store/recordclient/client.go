package recordclient

import (
	"container/list"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const (
	// requestTimeout leaves an api node time to answer within 5 s.
	requestTimeout = 4500 * time.Millisecond
	retryInterval  = 50 * time.Millisecond
	// closeTimeout bounds the wait for the leader to end the lease.
	closeTimeout = 500 * time.Millisecond
	// maxQueuedBytes bounds the commands that wait to be sent.
	maxQueuedBytes = 64 << 20
)

// Client is the record store's client over the network, on connections of its own. It is safe for concurrent use.
type Client struct {
	*Commands
	transport *networkTransport
}

// New returns a client that connects in the background. findLeader returns the address of
// the record group's leader, or "". It is called often, and must not block.
func New(localNode *node.Node, findLeader func() string) *Client {
	t := &networkTransport{
		node: localNode, findLeader: findLeader, clientID: wire.NewRecordClientID(localNode.Credentials.DepotID, rand.Uint64()),
		backgroundCalls: map[uint64]*call{}, sendSignal: make(chan struct{}, 1), sessionStarted: make(chan struct{}), done: make(chan struct{}),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	go t.run()
	return &Client{Commands: NewCommands(t), transport: t}
}

// Close sends the queued commands and ends the lease if the leader answers promptly, and fails all other calls.
func (c *Client) Close() {
	t := c.transport
	t.mutex.Lock()
	t.isClosing = true
	isConnected := t.session != nil
	t.mutex.Unlock()
	if isConnected {
		wait.Notify(t.sendSignal)
		select {
		case <-t.done:
		case <-time.After(closeTimeout):
		}
	}
	t.cancel()
	<-t.done
}

// QueryBilling runs an admin's linearizable query. It is for api nodes.
func (c *Client) QueryBilling(ctx context.Context, query *wire.BillingQuery) (*wire.BillingPage, error) {
	return callLeader(ctx, c.transport, func(ctx context.Context, leader rpc.RecordsClient) (*wire.BillingPage, error) {
		return leader.QueryBilling(ctx, query)
	})
}

// QueryEnergy runs a linearizable query. It is for api nodes and controllers.
func (c *Client) QueryEnergy(ctx context.Context, query *wire.EnergyQuery) (*wire.EnergyPage, error) {
	return callLeader(ctx, c.transport, func(ctx context.Context, leader rpc.RecordsClient) (*wire.EnergyPage, error) {
		return leader.QueryEnergy(ctx, query)
	})
}

// QueryEvents runs a linearizable query. It is for api nodes.
func (c *Client) QueryEvents(ctx context.Context, query *wire.EventQuery) (*wire.EventPage, error) {
	return callLeader(ctx, c.transport, func(ctx context.Context, leader rpc.RecordsClient) (*wire.EventPage, error) {
		return leader.QueryEvents(ctx, query)
	})
}

// GetPosition returns a position that covers every command that was answered before the call. It is for store nodes.
func (c *Client) GetPosition(ctx context.Context) (*wire.RecordPosition, error) {
	return callLeader(ctx, c.transport, func(ctx context.Context, leader rpc.RecordsClient) (*wire.RecordPosition, error) {
		return leader.GetPosition(ctx, &wire.GetRecordPositionRequest{})
	})
}

// call is a command on its way. The transport's mutex guards all fields but command, sizeBytes and result.
type call struct {
	command   *wire.RecordCommand
	sizeBytes int
	// isBackground marks work that no charger waits for. It yields to all other commands.
	isBackground bool
	// result has capacity 1.
	result chan *wire.RecordResult
	// element is nil unless the call is in the queue.
	element              *list.Element
	wasSent, isAbandoned bool
}

type networkTransport struct {
	node       *node.Node
	findLeader func() string
	clientID   uint64
	ctx        context.Context
	cancel     context.CancelFunc
	done       chan struct{}
	sendSignal chan struct{}

	mutex sync.Mutex
	// Each queue has calls in the order of their arrival.
	foregroundQueue, backgroundQueue list.List
	// backgroundCalls indexes backgroundQueue by the number of the claim.
	backgroundCalls map[uint64]*call
	queuedBytes     int
	isClosing       bool
	// session is nil while no leader has accepted a stream. sessionStarted is closed and replaced when one does.
	session        *session
	sessionStarted chan struct{}
}

func (t *networkTransport) GetClientID() uint64 {
	return t.clientID
}

func newCall(command *wire.RecordCommand) *call {
	billing := command.GetBilling()
	return &call{
		command: command, sizeBytes: command.SizeVT(), result: make(chan *wire.RecordResult, 1),
		// The end of an attempt is not background work, since a crash before it causes a duplicate.
		isBackground: billing.GetBeginAttempt() != nil || billing.GetClaimQueue().GetIsConditional() || command.IsOwnerReport(),
	}
}

func (t *networkTransport) getQueue(queued *call) *list.List {
	if queued.isBackground {
		return &t.backgroundQueue
	}
	return &t.foregroundQueue
}

func (t *networkTransport) enqueueCall(queued *call, isBounded bool) (isAccepted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isBounded && t.queuedBytes > maxQueuedBytes {
		return false
	}
	t.insertCallLocked(queued, (*list.List).PushBack)
	return true
}

func (t *networkTransport) insertCallLocked(queued *call, push func(*list.List, any) *list.Element) {
	queued.element = push(t.getQueue(queued), queued)
	t.queuedBytes += queued.sizeBytes
	if queued.isBackground {
		t.backgroundCalls[queued.getClaimNumber()] = queued
	}
	wait.Notify(t.sendSignal)
}

func (c *call) getClaimNumber() uint64 {
	return c.command.GetBilling().GetClaim().GetNumber()
}

func (t *networkTransport) Expedite(claimNumber uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if queued := t.backgroundCalls[claimNumber]; queued != nil {
		t.dequeueCallLocked(queued)
		queued.isBackground = false
		t.insertCallLocked(queued, (*list.List).PushBack)
	}
}

func (t *networkTransport) dequeueCallLocked(queued *call) {
	t.getQueue(queued).Remove(queued.element)
	t.queuedBytes -= queued.sizeBytes
	queued.element = nil
	if t.backgroundCalls[queued.getClaimNumber()] == queued {
		delete(t.backgroundCalls, queued.getClaimNumber())
	}
}

func (t *networkTransport) Enqueue(command *wire.RecordCommand) {
	t.enqueueCall(newCall(command), false)
}

func (t *networkTransport) Execute(ctx context.Context, command *wire.RecordCommand) (*wire.RecordResult, error) {
	// The copy outlives a call that times out, after which the caller may reuse its messages.
	pending := newCall(command.CloneVT())
	if ctx.Err() != nil || !t.enqueueCall(pending, true) {
		return nil, ErrNotSent
	}
	for isWaiting := true; isWaiting; {
		isWaiting = false
		select {
		case result := <-pending.result:
			return result, nil
		case <-ctx.Done():
		case <-t.ctx.Done():
		case <-time.After(requestTimeout):
			// A slow leader may need longer for a large batch. Its retry would only queue behind it, and time out too.
			t.mutex.Lock()
			isWaiting = command.GetBatch() != nil && t.session != nil
			t.mutex.Unlock()
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pending.isAbandoned = true; pending.element != nil {
		t.dequeueCallLocked(pending)
	}
	if !pending.wasSent {
		return nil, ErrNotSent
	}
	return nil, ErrUnavailable
}

func (t *networkTransport) ListOrphans(ctx context.Context, limit int) ([]*wire.OrphanedQueue, error) {
	response, err := callLeader(ctx, t, func(ctx context.Context, leader rpc.RecordsClient) (*wire.ListOrphansResponse, error) {
		return leader.ListOrphans(ctx, &wire.ListOrphansRequest{ClientId: t.clientID, Limit: uint32(max(limit, 0))})
	})
	return response.GetQueues(), err
}

// waitForSession returns nil if ctx or the client ends first.
func (t *networkTransport) waitForSession(ctx context.Context) *session {
	for ctx.Err() == nil && t.ctx.Err() == nil {
		t.mutex.Lock()
		current, started := t.session, t.sessionStarted
		t.mutex.Unlock()
		if current != nil {
			return current
		}
		select {
		case <-started:
		case <-ctx.Done():
		case <-t.ctx.Done():
		}
	}
	return nil
}

// callLeader repeats a query until a leader answers it or requestTimeout has passed.
func callLeader[T any](ctx context.Context, t *networkTransport, query func(context.Context, rpc.RecordsClient) (*T, error)) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for current := t.waitForSession(ctx); current != nil; current = t.waitForSession(ctx) {
		callCtx, cancelCall := context.WithCancel(ctx)
		stopWatch := context.AfterFunc(current.ctx, cancelCall)
		response, err := query(callCtx, current.leader)
		stopWatch()
		cancelCall()
		switch failure := status.Convert(err); failure.Code() {
		case codes.OK:
			return response, nil
		case codes.InvalidArgument:
			return nil, fmt.Errorf("%w: %s", ErrInvalid, failure.Message())
		case codes.PermissionDenied:
			return nil, fmt.Errorf("%w: %s", ErrDenied, failure.Message())
		}
		_ = wait.Sleep(ctx, retryInterval)
	}
	return nil, ErrUnavailable
}
