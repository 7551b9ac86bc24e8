package stream

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sockets "github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// connectToPeer returns a connection without TLS. Package node tests whole calls.
func connectToPeer(t *testing.T) (local *connection, peer net.Conn) {
	t.Helper()
	return connectToDistantPeer(t, 0)
}

// connectToDistantPeer adds roundTripMicros to what the kernel measures, and delays nothing.
func connectToDistantPeer(t *testing.T, roundTripMicros uint32) (local *connection, peer net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, err := NewSocket(accepted)
	require.NoError(t, err)
	socket.getTCPInfo = func(raw syscall.RawConn) (*unix.TCPInfo, error) {
		info, err := sockets.GetTCPInfo(raw)
		if err == nil {
			info.Min_rtt += roundTripMicros
		}
		return info, err
	}
	return newConnection(t.Context(), socket, socket), peer
}

func TestSilenceCountsOnlyWhileTheReceiverWaits(t *testing.T) {
	local, peer := connectToPeer(t)
	ticks := make(chan time.Time)
	go local.runPings(ticks)
	for range 2 * maxSilentIntervalCount {
		ticks <- time.Time{}
	}
	header := make([]byte, headerBytes)
	_, err := io.ReadFull(peer, header)
	require.NoError(t, err)
	assert.Equal(t, []byte{byte(framePing), 0, 0, 0, 0}, header)
	require.NoError(t, local.ctx.Err())

	receiveErrors := make(chan error)
	go func() { receiveErrors <- local.receiveMessage(&wire.WriteReplies{}) }()
	for {
		select {
		case ticks <- time.Time{}:
		case err := <-receiveErrors:
			assert.Equal(t, errSilentPeer, err)
			return
		}
	}
}

func TestMalformedInputEndsTheConnection(t *testing.T) {
	for name, test := range map[string]struct {
		input        []byte
		expectedCode codes.Code
	}{
		"length above the limit": {[]byte{byte(frameMessage), 0xff, 0, 0, 0}, codes.ResourceExhausted},
		"truncated payload":      {[]byte{byte(frameMessage), 0, 0, 0, 2, 8}, codes.Unavailable},
		"invalid message":        {[]byte{byte(frameMessage), 0, 0, 0, 1, 0xff}, codes.Internal},
		"end without a code":     {[]byte{byte(frameEnd), 0, 0, 0, 0}, codes.Internal},
		"unknown kind":           {[]byte{200, 0, 0, 0, 0}, codes.Internal},
	} {
		t.Run(name, func(t *testing.T) {
			local, peer := connectToPeer(t)
			_, err := peer.Write(test.input)
			require.NoError(t, err)
			require.NoError(t, peer.Close())
			assert.Equal(t, test.expectedCode, status.Code(local.receiveMessage(&wire.WriteReplies{})))
			assert.Error(t, local.ctx.Err())
		})
	}
}

// windowFillingBytes exceeds the kernel's buffers on both sides.
const windowFillingBytes = 16 << 20

func TestPeerThatStopsReadingKeepsItsConnection(t *testing.T) {
	t.Parallel()
	local, peer := connectToPeer(t)
	sendErrors := make(chan error, 1)
	go func() { sendErrors <- local.sendFrame(frameMessage, text(strings.Repeat("x", windowFillingBytes))) }()
	time.Sleep(2 * acknowledgementTimeout)
	_, err := io.CopyN(io.Discard, peer, headerBytes+windowFillingBytes)
	require.NoError(t, err)
	assert.NoError(t, <-sendErrors)
}

// dropIncomingPackets makes the kernel discard what connection receives before TCP sees it.
func dropIncomingPackets(t *testing.T, connection net.Conn) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
}

func TestUnreachablePeerLosesItsConnection(t *testing.T) {
	t.Parallel()
	for name, sizeBytes := range map[string]int{"open window": 1, "closed window": windowFillingBytes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			local, peer := connectToPeer(t)
			go func() {
				for local.sendFrame(frameMessage, text(strings.Repeat("x", sizeBytes))) == nil {
					time.Sleep(acknowledgementCheckInterval)
				}
			}()
			time.Sleep(time.Second)
			dropIncomingPackets(t, peer)
			require.Eventually(t, func() bool { return local.ctx.Err() != nil }, 6*acknowledgementTimeout, acknowledgementCheckInterval)
			assert.Equal(t, errUnreachablePeer, local.getError())
		})
	}
}

