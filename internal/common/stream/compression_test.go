package stream

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func makeRandomBytes(random *rand.ChaCha8, count int) []byte {
	data := make([]byte, count)
	_, _ = random.Read(data)
	return data
}

func TestMessagesOfAllSizesSurviveCompression(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var sender compressor
	var receiver decompressor
	// zstd's blocks have 128 KiB.
	for _, sizeBytes := range []int{minCompressedBytes, 128<<10 - 1, 128 << 10, 128<<10 + 1, 300, 3 * compressionWindowBytes, 300} {
		for _, expected := range [][]byte{makeRandomBytes(random, sizeBytes), bytes.Repeat([]byte{7}, sizeBytes)} {
			frame, err := sender.buildFrame(expected)
			require.NoError(t, err)
			actual, err := receiver.extractMessage(frame[headerBytes:], MaxMessageBytes)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "message of %d bytes", sizeBytes)
		}
	}
}

func TestCompressionRefersToEarlierMessages(t *testing.T) {
	var sender compressor
	message := makeRandomBytes(rand.NewChaCha8([32]byte{}), 4000)
	first, err := sender.buildFrame(message)
	require.NoError(t, err)
	assert.Greater(t, len(first), len(message))
	second, err := sender.buildFrame(message)
	require.NoError(t, err)
	assert.Less(t, len(second), 100)
}

func TestMalformedCompressedPayloadIsRefused(t *testing.T) {
	frame, err := new(compressor).buildFrame(make([]byte, 1000))
	require.NoError(t, err)
	valid := frame[headerBytes:]
	for name, payload := range map[string][]byte{
		"no size":              {0},
		"size above the limit": append([]byte{0xff, 0, 0, 0}, valid[messageSizeBytes:]...),
		"size above the data":  append([]byte{0, 0, 8, 0}, valid[messageSizeBytes:]...),
		"truncated":            valid[:len(valid)-1],
		"not zstd":             {0, 0, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8},
	} {
		_, err := new(decompressor).extractMessage(payload, MaxMessageBytes)
		assert.Error(t, err, name)
	}
}

func TestOnlySlowConnectionsCompress(t *testing.T) {
	for name, test := range map[string]struct {
		roundTripMicros uint32
		sizeBytes       int
		expectedKind    frameKind
		// retransmittedCount is of 10,000 segments.
		retransmittedCount uint32
	}{
		"near":                 {1_000, 5000, frameMessage, 100},
		"distant without loss": {3_000, 5000, frameMessage, 5},
		"distant with loss":    {3_000, 5000, frameCompressed, 20},
		"remote":               {20_000, 5000, frameCompressed, 0},
		"remote and small":     {20_000, minCompressedBytes - 1, frameMessage, 0},
	} {
		t.Run(name, func(t *testing.T) {
			local, peer := connectToDistantPeer(t, test.roundTripMicros)
			var observer Socket
			observer.recordLoss(&unix.TCPInfo{Data_segs_out: 10_000, Total_retrans: test.retransmittedCount})
			local.socket.isLossy.Store(observer.isLossy.Load())
			expected := text(strings.Repeat("x", test.sizeBytes))
			require.NoError(t, local.sendFrame(frameMessage, expected))
			header := make([]byte, headerBytes)
			_, err := io.ReadFull(peer, header)
			require.NoError(t, err)
			assert.Equal(t, test.expectedKind, frameKind(header[0]))

			_, err = io.Copy(peer, io.MultiReader(bytes.NewReader(header), io.LimitReader(peer, int64(binary.BigEndian.Uint32(header[1:])))))
			require.NoError(t, err)
			var echo encodedMessage
			require.NoError(t, local.receiveMessage(&echo))
			assert.Equal(t, expected, echo.text)
		})
	}
}

func TestTheExpectedRatioFollowsTheRecentMessages(t *testing.T) {
	var c compressor
	require.InDelta(t, 1, c.getRatio(), 0)
	_, err := c.buildFrame(make([]byte, ratioHorizonBytes))
	require.NoError(t, err)
	require.InDelta(t, maxExpectedRatio, c.getRatio(), 0)
	_, err = c.buildFrame(makeRandomBytes(rand.NewChaCha8([32]byte{}), ratioHorizonBytes))
	require.NoError(t, err)
	require.InDelta(t, 1, c.getRatio(), 0.01)
}
