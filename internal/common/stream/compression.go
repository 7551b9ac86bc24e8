package stream

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
)

// A TCP connection with CUBIC carries about 1.22 MSS / (round trip * sqrt(loss)), which is 250 kB/s at 70 ms and 1%.
// The messages of a slow connection therefore form one zstd stream, so that each can refer to earlier
// ones. That makes the store's log 4 times smaller; compressing each message alone gave 2. See journal/zones.md.
const (
	// minCompressedBytes spares the streams of heartbeats and replies the 5 MiB that the two ends need.
	minCompressedBytes     = 200
	compressionWindowBytes = 1 << 20
	// The payload of a frameCompressed starts with the size of its message.
	messageSizeBytes = 4
	// The recent ratio is that of about ratioHorizonBytes of messages. maxExpectedRatio bounds its error if the next ones do not compress.
	ratioHorizonBytes, maxExpectedRatio = 64 << 10, 4
)

// compressor's zero value is ready to use.
type compressor struct {
	encoder *zstd.Encoder
	frame   []byte
	// savedShare is the recent share of the bytes that compression has saved, as a math.Float64bits.
	savedShare atomic.Uint64
}

func (c *compressor) recordFrame(messageBytes, frameBytes int) {
	previous, weight := math.Float64frombits(c.savedShare.Load()), min(float64(messageBytes)/ratioHorizonBytes, 1)
	c.savedShare.Store(math.Float64bits(previous + weight*(1-float64(frameBytes)/float64(messageBytes)-previous)))
}

// getRatio may be called concurrently. It is 1 before the first frame.
func (c *compressor) getRatio() float64 {
	return min(1/(1-math.Float64frombits(c.savedShare.Load())), maxExpectedRatio)
}

// Write receives the output of the encoder.
func (c *compressor) Write(data []byte) (int, error) {
	c.frame = append(c.frame, data...)
	return len(data), nil
}

// buildFrame returns a frameCompressed that is valid until the next call.
func (c *compressor) buildFrame(encodedMessage []byte) (frame []byte, err error) {
	if c.encoder == nil {
		c.encoder, err = zstd.NewWriter(c, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowBytes), zstd.WithEncoderCRC(false))
		if err != nil {
			return nil, err
		}
	}
	c.frame = binary.BigEndian.AppendUint32(append(c.frame, make([]byte, headerBytes)...), uint32(len(encodedMessage)))
	if _, err = c.encoder.Write(encodedMessage); err == nil {
		err = c.encoder.Flush()
	}
	frame, c.frame = c.frame, recycleBuffer(c.frame)
	putHeader(frame, frameCompressed)
	c.recordFrame(len(encodedMessage), len(frame))
	return frame, err
}

// decompressor's zero value is ready to use. It starts no goroutine, and so needs no Close.
type decompressor struct {
	decoder *zstd.Decoder
	input   bytes.Reader
	output  []byte
}

// extractMessage takes the payload of the next frameCompressed. Its result is valid until the next call.
func (d *decompressor) extractMessage(payload []byte, maxBytes int) (encodedMessage []byte, err error) {
	if len(payload) < messageSizeBytes {
		return nil, io.ErrUnexpectedEOF
	}
	sizeBytes := int(binary.BigEndian.Uint32(payload))
	if sizeBytes > maxBytes {
		return nil, fmt.Errorf("it has %d bytes after decompression; the limit is %d", sizeBytes, maxBytes)
	}
	d.input.Reset(payload[messageSizeBytes:])
	defer d.input.Reset(nil)
	if d.decoder == nil {
		d.decoder, err = zstd.NewReader(&d.input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowBytes))
		if err != nil {
			return nil, err
		}
	}
	encodedMessage = slices.Grow(d.output, sizeBytes)[:sizeBytes]
	d.output = recycleBuffer(encodedMessage)
	_, err = io.ReadFull(d.decoder, encodedMessage)
	return encodedMessage, err
}
