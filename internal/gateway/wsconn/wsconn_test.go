package wsconn_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
	"github.com/veltra-depots/ampgrant/internal/gateway/tlsrecord"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

// echoHandler returns each message.
type echoHandler struct {
	wsconn.Discard
	conn     *wsconn.Conn
	causes   chan error
	isClosed chan struct{}
}

func (h *echoHandler) HandleMessage(message []byte) { h.conn.WriteMessage(message) }
func (h *echoHandler) HandleEnd(cause error)        { h.causes <- cause }

func (h *echoHandler) waitForEnd() error {
	<-h.isClosed
	return <-h.causes
}

// echoServer has one event loop, and the budget for one message of the largest size.
type echoServer struct {
	t        *testing.T
	address  string
	budget   *wsconn.Budget
	handlers chan *echoHandler
}

type connectionKey struct{}

func startEchoServer(t *testing.T) *echoServer {
	return startEchoServerWithStallTimeout(t, time.Hour)
}

func startEchoServerWithStallTimeout(t *testing.T, stallTimeout time.Duration) *echoServer {
	t.Parallel()
	set, err := polled.NewSet()
	require.NoError(t, err)
	s := &echoServer{t: t, budget: wsconn.NewBudget(codec.MaxMessageBytes, codec.MaxMessageBytes, stallTimeout), handlers: make(chan *echoHandler, 1)}
	ctx, cancel := context.WithCancel(context.Background())
	result, buffer := make(chan error), make([]byte, 1<<15)
	go func() {
		result <- set.Run(ctx, func(owners []any, _ bool) {
			for _, owner := range owners {
				owner.(*wsconn.Conn).HandleReadable(buffer)
			}
		})
	}()
	t.Cleanup(func() { cancel(); require.NoError(t, <-result); set.Close() })
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		tcp := request.Context().Value(connectionKey{}).(*net.TCPConn)
		upgraded, err := wsconn.Upgrade(writer, request, "")
		assert.NoError(t, err)
		assert.NoError(t, tcp.SetWriteBuffer(32<<10))
		h := &echoHandler{causes: make(chan error, 1), isClosed: make(chan struct{})}
		added, err := set.Add(polled.Config{Connection: tcp, Layer: tlsrecord.Plain{}, MaxUnsentBytes: wsconn.MaxUnsentBytes, HandleClose: func() { close(h.isClosed) }})
		assert.NoError(t, err)
		h.conn = wsconn.NewConn(added, upgraded, s.budget)
		h.conn.Start(h)
		t.Cleanup(func() { h.conn.ShutDown(); <-h.isClosed })
		s.handlers <- h
	}))
	server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.Start()
	t.Cleanup(server.Close)
	s.address = server.Listener.Addr().String()
	return s
}

func (s *echoServer) dial(mode websocket.CompressionMode) (*websocket.Conn, *echoHandler) {
	client, _, err := websocket.Dial(s.t.Context(), "ws://"+s.address, &websocket.DialOptions{CompressionMode: mode, CompressionThreshold: 1}) //nolint:bodyclose // Dial closes the body.
	require.NoError(s.t, err)
	client.SetReadLimit(-1)
	s.t.Cleanup(func() { _ = client.CloseNow() })
	return client, <-s.handlers
}

// rawClient writes frames as they are.
type rawClient struct {
	net.Conn
	source   *bufio.Reader
	response *http.Response
	handler  *echoHandler
}

// dialRaw sends firstFrames in the segment of its request.
func (s *echoServer) dialRaw(extensions string, firstFrames []byte) *rawClient {
	plain, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { plain.Close() })
	require.NoError(s.t, plain.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(plain, "GET / HTTP/1.1\r\nHost: a\r\nUpgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\nSec-WebSocket-Version: 13\r\n"+
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Extensions: "+extensions+"\r\n\r\n"+string(firstFrames))
	require.NoError(s.t, err)
	c := &rawClient{Conn: plain, source: bufio.NewReader(plain)}
	c.response, err = http.ReadResponse(c.source, nil) //nolint:bodyclose // It has no body.
	require.NoError(s.t, err)
	require.Equal(s.t, http.StatusSwitchingProtocols, c.response.StatusCode)
	c.handler = <-s.handlers
	return c
}

func (c *rawClient) requireFrame(t *testing.T, opCode ws.OpCode, payloadPrefix string) {
	frame, err := ws.ReadFrame(c.source) //nolint:staticcheck // Its memory is unbounded, but the peer is the test.
	require.NoError(t, err)
	require.Equal(t, opCode, frame.Header.OpCode)
	require.True(t, strings.HasPrefix(string(frame.Payload), payloadPrefix), "%.100q", frame.Payload)
}

func encodeFrame(opCode ws.OpCode, isFinal bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opCode, isFinal, []byte(payload))))
}

