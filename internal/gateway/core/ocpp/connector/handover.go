package connector

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/draft"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// FillHandover adds what the charger's next connection must know of the transactions.
func (s *Station) FillHandover(now time.Time, handover *chargerpb.OcppHandover, messages *draft.Messages, refusesTransactions bool) {
	for c := range s.All() {
		if c.occupiedMask > firstPlugBit {
			handover.OccupiedConnectors = append(handover.OccupiedConnectors, &chargerpb.OcppConnectors{OutletId: c.ID, Mask: c.occupiedMask})
		}
		t := &c.Transaction
		isClosed := t.Phase == PhaseTerminating || t.Phase == PhaseClosed || t.Phase == PhaseDeparted || t.Phase != PhaseInterrupted && !t.laterPauseAt.IsZero()
		known := messages.Transactions.Copy(&chargerpb.OcppTransaction{
			OutletId: c.ID, TransactionId: t.ID, IsClosed: isClosed, IsMisdirected: c.IsMisdirected(),
			IsStopping: !isClosed && (refusesTransactions || t.Stop.explainsEnd(cmp.Or(t.endedAt, now))),
		})
		switch {
		case t.Phase.IsRunning():
			handover.Running = append(handover.Running, known)
		case t.Phase == PhaseInterrupted || t.Phase == PhaseResumeFailed:
			known.IsClosed = false
			handover.Interrupted = append(handover.Interrupted, known)
		case isClosed:
			handover.ClosedOutletIds = append(handover.ClosedOutletIds, c.ID)
			// In OCPP 2.0.1 a closed transaction leads to an offer, which a vehicle that has not finished must not lose.
			if t.Phase == PhaseDeparted || s.config.Version == codec.Version201 && c.GetDemand() > DemandNone && t.offer.state == offerNone {
				handover.VacatedOutletIds = append(handover.VacatedOutletIds, c.ID)
			}
		}
	}
}

// ApplyHandover adds what earlier connections have learned, unless this one has newer reports. A stop that
// the handover implies counts as sent at stoppedAt. It returns the connectors whose transaction may have ended unreported.
func (s *Station) ApplyHandover(now, stoppedAt time.Time, handover *chargerpb.OcppHandover) (unconfirmed []*Connector) {
	for _, id := range handover.GetClosedOutletIds() {
		if c := s.GetConnector(id); c != nil {
			s.inheritClosed(now, c, slices.Contains(handover.VacatedOutletIds, id))
		}
	}
	for _, occupied := range handover.GetOccupiedConnectors() {
		if c := s.GetConnector(occupied.OutletId); c != nil {
			c.occupiedMask |= occupied.Mask &^ c.reportedMask
		}
	}
	for index, earlier := range slices.Concat(handover.GetRunning(), handover.GetInterrupted()) {
		if c := s.GetConnector(earlier.OutletId); c != nil && s.inheritTransaction(now, stoppedAt, c, earlier, index < len(handover.Running)) {
			unconfirmed = append(unconfirmed, c)
		}
	}
	for id := int32(1); s.MayHaveStopped && s.config.Version == codec.Version16 && id <= s.limits.GetEncoding().ConnectorCount; id++ {
		if c := s.GetConnector(id); c.Transaction.Stop.SentAt.IsZero() {
			if c.Transaction.Stop.SentAt = stoppedAt; c.Status == StateIdle && c.State == StateIdle {
				s.recordFinishing(now, c)
			}
		}
	}
	for _, end := range s.earlyEnds {
		// A transaction with a start time is a later one.
		if c := s.findConnector(end); c != nil && c.Transaction.StartedAt.IsZero() {
			s.HandleEnd(now, end)
		}
	}
	s.earlyEnds = nil
	s.ReclassifyEnds(now) // A transaction may have begun and ended offline at 0 A.
	return unconfirmed
}

func (s *Station) inheritClosed(now time.Time, c *Connector, hasDeparted bool) {
	t := &c.Transaction
	switch {
	case !t.StartedAt.IsZero() || hasDeparted && c.Status == StateIdle:
		// The next vehicle has had a transaction.
	case hasDeparted || !c.departedAt.IsZero():
		s.apply(now, c, eventInheritedDeparture)
	default:
		s.apply(now, c, eventTermination)
		t.offer = offer{state: offerPending, followsEnd: true}
	}
}

// inheritTransaction reports whether only the handover shows that the transaction runs.
func (s *Station) inheritTransaction(now, stoppedAt time.Time, c *Connector, earlier *chargerpb.OcppTransaction, wasRunning bool) (isUnconfirmed bool) {
	t, earlierID := &c.Transaction, earlier.TransactionId
	isStopping := earlier.IsStopping || s.MayHaveStopped
	// The gateway's own stop may have made it inoperative.
	if !c.departedAt.IsZero() && (c.State != StateUnavailable || !isStopping) {
		return false
	}
	if !s.config.Version.IsTransactionID(earlierID) {
		earlierID = "" // It may be of the other version.
	}
	if earlier.IsMisdirected {
		c.misdirectedID = earlierID
	}
	isSame, hasEnded := t.ID == "" || t.ID == earlierID, !t.endedAt.IsZero()
	if isStopping {
		t.Stop.SentAt = stoppedAt
	}
	switch {
	case !wasRunning && t.Phase.IsRunning():
	case !wasRunning || c.State == StateUnavailable:
		t.ID = earlierID
		s.apply(now, c, eventEndByLimit)
	case hasEnded:
		s.classifyEnd(now, c)
	case isSame || c.GetDemand() == DemandNone:
		t.ID = earlierID
		s.apply(now, c, eventInheritedRun)
		isUnconfirmed = s.config.Version == codec.Version201 && t.ID != "" && c.GetDemand() != DemandNone
	}
	if isSame && earlier.IsClosed {
		s.apply(now, c, eventTermination)
	}
	if wasRunning && !hasEnded && c.State == StateIdle && c.Status == StateIdle {
		s.recordFinishing(now, c)
	}
	return isUnconfirmed
}
