package ocpp

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
)

// This file passes the charger's calls to the parts that observe them, and then to whoever answers them.

// maxCallSilence is above the time for which a charger awaits the reply to a call of its last connection.
const maxCallSilence = 2 * time.Minute

// observation is what the session notes of the charger's calls by itself.
type observation struct {
	callCount uint64
	// configuredOutletCount is the charger's NumberOfConnectors, or 0.
	configuredOutletCount int32
	// stateDueAt is when the outlets should have reported their states. It is zero if the charger has refused that.
	stateDueAt time.Time
	// sampleTriggeredAt is when the session last sent a TriggerMessage for MeterValues.
	sampleTriggeredAt time.Time
	// transactionReportedAt is the time in its latest transaction message. No end from before that waits in its queue.
	transactionReportedAt time.Time
	// hasSetClock is set by a StatusNotification with a plausible timestamp.
	hasSetClock bool
}

// handleCall processes a CALL of the charger, and reports whether it is a billing message from its queue.
func (s *Session) handleCall(now time.Time, frame codec.Frame) (isQueuedBilling bool) {
	s.observation.callCount++
	isBilling := csms.IsBilling(s.config.Version, frame)
	message, values := s.decodeMessage(now, frame, isBilling)
	isQueuedBilling = isBilling && message.IsQueued
	origin := csms.CallOrigin{IsTriggered: !message.IsQueued && s.isTriggeredSample(now, frame), MayPrecedeConnection: s.mayPrecedeConnection(now, message)}
	s.backlog.recordCall(now, isQueuedBilling)
	if s.holdRepetition(now, frame) {
		return isQueuedBilling
	}
	isRepeatable := csms.IsTransactional(frame) && !origin.IsTriggered
	// A Status has only the latest energy, so the owner needs one for each quarter of an hour in a queue.
	startsInterval := isQueuedBilling && wire.GetEnergyIntervalStart(message.OccurredAt.UnixMicro()) != wire.GetEnergyIntervalStart(s.observation.transactionReportedAt.UnixMicro())
	if isRepeatable {
		s.observation.transactionReportedAt = message.OccurredAt
	}
	s.passHeldCall(now, isRepeatable)
	if s.proxy == nil || !s.proxy.IsRepetition(frame) {
		s.observeCall(now, frame.Action, message, values)
		needsStorage := s.logSession(now, frame.Action, message, values)
		s.scheduleUnsetClockCheck(now)
		s.isStatusDue = s.isStatusDue || !isQueuedBilling && isObserved(frame.Action)
		if (needsStorage || startsInterval) && isRepeatable && !s.config.IsExperiment {
			s.held = &heldCall{frame: frame, origin: origin, receivedAt: now, isOptional: !needsStorage}
			return isQueuedBilling
		}
	}
	s.dispatchCall(now, frame, origin)
	return isQueuedBilling
}

// mayPrecedeConnection is false only for a message with the present time, once the connection is older than the error of that time.
func (s *Session) mayPrecedeConnection(now time.Time, message connector.Message) bool {
	isLive := !message.IsQueued && s.clock.correctTimestamp(now, message.WrittenAt).Sub(now).Abs() <= metering.MaxSampleAge
	return !isLive || now.Sub(s.openedAt) <= 2*metering.MaxSampleAge
}

func (s *Session) dispatchCall(now time.Time, frame codec.Frame, origin csms.CallOrigin) {
	if s.proxy != nil && !codec.AnswersProfileQuery(frame) {
		s.proxy.HandleCall(now, frame, origin)
	} else {
		s.replyToCharger(now, frame.Action, s.config.Version.NewStandaloneReply(frame))
	}
}

func isObserved(action string) bool {
	switch action {
	case codec.ActionBoot, codec.ActionStatus, "NotifyEvent", codec.ActionAuthorize, codec.ActionChargingNeeds,
		codec.ActionStartTransaction, codec.ActionStopTransaction, codec.ActionMeterValues, codec.ActionTransactionEvent:
		return true
	}
	return false
}

// decodeMessage returns the fields before the first that cannot be read.
func (s *Session) decodeMessage(now time.Time, frame codec.Frame, isBilling bool) (connector.Message, *metering.Values) {
	if !isObserved(frame.Action) && !isBilling {
		return connector.Message{Report: &codec.Report{}}, &metering.Values{}
	}
	report, reportErr := codec.ParseReport(frame)
	values, valuesErr := metering.ParseValues(report.MeterValues)
	if reportErr != nil || valuesErr != nil {
		s.malformedWarning = fmt.Sprintf("has sent a malformed %s", frame.Action)
	}
	return s.dateMessage(now, report, cmp.Or(report.Timestamp, values.Timestamp)), values
}

func (s *Session) dateMessage(now time.Time, report *codec.Report, timestamp codec.Text) connector.Message {
	message := connector.Message{Report: report, OccurredAt: now}
	if message.WrittenAt, _ = timestamp.ParseTimestamp(); !message.WrittenAt.IsZero() {
		// No queue waits on a connection that has been idle, so the first timestamp of a new device shows its zone.
		if now.Sub(s.openedAt) > connector.NextReportTimeout && !s.backlog.exists() && s.sessions.IsKnownEmpty() {
			s.clock.timestamps.presumeZone(now.Sub(message.WrittenAt))
		}
		if report.MeterStart != "" || report.EventType == "Started" {
			if s.clock.timestamps.verifyInheritedZone(now, message.WrittenAt); s.backlog.isDrainedAt(now) {
				s.clock.timestamps.changeZone(now.Sub(message.WrittenAt))
			}
		}
		s.clock.checkForJump(now, message.WrittenAt)
		message.OccurredAt = now.Add(min(s.clock.convertTimestamp(now, message.WrittenAt).Sub(now), 0))
	}
	message.IsQueued = report.Offline == "true" || now.Sub(message.OccurredAt) > metering.MaxSampleAge
	return message
}

