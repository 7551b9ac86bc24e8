package frame_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

var downlinks = []*chargerpb.Downlink{
	{Grant: &chargerpb.Grant{Epoch: 7, Sequence: 3, LimitAmps: 32, FallbackAmps: 6, BootId: 1, ExpiresAt: 29_700_000}},
	{Grant: &chargerpb.Grant{Epoch: 7, Sequence: 4}},
	{Fence: &chargerpb.Fence{Epoch: 8}},
	{Heartbeat: &chargerpb.Heartbeat{}},
	{Close: &chargerpb.Close{Reason: strings.Repeat("x", frame.MaxPayloadBytes-6)}},
}

func encodeDownlinks(t testing.TB) []byte {
	var stream []byte
	for _, message := range downlinks {
		var err error
		stream, err = frame.Append(stream, message)
		require.NoError(t, err)
	}
	return stream
}

func TestReaderReturnsEveryFrameAtAnySegmentation(t *testing.T) {
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		reader := frame.NewReader(wrap(bytes.NewReader(encodeDownlinks(t))))
		var decoder frame.DownlinkDecoder
		for _, expected := range downlinks {
			payload, err := reader.ReadPayload()
			require.NoError(t, err)
			actual, err := decoder.Decode(payload)
			require.NoError(t, err)
			require.True(t, expected.EqualVT(actual), "expected %v, actual %v", expected, actual)
		}
		_, err := reader.ReadPayload()
		require.Equal(t, io.EOF, err)
	}
}

func TestReaderResumesAfterTimeout(t *testing.T) {
	reader := frame.NewReader(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader([]byte{0, 1, 42}))))
	_, err := reader.ReadPayload()
	require.ErrorIs(t, err, iotest.ErrTimeout)
	payload, err := reader.ReadPayload()
	require.NoError(t, err)
	require.Equal(t, []byte{42}, payload)
}

func TestReaderReportsInvalidStream(t *testing.T) {
	for stream, expected := range map[string]error{
		"\x00":         io.ErrUnexpectedEOF,
		"\x00\x02\x1a": io.ErrUnexpectedEOF,
		"\x00\x00":     frame.ErrMalformed,
		"\x02\x01":     frame.ErrMalformed,
	} {
		_, err := frame.NewReader(strings.NewReader(stream)).ReadPayload()
		require.ErrorIs(t, err, expected, "stream %q", stream)
	}
}

func TestAppendRefusesOversizedMessage(t *testing.T) {
	message := &chargerpb.Downlink{Close: &chargerpb.Close{Reason: strings.Repeat("x", frame.MaxPayloadBytes-5)}}
	buffer, err := frame.Append([]byte{1}, message)
	require.ErrorContains(t, err, "length 513")
	require.Equal(t, []byte{1}, buffer)
}

func TestDecodeRequiresExactlyOneField(t *testing.T) {
	payload, err := (&chargerpb.Uplink{Hello: &chargerpb.Hello{}, Status: &chargerpb.Status{}}).MarshalVT()
	require.NoError(t, err)
	_, err = new(frame.UplinkDecoder).Decode(payload)
	require.ErrorContains(t, err, "2 fields are set")
	_, err = new(frame.DownlinkDecoder).Decode([]byte{0x78, 0x01})
	require.ErrorContains(t, err, "0 fields are set")
}

func TestRoundTripDoesNotAllocate(t *testing.T) {
	uplink := &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: 5}}
	buffer := make([]byte, 0, frame.MaxBytes)
	source := bytes.NewReader(nil)
	reader := frame.NewReader(source)
	var uplinkDecoder frame.UplinkDecoder
	var downlinkDecoder frame.DownlinkDecoder
	var uplinkErr, downlinkErr error
	require.Zero(t, testing.AllocsPerRun(100, func() {
		buffer, _ = frame.Append(buffer[:0], uplink)
		buffer, _ = frame.Append(buffer, downlinks[0])
		source.Reset(buffer)
		payload, _ := reader.ReadPayload()
		_, uplinkErr = uplinkDecoder.Decode(payload)
		payload, _ = reader.ReadPayload()
		_, downlinkErr = downlinkDecoder.Decode(payload)
	}))
	require.NoError(t, uplinkErr)
	require.NoError(t, downlinkErr)
}

// FuzzStream checks that Reader agrees with Split on any bytes, and that reused
// decoders agree with decoding into new messages.
func FuzzStream(f *testing.F) {
	f.Add(encodeDownlinks(f))
	f.Add([]byte{0, 4, 0x12, 2, 8, 1, 0, 2, 0x12, 0, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frame.NewReader(iotest.HalfReader(bytes.NewReader(stream)))
		var uplinkDecoder frame.UplinkDecoder
		var downlinkDecoder frame.DownlinkDecoder
		for {
			payload, rest, _ := frame.Split(stream)
			actualPayload, err := reader.ReadPayload()
			require.Equal(t, payload, actualPayload)
			if payload == nil {
				require.Error(t, err)
				return
			}
			stream = rest
			if actual, err := uplinkDecoder.Decode(payload); err == nil {
				expected := &chargerpb.Uplink{}
				require.NoError(t, expected.UnmarshalVT(payload))
				require.True(t, expected.EqualVT(actual))
			}
			if actual, err := downlinkDecoder.Decode(payload); err == nil {
				expected := &chargerpb.Downlink{}
				require.NoError(t, expected.UnmarshalVT(payload))
				require.True(t, expected.EqualVT(actual))
			}
		}
	})
}
