package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// fixture is a gateway whose controller has claimed the chargers "a" and "b".
type fixture struct {
	*testGateway
	authority   *pkitest.Authority
	controller  *fakeController
	attachments chan *wire.Attachment
	statuses    chan *wire.RelayedStatus
	detachments chan uint64
}

func newFixture(t *testing.T, maxConnections int) *fixture {
	t.Parallel()
	const capacity = 1000
	f := &fixture{
		authority:   pkitest.New(t),
		attachments: make(chan *wire.Attachment, capacity),
		statuses:    make(chan *wire.RelayedStatus, capacity),
		detachments: make(chan uint64, capacity),
	}
	f.testGateway = startGateway(t, f.authority, maxConnections)
	f.replaceController(1)
	return f
}

func (f *fixture) replaceController(epoch uint64) {
	claim := &wire.Claim{DepotId: "north", Epoch: epoch, ChargerIds: []string{"a", "b"}}
	f.controller = startController(f.t, f.authority, claim, func(_ context.Context, message *wire.RelayUplink) {
		sendAll(f.attachments, message.Attachments)
		sendAll(f.statuses, message.Statuses)
		sendAll(f.detachments, message.DetachedConnectionIds)
	})
	f.directory <- newDirectory(f.controller.address, epoch)
}

func sendAll[T any](channel chan T, values []T) {
	for _, value := range values {
		channel <- value
	}
}

func receiveValue[T any](t *testing.T, channel chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "no value was received")
	}
	return value
}

func (g *testGateway) dial(config *tls.Config) *testCharger {
	c, err := dialCharger(g.address, config)
	require.NoError(g.t, err)
	require.NoError(g.t, c.SetDeadline(time.Now().Add(testTimeout)))
	g.t.Cleanup(func() { c.Close() })
	return c
}

// attachCharger connects a new device and returns its connection id.
func (f *fixture) attachCharger(chargerID string) (*testCharger, uint64) {
	c := f.dial(f.authority.NewChargerConfig(chargerID))
	require.NoError(f.t, c.sendFrames(newHello(chargerID)))
	attachment := receiveValue(f.t, f.attachments)
	require.Equal(f.t, chargerID, attachment.ChargerId)
	return c, attachment.ConnectionId
}

// requireRoundTrip checks that a grant reaches the charger and a status the controller.
func (f *fixture) requireRoundTrip(c *testCharger, connectionID, sequence uint64) {
	f.t.Helper()
	f.controller.sendGrant(connectionID, sequence)
	f.acknowledgeGrant(c, connectionID, sequence)
}

// acknowledgeGrant reads a grant, answers it, and waits until the controller has the answer.
func (f *fixture) acknowledgeGrant(c *testCharger, connectionID, sequence uint64) {
	f.t.Helper()
	require.NoError(f.t, c.SetDeadline(time.Now().Add(testTimeout)))
	downlink, err := c.readFrame()
	require.NoError(f.t, err)
	require.Equal(f.t, sequence, downlink.Grant.GetSequence())
	status := newStatus(int64(sequence))
	status.Status.Sequence = sequence
	require.NoError(f.t, c.sendFrames(status))
	f.waitForStatus(connectionID, int64(sequence))
}

func (f *fixture) waitForStatus(connectionID uint64, clock int64) {
	f.t.Helper()
	for {
		if relayed := receiveValue(f.t, f.statuses); relayed.ConnectionId == connectionID && relayed.Status.Clock == clock {
			return
		}
	}
}

func requireClose(t *testing.T, c *testCharger, expected routing.CloseReason) *chargerpb.Close {
	t.Helper()
	downlink, err := c.readFrame()
	require.NoError(t, err)
	message := downlink.Close
	require.Contains(t, message.GetReason(), expected.String())
	_, err = c.readFrame()
	require.Error(t, err)
	return message
}

