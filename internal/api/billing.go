package api

import (
	"context"
	"errors"
	"math"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// billingStore is the part of the record store's client that the server uses.
type billingStore interface {
	QueryBilling(context.Context, *wire.BillingQuery) (*wire.BillingPage, error)
	ChangeBilling(ctx context.Context, chargerID string, change *wire.BillingChange) (*wire.BillingResult, error)
}

var billingKinds = map[client.BillingState]wire.BillingQuery_Kind{
	client.BillingPending:    wire.BillingQuery_KIND_PENDING,
	client.BillingRejected:   wire.BillingQuery_KIND_REJECTED,
	client.BillingDuplicated: wire.BillingQuery_KIND_DUPLICATES,
}

// billingActions is indexed by wire.BillingChange_Action.
var billingActions = []client.BillingAction{
	wire.BillingChange_ACTION_RETRY:            client.BillingRetry,
	wire.BillingChange_ACTION_DISCARD_REJECTED: client.BillingDiscard,
	wire.BillingChange_ACTION_RELEASE:          client.BillingRelease,
	wire.BillingChange_ACTION_DISCARD_HELD:     client.BillingDiscardHeld,
}

// registerBillingOperations admits only admins, because messages hold drivers' id tags.
func (s *server) registerBillingOperations(r *router) {
	register(r, operation{id: "get-billing", route: "GET /v1/billing", summary: "Get the billing outbox's backlog", access: accessAdmin}, s.getBilling)
	register(r, operation{
		id: "list-billing-messages", route: "GET /v1/billing/messages", summary: "List the billing outbox's messages", access: accessAdmin,
	}, s.listBillingMessages)
	register(r, operation{
		id: "list-billing-changes", route: "GET /v1/billing/changes", summary: "List what admins have changed in the billing outbox", access: accessAdmin,
	}, s.listBillingChanges)
	register(r, operation{
		id: "change-billing", route: "POST /v1/billing/changes", summary: "Retry, discard or release a charger's billing messages",
		access: accessAdmin, bodyType: reflect.TypeFor[client.BillingChange](),
	}, s.changeBilling)
}

// BillingPageParameters select a page of the billing outbox.
type BillingPageParameters struct {
	Charger string `query:"charger" doc:"Only this charger"`
	After   string `query:"after" doc:"The previous page's next_after"`
	Limit   uint32 `query:"limit" default:"100" minimum:"1" maximum:"1000" doc:"The most items on the page. Large payloads end it sooner"`
}

// newBillingCaller adds a revision, because the record store's leader checks the token in its own control state, which may be behind.
func (s *server) newBillingCaller(verified *wire.Token) *wire.Caller {
	caller := verified.NewCaller()
	caller.VerifiedRevision = s.directory.getLatest().entries.GetRevision()
	return caller
}

// queryBilling also returns the cursor of the next page, which is a sequence, a colon and a charger id, or "".
func (s *server) queryBilling(ctx context.Context, caller *wire.Token, kind wire.BillingQuery_Kind, input *BillingPageParameters) (*wire.BillingPage, string, error) {
	endDecoding(ctx)
	query := &wire.BillingQuery{Kind: kind, Caller: s.newBillingCaller(caller), ChargerId: input.Charger, Limit: input.Limit}
	if input.After != "" {
		sequenceText, chargerID, hasColon := strings.Cut(input.After, ":")
		sequence, err := strconv.ParseUint(sequenceText, 10, 64)
		if err != nil || !hasColon {
			return nil, "", invalid.Errorf("after", input.After, "must be the next_after of an earlier page")
		}
		query.AfterSequence, query.AfterChargerId = sequence, chargerID
	}
	page, err := s.store.QueryBilling(ctx, query)
	if err != nil {
		return nil, "", convertRecordError(err, http.StatusServiceUnavailable)
	}
	nextAfter := ""
	if page.HasMore {
		nextAfter = strconv.FormatUint(page.LastSequence, 10) + ":" + page.LastChargerId
	}
	return page, nextAfter, reserveAnswer(ctx, page)
}

// convertRecordError uses unansweredStatus for a call that may have reached the record store.
func convertRecordError(err error, unansweredStatus int) error {
	switch {
	case errors.Is(err, recordclient.ErrInvalid):
		return newProblem(http.StatusUnprocessableEntity, err.Error())
	case errors.Is(err, recordclient.ErrDenied):
		return newProblem(http.StatusForbidden, err.Error())
	case errors.Is(err, recordclient.ErrNotSent):
		return newProblem(http.StatusServiceUnavailable, err.Error())
	case errors.Is(err, recordclient.ErrUnavailable):
		return newProblem(unansweredStatus, err.Error())
	}
	return err
}

// convertOptionalTime returns the zero time for 0.
func convertOptionalTime(unixMicros int64) time.Time {
	if unixMicros == 0 {
		return time.Time{}
	}
	return clampTime(time.UnixMicro(unixMicros).UTC())
}

func (s *server) getBilling(ctx context.Context, caller *wire.Token, input *BillingPageParameters) (*output[client.BillingStatus], error) {
	page, nextAfter, err := s.queryBilling(ctx, caller, wire.BillingQuery_KIND_QUEUES, input)
	if err != nil {
		return nil, err
	}
	summary, totals := page.Summary, page.Summary.Totals
	return &output[client.BillingStatus]{client.BillingStatus{
		PendingCount: totals.PendingCount, HeldCount: summary.HeldCount, RejectedCount: totals.RejectedCount,
		OldestPending: convertOptionalTime(summary.OldestUnixMicros), SizeBytes: totals.SizeBytes, QuotaBytes: summary.QuotaBytes,
		AppendedCount: totals.AppendedCount, DeliveredCount: totals.DeliveredCount, DiscardedCount: totals.DiscardedCount,
		PossiblyDuplicatedCount: totals.PossiblyDuplicatedCount, NextAfter: nextAfter,
		Queues: convertAll(page.Queues, func(queue *wire.BillingQueue) client.BillingQueue {
			return client.BillingQueue{
				Charger: queue.ChargerId, PendingCount: queue.PendingCount, RejectedCount: queue.RejectedCount, Held: queue.IsHeld,
				OldestPending: convertOptionalTime(queue.FirstUnixMicros), SizeBytes: queue.SizeBytes, Error: queue.ErrorDescription,
			}
		}),
	}}, nil
}

type listBillingMessagesInput struct {
	State client.BillingState `query:"state" default:"rejected" enum:"pending,rejected,possibly_duplicated" doc:"Which messages"`
	BillingPageParameters
}

func (s *server) listBillingMessages(ctx context.Context, caller *wire.Token, input *listBillingMessagesInput) (*output[client.BillingMessageList], error) {
	page, nextAfter, err := s.queryBilling(ctx, caller, billingKinds[input.State], &input.BillingPageParameters)
	if err != nil {
		return nil, err
	}
	s.node.Logger.Info("sending billing messages", "token_id", caller.Id, "state", input.State, "message_count", len(page.Messages))
	messages := convertAll(page.Messages, func(message *wire.BillingMessage) client.BillingMessage {
		return client.BillingMessage{
			Charger: message.ChargerId, Sequence: message.Sequence, State: input.State,
			OCPPVersion: message.OcppVersion, Action: message.Action, MessageID: message.MessageId, Payload: string(message.Payload),
			Received: convertOptionalTime(message.ReceivedUnixMicros), Finished: convertOptionalTime(message.FinishedUnixMicros),
			TransactionID: message.TransactionId, CSMSTransactionID: message.Alias.GetUpstreamTransactionId(),
			PossiblyDuplicated: message.IsPossiblyDuplicated, AttemptCount: message.AttemptCount, RetryCount: message.RetryCount,
			ErrorCode: message.ErrorCode, ErrorDescription: message.ErrorDescription,
		}
	})
	return &output[client.BillingMessageList]{client.BillingMessageList{Messages: messages, NextAfter: nextAfter}}, nil
}

func (s *server) listBillingChanges(ctx context.Context, caller *wire.Token, input *BillingPageParameters) (*output[client.BillingChangeList], error) {
	page, nextAfter, err := s.queryBilling(ctx, caller, wire.BillingQuery_KIND_CHANGES, input)
	if err != nil {
		return nil, err
	}
	changes := convertAll(page.Changes, func(record *wire.BillingChangeRecord) client.BillingChangeRecord {
		return client.BillingChangeRecord{
			Number: record.Number, Time: convertOptionalTime(record.UnixMicros), TokenID: record.TokenId, Action: billingActions[record.Action],
			Charger: record.ChargerId, MessageCount: record.MessageCount, FirstSequence: record.FirstSequence, LastSequence: record.LastSequence,
		}
	})
	return &output[client.BillingChangeList]{client.BillingChangeList{Changes: changes, NextAfter: nextAfter}}, nil
}

func (s *server) changeBilling(ctx context.Context, caller *wire.Token, input *bodyInput) (*output[client.BillingChangeResult], error) {
	var request client.BillingChange
	if err := document.DecodeJSON(input.RawBody, &request); err != nil {
		return nil, err
	}
	change, err := convertBillingChange(&request)
	if err != nil {
		return nil, err
	}
	endDecoding(ctx)
	change.Caller = s.newBillingCaller(caller)
	result, err := s.store.ChangeBilling(ctx, request.Charger, change)
	if err != nil {
		return nil, convertRecordError(err, http.StatusGatewayTimeout)
	}
	return &output[client.BillingChangeResult]{client.BillingChangeResult{ChangedCount: result.ChangedCount, NextSequence: result.NextSequence}}, nil
}

// convertBillingChange lets a discard delete only messages that the caller names, and so has seen.
func convertBillingChange(request *client.BillingChange) (*wire.BillingChange, error) {
	action, sequenceCount := slices.Index(billingActions, request.Action), len(request.Sequences)
	switch {
	case action <= 0:
		return nil, invalid.Errorf("action", request.Action, "must be retry, discard, release or discard_held")
	case request.Charger == "":
		return nil, invalid.Errorf("charger", "", "is required")
	case sequenceCount > client.MaxBillingPageCount:
		return nil, invalid.Errorf("sequences", sequenceCount, "the limit is %d elements", client.MaxBillingPageCount)
	case request.Sequences != nil && sequenceCount == 0:
		return nil, invalid.Errorf("sequences", "", "is empty; give it an element, or omit it")
	case sequenceCount == 0 && (request.Action == client.BillingDiscard || request.Action == client.BillingDiscardHeld):
		return nil, invalid.Errorf("sequences", "", "is required for the action %s", request.Action)
	case sequenceCount > 0 && request.Action == client.BillingRelease:
		return nil, invalid.Errorf("sequences", request.Sequences[0], "cannot be used with the action release, which covers the whole queue")
	case request.FromSequence != 0 && (sequenceCount > 0 || request.Action != client.BillingRetry):
		return nil, invalid.Errorf("from_sequence", request.FromSequence, "is only for a retry without sequences")
	}
	return &wire.BillingChange{
		Action: wire.BillingChange_Action(action), FirstSequence: request.FromSequence, LastSequence: math.MaxUint64,
		Sequences: slices.Compact(slices.Sorted(slices.Values(request.Sequences))),
	}, nil
}
