// Package frame reads and writes the frames of the charger protocol. A frame is
// a 2-byte big-endian length followed by that many bytes of an encoded
// chargerpb.Uplink or chargerpb.Downlink.
//
// Use Reader on a blocking connection and Split on the buffer of an event loop.
// Both yield payloads for UplinkDecoder and DownlinkDecoder. Nothing allocates
// for a Status, a Grant, a Fence or a Heartbeat.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// HeaderBytes is the size of the length prefix.
	HeaderBytes = 2
	// MaxPayloadBytes is the largest valid length.
	MaxPayloadBytes = 512
	// MaxBytes is the size of the largest frame.
	MaxBytes = HeaderBytes + MaxPayloadBytes
)

// ErrMalformed is wrapped by every error about the size or content of a frame.
// The connection cannot be used after it.
var ErrMalformed = errors.New("malformed frame")

// Message is a *chargerpb.Uplink or a *chargerpb.Downlink.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Append appends the frame of message to buffer. After an error it returns
// buffer at its original length.
func Append(buffer []byte, message Message) ([]byte, error) {
	payloadBytes := message.SizeVT()
	if err := checkLength(payloadBytes); err != nil {
		return buffer, err
	}
	start := len(buffer)
	end := start + HeaderBytes + payloadBytes
	buffer = slices.Grow(buffer, end-start)[:end]
	binary.BigEndian.PutUint16(buffer[start:], uint16(payloadBytes))
	if _, err := message.MarshalToSizedBufferVT(buffer[start+HeaderBytes:]); err != nil {
		return buffer[:start], fmt.Errorf("encode frame: %w", err)
	}
	return buffer, nil
}

// Split returns the payload of the first frame in buffer and the bytes after
// it, both as subslices. If the frame is incomplete, payload is nil and rest is
// buffer. An invalid length is an error as soon as the header is complete.
func Split(buffer []byte) (payload, rest []byte, err error) {
	if len(buffer) < HeaderBytes {
		return nil, buffer, nil
	}
	payloadBytes := int(binary.BigEndian.Uint16(buffer))
	if err := checkLength(payloadBytes); err != nil {
		return nil, buffer, err
	}
	end := HeaderBytes + payloadBytes
	if len(buffer) < end {
		return nil, buffer, nil
	}
	return buffer[HeaderBytes:end], buffer[end:], nil
}

func checkLength(payloadBytes int) error {
	if payloadBytes < 1 || payloadBytes > MaxPayloadBytes {
		return fmt.Errorf("%w: length %d is not between 1 and %d", ErrMalformed, payloadBytes, MaxPayloadBytes)
	}
	return nil
}

// Reader splits a byte stream into payloads. It has its own buffer of MaxBytes,
// so the source needs none.
type Reader struct {
	source io.Reader
	// unread is the part of buffer that was received and not yet returned.
	unread []byte
	buffer [MaxBytes]byte
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source}
}

// ReadPayload blocks until a frame is complete and returns its payload, which is
// valid until the next call. It returns io.EOF if the source ends between frames
// and io.ErrUnexpectedEOF if it ends inside one. After any other error of the
// source, such as a timeout, the next call resumes without losing bytes.
func (r *Reader) ReadPayload() ([]byte, error) {
	var readErr error
	for {
		payload, rest, err := Split(r.unread)
		switch {
		case payload != nil || err != nil:
			r.unread = rest
			return payload, err
		case errors.Is(readErr, io.EOF) && len(rest) > 0:
			return nil, io.ErrUnexpectedEOF
		case readErr != nil:
			return nil, readErr
		}
		keptBytes := copy(r.buffer[:], rest)
		var readBytes int
		readBytes, readErr = r.source.Read(r.buffer[keptBytes:])
		r.unread = r.buffer[:keptBytes+readBytes]
	}
}
