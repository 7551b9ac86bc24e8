package ocpp

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxEndDelay is how long after a limit of 0 A the end of a transaction is blamed on it.
	maxEndDelay = 5 * time.Second
	// maxStopDelay is the same for the session's own stop.
	maxStopDelay = 15 * time.Second
	// An interrupted transaction has firstResumeDelay to restart by itself once it has current.
	// The delay doubles after each of maxResumeCount remote starts.
	firstResumeDelay = 2 * time.Second
	maxResumeCount   = 5
	// maxResumeDelay is how long a resume waits for the statusBarrier before status names it.
	maxResumeDelay = 15 * time.Second
	// remoteStartID is far from the ids that a CSMS counts up.
	remoteStartID = 2_000_000_000
)

// transactionState changes only in this file and in the handover.
type transactionState int

const (
	transactionUnknown transactionState = iota
	transactionRunning
	// transactionEnded was ended by the driver, the vehicle or the CSMS.
	transactionEnded
	// transactionInterrupted was ended by a limit, and is restarted once it has current again.
	transactionInterrupted
)

// transaction is that of an outlet's present vehicle.
type transaction struct {
	// id is JSON, or empty if it is unknown.
	id        string
	driver    driver
	state     transactionState
	startedAt time.Time
	// isReported is set by a StartTransaction or TransactionEvent. The reply to an earlier transaction's may arrive before.
	isReported bool
	// isAssumed is set while only an occupied connector in an outage of the CSMS, or an event from before a lost session's end, suggests it.
	isAssumed bool
	// stopSentAt is when the session last refused it or asked for its end, or zero.
	stopSentAt time.Time
	// isStopUnanswered is set while a stalled link may still deliver that call, which can be after its timeout.
	isStopUnanswered bool
	// stopAwaitsID is set if a stop was due before id was known.
	stopAwaitsID    bool
	hasAcceptedStop bool
	// stopDeliveredAt is when the charger was first able to report its effect.
	stopDeliveredAt time.Time
	probe           transactionProbe
	offer           offer

	// endedID is the transaction id in the report of its end.
	endedID   string
	endReason codec.Text
	endedAt   time.Time
	// isVetoed is set once the CSMS has refused or ended it, and if it had ended before a pause began.
	isVetoed bool
	// vetoingPauseAt is when that pause was sent, if it is the only cause and the end has not been reported yet.
	vetoingPauseAt time.Time
	// hasVehicleLeft is set from a vacancy until the next start.
	hasVehicleLeft bool
	// mayBeReplaced is set if the outlet has been unobserved for long enough to have another vehicle.
	// In OCPP 1.6 that vehicle is not Finishing, unless its own transaction waits in the charger's queue.
	mayBeReplaced, isFinishing bool
	// isUnavailable is set by that status under 0 A. It means a pause, unless the transaction ends.
	isUnavailable bool
	// isEndUnseen is set if endReason is a guess.
	isEndUnseen bool
	// earlierEnergyWh is what the vehicle had before its interruptions. Without it, a paused
	// vehicle would pass for an arrival and have the next one paused in turn.
	earlierEnergyWh float64
	// inherited is its entry in the handover if that has a start_wh, and otherwise nil.
	inherited   *chargerpb.OcppTransaction
	resumeAt    time.Time
	resumeCount int
	// mayResume is set if a remote start may be sent in the present Step, and isResumeOverdue after maxResumeDelay without that.
	mayResume, isResumeOverdue bool
	// queuedResume is the remote start that has not been sent yet, or nil.
	queuedResume *call
	// resumeOutcome is the charger's answer to the latest remote start.
	resumeOutcome string
	// mayHaveResumed is set once the charger has had a remote start that it has not rejected.
	mayHaveResumed bool
}

