package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func startServer(t *testing.T, handler http.HandlerFunc) string {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			handler(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func newTestGenerator(t *testing.T, config Config) *Generator {
	t.Helper()
	var err error
	config.Workload, err = workload.Generate(workload.Config{Name: workload.Peak, Scale: 0.02, ChangesPerSecond: 1000, Duration: 300 * time.Millisecond})
	require.NoError(t, err)
	config.Progress, config.ShardCount = log.New(io.Discard, "", 0), max(config.ShardCount, 1)
	config.Tokens = map[string]string{"admin": "admin", "safety": "safety"}
	generator, err := NewGenerator(config)
	require.NoError(t, err)
	return generator
}

func runGenerator(t *testing.T, generator *Generator) Statistics {
	t.Helper()
	sender := generator.Connect(t.Context())
	require.NoError(t, sender.Run(t.Context(), time.Now().Add(time.Second), nil))
	return generator.GetStatistics()
}

func countWrites(t *testing.T, generator *Generator) (counts map[rules.Tier]int64, total int64) {
	t.Helper()
	counts = make(map[rules.Tier]int64)
	for event, err := range generator.config.Workload.Events {
		require.NoError(t, err)
		if event.Put != nil {
			counts[event.Put.Tier]++
			total++
		}
	}
	return counts, total
}

func TestSafetyWritesPassBlockedRoutineWrites(t *testing.T) {
	var remainingSafetyCount atomic.Int64
	safetyDone := make(chan struct{})
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer safety" {
			<-safetyDone
			w.WriteHeader(http.StatusTooManyRequests)
		} else if remainingSafetyCount.Add(-1) == 0 {
			close(safetyDone)
		}
	})
	generator := newTestGenerator(t, Config{Target: Target{APIURLs: []string{url}}, ConnectionCount: 2})
	expected, total := countWrites(t, generator)
	remainingSafetyCount.Store(expected[rules.TierSafety])

	statistics := runGenerator(t, generator)
	assert.Equal(t, expected[rules.TierSafety], statistics.SavedChangeCount)
	assert.Equal(t, total-expected[rules.TierSafety], statistics.FailedWriteCount)
	expected[rules.TierSafety] = 0
	assert.Equal(t, expected, statistics.RejectedWriteCounts)
	assert.Greater(t, statistics.SendLagMs.Max, 100.0, "the wait for a free connection counts as lag")
}

func TestShardsSendEachWriteOnceAndRecordIt(t *testing.T) {
	var keys sync.Map
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if _, isRetry := keys.LoadOrStore(r.Header.Get("Idempotency-Key"), true); !isRetry {
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	})
	directory := t.TempDir()
	var sum Statistics
	var expectedCount int64
	for shardIndex := range 2 {
		writer, err := history.Create(directory, "load")
		require.NoError(t, err)
		generator := newTestGenerator(t, Config{Target: Target{APIURLs: []string{url}}, History: writer, ShardIndex: shardIndex, ShardCount: 2})
		_, expectedCount = countWrites(t, generator)
		statistics := runGenerator(t, generator)
		assert.Positive(t, statistics.SavedChangeCount)
		sum.Add(statistics)
		require.NoError(t, writer.Close())
	}
	assert.Equal(t, expectedCount, sum.SavedChangeCount)
	assert.Equal(t, expectedCount, sum.RetryCount)

	var markers []string
	var requestCount int64
	var startTimes []int64
	for _, event := range readEvents(t, directory) {
		if event.Marker.GetKind() == history.MarkerWriteStart {
			startTimes = append(startTimes, event.UnixNanos)
			continue
		}
		if event.Marker != nil {
			markers = append(markers, event.Marker.Kind)
			continue
		}
		requestCount++
		assert.Contains(t, startTimes, event.Request.ScheduledUnixNanos)
		assert.EqualValues(t, http.StatusOK, event.Request.StatusCode)
		assert.LessOrEqual(t, event.Request.SentUnixNanos, event.UnixNanos)
	}
	assert.Equal(t, expectedCount, requestCount)
	assert.Len(t, startTimes, int(expectedCount))
	assert.ElementsMatch(t, []string{history.MarkerMeasureStart, history.MarkerMeasureEnd}, markers)
}

func TestShardsShareTheRulesOfOneDepot(t *testing.T) {
	generator := newTestGenerator(t, Config{Target: Target{APIURLs: []string{startServer(t, nil)}}, ShardCount: 4})
	sender, ownCount := &Sender{generator: generator}, 0
	for index := range 400 {
		put := &workload.Event{Depot: "north", Put: &workload.RulePut{ID: fmt.Sprint("cap.north-", index)}}
		_, isPutOwn := sender.newAction(put)
		_, isDeleteOwn := sender.newAction(&workload.Event{Depot: "north", Delete: &workload.RuleDelete{ID: put.Put.ID}})
		require.Equal(t, isPutOwn, isDeleteOwn)
		if isPutOwn {
			ownCount++
		}
	}
	assert.InDelta(t, 100, ownCount, 25)
}

func readEvents(t *testing.T, directory string) []*historypb.Event {
	t.Helper()
	paths, err := history.ListFiles(directory)
	require.NoError(t, err)
	var events []*historypb.Event
	for _, path := range paths {
		reader, err := history.Open(path)
		require.NoError(t, err)
		for data, err := reader.Next(); !errors.Is(err, io.EOF); data, err = reader.Next() {
			event := &historypb.Event{}
			require.NoError(t, errors.Join(err, event.UnmarshalVT(data)))
			events = append(events, event)
		}
		require.NoError(t, reader.Close())
	}
	return events
}