func TestFailedSendEndsAConnectionThatThePeerKeepsOpen(t *testing.T) {
	local, peer := connectToPeer(t)
	local.socket.startBuffering()
	require.NoError(t, local.socket.SetWriteDeadline(time.Unix(1, 0)))
	_, err := peer.Write([]byte{byte(frameMessage), 0, 0, 0, 0})
	require.NoError(t, err)

	require.ErrorIs(t, local.SendMsg(&wire.WriteReplies{}), io.EOF)

	assert.Equal(t, codes.Unavailable, status.Code(local.receiveMessage(&wire.WriteReplies{})))
}

func TestPingFollowsOnlyALoneMessageToADistantPeer(t *testing.T) {
	message, ping := []byte{byte(frameMessage), 0, 0, 0, 0}, []byte{byte(framePing), 0, 0, 0, 0}
	for roundTrip, expected := range map[time.Duration][]byte{0: slices.Concat(message, message), time.Minute: slices.Concat(message, ping, message)} {
		local, peer := connectToDistantPeer(t, uint32(roundTrip.Microseconds()))
		require.NoError(t, errors.Join(local.SendMsg(&wire.WriteReplies{}), local.SendMsg(&wire.WriteReplies{})))
		local.cancel(nil)
		received, err := io.ReadAll(peer)
		require.NoError(t, err)
		assert.Equal(t, expected, received)
	}
}

func TestBacklogCountsWhatTheKernelAndTheSocketHold(t *testing.T) {
	local, _ := connectToDistantPeer(t, 70_000)
	sender := &Sender[wire.WriteReplies]{connection: local}
	backlog, isDistant := sender.MeasureBacklog()
	require.True(t, isDistant)
	assert.Positive(t, backlog.GetRoomBytes(time.Millisecond))

	local.sendMutex.Lock()
	_, err := local.flushFrameLocked(frameMessage, text(makeRandomBytes(rand.NewChaCha8([32]byte{}), windowFillingBytes)), false)
	local.sendMutex.Unlock()
	require.NoError(t, err)
	backlog, _ = sender.MeasureBacklog()
	assert.Greater(t, backlog.UnsentBytes, windowFillingBytes/2)
	assert.Negative(t, backlog.GetRoomBytes(time.Millisecond))

	sender.connection, _ = connectToPeer(t)
	_, isDistant = sender.MeasureBacklog()
	assert.False(t, isDistant)
}

func TestInputIsUnreadUntilTheReceiverTakesIt(t *testing.T) {
	local, peer := connectToPeer(t)
	sender := &Sender[encodedMessage]{connection: local}
	require.False(t, sender.HasUnreadInput())
	_, err := peer.Write([]byte{byte(frameMessage), 0, 0, 0, 1, 'x'})
	require.NoError(t, err)
	require.Eventually(t, sender.HasUnreadInput, time.Minute, time.Millisecond)
	require.NoError(t, local.receiveMessage(&encodedMessage{}))
	require.False(t, sender.HasUnreadInput())
}

func TestAFlushThatMustNotBlockKeepsToTheWindow(t *testing.T) {
	local, _ := connectToPeer(t)
	local.socket.window = Window{Measure: func() (Delivery, bool) { return Delivery{OutstandingBytes: serverMarginBytes}, true }}
	_, err := local.socket.Write([]byte("entry"))
	require.NoError(t, err)
	for _, isWidened := range []bool{false, true} {
		WidenWindow(local.ctx, isWidened)
		isEmpty, err := local.socket.flush(false)
		require.NoError(t, err)
		require.Equal(t, isWidened, isEmpty)
	}
}

func TestAWidenedWindowBoundsALargeMessage(t *testing.T) {
	local, _ := connectToPeer(t)
	const messageBytes = 1 << 20
	countSentBytes := func() int { return messageBytes - int(local.socket.unsentBytes.Load()) }
	local.socket.window = Window{Measure: func() (Delivery, bool) { return Delivery{OutstandingBytes: countSentBytes()}, true }}
	WidenWindow(local.ctx, true)
	_, err := local.socket.Write(make([]byte, messageBytes))
	require.NoError(t, err)
	_, err = local.socket.flush(false)
	require.NoError(t, err)
	require.Greater(t, countSentBytes(), serverMarginBytes)
	require.LessOrEqual(t, countSentBytes(), serverMarginBytes+urgentRoomBytes)
}