// followsOwnStop reports whether an end at endedAt is blamed on the session's own stop.
func (t *transaction) followsOwnStop(endedAt time.Time) bool {
	return t.isStopUnanswered || min(endedAt.Sub(t.stopSentAt), endedAt.Sub(t.stopDeliveredAt)) <= maxStopDelay
}

// isStoppedByGateway is true from the session's own stop until the next transaction.
func (t *transaction) isStoppedByGateway() bool {
	return !t.stopSentAt.IsZero() && !t.isVetoed && (t.state == transactionRunning || t.state == transactionInterrupted)
}

func (t *transaction) markRunning(now time.Time) {
	if t.state != transactionRunning {
		t.driver.isInterrupted = false
		*t = transaction{driver: t.driver, earlierEnergyWh: t.earlierEnergyWh, state: transactionRunning, startedAt: now}
	}
}

// recordStart takes a new transaction as proof of a vehicle. The StatusNotification may wait in the charger
// for a held reply, and a pause meanwhile would otherwise veto the restart of that transaction.
func (o *outlet) recordStart(now time.Time, start *report) {
	// The second allows for a timestamp in whole seconds.
	o.isVacant = o.isVacant && (start.isQueued || o.vacantAt.Sub(start.occurredAt) > time.Second)
	// The report of a stop has waited in the charger for this repeated start.
	if t := &o.transaction; start.isQueued && !t.stopSentAt.IsZero() {
		t.stopDeliveredAt = now
	}
}

func (s *Session) observeStart(now time.Time, start *report) {
	s.station.startingOutletID = -1
	if o := s.station.getOutlet(start.ConnectorID.ParseID()); o != nil && !o.isOutdated(start) {
		registerWh, _ := start.MeterStart.ParseNumber()
		o.meter.startSession(registerWh)
		if o.demand <= demandNone && !start.isQueued {
			o.setDemand(demandMaximum)
		} else if o.demand == demandUnknown {
			o.queuedDemand = demandMaximum
		}
		o.recordStart(now, start)
		stopDeliveredAt := o.transaction.stopDeliveredAt
		o.transaction.state = transactionEnded
		if o.transaction.markRunning(now); start.isQueued {
			o.transaction.stopDeliveredAt = stopDeliveredAt
		}
		o.recordDriver(start, codec.CopyValue(start.IDTag), "")
		s.station.startingOutletID, o.transaction.isReported = start.ConnectorID.ParseID(), true
	}
}

func (s *Session) observeTransactionEvent(now time.Time, event *report) {
	if event.EventType == "Ended" {
		s.observeEnd(now, event)
		return
	}
	s.station.startingOutletID = s.findOutletID(event)
	o := s.station.getOutlet(s.station.startingOutletID)
	if o == nil || o.isOutdated(event) {
		s.station.startingOutletID = -1
		return
	}
	t := &o.transaction
	transactionID := codec.CopyValue(event.TransactionInfo.TransactionID)
	if event.EventType == "Started" {
		o.recordStart(now, event)
		// The end of the previous transaction was ignored if its vehicle had left by then.
		t.isVetoed = t.isVetoed && (t.id == "" || t.id == transactionID)
	}
	o.recordDriver(event, codec.CopyValue(event.IDToken), transactionID)
	followsOffer := t.offer.isWithdrawn
	switch state := event.TransactionInfo.ChargingState; {
	case !t.stopSentAt.IsZero() && (event.TriggerReason == "RemoteStop" || event.TriggerReason == "Deauthorized") && state != "Charging":
		// With TxStopPoint=EVConnected, a stopped transaction lasts until the vehicle leaves.
		*t = transaction{driver: t.driver, state: transactionInterrupted, mayBeReplaced: !s.station.isObservedSince(event.occurredAt)}
		t.driver.recordStop(transactionID, event.TriggerReason)
	case t.state != transactionInterrupted || event.EventType == "Started" || state == "Charging":
		t.markRunning(now)
	}
	t.id, t.isReported, t.isAssumed = transactionID, true, o.hasLostSession && o.mayPrecedeVacancy(event)
	if state := event.TransactionInfo.ChargingState; state != "" {
		o.recordEventDemand(event, getDemand(state))
		o.setCharging(state == "Charging")
		o.isSuspended = state == "SuspendedEVSE"
	} else if followsOffer {
		o.recordEventDemand(event, demandMaximum)
	}
	s.recordMeterValues(now, o, &event.MeterValues)
}