func requireEcho(t *testing.T, client *websocket.Conn, message []byte) {
	require.NoError(t, client.Write(t.Context(), websocket.MessageText, message))
	_, echo, err := client.Read(t.Context())
	require.NoError(t, err)
	require.True(t, bytes.Equal(message, echo), "%d bytes", len(message))
}

func TestMessagesOfEverySizeArrive(t *testing.T) {
	s := startEchoServer(t)
	for _, mode := range []websocket.CompressionMode{websocket.CompressionDisabled, websocket.CompressionContextTakeover} {
		client, handler := s.dial(mode)
		for _, byteCount := range []int{0, 1, 126, 5000, wsconn.LargeMessageBytes + 1, codec.MaxMessageBytes, 2} {
			requireEcho(t, client, []byte(strings.Repeat(rand.Text(), byteCount/26+1)[:byteCount]))
		}
		require.NoError(t, client.Close(websocket.StatusNormalClosure, ""))
		require.ErrorContains(t, handler.waitForEnd(), "close frame")
	}
}

func TestFramesArriveHoweverTheyAreSplit(t *testing.T) {
	s := startEchoServer(t)
	frames := bytes.Join([][]byte{encodeFrame(ws.OpText, false, "ab"), encodeFrame(ws.OpPing, true, "p"), encodeFrame(ws.OpContinuation, true, "cd")}, nil)
	for splitIndex := range frames {
		c := s.dialRaw("", frames[:splitIndex])
		_, err := c.Write(append(bytes.Clone(frames[splitIndex:]), bytes.Repeat(frames, 20)...))
		require.NoError(t, err)
		for range 21 {
			c.requireFrame(t, ws.OpPong, "p")
			c.requireFrame(t, ws.OpText, "abcd")
		}
	}
}

func TestOnlyAUsableCompressionOfferIsAccepted(t *testing.T) {
	s := startEchoServer(t)
	for offer, isAccepted := range map[string]bool{
		"permessage-deflate; client_max_window_bits":                       true,
		"permessage-deflate; server_max_window_bits=9, permessage-deflate": true,
		"permessage-deflate; server_max_window_bits=9":                     false,
		"permessage-deflate; unknown":                                      false,
		`x-other; "`:                                                       false,
	} {
		require.Equal(t, isAccepted, s.dialRaw(offer, nil).response.Header.Get("Sec-WebSocket-Extensions") != "", offer)
	}
}

func TestInvalidFrameEndsTheConnectionWithItsStatus(t *testing.T) {
	s := startEchoServer(t)
	compressed := encodeFrame(ws.OpText, true, "a")
	compressed[0] |= 0x40
	for _, test := range []struct {
		frames []byte
		status ws.StatusCode
	}{
		{ws.MustCompileFrame(ws.NewTextFrame([]byte("no mask"))), ws.StatusProtocolError},
		{encodeFrame(ws.OpContinuation, true, "a"), ws.StatusProtocolError},
		{append(encodeFrame(ws.OpText, false, "a"), encodeFrame(ws.OpText, true, "b")...), ws.StatusProtocolError},
		{encodeFrame(ws.OpPing, true, strings.Repeat("a", 126))[:8], ws.StatusProtocolError},
		{compressed, ws.StatusProtocolError},
		{encodeFrame(ws.OpText, true, strings.Repeat("a", codec.MaxMessageBytes+1))[:ws.MaxHeaderSize], ws.StatusMessageTooBig},
		{append(encodeFrame(ws.OpText, false, "a"), 0x80, 0xff, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0), ws.StatusMessageTooBig},
	} {
		c := s.dialRaw("", test.frames)
		c.requireFrame(t, ws.OpClose, string(ws.NewCloseFrameBody(test.status, "")))
		require.Error(t, c.handler.waitForEnd())
	}
}

func TestSizeLimitAppliesAfterDecompression(t *testing.T) {
	s := startEchoServer(t)
	client, handler := s.dial(websocket.CompressionNoContextTakeover)
	require.NoError(t, client.Write(t.Context(), websocket.MessageText, make([]byte, codec.MaxMessageBytes+1)))
	require.ErrorIs(t, handler.waitForEnd(), wsconn.ErrMessageTooBig)
	require.Zero(t, s.budget.CountShares())
}

// dialStalled returns once the start of a message of byteCount holds its share of the budget.
func (s *echoServer) dialStalled(byteCount int) *rawClient {
	shareCount := s.budget.CountShares()
	client := s.dialRaw("", encodeFrame(ws.OpText, true, strings.Repeat("a", byteCount))[:100])
	require.Eventually(s.t, func() bool { return s.budget.CountShares() > shareCount }, time.Minute, time.Millisecond)
	return client
}

