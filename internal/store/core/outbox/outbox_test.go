package outbox_test

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
)

const (
	delivered = wire.FinishBillingAttempt_OUTCOME_DELIVERED
	rejected  = wire.FinishBillingAttempt_OUTCOME_REJECTED
	failed    = wire.FinishBillingAttempt_OUTCOME_FAILED
	noReply   = wire.FinishBillingAttempt_OUTCOME_NO_REPLY
	notSent   = wire.FinishBillingAttempt_OUTCOME_NOT_SENT
)

func buildMessage(id string) *wire.BillingMessage {
	return &wire.BillingMessage{OcppVersion: "1.6", Action: "MeterValues", MessageId: id, Digest: []byte(id), Payload: []byte(`{"id":"` + id + `"}`)}
}

// holder is a client with a claim.
type holder struct {
	*recordtest.Client
	t     *testing.T
	claim recordclient.Claim
	queue *wire.BillingQueue
}

func attachCharger(t *testing.T, store *recordtest.Store, chargerID string) *holder {
	client := store.NewClient()
	claimed, err := client.Attach(t.Context(), chargerID)
	require.NoError(t, err)
	return &holder{client, t, claimed.Claim, claimed.Queue}
}

func (h *holder) appendMessage(message *wire.BillingMessage) *wire.BillingResult {
	result, err := h.Append(h.t.Context(), h.claim, message, false)
	require.NoError(h.t, err)
	h.queue = result.Queue
	return result
}

func (h *holder) appendIDs(ids ...string) {
	for _, id := range ids {
		h.appendMessage(buildMessage(id))
	}
}

func (h *holder) beginAttempt() *wire.BillingMessage {
	result, err := h.BeginAttempt(h.t.Context(), h.claim, 0)
	require.NoError(h.t, err)
	return result.Message
}

func (h *holder) attemptNext(outcome wire.FinishBillingAttempt_Outcome) *wire.BillingMessage {
	message := h.beginAttempt()
	require.NotNil(h.t, message)
	request := &wire.FinishBillingAttempt{Sequence: message.Sequence, Outcome: outcome}
	if message.AssignsTransactionId {
		request.UpstreamTransactionId = "csms-" + message.TransactionId
	}
	var err error
	h.queue, err = h.FinishAttempt(h.t.Context(), h.claim, request)
	require.NoError(h.t, err)
	return message
}

func (h *holder) changeAll(action wire.BillingChange_Action) *wire.BillingResult {
	result, err := h.ChangeBilling(h.t.Context(), h.claim.ChargerID, &wire.BillingChange{Action: action, LastSequence: math.MaxUint64, Caller: &wire.Caller{TokenId: "root"}})
	require.NoError(h.t, err)
	return result
}

func (h *holder) readPage(query *wire.BillingQuery) *wire.BillingPage {
	if query.Limit == 0 {
		query.Limit = outbox.MaxPageCount
	}
	require.NoError(h.t, outbox.ValidateQuery(query))
	page, err := h.QueryBilling(h.t.Context(), query)
	require.NoError(h.t, err)
	return page
}

func listIDs(store *recordtest.Store, kind wire.BillingQuery_Kind) (ids []string) {
	for _, message := range store.ListMessages(kind) {
		ids = append(ids, message.MessageId)
	}
	return ids
}

func TestMessagesAreDeliveredInOrderAndFreeTheirQuota(t *testing.T) {
	store := recordtest.NewStore()
	first, other := attachCharger(t, store, "a"), attachCharger(t, store, "ab")
	first.appendIDs("1", "2")
	other.appendIDs("x")
	first.appendIDs("3")

	for _, id := range []string{"1", "2", "3"} {
		assert.Equal(t, id, first.attemptNext(delivered).MessageId)
	}
	assert.Nil(t, first.beginAttempt())
	assert.Equal(t, "x", other.attemptNext(delivered).MessageId)
	totals := first.readPage(&wire.BillingQuery{Kind: wire.BillingQuery_KIND_QUEUES}).Summary.Totals
	assert.Equal(t, (&wire.BillingTotals{AppendedCount: 4, DeliveredCount: 4, LastSequence: 4}).String(), totals.String())
}

