package routing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestChargerIsAttachedWhenItsClaimArrives(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	id := h.connectCharger("a")
	h.HandleFrame(id, newStatus(1, 2))
	h.Connect("a", []byte("device without a hello"))
	h.requireUplink(stream)

	h.sendClaim(stream, "north", 5, "a")
	h.requireUplink(stream, "attach 1 to north@5", "status 1 at 1/2")

	h.Disconnect(id, routing.ReasonDisconnected)
	h.requireUplink(stream, "detach 1")
}

func TestEachNewClaimReplaysTheNewestStatus(t *testing.T) {
	h := newHarness(t)
	first := h.openStream()
	h.sendClaim(first, "north", 5, "a")
	h.connectCharger("a")
	h.requireUplink(first, "attach 1 to north@5", "status 1 at 1/1")

	h.sendClaim(first, "north", 6, "a")
	h.requireUplink(first, "attach 1 to north@6", "status 1 at 1/1")

	h.CloseStream(first)
	second := h.openStream()
	h.sendClaim(second, "north", 6, "a")
	h.requireUplink(second, "attach 1 to north@6", "status 1 at 1/1")
}

func TestDeposedOwnerIsIgnored(t *testing.T) {
	h := newHarness(t)
	deposed, successor := h.openStream(), h.openStream()
	h.sendClaim(deposed, "north", 5, "a")
	id := h.connectCharger("a")
	h.PopUplink(deposed)

	h.sendClaim(successor, "north", 6, "a")
	h.sendGrant(successor, id, wire.Lane_LANE_ROUTINE, 1)
	h.sendClaim(deposed, "north", 5, "a")
	h.sendGrant(deposed, id, wire.Lane_LANE_SAFETY, 99)
	h.sendRelease(deposed, "north", 5)

	h.requireUplink(deposed)
	h.requireUplink(successor, "attach 1 to north@6", "status 1 at 1/1")
	h.requireFrames("1: grant 1")
	require.EqualValues(t, 1, h.GetCounters().DroppedDeliveries)
}

func TestMovedChargerFollowsTheHighestEpoch(t *testing.T) {
	h := newHarness(t)
	source, destination := h.openStream(), h.openStream()
	h.connectCharger("a")
	h.sendClaim(destination, "south", 9, "a")
	h.sendClaim(source, "north", 5, "a")
	h.sendClaim(source, "north", 9)
	h.requireUplink(source)
	h.requireUplink(destination, "attach 1 to south@9", "status 1 at 1/1")

	h.sendClaim(destination, "south", 10)
	h.requireUplink(destination, "detach 1")
}

func TestChargerReturnsToAnOwnerThatMissedItsMove(t *testing.T) {
	h := newHarness(t)
	home, other := h.openStream(), h.openStream()
	h.connectCharger("a")
	h.sendClaim(home, "south", 5, "a")
	h.requireUplink(home, "attach 1 to south@5", "status 1 at 1/1")
	h.sendClaim(other, "north", 8, "a")
	h.requireUplink(home, "detach 1")

	h.sendClaim(other, "north", 9)
	h.requireUplink(home, "attach 1 to south@5", "status 1 at 1/1")
	h.sendClaim(home, "south", 10)
	h.requireUplink(home, "detach 1")
}

func TestOnlyTheNewestStatusIsRelayed(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	id := h.connectCharger("a")
	h.HandleFrame(id, newStatus(2, 7))
	h.HandleFrame(id, newStatus(1, 900))
	h.HandleFrame(id, newStatus(2, 6))
	h.requireUplink(stream, "attach 1 to north@5", "status 1 at 2/7")

	h.HandleFrame(id, newStatus(2, 7))
	h.requireUplink(stream)
}

