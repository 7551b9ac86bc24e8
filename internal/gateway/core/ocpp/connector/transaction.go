package connector

import (
	"cmp"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// MaxEndDelay is how long after a limit of 0 A the end of a transaction is attributed to it.
	MaxEndDelay = 5 * time.Second
	// maxStopDelay is the same for the gateway's own stop.
	maxStopDelay = 15 * time.Second
)

// Transaction is that of a connector's present vehicle.
type Transaction struct {
	Phase Phase
	// ID is JSON, or empty if it is unknown.
	ID string
	// StartedAt is zero if it began before this connection.
	StartedAt time.Time
	// These three belong to the session, which sends those calls.
	Stop        Stop
	Resume      Resume
	Termination Termination

	// isReported is set by a StartTransaction or TransactionEvent. The reply to an earlier transaction's may arrive before.
	isReported bool
	// reportedStartAt is the time in the message of its start, or zero.
	reportedStartAt time.Time
	endReason       codec.Text
	endedAt         time.Time
	// laterPauseAt is when 0 A was first sent after its end or a fault had shown. That pause is an effect, not the cause.
	laterPauseAt time.Time
	offer        offer
}

// Stop follows the gateway's own attempts to end a transaction.
type Stop struct {
	// SentAt is when it last refused the transaction or asked for its end, or zero.
	SentAt time.Time
	// IsUnanswered is set while a stalled link may still deliver that call, which can be after its timeout.
	IsUnanswered bool
	// AwaitsID is set if a stop was due before the transaction's id was known.
	AwaitsID bool
	// DeliveredAt is when the charger was first able to report its effect.
	DeliveredAt time.Time
}

// Resume follows the remote starts for an interrupted transaction.
type Resume struct {
	DueAt    time.Time
	Count    int
	IsQueued bool
	// Outcome says why the latest has not worked, or is empty.
	Outcome string
	// IsMisdirected is set if one for an earlier vehicle has started this transaction.
	IsMisdirected bool
}

// Termination follows the remote stops of a transaction whose id tag may not pay for it.
type Termination struct {
	DueAt      time.Time
	StopCount  int32
	IsAccepted bool
}

// IsMisdirected reports whether a remote start for an earlier vehicle has started the transaction, on any connection.
func (c *Connector) IsMisdirected() bool {
	return c.Transaction.Resume.IsMisdirected || c.misdirectedID != "" && c.misdirectedID == c.Transaction.ID
}

// explainsEnd reports whether an end at endedAt is attributed to the stop.
func (s *Stop) explainsEnd(endedAt time.Time) bool {
	return s.IsUnanswered || min(endedAt.Sub(s.SentAt), endedAt.Sub(s.DeliveredAt)) <= maxStopDelay
}

// IsStoppedByGateway is true from the gateway's own stop until the next transaction.
func (t *Transaction) IsStoppedByGateway() bool {
	return !t.Stop.SentAt.IsZero() && (t.Phase == PhaseAssumed || t.Phase == PhaseRunning || t.Phase == PhaseInterrupted)
}

// GetStarting returns the connector of the latest StartTransaction or TransactionEvent, or nil if its transaction has been replaced since.
func (s *Station) GetStarting() *Connector {
	if s.starting != nil && s.starting.Transaction.isReported {
		return s.starting
	}
	return nil
}

// HandleStartReply takes the answer to that message. assignedID is empty in OCPP 2.0.1.
func (s *Station) HandleStartReply(now time.Time, assignedID string, isRefused bool) {
	if c := s.GetStarting(); c != nil {
		if c.Transaction.ID = cmp.Or(assignedID, c.Transaction.ID); isRefused {
			s.apply(now, c, eventTermination)
		}
	}
}