func TestFramesAreRelayedBothWays(t *testing.T) {
	f := newFixture(t, 0)
	c, id := f.attachCharger("a")
	for sequence := range uint64(500) {
		f.requireRoundTrip(c, id, sequence+1)
	}
	c.Close()
	require.Equal(t, id, receiveValue(t, f.detachments))
	f.waitForMetric("closed_connections_total", "disconnected", 1)
}

func TestDeferredStatusIsRelayedByATick(t *testing.T) {
	f := newFixture(t, 0)
	c, id := f.attachCharger("a")
	f.requireRoundTrip(c, id, 1)
	for sequence := uint64(2); sequence <= 4; sequence++ {
		f.controller.downlinks <- &wire.RelayDownlink{Deliveries: []*wire.Delivery{newDelivery(id, wire.Lane_LANE_ROUTINE, sequence)}}
		f.acknowledgeGrant(c, id, sequence)
	}
}

func TestFramesMaySpanRecordsAndShareThem(t *testing.T) {
	f := newFixture(t, 0)
	c, id := f.attachCharger("a")
	for _, value := range encodeFrames(newStatus(1)) {
		_, err := c.Write([]byte{value})
		require.NoError(t, err)
		time.Sleep(time.Millisecond)
	}
	f.waitForStatus(id, 1)

	var statuses []*chargerpb.Uplink
	for clock := range int64(150) {
		statuses = append(statuses, newStatus(1e15+clock))
	}
	require.NoError(t, c.sendFrames(statuses...))
	f.waitForStatus(id, 1e15+149)
}

func TestStatusIsReplayedToANewStreamAndANewOwner(t *testing.T) {
	f := newFixture(t, 0)
	c, id := f.attachCharger("a")
	f.requireRoundTrip(c, id, 1)

	f.controller.breakStream <- struct{}{}
	require.EqualValues(t, 1, receiveValue(t, f.attachments).Epoch)
	f.waitForStatus(id, 1)

	f.replaceController(2)
	require.EqualValues(t, 2, receiveValue(t, f.attachments).Epoch)
	f.waitForStatus(id, 1)
	f.requireRoundTrip(c, id, 2)
	f.waitForMetric("streams", "", 1)
}

func TestDevicesWithOneIDStayDistinct(t *testing.T) {
	f := newFixture(t, 0)
	original, originalID := f.attachCharger("a")
	replacement, replacementID := f.attachCharger("a")
	refusal := &chargerpb.Downlink{Close: &chargerpb.Close{Reason: "closed_by_owner", Refused: true}}
	f.controller.downlinks <- &wire.RelayDownlink{Deliveries: []*wire.Delivery{{ConnectionId: replacementID, Frame: refusal}}}
	require.True(t, requireClose(t, replacement, routing.ReasonClosedByOwner).Refused)
	f.requireRoundTrip(original, originalID, 1)
}

func TestChargerCannotSpeakForAnother(t *testing.T) {
	f := newFixture(t, 0)
	c := f.dial(f.authority.NewChargerConfig("a"))
	require.NoError(t, c.sendFrames(newHello("b")))
	require.True(t, requireClose(t, c, routing.ReasonHelloMismatch).Refused)
	require.Empty(t, f.attachments)
}

func TestOnlyChargerCertificatesOfTheClusterAreAccepted(t *testing.T) {
	f := newFixture(t, 0)
	anonymous := f.authority.NewChargerConfig("a")
	anonymous.GetClientCertificate = nil
	foreign := f.authority.NewChargerConfig("a")
	foreign.GetClientCertificate = pkitest.New(t).NewChargerConfig("a").GetClientCertificate
	controller := f.authority.NewCredentials(pki.RoleController, "a").ClientConfig(pki.RoleGateway)
	for _, config := range []*tls.Config{anonymous, foreign, controller} {
		// In TLS 1.3, a client learns of its rejection in its first read.
		_, err := f.dial(config).readFrame()
		require.Error(t, err)
	}
	f.waitForMetric("handshakes_total", "failed", 3)
}

