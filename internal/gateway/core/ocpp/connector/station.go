// Package connector follows the vehicles and transactions of one OCPP charger on one connection.
//
// A charger reports statuses and transactions in two queues, which may overtake each other. So a Connector has a
// State, which is the latest report of its vehicle, and its Transaction has a Phase, which changes by one table.
// A Connector is a connector of OCPP 1.6 or an EVSE of 2.0.1: it serves one vehicle at a time.
package connector

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/inline"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// firstPlugBit is that of connector 1 in the masks of an EVSE.
	firstPlugBit = 1 << 1
	// NextReportTimeout is the time in which a charger sends the next of its queued or triggered messages.
	NextReportTimeout = 6 * time.Second
	// maxClockError is that of a timestamp that counts as exact.
	maxClockError = 2 * time.Second
)

// Limits is what the session knows of the limits that the charger has had.
type Limits interface {
	// GetEncoding returns nil before the first grant.
	GetEncoding() *chargerpb.OcppEncoding
	IsPaused(now time.Time) bool
	// FindPauseStart returns the start of a time at 0 A that lasted until about instant, or the zero time.
	// Unless before is zero, only a pause that began before it counts.
	FindPauseStart(instant, before time.Time) time.Time
	// MayHoldOnlyGuard reports whether a failed write may have left the charger at 0 A.
	MayHoldOnlyGuard() bool
	// MayHaveLackedShare reports whether the limit at instant was too low for all vehicles of the station.
	MayHaveLackedShare(instant time.Time) bool
}

// Observer learns of the changes that affect a connector's meter.
type Observer interface {
	// HandleChargingChange follows a change from or to StateCharging.
	HandleChargingChange(id int32)
	// HandleDemandEnd follows each report without a demand, after which no samples arrive.
	HandleDemandEnd(id int32)
	HandleInterruption(id int32)
	HandleDeparture(id int32)
}

// Config describes one connection.
type Config struct {
	Version  codec.Version
	HasCSMS  bool
	OpenedAt time.Time
}

// Message is a call of the charger.
type Message struct {
	*codec.Report
	// OccurredAt is its timestamp by the gateway's clock, or the time of arrival without one.
	OccurredAt time.Time
	// WrittenAt is that timestamp as the charger has written it, or zero.
	WrittenAt time.Time
	// IsQueued is set for a message that has waited in the charger, and so may be outdated.
	IsQueued bool
}

// Station has a charger's connectors. It is not safe for concurrent use.
type Station struct {
	config   Config
	limits   Limits
	observer Observer
	// connectors is indexed by id. Index 0 is the whole station, which has a meter but no vehicle.
	connectors []*Connector
	storage    inline.Storage[Connector]
	// starting is that of the latest StartTransaction or TransactionEvent, for its reply, or nil.
	starting *Connector
	// earlyEnds holds the ends of transactions that began on an earlier connection, until the handover.
	earlyEnds []Message
	// isQueueBlocked is that of the latest Step.
	isQueueBlocked bool
	// MayHaveStopped is set while a gateway may have stopped a transaction of which the handover shows nothing.
	MayHaveStopped bool
	// HasDeniedTransactions is set if the latest trigger of a TransactionEvent for all EVSEs was rejected.
	HasDeniedTransactions bool
}

// Connector serves one vehicle at a time.
type Connector struct {
	ID          int32
	State       State
	Transaction Transaction
	// Status is that of the latest StatusNotification. A transaction's message may have changed State since.
	Status State
	// queuedState is from the latest event out of the charger's queue. It applies once that
	// queue is empty, or the end of an earlier session would pause the present vehicle.
	queuedState State
	// heldDemand outlasts an old status without a vehicle until heldUntil, because the next vehicle's may follow.
	heldDemand chargerpb.OcppDemand
	heldUntil  time.Time
	// occupiedMask has a bit for each occupied connector of an EVSE. Those that reportedMask lacks are from the handover.
	occupiedMask, reportedMask, faultedMask uint32
	fault                                   fault
	// runningAt is the time of the latest status that only a running transaction causes.
	runningAt time.Time
	// demandEndedAt is the time of the latest status that has ended a demand.
	demandEndedAt time.Time
	// departedAt and departedID are those of the latest vehicle that has left.
	departedAt time.Time
	departedID string
	// misdirectedID is that of the handover's transaction with is_misdirected, or empty.
	misdirectedID string
}

// NewStation returns a station that has reported nothing.
func NewStation(config Config, limits Limits, observer Observer) *Station {
	s := &Station{config: config, limits: limits, observer: observer}
	s.connectors = s.storage.Append(nil, Connector{})
	return s
}

// GetConnector adds the connectors up to id. It returns nil for an id that no station has.
func (s *Station) GetConnector(id int32) *Connector {
	if id < 0 || id > topology.MaxConnectorCount+1 {
		return nil
	}
	for len(s.connectors) <= int(id) {
		s.connectors = s.storage.Append(s.connectors, Connector{ID: int32(len(s.connectors))})
	}
	return s.connectors[id]
}

