package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// The limits of one request to POST /v1/rules:bulk.
const (
	MaxBulkWriteCount = 500
	MaxBulkBytes      = 64 << 10
)

// maxBulkDelay is the longest that a write waits for the answer to an earlier request.
const maxBulkDelay = 5 * time.Millisecond

// BulkWrite is one of the independent writes of a bulk request. It has either Rule or Delete.
type BulkWrite struct {
	ID     string `json:"id"`
	Rule   *Rule  `json:"rule,omitempty"`
	Delete bool   `json:"delete,omitempty"`
	// IfVersion is as in WriteOptions.
	IfVersion *uint64 `json:"if_version,omitempty"`
	// IdempotencyKey and CallTime are the headers Idempotency-Key and Ampgrant-Call-Time of a single write.
	IdempotencyKey string `json:"idempotency_key,omitempty" minLength:"1"`
	CallTime       uint64 `json:"call_time,omitempty"`
}

// BulkResult has what the single write would have returned: Version and Notices, or Problem.
type BulkResult struct {
	Version uint64   `json:"version,omitempty"`
	Notices []string `json:"notices,omitempty"`
	Problem *Problem `json:"problem,omitempty"`
}

// BulkResponse has a result for each write, in their order.
type BulkResponse struct {
	Results []BulkResult `json:"results"`
}

// BulkWriter merges concurrent writes of rules into bulk requests, which cost both ends a fraction of
// single requests. Each call keeps its own result, idempotency key, retries and errors.
//
// A write is sent at once if no request is in progress, and otherwise waits for up to 5 ms. A safety rule, a fleet or label
// rule, a dry run and a wait are sent by themselves, so that they neither wait for others nor delay them.
type BulkWriter struct {
	client *Client

	mutex       sync.Mutex
	queue       []*bulkCall
	queuedBytes int
	// timer runs while queue is not empty.
	timer        *time.Timer
	requestCount int
}

// bulkCall is one call of a BulkWriter.
type bulkCall struct {
	encoded json.RawMessage
	// cancelRequest is set once the write has left the queue.
	cancelRequest func()
	done          chan struct{}
	// These are valid once done is closed. mayHaveApplied says whether a failure leaves the outcome unknown.
	result                            BulkResult
	err                               error
	mayHaveApplied, isRequestCanceled bool
}

// NewBulkWriter returns a writer that is safe for concurrent use, and needs no closing.
func (c *Client) NewBulkWriter() *BulkWriter {
	return &BulkWriter{client: c}
}

// PutRule is like Client.PutRule.
func (w *BulkWriter) PutRule(ctx context.Context, id string, rule Rule, options WriteOptions) (*WriteResult, error) {
	if rule.Tier == TierSafety || rule.Scope.Fleet || len(rule.Scope.Labels) > 0 {
		return w.client.PutRule(ctx, id, rule, options)
	}
	return w.write(ctx, BulkWrite{ID: id, Rule: &rule}, options, newWriteRequest(http.MethodPut, getRulePath(id), rule, options))
}

// DeleteRule is like Client.DeleteRule.
func (w *BulkWriter) DeleteRule(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return w.write(ctx, BulkWrite{ID: id, Delete: true}, options, newWriteRequest(http.MethodDelete, getRulePath(id), nil, options))
}

// write sends single, which has the same key and call time, if the bulk request leaves a retry or a correction to do.
func (w *BulkWriter) write(ctx context.Context, write BulkWrite, options WriteOptions, single request) (*WriteResult, error) {
	write.IfVersion, write.IdempotencyKey = options.IfVersion, single.header.Get("Idempotency-Key")
	write.CallTime, _ = strconv.ParseUint(single.header.Get(callTimeHeader), 10, 64) // newWriteRequest has formatted it.
	encoded, err := json.Marshal(&write)
	if err != nil || len(single.query) > 0 || len(encoded) > MaxBulkBytes/2 || ctx.Err() != nil {
		return fetchJSON[WriteResult](ctx, w.client, single)
	}
	call := &bulkCall{encoded: encoded, done: make(chan struct{})}
	w.enqueue(call)
	select {
	case <-call.done:
	case <-ctx.Done():
		if !w.abandon(call) {
			return nil, ctx.Err()
		}
		if <-call.done; call.err != nil {
			return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
		}
	}
	if call.err == nil {
		return &WriteResult{Version: call.result.Version, Notices: call.result.Notices}, nil
	}
	if call.mayHaveApplied {
		single.unresolvedErr = call.err
	}
	// The bulk request has made its own attempts, unless the node is of a release without that endpoint, or another call has canceled it.
	isUnsupported := call.result.Problem == nil && HasStatus(call.err, http.StatusNotFound)
	isRepeatable := call.result.Problem != nil && (call.result.Problem.Field == "Idempotency-Key" ||
		isRetryable(call.err) && w.client.MaxAttempts != 1 && sleepBeforeRetry(ctx, call.err, initialRetryInterval))
	if isUnsupported || isRepeatable || call.isRequestCanceled {
		return fetchJSON[WriteResult](ctx, w.client, single)
	}
	if call.result.Problem == nil && call.mayHaveApplied {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, call.err)
	}
	return nil, addUnknownOutcome(call.err, single.unresolvedErr)
}