func TestSessionResumesAtAnotherGatewayWithTheSameIdentity(t *testing.T) {
	f := newFixture(t, 0)
	config := f.authority.NewChargerConfig("a")
	first := f.dial(config)
	require.NoError(t, first.sendFrames(newHello("a")))
	original := receiveValue(t, f.attachments)
	f.requireRoundTrip(first, original.ConnectionId, 1)

	other := startGateway(t, f.authority, 0)
	other.directory <- newDirectory(f.controller.address, 1)
	other.waitForMetric("streams", "", 1)
	mismatched := other.dial(config)
	require.True(t, mismatched.ConnectionState().DidResume)
	require.NoError(t, mismatched.sendFrames(newHello("b")))
	requireClose(t, mismatched, routing.ReasonHelloMismatch)

	require.NoError(t, other.dial(config).sendFrames(newHello("a")))
	require.Equal(t, original.DeviceId, receiveValue(t, f.attachments).DeviceId)
	other.waitForMetric("handshakes_total", "resumed", 2)
}

func TestSilentClientsHoldNoHandshakePermit(t *testing.T) {
	f := newFixture(t, 0)
	for range 50 {
		silent, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		t.Cleanup(func() { silent.Close() })
	}
	f.attachCharger("a")
	require.Zero(t, f.getMetric("handshakes_total", "failed"), "the charger was admitted only after a timeout")
}

// fragmentingConn splits each TLS record over many TCP segments.
type fragmentingConn struct{ net.Conn }

func (c fragmentingConn) Write(data []byte) (int, error) {
	for fragment := range slices.Chunk(data, 3) {
		if _, err := c.Conn.Write(fragment); err != nil {
			return 0, err
		}
		time.Sleep(time.Millisecond)
	}
	return len(data), nil
}

// coalescingConn sends everything that was written since the last read in one segment.
type coalescingConn struct {
	net.Conn
	pending []byte
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Write(c.pending); err != nil {
		return 0, err
	}
	c.pending = nil
	return c.Conn.Read(buffer)
}

func TestRecordsMaySpanSegmentsAndShareThemWithTheHandshake(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"fragmented": func(c net.Conn) net.Conn { return fragmentingConn{c} },
		"coalesced":  func(c net.Conn) net.Conn { return &coalescingConn{Conn: c} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			tcpConnection, err := net.Dial("tcp", f.address)
			require.NoError(t, err)
			defer tcpConnection.Close()
			c := tls.Client(wrap(tcpConnection), f.authority.NewChargerConfig("a"))
			_, err = c.Write(encodeFrames(newHello("a"), newStatus(1)))
			require.NoError(t, err)
			go func() { _, _ = io.Copy(io.Discard, c) }()
			f.waitForStatus(receiveValue(t, f.attachments).ConnectionId, 1)
		})
	}
}

func TestBadInputClosesOnlyItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		input    []byte
		expected routing.CloseReason
	}{
		"oversized frame": {[]byte{0xff, 0xff}, routing.ReasonMalformedFrame},
		"empty frame":     {[]byte{0, 0}, routing.ReasonMalformedFrame},
		"invalid payload": {[]byte{0, 2, 0xff, 0xff}, routing.ReasonMalformedFrame},
		"frame flood":     {bytes.Repeat(encodeFrames(newStatus(1)), 5*routing.MaxFramesPerSecond), routing.ReasonRateLimit},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			healthy, healthyID := f.attachCharger("a")
			faulty, faultyID := f.attachCharger("b")
			_, err := faulty.Write(test.input)
			require.NoError(t, err)
			requireClose(t, faulty, test.expected)
			require.Equal(t, faultyID, receiveValue(t, f.detachments))
			f.waitForMetric("closed_connections_total", test.expected.String(), 1)
			f.requireRoundTrip(healthy, healthyID, 1)
		})
	}
}

