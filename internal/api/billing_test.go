package api

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newBillingFixture has the given numbers of rejected messages, by charger.
func newBillingFixture(t *testing.T, rejectedCounts map[string]int, payloadBytes int) (*fixture, *recordtest.Store) {
	f, records := newUnstartedFixture(t), recordtest.NewStore()
	gateway := records.NewClient()
	f.store.billingStore = gateway
	f.start()
	for chargerID, count := range rejectedCounts {
		claimed, err := gateway.Attach(t.Context(), chargerID)
		require.NoError(t, err)
		for index := range count {
			message := &wire.BillingMessage{Action: "StopTransaction", Digest: []byte(strconv.Itoa(index)), Payload: make([]byte, payloadBytes), ReceivedUnixMicros: 1}
			appended, err := gateway.Append(t.Context(), claimed.Claim, message, true)
			require.NoError(t, err)
			_, err = gateway.FinishAttempt(t.Context(), claimed.Claim, &wire.FinishBillingAttempt{
				Sequence: appended.Sequence, Outcome: wire.FinishBillingAttempt_OUTCOME_REJECTED, ErrorCode: "FormationViolation",
			})
			require.NoError(t, err)
		}
	}
	return f, records
}

func TestBillingNeedsAnAdmin(t *testing.T) {
	f, _ := newBillingFixture(t, nil, 0)
	for _, role := range token.Roles {
		for _, route := range []string{"GET /v1/billing", "GET /v1/billing/messages", "GET /v1/billing/changes", "POST /v1/billing/changes"} {
			assert.Equal(t, role != token.RoleAdmin, f.send(role, route, `{}`).status == http.StatusForbidden, "%s as %s", route, role)
		}
	}
}

func TestBillingPagesCoverChargersWithAnyID(t *testing.T) {
	f, _ := newBillingFixture(t, map[string]int{"a": 2, "a:1 b": 3}, 2)
	var messages []client.BillingMessage
	for filter := (client.BillingFilter{Limit: 2}); len(messages) == 0 || filter.After != ""; {
		page, err := f.admin.ListBillingMessages(t.Context(), client.BillingRejected, filter)
		require.NoError(t, err)
		messages, filter.After = append(messages, page.Messages...), page.NextAfter
	}
	require.Len(t, messages, 5)
	assert.Equal(t, "FormationViolation", messages[4].ErrorCode)

	status, err := f.admin.GetBilling(t.Context(), client.BillingFilter{Limit: 1})
	require.NoError(t, err)
	assert.EqualValues(t, 5, status.RejectedCount)
	status, err = f.admin.GetBilling(t.Context(), client.BillingFilter{After: status.NextAfter})
	require.NoError(t, err)
	assert.Equal(t, []client.BillingQueue{{Charger: "a:1 b", RejectedCount: 3, SizeBytes: 3 * 258}}, status.Queues)
}

func TestClientRepeatsABillingChangeForAllItsMessages(t *testing.T) {
	for name, test := range map[string]struct{ count, payloadBytes int }{"many": {1500, 2}, "large": {10, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			f, records := newBillingFixture(t, map[string]int{"retried": test.count, "discarded": test.count + 1}, test.payloadBytes)
			changedCount, err := f.admin.ChangeBilling(t.Context(), client.BillingChange{Action: client.BillingRetry, Charger: "retried"})
			require.NoError(t, err)
			assert.EqualValues(t, test.count, changedCount)

			discard := client.BillingChange{Action: client.BillingDiscard, Charger: "discarded"}
			for _, message := range records.ListMessages(wire.BillingQuery_KIND_REJECTED)[1:] {
				discard.Sequences = append(discard.Sequences, message.Sequence)
			}
			changedCount, err = f.admin.ChangeBilling(t.Context(), discard)
			require.NoError(t, err)
			assert.EqualValues(t, test.count, changedCount)
			assert.Len(t, records.ListMessages(wire.BillingQuery_KIND_REJECTED), 1)

			audit, err := f.admin.ListBillingChanges(t.Context(), client.BillingFilter{Charger: "discarded"})
			require.NoError(t, err)
			assert.Equal(t, client.BillingDiscard, audit.Changes[0].Action)
			assert.Equal(t, token.RoleAdmin, audit.Changes[0].TokenID)
		})
	}
}

func TestAmbiguousBillingRequestsAreRefused(t *testing.T) {
	f, records := newBillingFixture(t, map[string]int{"a": 1}, 2)
	for body, field := range map[string]string{
		`{"action":"","charger":"a"}`:                                          "action",
		`{"action":"retry"}`:                                                   "charger",
		`{"action":"discard","charger":"a"}`:                                   "sequences",
		`{"action":"retry","charger":"a","sequences":[]}`:                      "sequences",
		`{"action":"release","charger":"a","sequences":[1]}`:                   "sequences",
		`{"action":"discard","charger":"a","sequences":[1],"from_sequence":1}`: "from_sequence",
	} {
		response := f.send(token.RoleAdmin, "POST /v1/billing/changes", body)
		assert.Equal(t, http.StatusUnprocessableEntity, response.status, body)
		assert.Contains(t, response.body, `"field":"`+field+`"`, body)
	}
	for _, query := range []string{"after=x", "limit=1001", "state=held"} {
		assert.Equal(t, http.StatusUnprocessableEntity, f.send(token.RoleAdmin, "GET /v1/billing/messages?"+query, "").status, query)
	}
	assert.Len(t, records.ListMessages(wire.BillingQuery_KIND_REJECTED), 1)

	const retry = `{"action":"retry","charger":"a"}`
	records.SetFault(recordtest.Unreachable)
	assert.Equal(t, http.StatusServiceUnavailable, f.send(token.RoleAdmin, "POST /v1/billing/changes", retry).status)
	records.SetFault(recordtest.LostReplies)
	assert.Equal(t, http.StatusGatewayTimeout, f.send(token.RoleAdmin, "POST /v1/billing/changes", retry).status)
}
