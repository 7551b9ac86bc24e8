package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	bulkRoute       = "POST /v1/rules:bulk"
	operatorCapJSON = `{"tier": "operator", "scope": {"depot": "north"}, "max_amps": 40}`
)

var operatorCap = client.Rule{Tier: client.TierOperator, Scope: client.Scope{Depot: "north"}, MaxAmps: new(int32(40))}

func (r rawResponse) decodeBulkResults(t *testing.T) []client.BulkResult {
	require.Equal(t, http.StatusOK, r.status, r.body)
	var decoded client.BulkResponse
	require.NoError(t, json.Unmarshal([]byte(r.body), &decoded))
	return decoded.Results
}

func TestEachBulkWriteHasItsOwnResult(t *testing.T) {
	f := newFixture(t)
	oldVersion := f.putRule("old", operatorCap)
	var writes, expected, actual []string
	for write, outcome := range map[string]string{
		`{"id": "a", "rule": ` + operatorCapJSON + `, "if_version": 0}`:                                   "saved",
		`{"id": "b", "rule": {"tier": "operator", "scope": {"fleet": true}, "max_amps": 50.5}}`:           "saved with a notice",
		fmt.Sprintf(`{"id": "old", "delete": true, "if_version": %d}`, oldVersion):                        "saved",
		`{"id": "c", "rule": ` + operatorCapJSON + `, "if_version": 1}`:                                   "412 If-Match",
		`{"id": "d", "rule": ` + northCapJSON + `}`:                                                       "403 tier",
		`{"id": "e", "delete": true}`:                                                                     "404 id",
		`{"id": "f", "rule": {"tier": "operator", "scope": {"depot": "north"}, "max_amps": -1}}`:          "422 rule.max_amps",
		`{"id": "g", "rule": {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 1, "max": 1}}`: "422 rule.max",
		`{"id": "h"}`: "422 rule",
		`{"id": "i", "delete": true, "rule": ` + operatorCapJSON + `}`:                       "422 rule",
		`{"id": "j", "id": "k", "delete": true}`:                                             "422 id",
		`{"id": "l", "delete": true, "call_time": 9223372036854775808}`:                      "422 call_time",
		`{"id": "m", "delete": true, "idempotency_key": "` + strings.Repeat("k", 257) + `"}`: "422 idempotency_key",
		`7`: "400 ",
	} {
		writes, expected = append(writes, write), append(expected, outcome)
	}
	for _, result := range f.send("operator", bulkRoute, "["+strings.Join(writes, ",\n")+"]").decodeBulkResults(t) {
		switch {
		case result.Problem != nil:
			actual = append(actual, fmt.Sprint(result.Problem.Status, " ", result.Problem.Field))
		case result.Version > oldVersion:
			actual = append(actual, "saved"+strings.Repeat(" with a notice", len(result.Notices)))
		}
	}
	assert.Equal(t, expected, actual)
	saved, err := f.admin.ListAllRules(t.Context(), client.RuleFilter{})
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "b"}, convertAll(saved, func(entry client.RuleEntry) string { return entry.ID }))
}

func TestMalformedBulkRequestSavesNothing(t *testing.T) {
	f := newFixture(t)
	write, revision := `{"id": "a", "rule": `+operatorCapJSON+`}`, f.store.getRevision()
	for _, body := range []string{"", write, "[" + write, "[" + write + ",]", "[" + write + "] []", "[" + write + strings.Repeat(",{}", client.MaxBulkWriteCount) + "]"} {
		assert.Contains(t, []int{http.StatusBadRequest, http.StatusUnprocessableEntity}, f.send("operator", bulkRoute, body).status, body)
	}
	assert.Equal(t, http.StatusUnprocessableEntity, f.send("operator", bulkRoute, "["+write+"]", "Idempotency-Key: a").status)
	assert.Equal(t, http.StatusUnprocessableEntity, f.send("operator", bulkRoute+"?dry_run=true", "["+write+"]").status)
	assert.Equal(t, http.StatusForbidden, f.send("viewer", bulkRoute, "["+write+"]").status)
	assert.Equal(t, revision, f.store.getRevision())
}

