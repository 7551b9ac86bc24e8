package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	// attemptTimeout exceeds the 5 s within which the api must answer a write.
	attemptTimeout = 8 * time.Second
	dialTimeout    = time.Second
	minRetryDelay  = 10 * time.Millisecond
	maxRetryDelay  = 250 * time.Millisecond
	// resolveTimeout extends the deadline of a write with an unknown outcome,
	// which would leave the verifier without the depot's reference targets.
	resolveTimeout = time.Minute
)

// Request is one call of the REST API or of a simulator's control API.
type Request struct {
	Method string
	// Path includes the query.
	Path           string
	Body           []byte
	Token          string
	IdempotencyKey string
	Scheduled      time.Time
	// Deadline is the time after which no attempt starts, but see resolveTimeout.
	Deadline time.Time
	// sendDeadline, unless it is zero, replaces Deadline for the first attempt's start.
	sendDeadline time.Time

	// For a rule write: its tier, and the number of rules that it changes.
	tier        rules.Tier
	changeCount int
	// event is set for the bulk pool.
	event *workload.Event
	// callTime is the Ampgrant-Call-Time of a request with a key. It is that of the first attempt, because the store refuses
	// a call that is older than its token's evicted keys, however long that call has waited here.
	callTime string
	// firstAttemptTimeout, if not 0, doubles with each attempt up to attemptTimeout.
	firstAttemptTimeout time.Duration
}

// Reply is the outcome of all attempts of a Request.
type Reply struct {
	// StatusCode is 0 if the outcome is unknown, and Err then has the reason.
	StatusCode int
	Body       []byte
	Err        error
	// Sent is the start of the first attempt.
	Sent         time.Time
	Received     time.Time
	AttemptCount int
	// SlowestAnswer is the longest that an attempt waited on an open connection.
	SlowestAnswer time.Duration
}

// endpoint is a server's base URL.
type endpoint struct {
	address string
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
	health    *health
	// dialPermits bounds the dials in progress, unless it is nil.
	dialPermits *semaphore.Weighted
}

// parseEndpoints uses the system's CAs if rootCAs is nil.
func parseEndpoints(urls []string, rootCAs *x509.CertPool) ([]endpoint, error) {
	var endpoints []endpoint
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Port() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("URL %q must have the form http://HOST:PORT or https://HOST:PORT", text)
		}
		added := endpoint{address: parsed.Host, health: &health{}}
		if parsed.Scheme == "https" {
			added.tlsConfig = &tls.Config{ServerName: parsed.Hostname(), RootCAs: rootCAs, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		}
		endpoints = append(endpoints, added)
	}
	return endpoints, nil
}

