package routing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// sweepSlack covers one sweep to notice a state and one to act on its timeout.
const sweepSlack = 2 * routing.SweepInterval

// newServingHarness has charger "a" attached to the owner of depot "north".
func newServingHarness(t *testing.T) (*harness, *routing.Stream) {
	h := newHarness(t)
	h.setOwner("controller-1", 5)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	h.connectCharger("a")
	h.advanceTime(time.Second)
	return h, stream
}

func TestShedding(t *testing.T) {
	const isKept = routing.CloseReasonCount
	for _, test := range []struct {
		name           string
		injectFault    func(*harness, *routing.Stream)
		expectedReason routing.CloseReason
	}{
		{"stream to a live owner is broken", func(h *harness, stream *routing.Stream) { h.CloseStream(stream) }, routing.ReasonOwnerUnreachable},
		{"claim of a new owner is missing", func(h *harness, _ *routing.Stream) { h.setOwner("controller-2", 6) }, routing.ReasonOwnerUnreachable},
		{"stream to the owner opens and delivers nothing", func(h *harness, stream *routing.Stream) {
			h.CloseStream(stream)
			h.OpenStream("controller-1")
		}, routing.ReasonOwnerUnreachable},
		{"store and owner are unreachable", func(h *harness, stream *routing.Stream) {
			h.isDirectoryFresh = false
			h.CloseStream(stream)
		}, routing.ReasonOwnerUnknown},
		{"store is unreachable", func(h *harness, _ *routing.Stream) { h.isDirectoryFresh = false }, isKept},
		{"depot has no owner", func(h *harness, stream *routing.Stream) {
			h.CloseStream(stream)
			h.setOwner("", 5)
		}, isKept},
		{"no controller runs", func(h *harness, stream *routing.Stream) {
			h.CloseStream(stream)
			h.SetLiveControllers(nil)
		}, isKept},
		{"owner reaches no gateway", func(h *harness, stream *routing.Stream) {
			h.CloseStream(stream)
			h.SetDirectory(&wire.Directory{
				Controllers: []*wire.ControllerEntry{{Name: "controller-1", Draining: true}},
				Depots:      []*wire.DepotEntry{{Id: "north", Owner: "controller-1", Epoch: 5}},
			})
		}, isKept},
		{"connected owner is late with its claim", func(h *harness, _ *routing.Stream) { h.setOwner("controller-1", 6) }, isKept},
		{"directory lags behind the claim", func(h *harness, _ *routing.Stream) { h.sendClaim(h.openStream(), "north", 6, "a") }, isKept},
		{"another depot's owner is unreachable", func(h *harness, _ *routing.Stream) {
			h.SetDirectory(&wire.Directory{Depots: []*wire.DepotEntry{
				{Id: "north", Owner: "controller-1", Epoch: 5}, {Id: "south", Owner: "controller-2", Epoch: 5},
			}})
		}, isKept},
	} {
		t.Run(test.name, func(t *testing.T) {
			h, stream := newServingHarness(t)
			test.injectFault(h, stream)
			h.advanceTime(routing.ShedTimeout)
			require.Equal(t, 1, h.GetConnectionCount())
			if test.expectedReason == isKept {
				h.advanceTime(charger.LeaseDuration)
				require.Equal(t, 1, h.GetConnectionCount())
				require.False(t, h.IsIsolated())
				return
			}
			h.advanceTime(sweepSlack)
			_, frame, _ := h.PopFrame()
			require.Contains(t, frame.GetClose().GetReason(), test.expectedReason.String()+": this gateway")
			require.False(t, frame.Close.Refused)
			require.GreaterOrEqual(t, frame.Close.RetryDelayMs, uint32(1000))
		})
	}
}

// The charger ignores the retry delay, and returns at once.
func TestGatewayWithoutTheStoreKeepsAChargerThatReturnsForLongerEachTime(t *testing.T) {
	h := newHarness(t)
	h.isDirectoryFresh = false
	measureConnection := func() time.Duration {
		startTime := h.now
		for id := h.connectCharger("a"); h.HandleFrame(id, newStatus(1, h.now.Microseconds())); {
			h.advanceTime(tickInterval)
		}
		return h.now - startTime
	}
	require.LessOrEqual(t, measureConnection(), routing.ShedTimeout+sweepSlack)
	for _, interval := range []time.Duration{routing.MinTrialInterval, 2 * routing.MinTrialInterval, 4 * routing.MinTrialInterval} {
		require.InDelta(t, 3*interval/2, measureConnection(), float64(interval/2))
	}
	require.False(t, h.IsIsolated(), "a gateway that refused chargers could not keep them")

	h.isDirectoryFresh = true
	h.advanceTime(tickInterval)
	h.isDirectoryFresh = false
	require.LessOrEqual(t, measureConnection(), routing.ShedTimeout+sweepSlack, "the next outage starts anew")
}