func (o *outlet) recordEventDemand(event *report, demand chargerpb.OcppDemand) {
	if event.isQueued {
		o.queuedDemand = demand
	} else {
		o.setDemand(demand)
	}
}

// findOutletID returns -1 if it is unknown. Only a transaction's first message must name its outlet.
func (s *Session) findOutletID(message *report) int32 {
	if id := message.EVSE.ID.ParseID(); id != 0 {
		return id
	}
	transactionID := codec.CopyValue(message.TransactionID, message.TransactionInfo.TransactionID)
	id := slices.IndexFunc(s.station.outlets, func(o outlet) bool { return o.transaction.id == transactionID && transactionID != "" })
	// At a station with several plugs for one output, the running transaction may be that of the next vehicle.
	isVacated := len(s.station.outlets) > 2 && transactionID != "" && slices.ContainsFunc(s.station.outlets, func(o outlet) bool { return o.vacatedTransactionID == transactionID })
	if id < 0 && !isVacated && s.grants.encoding.GetConnectorCount() == 1 {
		return int32(max(slices.IndexFunc(s.station.outlets, func(o outlet) bool { return o.transaction.state == transactionRunning }), 1))
	}
	return int32(id)
}

func (s *Session) observeEnd(now time.Time, end *report) {
	s.station.startingOutletID = -1
	transactionID := codec.CopyValue(end.TransactionID, end.TransactionInfo.TransactionID)
	s.station.recordResumeEnd(transactionID)
	switch o := s.station.getOutlet(s.findOutletID(end)); {
	case o != nil && end.isQueued && transactionID != o.transaction.id && o.mayPrecedeVacancy(end):
	case o != nil && o.runningAt.Sub(end.occurredAt) > maxClockOffset && s.proxy.holdsUpBilling():
		// A later transaction runs, whose start may wait in the charger for the whole outage.
		o.transaction.markRunning(now)
		o.transaction.id, o.transaction.driver, o.transaction.isReported = "", driver{}, false
	case o != nil && (!o.isOutdated(end) || o.endsWithoutVehicle(transactionID)):
		o.transaction.isEndUnseen, o.transaction.endedID = false, transactionID
		o.transaction.driver.bindToken(transactionID, codec.CopyValue(end.IDTag, end.IDToken))
		if o.transaction.driver.recordStop(transactionID, end.getStopReason()); o.isVacant {
			o.transaction.driver = driver{}
		}
		s.reviewVeto(&o.transaction, end.occurredAt)
		s.endTransaction(o, end)
	case o == nil && s.grants.encoding == nil && len(s.station.earlyEnds) < topology.MaxConnectorCount:
		// The other fields of end may be large.
		s.station.earlyEnds = append(s.station.earlyEnds, &report{TransactionID: jsontext.Value(transactionID), Reason: end.getStopReason(), occurredAt: end.occurredAt, isQueued: true})
	}
}

// endsWithoutVehicle reports whether transactionID is the outlet's, and its start has arrived behind the last status of its session.
func (o *outlet) endsWithoutVehicle(transactionID string) bool {
	return transactionID != "" && transactionID == o.transaction.id && o.transaction.state == transactionRunning &&
		(o.reportsNoDemand() || o.reportsNoVehicle())
}

func (o *outlet) reportsNoVehicle() bool {
	return o.status == "Available" || o.reportedMask != 0 && o.occupiedMask == 0
}

// reportsNoDemand reports whether the latest status of OCPP 1.6 shows that no vehicle needs current.
func (o *outlet) reportsNoDemand() bool {
	return o.status != "" && getDemand(o.status) == demandNone
}