func TestRepeatedMessageAddsNothingThroughAnyGateway(t *testing.T) {
	store := recordtest.NewStore()
	start := buildMessage("start")
	start.TransactionId, start.AssignsTransactionId = "7", true
	attachCharger(t, store, "a").appendMessage(start)
	second := attachCharger(t, store, "a")
	for index := range 20 {
		second.appendIDs(strconv.Itoa(index))
	}

	start.TransactionId = "8"
	result := second.appendMessage(start)
	assert.True(t, result.IsRepeated)
	assert.Equal(t, "7", result.Receipt.TransactionId)
	for range 21 {
		second.attemptNext(delivered)
	}
	assert.True(t, second.appendMessage(buildMessage("19")).IsRepeated, "a delivered message keeps its receipt")
	assert.Zero(t, second.queue.PendingCount)
}

func TestAttachFencesTheEarlierHolderButWaitsForItsReply(t *testing.T) {
	store := recordtest.NewStore()
	earlier := attachCharger(t, store, "a")
	earlier.appendIDs("1", "2")
	sent := earlier.beginAttempt()
	later := attachCharger(t, store, "a")

	_, err := earlier.Append(t.Context(), earlier.claim, buildMessage("3"), false)
	require.ErrorIs(t, err, recordclient.ErrFenced)
	_, err = later.BeginAttempt(t.Context(), later.claim, 0)
	require.ErrorIs(t, err, recordclient.ErrAttemptInProgress)
	_, err = earlier.FinishAttempt(t.Context(), earlier.claim, &wire.FinishBillingAttempt{Sequence: sent.Sequence, Outcome: delivered})
	require.ErrorIs(t, err, recordclient.ErrFenced)
	earlier.Release(earlier.claim)

	assert.Equal(t, "2", later.attemptNext(delivered).MessageId)
	assert.Empty(t, listIDs(store, wire.BillingQuery_KIND_DUPLICATES))
}

func TestOnlyAnAttemptWithoutAReplyMarksADuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		endAttempt   func(*holder)
		isDuplicated bool
	}{
		"failed":   {func(h *holder) { h.attemptNext(failed) }, false},
		"not sent": {func(h *holder) { h.attemptNext(notSent) }, false},
		"no reply": {func(h *holder) { h.attemptNext(noReply) }, true},
		"release":  {func(h *holder) { h.beginAttempt(); h.Release(h.claim) }, true},
		"kill":     {func(h *holder) { h.beginAttempt(); h.Kill() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			store := recordtest.NewStore()
			earlier := attachCharger(t, store, "a")
			earlier.appendIDs("1")
			test.endAttempt(earlier)

			assert.Equal(t, test.isDuplicated, attachCharger(t, store, "a").attemptNext(delivered).IsPossiblyDuplicated)
			assert.Equal(t, test.isDuplicated, len(listIDs(store, wire.BillingQuery_KIND_DUPLICATES)) == 1)
		})
	}
}

func TestSlowDirectRelayIsAcknowledgedWithoutASecondSend(t *testing.T) {
	store := recordtest.NewStore()
	h := attachCharger(t, store, "a")
	result, err := h.Append(t.Context(), h.claim, buildMessage("1"), true)
	require.NoError(t, err)
	queue, err := h.FinishAttempt(t.Context(), h.claim, &wire.FinishBillingAttempt{Sequence: result.Sequence, Outcome: delivered})
	require.NoError(t, err)
	assert.Zero(t, queue.PendingCount)
	assert.Empty(t, listIDs(store, wire.BillingQuery_KIND_DUPLICATES))
}

func TestOrphanIsClaimedOnceEvenIfTheReplyIsLost(t *testing.T) {
	store := recordtest.NewStore()
	running, released, killed := attachCharger(t, store, "running"), attachCharger(t, store, "released"), attachCharger(t, store, "killed")
	for _, h := range []*holder{running, released, killed} {
		h.appendIDs("1")
	}
	released.Release(released.claim)
	killed.Kill()
	attachCharger(t, store, "empty").Kill()

	first, second := store.NewClient(), store.NewClient()
	var chargerIDs []string
	for _, client := range []*recordtest.Client{first, second, first, second} {
		claimed, err := client.ClaimOrphans(t.Context(), 1)
		require.NoError(t, err)
		for _, queue := range claimed {
			chargerIDs = append(chargerIDs, queue.Claim.ChargerID)
		}
	}
	assert.ElementsMatch(t, []string{"released", "killed"}, chargerIDs)

	store.SetFault(recordtest.LostReplies)
	_, err := first.Attach(t.Context(), "running")
	require.ErrorIs(t, err, recordclient.ErrUnavailable)
	store.SetFault(recordtest.NoFault)
	claimed, err := second.ClaimOrphans(t.Context(), 10)
	require.NoError(t, err)
	require.Len(t, claimed, 1, "the unanswered claim must not keep the queue")
}

