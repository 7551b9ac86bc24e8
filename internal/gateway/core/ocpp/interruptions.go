package ocpp

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A gateway stops a transaction that does not fit without waiting for the store. If the owner then fails, only the gateway knows of it.

// interruptionHistory has the transactions that awaited their resume at closedAt.
type interruptionHistory struct {
	transactions []interruption
	closedAt     time.Time
}

type interruption struct {
	outletID      int32
	transactionID string
	// startedAt is the arrival of its start.
	startedAt time.Time
}

func (s *Session) buildInterruptionHistory(now time.Time) *interruptionHistory {
	var transactions []interruption
	for c := range s.station.All() {
		if t := &c.Transaction; c.AwaitsResume() && t.ID != "" && !t.StartedAt.IsZero() {
			transactions = append(transactions, interruption{c.ID, t.ID, t.StartedAt})
		}
	}
	if transactions == nil {
		return nil
	}
	return &interruptionHistory{transactions, now}
}

// completeHandover returns handover, or a copy with the interruptions that it predates. h and handover may be nil.
func (h *interruptionHistory) completeHandover(now time.Time, handover *chargerpb.OcppHandover) *chargerpb.OcppHandover {
	if h == nil || handover == nil || now.Sub(h.closedAt) > stopMemoryDuration {
		return handover
	}
	for _, lost := range h.transactions {
		if !lost.isMissingIn(handover) {
			continue
		}
		handover = handover.CloneVT()
		handover.ClosedOutletIds = slices.DeleteFunc(handover.ClosedOutletIds, func(id int32) bool { return id == lost.outletID })
		handover.Interrupted = append(handover.Interrupted, &chargerpb.OcppTransaction{OutletId: lost.outletID, TransactionId: lost.transactionID})
	}
	return handover
}

// isMissingIn reports whether handover has neither this transaction nor a later one of its outlet.
func (i interruption) isMissingIn(handover *chargerpb.OcppHandover) bool {
	isOfOutlet := func(known *chargerpb.OcppTransaction) bool { return known.OutletId == i.outletID }
	isSameOrLater := func(record *chargerpb.OcppSessionRecord) bool {
		endedLater := slices.ContainsFunc(record.EndedSessions, func(ended *chargerpb.Session) bool { return ended.EndedAt >= i.startedAt.UnixMicro() })
		return record.OutletId == i.outletID && (record.TransactionId == i.transactionID || record.TransactionStartedAt >= i.startedAt.UnixMicro() || endedLater)
	}
	return !slices.ContainsFunc(slices.Concat(handover.Running, handover.Interrupted), isOfOutlet) && !slices.ContainsFunc(handover.Sessions, isSameOrLater)
}
