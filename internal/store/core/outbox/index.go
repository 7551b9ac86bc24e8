package outbox

import (
	"maps"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// LeaseDuration is the silence after which a client's queues are orphans, and its attempts have no reply.
const LeaseDuration = 5 * time.Second

// LeaseTable is a leader's record of which clients are running. A wrong conclusion can cause
// a duplicate, which is marked, but no loss.
type LeaseTable struct {
	// defaultExpiry applies to a client that this leader has not heard from.
	defaultExpiry time.Time
	expiries      map[uint64]time.Time
}

// NewLeaseTable gives every client a full lease from now.
func NewLeaseTable(now time.Time) *LeaseTable {
	return &LeaseTable{defaultExpiry: now.Add(LeaseDuration), expiries: map[uint64]time.Time{}}
}

// RenewLease records a sign of life.
func (l *LeaseTable) RenewLease(clientID uint64, now time.Time) {
	if _, isKnown := l.expiries[clientID]; !isKnown && now.After(l.defaultExpiry) {
		maps.DeleteFunc(l.expiries, func(_ uint64, expiry time.Time) bool { return now.After(expiry) })
	}
	l.expiries[clientID] = now.Add(LeaseDuration)
}

// EndLease records that a client has stopped.
func (l *LeaseTable) EndLease(clientID uint64) {
	l.expiries[clientID] = time.Time{}
}

func (l *LeaseTable) hasExpired(clientID uint64, now time.Time) bool {
	expiry, isKnown := l.expiries[clientID]
	if !isKnown {
		expiry = l.defaultExpiry
	}
	return now.After(expiry)
}

// Index keeps in memory what the leader and the metrics need of each queue with pending
// messages. Its size follows the number of chargers, not that of messages.
type Index struct {
	totals *wire.BillingTotals
	queues map[string]indexedQueue
}

type indexedQueue struct {
	holder                         *wire.BillingClaim
	attemptClientID, pendingCount  uint64
	firstUnixMicros                int64
	isHeld, hasUnannouncedMessages bool
}

// LoadIndex reads all queues.
func LoadIndex(reader kv.Reader) (*Index, error) {
	state := &view{reader: reader}
	index := &Index{totals: state.readTotals(), queues: map[string]indexedQueue{}}
	scanValues(state, kv.NewPrefixRange([]byte(queueTable)), func(_ []byte, queue *wire.BillingQueue) bool {
		index.Update(Effects{Queue: queue, Totals: index.totals})
		return true
	})
	return index, state.err
}

// Update takes the effects of each command, in order.
func (i *Index) Update(effects Effects) {
	i.totals = effects.Totals
	queue := effects.Queue
	if queue.PendingCount == 0 {
		delete(i.queues, queue.ChargerId)
		return
	}
	i.queues[queue.ChargerId] = indexedQueue{
		holder: queue.Holder, attemptClientID: queue.Attempt.GetClaim().GetClientId(), pendingCount: queue.PendingCount,
		firstUnixMicros: queue.FirstUnixMicros, isHeld: queue.IsHeld, hasUnannouncedMessages: queue.HasUnannouncedMessages,
	}
}

// ListOrphans returns up to limit queues without a running holder, and those of clientID that have
// unannounced messages. The order is random, so that concurrent gateways rarely pick the same ones.
func (i *Index) ListOrphans(clientID uint64, limit int, leases *LeaseTable, now time.Time) (orphans []*wire.OrphanedQueue) {
	for chargerID, queue := range i.queues {
		isOwn := queue.holder.GetClientId() == clientID
		isOrphan := !isOwn && limit > 0 && (queue.holder == nil || leases.hasExpired(queue.holder.ClientId, now))
		if queue.isHeld || !isOrphan && (!isOwn || !queue.hasUnannouncedMessages) {
			continue
		}
		if isOrphan {
			limit--
		}
		orphans = append(orphans, &wire.OrphanedQueue{ChargerId: chargerID, Holder: queue.holder})
	}
	return orphans
}

// PrepareCommand writes the leader's view of the leases into command, before it is proposed.
func (i *Index) PrepareCommand(command *wire.BillingCommand, leases *LeaseTable, now time.Time) {
	if request := command.GetBeginAttempt(); request != nil {
		request.ExpiredClientId = 0
		if clientID := i.queues[command.ChargerId].attemptClientID; leases.hasExpired(clientID, now) {
			request.ExpiredClientId = clientID
		}
	}
}

// Summarize returns the figures of the whole outbox.
func (i *Index) Summarize(quotaBytes uint64) *wire.BillingSummary {
	summary := &wire.BillingSummary{Totals: i.totals, QuotaBytes: quotaBytes, QueueCount: uint64(len(i.queues))}
	for _, queue := range i.queues {
		if queue.isHeld {
			summary.HeldCount += queue.pendingCount
		} else if summary.OldestUnixMicros == 0 || queue.firstUnixMicros < summary.OldestUnixMicros {
			summary.OldestUnixMicros = queue.firstUnixMicros
		}
	}
	return summary
}
