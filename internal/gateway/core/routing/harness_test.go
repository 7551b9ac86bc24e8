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

const tickInterval = 100 * time.Millisecond

// harness drives a Router on a manual clock.
type harness struct {
	*routing.Router
	t                testing.TB
	now              time.Duration
	isDirectoryFresh bool
	// liveStreams receive an empty message before each tick.
	liveStreams map[*routing.Stream]bool
}

func newHarness(t testing.TB) *harness {
	return &harness{Router: routing.New(), t: t, isDirectoryFresh: true, liveStreams: map[*routing.Stream]bool{}}
}

func (h *harness) advanceTime(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		for stream := range h.liveStreams {
			h.HandleDownlink(stream, &wire.RelayDownlink{})
		}
		h.now += tickInterval
		h.Tick(h.now, h.isDirectoryFresh)
	}
}

func (h *harness) openStream() *routing.Stream {
	stream := h.OpenStream("controller-1")
	h.liveStreams[stream] = true
	return stream
}

// setOwner sets a directory whose only depot is "north". Both controllers are live.
func (h *harness) setOwner(owner string, epoch uint64) {
	h.SetLiveControllers([]string{"controller-1", "controller-2"})
	h.SetDirectory(&wire.Directory{Revision: epoch, Depots: []*wire.DepotEntry{{Id: "north", Owner: owner, Epoch: epoch}}})
}

func (h *harness) sendClaim(stream *routing.Stream, depotID string, epoch uint64, chargerIDs ...string) {
	h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{newClaim(depotID, epoch, chargerIDs...)}})
}

func newClaim(depotID string, epoch uint64, chargerIDs ...string) *wire.Claim {
	claim := &wire.Claim{DepotId: depotID, Epoch: epoch, ChargerIds: chargerIDs}
	claim.SetDigest()
	return claim
}

func (h *harness) sendRelease(stream *routing.Stream, depotID string, epoch uint64) {
	h.HandleDownlink(stream, &wire.RelayDownlink{Claims: []*wire.Claim{{DepotId: depotID, Epoch: epoch, Released: true}}})
}

func (h *harness) sendFrame(stream *routing.Stream, id routing.ConnectionID, lane wire.Lane, frame *chargerpb.Downlink) {
	h.HandleDownlink(stream, &wire.RelayDownlink{Deliveries: []*wire.Delivery{{ConnectionId: id, Lane: lane, Frame: frame}}})
}

func (h *harness) sendGrant(stream *routing.Stream, id routing.ConnectionID, lane wire.Lane, sequence uint64) {
	h.sendFrame(stream, id, lane, &chargerpb.Downlink{Grant: &chargerpb.Grant{Sequence: sequence}})
}

func (h *harness) connectDevice(chargerID, deviceID string) routing.ConnectionID {
	id := h.Connect(chargerID, []byte(deviceID))
	h.HandleFrame(id, newHello(chargerID))
	return id
}

// connectCharger also sends a Status with boot_id 1 and clock 1.
func (h *harness) connectCharger(chargerID string) routing.ConnectionID {
	id := h.connectDevice(chargerID, "device")
	h.HandleFrame(id, newStatus(1, 1))
	return id
}

func newHello(chargerID string) *chargerpb.Uplink {
	return &chargerpb.Uplink{Hello: &chargerpb.Hello{ProtocolVersion: charger.ProtocolVersion, ChargerId: chargerID}}
}

func newStatus(bootID uint64, clock int64) *chargerpb.Uplink {
	return &chargerpb.Uplink{Status: &chargerpb.Status{BootId: bootID, Clock: clock}}
}

func (h *harness) requireUplink(stream *routing.Stream, expected ...string) {
	h.t.Helper()
	var actual []string
	for message := h.PopUplink(stream); message != nil; message = h.PopUplink(stream) {
		for _, depotID := range message.UnknownDigestDepotIds {
			actual = append(actual, "request "+depotID)
		}
		for _, attachment := range message.Attachments {
			actual = append(actual, fmt.Sprintf("attach %d to %s@%d", attachment.ConnectionId, attachment.DepotId, attachment.Epoch))
		}
		for _, relayed := range message.Statuses {
			actual = append(actual, fmt.Sprintf("status %d at %d/%d", relayed.ConnectionId, relayed.Status.BootId, relayed.Status.Clock))
		}
		for _, id := range message.DetachedConnectionIds {
			actual = append(actual, fmt.Sprintf("detach %d", id))
		}
	}
	require.Equal(h.t, expected, actual)
}

func (h *harness) requireFrames(expected ...string) {
	h.t.Helper()
	var actual []string
	for id, frame, found := h.PopFrame(); found; id, frame, found = h.PopFrame() {
		switch {
		case frame.Grant != nil:
			actual = append(actual, fmt.Sprintf("%d: grant %d", id, frame.Grant.Sequence))
		case frame.Heartbeat != nil:
			actual = append(actual, fmt.Sprintf("%d: heartbeat", id))
		case frame.Close.Refused:
			actual = append(actual, fmt.Sprintf("%d: refuse %s", id, frame.Close.Reason))
		default:
			actual = append(actual, fmt.Sprintf("%d: close %s", id, frame.Close.Reason))
		}
	}
	require.Equal(h.t, expected, actual)
}