// HandleStart takes a StartTransaction, and returns its connector unless it is outdated.
func (s *Station) HandleStart(now time.Time, start Message) *Connector {
	c := s.GetConnector(start.ConnectorID.ParseID())
	if s.starting = nil; c == nil || c.IsOutdated(start) {
		return nil
	}
	s.recordStart(now, c, start)
	if c.GetDemand() <= DemandNone && s.showsVehicle(c, start) {
		s.setState(c, StatePlugged)
	} else if c.GetDemand() == DemandUnknown {
		c.queuedState = StatePlugged
	}
	s.starting, c.Transaction.isReported = c, true
	return c
}

// showsVehicle takes a new transaction as proof of a vehicle, because its status may wait in the charger for a held reply.
func (s *Station) showsVehicle(c *Connector, start Message) bool {
	// The second allows for a timestamp in whole seconds.
	return !start.IsQueued && (!c.State.IsVacant() || c.departedAt.Sub(start.OccurredAt) <= time.Second)
}

func (s *Station) recordStart(now time.Time, c *Connector, start Message) {
	stop := c.Transaction.Stop
	s.apply(now, c, eventStart)
	c.Transaction.reportedStartAt = start.OccurredAt
	// The report of a stop has waited in the charger for this repeated start.
	if start.IsQueued && !stop.SentAt.IsZero() {
		c.Transaction.Stop.DeliveredAt = now
	} else if start.IsQueued {
		c.Transaction.Stop.DeliveredAt = stop.DeliveredAt
	}
}

// HandleEvent takes a TransactionEvent, and returns the connector to which its samples belong, or nil.
func (s *Station) HandleEvent(now time.Time, message Message) *Connector {
	if message.EventType == "Ended" {
		s.HandleEnd(now, message)
		return nil
	}
	c := s.findConnector(message)
	if s.starting = nil; c == nil || c.IsOutdated(message) {
		return nil
	}
	t, transactionID, isStart := &c.Transaction, message.GetTransactionID(), message.EventType == "Started"
	state := statesByName[message.TransactionInfo.ChargingState]
	if state == StateUnreported && t.offer.state == offerWithdrawn {
		state = StatePlugged
	}
	switch isStopped := message.TriggerReason == "RemoteStop" || message.TriggerReason == "Deauthorized"; {
	case isStopped && !t.Stop.SentAt.IsZero() && state != StateCharging:
		// With TxStopPoint=EVConnected, a stopped transaction lasts until the vehicle leaves.
		s.apply(now, c, eventEndByLimit)
		t.Stop = Stop{}
	case isStart && t.Phase.IsRunning() && (t.ID == "" || t.ID == transactionID):
		// A status, the handover or an assumption has announced it, and a stop may be on its way.
		s.apply(now, c, eventActivity)
	case isStart:
		s.recordStart(now, c, message)
	case t.Phase != PhaseInterrupted && t.Phase != PhaseResumeFailed || state == StateCharging:
		s.apply(now, c, eventActivity)
	}
	// The report of a stop has waited in the charger behind this event.
	if message.IsQueued && !t.Stop.SentAt.IsZero() && (isStart || message.OccurredAt.Before(t.Stop.SentAt)) {
		t.Stop.DeliveredAt = now
	}
	s.starting, t.ID, t.isReported = c, transactionID, true
	switch isOfDeparted := c.State.IsVacant() && (isStart && !message.IsQueued && !s.showsVehicle(c, message) || !isStart && c.mayPrecedeDeparture(message)); {
	case isOfDeparted || state == StateIdle && c.State.IsVacant():
	case state != StateUnreported:
		s.recordEventState(c, message, state)
	case isStart && c.State.IsVacant() && !message.IsQueued:
		s.setState(c, StateIdle)
	}
	return c
}

func (s *Station) recordEventState(c *Connector, message Message, state State) {
	if message.IsQueued {
		c.queuedState = state
	} else {
		s.setState(c, state)
	}
}