func TestRefusalAfterUnknownOutcomeStaysUnknown(t *testing.T) {
	var attemptCount atomic.Int32
	endpoints, err := parseEndpoints([]string{startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		if attemptCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusTooManyRequests)
	})}, nil)
	require.NoError(t, err)
	request := &Request{Method: http.MethodPut, Path: "/v1/rules/a", IdempotencyKey: "key", Deadline: time.Now()}
	reply := sendOnce(t.Context(), endpoints, request)
	assert.Equal(t, 2, reply.AttemptCount)
	assert.Zero(t, reply.StatusCode)
	assert.Equal(t, http.StatusTooManyRequests, sendOnce(t.Context(), endpoints, request).StatusCode)
}

func TestRequestMovesToTheNextEndpoint(t *testing.T) {
	endpoints, err := parseEndpoints([]string{
		startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		startServer(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
		startServer(t, func(http.ResponseWriter, *http.Request) {}),
	}, nil)
	require.NoError(t, err)
	reply := sendOnce(t.Context(), endpoints, &Request{Method: http.MethodPut, Path: "/", Deadline: time.Now().Add(time.Minute)})
	assert.Equal(t, http.StatusOK, reply.StatusCode)
	assert.Equal(t, 3, reply.AttemptCount)
}

func TestPrepareNeverReplacesAnotherTopology(t *testing.T) {
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, http.MethodGet, r.Method)
		_, _ = io.Copy(w, strings.NewReader(`{"depots":[{"id":"north","chargers":[{"id":"north-1"}]}]}`))
	})
	generator := newTestGenerator(t, Config{Target: Target{APIURLs: []string{url}}})
	assert.ErrorContains(t, generator.Prepare(t.Context()), "1 depots differ from the workload's 8")
}

func TestSleepPreciselyNeverReturnsEarly(t *testing.T) {
	for _, duration := range []time.Duration{0, 100 * time.Microsecond, 5 * time.Millisecond} {
		deadline := time.Now().Add(duration)
		require.NoError(t, SleepPrecisely(t.Context(), deadline))
		assert.False(t, time.Now().Before(deadline))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	assert.ErrorIs(t, SleepPrecisely(ctx, time.Now().Add(time.Hour)), context.Canceled)
}

func TestConvergenceNeedsAResponsiveChargerAtItsTargetAndAConfirmedOwner(t *testing.T) {
	for expectedError, change := range map[string]func(*client.DepotStatus){
		"":                 func(*client.DepotStatus) {},
		"limit 6 A":        func(s *client.DepotStatus) { s.Chargers[0].LimitAmps = 6 },
		"responsive false": func(s *client.DepotStatus) { s.Chargers[0].Responsive = false },
		"no confirmation":  func(s *client.DepotStatus) { s.Condition = client.ConditionUnconfirmed },
	} {
		status := client.DepotStatus{Chargers: []client.ChargerStatus{{ID: "a", Connected: true, Responsive: true, TargetAmps: 16, LimitAmps: 16}}}
		change(&status)
		url := startServer(t, func(w http.ResponseWriter, _ *http.Request) { assert.NoError(t, json.NewEncoder(w).Encode(status)) })
		err := newTestGenerator(t, Config{Target: Target{APIURLs: []string{url}}}).WaitForConvergence(t.Context(), 0)
		if expectedError == "" {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, expectedError)
		}
	}
}

func TestApplyDelaysArePartOfTheSetup(t *testing.T) {
	var delayMs atomic.Int64
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		var batch sim.Batch
		if r.Method == http.MethodGet {
			assert.NoError(t, json.NewEncoder(w).Encode(sim.ChargerList{Chargers: []sim.ChargerView{{ID: "late"}}}))
		} else if assert.NoError(t, json.NewDecoder(r.Body).Decode(&batch)) {
			delayMs.Store(int64(*batch.Chargers[0].ApplyDelayMs))
		}
	})
	generator := newTestGenerator(t, Config{Target: Target{SimulatorURLs: []string{url}}})
	generator.config.Workload.Setup = []workload.Event{{Charger: &sim.BatchItem{ID: "late", ChargerPatch: sim.ChargerPatch{ApplyDelayMs: new(5000.0)}}}}
	require.NoError(t, generator.Prepare(t.Context()))
	assert.EqualValues(t, 5000, delayMs.Load())
	assert.Equal(t, 7*time.Second, generator.getSettleTime())
}

func TestCallTimeIsThatOfTheFirstAttempt(t *testing.T) {
	callTimes := make(chan string, 2)
	generator := newTestGenerator(t, Config{Target: Target{APIURLs: []string{startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if callTimes <- r.Header.Get("Ampgrant-Call-Time"); len(callTimes) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}}})
	request := generator.newRuleRequest(&workload.Event{Put: &workload.RulePut{ID: "a"}}, time.Now())
	time.Sleep(time.Millisecond)
	reply := sendOnce(t.Context(), generator.apiEndpoints, request)
	expected := strconv.FormatInt(reply.Sent.UnixMicro(), 10)
	assert.Equal(t, []string{expected, expected}, []string{<-callTimes, <-callTimes})
}
