package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A charger whose queue is blocked sends no call, but still answers. In OCPP 2.0.1 an answer can show that it has
// no vehicle, so that a site need not keep a share for it through an outage. See journal/blocked-ocpp-queues.md.

const occupancyPollPeriod = time.Second

type occupancy int

const (
	// occupancyUnread is the state until the first answer, and while the charger reports its vehicles itself.
	occupancyUnread occupancy = iota
	occupancyVacant
	occupancyOccupied
	// occupancyUnclear is any other value, or a missing answer.
	occupancyUnclear
)

// occupancyState follows the variable AvailabilityState of the charger's EVSEs.
type occupancyState struct {
	latest occupancy
	// isProven is set once it has read Occupied. Some firmware has only the operative state there, and so Available with a vehicle too.
	isProven bool
	// hasTriedProof is set once it has been read for that purpose during the present transactions.
	hasTriedProof, isReading bool
	answeredAt               time.Time
}

// mayReadOccupancy leaves out a charger that follows no limit, whose demand also decides whether its sessions are stopped.
func (s *Session) mayReadOccupancy() bool {
	grant := s.grants.highest.GetOcpp()
	return s.config.Version == codec.Version201 && grant.GetIsDelegated() && (grant.EarnsTrust || grant.RequiresGuard)
}

func (s *Session) isPollingOccupancy() bool {
	return s.backlog.hidesVehicles && s.occupancy.isProven && s.mayReadOccupancy()
}

func (s *Session) stepOccupancy(now time.Time) {
	o := &s.occupancy
	switch isPolling := s.isPollingOccupancy(); {
	case isPolling && !o.isReading && s.isDue(now, o.answeredAt.Add(occupancyPollPeriod)):
		s.readOccupancy(1)
	case !isPolling:
		o.latest = occupancyUnread
		needsProof := !o.isProven && s.mayReadOccupancy() && s.countTransactions() > 0
		if needsProof && !o.hasTriedProof && !o.isReading {
			s.readOccupancy(1)
		}
		o.hasTriedProof = needsProof
	}
}

// readOccupancy reads the EVSEs from evseID on, until one may have a vehicle.
func (s *Session) readOccupancy(evseID int32) {
	o := &s.occupancy
	o.isReading = true
	s.queueCall(&call{Call: codec.NewAvailabilityQuery(evseID), handleReply: func(now time.Time, reply codec.Frame) {
		result := occupancyUnclear
		switch value := codec.ParseAvailability(reply); {
		case value == "Available" && evseID < s.getOutletCount():
			s.readOccupancy(evseID + 1)
			return
		case value == "Available":
			result = occupancyVacant
		case value == "Occupied":
			result = occupancyOccupied
		}
		isProven := o.isProven || result == occupancyOccupied
		s.isStatusDue = s.isStatusDue || result != o.latest || isProven != o.isProven
		o.latest, o.isProven, o.isReading, o.answeredAt = result, isProven, false, now
	}})
}
