// Package recordclient connects nodes to the record store.
package recordclient

import (
	"context"
	"errors"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// The errors of the record store's methods. Each may be wrapped.
var (
	// ErrUnavailable means that no leader answered in time. A command may or may not have taken effect, and can be repeated.
	ErrUnavailable = errors.New("the record store has no reachable leader")
	// ErrInvalid means that the command is malformed or past a limit.
	ErrInvalid = errors.New("invalid record command")
	// ErrDenied means that the node's role or the caller's token may not send the command.
	ErrDenied = errors.New("the record store denied the command")
	// ErrFull means that a quota or the disk is exhausted, and nothing was written.
	ErrFull = errors.New("the record store is full")
	// ErrConditionFailed means that a batch was not applied.
	ErrConditionFailed = errors.New("a condition of the batch does not hold")
	// ErrFenced means that another claim holds the queue.
	ErrFenced = errors.New("another claim holds the billing queue")
	// ErrAttemptInProgress means that an earlier holder of the queue still waits for a reply of the CSMS.
	ErrAttemptInProgress = errors.New("an earlier holder of the billing queue waits for a reply")
)

// IsTransient reports whether a report that has failed with err may succeed later.
func IsTransient(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrFull)
}

// Claim is the right to append to one charger's queue and to deliver it. It is comparable.
type Claim struct {
	ChargerID string
	Number    uint64
}

// ClaimedQueue is a queue at the moment of its claim.
type ClaimedQueue struct {
	Claim Claim
	Queue *wire.BillingQueue
}

// Outbox is the billing outbox as a gateway uses it. It is safe for concurrent use.
//
// A method returns once its command is committed on a majority. It retries across leader changes
// until ctx ends or for 4.5 s, and then returns ErrUnavailable. A command never takes effect after
// a later call's, except that others overtake BeginAttempt and ClaimOrphans. The client renews the lease of all its claims in the background.
type Outbox interface {
	// Attach claims the queue of a charger that has connected to this gateway, and fences any other
	// holder. While the latest returned queue has a PendingCount of 0, the gateway may relay directly.
	Attach(ctx context.Context, chargerID string) (ClaimedQueue, error)
	// AttachWithVersion also stores chosenVersion as the queue's ChosenOcppVersion, unless it is empty.
	AttachWithVersion(ctx context.Context, chargerID, chosenVersion string) (ClaimedQueue, error)
	// ClaimOrphans claims up to limit queues with deliverable messages whose holder is absent or has
	// lost its lease. It also returns, under their existing Claim, this client's queues to which an admin
	// has added messages, even if limit is 0. It writes nothing if there are none, and should be
	// called about once a second, by one goroutine.
	ClaimOrphans(ctx context.Context, limit int) ([]ClaimedQueue, error)
	// Release gives up claim, and ends its open attempt as OUTCOME_NO_REPLY. It returns
	// at once, and the client repeats the command until it is committed.
	Release(claim Claim)

	// Append adds message to the queue, unless its digest is that of a pending or rejected message or of
	// a receipt. With beginsAttempt, which says that the CSMS has been sent the message, the caller must
	// call FinishAttempt for the result's Sequence. After ErrFenced, Attach again.
	Append(ctx context.Context, claim Claim, message *wire.BillingMessage, beginsAttempt bool) (*wire.BillingResult, error)
	// BeginAttempt returns the first pending message after afterSequence and records that it is being sent. The
	// result has no Message if there is none or the queue is held. While the claim has an open attempt, it
	// returns that one again. After ErrAttemptInProgress, retry: the other attempt ends or its lease expires.
	BeginAttempt(ctx context.Context, claim Claim, afterSequence uint64) (*wire.BillingResult, error)
	// Expedite lets the claim's BeginAttempt overtake those of others, if it has yet to be sent. It is for
	// a charger that waits for that call to end, and does not block.
	Expedite(claim Claim)
	// FinishAttempt records the outcome of the claim's open attempt, if it has one. It does so even if it returns
	// ErrFenced, unless the lease has expired. Repeat it after ErrUnavailable, or the message is sent twice.
	FinishAttempt(ctx context.Context, claim Claim, outcome *wire.FinishBillingAttempt) (*wire.BillingQueue, error)
	// EndTransaction marks an alias as ended, after the transaction's last message was relayed directly. It also lists a directly relayed copy.
	EndTransaction(ctx context.Context, claim Claim, request *wire.EndBillingTransaction) (*wire.BillingQueue, error)
}

// Collections is the record store as a store node uses it. It is safe for concurrent use.
type Collections interface {
	// WriteBatch works on any member, and retries like the methods of Outbox, but waits for as long as a leader is connected. A retry may find the batch
	// applied, so after ErrConditionFailed as after ErrUnavailable, call Synchronize and read the cursor.
	WriteBatch(ctx context.Context, batch *wire.RecordBatch) error
	// Synchronize returns once the local replica has every batch that was committed before the call.
	Synchronize(ctx context.Context) error
	// ReadCollection passes a snapshot of the local replica to read, and returns its error. The snapshot
	// may be stale unless Synchronize came first. It returns ErrUnavailable while the replica is not open.
	ReadCollection(name string, read func(kv.Reader) error) error
	// ImportBilling appends messages without a claim, except those whose digests the queue knows.
	ImportBilling(ctx context.Context, chargerID string, imported *wire.ImportBillingMessages) error
}