// HandleSamples takes a MeterValues, and returns its connector unless it is outdated.
func (s *Station) HandleSamples(now time.Time, values Message) *Connector {
	c := s.GetConnector(cmp.Or(values.ConnectorID, values.EVSEID).ParseID())
	if c == nil || c.IsOutdated(values) {
		return nil
	}
	// Without TriggerMessage, nothing else shows a vehicle whose arrival was lost with the last connection.
	if !c.IsReported() && values.TransactionID != nil && !values.IsQueued {
		s.setState(c, StateCharging)
		s.apply(now, c, eventActivity)
	}
	// The id from a handover may be that of an earlier transaction. One that has survived a stop may
	// be provisional, from a sample that the charger took before the reply to its StartTransaction.
	t := &c.Transaction
	if mayBeWrong := t.StartedAt.IsZero() || !t.Stop.SentAt.IsZero(); c.IsRunning() && (t.ID == "" || mayBeWrong && !values.IsQueued) {
		t.ID = cmp.Or(values.GetTransactionID(), t.ID)
	}
	return c
}

// findConnector returns nil if it is unknown. Only a transaction's first message must name its connector.
func (s *Station) findConnector(message Message) *Connector {
	if id := message.EVSE.ID.ParseID(); id != 0 {
		return s.GetConnector(id)
	}
	transactionID := message.GetTransactionID()
	if c := s.FindTransaction(transactionID); c != nil {
		return c
	}
	// At a station with several plugs for one output, the running transaction may be that of the next vehicle.
	hasDeparted := s.GetHighestID() > 1 && transactionID != "" && s.Count(func(c *Connector) bool { return c.departedID == transactionID }) > 0
	if hasDeparted || s.limits.GetEncoding().GetConnectorCount() != 1 {
		return nil
	}
	return s.GetConnector(int32(max(slices.IndexFunc(s.connectors, (*Connector).IsRunning), 1)))
}

// HandleEnd takes a StopTransaction, or a TransactionEvent that ends a transaction.
func (s *Station) HandleEnd(now time.Time, end Message) {
	c, transactionID := s.findConnector(end), end.GetTransactionID()
	if s.starting = nil; c == nil {
		if s.limits.GetEncoding() == nil && len(s.earlyEnds) < topology.MaxConnectorCount {
			// The other fields of end may be large.
			kept := &codec.Report{TransactionID: jsontext.Value(transactionID), Reason: end.GetStopReason()}
			s.earlyEnds = append(s.earlyEnds, Message{Report: kept, OccurredAt: end.OccurredAt, IsQueued: true})
		}
		return
	}
	// A later transaction runs, whose start may wait in the charger for the whole outage.
	if s.isQueueBlocked && c.IsRunning() && c.runningAt.Sub(end.OccurredAt) > maxClockError {
		c.Transaction.ID, c.Transaction.isReported = "", false
		return
	}
	// Its start may have arrived behind the last status of its session.
	endsWithoutVehicle := transactionID != "" && transactionID == c.Transaction.ID && c.IsRunning() && (c.reportsNoDemand(s.config.Version) || c.reportsNoVehicle())
	if end.IsQueued && transactionID != c.Transaction.ID && c.mayPrecedeDeparture(end) || c.IsOutdated(end) && !endsWithoutVehicle {
		return
	}
	s.endTransaction(now, c, end)
}

// reportsNoDemand reports whether the latest status of OCPP 1.6 shows that no vehicle needs current.
func (c *Connector) reportsNoDemand(version codec.Version) bool {
	return version == codec.Version16 && c.Status.getDemand() == DemandNone
}

