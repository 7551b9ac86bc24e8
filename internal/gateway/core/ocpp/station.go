package ocpp

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	demandUnknown = chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN
	demandNone    = chargerpb.OcppDemand_OCPP_DEMAND_NONE
	demandMinimum = chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM
	demandMaximum = chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM
)

// firstConnectorBit is that of connector 1 in an outlet's masks.
const firstConnectorBit = 1 << 1

// maxCallSilence is above the time for which a charger awaits the reply to a call of its last connection.
const maxCallSilence = 2 * time.Minute

// nextStatusTimeout is the time in which a charger sends the next of its queued statuses, each of which may wait for the CSMS.
const nextStatusTimeout = upstreamReplyTimeout + time.Second

// station is what a charger has reported of its vehicles on one connection.
type station struct {
	// outlets is indexed by the connector id of OCPP 1.6 or the EVSE id of 2.0.1.
	// Index 0 is the whole station, which has a meter but no vehicle.
	outlets []outlet
	// configuredOutletCount is the charger's NumberOfConnectors, or 0.
	configuredOutletCount int32
	// mayHaveStopped and mayHaveDisabled are those of the handover.
	mayHaveStopped, mayHaveDisabled bool
	// observedSince is the time from which the charger has been able to report each vehicle.
	observedSince time.Time
	// stateDueAt is when the outlets should have reported their states. It is zero if the charger has refused that.
	stateDueAt time.Time
	// sampleTriggeredAt is when the session last sent a TriggerMessage for MeterValues.
	sampleTriggeredAt time.Time
	// loadTriggeredAt is that of anyone's latest trigger of a message with samples.
	loadTriggeredAt time.Time
	// queuedStatusesEndAt is nextStatusTimeout after the latest status that had waited in the charger.
	queuedStatusesEndAt time.Time
	// callCount counts the charger's calls, and repliedAt is when it was last sent a reply.
	callCount uint64
	repliedAt time.Time
	// sendsWithoutGap is set once a message of the billing queue has followed the previous call, from calledAt, within minSilence.
	sendsWithoutGap bool
	calledAt        time.Time
	// datedCallAt is the occurredAt of the latest call with a timestamp.
	datedCallAt time.Time
	barrier     statusBarrier
	// hasOutputSamples is set by a usable sample of another location than the inlet, and hasExactOutputSamples if it is no lower bound.
	hasOutputSamples, hasExactOutputSamples bool
	// hasInstantaneousSamples is set while periodic samples show its current, and areSamplesExact if the latest is no lower bound.
	hasInstantaneousSamples, areSamplesExact bool
	// settlingEncoding converts the samples from before settledAt, after an edit has lowered milliwatts_per_amp.
	settlingEncoding *chargerpb.OcppEncoding
	settledAt        time.Time
	// hasSetClock is set by a StatusNotification with a plausible timestamp.
	hasSetClock bool
	// latestStatusTimestamp is on the charger's clock.
	latestStatusTimestamp time.Time
	// acceptsProbes is set once the charger has accepted the call of a transactionProbe.
	acceptsProbes bool
	// hasQueuedTrigger is set from an accepted trigger of a TransactionEvent until the CSMS has that event. Some models reject others meanwhile.
	hasQueuedTrigger bool
	// hasDeniedTransactions is set if the latest trigger of a TransactionEvent for all EVSEs was rejected.
	hasDeniedTransactions bool
	// rememberedStarts is from the DeviceHistory.
	rememberedStarts []*chargerpb.OcppTransaction
	// startingOutletID is that of the latest StartTransaction or TransactionEvent, for its reply, or -1.
	startingOutletID int32
	// earlyEnds holds the ends of transactions that began on an earlier connection, until the handover.
	earlyEnds []*report
	// lateStartWarning names the latest transaction that stopLateStart has stopped, or is empty.
	lateStartWarning string
}

