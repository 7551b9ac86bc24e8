package routing_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var probe = &chargerpb.Uplink{Probe: &chargerpb.Probe{}}

func newStandbyHarness(t *testing.T) (*harness, *routing.Stream, routing.ConnectionID) {
	h := newHarness(t)
	stream := h.openStream()
	h.setOwner("controller", 5)
	h.sendClaim(stream, "north", 5, "a", "b")
	id := h.ConnectStandby("a", []byte("device"))
	h.HandleFrame(id, newStatus(1, 1))
	return h, stream, id
}

func TestStandbySessionGetsHeartbeatsOnlyOnRequest(t *testing.T) {
	h, stream, id := newStandbyHarness(t)
	require.True(t, h.PopUplink(stream).Attachments[0].IsStandby)
	require.Equal(t, []int{0, 1}, []int{h.GetConnectionCount(), h.GetStandbyCount()})
	h.advanceTime(30 * time.Second)
	h.requireFrames()
	h.HandleFrame(id, probe)
	h.requireFrames("1: heartbeat")
	h.sendGrant(stream, id, wire.Lane_LANE_ROUTINE, 1)
	h.HandleFrame(id, probe)
	h.requireFrames("1: grant 1")
}

func TestSoleStandbySessionEndsUnlessTheChargerAnswers(t *testing.T) {
	h, stream, id := newStandbyHarness(t)
	for _, isAnswered := range []bool{true, false} {
		h.HandleDownlink(stream, &wire.RelayDownlink{SoleConnectionIds: []uint64{id}})
		h.advanceTime(routing.SolePathDelay + 2*routing.SweepInterval)
		_, frame, _ := h.PopFrame()
		require.True(t, frame.GetHeartbeat().GetRequestsProbes())
		if isAnswered {
			h.HandleFrame(id, probe)
			h.requireFrames("1: heartbeat")
		}
		h.advanceTime(routing.SolePathTimeout + routing.SweepInterval)
		require.Equal(t, isAnswered, h.GetStandbyCount() == 1)
	}
}

func TestNewStandbySessionReplacesOnlyTheDevicesPreviousOne(t *testing.T) {
	h, _, _ := newStandbyHarness(t)
	h.connectCharger("a")
	for range 2 * routing.MaxConnectionsPerCharger {
		h.ConnectStandby("a", []byte("device"))
	}
	require.Equal(t, []int{1, 1}, []int{h.GetConnectionCount(), h.GetStandbyCount()})
}

func TestAnswerToASafetyCutOvertakesAttachments(t *testing.T) {
	h, stream, _ := newStandbyHarness(t)
	id := h.connectCharger("b")
	h.requireUplink(stream, "attach 1 to north@5", "attach 2 to north@5", "status 1 at 1/1", "status 2 at 1/1")
	h.sendGrant(stream, id, wire.Lane_LANE_SAFETY, 4)
	h.connectCharger("a")
	h.HandleFrame(id, &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: 2, Sequence: 4}})
	h.requireUplink(stream, "attach 3 to north@5", "status 2 at 1/2", "status 3 at 1/1")
}

func TestPingIsEchoedWithTheNextTick(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.advanceTime(tickInterval)
	h.HandleDownlink(stream, &wire.RelayDownlink{PingNumber: 7})
	require.False(t, stream.HasUplink())
	h.advanceTime(tickInterval)
	require.True(t, stream.HasUplink())
	require.EqualValues(t, 7, h.PopUplink(stream).PingNumber)
	require.Nil(t, h.PopUplink(stream))
}

func TestBacklogNeitherProbesNorEndsASoleStandbySession(t *testing.T) {
	h, stream, id := newStandbyHarness(t)
	h.HandleDownlink(stream, &wire.RelayDownlink{SoleConnectionIds: []uint64{id}})
	h.SetBacklogged(true)
	h.advanceTime(5 * routing.SolePathTimeout)
	h.requireFrames()

	h.SetBacklogged(false)
	h.advanceTime(routing.SolePathTimeout - tickInterval)
	require.Equal(t, 1, h.GetStandbyCount())
	h.advanceTime(2 * routing.SweepInterval)
	require.Zero(t, h.GetStandbyCount())
}

