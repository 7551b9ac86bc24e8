package controller

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/lanes"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/paths"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxBatchSize bounds the deliveries that a new safety cut can find ahead of it.
	maxBatchSize = 256
	// earlyBatchSize frames are sent while further depots are being stepped.
	earlyBatchSize = 64
	// maxClaimBytes ends the claims of a batch. A gateway closes a stream on which no whole message arrives within its timeout.
	maxClaimBytes = 64 << 10
)

// outbox holds what is to be sent to one gateway: the latest claim of each
// depot and the latest frame of each connection. A stalled gateway therefore costs
// bounded memory and delays no other.
type outbox struct {
	metrics *metrics
	sender  *stream.Sender[wire.RelayDownlink]
	// createdAt is the origin of the times of roundTrip.
	createdAt time.Time
	// hasOutput is set from a new claim or frame until the next flush.
	hasOutput atomic.Bool

	mutex  sync.Mutex
	claims map[string]*wire.Claim
	frames lanes.Queue[uint64, queuedFrame]
	// firstFrameAt is when frames stopped being empty.
	firstFrameAt      time.Time
	soleConnectionIDs map[uint64]struct{}
	pingNumber        uint64
	isPingDue         bool
	roundTrip         paths.RoundTripTimer
	// Each batch reuses these, since the sender has encoded one before it takes the next.
	batch      wire.RelayDownlink
	deliveries [maxBatchSize]wire.Delivery
}

type queuedFrame struct {
	frame *chargerpb.Downlink
	// isSpare is that of a wire.Delivery.
	isSpare bool
}

type downlinkStream interface {
	Send(*wire.RelayDownlink) error
}

func newOutbox(metrics *metrics, transport downlinkStream) *outbox {
	o := &outbox{metrics: metrics, createdAt: time.Now(), claims: map[string]*wire.Claim{}, soleConnectionIDs: map[uint64]struct{}{}}
	o.sender = stream.NewSender(transport, o.takeBatch)
	return o
}

// putClaim sends nothing, since its caller holds Controller.claimMutex.
func (o *outbox) putClaim(claim *wire.Claim) {
	o.mutex.Lock()
	o.claims[claim.DepotId] = claim
	o.mutex.Unlock()
	o.hasOutput.Store(true)
}

// putFrame sends only a large batch. The caller calls flushOutput after its last frame.
func (o *outbox) putFrame(connectionID uint64, lane wire.Lane, frame queuedFrame) {
	o.mutex.Lock()
	if o.frames.Len() == 0 {
		o.firstFrameAt = time.Now()
	}
	if o.frames.Put(connectionID, lane, frame) {
		o.metrics.supersededDeliveries.Inc()
	}
	isDue := o.frames.Len() == earlyBatchSize
	o.mutex.Unlock()
	if o.hasOutput.Store(true); isDue {
		o.flush()
	}
}

// flush sends the claims and frames, if there are new ones.
func (o *outbox) flush() (hadOutput bool) {
	if hadOutput = o.hasOutput.Load() && o.hasOutput.Swap(false); hadOutput {
		o.sender.Flush()
	}
	return hadOutput
}

// putSolePath leaves the notice to the next message, at the latest a ping.
func (o *outbox) putSolePath(connectionID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.soleConnectionIDs[connectionID] = struct{}{}
}

func (o *outbox) sendPing() {
	o.mutex.Lock()
	o.isPingDue = true
	o.mutex.Unlock()
	o.hasOutput.Store(false)
	o.sender.Flush()
}

func (o *outbox) handleEcho(pingNumber uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.roundTrip.HandleEcho(pingNumber, time.Since(o.createdAt))
}

func (o *outbox) removeFrame(connectionID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.frames.Remove(connectionID)
}

// takeBatch returns nil if nothing is due.
func (o *outbox) takeBatch() *wire.RelayDownlink {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.frames.Len() == 0 && len(o.claims) == 0 && !o.isPingDue {
		return nil
	}
	batch, deliveries := &o.batch, o.deliveries[:min(o.frames.Len(), maxBatchSize)]
	*batch = wire.RelayDownlink{Deliveries: batch.Deliveries[:0], UnixMicros: time.Now().UnixMicro()}
	claimBytes := 0
	for depotID, claim := range o.claims {
		if claimBytes >= maxClaimBytes {
			deliveries = nil // No frame overtakes the claim of its depot.
			break
		}
		batch.Claims, claimBytes = append(batch.Claims, claim), claimBytes+claim.SizeVT()
		delete(o.claims, depotID)
	}
	if len(o.soleConnectionIDs) > 0 {
		batch.SoleConnectionIds = slices.Collect(maps.Keys(o.soleConnectionIDs))
		o.soleConnectionIDs = map[uint64]struct{}{}
	}
	if o.isPingDue {
		o.pingNumber++
		o.isPingDue, batch.PingNumber, batch.AcceptsRepeatedDetails = false, o.pingNumber, true
		batch.RoundTripMicros = o.roundTrip.HandlePing(o.pingNumber, time.Since(o.createdAt)).Microseconds()
	}
	if len(deliveries) > 0 {
		o.metrics.outboxDurations.RecordDuration(time.Since(o.firstFrameAt))
	}
	for index := range deliveries {
		delivery := &deliveries[index]
		var queued queuedFrame
		delivery.ConnectionId, delivery.Lane, queued, _ = o.frames.Pop()
		delivery.Frame, delivery.IsSpare = queued.frame, queued.isSpare
		batch.Deliveries = append(batch.Deliveries, delivery)
		o.metrics.deliveries[delivery.Lane].Inc()
	}
	return batch
}
