package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestRuleCanBeReadAndPutBackConditionally(t *testing.T) {
	f := newFixture(t)
	created := f.send("safety", "PUT /v1/rules/cut", `{"tier":"safety","scope":{"depot":"north"},"max_amps":0}`, "If-None-Match: *")
	version := f.store.getRevision()
	require.JSONEq(t, fmt.Sprintf(`{"version":%d}`, version), created.body)

	read := f.send("viewer", "GET /v1/rules/cut", "")
	require.JSONEq(t, fmt.Sprintf(`{"id":"cut","version":%d,"tier":"safety","scope":{"depot":"north"},"max_amps":0}`, version), read.body)
	assert.Equal(t, created.header.Get("ETag"), read.header.Get("ETag"))

	ifMatch := "If-Match: " + read.header.Get("ETag")
	assert.Equal(t, http.StatusOK, f.send("safety", "PUT /v1/rules/cut", read.body, ifMatch).status)
	assert.Equal(t, http.StatusPreconditionFailed, f.send("safety", "PUT /v1/rules/cut", read.body, ifMatch).status)
	assert.Equal(t, http.StatusPreconditionFailed, f.send("safety", "PUT /v1/rules/cut", read.body, "If-None-Match: *").status)
	assert.Equal(t, http.StatusPreconditionFailed, f.send("safety", "DELETE /v1/rules/cut", "", ifMatch).status)
	assert.Equal(t, http.StatusOK, f.send("safety", "DELETE /v1/rules/cut", "", fmt.Sprint("If-Match: ", version+1)).status)
	assert.Equal(t, http.StatusNotFound, f.send("viewer", "GET /v1/rules/cut", "").status)
}

func TestBadRequestsNameFieldAndValueAndChangeNothing(t *testing.T) {
	f := newFixture(t)
	f.putRule("cut", northCap)
	revision := f.store.getRevision()
	const put, batch = "PUT /v1/rules/r", "POST /v1/rules:batch"
	editCap := func(old, replacement string) string { return strings.Replace(northCapJSON, old, replacement, 1) }
	entry := editCap("{", `{"id":"a",`)
	for _, test := range []struct {
		route, body, header string
		status              int
		field, value        string
	}{
		{put, "", "", 400, "", ""},
		{put, `{"tier":`, "", 400, "", ""},
		{put, editCap("max_amps", "max_amp"), "", 422, "max_amp", "40"},
		{put, editCap("40", "null"), "", 422, "max_amps", "null"},
		{put, editCap("40", "-1"), "", 422, "max_amps", "-1"},
		{put, editCap("40", `40, "max_amps": 400`), "", 422, "max_amps", "400"},
		{put, editCap("safety", "urgent"), "", 422, "tier", "urgent"},
		{put, editCap("north", "west"), "", 422, "scope.depot", "west"},
		{put, entry, "", 422, "id", "a"},
		{put, strings.Repeat(" ", smallBodyBytes+1), "", 413, "Content-Length", "65537"},
		{put, northCapJSON, "If-Match: 1x", 422, "If-Match", "1x"},
		{put, northCapJSON, "If-Match: ", 400, "If-Match", ""},
		{put + "%20x", northCapJSON, "", 422, "id", "r x"},
		{put + "?dryrun=true", northCapJSON, "", 422, "dryrun", ""},
		{put + "?dry_run", northCapJSON, "", 400, "dry_run", ""},
		{put + "?dry_run=yes", northCapJSON, "", 422, "dry_run", "yes"},
		{put + "?wait=saved", northCapJSON, "", 422, "wait", "saved"},
		{put + "?wait=enforced&timeout=1h", northCapJSON, "", 422, "timeout", "1h"},
		{put + "?wait=enforced;dry_run=true", northCapJSON, "", 400, "query", "wait=enforced;dry_run=true"},
		{batch, `{}`, "", 422, "put", ""},
		{batch, `{"put":[` + entry + `,` + entry + `]}`, "", 422, "put[1].id", "a"},
		{batch, `{"put":[` + entry + `,` + strings.NewReplacer(`"a"`, `"b"`, "north", "west").Replace(entry) + `]}`, "", 422, "put[1].scope.depot", "west"},
		{batch, `{"put":[` + entry + `],"delete":["cut","gone"]}`, "", 404, "delete[1]", "gone"},
		{batch, `{"put":[` + entry + `],"delete":["a"]}`, "", 422, "delete[0]", "a"},
		{batch, `{"delete":["cut"],"if_versions":{"cut":99}}`, "", 412, "if_versions.cut", "99"},
		{batch, `{"delete":["cut"],"if_versions":{"cot":99}}`, "", 422, "if_versions", "cot"},
		{"GET /v1/rules?limit=0", "", "", 422, "limit", "0"},
		{"GET /v1/rule", "", "", 404, "path", "/v1/rule"},
		{"POST /v1/rules/r", northCapJSON, "", 405, "method", "POST"},
		{"PUT /v1/topology", "", "", 400, "", ""},
		{"PUT /v1/topology", "{}", "", 422, "depots", ""},
		{"PUT /v1/depots/west", `{"circuits":[{"id":"main"}]}`, "", 422, "circuits[0].rating_amps", ""},
		{"PUT /v1/depots/west", `{"time_zone":"Mars/Olympus","circuits":[{"id":"main","rating_amps":1}]}`, "", 422, "time_zone", "Mars/Olympus"},
		{"POST /v1/chargers/%ff/retire", "", "", 422, "id", "\uFFFD"},
		{"POST /v1/tokens", `{"id":"t","role":"root"}`, "", 422, "role", "root"},
		{"POST /v1/tokens", `{"id":"t","role":"safety","depots":[]}`, "", 422, "depots", ""},
		{"POST /v1/cluster/members", `{"name":"store-2","address":"nowhere"}`, "", 422, "address", "nowhere"},
		{"POST /v1/cluster/members", `{"name":"store-2","address":"[::1%lo]:22000"}`, "", 422, "address", "[::1%lo]:22000"},
	} {
		var headers []string
		if test.header != "" {
			headers = append(headers, test.header)
		}
		actual := f.send("admin", test.route, test.body, headers...).decodeProblem(t)
		assert.Equal(t, []any{test.status, test.field, test.value}, []any{actual.Status, actual.Field, actual.Value}, "%s: %s", test.route, actual.Detail)
	}
	assert.Equal(t, revision, f.store.getRevision())
}

