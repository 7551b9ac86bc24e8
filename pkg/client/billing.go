package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// MaxBillingPageCount is the highest limit of a page, and the most sequences in one BillingChange.
const MaxBillingPageCount = 1000

// BillingStatus has the totals of the billing outbox, and a page of its queues.
type BillingStatus struct {
	PendingCount  uint64    `json:"pending_count" doc:"Messages that wait for delivery to the CSMS, held ones included"`
	HeldCount     uint64    `json:"held_count" doc:"Pending messages that wait for an admin after a restore"`
	RejectedCount uint64    `json:"rejected_count" doc:"Messages that the CSMS has rejected"`
	OldestPending time.Time `json:"oldest_pending,omitzero" doc:"When the oldest pending message that is not held was received"`
	SizeBytes     uint64    `json:"size_bytes" doc:"The size of the pending and rejected messages"`
	QuotaBytes    uint64    `json:"quota_bytes" doc:"The size from which new messages stay in their chargers"`

	AppendedCount           uint64 `json:"appended_count" doc:"Messages that have ever entered the outbox"`
	DeliveredCount          uint64 `json:"delivered_count" doc:"Messages of the outbox that the CSMS has accepted"`
	DiscardedCount          uint64 `json:"discarded_count" doc:"Messages that an admin has discarded"`
	PossiblyDuplicatedCount uint64 `json:"possibly_duplicated_count" doc:"Delivered messages that the CSMS may have received twice"`

	Queues    []BillingQueue `json:"queues" doc:"The chargers with pending or rejected messages, in id order"`
	NextAfter string         `json:"next_after,omitempty" doc:"The after of the next page; absent on the last one"`
}

// BillingQueue is one charger's part of the outbox. The charger need not exist any more.
type BillingQueue struct {
	Charger       string    `json:"charger"`
	PendingCount  uint64    `json:"pending_count"`
	RejectedCount uint64    `json:"rejected_count"`
	Held          bool      `json:"held" doc:"Nothing is delivered until an admin releases the queue"`
	OldestPending time.Time `json:"oldest_pending,omitzero"`
	SizeBytes     uint64    `json:"size_bytes"`
	Error         string    `json:"error,omitempty" doc:"Why the latest attempt to deliver has failed"`
}

// BillingState selects messages.
type BillingState string

// The values of a BillingState.
const (
	BillingPending  BillingState = "pending"
	BillingRejected BillingState = "rejected"
	// BillingDuplicated messages were delivered, perhaps twice. The newest 100,000 are kept, without their payloads.
	BillingDuplicated BillingState = "possibly_duplicated"
)

// BillingMessage is an OCPP call that a gateway has answered in place of the CSMS.
type BillingMessage struct {
	Charger     string       `json:"charger"`
	Sequence    uint64       `json:"sequence" doc:"Identifies the message, and orders those of one charger"`
	State       BillingState `json:"state" enum:"pending,rejected,possibly_duplicated"`
	OCPPVersion string       `json:"ocpp_version"`
	Action      string       `json:"action"`
	MessageID   string       `json:"message_id" doc:"The OCPP message id under which the CSMS gets it. After an error or a retry, that has a suffix"`
	Payload     string       `json:"payload,omitempty" doc:"The JSON text that the charger sent. It may hold a driver's id tag"`
	Received    time.Time    `json:"received"`
	Finished    time.Time    `json:"finished,omitzero" doc:"When the message was rejected or delivered"`

	TransactionID     string `json:"transaction_id,omitempty" doc:"The transaction as the charger knows it"`
	CSMSTransactionID string `json:"csms_transaction_id,omitempty" doc:"The CSMS's id for it, if a gateway chose the charger's"`

	PossiblyDuplicated bool   `json:"possibly_duplicated" doc:"An attempt ended without a reply, or a restore brought the message back"`
	AttemptCount       uint32 `json:"attempt_count"`
	RetryCount         uint32 `json:"retry_count" doc:"How often an admin has retried the message"`
	ErrorCode          string `json:"error_code,omitempty"`
	ErrorDescription   string `json:"error_description,omitempty"`
}

// BillingMessageList is a page in the order of chargers and sequences, or for BillingDuplicated in that of delivery.
type BillingMessageList struct {
	Messages  []BillingMessage `json:"messages"`
	NextAfter string           `json:"next_after,omitempty" doc:"The after of the next page; absent on the last one"`
}

// BillingFilter selects a page. The zero value selects the first one of all chargers.
type BillingFilter struct {
	Charger, After string
	// Limit is 0 for the server's default.
	Limit int
}

