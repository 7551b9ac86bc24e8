package httploop

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

const testTimeout = 20 * time.Second

// echoHandler answers with "loop" and the body. It declines /declined, and keeps /held until it is released or canceled.
type echoHandler struct {
	held, release chan struct{}
}

func (h *echoHandler) StartRequest(request *http.Request, body []byte, response Response) func() {
	content := "loop " + string(body)
	ctx, cancel := context.WithCancel(context.Background())
	switch request.URL.Path {
	case "/declined", "/unread":
		cancel()
		return nil
	case "/panic":
		panic("test")
	case "/large":
		content = strings.Repeat("x", 16<<20)
	}
	go func() {
		if request.URL.Path == "/held" {
			h.held <- struct{}{}
			select {
			case <-h.release:
			case <-ctx.Done():
				content = "canceled"
			}
		}
		_, _ = io.WriteString(response, content)
		response.Send()
	}()
	return cancel
}

func (*echoHandler) EndBatch() {}

type testListener struct {
	*net.TCPListener
	tlsConfig *tls.Config
}

func (l testListener) Accept() (net.Conn, error) {
	accepted, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	} else if l.tlsConfig == nil {
		return NewSocket(accepted, accepted), nil
	}
	return tls.Server(NewSocket(accepted, accepted), l.tlsConfig), nil
}

type fixture struct {
	t               *testing.T
	server          *Server
	handler         *echoHandler
	dial            func() (net.Conn, error)
	connectionCount atomic.Int64
}

// runWithBothTransports runs test on plain TCP and on TLS.
func runWithBothTransports(t *testing.T, idleTimeout time.Duration, test func(*testing.T, *fixture)) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("TLS=%t", usesTLS), func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, usesTLS, idleTimeout))
		})
	}
}

func newFixture(t *testing.T, usesTLS bool, idleTimeout time.Duration) *fixture {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	f := &fixture{t: t, handler: &echoHandler{make(chan struct{}), make(chan struct{})}}
	listener := testListener{TCPListener: tcp}
	f.dial = func() (net.Conn, error) { return net.Dial("tcp", tcp.Addr().String()) }
	if usesTLS {
		issuer := httptest.NewTLSServer(nil)
		issuer.Close()
		listener.tlsConfig = issuer.TLS
		f.dial = func() (net.Conn, error) {
			return tls.Dial("tcp", tcp.Addr().String(), issuer.Client().Transport.(*http.Transport).TLSClientConfig)
		}
	}
	var loop *Loop
	f.server = NewServer(&http.Server{
		IdleTimeout: idleTimeout, WriteTimeout: testTimeout,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			var body []byte
			if request.URL.Path != "/unread" {
				body, _ = io.ReadAll(request.Body)
			}
			fmt.Fprintf(w, "http %s", body)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			f.connectionCount.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
		},
	}, tcp.Addr(), Config{SelectLoop: func(*http.Request) *Loop { return loop }, Batching: batching.NewPolicy(0), Logger: slog.New(slog.DiscardHandler)})
	loop, err = f.server.AddLoop(f.handler, batching.Routine)
	require.NoError(t, err)
	f.server.Serve(listener)
	t.Cleanup(func() {
		defer f.server.Close()
		assert.Eventually(t, func() bool { return f.connectionCount.Load() == 0 }, testTimeout, time.Millisecond, "each connection must be reported as closed once")
	})
	return f
}

type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

// connect returns a connection that the loop has adopted.
func (f *fixture) connect() *testClient {
	connection, err := f.dial()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	c := &testClient{connection, f.t, bufio.NewReader(connection)}
	require.Equal(f.t, "http first", c.exchange(formatRequest("/", "first")))
	return c
}

func formatRequest(path, body string) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func (c *testClient) send(text string) {
	_, err := io.WriteString(c, text)
	assert.NoError(c.t, err)
}

