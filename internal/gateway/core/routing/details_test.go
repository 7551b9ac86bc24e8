package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// detailsReceiver is a controller's end of a stream.
type detailsReceiver struct {
	stream         *routing.Stream
	acceptsRepeats bool
	remover        wire.DetailRemover
	details        wire.StatusDetails
}

// receiveStatus returns nil if no message with a Status is due.
func (r *detailsReceiver) receiveStatus(t require.TestingT, h *harness) (status *chargerpb.Status, isRepeated bool) {
	sent := h.PopUplink(r.stream)
	if sent == nil {
		return nil, false
	}
	r.remover.RemoveDetails(sent)
	received := sent.CloneVT()
	if len(received.Attachments) > 0 {
		r.details = wire.StatusDetails{}
	}
	if len(received.Statuses) == 0 {
		return nil, false
	}
	relayed := received.Statuses[0]
	if relayed.RepeatsDetails {
		require.True(t, r.acceptsRepeats)
		require.Zero(t, wire.GetStatusDetails(relayed.Status))
		require.True(t, r.details.Restore(relayed.Status))
	}
	r.details = wire.GetStatusDetails(relayed.Status)
	return relayed.Status, relayed.RepeatsDetails
}

func TestEachOwnerRestoresTheWholeStatus(t *testing.T) {
	repeatCount := 0
	rapid.Check(t, func(property *rapid.T) {
		h := newHarness(t)
		var receivers []*detailsReceiver
		for _, acceptsRepeats := range []bool{true, true, false} {
			receivers = append(receivers, &detailsReceiver{stream: h.openStream(), acceptsRepeats: acceptsRepeats})
			h.HandleDownlink(receivers[len(receivers)-1].stream, &wire.RelayDownlink{PingNumber: 1, AcceptsRepeatedDetails: acceptsRepeats})
		}
		id := h.ConnectLocal("a", []byte("device"))
		var details wire.StatusDetails
		var expected *chargerpb.Status
		for index, step := range rapid.SliceOfN(rapid.IntRange(0, 9), 50, 50).Draw(property, "steps") {
			receiver := rapid.SampledFrom(receivers).Draw(property, "receiver")
			switch step {
			case 0:
				h.sendClaim(receiver.stream, "north", uint64(index+1), "a")
			case 1:
				details.Handover = &chargerpb.OcppHandover{PauseStart: int64(index)}
			case 2:
				details.Connectors = []*chargerpb.Connector{{Id: int32(index)}}
			case 3, 4, 5:
				status := &chargerpb.Status{BootId: 1, Clock: int64(index), Connectors: details.Connectors, Ocpp: &chargerpb.OcppStatus{Handover: details.Handover}}
				expected = status.CloneVT()
				h.HandleFrame(id, &chargerpb.Uplink{Status: status})
			default:
				actual, isRepeated := receiver.receiveStatus(property, h)
				require.True(property, actual == nil || expected.EqualVT(actual), "received %v, expected %v", actual, expected)
				if isRepeated {
					repeatCount++
				}
			}
		}
	})
	require.Positive(t, repeatCount)
}