// GetHighestID returns that of the highest connector that any message has named.
func (s *Station) GetHighestID() int32 {
	return int32(len(s.connectors) - 1)
}

// All yields the connectors from id 1 on.
func (s *Station) All() iter.Seq[*Connector] {
	return slices.Values(s.connectors[1:])
}

// Count returns the number of connectors that are selected.
func (s *Station) Count(isSelected func(*Connector) bool) (count int32) {
	for c := range s.All() {
		if isSelected(c) {
			count++
		}
	}
	return count
}

// GetOpeningTime returns when the connection was opened.
func (s *Station) GetOpeningTime() time.Time {
	return s.config.OpenedAt
}

// FindTransaction returns the connector whose transaction has the JSON value transactionID, or nil.
func (s *Station) FindTransaction(transactionID string) *Connector {
	index := slices.IndexFunc(s.connectors, func(c *Connector) bool { return transactionID != "" && c.Transaction.ID == transactionID })
	if index < 0 {
		return nil
	}
	return s.connectors[index]
}

// GetDemand returns what the vehicle needs by the connector's reports.
func (c *Connector) GetDemand() chargerpb.OcppDemand {
	if !c.heldUntil.IsZero() {
		return c.heldDemand
	}
	if c.State == StatePlugged && c.Transaction.offer.isUnused {
		return DemandMinimum
	}
	return c.State.getDemand()
}

// IsReported reports whether the connector has shown its state on this connection.
func (c *Connector) IsReported() bool {
	return c.GetDemand() != DemandUnknown
}

// IsCharging reports whether current should flow.
func (c *Connector) IsCharging() bool {
	return c.State == StateCharging
}

// IsRunning reports whether the connector has a transaction.
func (c *Connector) IsRunning() bool {
	return c.Transaction.Phase.IsRunning()
}

// AwaitsResume reports whether the connector needs current although it has no transaction.
func (c *Connector) AwaitsResume() bool {
	return c.Transaction.Phase == PhaseInterrupted && !c.State.IsVacant()
}

// GetDepartureTime returns when the latest vehicle has left, or the zero time.
func (c *Connector) GetDepartureTime() time.Time {
	return c.departedAt
}

// MayHaveHadVehicle reports whether a vehicle may have been plugged in at instant.
func (c *Connector) MayHaveHadVehicle(instant time.Time) bool {
	return !c.State.IsVacant() || c.departedAt.After(instant)
}

// ListPlugIDs returns connector 1 of an EVSE, and each other that is occupied.
func (c *Connector) ListPlugIDs() (ids []int32) {
	for mask := c.occupiedMask | firstPlugBit; mask != 0; mask &= mask - 1 {
		ids = append(ids, int32(bits.TrailingZeros32(mask)))
	}
	return ids
}

// IsOutdated reports whether message is of a vehicle that has left.
func (c *Connector) IsOutdated(message Message) bool {
	return message.IsQueued && message.OccurredAt.Before(c.departedAt) || c.isEventOfDeparted(message)
}

// isEventOfDeparted goes by the id of a TransactionEvent, which the statuses can overtake by less than the age of a queued message.
// An event from after the departure, unless it is the end, shows that the status was wrong.
func (c *Connector) isEventOfDeparted(message Message) bool {
	if message.EventType == "" || message.EventType == "Started" || c.departedID == "" || c.departedID == c.Transaction.ID {
		return false
	}
	return message.GetTransactionID() == c.departedID && (message.EventType == "Ended" || !message.OccurredAt.Round(0).After(c.departedAt.Round(0)))
}

// PrecedesDemandEnd reports whether the status that has ended the demand has overtaken samples.
func (c *Connector) PrecedesDemandEnd(samples Message) bool {
	return c.GetDemand() == DemandNone && samples.OccurredAt.Round(0).Sub(c.demandEndedAt.Round(0)) <= 0
}

// mayPrecedeDeparture allows for a charger that dates the last messages of a transaction just after the status.
func (c *Connector) mayPrecedeDeparture(message Message) bool {
	// Round removes the monotonic readings, which would order two equal timestamps at random.
	delay := message.OccurredAt.Round(0).Sub(c.departedAt.Round(0))
	return delay < 0 || message.IsQueued && delay <= maxClockError
}

// reportsNoVehicle goes by the statuses alone.
func (c *Connector) reportsNoVehicle() bool {
	return c.Status == StateAvailable && c.occupiedMask == 0 || c.reportedMask != 0 && c.occupiedMask == 0
}

func (s *Station) setState(c *Connector, state State) {
	if c.IsCharging() != (state == StateCharging) {
		s.observer.HandleChargingChange(c.ID)
	}
	c.State, c.queuedState, c.heldUntil = state, StateUnreported, time.Time{}
	if state.getDemand() == DemandNone {
		s.observer.HandleDemandEnd(c.ID)
	} else if c.IsRunning() {
		c.Transaction.laterPauseAt = time.Time{} // The fault has passed.
	}
}

