// Package stream carries the gRPC methods in which the client sends a stream, each call
// on a TLS connection of its own. It serves the generated clients and handlers unchanged.
//
// gRPC's transport passes every message through a writer and a reader goroutine, and
// waking their threads costs more than the message. Here Recv reads the socket and Send
// writes it, on the caller's goroutine. See journal/hot-path.md.
//
// A frame is a byte for its kind, four for its length, and the payload. Unlike with gRPC,
// a stream has no metadata and no deadline, and a handler's context ends on the client's
// departure only once Recv has seen it.
package stream

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// MaxMessageBytes limits a message between nodes.
	MaxMessageBytes = 256 << 20
	headerBytes     = 5
	// maxRetainedBytes keeps one large message from enlarging a connection's buffers for good.
	maxRetainedBytes = 256 << 10
	// Pings only close dead connections; each role detects a failed peer sooner with its
	// own heartbeats.
	pingInterval           = 5 * time.Second
	maxSilentIntervalCount = 3
)

type frameKind byte

const (
	// frameOpen is the client's first frame, with the full name of the method.
	frameOpen frameKind = iota
	frameMessage
	// frameEnd is a side's last frame, with a byte for the status code and then its message.
	frameEnd
	framePing
	// frameCompressed replaces frameMessage on a slow connection.
	frameCompressed
)

var (
	errSilentPeer      = status.Errorf(codes.Unavailable, "the peer has sent nothing for %v", maxSilentIntervalCount*pingInterval)
	errUnreachablePeer = status.Errorf(codes.Unavailable, "the peer has acknowledged no TCP segment for %v", acknowledgementTimeout)
)

// message has the methods that vtprotobuf generates.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

type connectionKey struct{}

// connection is what both ends of a stream share.
type connection struct {
	// The end of ctx closes the socket.
	ctx    context.Context
	cancel context.CancelCauseFunc
	socket *Socket
	secure net.Conn

	sendMutex  sync.Mutex
	sendBuffer []byte
	compressor compressor
	// messageSentAt is kept only for a slow connection.
	messageSentAt time.Time

	receiveMutex  sync.Mutex
	reader        *bufio.Reader
	receiveBuffer []byte
	decompressor  decompressor
	// maxReceivedBytes bounds each message.
	maxReceivedBytes int
}

// newConnection takes ownership of secure, which is the TLS connection over socket.
func newConnection(ctx context.Context, socket *Socket, secure net.Conn) *connection {
	c := &connection{socket: socket, secure: secure, reader: bufio.NewReader(secure), maxReceivedBytes: MaxMessageBytes}
	c.ctx, c.cancel = context.WithCancelCause(context.WithValue(ctx, connectionKey{}, c))
	socket.startBuffering()
	go c.runPings(time.Tick(pingInterval))
	go c.watchAcknowledgements()
	return c
}

func (c *connection) watchAcknowledgements() {
	for wait.Sleep(c.ctx, acknowledgementCheckInterval) == nil {
		if c.socket.isPeerUnreachable() {
			c.socket.discardUnsentOnClose()
			c.cancel(errUnreachablePeer)
		}
	}
}

// runPings also closes the connection when its context ends.
func (c *connection) runPings(ticks <-chan time.Time) {
	defer c.secure.Close()
	defer c.socket.Close()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticks:
		}
		if c.socket.countSilentInterval() > maxSilentIntervalCount {
			c.cancel(errSilentPeer)
		}
		if c.sendMutex.TryLock() {
			// After a failure, the receiver reports the cause.
			_, _ = c.flushFrameLocked(framePing, text(""), false)
			c.sendMutex.Unlock()
		}
	}
}

type payload interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// text is the payload of every frame but a message.
type text string

func (t text) SizeVT() int { return len(t) }

func (t text) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }

// writeFrameLocked encrypts a frame into the socket's buffer.
func (c *connection) writeFrameLocked(kind frameKind, content payload) error {
	if c.ctx.Err() != nil {
		return io.EOF
	}
	sizeBytes := content.SizeVT()
	frame := slices.Grow(c.sendBuffer, headerBytes+sizeBytes)[:headerBytes+sizeBytes]
	c.sendBuffer = recycleBuffer(frame)
	putHeader(frame, kind)
	_, err := content.MarshalToSizedBufferVT(frame[headerBytes:])
	if err == nil && kind == frameMessage && sizeBytes >= minCompressedBytes && c.socket.isSlow() {
		frame, err = c.compressor.buildFrame(frame[headerBytes:])
	}
	if err == nil {
		_, err = c.secure.Write(frame)
	}
	if err != nil {
		c.cancel(status.Errorf(codes.Unavailable, "encode a frame: %v", err))
		return io.EOF
	}
	return nil
}

func putHeader(frame []byte, kind frameKind) {
	frame[0] = byte(kind)
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes))
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

// sendFrame returns once the kernel has the frame. As in gRPC, its only error is io.EOF,
// and RecvMsg returns the cause.
func (c *connection) sendFrame(kind frameKind, content payload) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	_, err := c.flushFrameLocked(kind, content, true)
	return err
}

