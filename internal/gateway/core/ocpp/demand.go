package ocpp

import (
	"cmp"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// outlet adds to a connector what the session does to it.
type outlet struct {
	*connector.Connector
	// stopCount counts the stops since transactions were last admitted.
	stopCount int
	// hasTriedUnusedShare is set by a remote start under a limit that suffices only if the vehicles that have paused get none of it.
	hasTriedUnusedShare bool
	// openResume is nil unless a remote start may still take effect.
	openResume *openResume
	// checkedAt is when the latest checkUnconfirmed has ended, and isConfirming is set while one lasts.
	checkedAt    time.Time
	isConfirming bool
	availability
}

// listOutlets returns them by id, from the whole station at 0 to the highest that any message has named.
func (s *Session) listOutlets() []*outlet {
	for id := int32(len(s.outlets)); id <= s.station.GetHighestID(); id++ {
		s.outlets = s.outletStorage.Append(s.outlets, outlet{Connector: s.station.GetConnector(id)})
	}
	return s.outlets
}

// getOutlet returns nil for an id that no station has.
func (s *Session) getOutlet(id int32) *outlet {
	if s.station.GetConnector(id) == nil {
		return nil
	}
	return s.listOutlets()[id]
}

func (s *Session) countReportedOutlets() int32 {
	return s.station.Count((*connector.Connector).IsReported)
}

func (s *Session) countTransactions() int32 {
	return s.station.Count((*connector.Connector).IsRunning)
}

func (s *Session) isCharging() bool {
	return s.station.Count((*connector.Connector).IsCharging) > 0
}

func (s *Session) hasVehicle() bool {
	return s.station.Count(func(c *connector.Connector) bool { return c.GetDemand() == connector.DemandMaximum }) > 0
}

// isKnownIdle reports whether all outlets have reported their states, and none has a transaction.
func (s *Session) isKnownIdle() bool {
	return s.countReportedOutlets() >= s.getOutletCount() && s.countTransactions() == 0
}

// openOffers follows an authorization that may be for any outlet of target.
func (s *Session) openOffers(target upstreamTarget) {
	for _, o := range s.selectOutlets(target) {
		s.isStatusDue = s.station.OpenOffer(o.Connector) || s.isStatusDue
	}
}

// fillDemand adds what the vehicles need, and what they have had.
func (s *Session) fillDemand(status *chargerpb.Status) {
	extension, energy := status.Ocpp, s.meters.SumEnergy()
	for c := range s.station.All() {
		if extension.Demand = max(extension.Demand, c.GetDemand()); c.AwaitsResume() {
			extension.Demand = connector.DemandMaximum
		}
	}
	polled := s.occupancy.latest
	// An assumed vehicle must displace none that certainly exists.
	isAssumed := s.backlog.hidesVehicles && polled != occupancyOccupied && extension.Demand <= connector.DemandNone && s.countTransactions() == 0
	// In OCPP 2.0.1 only a transaction's event, which waits in the queue, would show that a vehicle resumes.
	if s.backlog.hidesVehicles || s.backlog.isBlocked() && s.config.Version == codec.Version201 && extension.Demand == connector.DemandMinimum {
		// The allocator pauses the vehicles with the most energy first, and this may still be the previous one.
		extension.Demand, energy.SessionWh = connector.DemandMaximum, cmp.Or(energy.SessionWh, energy.PreviousWh)
	}
	extension.IsCharging, extension.IsEnergyPartial = s.isCharging(), energy.IsPartial
	extension.ConnectorCount, status.SessionEnergyWh = s.getConnectorCount(), int64(min(energy.SessionWh, math.MaxInt32))
	extension.IsDemandDoubtful = isAssumed || !s.backlog.exists() && s.station.Count((*connector.Connector).IsDemandDoubtful) > 0 &&
		s.station.Count(func(c *connector.Connector) bool {
			return c.GetDemand() > connector.DemandNone && !c.IsDemandDoubtful() || c.AwaitsResume()
		}) == 0
	// The idle connector that reports first must not pause the other's vehicle.
	hasUnreportedVehicle := s.station.Count(func(c *connector.Connector) bool { return !c.IsReported() && c.IsRunning() }) > 0
	isComplete := s.grants.encoding != nil && s.countReportedOutlets() >= s.grants.encoding.ConnectorCount && !hasUnreportedVehicle
	if extension.Demand != connector.DemandMaximum && !isComplete {
		extension.Demand = connector.DemandUnknown
	}
	switch {
	case polled == occupancyVacant:
		extension.Demand, extension.IsDemandDoubtful = connector.DemandNone, false
	case polled == occupancyUnread && s.isPollingOccupancy(): // The owner keeps the previous demand until the first answer.
		extension.Demand, extension.IsDemandDoubtful = connector.DemandUnknown, false
	}
	extension.IsSuspended = isComplete && s.station.Count(func(c *connector.Connector) bool {
		return c.State != connector.StateSuspendedByStation && c.GetDemand() == connector.DemandMaximum
	}) == 0
}

// limitView is the session as its connectors and meters see it.
type limitView struct {
	session *Session
}

func (v limitView) GetEncoding() *chargerpb.OcppEncoding { return v.session.grants.encoding }
func (v limitView) HasAcceptedGrant() bool               { return v.session.grants.accepted != nil }
func (v limitView) FindAcceptedAmps(now time.Time) int32 { return v.session.findAcceptedAmps(now) }
func (v limitView) IsPaused(now time.Time) bool          { return v.session.grants.pauses.IsPaused(now) }
func (v limitView) MayHoldOnlyGuard() bool               { return v.session.grants.mayHoldOnlyGuard() }

func (v limitView) FindPauseStart(instant, before time.Time) time.Time {
	return v.session.grants.pauses.FindStart(instant, before)
}

func (v limitView) MayHaveLackedShare(instant time.Time) bool {
	return v.session.mayHaveLackedShare(instant)
}

func (v limitView) ConvertTimestamp(now, timestamp time.Time) time.Time {
	return v.session.clock.convertTimestamp(now, timestamp)
}
