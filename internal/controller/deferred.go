package controller

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxDeferredDelay is the age of an unapplied large update from which the controller reports that it lags.
// That bounds their memory. A shorter delay needs no throttling, since it holds up only their own depots.
const maxDeferredDelay = time.Second

// largeUpdate is a depot's update that the session's receiver neither decodes nor applies.
type largeUpdate struct {
	// header has the depot's id, epoch and revision. Without a DeferredNumber it is the whole update.
	header *wire.DepotUpdate
	depot  *depot
	// knownRevision is a revision up to which the depot has every change without this update.
	knownRevision uint64
	receivedAt    time.Duration
	startsEpoch   bool
	// arrived is closed once data is complete, or isAbandoned is set.
	arrived     chan struct{}
	data        []byte
	isAbandoned bool
	isFinished  atomic.Bool
}

// decode follows the closing of arrived.
func (u *largeUpdate) decode() *wire.DepotUpdate {
	update := u.header
	if update.DeferredNumber != 0 {
		update = &wire.DepotUpdate{}
		if err := update.UnmarshalVT(u.data); err != nil {
			panic(fmt.Sprintf("decode deferred update %d of depot %s: %v", u.header.DeferredNumber, u.header.DepotId, err))
		}
	}
	u.header, u.data = nil, nil
	update.DecodeRules()
	return update
}

// largeUpdates belongs to the session's receiver. Its zero value is ready.
type largeUpdates struct {
	// incomplete has the deferred updates of the current stream that lack parts, by number.
	incomplete map[uint64]*largeUpdate
	// unfinished is oldest first.
	unfinished []*largeUpdate
	// depotRevisions is that of the next wire.SessionOpen.
	depotRevisions map[string]uint64
}

// isLargeUpdate includes an edit that keeps the rules, since those are all indexed again.
func isLargeUpdate(update *wire.DepotUpdate) bool {
	return update.DeferredNumber != 0 || update.KeepsRules || update.CountItems() > maxInlineItemCount
}

// addUpdate precedes the change of d.events.receivedRevision for header.
func (l *largeUpdates) addUpdate(d *depot, header *wire.DepotUpdate, now time.Duration) *largeUpdate {
	added := &largeUpdate{header: header, depot: d, knownRevision: min(d.events.receivedRevision, header.Revision-1), receivedAt: now, arrived: make(chan struct{})}
	l.unfinished = append(l.unfinished, added)
	if header.DeferredNumber == 0 {
		close(added.arrived)
		return added
	}
	if l.incomplete == nil {
		l.incomplete = map[uint64]*largeUpdate{}
	}
	l.incomplete[header.DeferredNumber] = added
	return added
}

func (l *largeUpdates) addParts(parts []*wire.DeferredPart) error {
	for _, part := range parts {
		update := l.incomplete[part.Number]
		if update == nil {
			return fmt.Errorf("deferred update %d has no placeholder", part.Number)
		}
		update.data = append(slices.Grow(update.data, len(part.Data)+int(part.RemainingBytes)), part.Data...)
		if part.RemainingBytes == 0 {
			delete(l.incomplete, part.Number)
			close(update.arrived)
		}
	}
	return nil
}

func (l *largeUpdates) isOverdue(now time.Duration) bool {
	for len(l.unfinished) > 0 && l.unfinished[0].isFinished.Load() {
		l.unfinished[0], l.unfinished = nil, l.unfinished[1:]
	}
	return len(l.unfinished) > 0 && now-l.unfinished[0].receivedAt > maxDeferredDelay
}

// abandonUpdates follows the end of a stream. A depot drops all its events from its first incomplete update on,
// so that no confirmation covers that update (S6). The next stream brings them again.
func (c *Controller) abandonUpdates() {
	l := &c.session.largeUpdates
	// Of a depot's updates, the earliest comes last and decides.
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(l.incomplete))) {
		update := l.incomplete[number]
		d := update.depot
		d.events.dropEventsFrom(update)
		update.isAbandoned = true
		close(update.arrived)
		if c.getDepot(d.id) != d {
			continue
		}
		if l.depotRevisions == nil {
			l.depotRevisions = map[string]uint64{}
		}
		d.events.receivedRevision, l.depotRevisions[d.id] = update.knownRevision, update.knownRevision
		if update.startsEpoch {
			// The epoch has had no reconciler, so the store may assign it again (S10).
			c.replaceDepot(d.id, nil)
		}
	}
	clear(l.incomplete)
}