func TestOnlyAStatusThatNothingWaitsForIsDeferred(t *testing.T) {
	for name, test := range map[string]struct {
		status   *chargerpb.Status
		isUrgent bool
	}{
		"repetition":     {&chargerpb.Status{BootId: 1, SessionEnergyWh: charger.EnergyStepWh - 1}, false},
		"reboot":         {&chargerpb.Status{BootId: 2}, true},
		"fence":          {&chargerpb.Status{BootId: 1, Epoch: 5}, true},
		"renewal":        {&chargerpb.Status{BootId: 1, Sequence: 1}, false},
		"increase":       {&chargerpb.Status{BootId: 1, Sequence: 1, LimitAmps: 6, FallbackAmps: 6}, false},
		"minimum demand": {&chargerpb.Status{BootId: 1, DemandMinAmps: 6}, true},
		"maximum demand": {&chargerpb.Status{BootId: 1, DemandMaxAmps: 6}, true},
		"energy step":    {&chargerpb.Status{BootId: 1, SessionEnergyWh: charger.EnergyStepWh}, true},
	} {
		h, stream := newServingHarness(t)
		h.PopUplink(stream)
		for test.status.Clock = 2; test.status.Clock <= 3; test.status.Clock++ {
			h.HandleFrame(1, &chargerpb.Uplink{Status: test.status})
			require.Equal(t, test.isUrgent, stream.HasUplink(), name)
		}
		h.advanceTime(tickInterval)
		require.True(t, stream.HasUplink(), name)
	}
}

func TestTheAcknowledgementOfACutAndALowerLimitAreNotDeferred(t *testing.T) {
	h, stream := newServingHarness(t)
	requireUrgent := func(expected bool, sequence uint64, limitAmps int32) {
		t.Helper()
		h.PopUplink(stream)
		h.HandleFrame(1, &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: int64(sequence) + 1, Sequence: sequence, LimitAmps: limitAmps}})
		require.Equal(t, expected, stream.HasUplink())
	}
	requireUrgent(false, 1, 10)
	// The cut undoes an increase that the charger never applied.
	h.sendGrant(stream, 1, wire.Lane_LANE_CUT, 3)
	requireUrgent(true, 3, 10)
	requireUrgent(false, 4, 10)
	requireUrgent(true, 5, 6)
}

func TestControllerThatDoesNotReadAccumulatesNothing(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, "a")
	for range 1000 {
		h.Disconnect(h.connectCharger("a"), routing.ReasonDisconnected)
	}
	require.False(t, stream.HasUplink())
}

func TestUplinkBatchesAreBounded(t *testing.T) {
	h := newHarness(t)
	var chargerIDs []string
	for index := range routing.MaxBatchSize + 1 {
		chargerIDs = append(chargerIDs, fmt.Sprint(index))
		h.connectCharger(chargerIDs[index])
	}
	stream := h.openStream()
	h.sendClaim(stream, "north", 5, chargerIDs...)
	require.Len(t, h.PopUplink(stream).Attachments, routing.MaxBatchSize)
	require.Len(t, h.PopUplink(stream).Attachments, 1)
}

// controllerView is what a controller knows after applying every uplink.
type controllerView struct {
	stream *routing.Stream
	epochs map[routing.ConnectionID]uint64
	clocks map[routing.ConnectionID]int64
}

func newControllerView(h *harness) *controllerView {
	return &controllerView{h.openStream(), map[routing.ConnectionID]uint64{}, map[routing.ConnectionID]int64{}}
}

func (v *controllerView) applyUplink(t *rapid.T, message *wire.RelayUplink) {
	for _, attachment := range message.GetAttachments() {
		v.epochs[attachment.ConnectionId] = attachment.Epoch
		delete(v.clocks, attachment.ConnectionId)
	}
	for _, relayed := range message.GetStatuses() {
		require.Contains(t, v.epochs, relayed.ConnectionId)
		v.clocks[relayed.ConnectionId] = relayed.Status.Clock
	}
	for _, id := range message.GetDetachedConnectionIds() {
		require.Contains(t, v.epochs, id)
		delete(v.epochs, id)
		delete(v.clocks, id)
	}
}