func TestRetryDelaysAreSpread(t *testing.T) {
	h := newHarness(t)
	delays := map[uint32]bool{}
	for index := range 100 {
		h.Close(h.connectCharger(fmt.Sprint(index)), routing.ReasonRevoked, "")
		_, frame, _ := h.PopFrame()
		require.InDelta(t, 4500, frame.Close.RetryDelayMs, 1500)
		delays[frame.Close.RetryDelayMs] = true
	}
	require.Greater(t, len(delays), 50)
}

func TestRepeatedFailoversCauseNoReconnect(t *testing.T) {
	h, stream := newServingHarness(t)
	for epoch := uint64(6); epoch < 12; epoch++ {
		h.CloseStream(stream)
		h.setOwner("controller-2", epoch)
		h.advanceTime(routing.ShedTimeout / 2)
		stream = h.openStream()
		h.sendClaim(stream, "north", epoch, "a")
	}
	require.Equal(t, 1, h.GetConnectionCount())
}

func TestSilentStreamCountsAsBroken(t *testing.T) {
	h, stream := newServingHarness(t)
	delete(h.liveStreams, stream)
	h.advanceTime(routing.StreamTimeout)
	require.True(t, stream.IsClosed())
	h.advanceTime(routing.ShedTimeout + sweepSlack)
	require.EqualValues(t, 1, h.GetCounters().Closes[routing.ReasonOwnerUnreachable])
}

func TestIsolatedGatewayShedsANewConnectionWithinOneSweep(t *testing.T) {
	h, stream := newServingHarness(t)
	h.CloseStream(stream)
	h.advanceTime(routing.ShedTimeout + sweepSlack)
	require.Zero(t, h.GetConnectionCount())
	require.True(t, h.IsIsolated())

	h.connectCharger("a")
	h.advanceTime(routing.SweepInterval)
	require.EqualValues(t, 2, h.GetCounters().Closes[routing.ReasonOwnerUnreachable])
}

func TestUnclaimedCharger(t *testing.T) {
	for _, test := range []struct {
		name           string
		prepare        func(*harness)
		expectedReason routing.CloseReason
	}{
		{"every depot is claimed", func(h *harness) {
			h.setOwner("controller-1", 5)
			h.sendClaim(h.openStream(), "north", 5, "other")
		}, routing.ReasonUnknownCharger},
		{"its depot was removed", func(h *harness) {
			stream := h.openStream()
			h.sendClaim(stream, "north", 5, "a")
			h.sendRelease(stream, "north", 5)
			h.SetDirectory(&wire.Directory{Revision: 6})
		}, routing.ReasonUnknownCharger},
		{"a claim is missing", func(h *harness) { h.setOwner("controller-1", 5) }, routing.ReasonOwnerUnreachable},
		{"the store was never reached", func(h *harness) { h.isDirectoryFresh = false }, routing.ReasonOwnerUnknown},
		{"a depot has no owner", func(h *harness) { h.setOwner("", 5) }, routing.ReasonIdleTimeout},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			test.prepare(h)
			h.connectCharger("a")
			h.advanceTime(routing.IdleTimeout + sweepSlack)
			require.EqualValues(t, 1, h.GetCounters().Closes[test.expectedReason])
		})
	}
}

func TestHelloTimeout(t *testing.T) {
	h, _ := newServingHarness(t)
	h.Connect("a", nil)
	h.advanceTime(routing.HelloTimeout + sweepSlack)
	require.EqualValues(t, 1, h.GetCounters().Closes[routing.ReasonHelloTimeout])
	require.Equal(t, 1, h.GetConnectionCount())
}

func TestHeartbeatFollowsSilenceAndNeverSupersedesAGrant(t *testing.T) {
	h, stream := newServingHarness(t)
	h.sendGrant(stream, 1, wire.Lane_LANE_ROUTINE, 1)
	h.advanceTime(charger.HeartbeatPeriod + sweepSlack)
	h.requireFrames("1: grant 1")

	h.advanceTime(routing.SweepInterval)
	h.requireFrames("1: heartbeat")
	h.advanceTime(charger.HeartbeatPeriod - routing.SweepInterval)
	h.requireFrames()
}

func TestLocalSessionIsAttachedWithoutAHelloAndGetsNoHeartbeat(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.setOwner("controller-1", 5)
	h.sendClaim(stream, "north", 5, "a")
	id := h.ConnectLocal("a", []byte("device"))
	require.Equal(t, id, h.PopUplink(stream).Attachments[0].ConnectionId)
	h.advanceTime(routing.HelloTimeout + sweepSlack)
	h.requireFrames()
	require.Equal(t, 1, h.GetConnectionCount())
}

