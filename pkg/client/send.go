package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// DegradedHeader marks the response of an api node that did not reach the store or a
// controller, or that ended a wait because it is stopping. Another node may know more.
const DegradedHeader = "Ampgrant-Degraded"

// OriginHeader marks a response as an api node's own. A proxy's 408 or 503 may follow a saved write.
const OriginHeader = "Ampgrant-Origin"

const (
	// maxRetryAfter is the longest Retry-After that a call waits for. A write must not be saved an hour late.
	maxRetryAfter        = 10 * time.Second
	initialRetryInterval = 200 * time.Millisecond
	maxRedirectCount     = 10
	// hedgeBytesPerSecond extends the hedge delay of a large write, which is slow on
	// any node and would otherwise be sent to all of them.
	hedgeBytesPerSecond = 1 << 20
	// maxUnprobedBytes is the largest body whose delay is not worth a probe.
	maxUnprobedBytes = 64 << 10
	// probePath is a cheap read that only a node with a store leader can answer. /healthz also
	// passes on a node that is cut off, and so does /readyz for the first 2 s.
	probePath = "/v1/rules/ampgrant-probe"
	// betterAnswerTimeout is how long the other nodes get once one has given a doubtful answer.
	betterAnswerTimeout = time.Second
)

// call is one request with all its attempts on all nodes.
type call struct {
	client *Client
	request
	encodedBody []byte

	mutex sync.Mutex
	// successCount counts the 2xx responses of all nodes.
	successCount atomic.Int32
}

// nodeResult is the end of the attempts on one node.
type nodeResult struct {
	nodeIndex int
	response  *http.Response
	err       error
}

// isAnswer is false for a failure after which another attempt may succeed.
func (r nodeResult) isAnswer() bool {
	return r.err == nil || isRefusal(r.err)
}

// isDoubtful reports whether the answer may be due to this node's view alone. A node checks
// tokens against its own copy of them.
func (r nodeResult) isDoubtful() bool {
	return HasStatus(r.err, http.StatusUnauthorized) || r.err == nil && r.response.Header.Get(DegradedHeader) != ""
}

// send returns a 2xx response, whose body the caller closes, or an error.
func (c *Client) send(ctx context.Context, r request) (*http.Response, error) {
	call := &call{client: c, request: r}
	if r.body != nil {
		var err error
		if call.encodedBody, err = json.Marshal(r.body); err != nil {
			return nil, fmt.Errorf("%s %s: encode the request: %w", r.method, r.path, err)
		}
	}
	response, err := call.run(ctx)
	if r.correctCallTime(err) {
		response, err = call.run(ctx)
	}
	return response, addUnknownOutcome(err, call.unresolvedErr)
}

// addUnknownOutcome returns the error of a call whose last attempt has ended with err.
func addUnknownOutcome(err, unresolvedErr error) error {
	switch {
	case err == nil || unresolvedErr == nil || isRefusalByStore(err):
		return err
	case isRetryable(err):
		// A later "not saved" does not resolve an earlier unknown outcome.
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, unresolvedErr)
	default:
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
}

func (c *call) run(ctx context.Context) (*http.Response, error) {
	if len(c.client.AlternateURLs) == 0 {
		return c.sendToNode(ctx, 0, func() {})
	}
	if c.singleAttempt || c.isStream {
		return c.sendToOneNodeAtATime(ctx)
	}
	if len(c.encodedBody) > maxUnprobedBytes {
		if err := c.client.probeNodes(ctx); err != nil {
			return nil, err
		}
	}
	return c.sendHedged(ctx)
}

// sendToOneNodeAtATime is for a write that must not be repeated, and for a download. It
// goes on to the next node only after a failure that has certainly changed nothing.
func (c *call) sendToOneNodeAtATime(ctx context.Context) (*http.Response, error) {
	nodeCount := uint(1 + len(c.client.AlternateURLs))
	maxAttempts := nodeCount * c.getMaxAttempts()
	c.singleAttempt = true
	for attempt := uint(1); ; attempt++ {
		if err := c.client.probeNodes(ctx); err != nil {
			return nil, err
		}
		nodeIndex := c.client.getPreferredIndex()
		response, err := c.sendToNode(ctx, nodeIndex, func() {})
		if err == nil || isRefusal(err) || c.unresolvedErr != nil || attempt == maxAttempts {
			return response, err
		}
		if attempt%nodeCount == 0 && !sleepBeforeRetry(ctx, err, initialRetryInterval) {
			return nil, err
		}
		atomic.StoreInt32(&c.client.preferredIndex, int32(nodeIndex+1))
	}
}