// Whatever the order of events and reads, the owner ends up with exactly the
// open connections and their newest statuses, and the other controller with none.
func TestControllersConvergeOnTheOpenConnections(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		h := newHarness(outer)
		views := []*controllerView{newControllerView(h), newControllerView(h)}
		chargerIDs := []string{"a", "b", "c"}
		drawIndex := func(length int) int { return rapid.IntRange(0, length-1).Draw(t, "index") }
		ids := make([]routing.ConnectionID, len(chargerIDs))
		clocks := map[routing.ConnectionID]int64{}
		ownerIndex, epoch := 0, uint64(1)
		h.sendClaim(views[0].stream, "north", epoch, chargerIDs...)

		t.Repeat(map[string]func(*rapid.T){
			"toggle connection": func(*rapid.T) {
				if index := drawIndex(len(ids)); ids[index] == 0 {
					ids[index] = h.connectCharger(chargerIDs[index])
					clocks[ids[index]] = 1
				} else {
					h.Disconnect(ids[index], routing.ReasonDisconnected)
					delete(clocks, ids[index])
					ids[index] = 0
				}
			},
			"send status": func(*rapid.T) {
				if id := ids[drawIndex(len(ids))]; id != 0 {
					clocks[id]++
					h.HandleFrame(id, newStatus(1, clocks[id]))
				}
			},
			"start epoch": func(*rapid.T) {
				h.sendRelease(views[ownerIndex].stream, "north", epoch)
				ownerIndex, epoch = drawIndex(len(views)), epoch+1
				h.sendClaim(views[ownerIndex].stream, "north", epoch, chargerIDs...)
			},
			"replace stream": func(*rapid.T) {
				index := drawIndex(len(views))
				h.CloseStream(views[index].stream)
				views[index] = newControllerView(h)
				if index == ownerIndex {
					h.sendClaim(views[index].stream, "north", epoch, chargerIDs...)
				}
			},
			"read uplink": func(t *rapid.T) {
				view := views[drawIndex(len(views))]
				view.applyUplink(t, h.PopUplink(view.stream))
			},
		})

		for _, view := range views {
			view.applyUplink(t, h.PopUplink(view.stream))
		}
		require.Empty(t, views[1-ownerIndex].epochs)
		require.Equal(t, clocks, views[ownerIndex].clocks)
		for _, actual := range views[ownerIndex].epochs {
			require.Equal(t, epoch, actual)
		}
	})
}

func TestRouteSurvivesTheCloseOfASecondStreamToItsOwner(t *testing.T) {
	h := newHarness(t)
	surviving, duplicate := h.openStream(), h.openStream()
	h.connectCharger("a")
	h.connectCharger("b")
	h.connectCharger("c")
	for _, stream := range []*routing.Stream{surviving, duplicate} {
		h.sendClaim(stream, "north", 5, "a")
		h.sendClaim(stream, "released", 5, "b")
		h.sendClaim(stream, "superseded", 5, "c")
	}
	h.sendRelease(surviving, "released", 5)
	h.sendClaim(duplicate, "released", 5, "b")
	h.sendClaim(duplicate, "superseded", 6, "c")
	h.requireUplink(surviving)

	h.CloseStream(duplicate)
	h.requireUplink(surviving, "attach 1 to north@5", "status 1 at 1/1")
}

func TestDeviceIsExpectedUnlessItsClaimExcludesIt(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{{DepotId: "north", Epoch: 1, ChargerIds: []string{"new", "bound", "replaced"}, Devices: []*wire.ClaimedDevices{
		{ChargerId: "bound", DeviceId: []byte("first")}, {ChargerId: "replaced", RetiredDeviceIds: [][]byte{[]byte("first")}},
	}}}})
	for range 2 {
		for chargerID, expected := range map[string][2]bool{"new": {true, true}, "bound": {true, false}, "replaced": {false, true}, "unknown": {}} {
			require.Equal(t, expected, [2]bool{h.IsDeviceExpected(chargerID, []byte("first")), h.IsDeviceExpected(chargerID, []byte("second"))}, chargerID)
		}
		h.CloseStream(stream)
	}
}

