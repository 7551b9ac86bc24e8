package connector

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
)

// In OCPP 2.0.1, Occupied does not tell a finished vehicle from one that waits for current. With
// TxStartPoint=EnergyTransfer, nothing else does at 0 A. So such a vehicle gets current for offerDuration.

// In both versions, a connector may also stay occupied without ever starting a transaction. No message would show that it needs
// current again, so after unusedOfferDuration it keeps its minimum, but only while no other vehicle needs that.

const (
	offerDuration = 30 * time.Second
	// unusedOfferDuration is the time that a driver usually has to show a tag.
	unusedOfferDuration = time.Minute
)

type offerState int

const (
	offerNone offerState = iota
	// offerPending is for a vehicle whose transaction had ended on an earlier connection. It opens once the charger denies having another.
	offerPending
	offerOpen
	offerWithdrawn
)

// offer is a transaction's part in that. It ends with the start of the next one.
type offer struct {
	state offerState
	// startedAt is the time from which the limit has been above 0 A, or zero.
	startedAt time.Time
	// followsEnd is set if nothing but a new connection suggests that the vehicle has not finished.
	followsEnd bool
	// unusedSince is the time from which the connector has had current and no transaction, or zero. isUnused is set after unusedOfferDuration.
	unusedSince time.Time
	isUnused    bool
}

// IsDemandDoubtful reports whether c has a demand, but will probably draw nothing.
func (c *Connector) IsDemandDoubtful() bool {
	o := &c.Transaction.offer
	return c.State == StatePlugged && !c.IsRunning() && !c.AwaitsResume() && (o.isUnused || o.followsEnd)
}

// OpenOffer follows an authorization that may be for c. It reports whether that has raised its demand.
func (s *Station) OpenOffer(c *Connector) bool {
	t := &c.Transaction
	wasDoubtful := c.IsDemandDoubtful()
	t.offer.followsEnd, t.offer.unusedSince, t.offer.isUnused = false, time.Time{}, false
	if c.occupiedMask == 0 || c.State.IsVacant() || c.IsRunning() || c.GetDemand() != DemandNone && t.offer.state != offerOpen {
		return wasDoubtful
	}
	s.setState(c, StatePlugged)
	t.offer = offer{state: offerOpen}
	return true
}

func (s *Station) stepOffer(now time.Time, c *Connector, conditions Conditions, deadlines *timer.Timer) {
	o := &c.Transaction.offer
	switch {
	case c.State != StatePlugged || c.IsRunning() || c.AwaitsResume():
		o.unusedSince, o.isUnused = time.Time{}, false
	case !conditions.HasCurrent || conditions.HasBacklog:
		o.unusedSince = time.Time{}
	case o.unusedSince.IsZero():
		o.unusedSince = now
		deadlines.Schedule(now.Add(unusedOfferDuration))
	case deadlines.IsDue(now, o.unusedSince.Add(unusedOfferDuration)):
		o.isUnused = true
	}
	if o.state == offerPending && c.GetDemand() == DemandMaximum && s.HasDeniedTransactions {
		o.state = offerOpen
	}
	switch {
	case o.state != offerOpen:
	case !conditions.HasCurrent || conditions.HasBacklog:
		o.startedAt = time.Time{}
	case o.startedAt.IsZero():
		o.startedAt = now
		deadlines.Schedule(now.Add(offerDuration))
	case deadlines.IsDue(now, o.startedAt.Add(offerDuration)):
		s.setState(c, StateIdle)
		*o = offer{state: offerWithdrawn}
	}
}