// recordFinishing ends a transaction of OCPP 1.6 for the most likely reason. StopTransaction
// corrects that, but may wait in the charger for a whole outage of the CSMS.
func (s *Session) recordFinishing(now time.Time, o *outlet) {
	t, end := &o.transaction, &report{Reason: "Local", occurredAt: now, isQueued: true}
	o.isVacant, t.isFinishing = false, true
	if t.state == transactionUnknown && t.hasVehicleLeft {
		t.isVetoed, t.hasVehicleLeft = false, false // This vehicle has arrived unseen since.
	}
	if t.state == transactionRunning || t.state == transactionUnknown && !t.stopSentAt.IsZero() {
		if t.followsOwnStop(now) {
			end.Reason = "Remote"
		} else if o.demand <= demandNone && t.startedAt.IsZero() {
			// It has ended before this connection, perhaps by its driver's choice.
			end.Reason, t.isEndUnseen = "Other", true
		}
		s.endTransaction(o, end)
	}
	o.setDemand(demandNone)
}

func (s *Session) endTransaction(o *outlet, end *report) {
	t := &o.transaction
	if t.isUnavailable {
		o.recordVacancy(end.occurredAt, "Unavailable")
		return
	}
	t.endReason, t.resumeCount = end.getStopReason(), 0
	if s.config.Version == codec.Version16 {
		o.queuedDemand = demandUnknown
	}
	// The repeated report of a charger whose clock is ahead would date the end long after the stop that caused it.
	if t.endedAt.IsZero() || end.occurredAt.Before(t.endedAt) {
		t.endedAt = end.occurredAt
	}
	t.mayBeReplaced = t.mayBeReplaced && end.isQueued || !s.station.isObservedSince(t.endedAt)
	// The start of a session of under a second may have passed for that of the next vehicle.
	if s.config.Proxy != nil && t.endReason == "EVDisconnected" && o.reportsNoVehicle() {
		o.isVacant = true
	}
	s.judgeEnd(o)
	if t.state == transactionInterrupted {
		t.earlierEnergyWh += o.meter.getEnergyWh()
		o.meter = meter{}
	}
	// A start that has arrived behind that status has raised the demand again.
	if o.demand > demandNone && o.reportsNoDemand() && o.vacancyDueAt.IsZero() {
		o.setDemand(demandNone)
	}
	// After a queued end, an occupied connector may have the next vehicle.
	if s.config.Version == codec.Version201 && (o.occupiedMask == 0 || !end.isQueued) {
		o.recordEventDemand(end, o.getDemandAfterEnd(end))
	}
}

// getDemandAfterEnd keeps an offer for a vehicle that has paused by itself. With
// TxStartPoint=EnergyTransfer, no message would show at 0 A that it is ready to continue.
func (o *outlet) getDemandAfterEnd(end *report) chargerpb.OcppDemand {
	info := &end.TransactionInfo
	if !o.isVacant && (info.ChargingState == "SuspendedEV" || info.StoppedReason == "StoppedByEV" && info.ChargingState != "Idle") {
		return demandMinimum
	}
	return demandNone
}

func (s *Session) judgeEnd(o *outlet) {
	t := &o.transaction
	t.state = transactionEnded
	if !o.isVacant && !t.isVetoed && s.isEndedByLimit(t) {
		t.state = transactionInterrupted
	}
}

// judgeEndsAgain checks whether a pause that has just become known explains the ended transactions.
func (s *Session) judgeEndsAgain() {
	for id := range s.station.outlets {
		if o := &s.station.outlets[id]; o.transaction.state == transactionEnded {
			s.judgeEnd(o)
		}
	}
}