// outlet serves one vehicle at a time.
type outlet struct {
	demand chargerpb.OcppDemand
	// queuedDemand is from the latest event out of the charger's queue. It applies once that
	// queue is empty, or the end of an earlier session would pause the present vehicle.
	queuedDemand chargerpb.OcppDemand
	// vacancyDueAt is when an old status without a vehicle takes effect on demand, or zero.
	vacancyDueAt time.Time
	isCharging   bool
	// isSuspended is set while the latest state is SuspendedEVSE.
	isSuspended bool
	// runningAt is the time of the latest status of OCPP 1.6 if that shows a transaction, and otherwise zero.
	runningAt time.Time
	// status is the latest one of OCPP 1.6.
	status codec.Text
	// statusTriggerCount counts the triggered statuses that have not arrived. The latest is from statusTriggeredAt.
	statusTriggerCount int
	statusTriggeredAt  time.Time
	// relayedStatusDigest is that of the latest status for the CSMS without its timestamp, or 0 if the CSMS expects another.
	relayedStatusDigest uint64
	// statusChanges has the latest ones of OCPP 1.6, oldest first.
	statusChanges []statusChange
	// occupiedMask has a bit for each occupied connector of an EVSE.
	// Those that reportedMask lacks are from the handover.
	occupiedMask, reportedMask uint32
	// isVacant is set while the latest status shows no usable vehicle, and vacantAt is its time.
	isVacant bool
	vacantAt time.Time
	// vacatedTransactionID is that of the latest transaction whose vehicle has left.
	vacatedTransactionID string
	// stopCount counts the stops since transactions were last admitted.
	stopCount int
	// hasTriedUnusedShare is set by a remote start under a limit that suffices only if the vehicles that have paused get none of it.
	hasTriedUnusedShare bool
	availability
	// hasChargedSinceMean is set if the next clock-aligned sample may include a time at which the outlet charged.
	hasChargedSinceMean bool
	// skipsAlignedLoad is set from a periodic sample until the next clock-aligned one, at alignedLoadSkippedAt.
	skipsAlignedLoad     bool
	alignedLoadSkippedAt time.Time
	// previousEnergyWh is the energy of the last session.
	previousEnergyWh float64
	transaction      transaction
	sentResume       sentResume
	meter            meter
}

// getOutlet returns nil for an id that no station has.
func (s *station) getOutlet(id int32) *outlet {
	if id < 0 || id > topology.MaxConnectorCount+1 {
		return nil
	}
	for len(s.outlets) <= int(id) {
		s.outlets = append(s.outlets, outlet{})
	}
	return &s.outlets[id]
}

// getStartingOutlet returns nil if the transaction of startingOutletID has been replaced since its message.
func (s *station) getStartingOutlet() *outlet {
	if o := s.getOutlet(s.startingOutletID); o != nil && o.transaction.isReported {
		return o
	}
	return nil
}

func (s *station) hasVehicle() bool {
	return len(s.outlets) > 1 && slices.ContainsFunc(s.outlets[1:], func(o outlet) bool { return o.demand == demandMaximum })
}

func (s *station) hasTransactionAt(outletID int32) bool {
	return int(outletID) < len(s.outlets) && s.outlets[outletID].transaction.state == transactionRunning
}

// isKnownIdle reports whether outletCount outlets have reported their states, and none has a transaction.
func (s *station) isKnownIdle(outletCount int32) bool {
	return s.countReportedOutlets() >= outletCount && !slices.ContainsFunc(s.outlets, func(o outlet) bool { return o.transaction.state == transactionRunning })
}

func (s *station) isCharging() bool {
	return slices.ContainsFunc(s.outlets, func(o outlet) bool { return o.isCharging })
}

// report has the fields of all the calls that the session observes, in both versions.
type report struct {
	FirmwareVersion codec.Text `json:"firmwareVersion"`
	ChargingStation struct {
		FirmwareVersion codec.Text `json:"firmwareVersion"`
	} `json:"chargingStation"`

	ConnectorID     codec.Text `json:"connectorId"`
	EVSEID          codec.Text `json:"evseId"`
	Status          codec.Text `json:"status"`
	ConnectorStatus codec.Text `json:"connectorStatus"`
	Timestamp       codec.Text `json:"timestamp"`

	Type              codec.Text `json:"type"`
	OperationalStatus codec.Text `json:"operationalStatus"`

	MeterStart    codec.Text     `json:"meterStart"`
	MeterValues   meterValues    `json:"meterValue"`
	TransactionID jsontext.Value `json:"transactionId"`
	IDTag         jsontext.Value `json:"idTag"`
	Reason        codec.Text     `json:"reason"`

	EventType     codec.Text     `json:"eventType"`
	TriggerReason codec.Text     `json:"triggerReason"`
	Offline       codec.Text     `json:"offline"`
	IDToken       jsontext.Value `json:"idToken"`
	EVSE          struct {
		ID          codec.Text `json:"id"`
		ConnectorID codec.Text `json:"connectorId"`
	} `json:"evse"`
	TransactionInfo struct {
		TransactionID jsontext.Value `json:"transactionId"`
		ChargingState codec.Text     `json:"chargingState"`
		StoppedReason codec.Text     `json:"stoppedReason"`
	} `json:"transactionInfo"`

	Events jsontext.Value `json:"eventData"`

	// occurredAt is the timestamp by the gateway's clock, or the time of arrival without one.
	occurredAt time.Time
	// isDated is set if it has a readable timestamp.
	isDated bool
	// isTriggered is set for a status that repeats the previous one after a TriggerMessage.
	isTriggered bool
	// isQueued is set for a message that has waited in the charger, and so may be outdated.
	isQueued bool
}

