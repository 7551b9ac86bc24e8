package connector

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
)

// In OCPP 2.0.1, Occupied does not tell a finished vehicle from one that waits for current. With
// TxStartPoint=EnergyTransfer, nothing else does at 0 A. So such a vehicle gets current for offerDuration.

const offerDuration = 30 * time.Second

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
}

// OpenOffer follows an authorization that may be for c. It reports whether that has raised its demand.
func (s *Station) OpenOffer(c *Connector) bool {
	t := &c.Transaction
	if c.occupiedMask == 0 || c.State.IsVacant() || c.IsRunning() || c.GetDemand() != DemandNone && t.offer.state != offerOpen {
		return false
	}
	s.setState(c, StatePlugged)
	t.offer = offer{state: offerOpen}
	return true
}

func (s *Station) stepOffer(now time.Time, c *Connector, conditions Conditions, deadlines *timer.Timer) {
	o := &c.Transaction.offer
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