func (w *BulkWriter) enqueue(call *bulkCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A comma or a bracket precedes each write, and a bracket ends the list.
	sizeBytes := len(call.encoded) + 1
	if len(w.queue) == MaxBulkWriteCount || w.queuedBytes+sizeBytes >= MaxBulkBytes {
		w.sendQueueLocked()
	}
	w.queue, w.queuedBytes = append(w.queue, call), w.queuedBytes+sizeBytes
	if w.requestCount == 0 {
		w.sendQueueLocked()
	} else if w.timer == nil {
		w.timer = time.AfterFunc(maxBulkDelay, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.sendQueueLocked()
		})
	}
}

// abandon cancels the whole request of a call that was sent. A further attempt with its write could undo the caller's next one.
func (w *BulkWriter) abandon(call *bulkCall) (isSent bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if call.cancelRequest != nil {
		call.cancelRequest()
		return true
	}
	w.queue = slices.DeleteFunc(w.queue, func(queued *bulkCall) bool { return queued == call })
	return false
}

func (w *BulkWriter) sendQueueLocked() {
	if w.timer != nil {
		w.timer.Stop()
	}
	calls := w.queue
	if w.queue, w.queuedBytes, w.timer = nil, 0, nil; len(calls) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	for _, call := range calls {
		call.cancelRequest = cancel
	}
	w.requestCount++
	go func() {
		defer cancel()
		w.client.sendBulk(ctx, calls)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.requestCount--; w.requestCount == 0 {
			w.sendQueueLocked()
		}
	}()
}

// sendBulk finishes each of calls.
func (c *Client) sendBulk(ctx context.Context, calls []*bulkCall) {
	bulk := &call{client: c, request: request{method: http.MethodPost, path: "/v1/rules:bulk", header: http.Header{SchemaHeader: {strconv.Itoa(Schema)}}}}
	for _, each := range calls {
		bulk.encodedBody = append(append(bulk.encodedBody, ','), each.encoded...)
	}
	bulk.encodedBody = append(bulk.encodedBody, ']')
	bulk.encodedBody[0] = '['
	results, err := bulk.fetchBulkResults(ctx, len(calls))
	// Of several successful transmissions, only one response is read.
	mayHaveApplied := bulk.unresolvedErr != nil || bulk.successCount.Load() > 1 || err != nil && bulk.successCount.Load() > 0
	for index, each := range calls {
		each.isRequestCanceled = err != nil && ctx.Err() != nil
		if each.err, each.mayHaveApplied = err, mayHaveApplied; err == nil {
			each.result = results[index]
		}
		if problem := each.result.Problem; problem != nil {
			if problem.hasOriginHeader = true; isRetryable(problem) {
				problem.RetryAfter = time.Second
			}
			each.err, each.mayHaveApplied = problem, mayHaveApplied || !problem.isNotSaved()
		}
		close(each.done)
	}
}

func (c *call) fetchBulkResults(ctx context.Context, writeCount int) ([]BulkResult, error) {
	response, err := c.run(ctx)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var decoded BulkResponse
	if err := json.NewDecoder(response.Body).Decode(&decoded); err != nil {
		return nil, fmt.Errorf("%s %s: read the response with status %d: %w", c.method, c.path, response.StatusCode, err)
	}
	isEmpty := func(result BulkResult) bool { return result.Version == 0 && result.Problem == nil }
	if len(decoded.Results) != writeCount || slices.ContainsFunc(decoded.Results, isEmpty) {
		return nil, errors.New(c.method + " " + c.path + ": the response does not have a result for each write")
	}
	return decoded.Results, nil
}