func TestBatchHasOneVersionAndListsArePaged(t *testing.T) {
	f := newFixture(t)
	batch := client.RuleBatch{Delete: []string{"old"}, IfVersions: map[string]uint64{"old": f.putRule("old", fleetCap)}}
	for index := range 2500 {
		batch.Put = append(batch.Put, client.RuleEntry{ID: fmt.Sprintf("rule-%04d", index), Rule: northCap})
	}
	result, err := f.admin.ApplyRuleBatch(t.Context(), batch, client.WriteOptions{})
	require.NoError(t, err)
	for index := range batch.Put {
		batch.Put[index].Version = result.Version
	}
	actual, err := f.admin.ListAllRules(t.Context(), client.RuleFilter{})
	require.NoError(t, err)
	assert.Equal(t, batch.Put, actual)

	page, err := f.admin.ListRules(t.Context(), client.RuleFilter{Charger: "n1", IDPrefix: "rule-1", Limit: 2})
	require.NoError(t, err)
	assert.Equal(t, batch.Put[1000:1002], page.Rules)
	assert.Equal(t, "rule-1001", page.NextAfter)
	assert.Contains(t, f.send("viewer", "GET /v1/rules?depot=south", "").body, `"rules":[]`)
}

func TestAuditTrailNamesTheWriter(t *testing.T) {
	f := newFixture(t)
	f.putRule("cut", northCap)
	deleted, err := f.clients["safety"].DeleteRule(t.Context(), "cut", client.WriteOptions{})
	require.NoError(t, err)

	page, err := f.admin.ListAuditEntries(t.Context(), client.AuditFilter{Rule: "cut", Limit: 1})
	require.NoError(t, err)
	entry := page.Entries[0]
	assert.Equal(t, []any{deleted.Version, "safety", "delete_rule", &northCap}, []any{entry.Version, entry.Token, entry.Action, entry.Rule})
	page, err = f.admin.ListAuditEntries(t.Context(), client.AuditFilter{Rule: "cut", Before: page.NextBefore})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	assert.Equal(t, "admin", page.Entries[0].Token)
	assert.Zero(t, page.NextBefore)
}

func TestStoreFailuresHaveDistinctStatuses(t *testing.T) {
	f := newFixture(t)
	f.putRule("cut", northCap)
	f.store.setFaults(storeFaults{overloaded: true})
	refused := f.send("utility", "PUT /v1/rules/r", strings.Replace(northCapJSON, "safety", "utility", 1))
	assert.Equal(t, http.StatusTooManyRequests, refused.decodeProblem(t).Status)
	assert.Equal(t, "1", refused.header.Get("Retry-After"))
	assert.Equal(t, http.StatusOK, f.send("safety", "DELETE /v1/rules/cut", "").status)

	f.store.setFaults(storeFaults{noQuorum: true})
	assert.Equal(t, http.StatusServiceUnavailable, f.send("safety", "PUT /v1/rules/r", northCapJSON).status)
	assert.Equal(t, http.StatusServiceUnavailable, f.send("safety", "GET /v1/rules/r", "").status)
	f.store.setFaults(storeFaults{lostReplyCount: 1})
	assert.Equal(t, http.StatusGatewayTimeout, f.send("safety", "PUT /v1/rules/r", northCapJSON).status)
}

func TestClientRetryAfterUnknownOutcomeAppliesOnce(t *testing.T) {
	f := newFixture(t)
	expected := f.store.getRevision() + 1
	f.store.setFaults(storeFaults{lostReplyCount: 2})
	f.admin.MaxAttempts = 3
	result, err := f.admin.PutRule(t.Context(), "cut", northCap, client.WriteOptions{IfVersion: new(uint64)})
	require.NoError(t, err)
	assert.Equal(t, expected, result.Version)
	assert.Equal(t, expected, f.store.getRevision())
}

// BenchmarkPutRule measures a handler, its middleware and the state machine, without sockets.
func BenchmarkPutRule(b *testing.B) {
	f := newFixture(b)
	s := newServer(nodetest.New(b, f.authority, pki.RoleAPI, "api-2"), f.store, nil)
	go s.gate.run(b.Context(), func() {})
	s.directory.update(f.store.buildDirectory())
	handler := s.newHandler()
	request := httptest.NewRequest(http.MethodPut, "/v1/rules/cut", strings.NewReader(northCapJSON))
	request.Header.Set("Authorization", "Bearer "+f.admin.Token)
	b.ReportAllocs()
	for b.Loop() {
		request.Body = io.NopCloser(strings.NewReader(northCapJSON))
		recorder := httptest.NewRecorder()
		if handler.ServeHTTP(recorder, request); recorder.Code != http.StatusOK {
			b.Fatal(recorder.Body)
		}
	}
}