func (s *Session) observeCall(now time.Time, action string, message connector.Message, values *metering.Values) {
	var sampled *connector.Connector
	switch action {
	case codec.ActionBoot:
		s.observeBoot(now, message.Report)
	case codec.ActionAuthorize:
		s.admission.requestedAt = now
	case codec.ActionStatus:
		s.observeStatus(now, message)
	case "NotifyEvent":
		message.VisitEvents(func(status *codec.Report) { s.observeStatus(now, s.dateMessage(now, status, status.Timestamp)) }, s.station.HandleProblem)
	case codec.ActionStartTransaction:
		if started := s.station.HandleStart(now, message); started != nil {
			startWh, _ := message.MeterStart.ParseNumber()
			s.meters.StartSession(now, started.ID, startWh)
			s.matchResume(started, message)
		}
	case codec.ActionStopTransaction:
		s.station.HandleEnd(now, message)
	case codec.ActionMeterValues:
		sampled = s.station.HandleSamples(now, message)
	case codec.ActionTransactionEvent:
		if sampled = s.station.HandleEvent(now, message); sampled != nil {
			s.matchResume(sampled, message)
		}
	}
	if sampled != nil {
		if sampled.PrecedesDemandEnd(message) {
			values = values.OmitLoad()
		}
		s.meters.RecordValues(now, sampled.ID, values)
	}
}

func (s *Session) observeStatus(now time.Time, notification connector.Message) {
	// MicroOcpp sends a status from before its boot after the current one.
	if timestamp, _ := notification.Timestamp.ParseTimestamp(); timestamp.After(profile.GuardStart) {
		s.observation.hasSetClock = true
	} else if !timestamp.IsZero() && s.observation.hasSetClock {
		return
	}
	// A status from a queue that is draining may be followed by the stop of an earlier vehicle.
	s.backlog.hasPassedStatus = s.backlog.hasPassedStatus || s.backlog.isBlocked()
	if s.station.HandleStatus(now, notification) && s.grants.encoding != nil {
		s.requestStatuses()
	}
}

// isTriggeredSample also goes by the time, because not every model gives such a sample the context Trigger.
func (s *Session) isTriggeredSample(now time.Time, frame codec.Frame) bool {
	hasContext := func(prefix string) bool { return bytes.Contains(frame.Payload, []byte(`"`+prefix)) }
	return frame.Action == codec.ActionMeterValues && (hasContext(`Trigger"`) || now.Sub(s.observation.sampleTriggeredAt) <= connector.NextReportTimeout && !hasContext("Sample.") && !hasContext("Transaction."))
}

// stepStation acts on the timers of the connectors and their meters.
func (s *Session) stepStation(now time.Time) {
	hasChangedDemand := s.station.Step(now, connector.Conditions{
		HasBacklog: s.backlog.exists(), IsQueueBlocked: s.backlog.isBlocked(),
		HasCurrent: s.grants.accepted != nil && !s.grants.pauses.IsPaused(now), RefusesTransactions: s.admission.refusesTransactions,
	}, &s.timer)
	hasChangedMeasurement, needsSample := s.meters.Step(now, &s.timer)
	hasEndedSession := s.sessions.Step(now, s.backlog.exists(), &s.timer)
	if s.isStatusDue = s.isStatusDue || hasChangedDemand || hasChangedMeasurement || hasEndedSession; needsSample {
		s.queueTrigger(codec.ActionMeterValues)
	}
}

// requestStationState asks for what a charger reports by itself only after a boot.
func (s *Session) requestStationState(now time.Time) {
	s.observation.stateDueAt = now.Add(maxIdleGrantDelay)
	if s.boot.firmwareVersion != "" {
		return
	}
	if s.config.Version == codec.Version16 {
		s.requestStatuses()
		s.requestTransactions()
		return
	}
	// The transactions come first, or a full vehicle would demand the maximum for a moment.
	s.requestTransactions()
	s.requestStatuses()
}

// awaitsStationState reports whether an outlet is about to send its first state on this connection.
// Its vehicle may have arrived while no owner could be told.
func (s *Session) awaitsStationState(now time.Time) bool {
	dueAt := s.observation.stateDueAt
	return s.countReportedOutlets() < s.getOutletCount() && !dueAt.IsZero() && !s.isDue(now, dueAt)
}

// findSilenceFault names a charger whose queue of calls is stuck, or returns "".
func (o *observation) findSilenceFault(now time.Time) string {
	if o.callCount > 0 || o.stateDueAt.IsZero() || now.Sub(o.stateDueAt) < maxCallSilence {
		return ""
	}
	return "accepts TriggerMessage but sends no message, so it reports neither vehicles nor billing; restart it"
}

func (s *Session) requestTransactions() {
	s.queueTrigger(s.config.Version.Choose(codec.ActionMeterValues, codec.ActionTransactionEvent))
}

func (s *Session) requestStatuses() {
	if s.config.Version == codec.Version16 {
		s.queueTrigger(codec.ActionStatus)
		return
	}
	for id := int32(1); id <= s.getOutletCount(); id++ {
		plugIDs := []int32{1}
		if id <= s.station.GetHighestID() {
			plugIDs = s.station.GetConnector(id).ListPlugIDs()
		}
		for _, plugID := range plugIDs {
			s.queueOutletTrigger(codec.ActionStatus, id, plugID)
		}
	}
}