var observers = map[string]func(*Session, time.Time, *report){
	codec.ActionBoot:     (*Session).observeBoot,
	"StatusNotification": (*Session).observeStatus,
	"NotifyEvent":        (*Session).observeEvents,
	"Authorize":          (*Session).observeAuthorize,
	"StartTransaction":   (*Session).observeStart,
	"StopTransaction":    (*Session).observeEnd,
	"MeterValues":        (*Session).observeMeterValues,
	"TransactionEvent":   (*Session).observeTransactionEvent,
}

// handleCall processes a CALL of the charger, and reports whether it is a billing message from its queue.
func (s *Session) handleCall(now time.Time, frame codec.Frame) (isQueuedBilling bool) {
	added := newRequest(now, frame)
	s.station.callCount++
	// No CSMS could read a payload that is not JSON, and an error would make the charger repeat it.
	isRelayed := s.config.Proxy != nil && frame.Payload != nil
	if observe := observers[frame.Action]; observe != nil {
		decoded := s.decodeReport(now, frame)
		added.isBilling = decoded.TransactionID != nil || strings.Contains(frame.Action, "Transaction")
		isQueuedBilling = added.isBilling && decoded.isQueued
		if !added.repeats(s.outage.failedRequest) {
			added.isTriggeredSample = added.isBilling && !decoded.isQueued && s.station.isTriggeredSample(now, frame)
			observe(s, now, decoded)
			s.scheduleUnsetClockCheck(now)
			s.isStatusDue = s.isStatusDue || !isQueuedBilling
			if isRelayed && frame.Action == codec.ActionStatus && !s.filterStatus(now, frame, decoded) {
				isRelayed = false
				s.observeNextCall(added)
			}
		}
	}
	if added.isOfBillingQueue() && now.Sub(s.station.calledAt) < minSilence+s.calls.roundTrip && !bytes.Contains(frame.Payload, []byte(`"Trigger"`)) {
		s.station.sendsWithoutGap = true
	}
	if s.station.calledAt = now; isQueuedBilling {
		s.outage.backlogEndsAt = now.Add(backlogGap)
	}
	if isRelayed {
		s.queueForUpstream(now, added)
	} else {
		s.replyToCharger(now, frame.Action, s.config.Version.NewStandaloneReply(frame))
	}
	return isQueuedBilling
}

// isTriggeredSample also goes by the time, because not every model gives such a sample the context Trigger.
func (s *station) isTriggeredSample(now time.Time, frame codec.Frame) bool {
	hasContext := func(prefix string) bool { return bytes.Contains(frame.Payload, []byte(`"`+prefix)) }
	return frame.Action == "MeterValues" && (hasContext(`Trigger"`) || now.Sub(s.sampleTriggeredAt) <= nextStatusTimeout && !hasContext("Sample."))
}

// decodeReport returns the fields before the first that cannot be read.
func (s *Session) decodeReport(now time.Time, frame codec.Frame) *report {
	decoded := &report{}
	if err := codec.DecodeLeniently(frame.Payload, decoded); err != nil {
		s.malformedWarning = fmt.Sprintf("has sent a malformed %s", frame.Action)
	}
	s.dateReport(now, decoded)
	return decoded
}