// flushFrameLocked has the results of Socket.flush.
//
// TCP notices a lost packet after one round trip if a later one arrives, and otherwise only 200 ms after that. So
// a ping follows a slow connection's message in a packet of its own, unless messages are frequent anyway.
func (c *connection) flushFrameLocked(kind frameKind, content payload, mayBlock bool) (isEmpty bool, err error) {
	if err := c.writeFrameLocked(kind, content); err != nil {
		return false, err
	}
	isEmpty, err = c.socket.flush(mayBlock)
	if !isEmpty || kind != frameMessage || !c.socket.isSlow() {
		return isEmpty, err
	}
	previousSentAt := c.messageSentAt
	if c.messageSentAt = time.Now(); c.messageSentAt.Sub(previousSentAt) < c.socket.getRoundTrip() {
		return true, nil
	}
	return c.flushFrameLocked(framePing, text(""), mayBlock)
}

// sendEnd takes nil for success.
func (c *connection) sendEnd(err error) error {
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	return c.sendFrame(frameEnd, text(append([]byte{byte(result.Code())}, result.Message()...)))
}

// readFrameLocked returns a payload that is valid until the next call.
func (c *connection) readFrameLocked() (frameKind, []byte, error) {
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return 0, nil, c.failRead(err)
	}
	kind, sizeBytes := frameKind(header[0]), int(binary.BigEndian.Uint32(header[1:]))
	if sizeBytes > c.maxReceivedBytes {
		c.cancel(status.Errorf(codes.ResourceExhausted, "a message has %d bytes; the limit is %d", sizeBytes, c.maxReceivedBytes))
		return 0, nil, c.getError()
	}
	frame := slices.Grow(c.receiveBuffer, headerBytes+sizeBytes)[:headerBytes+sizeBytes]
	c.receiveBuffer = recycleBuffer(frame)
	if _, err := io.ReadFull(c.reader, frame); err != nil {
		return 0, nil, c.failRead(err)
	}
	return kind, frame[headerBytes:], nil
}

// skipPingsLocked returns when the next frame is of another kind.
func (c *connection) skipPingsLocked() error {
	for {
		header, err := c.reader.Peek(headerBytes)
		if err != nil {
			return c.failRead(err)
		}
		if frameKind(header[0]) != framePing {
			return nil
		}
		if _, _, err := c.readFrameLocked(); err != nil {
			return err
		}
	}
}

func (c *connection) failRead(err error) error {
	c.cancel(status.Errorf(codes.Unavailable, "read from the peer: %v", err))
	return c.getError()
}

// getError returns why the context has ended, as a gRPC status or io.EOF.
func (c *connection) getError() error {
	cause := context.Cause(c.ctx)
	if _, isStatus := status.FromError(cause); isStatus || errors.Is(cause, io.EOF) {
		return cause
	}
	return status.FromContextError(c.ctx.Err()).Err()
}

// receiveMessage returns io.EOF after the peer's successful end. target must be empty. It is
// not reset here, because that would drop the memory that a caller has kept for reuse.
func (c *connection) receiveMessage(target message) error {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	for c.ctx.Err() == nil {
		kind, content, err := c.readFrameLocked()
		switch {
		case err != nil:
			return err
		case kind == frameMessage || kind == frameCompressed:
			if err = c.decodeMessageLocked(kind, content, target); err == nil {
				return nil
			}
			c.cancel(status.Errorf(codes.Internal, "decode a message: %v", err))
		case kind == frameEnd && len(content) > 0:
			if code := codes.Code(content[0]); code != codes.OK {
				return status.Error(code, string(content[1:]))
			}
			return io.EOF
		case kind != framePing:
			c.cancel(status.Errorf(codes.Internal, "unexpected frame of kind %d", kind))
		}
	}
	return c.getError()
}

func (c *connection) decodeMessageLocked(kind frameKind, content []byte, target message) (err error) {
	if kind == frameCompressed {
		if content, err = c.decompressor.extractMessage(content, c.maxReceivedBytes); err != nil {
			return err
		}
	}
	// UnmarshalVT copies strings and bytes, so the buffer may be reused.
	return target.UnmarshalVT(content)
}

// SendMsg implements grpc.ClientStream and grpc.ServerStream.
func (c *connection) SendMsg(value any) error {
	return c.sendFrame(frameMessage, value.(message))
}

// noMetadata completes grpc.ClientStream and grpc.ServerStream.
type noMetadata struct{}

func (noMetadata) Header() (metadata.MD, error) { return nil, errors.ErrUnsupported }
func (noMetadata) Trailer() metadata.MD         { return nil }
func (noMetadata) SetHeader(metadata.MD) error  { return errors.ErrUnsupported }
func (noMetadata) SendHeader(metadata.MD) error { return errors.ErrUnsupported }
func (noMetadata) SetTrailer(metadata.MD)       {}
