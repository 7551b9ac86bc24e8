package wsconn

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
)

const (
	// minCompressedBytes excludes charging profiles, which are too short to repay the CPU time.
	minCompressedBytes = 4 << 10
	// closeTimeout is the time that a peer has to answer a close frame.
	closeTimeout        = 5 * time.Second
	maxCloseReasonBytes = ws.MaxControlFramePayloadSize - 2
	// flushMarker ends the output of flate.Writer.Flush, and is not sent (RFC 7692, 7.2.1).
	flushMarker = "\x00\x00\xff\xff"
)

// Handler receives the events of one Conn, one at a time. It may run on the event loop, so it must not wait for I/O.
type Handler interface {
	// HandleMessage must not retain message.
	HandleMessage(message []byte)
	HandlePing()
	HandlePong()
	// HandleEnd is the last call. The socket is then closed.
	HandleEnd(cause error)
}

// Discard is the Handler of a connection that is only waiting for the peer's close frame.
type Discard struct{}

// HandleMessage does nothing.
func (Discard) HandleMessage([]byte) {}

// HandlePing does nothing.
func (Discard) HandlePing() {}

// HandlePong does nothing.
func (Discard) HandlePong() {}

// HandleEnd does nothing.
func (Discard) HandleEnd(error) {}

// Conn is an upgraded connection. Its methods never block.
type Conn struct {
	socket                 *polled.Socket
	isCompressed, isClient bool
	reader                 reader

	// mutex guards the fields below.
	mutex sync.Mutex
	// isClosing is set once no further frame may be sent.
	isClosing  bool
	closeTimer *time.Timer
	// cancelWait is nil unless the reader waits.
	cancelWait context.CancelFunc
	// expediteWait is nil unless it waits for the shared part of its Budget, or after a large message.
	expediteWait            context.CancelFunc
	isShutDown, isExpedited bool
}

// NewConn takes over a paused socket. Start begins to read it.
func NewConn(socket *polled.Socket, upgraded Upgraded, budget *Budget) *Conn {
	c := &Conn{socket: socket, isCompressed: upgraded.IsCompressed, isClient: upgraded.isClient}
	c.reader = reader{conn: c, input: upgraded.Unread, limiter: *rate.NewLimiter(BytesPerSecond, BurstBytes), budget: budget}
	return c
}

// Start must be called once, also after Close.
func (c *Conn) Start(handler Handler) {
	c.reader.handler = handler
	go c.reader.catchUp(nil)
}

// Prefetch implements prefetch.Node. It leaves out the handler.
func (c *Conn) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(c)
	} else {
		c.socket.Prefetch(depth - 1)
	}
}

// GetHandler returns that of Start. Only the event loop may call it.
func (c *Conn) GetHandler() Handler {
	return c.reader.handler
}

// WriteMessage sends a text message. After a failure the handler gets HandleEnd.
func (c *Conn) WriteMessage(message []byte) {
	header := ws.Header{Fin: true, OpCode: ws.OpText}
	if c.isCompressed && len(message) >= minCompressedBytes {
		header.Rsv, message = ws.Rsv(true, false, false), compressMessage(message)
	}
	c.writeFrame(header, message)
}

// WritePing asks the peer for a pong.
func (c *Conn) WritePing() {
	c.writeFrame(ws.Header{Fin: true, OpCode: ws.OpPing}, []byte{'1'})
}

type frameBuffer struct {
	bytes.Buffer
	header [ws.MaxHeaderSize]byte
	mask   [4]byte
}

var frameBuffers = sync.Pool{New: func() any { return &frameBuffer{} }}

func (c *Conn) writeFrame(header ws.Header, payload []byte) {
	buffer := frameBuffers.Get().(*frameBuffer)
	defer frameBuffers.Put(buffer)
	buffer.Reset()
	if header.Length, header.Masked = int64(len(payload)), c.isClient; header.Masked {
		rand.Read(buffer.mask[:])
		header.Mask = buffer.mask
	}
	_ = ws.WriteHeaderBuffer(buffer, header, buffer.header[:]) // A bytes.Buffer does not fail.
	if buffer.Write(payload); header.Masked {
		ws.Cipher(buffer.Bytes()[buffer.Len()-len(payload):], header.Mask, 0)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosing {
		c.isClosing = header.OpCode == ws.OpClose
		_ = c.socket.Write(buffer.Bytes()) // The next read returns the error.
	}
}

func (c *Conn) writeCloseFrame(status ws.StatusCode, reason string) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], "")
	c.writeFrame(ws.Header{Fin: true, OpCode: ws.OpClose}, ws.NewCloseFrameBody(status, reason))
}

// Close tells the peer the reason, and ends the connection once the peer has answered or after closeTimeout.
func (c *Conn) Close(status ws.StatusCode, reason string) {
	c.writeCloseFrame(status, reason)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeTimer == nil && !c.isShutDown {
		c.closeTimer = time.AfterFunc(closeTimeout, c.ShutDown)
	}
}

// ShutDown ends the connection without a close frame.
func (c *Conn) ShutDown() {
	c.socket.ShutDown()
	c.stopWaiting()
}

func (c *Conn) stopWaiting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isShutDown = true
	if c.cancelWait != nil {
		c.cancelWait()
	}
	if c.closeTimer != nil {
		c.closeTimer.Stop()
	}
}

// runUntilShutDown gives wait a context that ends with the connection.
func (c *Conn) runUntilShutDown(wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c.setCancelWait(cancel)
	defer c.setCancelWait(nil)
	return wait(ctx)
}

func (c *Conn) setCancelWait(cancel context.CancelFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelWait = cancel; cancel != nil && c.isShutDown {
		cancel()
	}
}

// SetExpedited says whether something urgent waits for the peer's next messages. See Budget.
func (c *Conn) SetExpedited(isExpedited bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isExpedited = isExpedited; isExpedited && c.expediteWait != nil {
		c.expediteWait()
	}
}

// runUntilExpedited gives wait a context that ends with ctx, or once the peer is expedited.
func (c *Conn) runUntilExpedited(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.setExpediteWait(cancel)
	defer c.setExpediteWait(nil)
	return wait(ctx)
}

func (c *Conn) setExpediteWait(cancel context.CancelFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expediteWait = cancel; cancel != nil && c.isExpedited {
		cancel()
	}
}

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // Only an invalid level is an error.
	return compressor
}}

func compressMessage(message []byte) []byte {
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	var compressed bytes.Buffer
	compressor.Reset(&compressed)
	_, _ = compressor.Write(message) // A bytes.Buffer does not fail.
	_ = compressor.Flush()
	return bytes.TrimSuffix(compressed.Bytes(), []byte(flushMarker))
}