func (s *Session) dateReport(now time.Time, decoded *report) {
	decoded.occurredAt = now
	if timestamp, _ := cmp.Or(decoded.Timestamp, decoded.MeterValues.timestamp).ParseTimestamp(); !timestamp.IsZero() {
		decoded.occurredAt = now.Add(min(s.clock.convertTimestamp(now, timestamp).Sub(now), 0))
		decoded.isDated, s.station.datedCallAt = true, decoded.occurredAt
	}
	decoded.isQueued = decoded.Offline == "true" || now.Sub(decoded.occurredAt) > maxSampleAge
}

func (s *Session) observeStatus(now time.Time, notification *report) {
	// MicroOcpp sends a status from before its boot after the current one.
	if timestamp, _ := notification.Timestamp.ParseTimestamp(); timestamp.After(profile.GuardStart) {
		s.station.hasSetClock = true
	} else if !timestamp.IsZero() && s.station.hasSetClock {
		return
	}
	id, status := notification.ConnectorID, notification.Status
	if s.config.Version == codec.Version201 {
		id, status = notification.EVSEID, notification.ConnectorStatus
	}
	o := s.station.getOutlet(id.ParseID())
	if o == nil || status == "" {
		return
	}
	if s.config.Version == codec.Version16 && s.config.Proxy != nil {
		s.station.recordStatusChange(o, notification)
	}
	if notification.isQueued {
		s.station.queuedStatusesEndAt = now.Add(nextStatusTimeout)
	}
	isRepeated := (status == "Occupied") == (o.occupiedMask&(1<<(notification.ConnectorID.ParseID()&31)) != 0)
	if s.config.Version == codec.Version16 {
		isRepeated, o.status = status == o.status, status
	}
	if isRepeated {
		s.recordRepeatedStatus(now, id.ParseID(), notification)
	} else if o.demand == demandUnknown {
		o.statusTriggerCount = max(o.statusTriggerCount-1, 0)
	} else if failed := s.outage.failedRequest; failed != nil && failed.isBilling && o.statusTriggerCount == 0 {
		s.outage.reportsChanges = true
	}
	previousDemand, vacancyDueAt := o.demand, o.vacancyDueAt
	if o.runningAt = (time.Time{}); status == "Charging" || status == "SuspendedEV" {
		o.runningAt = notification.occurredAt
	}
	switch o.reportsUnavailable = status == "Unavailable"; {
	case s.config.Version == codec.Version201:
		o.recordConnectorStatus(notification.occurredAt, notification.ConnectorID.ParseID(), status)
		if o.occupiedMask != 0 && o.transaction.state == transactionUnknown && s.outage.failedRequest != nil {
			o.transaction.assumeRunning(now) // Its Started event would wait in the charger's queue.
		}
	case status == "Finishing":
		s.recordFinishing(now, o)
	case status == "Unavailable" && o.transaction.state == transactionRunning && s.grants.isPaused(now):
		o.transaction.isUnavailable = true
	case getDemand(status) == demandNone:
		o.recordVacancy(notification.occurredAt, status)
	default:
		o.recordState(now, status)
	}
	if notification.isQueued && o.demand == demandNone && previousDemand != demandNone {
		// The status of the next vehicle may wait behind this one.
		if o.demand, o.vacancyDueAt = previousDemand, cmp.Or(vacancyDueAt, now.Add(nextStatusTimeout)); vacancyDueAt.IsZero() && s.grants.encoding != nil {
			s.requestStatuses()
		}
	}
}

// stepVacancies applies the old statuses that no later report has followed.
func (s *Session) stepVacancies(now time.Time) {
	for id := range s.station.outlets {
		if o := &s.station.outlets[id]; s.isDue(now, o.vacancyDueAt) {
			if o.vacancyDueAt = (time.Time{}); o.isVacant || o.transaction.isFinishing {
				o.demand, s.isStatusDue = demandNone, true
			}
		}
	}
}

// recordConnectorStatus takes a status of OCPP 2.0.1, in which an EVSE may have several connectors.
func (o *outlet) recordConnectorStatus(occurredAt time.Time, connectorID int32, status codec.Text) {
	if status == "Occupied" {
		o.occupiedMask &= o.reportedMask
	}
	wasOccupied, bit := o.occupiedMask != 0, uint32(1)<<(connectorID&31)
	o.reportedMask |= bit
	if o.occupiedMask&^bit != 0 && (status == "Occupied" || o.occupiedMask&bit != 0) {
		// A remote start names no connector, so it could start the other vehicle.
		o.transaction.driver, o.vacatedTransactionID = driver{}, o.transaction.id
	}
	o.occupiedMask &^= bit
	if status == "Occupied" {
		o.occupiedMask |= bit
		o.isVacant = false
	}
	switch {
	case o.transaction.state == transactionRunning && o.demand > demandNone && (o.occupiedMask != 0 || !wasOccupied):
		// The transaction's chargingState says more, and may be of another connector.
	case o.occupiedMask == 0:
		o.recordVacancy(occurredAt, status)
	case !wasOccupied:
		o.setDemand(demandMaximum)
	}
}

