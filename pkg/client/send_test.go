package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// respond marks a body with the detail "scripted" as an api node's own.
func respond(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if strings.Contains(body, "scripted") {
			w.Header().Set(client.OriginHeader, "api")
		}
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

// newFrozenHandler answers nothing, and sends the idempotency key of each write to keys.
func newFrozenHandler(keys chan<- string) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			keys <- r.Header.Get("Idempotency-Key")
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
}

func newFailoverClient(t *testing.T, first, second http.Handler) *client.Client {
	c := newTestClient(t, first)
	c.AlternateURLs, c.HedgeDelay, c.MaxAttempts = []string{newTestClient(t, second).BaseURL}, 10*time.Millisecond, 1
	return c
}

func TestRedirectIsFollowedOnlyWithTheSameRequest(t *testing.T) {
	for status, isFollowed := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		mux := http.NewServeMux()
		mux.Handle("/v1/", http.RedirectHandler("/moved", status))
		mux.Handle("/moved", respond(200, `{"version": 7}`))
		_, err := newTestClient(t, mux).PutRule(t.Context(), "cut", client.Rule{}, client.WriteOptions{})
		assert.Equal(t, isFollowed, err == nil, "status %d: %v", status, err)
		assert.NotErrorIs(t, err, client.ErrOutcomeUnknown)

		_, err = newTestClient(t, mux).PutRule(t.Context(), "cut", client.Rule{}, client.WriteOptions{DryRun: true})
		assert.ErrorContains(t, err, "/moved", "the redirect drops dry_run")
	}
}

func TestVersionComesFromAStrongOrWeakETagOnly(t *testing.T) {
	for entityTag, expected := range map[string]uint64{`"7"`: 7, `W/"7"`: 7, "": 0, `"7-gzip"`: 0} {
		_, version, err := newTestClient(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", entityTag)
			fmt.Fprint(w, "{}")
		})).GetTopology(t.Context())
		assert.Equal(t, expected, version)
		assert.Equal(t, expected == 0, err != nil, "ETag %q: %v", entityTag, err)
	}
}

func TestWriteThatNetHTTPReplaysHasAnUnknownOutcome(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, "{}")
			return
		}
		// The node dies after it has received the write on a reused connection.
		server.Listener.Close()
		panic(http.ErrAbortHandler)
	})
	server.Start()
	defer server.Close()
	c := &client.Client{BaseURL: server.URL, HTTPClient: server.Client(), MaxAttempts: 1}
	_, err := c.GetRule(t.Context(), "cut")
	require.NoError(t, err)
	_, err = c.DeleteRule(t.Context(), "cut", client.WriteOptions{})
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)

	_, err = c.DeleteRule(t.Context(), "cut", client.WriteOptions{})
	require.Error(t, err)
	assert.NotErrorIs(t, err, client.ErrOutcomeUnknown, "this one was never sent")
}

func TestResponseOfAProxyDoesNotResolveAWrite(t *testing.T) {
	for _, status := range []int{200, 408, 502, 503} {
		_, err := newTestClient(t, respond(status, "<html>")).DeleteRule(t.Context(), "cut", client.WriteOptions{})
		assert.ErrorIs(t, err, client.ErrOutcomeUnknown, "status %d", status)
	}
	_, err := newTestClient(t, respond(503, `{"detail": "upstream connection reset"}`)).DeleteRule(t.Context(), "cut", client.WriteOptions{})
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
	_, err = newTestClient(t, respond(404, "<html>")).GetRule(t.Context(), "cut")
	assert.False(t, client.HasStatus(err, http.StatusNotFound))
}

func TestWriteGetsPastAFrozenNodeWithTheSameKey(t *testing.T) {
	frozenKeys := make(chan string, 2)
	var writeCount atomic.Int32
	c := newFailoverClient(t, newFrozenHandler(frozenKeys), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if writeCount.Add(1) == 1 {
			assert.Equal(t, <-frozenKeys, r.Header.Get("Idempotency-Key"))
		}
		fmt.Fprint(w, `{"version": 7}`)
	}))
	for range 2 {
		result, err := c.DeleteRule(t.Context(), "cut", client.WriteOptions{})
		require.NoError(t, err)
		assert.EqualValues(t, 7, result.Version)
		// The second write would never end if it started with the frozen node.
		c.HedgeDelay = time.Hour
	}
}

func TestUnrepeatableWriteGoesToOneNodeThatAnswers(t *testing.T) {
	frozenKeys := make(chan string, 1)
	_, err := newFailoverClient(t, newFrozenHandler(frozenKeys), respond(200, `{"token": "kiosk.secret"}`)).CreateToken(t.Context(), client.TokenSpec{ID: "kiosk"})
	require.NoError(t, err)
	assert.Empty(t, frozenKeys)
}

func TestOutcomeCombinesAllNodes(t *testing.T) {
	for _, test := range []struct {
		firstStatus, secondStatus   int
		field                       string
		isSuccess, isOutcomeUnknown bool
	}{
		{503, 200, "", true, false},
		{200, 503, "", true, false},
		{503, 503, "", false, false},
		{504, 503, "", false, true},
		{504, 412, "If-Match", false, false},
		{504, 409, "Idempotency-Key", false, true},
	} {
		body := fmt.Sprintf(`{"detail": "scripted", "field": %q}`, test.field)
		c := newFailoverClient(t, respond(test.firstStatus, body), respond(test.secondStatus, body))
		c.HedgeDelay = time.Hour
		_, err := c.DeleteRule(t.Context(), "cut", client.WriteOptions{})
		assert.Equal(t, test.isSuccess, err == nil, "%+v: %v", test, err)
		assert.Equal(t, test.isOutcomeUnknown, errors.Is(err, client.ErrOutcomeUnknown), "%+v: %v", test, err)
	}
}

