package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// sendOnNewConnection sends the request as the first of its connection, or else after one that a loop adopts.
func (f *fixture) sendOnNewConnection(isAdopted bool, role, route, body string, headers ...string) rawResponse {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	defer connection.Close()
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	reader := bufio.NewReader(connection)
	exchange := func(role, route, body string, headers ...string) rawResponse {
		headers = append(headers, "Host: test", "Authorization: Bearer "+f.clients[role].Token, fmt.Sprintf("Content-Length: %d", len(body)))
		_, err := fmt.Fprintf(connection, "%s HTTP/1.1\r\n%s\r\n\r\n%s", route, strings.Join(headers, "\r\n"), body)
		require.NoError(f.t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(f.t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(f.t, err)
		_, err = http.ParseTime(response.Header.Get("Date"))
		require.NoError(f.t, err)
		response.Header.Del("Date")
		return rawResponse{response.StatusCode, response.Header, string(content)}
	}
	if isAdopted {
		exchange(token.RoleAdmin, "DELETE /v1/rules/absent", "")
	}
	return exchange(role, route, body, headers...)
}

func TestDirectWritesAnswerAndSaveAsTheOrdinaryHandlerDoes(t *testing.T) {
	const put, operatorJSON = "PUT /v1/rules/cut", `{"tier": "operator", "scope": {"depot": "north"}, "max_amps": 40.5, "reason": "<&>"}`
	ordinary, direct := newFixture(t), newFixture(t)
	for _, test := range []struct {
		role, route, body, header string
		isDirect                  bool
		faults                    storeFaults
	}{
		{role: "safety", route: put, body: northCapJSON, header: "If-None-Match: *", isDirect: true},
		{role: "safety", route: put, body: northCapJSON, header: "If-None-Match: *", isDirect: true},
		{role: "safety", route: put, body: northCapJSON, header: `If-Match: "1", 2`, isDirect: true},
		{role: "safety", route: put, body: strings.Replace(northCapJSON, "max_amps", "max_watts", 1), header: "Accept: text/html", isDirect: true},
		{role: "safety", route: put, body: northCapJSON, header: "Idempotency-Key: a", isDirect: true},
		{role: "safety", route: "DELETE /v1/rules/cut", header: "Idempotency-Key: a", isDirect: true},
		{role: "safety", route: put, body: northCapJSON, header: "Ampgrant-Call-Time: 1", isDirect: true},
		{role: "safety", route: put, body: northCapJSON, header: "Ampgrant-Schema: 1", isDirect: true},
		{role: "operator", route: put, body: operatorJSON, isDirect: true},
		{role: "operator", route: put + ":2", body: operatorJSON, isDirect: true},
		{role: "operator", route: put + ":2", body: operatorJSON, isDirect: true, faults: storeFaults{overloaded: true}},
		{role: "operator", route: put + ":2", body: operatorJSON, isDirect: true, faults: storeFaults{noQuorum: true}},
		{role: "admin", route: "DELETE /v1/rules/cut:2", header: `If-Match: "1"`, isDirect: true},
		{role: "admin", route: "DELETE /v1/rules/cut:2", isDirect: true},
		{role: "admin", route: put, body: strings.Replace(northCapJSON, "north", "nowhere", 1), isDirect: true},
		{role: "operator", route: put + "-wide", body: `{"tier": "operator", "scope": {"fleet": true}, "max_amps": 40}`},
		{role: "viewer", route: put, body: northCapJSON},
		{role: "meter", route: put, body: northCapJSON},
		{role: "safety", route: put, body: `{"tier": "safety"}`},
		{role: "safety", route: put},
		{role: "safety", route: put + "?dry_run", body: northCapJSON},
		{role: "safety", route: put + "/status", body: northCapJSON},
		{role: "safety", route: put + "%3A3", body: northCapJSON},
		{role: "safety", route: "PUT /v1/rules/..", body: northCapJSON},
		{role: "safety", route: "DELETE /v1/rules/"},
		{role: "safety", route: put, body: northCapJSON, header: "Idempotency-Key: "},
		{role: "safety", route: put, body: northCapJSON, header: "Idempotency-Key: b\r\nIdempotency-Key: c"},
		{role: "safety", route: put, body: northCapJSON, header: "Idempotency-Key: " + strings.Repeat("k", maxIdempotencyKeyLength), isDirect: true},
		{role: "safety", route: put, body: northCapJSON, header: "Idempotency-Key: " + strings.Repeat("k", maxIdempotencyKeyLength+1)},
		{role: "safety", route: put, body: northCapJSON, header: "Ampgrant-Call-Time: -1"},
		{role: "safety", route: put, body: northCapJSON, header: "Ampgrant-Schema: 0"},
		{role: "safety", route: put, body: northCapJSON, header: "If-Match: ,"},
		{role: "safety", route: put, body: northCapJSON, header: "If-Match: x"},
		{role: "safety", route: put, body: northCapJSON, header: "If-Unmodified-Since: Sun, 06 Nov 1994 08:49:37 GMT"},
	} {
		var responses, savedRules []rawResponse
		previousCount := direct.store.directWriteCount.Load()
		for _, f := range []*fixture{ordinary, direct} {
			f.store.setFaults(test.faults)
			responses = append(responses, f.sendOnNewConnection(f == direct, test.role, test.route, test.body, strings.FieldsFunc(test.header, func(r rune) bool { return r == '\r' || r == '\n' })...))
			f.store.setFaults(storeFaults{})
			savedRules = append(savedRules, f.sendOnNewConnection(false, token.RoleAdmin, "GET /v1/rules", ""))
		}
		assert.Equal(t, responses[0], responses[1], test)
		assert.Equal(t, savedRules[0], savedRules[1], test)
		assert.Equal(t, test.isDirect, direct.store.directWriteCount.Load() > previousCount, test)
	}
	assert.Zero(t, ordinary.store.directWriteCount.Load())
}

func TestDirectWritesBindEachHeaderParameter(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[putRuleInput]()) {
		assert.Empty(t, field.Tag.Get("default"), "a direct write leaves %s at zero", field.Name)
		var input putRuleInput
		if name := field.Tag.Get("header"); name != "" && input.bindHeader(name, "1") {
			assert.False(t, reflect.ValueOf(input).FieldByIndex(field.Index).IsZero(), "the header %s is ignored", name)
		}
	}
}

func TestUnknownTokenGetsNoDirectWrite(t *testing.T) {
	f := newFixture(t)
	bearer, _ := token.Generate(token.RoleSafety, token.RoleSafety)
	f.clients[token.RoleSafety].Token = bearer
	assert.Equal(t, http.StatusUnauthorized, f.sendOnNewConnection(true, token.RoleSafety, "PUT /v1/rules/cut", northCapJSON).status)
	assert.Zero(t, f.store.directWriteCount.Load())
}

// startCountingStore counts the started writes and never answers them.
type startCountingStore struct {
	storeClient
	startedCounts map[wire.Priority]int
	operatorToken string
}

func (s startCountingStore) StartWrite(write *wire.Write, _ func(*wire.WriteResult, error)) (func(), error) {
	s.startedCounts[write.Priority]++
	return func() {}, nil
}

func newTestDirectWriter(t testing.TB) (writer *directWriter, store startCountingStore, newRequest func() *http.Request) {
	f := newFixture(t)
	store = startCountingStore{f.store, map[wire.Priority]int{}, f.clients[token.RoleOperator].Token}
	s := newServer(nodetest.New(t, f.authority, pki.RoleAPI, "api-2"), store, nil)
	s.directory.update(f.store.buildDirectory())
	s.pauses.lastTick.Store(int64(time.Hour))
	return s.newDirectWriter(false), store, func() *http.Request {
		request := httptest.NewRequest(http.MethodPut, "/v1/rules/cut", nil)
		request.Header.Set("Authorization", "Bearer "+f.admin.Token)
		return request
	}
}

type sentRecorder struct {
	*httptest.ResponseRecorder
	sent chan struct{}
}

func (r sentRecorder) Send() { close(r.sent) }

func (sentRecorder) MeasureWaits() (httploop.Waits, error) { return httploop.Waits{}, nil }

func TestLoopRefusesAnOperatorsWriteUnderALimitWithoutDecodingIt(t *testing.T) {
	writer, store, newRequest := newTestDirectWriter(t)
	writer.shedder.limiter.operatorLimit.usedAt = time.Now().Add(time.Hour)
	request, refusal := newRequest(), sentRecorder{httptest.NewRecorder(), make(chan struct{})}
	request.Header.Set("Authorization", "Bearer "+store.operatorToken)
	writer.StartRequest(request, []byte("{"), refusal)
	writer.StartRequest(newRequest(), []byte(northCapJSON), nil)
	writer.EndBatch()
	<-refusal.sent
	assert.Equal(t, http.StatusTooManyRequests, refusal.Code)
	assert.Equal(t, "1", refusal.Header().Get("Retry-After"))
	assert.Contains(t, refusal.Body.String(), `"detail":"the cluster is overloaded`)
	assert.Equal(t, map[wire.Priority]int{wire.Priority_PRIORITY_SAFETY: 1}, store.startedCounts)
}

func TestLoopShedsABacklogOfRoutineWritesOnly(t *testing.T) {
	writer, store, newRequest := newTestDirectWriter(t)
	for range httploop.MaxBatchSize {
		writer.countWrite(wire.Priority_PRIORITY_OPERATOR)
	}
	operatorJSON := []byte(strings.Replace(northCapJSON, "safety", "operator", 1))
	refusal := sentRecorder{httptest.NewRecorder(), make(chan struct{})}
	writer.StartRequest(newRequest(), operatorJSON, refusal)()
	<-refusal.sent
	assert.Equal(t, http.StatusTooManyRequests, refusal.Code)
	writer.StartRequest(newRequest(), []byte(northCapJSON), nil)
	assert.Equal(t, map[wire.Priority]int{wire.Priority_PRIORITY_SAFETY: 1}, store.startedCounts)

	writer.EndBatch()
	writer.StartRequest(newRequest(), operatorJSON, nil)
	assert.Equal(t, 1, store.startedCounts[wire.Priority_PRIORITY_OPERATOR])
}

func TestNoDirectWriteFollowsAPause(t *testing.T) {
	writer, store, newRequest := newTestDirectWriter(t)
	writer.pauses.lastTick.Store(-2 * int64(minPause))
	assert.Nil(t, writer.StartRequest(newRequest(), []byte(northCapJSON), nil))
	assert.Empty(t, store.startedCounts)
}