func TestClaimWithoutChargersAppliesOnlyToTheSameChargers(t *testing.T) {
	h := newHarness(t)
	first, second := h.openStream(), h.openStream()
	sendShortClaim := func(stream *routing.Stream, epoch uint64, chargerIDs ...string) {
		h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{newClaim("north", epoch, chargerIDs...).OmitChargers()}})
		require.True(t, stream.HasUplink())
	}
	h.connectCharger("a")
	sendShortClaim(first, 5, "a")
	h.requireUplink(first, "request north")
	h.sendClaim(first, "north", 5, "a")
	h.requireUplink(first, "attach 1 to north@5", "status 1 at 1/1")

	sendShortClaim(second, 6, "a")
	h.requireUplink(second, "attach 1 to north@6", "status 1 at 1/1")
	sendShortClaim(second, 7, "a", "b")
	h.requireUplink(second, "request north")

	// The new epoch also takes back a charger that another depot has claimed since.
	h.sendClaim(first, "south", 8, "a")
	h.requireUplink(second, "detach 1")
	sendShortClaim(second, 9, "a")
	h.requireUplink(second, "attach 1 to north@9", "status 1 at 1/1")
}

// A router that gets no digests rebuilds its routes for each claim.
func TestDigestsChangeNoUplink(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		routers, chargerIDs := []*harness{newHarness(outer), newHarness(outer)}, []string{"a", "b", "c"}
		var streams [2][2]*routing.Stream
		for index, h := range routers {
			streams[index] = [2]*routing.Stream{h.openStream(), h.openStream()}
			for _, id := range chargerIDs {
				h.connectCharger(id)
			}
		}
		for step := range uint64(30) {
			first, streamIndex := rapid.IntRange(0, 2).Draw(t, "first"), rapid.IntRange(0, 1).Draw(t, "stream")
			depotID, epoch := rapid.SampledFrom([]string{"north", "south"}).Draw(t, "depot"), step+rapid.Uint64Range(1, 4).Draw(t, "epoch")
			claim := newClaim(depotID, epoch, chargerIDs[first:min(first+2, 3)]...)
			action := rapid.IntRange(0, 7).Draw(t, "action")
			var uplinks [2][2]string
			for index, h := range routers {
				switch stream := &streams[index][streamIndex]; action {
				case 0:
					h.CloseStream(*stream)
					*stream = h.openStream()
				case 1:
					h.sendRelease(*stream, depotID, epoch)
				default:
					h.HandleDownlink(*stream, &wire.RelayDownlink{Claims: []*wire.Claim{claim}})
					claim = &wire.Claim{DepotId: depotID, Epoch: epoch, ChargerIds: claim.ChargerIds}
				}
				for position, stream := range streams[index] {
					uplinks[index][position] = h.PopUplink(stream).String()
				}
			}
			require.Equal(t, uplinks[1], uplinks[0])
		}
	})
}

func TestClaimThatAddsABindingRepeatsNoAttachment(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream()
	h.connectCharger("a")
	h.sendClaim(stream, "north", 5, "a")
	h.requireUplink(stream, "attach 1 to north@5", "status 1 at 1/1")
	renewed := &wire.Claim{DepotId: "north", Epoch: 5, ChargerIds: []string{"a"}, Devices: []*wire.ClaimedDevices{{ChargerId: "a", DeviceId: []byte("device")}}}
	renewed.SetDigest()
	h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{renewed}})
	h.requireUplink(stream)
	require.False(t, h.IsDeviceExpected("a", []byte("second")))
}