// recordFinishing ends a transaction of OCPP 1.6 for the most likely reason, which its StopTransaction corrects.
func (s *Station) recordFinishing(now time.Time, c *Connector) {
	t, end := &c.Transaction, Message{Report: &codec.Report{Reason: "Local"}, OccurredAt: now, IsQueued: true}
	hadDemand := c.GetDemand() > DemandNone
	s.apply(now, c, eventFinishing)
	if c.State.IsVacant() {
		c.State = StateIdle
	}
	if t.Phase.IsRunning() || t.Phase == PhaseNone && !t.Stop.SentAt.IsZero() {
		if t.Stop.explainsEnd(now) {
			end.Reason = "Remote"
		} else if !hadDemand && t.StartedAt.IsZero() {
			end.Reason = "Other" // It has ended before this connection.
		}
		s.endTransaction(now, c, end)
	}
	s.setState(c, StateIdle)
}

func (s *Station) endTransaction(now time.Time, c *Connector, end Message) {
	t, is16 := &c.Transaction, s.config.Version == codec.Version16
	if t.Phase == PhaseDeparted {
		return
	}
	t.endReason, t.Resume.Count = end.GetStopReason(), 0
	// The repeated report of a charger whose clock is ahead would date the end long after the stop that caused it.
	if t.endedAt.IsZero() || end.OccurredAt.Before(t.endedAt) {
		t.endedAt = end.OccurredAt
	}
	if is16 {
		c.queuedState = StateUnreported
	}
	switch {
	case c.State == StateUnavailable && t.IsStoppedByGateway():
		s.apply(now, c, eventEndByLimit)
		return
	case is16 && c.Status == StateUnavailable, t.endReason == "EVDisconnected" && c.reportsNoVehicle() && (s.config.HasCSMS || end.TransactionInfo.ChargingState == "Idle"):
		// In the latter case, the start of a session of under a second has passed for that of the next vehicle.
		s.apply(now, c, eventOtherEnd)
		s.recordVacancy(now, c, c.Status, end.OccurredAt)
		return
	case c.State.IsVacant() && c.State != StateFaulted:
		s.apply(now, c, eventOtherEnd)
		s.apply(now, c, eventDeparture)
		c.queuedState = StateUnreported
		return
	}
	s.classifyEnd(now, c)
	switch {
	case c.State.getDemand() > DemandNone && c.reportsNoDemand(s.config.Version):
		// A start that has arrived behind that status has raised the demand again.
		s.setState(c, max(c.Status, StateIdle))
	case !is16 && !c.State.IsVacant() && (c.occupiedMask == 0 || !end.IsQueued):
		// After a queued end, an occupied connector may have the next vehicle.
		s.recordEventState(c, end, getStateAfterEnd(end))
	}
}

// getStateAfterEnd keeps an offer for a vehicle that has paused by itself. With
// TxStartPoint=EnergyTransfer, no message would show at 0 A that it is ready to continue.
func getStateAfterEnd(end Message) State {
	info := &end.TransactionInfo
	if info.ChargingState == "SuspendedEV" || info.StoppedReason == "StoppedByEV" && info.ChargingState != "Idle" {
		return StateSuspendedByVehicle
	}
	return StateIdle
}

func (s *Station) classifyEnd(now time.Time, c *Connector) {
	if !c.State.IsVacant() && s.isEndedByLimit(&c.Transaction) {
		s.apply(now, c, eventEndByLimit)
	} else {
		s.apply(now, c, eventOtherEnd)
	}
}

// ReclassifyEnds checks whether a pause that has just become known explains the ended transactions.
func (s *Station) ReclassifyEnds(now time.Time) {
	for c := range s.All() {
		if c.Transaction.Phase == PhaseEnded {
			s.classifyEnd(now, c)
		}
	}
}

// RecordPauseSending precedes a limit of 0 A. Finishing or Faulted makes the owner
// grant that, and the StopTransaction that follows must not be attributed to it.
func (s *Station) RecordPauseSending(now time.Time) {
	for c := range s.All() {
		if t := &c.Transaction; t.laterPauseAt.IsZero() && (t.Phase == PhaseEnded || t.Phase.IsRunning() && c.State.IsVacant()) {
			t.laterPauseAt = now
		}
	}
}