// vetoEndedTransactions prevents the restart of the transactions that have ended before a pause is sent.
// Finishing or Faulted makes the owner grant 0 A, and the StopTransaction that follows must not be blamed on that.
func (s *Session) vetoEndedTransactions(now time.Time) {
	for id := range s.station.outlets {
		o := &s.station.outlets[id]
		t := &o.transaction
		// The StopTransaction of an unseen end may still show that an earlier pause or the session's stop caused it.
		mayHaveEarlierCause := t.isEndUnseen && (!s.grants.lastPauseEnd.IsZero() || !t.stopSentAt.IsZero())
		if t.state == transactionEnded && !mayHaveEarlierCause || t.state == transactionRunning && o.isVacant {
			if !t.isVetoed && t.isFinishing && t.endedID == "" {
				t.vetoingPauseAt = now
			}
			t.isVetoed = true
		}
	}
}

// reviewVeto withdraws the veto of a pause if the report of the end shows that an earlier limit has caused it.
func (s *Session) reviewVeto(t *transaction, endedAt time.Time) {
	if t.vetoingPauseAt.IsZero() {
		return
	}
	pause := s.grants.findEndedPause(endedAt)
	hasEarlierCause := !pause.start.IsZero() && pause.start.Before(t.vetoingPauseAt) || s.mayHaveLackedShare(endedAt)
	t.isVetoed, t.vetoingPauseAt = !hasEarlierCause || !t.driver.isInterrupted, time.Time{}
}

// getStopReason names a driver's badge in OCPP 2.0.1, and fills in the default of both versions.
func (r *report) getStopReason() codec.Text {
	switch {
	case r.TriggerReason == "StopAuthorized":
		return r.TriggerReason
	case r.TriggerReason == "ChargingStateChanged" && r.TransactionInfo.ChargingState == "SuspendedEVSE":
		return "Other"
	}
	return cmp.Or(r.Reason, r.TransactionInfo.StoppedReason, "Local")
}

// isEndedByLimit is true for a model that ends its transaction at 0 A, and after the session's own stop.
// A doubt counts against it, because the driver pays for a resumed transaction.
func (s *Session) isEndedByLimit(t *transaction) bool {
	isOwnStop, pauseStart := t.followsOwnStop(t.endedAt), s.grants.findPauseStart(t.endedAt)
	if pauseStart.IsZero() && s.grants.mayHoldOnlyGuard() && t.endedAt.Sub(t.startedAt) <= maxEndDelay {
		pauseStart = t.startedAt // It has probably begun under the guard's 0 A.
	}
	switch t.endReason {
	case "Remote", "DeAuthorized", "UnlockCommand", "ImmediateReset", "SoftReset":
		// Without a CSMS, only a gateway can have sent the stop that preceded this connection.
		return isOwnStop || s.config.Proxy == nil && t.endReason == "Remote" && t.startedAt.IsZero() && t.endedAt.Sub(s.openedAt) <= maxClockOffset
	case "Other", "StoppedByEV", "EnergyLimitReached", "Timeout":
		return isOwnStop || !pauseStart.IsZero() || s.mayHaveLackedShare(t.endedAt)
	case "Local", "EVDisconnected":
		// Drivers cause these reasons too, so they count only directly after the limit became 0 A.
		return !pauseStart.IsZero() && min(t.endedAt.Sub(pauseStart), t.endedAt.Sub(t.startedAt)) <= maxEndDelay
	}
	return false
}

// vetoResume prevents the restart of the transactions that a call of the CSMS ends.
func (s *Session) vetoResume(request codec.Frame) {
	target := parseUpstreamTarget(request)
	outlets := target.selectOutlets(&s.station)
	for index := range outlets {
		if t := &outlets[index].transaction; !target.isOperative && (target.transactionID == "" || t.id == "" || t.id == target.transactionID) {
			t.isVetoed, t.vetoingPauseAt = true, time.Time{}
			s.isStatusDue = true
			if t.state == transactionInterrupted {
				t.state = transactionEnded
			}
		}
	}
}