func TestBulkAndSingleWritesShareTheirKeys(t *testing.T) {
	f := newFixture(t)
	first := f.send("operator", bulkRoute, `[{"id": "a", "idempotency_key": "k", "call_time": 5, "rule": `+operatorCapJSON+`}]`).decodeBulkResults(t)[0]
	repeat := f.send("operator", "PUT /v1/rules/a", operatorCapJSON, "Idempotency-Key: k", "Ampgrant-Call-Time: 5")
	assert.Equal(t, formatETag(first.Version), repeat.header.Get("ETag"))
}

func TestBulkWriterAppliesEachCallOnceThroughLostReplies(t *testing.T) {
	const callCount = 3 * client.MaxBulkWriteCount
	f := newFixture(t)
	retrying := *f.clients["operator"]
	retrying.MaxAttempts = 0
	writer, revision := retrying.NewBulkWriter(), f.store.getRevision()
	f.store.setFaults(storeFaults{lostReplyCount: 3})
	var calls sync.WaitGroup
	versions := make([]uint64, callCount)
	for index := range callCount {
		calls.Go(func() {
			if result, err := writer.PutRule(t.Context(), fmt.Sprintf("r%04d", index), operatorCap, client.WriteOptions{}); assert.NoError(t, err) {
				versions[index] = result.Version
			}
		})
	}
	calls.Wait()
	saved, err := f.admin.ListAllRules(t.Context(), client.RuleFilter{})
	require.NoError(t, err)
	assert.Equal(t, versions, convertAll(saved, func(entry client.RuleEntry) uint64 { return entry.Version }))
	assert.Equal(t, revision+callCount, f.store.getRevision())
	text, err := testutil.CollectAndFormat(f.node.Registry, expfmt.TypeTextPlain, "ampgrant_api_requests_total")
	require.NoError(t, err)
	assert.Contains(t, string(text), `{code="200",operation="put-rule"} 3`+"\n", "only the lost replies are repeated singly")
}

func TestBulkWriterReportsWhetherAFailedWriteMayBeSaved(t *testing.T) {
	f := newFixture(t)
	writer := f.clients["operator"].NewBulkWriter()
	for expectedStatus, faults := range map[int]storeFaults{
		http.StatusGatewayTimeout: {lostReplyCount: 1}, http.StatusServiceUnavailable: {noQuorum: true}, http.StatusTooManyRequests: {overloaded: true},
	} {
		f.store.setFaults(faults)
		_, err := writer.PutRule(t.Context(), "a", operatorCap, client.WriteOptions{})
		requireStatus(t, expectedStatus, err)
		assert.Equal(t, expectedStatus == http.StatusGatewayTimeout, errors.Is(err, client.ErrOutcomeUnknown))
	}
	f.store.setFaults(storeFaults{})
	_, err := writer.DeleteRule(t.Context(), "a", client.WriteOptions{IfVersion: new(uint64(0))})
	requireStatus(t, http.StatusPreconditionFailed, err)
	_, err = writer.DeleteRule(t.Context(), "a", client.WriteOptions{})
	require.NoError(t, err)
}

func TestBothFormsOfACreationAreOneRequest(t *testing.T) {
	f := newFixture(t)
	sendSingly := func(id string) string {
		return strings.TrimSpace(f.send("operator", "PUT /v1/rules/"+id, operatorCapJSON, "If-None-Match: *", "Idempotency-Key: "+id).body)
	}
	sendInBulk := func(id string) string {
		body := fmt.Sprintf(`[{"id": %q, "rule": %s, "if_version": 0, "idempotency_key": %[1]q}]`, id, operatorCapJSON)
		return fmt.Sprintf(`{"version":%d}`, f.send("operator", bulkRoute, body).decodeBulkResults(t)[0].Version)
	}
	assert.Equal(t, sendSingly("a"), sendInBulk("a"))
	assert.Equal(t, sendInBulk("b"), sendSingly("b"))
}

func TestBulkWriteTakesTheBodyOfAGet(t *testing.T) {
	f := newFixture(t)
	f.putRule("a", operatorCap)
	saved := f.send("operator", "GET /v1/rules/a", "").body
	results := f.send("operator", bulkRoute, `[{"id": "a", "rule": `+saved+`}, {"id": "b", "rule": `+saved+`}]`).decodeBulkResults(t)
	assert.Nil(t, results[0].Problem)
	require.NotNil(t, results[1].Problem)
	assert.Equal(t, "rule.id", results[1].Problem.Field)
}
