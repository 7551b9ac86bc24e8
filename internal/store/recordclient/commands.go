package recordclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ErrNotSent is an ErrUnavailable of a command that has certainly had no effect.
var ErrNotSent = fmt.Errorf("%w; the command was not sent", ErrUnavailable)

var errorsByCode = map[wire.RecordResult_Code]error{
	wire.RecordResult_CODE_INVALID:             ErrInvalid,
	wire.RecordResult_CODE_CONDITION_FAILED:    ErrConditionFailed,
	wire.RecordResult_CODE_FENCED:              ErrFenced,
	wire.RecordResult_CODE_FULL:                ErrFull,
	wire.RecordResult_CODE_ATTEMPT_IN_PROGRESS: ErrAttemptInProgress,
	wire.RecordResult_CODE_DENIED:              ErrDenied,
	wire.RecordResult_CODE_UNAVAILABLE:         ErrNotSent,
}

// Transport carries commands to the record store. Package recordtest has one without I/O.
type Transport interface {
	// GetClientID returns the random id under which the leader keeps the lease.
	GetClientID() uint64
	// Execute returns the command's result, or ErrUnavailable.
	Execute(ctx context.Context, command *wire.RecordCommand) (*wire.RecordResult, error)
	// Enqueue returns at once, and repeats command until it is committed.
	Enqueue(command *wire.RecordCommand)
	// Expedite is as in Outbox.
	Expedite(claimNumber uint64)
	ListOrphans(ctx context.Context, limit int) ([]*wire.OrphanedQueue, error)
}

// Commands builds the commands of all roles. It implements Outbox.
type Commands struct {
	transport       Transport
	lastClaimNumber atomic.Uint64
	// unansweredClaims belongs to the goroutine that calls ClaimOrphans. Each may have taken effect.
	unansweredClaims []orphanClaim
}

type orphanClaim struct {
	claim          Claim
	expectedHolder *wire.BillingClaim
}

// NewCommands returns Commands that use transport.
func NewCommands(transport Transport) *Commands {
	return &Commands{transport: transport}
}

func (c *Commands) execute(ctx context.Context, command *wire.RecordCommand) (*wire.BillingResult, error) {
	result, err := c.transport.Execute(ctx, command)
	if err != nil {
		return nil, err
	}
	if result.Code != wire.RecordResult_CODE_OK {
		return nil, fmt.Errorf("%w: %s", errorsByCode[result.Code], result.Message)
	}
	return result.Billing, nil
}

func wrapBilling(command *wire.BillingCommand) *wire.RecordCommand {
	return &wire.RecordCommand{Kind: &wire.RecordCommand_Billing{Billing: command}}
}

func (c *Commands) addClaim(claim Claim, command *wire.BillingCommand) *wire.RecordCommand {
	command.ChargerId, command.Claim = claim.ChargerID, &wire.BillingClaim{ClientId: c.transport.GetClientID(), Number: claim.Number}
	return wrapBilling(command)
}

func (c *Commands) claimQueue(ctx context.Context, claim Claim, request *wire.ClaimBillingQueue) (ClaimedQueue, error) {
	result, err := c.execute(ctx, c.addClaim(claim, &wire.BillingCommand{Operation: &wire.BillingCommand_ClaimQueue{ClaimQueue: request}}))
	if err != nil {
		return ClaimedQueue{}, err
	}
	return ClaimedQueue{Claim: claim, Queue: result.Queue}, nil
}

// Attach implements Outbox.
func (c *Commands) Attach(ctx context.Context, chargerID string) (ClaimedQueue, error) {
	return c.AttachWithVersion(ctx, chargerID, "")
}

// AttachWithVersion implements Outbox.
func (c *Commands) AttachWithVersion(ctx context.Context, chargerID, chosenVersion string) (ClaimedQueue, error) {
	claim := Claim{ChargerID: chargerID, Number: c.lastClaimNumber.Add(1)}
	claimed, err := c.claimQueue(ctx, claim, &wire.ClaimBillingQueue{ChosenOcppVersion: chosenVersion})
	if errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrNotSent) {
		c.Release(claim)
	}
	return claimed, err
}