func TestAnswersToProbesGetHalfOfABackloggedOutput(t *testing.T) {
	const backlogLength = 100
	h, chargerIDs := newHarness(t), make([]string, backlogLength+2)
	for index := range chargerIDs {
		chargerIDs[index] = strconv.Itoa(index)
	}
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, chargerIDs...)
	for index, chargerID := range chargerIDs {
		if id := h.connectCharger(chargerID); index <= backlogLength {
			h.sendGrant(stream, id, wire.Lane_LANE_CUT, 1)
		}
	}
	h.SetBacklogged(true)
	for range 3 {
		h.HandleFrame(backlogLength+1, probe)
		h.HandleFrame(backlogLength+2, probe)
	}

	var actual []string
	for range 5 {
		id, frame, _ := h.PopFrame()
		actual = append(actual, fmt.Sprint(id, frame.Grant != nil))
	}
	require.Equal(t, []string{"101 true", "1 true", "102 false", "2 true", "3 true"}, actual)
	require.Equal(t, backlogLength-3, h.GetQueuedFrameCount())
}

func TestOnlySafetyCutsExceedTheFrameLimit(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a", "b", "c", "d")
	for _, chargerID := range []string{"a", "b", "c", "d"} {
		h.sendGrant(stream, h.connectCharger(chargerID), wire.Lane_LANE_CUT, 1)
	}
	h.LimitFrames(1)
	h.requireFrames("1: grant 1")
	require.Zero(t, h.GetDueFrameCount())

	h.sendGrant(stream, 3, wire.Lane_LANE_CUT, 2)
	h.sendGrant(stream, 4, wire.Lane_LANE_SAFETY, 2)
	require.Equal(t, 1, h.GetDueFrameCount())
	h.requireFrames("4: grant 2")

	h.advanceTime(tickInterval)
	h.requireFrames("2: grant 1")
	h.LimitFrames(0)
	h.requireFrames("3: grant 2")
}

func TestStalledGatewayShedsOnlyChargersWithOnePath(t *testing.T) {
	h, stream, _ := newStandbyHarness(t)
	h.setOwner("controller-1", 5)
	h.connectCharger("b")
	h.CloseStream(stream)
	for range 5 * routing.ShedTimeout / tickInterval {
		h.RecordStall(tickInterval * 9 / 10)
		h.advanceTime(tickInterval)
	}
	require.Zero(t, h.GetConnectionCount())
	require.Equal(t, 1, h.GetStandbyCount())

	h.advanceTime(routing.ShedTimeout)
	require.Zero(t, h.GetStandbyCount(), "the time in which the gateway runs must count")
}

func TestOnlyALastingBacklogDropsSpareFrames(t *testing.T) {
	h, stream, id := newStandbyHarness(t)
	sendSpare := func(lane wire.Lane, sequence uint64) {
		frame := &chargerpb.Downlink{Grant: &chargerpb.Grant{Sequence: sequence}}
		h.HandleDownlink(stream, &wire.RelayDownlink{Deliveries: []*wire.Delivery{{ConnectionId: id, Lane: lane, Frame: frame, IsSpare: true}}})
	}
	h.SetBacklogged(true)
	sendSpare(wire.Lane_LANE_CUT, 1)
	h.advanceTime(routing.OverloadDelay - tickInterval)
	sendSpare(wire.Lane_LANE_CUT, 2)
	h.advanceTime(tickInterval)
	sendSpare(wire.Lane_LANE_CUT, 3)
	h.requireFrames("1: grant 2")

	sendSpare(wire.Lane_LANE_SAFETY, 4)
	h.requireFrames("1: grant 4")
	h.advanceTime(tickInterval)
	sendSpare(wire.Lane_LANE_ROUTINE, 5)
	h.requireFrames("1: grant 5")
}
