package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// scriptedServer answers the requests with the given statuses in turn.
type scriptedServer struct {
	statuses []int

	mutex           sync.Mutex
	idempotencyKeys []string
}

func (s *scriptedServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.Header().Set(client.OriginHeader, "api")
	w.WriteHeader(s.statuses[len(s.idempotencyKeys)])
	s.idempotencyKeys = append(s.idempotencyKeys, r.Header.Get("Idempotency-Key"))
	fmt.Fprint(w, `{"version": 7, "detail": "scripted"}`)
}

func newTestClient(t *testing.T, handler http.Handler) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &client.Client{BaseURL: server.URL, Token: "id.secret", MaxAttempts: 2}
}

func TestWriteRetriesWithOneKeyAndKeepsAnUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		statuses []int
		// expectedStatus is 0 for success.
		expectedStatus   int
		isOutcomeUnknown bool
	}{
		{[]int{504, 200}, 0, false},
		{[]int{429, 200}, 0, false},
		{[]int{422}, 422, false},
		{[]int{429, 503}, 503, false},
		{[]int{504, 503}, 504, true},
		{[]int{504, 401}, 401, true},
	} {
		t.Run(fmt.Sprint(test.statuses), func(t *testing.T) {
			server := &scriptedServer{statuses: test.statuses}
			_, err := newTestClient(t, server).DeleteRule(t.Context(), "cut", client.WriteOptions{})
			assert.Equal(t, test.expectedStatus == 0, err == nil, err)
			assert.Equal(t, test.expectedStatus != 0, client.HasStatus(err, test.expectedStatus), err)
			assert.Equal(t, test.isOutcomeUnknown, errors.Is(err, client.ErrOutcomeUnknown), err)
			require.Len(t, server.idempotencyKeys, len(test.statuses))
			assert.NotEmpty(t, server.idempotencyKeys[0])
			assert.Equal(t, server.idempotencyKeys[0], server.idempotencyKeys[len(test.statuses)-1])
		})
	}
}

func TestCreateTokenIsNotRetried(t *testing.T) {
	server := &scriptedServer{statuses: []int{504, 200}}
	_, err := newTestClient(t, server).CreateToken(t.Context(), client.TokenSpec{ID: "kiosk", Role: "viewer"})
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

func TestLongRetryAfterIsReturnedWithoutAWait(t *testing.T) {
	c := newTestClient(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "3600")
		http.Error(w, "<html>a proxy's page</html>", http.StatusTooManyRequests)
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := c.ListDepots(ctx)
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, time.Hour, problem.RetryAfter)
	assert.NoError(t, ctx.Err())
}