// ClaimOrphans implements Outbox.
func (c *Commands) ClaimOrphans(ctx context.Context, limit int) ([]ClaimedQueue, error) {
	if len(c.unansweredClaims) == 0 {
		orphans, err := c.transport.ListOrphans(ctx, limit)
		if err != nil {
			return nil, err
		}
		for _, orphan := range orphans {
			claim := Claim{ChargerID: orphan.ChargerId, Number: orphan.Holder.GetNumber()}
			if orphan.Holder.GetClientId() != c.transport.GetClientID() {
				claim.Number = c.lastClaimNumber.Add(1)
			}
			c.unansweredClaims = append(c.unansweredClaims, orphanClaim{claim, orphan.Holder})
		}
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var claimed []ClaimedQueue
	claims := c.unansweredClaims
	c.unansweredClaims = nil
	for _, orphan := range claims {
		calls.Go(func() {
			queue, err := c.claimQueue(ctx, orphan.claim, &wire.ClaimBillingQueue{IsConditional: true, ExpectedHolder: orphan.expectedHolder})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				claimed = append(claimed, queue)
			} else if errors.Is(err, ErrUnavailable) {
				c.unansweredClaims = append(c.unansweredClaims, orphan)
			}
		})
	}
	calls.Wait()
	if len(claimed) == 0 && len(c.unansweredClaims) > 0 {
		return nil, ErrUnavailable
	}
	return claimed, nil
}

// Release implements Outbox.
func (c *Commands) Release(claim Claim) {
	c.transport.Enqueue(c.addClaim(claim, &wire.BillingCommand{Operation: &wire.BillingCommand_ReleaseQueue{ReleaseQueue: &wire.ReleaseBillingQueue{}}}))
}

// Append implements Outbox.
func (c *Commands) Append(ctx context.Context, claim Claim, message *wire.BillingMessage, beginsAttempt bool) (*wire.BillingResult, error) {
	request := &wire.AppendBillingMessage{Message: message, BeginsAttempt: beginsAttempt}
	return c.execute(ctx, c.addClaim(claim, &wire.BillingCommand{Operation: &wire.BillingCommand_AppendMessage{AppendMessage: request}}))
}

// BeginAttempt implements Outbox.
func (c *Commands) BeginAttempt(ctx context.Context, claim Claim, afterSequence uint64) (*wire.BillingResult, error) {
	request := &wire.BeginBillingAttempt{AfterSequence: afterSequence}
	return c.execute(ctx, c.addClaim(claim, &wire.BillingCommand{Operation: &wire.BillingCommand_BeginAttempt{BeginAttempt: request}}))
}

// Expedite implements Outbox.
func (c *Commands) Expedite(claim Claim) {
	c.transport.Expedite(claim.Number)
}

// FinishAttempt implements Outbox.
func (c *Commands) FinishAttempt(ctx context.Context, claim Claim, outcome *wire.FinishBillingAttempt) (*wire.BillingQueue, error) {
	result, err := c.execute(ctx, c.addClaim(claim, &wire.BillingCommand{Operation: &wire.BillingCommand_FinishAttempt{FinishAttempt: outcome}}))
	return result.GetQueue(), err
}

// EndTransaction implements Outbox.
func (c *Commands) EndTransaction(ctx context.Context, claim Claim, request *wire.EndBillingTransaction) (*wire.BillingQueue, error) {
	result, err := c.execute(ctx, c.addClaim(claim, &wire.BillingCommand{Operation: &wire.BillingCommand_EndTransaction{EndTransaction: request}}))
	return result.GetQueue(), err
}

// ChangeBilling applies an admin's change to one charger's messages. It is for api nodes.
func (c *Commands) ChangeBilling(ctx context.Context, chargerID string, change *wire.BillingChange) (*wire.BillingResult, error) {
	return c.execute(ctx, wrapBilling(&wire.BillingCommand{ChargerId: chargerID, Operation: &wire.BillingCommand_Change{Change: change}}))
}

// ImportBilling is as in Collections. It is for store nodes.
func (c *Commands) ImportBilling(ctx context.Context, chargerID string, imported *wire.ImportBillingMessages) error {
	_, err := c.execute(ctx, wrapBilling(&wire.BillingCommand{ChargerId: chargerID, Operation: &wire.BillingCommand_ImportMessages{ImportMessages: imported}}))
	return err
}

// ReportEnergy may be repeated after any error. It is for controllers.
func (c *Commands) ReportEnergy(ctx context.Context, report *wire.EnergyReport) error {
	_, err := c.execute(ctx, &wire.RecordCommand{Kind: &wire.RecordCommand_Energy{Energy: report}})
	return err
}

// ReportEvents is like ReportEnergy.
func (c *Commands) ReportEvents(ctx context.Context, report *wire.EventReport) error {
	_, err := c.execute(ctx, &wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: report}})
	return err
}

// WriteBatch is as in Collections. It is for store nodes.
func (c *Commands) WriteBatch(ctx context.Context, batch *wire.RecordBatch) error {
	_, err := c.execute(ctx, &wire.RecordCommand{Kind: &wire.RecordCommand_Batch{Batch: batch}})
	return err
}