func TestHeartbeatLeavesTimeForFourRetransmissions(t *testing.T) {
	// Linux retransmits after at least 200 ms, and doubles that each time.
	const retransmissionDelay = (200 + 400 + 800 + 1600) * time.Millisecond
	h, _ := newServingHarness(t)
	h.advanceTime(charger.SilenceTimeout - retransmissionDelay)
	h.requireFrames("1: heartbeat")
}

func TestHeartbeatsAndDrainAreSpreadOverTicks(t *testing.T) {
	const connectionCount = 1500
	h := newHarness(t)
	h.setOwner("", 5)
	for index := range connectionCount {
		h.connectCharger(fmt.Sprint(index))
	}
	popEvenShares := func(duration time.Duration) (frameCount int) {
		for range duration / tickInterval {
			h.advanceTime(tickInterval)
			require.InDelta(t, connectionCount*int(tickInterval)/int(duration), h.GetQueuedFrameCount(), 1)
			for ; h.GetQueuedFrameCount() > 0; frameCount++ {
				h.PopFrame()
			}
		}
		return frameCount
	}
	h.advanceTime(charger.HeartbeatPeriod - tickInterval)
	require.Equal(t, connectionCount, popEvenShares(routing.SweepInterval))

	h.Drain()
	require.Equal(t, connectionCount, popEvenShares(routing.MinDrainDuration))
	require.EqualValues(t, connectionCount, h.GetCounters().Closes[routing.ReasonDraining])
}

func TestDrainOfManyConnectionsTakesLonger(t *testing.T) {
	const connectionCount = int(2 * routing.MinDrainDuration / routing.DrainIntervalPerConnection)
	h := newHarness(t)
	h.setOwner("", 5)
	for index := range connectionCount {
		h.connectCharger(fmt.Sprint(index))
	}
	h.Drain()
	h.advanceTime(routing.MinDrainDuration)
	require.InDelta(t, connectionCount/2, h.GetCounters().Closes[routing.ReasonDraining], float64(connectionCount)/100)
}

func TestDrainAwaitsAnOCPPChargersAnswerToACut(t *testing.T) {
	for _, answers := range []bool{true, false} {
		h := newHarness(t)
		h.setOwner("controller-1", 5)
		stream := h.openStream()
		h.sendClaim(stream, "north", 5, "a")
		id := h.connectDevice("a", "device")
		for index := range 100 {
			h.connectCharger(fmt.Sprint(index))
		}
		h.HandleFrame(id, &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: 1, Ocpp: &chargerpb.OcppStatus{}}})
		h.requireUplink(stream, "attach 1 to north@5", "status 1 at 1/1")
		h.sendGrant(stream, id, wire.Lane_LANE_CUT, 1)
		h.Drain()
		h.advanceTime(routing.MinDrainDuration / 3)
		if answers {
			h.HandleFrame(id, &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: 2, Sequence: 1, Ocpp: &chargerpb.OcppStatus{}}})
			h.advanceTime(routing.MinDrainDuration / 3)
			h.requireUplink(stream, "status 1 at 1/2")
		}
		h.requireUplink(stream)
		h.advanceTime(routing.MinDrainDuration * 2 / 3)
		h.requireUplink(stream, "detach 1")
	}
}

func TestDrainAwaitsNoCutOfAnEarlierOwner(t *testing.T) {
	h := newHarness(t)
	h.setOwner("controller-1", 5)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	id := h.connectDevice("a", "device")
	for index := range 100 {
		h.connectCharger(fmt.Sprint(index))
	}
	h.sendFrame(stream, id, wire.Lane_LANE_CUT, &chargerpb.Downlink{Grant: &chargerpb.Grant{Epoch: 4, Sequence: 9}})
	h.HandleFrame(id, &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: 1, Epoch: 5, Sequence: 1, Ocpp: &chargerpb.OcppStatus{}}})
	h.requireUplink(stream, "attach 1 to north@5", "status 1 at 1/1")
	h.Drain()
	h.advanceTime(routing.MinDrainDuration / 3)
	h.requireUplink(stream, "detach 1")
}

func TestAttachmentHasTheCapabilitiesOfTheFirstHello(t *testing.T) {
	h := newHarness(t)
	stream, hello := h.openStream(), charger.NewHello("a", false)
	id := h.Connect("a", []byte("device"))
	h.HandleFrame(id, &chargerpb.Uplink{Hello: hello})
	h.HandleFrame(id, newHello("a"))
	h.sendClaim(stream, "north", 5, "a")
	require.Equal(t, hello.Capabilities, h.PopUplink(stream).Attachments[0].Capabilities)
}
