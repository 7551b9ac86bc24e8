package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// handlerTransport serves requests without a socket, so that it runs on the clock of package synctest.
type handlerTransport http.HandlerFunc

func (handle handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if handle(recorder, request); request.Context().Err() != nil {
		return nil, request.Context().Err()
	}
	return recorder.Result(), nil
}

func newTestBulkWriter(handle http.HandlerFunc) *BulkWriter {
	return (&Client{BaseURL: "http://api", HTTPClient: &http.Client{Transport: handlerTransport(handle)}}).NewBulkWriter()
}

func TestBulkWriterMergesTheCallsThatOverlapARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeCounts := make(chan int, 10)
		writer := newTestBulkWriter(func(w http.ResponseWriter, request *http.Request) {
			var writes []BulkWrite
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&writes))
			writeCounts <- len(writes)
			time.Sleep(time.Second)
			var response BulkResponse
			for _, write := range writes {
				response.Results = append(response.Results, BulkResult{Version: *write.IfVersion})
			}
			assert.NoError(t, json.NewEncoder(w).Encode(response))
		})
		var calls sync.WaitGroup
		startTime := time.Now()
		for version := uint64(1); version <= 10; version++ {
			calls.Go(func() {
				if result, err := writer.DeleteRule(t.Context(), "a", WriteOptions{IfVersion: &version}); assert.NoError(t, err) {
					assert.Equal(t, version, result.Version)
				}
			})
		}
		calls.Wait()
		assert.Equal(t, []int{1, 9}, []int{<-writeCounts, <-writeCounts})
		assert.Equal(t, time.Second+maxBulkDelay, time.Since(startTime))
	})
}

func TestCanceledBulkCallIsUnknownOnlyOnceItIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		writer := newTestBulkWriter(func(_ http.ResponseWriter, request *http.Request) {
			requestCount++
			<-request.Context().Done()
		})
		var calls sync.WaitGroup
		for _, timeout := range []time.Duration{time.Second, maxBulkDelay / 2} {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := writer.DeleteRule(ctx, "a", WriteOptions{})
				assert.ErrorIs(t, err, context.DeadlineExceeded)
				assert.Equal(t, timeout == time.Second, errors.Is(err, ErrOutcomeUnknown))
			})
			synctest.Wait()
		}
		calls.Wait()
		assert.Equal(t, 1, requestCount)
	})
}

func TestBulkWriterTakesAProxysJSONForNoResult(t *testing.T) {
	for _, body := range []string{`{}`, `{"results": [{}]}`, `<html>`} {
		writer := newTestBulkWriter(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
		_, err := writer.DeleteRule(t.Context(), "a", WriteOptions{})
		assert.ErrorIs(t, err, ErrOutcomeUnknown, body)
	}
}

func TestBulkWriterSendsSingleWritesToANodeWithoutTheEndpoint(t *testing.T) {
	writer := newTestBulkWriter(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(w, `{"version": 7, "detail": "no such endpoint"}`)
	})
	result, err := writer.DeleteRule(t.Context(), "a", WriteOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 7, result.Version)
}

func TestBulkWriterSendsNoWriteAfterItsCallHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 300 * time.Millisecond
		var mutex sync.Mutex
		var savedIDs []string
		startTime := time.Now()
		writer := newTestBulkWriter(func(w http.ResponseWriter, request *http.Request) {
			if time.Since(startTime) < outageDuration {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			writes := []BulkWrite{{ID: path.Base(request.URL.Path)}}
			if request.Method == http.MethodPost {
				assert.NoError(t, json.NewDecoder(request.Body).Decode(&writes))
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, write := range writes {
				savedIDs = append(savedIDs, write.ID)
			}
			results := slices.Repeat([]BulkResult{{Version: 1}}, len(writes))
			assert.NoError(t, json.NewEncoder(w).Encode(map[string]any{"version": 1, "results": results}))
		})
		// The last two calls share a request.
		var calls sync.WaitGroup
		for _, id := range []string{"first", "expired", "waiting"} {
			calls.Go(func() {
				timeout := time.Minute
				if id == "expired" {
					timeout = outageDuration / 3
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := writer.DeleteRule(ctx, id, WriteOptions{})
				assert.Equal(t, id == "expired", err != nil, "%s: %v", id, err)
			})
			synctest.Wait()
		}
		calls.Wait()
		assert.ElementsMatch(t, []string{"first", "waiting"}, savedIDs)
	})
}

func TestBillingChangeIsNotRepeatedAfterALostReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		writer := newTestBulkWriter(func(w http.ResponseWriter, _ *http.Request) {
			requestCount++
			w.WriteHeader(http.StatusGatewayTimeout)
		})
		_, err := writer.client.ChangeBilling(t.Context(), BillingChange{Action: "retry", Charger: "van"})
		assert.ErrorIs(t, err, ErrOutcomeUnknown)
		assert.Equal(t, 1, requestCount)
	})
}