// getMaxAttempts returns the limit for each node.
func (c *call) getMaxAttempts() uint {
	if c.singleAttempt {
		return 1
	}
	return cmp.Or(c.client.MaxAttempts, DefaultMaxAttempts)
}

// probeNodes makes a node that reaches the store the preferred one.
func (c *Client) probeNodes(ctx context.Context) error {
	probe := &call{client: c, request: request{method: http.MethodGet, path: probePath, singleAttempt: true}}
	response, err := probe.sendHedged(ctx)
	if err == nil {
		return response.Body.Close()
	}
	// The usual answer is 404. After any other, the request itself reports what is wrong.
	if _, isAnswered := errors.AsType[*Problem](err); isAnswered {
		return nil
	}
	return err
}

// sendHedged starts with the preferred node, and adds the next one whenever an
// attempt fails or the hedge delay passes. Earlier attempts continue, because their
// node may only be slow. The answer that wins ends all other attempts.
func (c *call) sendHedged(ctx context.Context) (*http.Response, error) {
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	nodeCount, firstIndex := 1+len(c.client.AlternateURLs), c.client.getPreferredIndex()
	delay := cmp.Or(c.client.HedgeDelay, DefaultHedgeDelay) + time.Duration(len(c.encodedBody))*time.Second/hedgeBytesPerSecond
	results := make(chan nodeResult, nodeCount)
	senders.Go(func() {
		for offset := range nodeCount {
			nodeIndex, failed := (firstIndex+offset)%nodeCount, make(chan struct{})
			senders.Go(func() {
				startNext := sync.OnceFunc(func() { close(failed) })
				//nolint:bodyclose // The body is in memory, and the caller closes the one that wins.
				response, err := c.sendToNode(ctx, nodeIndex, startNext)
				result := nodeResult{nodeIndex, response, err}
				if result.isDoubtful() {
					startNext()
				}
				results <- result
			})
			select {
			case <-failed:
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
	})
	return c.selectAnswer(results, nodeCount)
}

// selectAnswer returns the first answer that is not doubtful, or else one that is.
func (c *call) selectAnswer(results <-chan nodeResult, nodeCount int) (*http.Response, error) {
	var errs []error
	var doubtful *nodeResult
	var timeout <-chan time.Time
	startTime := time.Now()
	for range nodeCount {
		select {
		case <-timeout:
			return doubtful.response, doubtful.err
		case result := <-results:
			switch {
			case !result.isAnswer():
				errs = append(errs, result.err)
			case !result.isDoubtful():
				atomic.StoreInt32(&c.client.preferredIndex, int32(result.nodeIndex))
				return result.response, result.err
			case doubtful == nil:
				doubtful, timeout = &result, time.After(c.getBetterAnswerTimeout(result, startTime))
			case doubtful.err != nil:
				doubtful = &result // A degraded answer is better than a 401.
			}
		}
	}
	if doubtful != nil {
		return doubtful.response, doubtful.err
	}
	return nil, errors.Join(errs...)
}

// getBetterAnswerTimeout lets the other nodes finish a wait that one has ended early.
func (c *call) getBetterAnswerTimeout(doubtful nodeResult, startTime time.Time) time.Duration {
	if doubtful.err != nil || doubtful.response.StatusCode != http.StatusAccepted {
		return betterAnswerTimeout
	}
	waitTimeout, _ := time.ParseDuration(c.query.Get("timeout")) // newWaitQuery has formatted it.
	return betterAnswerTimeout + max(waitTimeout-time.Since(startTime), 0)
}

// sendToNode makes the attempts on one node, and calls onFailure after each that
// is no answer.
func (c *call) sendToNode(ctx context.Context, nodeIndex int, onFailure func()) (*http.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	intervals := backoff.NewExponentialBackOff()
	intervals.InitialInterval = initialRetryInterval
	for attempt := uint(1); ; attempt++ {
		var trace transmissionTrace
		response, err := c.sendOnce(httptrace.WithClientTrace(ctx, trace.newHooks()), c.client.getURL(nodeIndex))
		if err == nil {
			c.successCount.Add(1)
			return response, nil
		}
		if c.isWrite() && trace.mayHaveApplied(err) {
			c.mutex.Lock()
			c.unresolvedErr = cmp.Or(c.unresolvedErr, err)
			c.mutex.Unlock()
		}
		if isRefusal(err) {
			return nil, err
		}
		onFailure()
		isLast := !isRetryable(err) || attempt >= c.getMaxAttempts()
		if isLast || !sleepBeforeRetry(ctx, err, intervals.NextBackOff()) {
			return nil, err
		}
	}
}

func (c *call) sendOnce(ctx context.Context, baseURL string) (*http.Response, error) {
	address := strings.TrimSuffix(baseURL, "/") + c.path
	if len(c.query) > 0 {
		address += "?" + c.query.Encode()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, c.method, address, bytes.NewReader(c.encodedBody))
	if err != nil {
		return nil, err
	}
	if c.header != nil {
		httpRequest.Header = c.header.Clone()
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.client.Token)
	if c.encodedBody != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	var response *http.Response
	if httpClient := restrictRedirects(cmp.Or(c.client.HTTPClient, getDefaultHTTPClient())); c.isStream {
		response, err = openStream(httpClient, httpRequest, c.minReadTimeout)
	} else {
		response, err = httpClient.Do(httpRequest)
	}
	if err != nil {
		return nil, err
	}
	isSuccess := response.StatusCode < http.StatusMultipleChoices
	if isSuccess && c.isStream {
		return response, nil
	}
	defer response.Body.Close()
	if !isSuccess {
		return nil, readProblem(response)
	}
	// The attempt includes the body, because a node can fail in the middle of it.
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("%s %s: read the response: %w", c.method, address, err)
	}
	response.Body = io.NopCloser(bytes.NewReader(content))
	return response, nil
}

// restrictRedirects returns a copy of original that follows a redirect only if it
// keeps the method and the host, and does not leave HTTPS. net/http follows a 301
// to a PUT with a GET, whose 200 would pass for a saved write.
func restrictRedirects(original *http.Client) *http.Client {
	restricted := *original
	restricted.CheckRedirect = func(next *http.Request, earlier []*http.Request) error {
		first := earlier[0]
		isSameRequest := next.Method == first.Method && next.URL.Hostname() == first.URL.Hostname()
		isDowngrade := earlier[len(earlier)-1].URL.Scheme == "https" && next.URL.Scheme != "https"
		// A lost query would turn a dry run into a write.
		if !isSameRequest || next.URL.RawQuery != first.URL.RawQuery || isDowngrade || len(earlier) >= maxRedirectCount {
			return http.ErrUseLastResponse
		}
		if original.CheckRedirect != nil {
			return original.CheckRedirect(next, earlier)
		}
		return nil
	}
	return &restricted
}

// transmissionTrace counts how often one attempt was sent. When a reused connection
// breaks, net/http repeats a request that has an Idempotency-Key, and reports only
// how the last transmission ended.
type transmissionTrace struct {
	// isSupported stays false with a RoundTripper that calls no hooks.
	isSupported                    atomic.Bool
	connectionCount, responseCount atomic.Int32
}

func (t *transmissionTrace) newHooks() *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		GetConn:              func(string) { t.isSupported.Store(true) },
		GotConn:              func(httptrace.GotConnInfo) { t.connectionCount.Add(1) },
		GotFirstResponseByte: func() { t.responseCount.Add(1) },
	}
}

// mayHaveApplied reports whether a write whose attempt ended with err may have been applied.
func (t *transmissionTrace) mayHaveApplied(err error) bool {
	problem, isAnswered := errors.AsType[*Problem](err)
	if !isAnswered {
		return !t.isSupported.Load() || t.connectionCount.Load() > 0
	}
	return t.connectionCount.Load() > t.responseCount.Load() || !problem.isNotSaved()
}

// sleepBeforeRetry returns false if ctx ends first, or if cause asks for too long a wait.
func sleepBeforeRetry(ctx context.Context, cause error, interval time.Duration) bool {
	if problem, ok := errors.AsType[*Problem](cause); ok {
		if problem.RetryAfter > maxRetryAfter {
			return false
		}
		interval = max(interval, problem.RetryAfter)
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(interval):
		return true
	}
}