// HandleStatus takes a StatusNotification. It reports whether a later one should be requested, because this one is old.
func (s *Station) HandleStatus(now time.Time, notification Message) (needsStatus bool) {
	id, name := notification.ConnectorID, notification.Status
	if s.config.Version == codec.Version201 {
		id, name = notification.EVSEID, notification.ConnectorStatus
	}
	c := s.GetConnector(id.ParseID())
	if c == nil || name == "" {
		return false
	}
	previousDemand, heldUntil, bit := c.GetDemand(), c.heldUntil, uint32(firstPlugBit)
	if s.config.Version == codec.Version201 {
		bit = 1 << (notification.ConnectorID.ParseID() & 31)
	}
	c.Status = parseState(name)
	s.recordFault(c, bit, notification.Report)
	switch {
	case s.config.Version == codec.Version201:
		s.recordPlugStatus(now, c, bit, notification.OccurredAt)
	case c.Status == StateIdle:
		s.recordFinishing(now, c)
	case c.Status == StateUnavailable && c.IsRunning() && s.limits.IsPaused(now) && !c.Transaction.IsStoppedByGateway():
		// Some models show a pause this way. It becomes a departure if the transaction ends.
	case c.Status.IsVacant():
		s.recordVacancy(now, c, c.Status, notification.OccurredAt)
	default:
		// Some chargers report SuspendedEVSE after the limit has ended the transaction.
		if s.setState(c, c.Status); c.Status == StateCharging || c.Status == StateSuspendedByVehicle {
			c.runningAt = notification.OccurredAt
			s.apply(now, c, eventActivity)
		}
	}
	if c.ID > 0 && previousDemand > DemandNone && c.GetDemand() == DemandNone {
		c.demandEndedAt = notification.OccurredAt
	}
	if !notification.IsQueued || c.GetDemand() != DemandNone || previousDemand == DemandNone {
		return false
	}
	c.heldDemand, c.heldUntil = previousDemand, cmp.Or(heldUntil, now.Add(NextReportTimeout))
	return heldUntil.IsZero()
}

// recordPlugStatus takes a status of OCPP 2.0.1, in which an EVSE may have several connectors.
func (s *Station) recordPlugStatus(now time.Time, c *Connector, bit uint32, occurredAt time.Time) {
	isOccupied := !c.Status.IsVacant()
	if isOccupied {
		c.occupiedMask &= c.reportedMask
	}
	wasOccupied := c.occupiedMask != 0
	c.reportedMask |= bit
	if c.occupiedMask &^= bit; isOccupied {
		c.occupiedMask |= bit
	}
	switch {
	case c.IsRunning() && c.State.getDemand() > DemandNone && (c.occupiedMask != 0 || !wasOccupied):
		// The transaction's chargingState says more, and may be of another connector.
	case c.occupiedMask == 0:
		s.recordVacancy(now, c, c.Status, occurredAt)
	case !wasOccupied:
		s.setState(c, StatePlugged)
	}
}

// recordVacancy keeps the transaction through a fault, and while the gateway has made the connector inoperative to end it.
func (s *Station) recordVacancy(now time.Time, c *Connector, state State, occurredAt time.Time) {
	s.setState(c, state)
	switch {
	case state == StateFaulted:
	case state == StateUnavailable && c.Transaction.IsStoppedByGateway():
		s.apply(now, c, eventEndByLimit)
	default:
		c.departedAt = occurredAt
		s.apply(now, c, eventDeparture)
	}
}

// Conditions is what the session knows at a Step.
type Conditions struct {
	// HasBacklog is set while the charger's messages may wait behind earlier ones, and IsQueueBlocked while those do not move.
	HasBacklog, IsQueueBlocked bool
	// HasCurrent is set if the charger has accepted a limit above 0 A.
	HasCurrent          bool
	RefusesTransactions bool
}

// Step acts on the timers, and reports whether a demand or a phase has changed.
func (s *Station) Step(now time.Time, conditions Conditions, deadlines *timer.Timer) (hasChanged bool) {
	s.isQueueBlocked = conditions.IsQueueBlocked
	for c := range s.All() {
		demand, phase, isDoubtful := c.GetDemand(), c.Transaction.Phase, c.IsDemandDoubtful()
		if deadlines.IsDue(now, c.heldUntil) {
			c.heldUntil = time.Time{}
		}
		if !conditions.HasBacklog && c.queuedState != StateUnreported {
			s.setState(c, c.queuedState)
		}
		// In OCPP 2.0.1 no status shows a transaction, and one that does not fit must be stopped all the same.
		if conditions.IsQueueBlocked && c.occupiedMask != 0 && (conditions.RefusesTransactions || phase == PhaseNone || phase == PhaseDeparted) {
			s.apply(now, c, eventHiddenQueue)
		}
		s.stepOffer(now, c, conditions, deadlines)
		hasChanged = hasChanged || demand != c.GetDemand() || phase != c.Transaction.Phase || isDoubtful != c.IsDemandDoubtful()
	}
	return hasChanged
}
