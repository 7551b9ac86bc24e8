package store

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A stream is a queue, so a safety rule would wait until a large update before it has been encoded, sent and decoded. Instead
// the update leaves a placeholder there, and follows in parts whenever nothing else is to be sent. See journal/large-work.md.
const (
	// maxInlineItemCount rules and chargers take a controller about 3 ms. A message with more defers its depots' updates.
	maxInlineItemCount = 2_000
	// minDeferredItemCount exempts an update that costs little more than its placeholder.
	minDeferredItemCount = 16
	// sizeClassItemCount items take a controller about 20 ms.
	sizeClassItemCount = 10_000
	// maxPartsBytes is what a safety rule can find ahead of it on a LAN: 2 ms at 300 Mbit/s, beside the socket's buffer.
	maxPartsBytes = 64 << 10
	// maxDeferredItemCount bounds the unsent items of a stream, above what the largest state has.
	maxDeferredItemCount = 5_000_000
)

type deferredUpdate struct {
	number              uint64
	depotID             string
	itemCount           int
	latestSafetyVersion uint64
	isUrgent            bool
	// The other fields belong to the goroutine of sendParts. update is nil once unsentData has its encoding.
	update     *wire.DepotUpdate
	unsentData []byte
	isSent     bool
}

// deferredQueue has the large updates of one stream. Those of a depot with a new safety rule go first.
type deferredQueue struct {
	hasUpdates chan struct{}
	// messages has the next message, while sendParts builds the one after it.
	messages chan *wire.SessionUpdate
	// unsentParts is the rest of a message that the link had no room for. It belongs to the session's sender.
	unsentParts []*wire.DeferredPart

	mutex      sync.Mutex
	lastNumber uint64
	itemCount  int
	// all and urgent are in the order of sending, and may still have sent updates.
	all, urgent []*deferredUpdate
	byDepot     map[string][]*deferredUpdate
}

func newDeferredQueue() *deferredQueue {
	return &deferredQueue{hasUpdates: make(chan struct{}, 1), messages: make(chan *wire.SessionUpdate, 1), byDepot: map[string][]*deferredUpdate{}}
}

// deferLargeUpdates replaces elements of depots by placeholders. It reports false if the stream has fallen too far behind.
func (q *deferredQueue) deferLargeUpdates(depots []*wire.DepotUpdate) bool {
	totalCount := 0
	for _, update := range depots {
		totalCount += update.CountItems()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if totalCount <= maxInlineItemCount && len(q.byDepot) == 0 {
		return true
	}
	hasRoom, firstIndex := q.itemCount < maxDeferredItemCount, len(q.all)
	for index, update := range depots {
		if count := update.CountItems(); totalCount > maxInlineItemCount && count >= minDeferredItemCount {
			q.lastNumber++
			deferred := &deferredUpdate{number: q.lastNumber, depotID: update.DepotId, itemCount: count, latestSafetyVersion: update.LatestSafetyVersion, update: update}
			q.all, q.byDepot[update.DepotId], q.itemCount = append(q.all, deferred), append(q.byDepot[update.DepotId], deferred), q.itemCount+count
			depots[index] = update.BuildEarlyUpdate()
			depots[index].DeferredNumber, depots[index].IsRoutine = deferred.number, update.MayBeOvertaken()
			wait.Notify(q.hasUpdates)
		}
		if waiting := q.byDepot[update.DepotId]; len(waiting) > 0 && update.PutsSafetyRule() {
			q.promoteLocked(waiting)
		}
	}
	slices.SortStableFunc(q.all[firstIndex:], compareSendingOrder)
	return hasRoom
}

// compareSendingOrder starts a takeover with the depots whose cuts the former owner has most likely left undone. Those are
// also the ones with most other changes. A depot with very many rules comes last, since it would hold up all others.
func compareSendingOrder(a, b *deferredUpdate) int {
	return cmp.Or(
		cmp.Compare(a.itemCount/sizeClassItemCount, b.itemCount/sizeClassItemCount),
		cmp.Compare(b.latestSafetyVersion, a.latestSafetyVersion),
		cmp.Compare(a.itemCount, b.itemCount),
	)
}

func (q *deferredQueue) promoteLocked(updates []*deferredUpdate) {
	for _, deferred := range updates {
		if !deferred.isUrgent {
			deferred.isUrgent, q.urgent = true, append(q.urgent, deferred)
		}
	}
}

// findNextUpdate returns nil if all are sent.
func (q *deferredQueue) findNextUpdate() *deferredUpdate {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, list := range [...]*[]*deferredUpdate{&q.urgent, &q.all} {
		for len(*list) > 0 && (*list)[0].isSent {
			(*list)[0], *list = nil, (*list)[1:]
		}
		if len(*list) > 0 {
			return (*list)[0]
		}
	}
	return nil
}

func (q *deferredQueue) finishUpdate(sent *deferredUpdate) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sent.isSent, sent.unsentData, q.itemCount = true, nil, q.itemCount-sent.itemCount
	q.byDepot[sent.depotID] = slices.DeleteFunc(q.byDepot[sent.depotID], func(other *deferredUpdate) bool { return other == sent })
	if len(q.byDepot[sent.depotID]) == 0 {
		delete(q.byDepot, sent.depotID)
	}
}