func TestRetryRestoresTheOrderAndTellsTheHolder(t *testing.T) {
	store := recordtest.NewStore()
	h := attachCharger(t, store, "a")
	h.appendIDs("1", "2", "3")
	h.attemptNext(rejected)
	h.attemptNext(rejected)
	assert.Equal(t, []string{"1", "2"}, listIDs(store, wire.BillingQuery_KIND_REJECTED))

	assert.EqualValues(t, 2, h.changeAll(wire.BillingChange_ACTION_RETRY).ChangedCount)
	for _, expectedCount := range []int{1, 0} {
		claimed, err := h.ClaimOrphans(t.Context(), 0)
		require.NoError(t, err)
		require.Len(t, claimed, expectedCount)
	}
	for _, id := range []string{"1", "2", "3"} {
		assert.Equal(t, id, h.attemptNext(delivered).MessageId)
	}
	assert.Zero(t, h.changeAll(wire.BillingChange_ACTION_RETRY).ChangedCount)
	changes := h.readPage(&wire.BillingQuery{Kind: wire.BillingQuery_KIND_CHANGES}).Changes
	require.Len(t, changes, 1)
	assert.Equal(t, "root", changes[0].TokenId)
	assert.EqualValues(t, 2, changes[0].MessageCount)
}

func TestLargeChangeContinuesWhereItStopped(t *testing.T) {
	store := recordtest.NewStore()
	h := attachCharger(t, store, "a")
	for index := range outbox.MaxChangeCount + 1 {
		h.appendIDs(strconv.Itoa(index))
		h.attemptNext(rejected)
	}
	assert.EqualValues(t, outbox.MaxChangeCount+1, h.changeAll(wire.BillingChange_ACTION_DISCARD_REJECTED).NextSequence)
	assert.Zero(t, h.changeAll(wire.BillingChange_ACTION_DISCARD_REJECTED).NextSequence)
	assert.Zero(t, h.readPage(&wire.BillingQuery{Kind: wire.BillingQuery_KIND_QUEUES}).Summary.Totals.SizeBytes)
}

func TestAliasLastsWhileAMessageOrAnOpenTransactionNeedsIt(t *testing.T) {
	store := recordtest.NewStore()
	h := attachCharger(t, store, "a")
	appendPart := func(transactionID string, isStart bool) {
		message := buildMessage(fmt.Sprint(transactionID, isStart))
		message.TransactionId, message.AssignsTransactionId, message.EndsTransaction = transactionID, isStart, !isStart
		h.appendMessage(message)
	}
	appendPart("long", true)
	const transactionCount = 200
	for index := range transactionCount {
		appendPart(strconv.Itoa(index), true)
		appendPart(strconv.Itoa(index), false)
	}

	h.attemptNext(delivered)
	for index := range transactionCount {
		assert.Empty(t, h.attemptNext(delivered).Alias.UpstreamTransactionId)
		assert.Equal(t, "csms-"+strconv.Itoa(index), h.attemptNext(delivered).Alias.UpstreamTransactionId)
	}
	aliases := attachCharger(t, store, "a").queue.Aliases
	require.Len(t, aliases, 9)
	assert.Equal(t, "csms-long", aliases[0].UpstreamTransactionId)
}

func TestFullOutboxRefusesOnlyNewMessages(t *testing.T) {
	store := recordtest.NewStore()
	store.SetQuota(outbox.QueueQuotaDivisor * 600)
	flooding := attachCharger(t, store, "flooding")
	flooding.appendIDs("1", "2")
	_, err := flooding.Append(t.Context(), flooding.claim, buildMessage("3"), false)
	require.ErrorIs(t, err, recordclient.ErrFull)
	require.ErrorContains(t, err, "charger flooding")
	assert.True(t, flooding.appendMessage(buildMessage("2")).IsRepeated)

	acceptedCount := 0
	for index := range 100 {
		h := attachCharger(t, store, strconv.Itoa(index))
		if _, err = h.Append(t.Context(), h.claim, buildMessage("1"), false); err == nil {
			acceptedCount++
		}
	}
	require.ErrorIs(t, err, recordclient.ErrFull)
	assert.Equal(t, 70, acceptedCount)
	flooding.attemptNext(delivered)
	flooding.appendIDs("3")
}