const scriptedProblem = `{"detail": "scripted"}`

func respondDegraded(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set(client.DegradedHeader, "true")
	fmt.Fprint(w, `{"api_node": "degraded"}`)
}

func TestDoubtfulAnswerIsUsedOnlyIfNoNodeHasABetterOne(t *testing.T) {
	t.Parallel()
	healthy, unauthorized := respond(200, `{"api_node": "healthy"}`), respond(401, scriptedProblem)
	for name, test := range map[string]struct {
		first, second http.HandlerFunc
		// expectedNode is empty for a 401.
		expectedNode string
	}{
		"401, healthy":      {unauthorized, healthy, "healthy"},
		"401, degraded":     {unauthorized, respondDegraded, "degraded"},
		"401, 401":          {unauthorized, unauthorized, ""},
		"401, frozen":       {unauthorized, newFrozenHandler(nil), ""},
		"degraded, healthy": {respondDegraded, healthy, "healthy"},
		"degraded, 503":     {respondDegraded, respond(503, scriptedProblem), "degraded"},
		"degraded, frozen":  {respondDegraded, newFrozenHandler(nil), "degraded"},
	} {
		c := newFailoverClient(t, test.first, test.second)
		c.HedgeDelay = time.Hour
		status, err := c.GetCluster(t.Context())
		if test.expectedNode == "" {
			assert.True(t, client.HasStatus(err, http.StatusUnauthorized), "%s: %v", name, err)
		} else if assert.NoError(t, err, name) {
			assert.Equal(t, test.expectedNode, status.APINode, name)
		}
	}
}

func TestWaitOutlastsANodeThatStops(t *testing.T) {
	t.Parallel()
	stopping := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.DegradedHeader, "true")
		respond(202, `{"version": 7, "status": "blocked"}`)(w, r)
	})
	waiting := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(2 * time.Second)
		fmt.Fprint(w, `{"version": 7, "status": "enforced"}`)
	})
	result, err := newFailoverClient(t, stopping, waiting).PutRule(t.Context(), "cut", client.Rule{}, client.WriteOptions{WaitTimeout: time.Minute})
	require.NoError(t, err)
	assert.Equal(t, client.RuleEnforced, result.Status)
}

// newFailingHandler passes the probe, and then responds with status.
func newFailingHandler(status int) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/v1/rules/", respond(404, scriptedProblem))
	mux.Handle("/", respond(status, scriptedProblem))
	return mux
}

func TestUnrepeatableWriteMovesOnOnlyIfNothingWasSaved(t *testing.T) {
	for status, isRepeated := range map[int]bool{429: true, 503: true, 504: false, 409: false} {
		c := newFailoverClient(t, newFailingHandler(status), respond(200, `{"token": "kiosk.secret"}`))
		c.HedgeDelay = time.Hour
		_, err := c.CreateToken(t.Context(), client.TokenSpec{ID: "kiosk"})
		assert.Equal(t, isRepeated, err == nil, "status %d: %v", status, err)
		assert.Equal(t, status == 504, errors.Is(err, client.ErrOutcomeUnknown), "status %d: %v", status, err)
	}
}

func TestBackupMovesOnAfterAFailure(t *testing.T) {
	c := newFailoverClient(t, newFailingHandler(500), respond(200, newBackupFile(4)))
	c.HedgeDelay = time.Hour
	var file bytes.Buffer
	require.NoError(t, c.DownloadBackup(t.Context(), &file))
	assert.Equal(t, newBackupFile(4), file.String())
}

func TestWriteFromAWrongClockIsRepeatedWithTheNodesTime(t *testing.T) {
	for clockOffset, expectedCount := range map[time.Duration]int{time.Hour: 2, -time.Hour: 2, 0: 1} {
		headers := make(chan http.Header, 4)
		_, err := newTestClient(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			headers <- r.Header
			if clockOffset != 0 {
				w.Header().Set("Date", time.Now().Add(clockOffset).UTC().Format(http.TimeFormat))
			} else {
				w.Header()["Date"] = nil
			}
			if len(headers) == 1 {
				respond(409, `{"detail": "scripted", "field": "Idempotency-Key"}`)(w, r)
			} else {
				respond(200, `{"version": 7}`)(w, r)
			}
		})).PutRule(t.Context(), "cap", client.Rule{}, client.WriteOptions{})

		require.Len(t, headers, expectedCount)
		if first := <-headers; expectedCount == 2 {
			second := <-headers
			assert.NoError(t, err)
			assert.Equal(t, first.Get("Idempotency-Key"), second.Get("Idempotency-Key"))
			unixMicros, err := strconv.ParseInt(second.Get("Ampgrant-Call-Time"), 10, 64)
			require.NoError(t, err)
			assert.WithinDuration(t, time.Now().Add(clockOffset), time.UnixMicro(unixMicros), time.Minute)
		}
	}
}