func (c *testClient) receive() (body string, isLast bool) {
	response, err := http.ReadResponse(c.reader, nil)
	if !assert.NoError(c.t, err) {
		return "", true
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	assert.NoError(c.t, err)
	return string(content), response.Close
}

func (c *testClient) exchange(request string) string {
	c.send(request)
	body, _ := c.receive()
	return body
}

func (c *testClient) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func TestConnectionMovesBetweenTheLoopAndNetHTTP(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		c, largeBody := f.connect(), strings.Repeat("x", MaxBodyBytes+1)
		for request, expected := range map[string]string{
			formatRequest("/declined", "a"): "http a",
			formatRequest("/", largeBody):   "http " + largeBody,
			"PUT / HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nb\r\n0\r\n\r\n":                       "http b",
			"PUT / HTTP/1.1\nHost: test\nContent-Length: 5\n\nc\r\n\r\n":                                                  "http c\r\n\r\n",
			"PUT / HTTP/1.1\nHost: test\nContent-Length: 1\n\nd":                                                          "http d",
			"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\nPadding: " + largeBody + "\r\n\r\ne":                    "http e",
			"PUT /unread HTTP/1.1\r\nHost: test\r\nContent-Length: 37\r\n\r\nPUT /panic HTTP/1.1\r\nHost: test\r\n\r\n__": "http ",
		} {
			assert.Equal(t, "loop 1", c.exchange(formatRequest("/", "1")))
			assert.Equal(t, expected, c.exchange(request))
			assert.True(t, strings.HasSuffix(c.exchange(formatRequest("/", "2")), " 2"))
		}
		assert.EqualValues(t, 1, f.connectionCount.Load())
	})
}

func TestNetHTTPRefusesMalformedRequests(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		for _, header := range []string{"", "Host: a b\r\n", "Host: test\r\nBad Name: 1\r\n", "Host: test\r\nContent-Length: 1\r\nContent-Length: 2\r\n"} {
			c := f.connect()
			assert.Contains(t, c.exchange("PUT / HTTP/1.1\r\n"+header+"\r\n"), "400 Bad Request", header)
		}
	})
}

func TestSplitAndPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		var clients sync.WaitGroup
		for _, partBytes := range []int{1, 7, 30, 52, 53, 200, 100_000} {
			c := f.connect()
			var requests string
			for index := range 100 {
				requests += formatRequest([]string{"/", "/", "/declined"}[index%3], fmt.Sprint(index))
			}
			clients.Go(func() {
				for rest := requests; rest != ""; rest = rest[min(partBytes, len(rest)):] {
					c.send(rest[:min(partBytes, len(rest))])
				}
			})
			clients.Go(func() {
				for index := range 100 {
					body, _ := c.receive()
					assert.Equal(t, fmt.Sprint(index), body[min(len("http "), len(body)):])
				}
			})
		}
		clients.Wait()
	})
}

func TestStalledRequestGoesToNetHTTP(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		c, request := f.connect(), formatRequest("/", "slow")
		c.send(request[:len(request)-1])
		require.Eventually(t, func() bool { return len(f.server.loops[0].listConnections()) == 0 }, testTimeout, time.Millisecond)
		assert.Equal(t, "http slow", c.exchange(request[len(request)-1:]))
	})
}

func TestRequestOfADepartedClientIsCanceled(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		c := f.connect()
		c.send(formatRequest("/held", ""))
		<-f.handler.held
		require.NoError(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
		body, _ := c.receive()
		assert.Equal(t, "canceled", body)
		c.requireClosed()
	})
}

func TestSlowReaderGetsItsWholeResponseAndBlocksNoOther(t *testing.T) {
	f := newFixture(t, false, time.Minute)
	slow, other := f.connect(), f.connect()
	slow.send(formatRequest("/large", ""))
	require.Eventually(t, func() bool { return len(f.server.loops[0].listConnections()) == 1 }, testTimeout, time.Millisecond)
	assert.Equal(t, "loop 1", other.exchange(formatRequest("/", "1")))
	body, _ := slow.receive()
	assert.Equal(t, 16<<20, len(body))
	assert.Equal(t, "http 2", slow.exchange(formatRequest("/", "2")))
}

func TestOnlyAnIdleConnectionTimesOut(t *testing.T) {
	runWithBothTransports(t, time.Second, func(t *testing.T, f *fixture) {
		busy := f.connect()
		busy.send(formatRequest("/held", "1"))
		<-f.handler.held
		f.connect().requireClosed()
		close(f.handler.release)
		body, _ := busy.receive()
		assert.Equal(t, "loop 1", body)
	})
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		c := f.connect()
		c.send(formatRequest("/panic", ""))
		c.requireClosed()
		assert.Equal(t, "loop 1", f.connect().exchange(formatRequest("/", "1")))
	})
}

func TestShutdownFinishesTheRequestsInProgress(t *testing.T) {
	runWithBothTransports(t, time.Minute, func(t *testing.T, f *fixture) {
		idle, busy := f.connect(), f.connect()
		busy.send(formatRequest("/held", "1"))
		<-f.handler.held
		expired, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, f.server.Shutdown(expired), context.Canceled)
		idle.requireClosed()

		close(f.handler.release)
		require.NoError(t, f.server.Shutdown(t.Context()))
		body, isLast := busy.receive()
		assert.Equal(t, "loop 1", body)
		assert.True(t, isLast)
		busy.requireClosed()
	})
}
