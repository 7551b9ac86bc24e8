package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/lanes"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxBatchSize bounds the deliveries that a new safety cut can find ahead of it.
	maxBatchSize = 256
	// earlyBatchSize frames are sent while further depots are being stepped.
	earlyBatchSize = 64
)

// outbox holds what is to be sent to one gateway: the latest claim of each
// depot and the latest frame of each connection. A stalled gateway therefore costs
// bounded memory and delays no other.
type outbox struct {
	metrics    *metrics
	wakeSender chan struct{}

	mutex             sync.Mutex
	claims            map[string]*wire.Claim
	frames            lanes.Queue[uint64, *chargerpb.Downlink]
	soleConnectionIDs map[uint64]struct{}
	pingNumber        uint64
	isPingDue         bool
}

func newOutbox(metrics *metrics) *outbox {
	return &outbox{metrics: metrics, wakeSender: make(chan struct{}, 1), claims: map[string]*wire.Claim{}, soleConnectionIDs: map[uint64]struct{}{}}
}

func (o *outbox) putClaim(claim *wire.Claim) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.claims[claim.DepotId] = claim
	wait.Notify(o.wakeSender)
}

// putFrame wakes the sender only for a safety cut or a large batch. The caller
// calls flushFrames after its last frame.
func (o *outbox) putFrame(connectionID uint64, lane wire.Lane, frame *chargerpb.Downlink) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.frames.Put(connectionID, lane, frame) {
		o.metrics.supersededDeliveries.Inc()
	}
	if lane == wire.Lane_LANE_SAFETY || o.frames.Len() == earlyBatchSize {
		wait.Notify(o.wakeSender)
	}
}

// putSolePath leaves the notice to the next message, at the latest a ping.
func (o *outbox) putSolePath(connectionID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.soleConnectionIDs[connectionID] = struct{}{}
}

func (o *outbox) requestPing() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isPingDue = true
	wait.Notify(o.wakeSender)
}

func (o *outbox) flushFrames() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.frames.Len() > 0 {
		wait.Notify(o.wakeSender)
	}
}

func (o *outbox) removeFrame(connectionID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.frames.Remove(connectionID)
}

// runSender calls send for each batch until that fails or ctx ends.
func (o *outbox) runSender(ctx context.Context, send func(*wire.RelayDownlink) error) error {
	for {
		if err := send(o.takeBatch()); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-o.wakeSender:
		}
	}
}

func (o *outbox) takeBatch() *wire.RelayDownlink {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	deliveries := make([]wire.Delivery, min(o.frames.Len(), maxBatchSize))
	batch := &wire.RelayDownlink{Deliveries: make([]*wire.Delivery, len(deliveries)), UnixMicros: time.Now().UnixMicro()}
	for _, claim := range o.claims {
		batch.Claims = append(batch.Claims, claim)
	}
	clear(o.claims)
	if len(o.soleConnectionIDs) > 0 {
		batch.SoleConnectionIds = slices.Collect(maps.Keys(o.soleConnectionIDs))
		o.soleConnectionIDs = map[uint64]struct{}{}
	}
	if o.isPingDue {
		o.pingNumber++
		o.isPingDue, batch.PingNumber = false, o.pingNumber
	}
	for index := range deliveries {
		delivery := &deliveries[index]
		delivery.ConnectionId, delivery.Lane, delivery.Frame, _ = o.frames.Pop()
		batch.Deliveries[index] = delivery
		o.metrics.deliveries[delivery.Lane].Inc()
	}
	if o.frames.Len() > 0 {
		wait.Notify(o.wakeSender)
	}
	return batch
}
