// Package billingqueue carries out the outbox commands of one csms.Proxy.
package billingqueue

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// Queue is one charger's queue in the outbox, with the claim on it. It is safe for concurrent use, with one Execute at a time.
type Queue struct {
	outbox recordclient.Outbox

	mutex sync.Mutex
	// claim has no Number while there is none.
	claim    recordclient.Claim
	isFenced bool
}

// New returns a queue that has no claim yet.
func New(outbox recordclient.Outbox, chargerID string) *Queue {
	return NewClaimed(outbox, recordclient.Claim{ChargerID: chargerID})
}

// NewClaimed returns a queue that ClaimOrphans has claimed.
func NewClaimed(outbox recordclient.Outbox, claim recordclient.Claim) *Queue {
	return &Queue{outbox: outbox, claim: claim}
}

// GetClaim returns the latest claim, and whether a command has shown that another has replaced it.
func (q *Queue) GetClaim() (claim recordclient.Claim, isFenced bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.claim, q.isFenced
}

// Execute returns the arguments of csms.Proxy.HandleCommandResult.
func (q *Queue) Execute(ctx context.Context, command *wire.BillingCommand) (*wire.BillingResult, error) {
	claim, _ := q.GetClaim()
	result, err := &wire.BillingResult{}, error(nil)
	switch operation := command.Operation.(type) {
	case *wire.BillingCommand_ClaimQueue:
		var claimed recordclient.ClaimedQueue
		if claimed, err = q.outbox.AttachWithVersion(ctx, claim.ChargerID, operation.ClaimQueue.ChosenOcppVersion); err == nil {
			result.Queue = claimed.Queue
			q.replaceClaim(claimed.Claim)
		}
	case *wire.BillingCommand_AppendMessage:
		result, err = q.outbox.Append(ctx, claim, operation.AppendMessage.Message, operation.AppendMessage.BeginsAttempt)
	case *wire.BillingCommand_BeginAttempt:
		result, err = q.outbox.BeginAttempt(ctx, claim, operation.BeginAttempt.AfterSequence)
	case *wire.BillingCommand_FinishAttempt:
		result.Queue, err = q.outbox.FinishAttempt(ctx, claim, operation.FinishAttempt)
	case *wire.BillingCommand_EndTransaction:
		result.Queue, err = q.outbox.EndTransaction(ctx, claim, operation.EndTransaction)
	default:
		panic(fmt.Sprintf("a proxy has sent the operation %T", operation))
	}
	switch {
	case err == nil:
		return result, nil
	case errors.Is(err, recordclient.ErrFenced):
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.isFenced = true
		return nil, csms.ErrFenced
	case errors.Is(err, recordclient.ErrUnavailable) && !errors.Is(err, recordclient.ErrNotSent):
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", csms.ErrNotApplied, err)
}

// Expedite says that the charger waits for the end of the running Execute. It does not block.
func (q *Queue) Expedite() {
	claim, _ := q.GetClaim()
	q.outbox.Expedite(claim)
}

// Release gives up the claim, if there is one. It does not block.
func (q *Queue) Release() {
	claim, _ := q.GetClaim()
	q.replaceClaim(recordclient.Claim{ChargerID: claim.ChargerID})
}

// replaceClaim releases the previous claim, which may have an open attempt.
func (q *Queue) replaceClaim(claim recordclient.Claim) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.claim.Number != 0 {
		q.outbox.Release(q.claim)
	}
	q.claim, q.isFenced = claim, false
}
