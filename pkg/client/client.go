// Package client is a Go client for the ampgrant REST API. It also defines the
// API's JSON documents, which the server uses too.
//
// A request is retried after a connection error or a 429 or 5xx response. With
// several api nodes it is also sent to the next one if it fails or stays unanswered.
// Every attempt of a write carries the same Idempotency-Key, so the write applies
// at most once. An error response is returned as a *Problem.
package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// The defaults of a Client.
const (
	DefaultMaxAttempts = 4
	// DefaultHedgeDelay leaves most of the 1 s in which a safety cut should hold.
	DefaultHedgeDelay = 200 * time.Millisecond
)

// Client calls the api nodes of one cluster. It is safe for concurrent use. The
// context of a call limits its duration, retries included.
type Client struct {
	// BaseURL is, for example, "https://ampgrant.example:7400".
	BaseURL string
	// AlternateURLs are the base URLs of further api nodes. A request starts with
	// the node that answered last.
	AlternateURLs []string
	// HedgeDelay is how long a request waits for one node before it is also sent to
	// the next. It is 0 for DefaultHedgeDelay.
	HedgeDelay time.Duration
	// Token is the bearer token.
	Token string
	// HTTPClient is nil for WithHealthChecks(http.DefaultClient). Whatever its settings, a redirect is
	// followed only if it keeps the method, the host and HTTPS.
	// In a download or an event stream, its Timeout applies to each pause.
	HTTPClient *http.Client
	// MaxAttempts applies to each node. It is 0 for DefaultMaxAttempts, and 1 for no retries.
	MaxAttempts uint
	// OnUnknownField, if set, gets the ErrUnknownField of a read, which then succeeds without that field.
	OnUnknownField func(error)

	// preferredIndex is accessed atomically. It is no atomic.Int32, so that an
	// idle Client may be copied.
	preferredIndex int32
	// storeTime holds a storeTimeSample once a reading has been answered.
	storeTime atomic.Value
}

// New returns a client with default settings.
func New(baseURL, token string, alternateURLs ...string) *Client {
	return &Client{BaseURL: baseURL, AlternateURLs: alternateURLs, Token: token}
}

// getURL counts BaseURL as node 0.
func (c *Client) getURL(nodeIndex int) string {
	if nodeIndex == 0 {
		return c.BaseURL
	}
	return c.AlternateURLs[nodeIndex-1]
}

func (c *Client) getPreferredIndex() int {
	return int(atomic.LoadInt32(&c.preferredIndex)) % (1 + len(c.AlternateURLs))
}

type request struct {
	method string
	path   string
	query  url.Values
	header http.Header
	body   any
	// singleAttempt is set for a request that is not safe to repeat.
	singleAttempt bool
	// isPreview is set for a POST that changes nothing.
	isPreview bool
	// isStream is set if the caller reads the response's body as it arrives.
	isStream bool
	// minReadTimeout overrides a lower HTTPClient.Timeout, for a stream that has heartbeats.
	minReadTimeout time.Duration
	// isEditable is set if the caller may write the response back, so that no field of it may be dropped.
	isEditable bool
	// unresolvedErr is the error of a write attempt that may have been applied. A call guards it with its mutex.
	unresolvedErr error
}

func (r *request) isWrite() bool {
	return r.method != http.MethodGet && !r.isPreview && !r.query.Has("dry_run")
}

func newGetRequest(path string, query url.Values) request {
	return request{method: http.MethodGet, path: path, query: query}
}

// fetchJSON sends r and decodes the response body.
func fetchJSON[T any](ctx context.Context, c *Client, r request) (*T, error) {
	result, _, err := fetchJSONAndHeader[T](ctx, c, r)
	return result, err
}

// fetchVersionedJSON also returns the version in the ETag.
func fetchVersionedJSON[T any](ctx context.Context, c *Client, r request) (*T, uint64, error) {
	result, header, err := fetchJSONAndHeader[T](ctx, c, r)
	if err != nil {
		return nil, 0, err
	}
	// A proxy that compresses the response makes the ETag weak. The version is the same.
	entityTag := header.Get("ETag")
	version, err := strconv.ParseUint(strings.Trim(strings.TrimPrefix(entityTag, "W/"), `"`), 10, 64)
	if err != nil {
		return nil, 0, fmt.Errorf("%s %s: the ETag %q is not a version; a proxy must not remove or rewrite it", r.method, r.path, entityTag)
	}
	return result, version, nil
}

func fetchJSONAndHeader[T any](ctx context.Context, c *Client, r request) (*T, http.Header, error) {
	response, err := c.send(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	result := new(T)
	if err = c.decodeResponse(r, response.Body, result); err == nil && response.Header.Get(OriginHeader) == "" {
		err = checkWriteResponse(result)
	}
	if err != nil {
		err = fmt.Errorf("%s %s: read the response with status %d: %w", r.method, r.path, response.StatusCode, err)
		if r.isWrite() {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		return nil, nil, err
	}
	return result, response.Header, nil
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
