package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestInvalidFirstFrameClosesTheConnection(t *testing.T) {
	for expected, frame := range map[string]*chargerpb.Uplink{
		`1: refuse hello_mismatch: charger_id must be "a", as in the certificate`:      newHello("b"),
		"1: refuse unsupported_version: protocol_version is 7, expected 1":             {Hello: &chargerpb.Hello{ProtocolVersion: 7, ChargerId: "a"}},
		"1: close malformed_frame: the first frame must be a hello":                    newStatus(1, 1),
		"1: close malformed_frame: exactly one of hello, status and probe must be set": {},
	} {
		h := newHarness(t)
		stream := h.openStream()
		h.sendClaim(stream, "north", 5, "a", "b")
		require.False(t, h.HandleFrame(h.Connect("a", nil), frame))
		h.requireFrames(expected)
		h.requireUplink(stream)
	}
}

func TestSafetyCutOvertakesAndSupersedes(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a", "b")
	first, second := h.connectCharger("a"), h.connectCharger("b")
	h.sendGrant(stream, first, wire.Lane_LANE_ROUTINE, 1)
	h.sendGrant(stream, second, wire.Lane_LANE_ROUTINE, 1)
	h.sendGrant(stream, second, wire.Lane_LANE_SAFETY, 2)
	h.requireFrames("2: grant 2", "1: grant 1")
	require.EqualValues(t, 1, h.GetCounters().SupersededDeliveries)
}

func TestNothingSupersedesTheOwnersClose(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	h.connectDevice("a", "bound")
	id := h.connectDevice("a", "replacement")
	h.PopUplink(stream)
	h.sendFrame(stream, id, wire.Lane_LANE_ROUTINE, &chargerpb.Downlink{Close: &chargerpb.Close{Reason: "another device", Refused: true}})
	h.sendGrant(stream, id, wire.Lane_LANE_ROUTINE, 1)
	h.requireFrames("2: refuse another device")
	h.requireUplink(stream, "detach 2")
}

func TestDisconnectDiscardsTheQueuedFrame(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	id := h.connectCharger("a")
	h.sendGrant(stream, id, wire.Lane_LANE_ROUTINE, 1)
	h.Disconnect(id, routing.ReasonDisconnected)
	h.sendGrant(stream, id, wire.Lane_LANE_ROUTINE, 2)
	h.requireFrames()
}

func TestDeviceDisplacesOnlyItsOwnConnections(t *testing.T) {
	h := newHarness(t)
	h.connectDevice("a", "bound")
	for range routing.MaxConnectionsPerCharger {
		h.connectDevice("a", "replacement")
	}
	h.connectDevice("a", "third")
	const detail = ` close duplicate: charger_id "a" has more than 4 connections`
	h.requireFrames("2:"+detail, "6:"+detail)
}

func TestFrameRateIsLimited(t *testing.T) {
	h := newHarness(t)
	id := h.connectCharger("a")
	h.advanceTime(time.Second)
	for range routing.MaxFramesPerSecond {
		require.True(t, h.HandleFrame(id, newStatus(1, 1)))
	}
	require.False(t, h.HandleFrame(id, newStatus(1, 1)))
	h.requireFrames("1: close rate_limit: more than 200 unsolicited frames in a second")
}

func TestAcknowledgementsAreNotRateLimited(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	id := h.connectCharger("a")
	const grantCount = 10 * routing.MaxFramesPerSecond
	for sequence := range uint64(grantCount) {
		h.sendGrant(stream, id, wire.Lane_LANE_ROUTINE, sequence)
		h.PopFrame()
	}
	for clock := range int64(grantCount) {
		require.True(t, h.HandleFrame(id, newStatus(1, clock)))
	}
}
