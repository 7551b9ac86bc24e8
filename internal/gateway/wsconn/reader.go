package wsconn

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// The event loop handles at most maxInlineFrameCount frames of one read, and no message above
	// maxInlineBytes. That keeps any connection's turn under a millisecond.
	maxInlineFrameCount = 8
	maxInlineBytes      = 4 << 10
	// finalBlock follows flushMarker, so that a decompressor reports io.EOF.
	finalBlock = "\x01\x00\x00\xff\xff"
)

var (
	// ErrMessageTooBig is a cause of Handler.HandleEnd.
	ErrMessageTooBig = fmt.Errorf("read limited to %d bytes for each message", codec.MaxMessageBytes)

	errIncomplete     = errors.New("the frame is incomplete")
	errNeedsGoroutine = errors.New("the next step would block the event loop")
	errClosedByPeer   = errors.New("the peer has sent a close frame")
)

// reader belongs to the event loop, and while the socket is paused to the goroutine of catchUp.
type reader struct {
	conn    *Conn
	handler Handler
	// input is what has arrived and has not been handled, or nil.
	input []byte
	// fragments is the start of a message, if isFragmented is set.
	fragments    []byte
	isFragmented bool
	compression  wsflate.MessageState

	limiter rate.Limiter
	// delay must pass before the next frame is handled.
	delay time.Duration
	// isDelayTransferable is set if a large message has caused delay.
	isDelayTransferable bool

	budget *Budget
	// share is nil unless the present message is large.
	share *share

	// headerSource and headerBuffer are fields only to spare each frame two allocations.
	headerSource bytes.Reader
	headerBuffer [ws.MaxHeaderSize]byte
}

// HandleReadable is for the handler of polled.Set.Run, which reports the Conn as its socket's owner. It may overwrite buffer.
func (c *Conn) HandleReadable(buffer []byte) {
	r := &c.reader
	input := buffer[:0]
	if r.input != nil {
		input = r.input
	}
	input, readErr := c.socket.AppendAvailable(input)
	err := r.handleInput(input, false)
	if errors.Is(err, errNeedsGoroutine) {
		c.socket.Pause()
		go r.catchUp(readErr)
	} else if err = cmp.Or(err, readErr); err != nil {
		r.end(err)
	}
}

// catchUp handles the input that the event loop has left, and returns the paused socket to the loop.
// readErr is that of the latest read.
func (r *reader) catchUp(readErr error) {
	err := cmp.Or(r.handleInput(r.input, true), readErr)
	if err == nil {
		err = r.conn.socket.Resume(r.conn)
	}
	if err != nil {
		r.end(err)
	}
}

// handleInput handles the complete frames in input, which starts with r.input, and stores the rest there.
func (r *reader) handleInput(input []byte, mayBlock bool) (err error) {
	r.budget.recordIdle(r.share, false)
	rest := input
	for frameCount := 0; err == nil && (len(rest) > 0 || r.delay > 0); frameCount++ {
		switch {
		case !mayBlock && (r.delay > 0 || frameCount == maxInlineFrameCount):
			err = errNeedsGoroutine
		case r.delay > 0:
			err = r.conn.runUntilShutDown(r.waitForDelay)
		default:
			rest, err = r.handleFrame(rest, mayBlock)
		}
	}
	switch {
	case len(rest) == 0:
		r.input = nil
	case r.input != nil && len(rest) == len(input):
		r.input = rest
	default:
		r.input = bytes.Clone(rest)
	}
	if err == nil || errors.Is(err, errIncomplete) {
		r.budget.recordIdle(r.share, true)
		return nil
	}
	return err
}