// getDemand takes a status of OCPP 1.6 or a chargingState of 2.0.1. Some firmware keeps the Occupied of OCPP 1.5.
func getDemand(state codec.Text) chargerpb.OcppDemand {
	switch state {
	case "Preparing", "EVConnected", "Charging", "SuspendedEVSE", "Occupied":
		return demandMaximum
	case "SuspendedEV":
		return demandMinimum
	}
	return demandNone
}

// recordState takes a state in which a vehicle is present.
func (o *outlet) recordState(now time.Time, state codec.Text) {
	o.setDemand(getDemand(state))
	o.setCharging(state == "Charging")
	o.isSuspended = state == "SuspendedEVSE"
	if state == "Preparing" && o.transaction.isFinishing {
		o.transaction.driver = driver{} // Someone has plugged in again, or presented an id tag.
	}
	o.transaction.isFinishing, o.transaction.isUnavailable = false, false
	// Some chargers report SuspendedEVSE after the limit has ended the transaction.
	o.isVacant = false
	if state == "Charging" || state == "SuspendedEV" {
		o.transaction.markRunning(now)
	}
}

// recordVacancy keeps the transaction through a fault, which may pass with the vehicle still there.
func (o *outlet) recordVacancy(occurredAt time.Time, status codec.Text) {
	o.setDemand(demandNone)
	o.isVacant, o.hasTriedUnusedShare = true, false
	o.transaction.mayBeReplaced = true
	o.transaction.isFinishing = false
	if status == "Available" {
		o.sentResume.recordVacancy(occurredAt)
	}
	if status != "Faulted" {
		o.hasLostSession = status == "Unavailable" && (o.hasLostSession || o.isDisabled && o.transaction.isStoppedByGateway())
		o.vacatedTransactionID = cmp.Or(o.transaction.id, o.vacatedTransactionID)
		o.transaction, o.vacantAt = transaction{hasVehicleLeft: status == "Available"}, occurredAt
	}
}

func (o *outlet) setDemand(demand chargerpb.OcppDemand) {
	o.demand, o.queuedDemand, o.vacancyDueAt = demand, demandUnknown, time.Time{}
	if demand == demandNone {
		o.isCharging, o.isSuspended = false, false
		// Meter values end with the transaction, so the last one would stay for ever.
		o.previousEnergyWh, o.meter = cmp.Or(o.meter.getEnergyWh(), o.previousEnergyWh), meter{}
	}
}

func (s *Session) observeMeterValues(now time.Time, values *report) {
	o := s.station.getOutlet(cmp.Or(values.ConnectorID, values.EVSEID).ParseID())
	if o == nil || o.isOutdated(values) {
		return
	}
	// Without TriggerMessage, nothing else shows a vehicle whose arrival was lost with the last connection.
	if o.demand == demandUnknown && values.TransactionID != nil && !values.isQueued {
		o.recordState(now, "Charging")
	}
	s.recordMeterValues(now, o, &values.MeterValues)
	// The id from a handover may be that of an earlier transaction. One that has survived a stop may
	// be provisional, from a sample that the charger took before the reply to its StartTransaction.
	t := &o.transaction
	mayBeWrong := t.startedAt.IsZero() || !t.stopSentAt.IsZero()
	if t.state == transactionRunning && (t.id == "" || mayBeWrong && !values.isQueued) {
		if t.id = cmp.Or(codec.CopyValue(values.TransactionID), t.id); t.driver.awaitsID {
			t.driver.transactionID = cmp.Or(t.driver.transactionID, t.id)
		}
	}
}

// isOutdated reports whether a message is of a vehicle that has left.
func (o *outlet) isOutdated(message *report) bool {
	return message.isQueued && message.occurredAt.Before(o.vacantAt)
}