func TestChargerThatDoesNotReadIsClosedAndBlocksNoOther(t *testing.T) {
	f := newFixture(t, 0)
	healthy, healthyID := f.attachCharger("a")
	stalled, stalledID := f.attachCharger("b")
	// Linux may otherwise grow the receive buffer to megabytes, which take longer to fill than routing.IdleTimeout.
	require.NoError(t, stalled.NetConn().(*net.TCPConn).SetReadBuffer(4096))
	for sequence := uint64(1); len(f.detachments) == 0; sequence++ {
		f.controller.sendGrant(stalledID, sequence)
		f.requireRoundTrip(healthy, healthyID, sequence)
	}
	f.waitForMetric("closed_connections_total", "slow_reader", 1)
}

func TestControllerThatDoesNotReadStillReachesChargers(t *testing.T) {
	f := newFixture(t, 0)
	c, id := f.attachCharger("a")
	// The controller blocks once the capacity of f.statuses is used up, and
	// unknown fields make each status large enough to fill the stream's window soon.
	status := newStatus(0)
	status.Status.ProtoReflect().SetUnknown(append([]byte{0xfa, 0x01, 0xc0, 0x03}, make([]byte, 448)...))
	const statusCount = 6000
	for status.Status.Clock < statusCount {
		status.Status.Clock++
		status.Status.Sequence++
		// Each status acknowledges a new cut, so only a full window defers it.
		f.controller.sendGrant(id, status.Status.Sequence)
		_, err := c.readFrame()
		require.NoError(t, err)
		require.NoError(t, c.sendFrames(status))
	}
	f.waitForMetric("received_frames_total", "", statusCount+1)
	require.Less(t, f.getMetric("uplink_batches_total", ""), float64(statusCount-1000))
	f.waitForStatus(id, statusCount)
}

func TestChargersOfAnUnreachableOwnerAreShed(t *testing.T) {
	f := newFixture(t, 0)
	c, _ := f.attachCharger("a")
	f.controller.stop()
	require.False(t, requireClose(t, c, routing.ReasonOwnerUnreachable).Refused)
}

func TestIdleChargerReceivesHeartbeats(t *testing.T) {
	f := newFixture(t, 0)
	c, _ := f.attachCharger("a")
	payload, err := c.reader.ReadPayload()
	require.NoError(t, err)
	downlink, err := c.decoder.Decode(payload)
	require.NoError(t, err)
	require.NotNil(t, downlink.Heartbeat)
}

func TestConnectionsPastTheLimitAreRejected(t *testing.T) {
	f := newFixture(t, 1)
	c, id := f.attachCharger("a")
	config := f.authority.NewChargerConfig("b")
	_, err := dialCharger(f.address, config)
	require.Error(t, err)
	f.waitForMetric("rejected_connections_total", "", 1)
	f.requireRoundTrip(c, id, 1)

	c.Close()
	require.Eventually(t, func() bool {
		next, err := dialCharger(f.address, config)
		return err == nil && next.Close() == nil
	}, testTimeout, pollInterval)
}

func TestLimitAboveTheOpenFileLimitIsAnError(t *testing.T) {
	err := gateway.Run(t.Context(), gateway.Config{
		Node: nodetest.New(t, pkitest.New(t), pki.RoleGateway, "gateway"), Listener: listenOnLoopback(t), MaxConnections: 1 << 30,
	})
	require.ErrorContains(t, err, "--max-connections 1073741824")
}

func TestDrainClosesConnectionsAndEndsReadiness(t *testing.T) {
	f := newFixture(t, 0)
	c, _ := f.attachCharger("a")
	require.NoError(t, f.node.CheckReadiness())
	f.stop()
	downlink, err := c.readFrame()
	require.NoError(t, err)
	require.Contains(t, downlink.Close.GetReason(), "draining")
	_, err = c.readFrame()
	require.ErrorIs(t, err, io.EOF)
	require.ErrorContains(t, f.node.CheckReadiness(), "draining")
}