// awaitsResume reports whether the outlet needs current although it has no transaction.
func (o *outlet) awaitsResume() bool {
	return o.transaction.state == transactionInterrupted && !o.isVacant && o.transaction.resumeCount <= maxResumeCount
}

// stepTransactions stops the transactions that do not fit, and resumes those that have current again.
func (s *Session) stepTransactions(now time.Time) {
	needsBarrier := false
	for id := 1; id < len(s.station.outlets); id++ {
		o := &s.station.outlets[id]
		o.hasLostSession = o.hasLostSession && (o.transaction.state != transactionRunning || o.transaction.isAssumed || o.isVacant)
		if o.hasTriedUnusedShare && o.isCharging && o.transaction.state == transactionRunning && s.isDue(now, o.transaction.startedAt.Add(maxEndDelay)) {
			o.hasTriedUnusedShare = false
		}
		s.stopLateStart(now, id)
		s.stepOffer(now, o)
		s.findUnreportedTransaction(now, id)
		if o.transaction.state == transactionRunning {
			s.stepProbe(now, id)
			s.checkAssumption(now, id)
		}
		t, isResumeDue := &o.transaction, false
		switch {
		case t.state == transactionRunning && s.admission.refusesTransactions:
			s.stopTransaction(now, id)
		case !o.awaitsResume():
		case t.mayHaveResumed && s.config.Version == codec.Version201 && s.outage.failedRequest != nil: // Its Started event would wait in the charger.
		case s.admission.refusesTransactions || s.grants.refusal == nil && s.grants.isPaused(now),
			s.grants.mayHoldOnlyGuard() && t.stopSentAt.IsZero(), s.lacksShare(now, id):
			t.resumeAt, t.resumeCount = time.Time{}, 0
		case t.resumeAt.IsZero():
			t.resumeAt = now.Add(firstResumeDelay)
			s.scheduleStep(t.resumeAt)
		default:
			isResumeDue = s.isDue(now, t.resumeAt)
		}
		s.stepResume(now, id, isResumeDue)
		needsBarrier = needsBarrier || isResumeDue
	}
	if !needsBarrier {
		s.station.barrier = statusBarrier{}
	}
	for id := range s.station.outlets {
		s.updateAvailability(now, id)
	}
}

// stepResume runs in each Step before a call is sent, so a queued remote start never acts on an earlier decision.
func (s *Session) stepResume(now time.Time, outletID int, isDue bool) {
	t := &s.station.outlets[outletID].transaction
	switch {
	case !isDue || s.config.Proxy == nil:
		t.mayResume = isDue
	case s.findResumeToken(outletID) != "":
		t.mayResume = s.passStatusBarrier(now, outletID)
	case s.outage.hasBacklog() && !s.isObservedInBacklog() || s.hasStatusBacklog(now):
		t.mayResume = false // The evidence for the token may wait in that backlog.
	default:
		t.mayResume = t.resumeCount > 0 || s.passStatusBarrier(now, outletID) // Nothing is sent, so one barrier is enough.
	}
	isOverdue := isDue && !t.mayResume && s.isDue(now, t.resumeAt.Add(maxResumeDelay))
	s.isStatusDue = s.isStatusDue || isOverdue != t.isResumeOverdue
	t.isResumeOverdue = isOverdue
	switch {
	case !t.mayResume || t.queuedResume != nil:
	case s.findResumeToken(outletID) == "":
		s.countResume(now, outletID)
		// Nothing is sent, so a longer delay would only keep the current from other vehicles.
		t.resumeOutcome, t.resumeAt = "its driver is not certain", now.Add(firstResumeDelay)
		s.scheduleStep(t.resumeAt)
	case t.resumeCount == maxResumeCount:
		s.countResume(now, outletID)
	default:
		s.resumeTransaction(outletID)
	}
}