// requestStationState asks for what a charger reports by itself only after a boot.
func (s *Session) requestStationState(now time.Time) {
	s.station.stateDueAt = now.Add(maxIdleGrantDelay)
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
	dueAt := s.station.stateDueAt
	return s.station.countReportedOutlets() < s.getOutletCount() && !dueAt.IsZero() && !s.isDue(now, dueAt)
}

// findSilenceFault names a charger whose queue of calls is stuck, or returns "".
func (s *station) findSilenceFault(now time.Time) string {
	if s.callCount > 0 || s.stateDueAt.IsZero() || now.Sub(s.stateDueAt) < maxCallSilence {
		return ""
	}
	return "accepts TriggerMessage but sends no message, so it reports neither vehicles nor billing; restart it"
}

func (s *station) countReportedOutlets() (count int32) {
	for id := 1; id < len(s.outlets); id++ {
		if s.outlets[id].demand != demandUnknown {
			count++
		}
	}
	return count
}

func (s *Session) requestTransactions() {
	s.queueTrigger(s.config.Version.Choose("MeterValues", "TransactionEvent"))
}

func (s *Session) requestStatuses() {
	if s.config.Version == codec.Version16 {
		s.queueTrigger("StatusNotification")
		return
	}
	for index := range s.getOutletCount() {
		mask := uint32(firstConnectorBit)
		if int(index+1) < len(s.station.outlets) {
			mask |= s.station.outlets[index+1].occupiedMask
		}
		for ; mask != 0; mask &= mask - 1 {
			s.queueOutletTrigger("StatusNotification", index+1, int32(bits.TrailingZeros32(mask)))
		}
	}
}

// fillDemand adds what the vehicles want, and what they have had.
func (s *Session) fillDemand(status *chargerpb.Status) {
	extension, outlets := status.Ocpp, s.station.outlets
	reportedCount := s.station.countReportedOutlets()
	var energyWh, previousEnergyWh float64
	s.station.applyInheritedStarts()
	for id := 1; id < len(outlets); id++ {
		o := &outlets[id]
		extension.Demand = max(extension.Demand, o.demand)
		extension.IsCharging = extension.IsCharging || o.isCharging
		if o.awaitsResume() {
			extension.Demand = demandMaximum
		}
		energyWh, previousEnergyWh = energyWh+o.meter.getEnergyWh()+o.transaction.earlierEnergyWh, previousEnergyWh+o.previousEnergyWh
		extension.IsEnergyPartial = extension.IsEnergyPartial || o.demand != demandNone && !o.meter.hasSessionStart
	}
	// In OCPP 2.0.1 only a transaction's event, which waits in the queue, would show that a vehicle resumes.
	if s.outage.isBlocked || s.outage.failedRequest != nil && s.config.Version == codec.Version201 && extension.Demand == demandMinimum {
		// The allocator pauses the vehicles with the most energy first. An assumed vehicle gets the
		// energy of the previous one, because with 0 Wh it would displace vehicles that certainly exist.
		extension.Demand, energyWh = demandMaximum, cmp.Or(energyWh, previousEnergyWh)
	}
	extension.ConnectorCount, status.SessionEnergyWh = s.getConnectorCount(), int64(min(energyWh, math.MaxInt32))
	// The idle connector that reports first must not pause the other's vehicle.
	hasUnreportedVehicle := s.station.countOutlets(func(_ int, o *outlet) bool {
		return o.demand == demandUnknown && o.transaction.state == transactionRunning
	}) > 0
	if encoding := s.grants.encoding; extension.Demand != demandMaximum && (encoding == nil || hasUnreportedVehicle || reportedCount < encoding.ConnectorCount) {
		extension.Demand = demandUnknown
	}
	extension.IsSuspended = s.grants.encoding != nil && reportedCount >= s.grants.encoding.ConnectorCount && !extension.IsCharging &&
		s.station.countOutlets(func(_ int, o *outlet) bool { return !o.isSuspended && o.demand == demandMaximum }) == 0 && !hasUnreportedVehicle
	if extension.Handover != nil {
		extension.Handover.MayHaveStopped = s.admission.refusesTransactions || s.station.mayHaveStopped && reportedCount < s.grants.encoding.ConnectorCount
		s.station.mayHaveDisabled = s.station.mayHaveDisabled && (reportedCount < s.grants.encoding.ConnectorCount || s.station.getAvailabilityWarning() != "")
		extension.Handover.MayHaveDisabled = s.station.mayHaveDisabled
	}
}