func TestRestoredMessagesWaitForAnAdmin(t *testing.T) {
	for action, expectedIDs := range map[wire.BillingChange_Action][]string{
		wire.BillingChange_ACTION_RELEASE:      {"restored", "new"},
		wire.BillingChange_ACTION_DISCARD_HELD: {"new"},
	} {
		store := recordtest.NewStore()
		attachCharger(t, store, "a").appendIDs("restored")
		store.HoldMessages()
		claimed, err := store.NewClient().ClaimOrphans(t.Context(), 10)
		require.NoError(t, err)
		assert.Empty(t, claimed)
		h := attachCharger(t, store, "a")
		h.appendIDs("new")
		assert.Nil(t, h.beginAttempt())
		assert.EqualValues(t, 2, h.readPage(&wire.BillingQuery{Kind: wire.BillingQuery_KIND_QUEUES}).Summary.HeldCount)

		h.changeAll(action)
		for _, id := range expectedIDs {
			message := h.attemptNext(delivered)
			assert.Equal(t, id, message.MessageId)
			assert.Equal(t, id == "restored", message.IsPossiblyDuplicated)
		}
	}
}

func TestPagesCoverEachItemOnce(t *testing.T) {
	store := recordtest.NewStore()
	var h *holder
	for _, chargerID := range []string{"a", "a-1", "b"} {
		h = attachCharger(t, store, chargerID)
		h.appendIDs("1", "2", "3", "4", "5")
		for _, outcome := range []wire.FinishBillingAttempt_Outcome{noReply, delivered, rejected, rejected} {
			h.attemptNext(outcome)
		}
	}
	for kind, countPerCharger := range map[wire.BillingQuery_Kind]int{
		wire.BillingQuery_KIND_QUEUES: 1, wire.BillingQuery_KIND_PENDING: 2, wire.BillingQuery_KIND_REJECTED: 2, wire.BillingQuery_KIND_DUPLICATES: 1,
	} {
		for chargerID, chargerCount := range map[string]int{"": 3, "a": 1, "b": 1, "absent": 0} {
			count := 0
			for page := (&wire.BillingPage{HasMore: true}); page.HasMore; count += len(page.Queues) + len(page.Messages) {
				page = h.readPage(&wire.BillingQuery{Kind: kind, ChargerId: chargerID, Limit: 1, AfterChargerId: page.LastChargerId, AfterSequence: page.LastSequence})
			}
			assert.Equal(t, countPerCharger*chargerCount, count, "%s of %q", kind, chargerID)
		}
	}
}

func TestInvalidCommandsAreRefused(t *testing.T) {
	store := recordtest.NewStore()
	h := attachCharger(t, store, "a")
	for expected, message := range map[string]*wire.BillingMessage{
		"digest has 0 bytes":        nil,
		"payload has 1048577 bytes": {Digest: []byte("1"), Payload: make([]byte, outbox.MaxPayloadBytes+1)},
		"needs a transaction_id":    {Digest: []byte("1"), AssignsTransactionId: true},
	} {
		_, err := h.Append(t.Context(), h.claim, message, false)
		require.ErrorIs(t, err, recordclient.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
	_, err := h.Attach(t.Context(), "a\x00b")
	require.ErrorIs(t, err, recordclient.ErrInvalid)
	_, err = h.FinishAttempt(t.Context(), h.claim, &wire.FinishBillingAttempt{Outcome: 99})
	require.ErrorIs(t, err, recordclient.ErrInvalid)
}

func TestImportIsIdempotentAndAnnounced(t *testing.T) {
	store := recordtest.NewStore()
	h := attachCharger(t, store, "a")
	stop := buildMessage("stop")
	stop.TransactionId = "7"
	for range 2 {
		require.NoError(t, h.ImportBilling(t.Context(), "a", &wire.ImportBillingMessages{
			Aliases: []*wire.BillingAlias{{TransactionId: "7", UpstreamTransactionId: "70"}}, Messages: []*wire.BillingMessage{stop},
		}))
	}
	claimed, err := h.ClaimOrphans(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, claimed, 1)
	assert.Equal(t, h.claim, claimed[0].Claim)
	assert.Equal(t, "70", h.attemptNext(delivered).Alias.UpstreamTransactionId)
	assert.Nil(t, h.beginAttempt())
}

func TestRestoreReusesNoSequenceOrNumberOfAChange(t *testing.T) {
	store := recordtest.NewStore()
	attachCharger(t, store, "a").appendIDs("restored")
	store.HoldMessages()
	h := attachCharger(t, store, "a")
	h.appendIDs("new")
	h.changeAll(wire.BillingChange_ACTION_RELEASE)

	assert.EqualValues(t, recordtest.RestoreUnixMicros+1, h.readPage(&wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING}).Messages[1].Sequence)
	assert.EqualValues(t, recordtest.RestoreUnixMicros+1, h.readPage(&wire.BillingQuery{Kind: wire.BillingQuery_KIND_CHANGES}).Changes[0].Number)
}