func (e endpoint) dial(ctx context.Context) (net.Conn, error) {
	if e.dialPermits != nil {
		if err := e.dialPermits.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer e.dialPermits.Release(1)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", e.address)
	if err != nil {
		return nil, err
	}
	wrapped, err := socket.Wrap(plain)
	if err != nil || e.tlsConfig == nil {
		return wrapped, err
	}
	secured := tls.Client(wrapped, e.tlsConfig)
	if err := secured.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return secured, nil
}

// connection is a keep-alive connection that moves to the next endpoint when
// it fails. It is not safe for concurrent use. It uses fasthttp's codec because
// net/http's client hands each request over two more goroutines, and their
// scheduling delay would be part of every measured latency.
type connection struct {
	endpoints     []endpoint
	endpointIndex int
	socket        net.Conn
	// stopWatching ends the watch that closes socket when its node fails a health check.
	stopWatching func() bool
	reader       bufio.Reader
	writer       bufio.Writer
	request      fasthttp.Request
	response     fasthttp.Response
}

func (c *connection) getEndpoint() endpoint { return c.endpoints[c.endpointIndex%len(c.endpoints)] }

func (c *connection) open(ctx context.Context) error {
	if c.socket != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for range len(c.endpoints) - 1 {
		if c.getEndpoint().health.getUptime().Err() != nil {
			c.endpointIndex++
		}
	}
	uptime := c.getEndpoint().health.getUptime()
	defer context.AfterFunc(uptime, cancel)()
	opened, err := c.getEndpoint().dial(ctx)
	if err != nil {
		c.endpointIndex++
		return err
	}
	c.socket, c.stopWatching = opened, context.AfterFunc(uptime, func() { opened.Close() })
	c.reader.Reset(opened)
	c.writer.Reset(opened)
	return nil
}

func (c *connection) close() {
	if c.socket != nil {
		c.stopWatching()
		c.socket.Close()
		c.socket = nil
	}
}

// send repeats the request after a 503, a 504 or a connection failure. The
// reply's body is valid until the next call.
func (c *connection) send(ctx context.Context, request *Request) Reply {
	reply := Reply{Sent: time.Now()}
	if request.IdempotencyKey != "" && request.callTime == "" {
		request.callTime = strconv.FormatInt(reply.Sent.UnixMicro(), 10)
	}
	mayHaveApplied := false
	timeout := cmp.Or(request.firstAttemptTimeout, attemptTimeout)
	for delay := time.Duration(0); ; delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		reply.AttemptCount++
		reply.StatusCode, reply.Body = 0, nil
		if reply.Err = c.open(ctx); reply.Err == nil {
			start := time.Now()
			reply.StatusCode, reply.Body, reply.Err = c.exchange(request, start.Add(timeout))
			if reply.Err != nil && time.Since(start) >= timeout {
				timeout = min(2*timeout, attemptTimeout)
			}
			reply.SlowestAnswer = max(reply.SlowestAnswer, time.Since(start))
			mayHaveApplied = mayHaveApplied || reply.Err != nil || reply.StatusCode == http.StatusGatewayTimeout
		}
		reply.Received = time.Now()
		isRetryable := reply.Err != nil || reply.StatusCode == http.StatusServiceUnavailable || reply.StatusCode == http.StatusGatewayTimeout
		deadline := request.Deadline
		if mayHaveApplied && request.IdempotencyKey != "" {
			deadline = deadline.Add(resolveTimeout)
		}
		if !isRetryable || reply.Received.After(deadline) || wait.Sleep(ctx, delay+rand.N(delay+1)) != nil {
			break
		}
	}
	// "Not saved" describes the last attempt only.
	if mayHaveApplied && (reply.StatusCode == http.StatusServiceUnavailable || reply.StatusCode == http.StatusTooManyRequests) {
		reply.StatusCode, reply.Err = 0, fmt.Errorf("status %d after an attempt with an unknown outcome", reply.StatusCode)
	}
	return reply
}

func (c *connection) exchange(request *Request, deadline time.Time) (statusCode int, body []byte, err error) {
	c.request.Reset()
	header := &c.request.Header
	header.SetMethod(request.Method)
	header.SetRequestURI(request.Path)
	header.SetHost(c.getEndpoint().address)
	header.Set("Authorization", "Bearer "+request.Token)
	if request.IdempotencyKey != "" {
		header.Set("Idempotency-Key", request.IdempotencyKey)
		header.Set("Ampgrant-Call-Time", request.callTime)
	}
	if request.Body != nil {
		header.SetContentType("application/json")
		c.request.SetBodyRaw(request.Body)
	}
	if err := c.transfer(deadline); err != nil {
		c.close()
		c.endpointIndex++
		return 0, nil, err
	}
	// A node that answers 5xx may be cut off from the store.
	if c.response.ConnectionClose() || c.response.StatusCode() >= http.StatusInternalServerError && len(c.endpoints) > 1 {
		c.close()
		c.endpointIndex++
	}
	return c.response.StatusCode(), c.response.Body(), nil
}

func (c *connection) transfer(deadline time.Time) error {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return err
	}
	if err := c.request.Write(&c.writer); err != nil {
		return err
	}
	if err := c.writer.Flush(); err != nil {
		return err
	}
	return c.response.Read(&c.reader)
}

// decode returns an error unless the status is 2xx, and stores the body in
// result unless that is nil.
func (r *Reply) decode(request *Request, result any) error {
	switch {
	case r.Err != nil:
		return fmt.Errorf("%s %s: %w", request.Method, request.Path, r.Err)
	case r.StatusCode/100 != 2:
		return fmt.Errorf("%s %s: status %d: %s", request.Method, request.Path, r.StatusCode, bytes.TrimSpace(r.Body))
	case result != nil:
		return json.Unmarshal(r.Body, result)
	}
	return nil
}