// handleFrame returns the input after its first frame. After errIncomplete or errNeedsGoroutine, it returns all of it.
func (r *reader) handleFrame(input []byte, mayBlock bool) ([]byte, error) {
	header, rest, err := r.parseHeader(input)
	if err != nil {
		return input, err
	}
	isData, messageBytes := header.OpCode.IsData(), len(r.fragments)+int(header.Length)
	if isData && messageBytes > LargeMessageBytes {
		// Only an uncompressed final frame shows the size of its message.
		byteCount := codec.MaxMessageBytes
		if header.Fin && !r.compression.IsCompressed() {
			byteCount = messageBytes
		}
		err = r.acquireShare(byteCount, mayBlock)
	}
	switch {
	case err != nil:
		return input, err
	case len(rest) < int(header.Length):
		return input, errIncomplete
	case isData && header.Fin && !mayBlock && (messageBytes > maxInlineBytes || r.compression.IsCompressed()):
		return input, errNeedsGoroutine
	}
	payload, rest := rest[:header.Length], rest[header.Length:]
	if header.Masked {
		ws.Cipher(payload, header.Mask, 0)
	}
	if isLarge := isData && r.share != nil; header.Fin {
		r.countBytes(len(payload)+messageOverheadBytes, isLarge)
	} else {
		r.countBytes(len(payload)+ws.MaxHeaderSize, isLarge)
	}
	switch header.OpCode {
	case ws.OpPing:
		r.handler.HandlePing()
		r.conn.writeFrame(ws.Header{Fin: true, OpCode: ws.OpPong}, payload)
	case ws.OpPong:
		r.handler.HandlePong()
	case ws.OpClose:
		r.conn.writeCloseFrame(ws.StatusNormalClosure, "")
		err = errClosedByPeer
	default:
		err = r.handleData(payload, header.Fin)
	}
	return rest, err
}

func (r *reader) parseHeader(input []byte) (header ws.Header, rest []byte, err error) {
	r.headerSource.Reset(input)
	header, err = ws.ReadHeaderBuffer(&r.headerSource, r.headerBuffer[:])
	rest = input[len(input)-r.headerSource.Len():]
	r.headerSource.Reset(nil)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return header, nil, errIncomplete
	}
	if err == nil && r.conn.isCompressed {
		header, err = r.compression.UnsetBits(header)
	}
	state := ws.StateServerSide
	if r.conn.isClient {
		state = ws.StateClientSide
	}
	if r.isFragmented {
		state = state.Set(ws.StateFragmented)
	}
	if err == nil {
		err = ws.CheckHeader(header, state)
	}
	if err == nil && header.OpCode.IsData() && header.Length > int64(codec.MaxMessageBytes-len(r.fragments)) {
		err = ErrMessageTooBig
	}
	return header, rest, err
}

func (r *reader) handleData(payload []byte, isFinal bool) (err error) {
	if r.isFragmented || !isFinal {
		r.fragments = append(r.fragments, payload...)
		payload = r.fragments
	}
	if r.isFragmented = !isFinal; r.isFragmented {
		return nil
	}
	r.fragments = nil
	defer r.releaseShare()
	if r.compression.IsCompressed() {
		compressedBytes := len(payload)
		if payload, err = r.decompressMessage(payload); err != nil {
			return err
		}
		r.countBytes(max(len(payload)-compressedBytes, 0), r.share != nil)
	}
	r.handler.HandleMessage(payload)
	return nil
}

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// decompressMessage may block.
func (r *reader) decompressMessage(compressed []byte) ([]byte, error) {
	message, err := decompressPrefix(compressed, LargeMessageBytes+1)
	if err == nil && len(message) > LargeMessageBytes {
		if err = r.acquireShare(codec.MaxMessageBytes, true); err == nil {
			message, err = decompressPrefix(compressed, codec.MaxMessageBytes+1)
		}
	}
	if len(message) > codec.MaxMessageBytes {
		return nil, ErrMessageTooBig
	}
	return message, err
}

func decompressPrefix(compressed []byte, maxBytes int64) ([]byte, error) {
	decompressor := decompressors.Get().(io.Reader)
	defer decompressors.Put(decompressor)
	source := io.MultiReader(bytes.NewReader(compressed), strings.NewReader(flushMarker+finalBlock))
	if err := decompressor.(flate.Resetter).Reset(source, nil); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(decompressor, maxBytes))
}

func (r *reader) acquireShare(byteCount int, mayBlock bool) (err error) {
	switch {
	case r.share != nil:
	case !mayBlock:
		err = errNeedsGoroutine
	default:
		r.share, err = r.budget.acquireShare(r.conn, int64(byteCount))
	}
	return err
}

func (r *reader) releaseShare() {
	r.budget.releaseShare(r.share)
	r.share = nil
}

func (r *reader) end(cause error) {
	if _, isProtocolError := errors.AsType[ws.ProtocolError](cause); isProtocolError {
		r.conn.writeCloseFrame(ws.StatusProtocolError, cause.Error())
	} else if errors.Is(cause, ErrMessageTooBig) {
		r.conn.writeCloseFrame(ws.StatusMessageTooBig, cause.Error())
	}
	r.releaseShare()
	r.input, r.fragments = nil, nil
	r.conn.stopWaiting()
	r.handler.HandleEnd(cause)
	r.conn.socket.Close()
}