func (s *Session) countResume(now time.Time, outletID int) {
	o := &s.station.outlets[outletID]
	o.hasTriedUnusedShare = s.isTooLowWith(now, outletID, true)
	o.transaction.resumeCount++
	o.transaction.resumeAt = now.Add(firstResumeDelay << o.transaction.resumeCount)
	s.isStatusDue, s.station.barrier.interval = true, 0
	s.scheduleStep(o.transaction.resumeAt)
}

// findResumeToken returns the JSON of the id token for a remote start, or "".
func (s *Session) findResumeToken(outletID int) (idToken string) {
	if o := &s.station.outlets[outletID]; bits.OnesCount32(o.occupiedMask) <= 1 {
		idToken = o.transaction.getResumeToken(s.outage.hasBacklog())
	}
	if s.config.Proxy == nil {
		return cmp.Or(idToken, s.config.Version.Choose(`"ampgrant"`, `{"idToken":"ampgrant","type":"Central"}`))
	}
	return idToken
}

// resumeTransaction starts a transaction for the driver of the interrupted one. The CSMS authorizes it like any other.
func (s *Session) resumeTransaction(outletID int) {
	start := &call{Call: codec.Call{Action: s.config.Version.Choose("RemoteStartTransaction", "RequestStartTransaction")}}
	start.prepare = func(now time.Time) bool {
		t, idToken := &s.station.outlets[outletID].transaction, s.findResumeToken(outletID)
		if t.queuedResume != start {
			return false
		}
		if t.queuedResume = nil; !t.mayResume || idToken == "" {
			s.scheduleStep(now.Add(firstResumeDelay))
			return false
		}
		s.countResume(now, outletID)
		if s.config.Proxy != nil {
			s.station.outlets[outletID].sentResume.recordSending(now, idToken)
		}
		start.Payload = formatPayload(`{"connectorId":%d,"idTag":%s}`, outletID, idToken)
		if s.config.Version == codec.Version201 {
			start.Payload = formatPayload(`{"evseId":%d,"idToken":%s,"remoteStartId":%d}`, outletID, idToken, remoteStartID)
		}
		return true
	}
	start.handleReply = func(_ time.Time, reply codec.Frame) {
		if resumed := &s.station.outlets[outletID].transaction; !start.sentAt.IsZero() {
			resumed.resumeOutcome = start.Action + ": " + reply.GetStatus()
			resumed.mayHaveResumed = resumed.state == transactionInterrupted && (resumed.mayHaveResumed || reply.GetStatus() != "Rejected")
		}
		if reply.GetStatus() == "Rejected" || reply.IsUnsupported() {
			s.station.outlets[outletID].sentResume.recordRejection(start.sentAt)
		}
	}
	s.station.outlets[outletID].transaction.queuedResume = start
	s.queueCall(start)
}

// findOverdueResumeFault names a vehicle that waits for the statusBarrier, or returns "".
func (s *station) findOverdueResumeFault() string {
	id := slices.IndexFunc(s.outlets, func(o outlet) bool { return o.transaction.isResumeOverdue })
	if id < 0 {
		return ""
	}
	return fmt.Sprintf("has ended the transaction at connector %d for lack of current, and a change of vehicles may wait behind its calls to the CSMS, "+
		"so the vehicle is not resumed until those are answered or it is plugged in again", id)
}

func (s *station) findResumeFault(hasBacklog bool) string {
	for id := range s.outlets {
		if t := &s.outlets[id].transaction; t.resumeCount > maxResumeCount {
			return fmt.Sprintf("has ended the transaction at connector %d for lack of current and does not restart it (%s), so the vehicle must be plugged in again", id, t.resumeOutcome)
		}
		if o := &s.outlets[id]; o.hasLostSession && !o.isVacant && !o.isDisabled && (!o.transaction.isAssumed || !hasBacklog) {
			return fmt.Sprintf("has had no transaction at connector %d since the gateway made it inoperative, so the vehicle must be plugged in again", id)
		}
	}
	return ""
}