// BillingAction is what a BillingChange does.
type BillingAction string

// The values of a BillingAction.
const (
	// BillingRetry returns rejected messages to their queue, in their original order.
	BillingRetry BillingAction = "retry"
	// BillingDiscard deletes rejected messages.
	BillingDiscard BillingAction = "discard"
	// BillingRelease lets a queue be delivered after a restore.
	BillingRelease BillingAction = "release"
	// BillingDiscardHeld deletes pending messages that a restore brought back, while their queue is held.
	BillingDiscardHeld BillingAction = "discard_held"
)

// BillingChange changes the messages of one charger. It skips those that are not in the state that Action needs.
type BillingChange struct {
	Action    BillingAction `json:"action" enum:"retry,discard,release,discard_held"`
	Charger   string        `json:"charger"`
	Sequences []uint64      `json:"sequences,omitempty" doc:"The messages. A discard needs them, and a release takes none"`
	// FromSequence selects the messages of a retry without Sequences.
	FromSequence uint64 `json:"from_sequence,omitempty" doc:"For a retry without sequences: the first of the messages"`
}

// BillingChangeResult is the response to a BillingChange.
type BillingChangeResult struct {
	ChangedCount uint64 `json:"changed_count"`
	NextSequence uint64 `json:"next_sequence,omitempty" doc:"Set if the change stopped at this message; repeat it for the rest"`
}

// BillingChangeRecord is the audit record of a BillingChange that had an effect.
type BillingChangeRecord struct {
	Number        uint64        `json:"number"`
	Time          time.Time     `json:"time"`
	TokenID       string        `json:"token_id"`
	Action        BillingAction `json:"action" enum:"retry,discard,release,discard_held"`
	Charger       string        `json:"charger"`
	MessageCount  uint64        `json:"message_count"`
	FirstSequence uint64        `json:"first_sequence"`
	LastSequence  uint64        `json:"last_sequence"`
}

// BillingChangeList is a page of the newest 1,000,000 records, oldest first.
type BillingChangeList struct {
	Changes   []BillingChangeRecord `json:"changes"`
	NextAfter string                `json:"next_after,omitempty" doc:"The after of the next page; absent on the last one"`
}

func (f BillingFilter) buildQuery() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{"charger": f.Charger, "after": f.After} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if f.Limit != 0 {
		query.Set("limit", strconv.Itoa(f.Limit))
	}
	return query
}

// GetBilling returns the outbox's totals and one page of its queues. All billing calls need an admin token.
func (c *Client) GetBilling(ctx context.Context, filter BillingFilter) (*BillingStatus, error) {
	return fetchJSON[BillingStatus](ctx, c, newGetRequest("/v1/billing", filter.buildQuery()))
}

// ListBillingMessages returns one page.
func (c *Client) ListBillingMessages(ctx context.Context, state BillingState, filter BillingFilter) (*BillingMessageList, error) {
	query := filter.buildQuery()
	query.Set("state", string(state))
	return fetchJSON[BillingMessageList](ctx, c, newGetRequest("/v1/billing/messages", query))
}

// ListBillingChanges returns one page.
func (c *Client) ListBillingChanges(ctx context.Context, filter BillingFilter) (*BillingChangeList, error) {
	return fetchJSON[BillingChangeList](ctx, c, newGetRequest("/v1/billing/changes", filter.buildQuery()))
}

// ChangeBilling applies change to all its messages, in as many requests as that takes, and returns how many it has
// changed. A repetition changes only what is left, so after a lost response the count is too low.
func (c *Client) ChangeBilling(ctx context.Context, change BillingChange) (changedCount uint64, err error) {
	remaining := slices.Sorted(slices.Values(change.Sequences))
	for {
		change.Sequences = remaining[:min(len(remaining), MaxBillingPageCount)]
		result, err := fetchJSON[BillingChangeResult](ctx, c, request{method: http.MethodPost, path: "/v1/billing/changes", body: change, singleAttempt: true})
		if err != nil {
			return changedCount, err
		}
		changedCount += result.ChangedCount
		switch {
		case result.NextSequence == 0 && len(remaining) == len(change.Sequences):
			return changedCount, nil
		case result.NextSequence == 0:
			remaining = remaining[len(change.Sequences):]
		case len(remaining) == 0:
			change.FromSequence = result.NextSequence
		default:
			index, _ := slices.BinarySearch(remaining, result.NextSequence)
			remaining = remaining[index:]
		}
	}
}
