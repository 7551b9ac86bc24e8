// Package client is a Go client for the ampgrant REST API. It also defines the
// API's JSON documents, which the server uses too.
//
// A request is retried after a connection error or a 429 or 5xx response.
// Every attempt of a write carries the same Idempotency-Key, so the write
// applies at most once. An error response is returned as a *Problem.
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
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// DefaultMaxAttempts is the default of Client.MaxAttempts.
const DefaultMaxAttempts = 4

const (
	initialRetryInterval = 200 * time.Millisecond
	maxProblemBytes      = 8 << 20
)

// Client calls one api node. It is safe for concurrent use. The context of a
// call limits its duration, retries included.
type Client struct {
	// BaseURL is, for example, "https://ampgrant.example:7400".
	BaseURL string
	// Token is the bearer token.
	Token string
	// HTTPClient is nil for http.DefaultClient.
	HTTPClient *http.Client
	// MaxAttempts is 0 for DefaultMaxAttempts, and 1 for no retries.
	MaxAttempts uint
}

// New returns a client with default settings.
func New(baseURL, token string) *Client {
	return &Client{BaseURL: baseURL, Token: token}
}

type request struct {
	method string
	path   string
	query  url.Values
	header http.Header
	body   any
	// singleAttempt is set for a request that is not safe to repeat.
	singleAttempt bool
}

func newGetRequest(path string, query url.Values) request {
	return request{method: http.MethodGet, path: path, query: query}
}

// fetchJSON sends r and decodes the response body.
func fetchJSON[T any](ctx context.Context, c *Client, r request) (*T, error) {
	result, _, err := fetchVersionedJSON[T](ctx, c, r)
	return result, err
}

// fetchVersionedJSON also returns the version in the ETag, or 0 if there is none.
func fetchVersionedJSON[T any](ctx context.Context, c *Client, r request) (*T, uint64, error) {
	response, err := c.send(ctx, r)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	result := new(T)
	data, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(data, result)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%s %s: read the response with status %d: %w", r.method, r.path, response.StatusCode, err)
	}
	version, _ := strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64)
	return result, version, nil
}

// send returns a 2xx response, whose body the caller closes, or an error.
func (c *Client) send(ctx context.Context, r request) (*http.Response, error) {
	var body []byte
	if r.body != nil {
		var err error
		if body, err = json.Marshal(r.body); err != nil {
			return nil, fmt.Errorf("%s %s: encode the request: %w", r.method, r.path, err)
		}
	}
	intervals := backoff.NewExponentialBackOff()
	intervals.InitialInterval = initialRetryInterval
	var unresolvedErr error // The error of a write attempt that may have been applied.
	for attempt := uint(1); ; attempt++ {
		response, err := c.sendOnce(ctx, r, body)
		if err == nil {
			return response, nil
		}
		if !isRetryable(err) {
			// The store checks the token before it recognizes a repeated write.
			if unresolvedErr != nil && HasStatus(err, http.StatusUnauthorized) {
				return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
			}
			return nil, err
		}
		if r.method != http.MethodGet && mayHaveApplied(err) {
			unresolvedErr = err
		}
		isLast := r.singleAttempt || attempt >= cmp.Or(c.MaxAttempts, DefaultMaxAttempts)
		if isLast || !sleepBeforeRetry(ctx, err, intervals.NextBackOff()) {
			// A later "not saved" does not resolve an earlier unknown outcome.
			if unresolvedErr != nil {
				return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, unresolvedErr)
			}
			return nil, err
		}
	}
}

func (c *Client) sendOnce(ctx context.Context, r request, body []byte) (*http.Response, error) {
	address := strings.TrimSuffix(c.BaseURL, "/") + r.path
	if len(r.query) > 0 {
		address += "?" + r.query.Encode()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if r.header != nil {
		httpRequest.Header = r.header.Clone()
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.Token)
	if body != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	response, err := cmp.Or(c.HTTPClient, http.DefaultClient).Do(httpRequest)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	return nil, readProblem(response)
}

// sleepBeforeRetry returns false if ctx ends first.
func sleepBeforeRetry(ctx context.Context, cause error, interval time.Duration) bool {
	if problem, ok := errors.AsType[*Problem](cause); ok {
		interval = max(interval, problem.RetryAfter)
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(interval):
		return true
	}
}

// newQuery returns the parameters whose value is not the zero value.
func newQuery(text map[string]string, numbers map[string]uint64) url.Values {
	query := url.Values{}
	for name, value := range text {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, value := range numbers {
		if value != 0 {
			query.Set(name, strconv.FormatUint(value, 10))
		}
	}
	return query
}
