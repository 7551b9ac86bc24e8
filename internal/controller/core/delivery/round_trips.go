package delivery

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// initialRoundTrip allows for the queues of a takeover, in which all the
	// depots of a controller are fenced at once.
	initialRoundTrip = 200 * time.Millisecond
	// roundTripSmoothing is the number of answers that the typical round trip follows.
	roundTripSmoothing = 8
	// maxGatewayCount bounds the gateways whose latest answers are kept.
	maxGatewayCount = 64
)

// roundTrips is what a depot's answers say about its links.
type roundTrips struct {
	typical     time.Duration
	sampleCount int
	gateways    []gatewayAnswer
}

// gatewayAnswer is the answered frame that was sent last through one gateway.
type gatewayAnswer struct {
	gatewayID uint64
	sentAt    unit.Instant
	roundTrip time.Duration
}

func (r *roundTrips) getTypical() time.Duration {
	if r.sampleCount == 0 {
		return initialRoundTrip
	}
	return r.typical
}

func (r *roundTrips) addSample(gatewayID uint64, sentAt unit.Instant, roundTrip time.Duration) {
	sample := roundTrip
	if r.sampleCount > 0 {
		// A few slow chargers must not hide that the others are fast.
		sample = min(sample, 4*r.typical+10*time.Millisecond)
	}
	r.sampleCount = min(r.sampleCount+1, roundTripSmoothing)
	r.typical += (sample - r.typical) / time.Duration(r.sampleCount)

	answer := gatewayAnswer{gatewayID, sentAt, roundTrip}
	switch index := r.findGateway(gatewayID); {
	case index < 0:
		r.gateways = append(r.gateways[max(len(r.gateways)+1-maxGatewayCount, 0):], answer)
	case sentAt >= r.gateways[index].sentAt:
		r.gateways[index] = answer
	}
}

func (r *roundTrips) findGateway(gatewayID uint64) int {
	return slices.IndexFunc(r.gateways, func(answer gatewayAnswer) bool { return answer.gatewayID == gatewayID })
}

// findLaterAnswer returns the round trip of a frame that went through the gateway at
// or after sentAt. It shows that a frame from sentAt is not just in that gateway's queues.
func (r *roundTrips) findLaterAnswer(gatewayID uint64, sentAt unit.Instant) (roundTrip time.Duration, exists bool) {
	index := r.findGateway(gatewayID)
	if index < 0 || r.gateways[index].sentAt < sentAt {
		return 0, false
	}
	return r.gateways[index].roundTrip, true
}