// isEndedByLimit is true for a model that ends its transaction at 0 A, and after the gateway's own stop.
// A doubt counts against it, because a driver may have meant to end the session.
func (s *Station) isEndedByLimit(t *Transaction) bool {
	isOwnStop, pauseStart := t.Stop.explainsEnd(t.endedAt), s.limits.FindPauseStart(t.endedAt, t.laterPauseAt)
	if pauseStart.IsZero() && t.laterPauseAt.IsZero() && s.limits.MayHoldOnlyGuard() && t.hasEndedAtOnce() {
		pauseStart = t.StartedAt // It has probably begun under the guard's 0 A.
	}
	switch t.endReason {
	case "Remote", "DeAuthorized", "UnlockCommand", "ImmediateReset", "SoftReset":
		// Without a CSMS, only a gateway can have sent the stop that preceded this connection.
		return isOwnStop || !s.config.HasCSMS && t.endReason == "Remote" && t.StartedAt.IsZero() && t.endedAt.Sub(s.config.OpenedAt) <= maxClockError
	case "Other", "StoppedByEV", "EnergyLimitReached", "Timeout":
		return isOwnStop || !pauseStart.IsZero() || s.limits.MayHaveLackedShare(t.endedAt)
	case "Local", "EVDisconnected":
		// Drivers cause these reasons too, so they count only directly after the limit became 0 A.
		return !pauseStart.IsZero() && (t.endedAt.Sub(pauseStart) <= MaxEndDelay || t.hasEndedAtOnce())
	}
	return false
}

// hasEndedAtOnce reports whether the end has directly followed the start. StartedAt alone is the arrival of a message, which may have been queued.
func (t *Transaction) hasEndedAtOnce() bool {
	return t.endedAt.Sub(cmp.Or(t.reportedStartAt, t.StartedAt)).Abs() <= MaxEndDelay
}

// Terminate follows a call of the CSMS that ends the transaction of c, which is then never resumed.
func (s *Station) Terminate(now time.Time, c *Connector) {
	if c.Transaction.Phase != PhaseNone || !c.State.IsVacant() {
		s.apply(now, c, eventTermination)
	}
}

// RecordResumeFailure follows the last remote start for c.
func (s *Station) RecordResumeFailure(now time.Time, c *Connector) {
	s.apply(now, c, eventResumeFailure)
}

// RecordDenial follows the charger's answer that the transaction of c has ended, of which no report has arrived.
func (s *Station) RecordDenial(now time.Time, c *Connector) {
	if c.Transaction.Stop.SentAt.IsZero() {
		s.apply(now, c, eventOtherEnd)
	} else {
		s.apply(now, c, eventEndByLimit)
	}
}

// IsUnconfirmed reports whether c counts as running although no message has named its transaction.
func (c *Connector) IsUnconfirmed() bool {
	return c.IsRunning() && c.Transaction.ID == "" && !c.Transaction.isReported
}

// RecordEmptyQueue follows the charger's answer that no message waits, which refutes an unconfirmed transaction at c.
func (s *Station) RecordEmptyQueue(now time.Time, c *Connector) {
	if c.IsUnconfirmed() {
		s.apply(now, c, eventEmptyQueue)
	}
}

// RecordDeliveredStops follows the reply to a call from sentAt. The link is ordered, so all earlier stops have arrived.
func (s *Station) RecordDeliveredStops(now, sentAt time.Time) {
	for c := range s.All() {
		if stop := &c.Transaction.Stop; stop.IsUnanswered && !sentAt.Before(stop.SentAt) {
			stop.IsUnanswered, stop.DeliveredAt = false, now
		}
	}
}

// RetryResume starts the remote starts for c anew, under another id tag.
func (s *Station) RetryResume(now time.Time, c *Connector) {
	s.apply(now, c, eventNewIDTag)
	c.Transaction.Resume = Resume{}
}
