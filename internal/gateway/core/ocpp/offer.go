package ocpp

import "time"

// In OCPP 2.0.1, Occupied does not tell a finished vehicle from one that waits for current. With
// TxStartPoint=EnergyTransfer, nothing else does at 0 A. So such a vehicle gets current for offerDuration.

const offerDuration = 2 * suspensionTimeout

// offer is a transaction's part in that. It ends with the start of the next one.
type offer struct {
	isOpen, isWithdrawn bool
	// followsInheritedEnd is set if the vehicle's transaction had ended on an earlier connection.
	followsInheritedEnd bool
	// startedAt is the time from which the limit has been above 0 A, or zero.
	startedAt time.Time
}

// openOffers follows an authorization that may be for any of outlets.
func (s *Session) openOffers(outlets []outlet) {
	for index := range outlets {
		o := &outlets[index]
		if t := &o.transaction; o.occupiedMask != 0 && !o.isVacant && t.state != transactionRunning && (o.demand == demandNone || t.offer.isOpen) {
			o.setDemand(demandMaximum)
			t.offer, s.isStatusDue = offer{isOpen: true}, true
		}
	}
}

func (s *Session) stepOffer(now time.Time, o *outlet) {
	t := &o.transaction
	if t.state == transactionUnknown && t.offer.followsInheritedEnd && o.demand == demandMaximum && s.station.hasDeniedTransactions {
		t.offer.isOpen = true
	}
	switch {
	case !t.offer.isOpen:
	case s.grants.accepted == nil || s.grants.isPaused(now) || s.outage.hasBacklog():
		t.offer.startedAt = time.Time{}
	case t.offer.startedAt.IsZero():
		t.offer.startedAt = now
		s.scheduleStep(now.Add(offerDuration))
	case s.isDue(now, t.offer.startedAt.Add(offerDuration)):
		o.setDemand(demandNone)
		t.offer, s.isStatusDue = offer{isWithdrawn: true}, true
	}
}