func TestStalledMessagesTakeOnlyTheirOwnSizeFromTheBudget(t *testing.T) {
	s := startEchoServer(t)
	for range 3 {
		s.dialStalled(wsconn.LargeMessageBytes + 1)
	}
	client, _ := s.dial(websocket.CompressionDisabled)
	requireEcho(t, client, make([]byte, wsconn.LargeMessageBytes+1))
}

func TestStalledMessageLosesItsShareToAPeerThatWaits(t *testing.T) {
	s := startEchoServerWithStallTimeout(t, 10*time.Millisecond)
	stalled := s.dialStalled(codec.MaxMessageBytes)
	waiting := s.dialRaw("", encodeFrame(ws.OpText, true, strings.Repeat("a", wsconn.LargeMessageBytes+1)))
	require.NoError(t, waiting.SetReadDeadline(time.Now().Add(time.Minute)))
	waiting.requireFrame(t, ws.OpText, "aaa")
	require.Error(t, stalled.handler.waitForEnd())
}

func TestExpeditedPeerDoesNotWaitForSlowMessages(t *testing.T) {
	s := startEchoServer(t)
	s.dialStalled(codec.MaxMessageBytes) // With the server's stall timeout of an hour it is only slow.
	large := encodeFrame(ws.OpText, true, strings.Repeat("a", codec.MaxMessageBytes/2+1))
	waiting := s.dialRaw("", large[:100])
	for index := range 2 { // The first message has returned its part of the reserve.
		waiting.handler.conn.SetExpedited(true)
		_, err := waiting.Write(large[100*(1-index):])
		require.NoError(t, err)
		waiting.requireFrame(t, ws.OpText, "aaa")
	}
}

func TestLargeMessageWaitsForAPermitAndDelaysNoOtherConnection(t *testing.T) {
	s := startEchoServer(t)
	large := encodeFrame(ws.OpText, true, strings.Repeat("a", wsconn.LargeMessageBytes+1))
	holder := s.dialStalled(codec.MaxMessageBytes)
	waiting, abandoned := s.dialRaw("", large), s.dialRaw("", large[:100])

	other, _ := s.dial(websocket.CompressionDisabled)
	requireEcho(t, other, []byte("small"))
	require.NoError(t, waiting.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := waiting.source.Peek(1)
	require.Error(t, err)
	abandoned.handler.conn.ShutDown()
	require.Error(t, abandoned.handler.waitForEnd())

	require.NoError(t, holder.Close())
	require.NoError(t, waiting.SetReadDeadline(time.Now().Add(time.Minute)))
	waiting.requireFrame(t, ws.OpText, "aaa")
}

func TestPeerIsReadSlowlyAfterItsBurst(t *testing.T) {
	s := startEchoServer(t)
	client, _ := s.dial(websocket.CompressionDisabled)
	startTime := time.Now()
	for _, byteCount := range []int{wsconn.BurstBytes / 2, wsconn.BurstBytes / 2, wsconn.BytesPerSecond / 2, 1} {
		requireEcho(t, client, make([]byte, byteCount))
	}
	require.Greater(t, time.Since(startTime), 500*time.Millisecond)
}

func TestPeerThatDoesNotReadIsClosed(t *testing.T) {
	s := startEchoServer(t)
	c := s.dialRaw("", nil)
	for range 2 * wsconn.MaxUnsentBytes / codec.MaxMessageBytes {
		c.handler.conn.WriteMessage(make([]byte, codec.MaxMessageBytes))
	}
	require.ErrorIs(t, c.handler.waitForEnd(), socket.ErrSendBufferFull)
}

func TestCloseFrameFollowsQueuedMessages(t *testing.T) {
	s := startEchoServer(t)
	c := s.dialRaw("", nil)
	c.handler.conn.WriteMessage(bytes.Repeat([]byte("a"), codec.MaxMessageBytes))
	c.handler.conn.Close(ws.StatusGoingAway, strings.Repeat("é", 100))
	c.handler.conn.WriteMessage([]byte("late"))
	c.requireFrame(t, ws.OpText, "aaa")
	c.requireFrame(t, ws.OpClose, string(ws.NewCloseFrameBody(ws.StatusGoingAway, strings.Repeat("é", 61))))
	_, err := c.Write(encodeFrame(ws.OpClose, true, ""))
	require.NoError(t, err)
	require.ErrorContains(t, c.handler.waitForEnd(), "close frame")
	_, err = c.source.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}