// buildMessage returns nil if all are sent.
func (q *deferredQueue) buildMessage() *wire.SessionUpdate {
	var parts []*wire.DeferredPart
	for freeBytes := maxPartsBytes; freeBytes > 0; {
		next := q.findNextUpdate()
		if next == nil {
			break
		}
		if next.update != nil {
			next.unsentData, _ = next.update.MarshalVT() // It fails only for required fields, and there are none.
			next.update = nil
		}
		partBytes := min(freeBytes, len(next.unsentData))
		parts = append(parts, &wire.DeferredPart{Number: next.number, Data: next.unsentData[:partBytes], RemainingBytes: uint64(len(next.unsentData) - partBytes)})
		if freeBytes, next.unsentData = freeBytes-partBytes, next.unsentData[partBytes:]; len(next.unsentData) == 0 {
			q.finishUpdate(next)
		}
	}
	if len(parts) == 0 {
		return nil
	}
	return &wire.SessionUpdate{DeferredParts: parts}
}

// sendParts encodes the updates, so that the applier does not, and calls flush for each message. It returns once ctx has ended.
func (q *deferredQueue) sendParts(ctx context.Context, flush func()) {
	for {
		messages, message := q.messages, q.buildMessage()
		hasUpdates := q.hasUpdates
		if message == nil {
			messages = nil
		} else {
			hasUpdates = nil
		}
		select {
		case messages <- message:
			flush()
		case <-hasUpdates:
		case <-ctx.Done():
			return
		}
	}
}

// hasMessage reports whether takeMessage may be called.
func (q *deferredQueue) hasMessage() bool {
	if len(q.unsentParts) == 0 {
		select {
		case message := <-q.messages:
			q.unsentParts = message.DeferredParts
		default:
		}
	}
	return len(q.unsentParts) > 0
}

// takeMessage returns parts with up to maxBytes of data.
func (q *deferredQueue) takeMessage(maxBytes int) *wire.SessionUpdate {
	message := &wire.SessionUpdate{}
	for maxBytes > 0 && len(q.unsentParts) > 0 {
		part := q.unsentParts[0]
		if rest := part; len(rest.Data) > maxBytes {
			part = &wire.DeferredPart{Number: rest.Number, Data: rest.Data[:maxBytes], RemainingBytes: rest.RemainingBytes + uint64(len(rest.Data)-maxBytes)}
			rest.Data = rest.Data[maxBytes:]
		} else {
			q.unsentParts[0], q.unsentParts = nil, q.unsentParts[1:]
		}
		message.DeferredParts, maxBytes = append(message.DeferredParts, part), maxBytes-len(part.Data)
	}
	return message
}
