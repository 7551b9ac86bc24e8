// Package sessionlog derives the charging sessions of one OCPP charger from its transaction messages.
//
// Those messages arrive in the order in which they happened, also after a time offline, so the log counts each
// transaction's energy even if its vehicle has long left. Package connector follows the present instead,
// and tells the log only when a vehicle has left. Nothing here affects a limit.
package sessionlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/inline"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// MaxEndedCount bounds the ended sessions of a connector in a Status.
	MaxEndedCount = 7
	// maxEarlyEventCount bounds the events that wait for the handover. Successive samples of a transaction count once.
	maxEarlyEventCount = 256
	// endTimeout is how long after its vehicle has left a session waits for the end of its transaction.
	endTimeout = 2 * time.Minute
	// endedRetention is how long after its end a session stays in the reports and the handover even if a later one ends.
	// An owner that fails before it has saved the session leaves that time to its successor.
	endedRetention = 10 * time.Minute
	// maxStartDelay is the time in which a vehicle that has arrived usually starts its transaction.
	maxStartDelay = time.Minute
	// maxClockError separates a transaction from the departure of the vehicle before it.
	maxClockError = 2 * time.Second
	// queueTimeout is the time within which a charger sends the next message of its queue.
	queueTimeout = 30 * time.Second
)

// EventKind says what a message does to a transaction.
type EventKind int

// The kinds.
const (
	// EventSamples has the samples of a connector, with or without a transaction.
	EventSamples EventKind = iota
	EventStart
	// EventStartReply has the id that the reply to the latest start has assigned.
	EventStartReply
	EventEnd
	EventNeeds
)

// Event is the part of a message that the log uses.
type Event struct {
	Kind EventKind
	// ConnectorID is 0 if the message does not name it.
	ConnectorID int32
	// TransactionID is JSON, or empty. IsIDExact is false in OCPP 1.6, where a charger may use a provisional one.
	TransactionID string
	IsIDExact     bool
	OccurredAt    time.Time
	// WrittenAt is as in a connector.Message. receivedAt is set while the event waits for the handover.
	WrittenAt, receivedAt time.Time
	IsQueued              bool
	// Digest is the same for each repetition of the message.
	Digest uint64
	// VehicleKey is nil without a tag. NamesVehicle is set if it is the vehicle's own id, which replaces a driver's tag.
	VehicleKey   []byte
	NamesVehicle bool
	// IsUnplugged is set for an end with the reason EVDisconnected.
	IsUnplugged bool
	Reading     metering.Reading
	// Needs has the energy that remains at the time of the event.
	Needs *chargerpb.ChargingNeeds
}

// Log has the sessions of a charger's connectors. It is not safe for concurrent use.
type Log struct {
	station *connector.Station
	// records is indexed by the connector's id.
	records []*record
	storage inline.Storage[record]
	// earlyEvents waits for the handover, without which a running transaction would pass for a new session.
	earlyEvents []Event
	hasHandover bool
	// resumeKey is that of the tag under which the gateway restarts transactions. It names no vehicle.
	resumeKey []byte
	// starting is the record of the latest start, or nil.
	starting *record
	// unassignedStarts are the starts of OCPP 2.0.1 that did not name their EVSEs, oldest first.
	unassignedStarts []*Event
	maxWatts         uint32
	// sharesMeter is set once the sessions of one connector have raised the register of another.
	sharesMeter bool
}

// record has the sessions of one connector.
type record struct {
	// session is nil without a vehicle, unless it is overdue. Its energy includes that of the transaction.
	session *chargerpb.Session
	// transaction is the latest one, which may be of an ended session.
	transaction transaction
	// pendingNeeds has arrived before its session.
	pendingNeeds *Event
	ended        []*chargerpb.Session
	// closedAt is when the last of ended was added, and vacantSince when the vehicle of a running transaction was first missed.
	closedAt, vacantSince time.Time
	registerWh            *int64
	registerSampledAt     time.Time
}

type transaction struct {
	// localID is the id that its samples have instead, and previousID that of the transaction before it. Each may be empty.
	id, localID, previousID string
	digest                  uint64
	// mayHaveLocalID is set from a start that has arrived late, as after a time offline, until a sample shows the id in use.
	mayHaveLocalID bool
	// isOnlyInherited is set while only the handover has shown it.
	isOnlyInherited bool
	// Before doubtEndsAt its end may wait in the charger's queue, which a sample without a transaction id may overtake.
	doubtEndsAt time.Time
	// earlierEnergyWh is what the session had before it.
	earlierEnergyWh int64
	register        metering.Register
	// endedAt is zero while it runs.
	startedAt, endedAt time.Time
	// inheritedAt is zero unless its end is from the handover. The status of a departure before then may be lost.
	inheritedAt time.Time
	// resumeStartDueAt is zero until a status has shown the resume of an interrupted one. The start of that may wait behind the status of the departure.
	resumeStartDueAt time.Time
	// hasLostVehicle is set for such a resume if that status has arrived first.
	hasLostVehicle bool
	// isUnplugged is set if the vehicle is taken to have left at endedAt, and isInterrupted if a limit has caused that end.
	isUnplugged, isInterrupted bool
}

// New returns the log of a connection that has just been opened.
func New(station *connector.Station) *Log {
	return &Log{station: station}
}

// SetResumeKey takes the hash of the tag under which the gateway restarts transactions.
func (l *Log) SetResumeKey(key []byte) {
	l.resumeKey = key
}

// SetMaxWatts takes the most that the station can draw, or 0 if that is unknown.
func (l *Log) SetMaxWatts(maxWatts uint32) {
	l.maxWatts = maxWatts
}

// IsKnownEmpty reports whether the device has had no session that a handover remembers.
func (l *Log) IsKnownEmpty() bool {
	return l.hasHandover && !slices.ContainsFunc(l.records, func(r *record) bool { return r.getLatestSession() != nil })
}

// PrefetchSessions only makes the next call faster.
func (l *Log) PrefetchSessions() {
	for _, r := range l.records {
		prefetch.Object(r.session)
	}
}

// getRecord returns nil for an id that no connector has.
func (l *Log) getRecord(id int32) *record {
	if id < 1 || id > topology.MaxConnectorCount {
		return nil
	}
	for len(l.records) <= int(id) {
		l.records = l.storage.Append(l.records, record{})
	}
	return l.records[id]
}

func (r *record) isRunning() bool {
	return r.session != nil && r.transaction.endedAt.IsZero()
}

// isOverdue reports whether the session counts as ended, although the end of its transaction, which has the final energy, may still arrive.
func (r *record) isOverdue() bool {
	return r.session.GetEndedAt() != 0
}

// hasDepartedBetweenTransactions reports whether departedAt separates the ended transaction from one that starts at nextStart.
func (r *record) hasDepartedBetweenTransactions(departedAt, nextStart time.Time) bool {
	t := &r.transaction
	return !r.isRunning() && (!t.isInterrupted || !t.resumeStartDueAt.IsZero()) && departedAt.Sub(t.startedAt) > maxClockError && departedAt.Before(nextStart)
}

// HandleEvent takes the events in the order of their messages. It reports whether event has something that no later sample
// repeats, so that only the handover can keep it. A repeated event changes nothing.
func (l *Log) HandleEvent(now time.Time, event Event) (needsStorage bool) {
	needsStorage = event.Kind == EventStart || event.Kind == EventEnd || event.VehicleKey != nil || event.Reading.StartWh != nil
	if event.Reading.IsFinal = event.Kind == EventEnd; !l.hasHandover {
		event.receivedAt = now
		l.deferEvent(event)
		return needsStorage
	}
	return l.applyEvent(now, event) || needsStorage
}

// applyEvent reports whether the energy of a transaction counts from event, or event has first shown its local id.
func (l *Log) applyEvent(now time.Time, event Event) (needsStorage bool) {
	hasResumeKey := len(l.resumeKey) > 0 && bytes.Equal(event.VehicleKey, l.resumeKey)
	if hasResumeKey {
		event.VehicleKey = nil
	}
	if event.Kind == EventStartReply {
		if l.starting != nil && event.TransactionID != "" {
			l.starting.transaction.id = event.TransactionID
		}
		return false
	}
	id := l.findConnectorID(&event)
	r := l.getRecord(id)
	startIndex := slices.IndexFunc(l.unassignedStarts, func(start *Event) bool { return start.TransactionID == event.TransactionID })
	if r == nil {
		l.recordUnassigned(startIndex, &event)
		return false
	}
	if r.isOfEarlierTransaction(&event) || r.isRunning() && event.Kind == EventSamples && event.TransactionID == "" && now.Before(r.transaction.doubtEndsAt) {
		return false
	}
	if startIndex >= 0 && event.TransactionID != "" {
		start := l.unassignedStarts[startIndex]
		l.unassignedStarts = slices.Delete(l.unassignedStarts, startIndex, startIndex+1)
		r.startTransaction(now, start)
		r.recordRegister(start, l.maxWatts)
		r.recordVehicle(start)
		needsStorage = true
	}
	if r.isRunning() && r.transaction.id == "" && event.Kind == EventSamples {
		r.transaction.recordID(now, &event)
	}
	switch {
	case event.Kind == EventStart:
		// Step closes no session while the charger's queue drains, so a departure from that queue takes effect here.
		departedAt := l.station.GetConnector(id).GetDepartureTime()
		if r.hasDepartedBetweenTransactions(departedAt, event.OccurredAt) {
			r.closeSession(now, departedAt)
		}
		// The gateway has resumed by the statuses, while the start and the end waited in the charger. Without a driver's tag, any start may have its tag.
		// A remote start needs a connection, so a start from before this one may be that of another vehicle with the depot's tag.
		mayBeResume := hasResumeKey && l.station.GetOpeningTime().Sub(event.OccurredAt) <= maxClockError
		if t := &r.transaction; mayBeResume && len(r.session.GetVehicleKey()) > 0 && !r.isRunning() && !t.isUnplugged {
			t.isInterrupted = true
		}
		isOvertakenResume := r.session != nil && !r.transaction.resumeStartDueAt.IsZero() && departedAt.After(event.OccurredAt)
		l.starting = r
		if r.startTransaction(now, &event); isOvertakenResume {
			r.transaction.hasLostVehicle = true
		}
		r.transaction.mayHaveLocalID = !event.IsIDExact && now.Sub(event.OccurredAt) > maxClockError
	case event.Kind == EventNeeds && (r.session == nil || r.isOverdue()):
		r.pendingNeeds = &event
	case r.isOfLaterTransaction(&event),
		(!r.isRunning() || r.isOverdue()) && event.Kind == EventSamples && event.TransactionID != "" && !r.transaction.hasID(event.TransactionID) && l.station.GetConnector(id).IsRunning():
		// Its start has reached no owner, so its energy counts from here.
		r.closeSession(now, event.OccurredAt)
		r.startTransaction(now, &event)
		r.session.StartedAt = 0
	}
	lackedLocalID := r.transaction.localID == ""
	if r.isRunning() {
		r.transaction.recordID(now, &event)
	}
	previousOrigin := r.transaction.register.GetStartWh()
	r.recordRegister(&event, l.maxWatts)
	if r.isRunning() || r.session != nil && event.Kind == EventNeeds {
		r.recordVehicle(&event)
	}
	if event.Kind == EventEnd && r.isRunning() {
		r.transaction.endedAt, r.transaction.isUnplugged = event.OccurredAt, event.IsUnplugged
		if l.recordStartRegister(r); r.isOverdue() || r.transaction.hasLostVehicle {
			r.closeSession(now, event.OccurredAt)
		}
	}
	l.recordStartRegister(r)
	origin := r.transaction.register.GetStartWh()
	return needsStorage || lackedLocalID && r.transaction.localID != "" || origin != nil && (previousOrigin == nil || *origin != *previousOrigin)
}

// recordUnassigned takes an event without a connector. startIndex is that of its transaction in unassignedStarts, or -1.
func (l *Log) recordUnassigned(startIndex int, event *Event) {
	switch starts := l.unassignedStarts; {
	case startIndex < 0 && event.Kind == EventStart:
		l.starting, l.unassignedStarts = nil, append(l.unassignedStarts[max(len(starts)+1-topology.MaxConnectorCount, 0):], event)
	case startIndex < 0:
	case event.Kind == EventEnd:
		l.unassignedStarts = slices.Delete(starts, startIndex, startIndex+1)
	case starts[startIndex].VehicleKey == nil:
		starts[startIndex].VehicleKey = event.VehicleKey
	}
}

func (l *Log) deferEvent(event Event) {
	// The first of several samples stays, because a session without a start counts from it.
	isSimilar := func(other Event) bool {
		return other.Kind == EventSamples && other.ConnectorID == event.ConnectorID && other.TransactionID == event.TransactionID && bytes.Equal(other.VehicleKey, event.VehicleKey)
	}
	if count := len(l.earlyEvents); event.Kind == EventSamples && event.Reading.RegisterWh != nil && count >= 2 && isSimilar(l.earlyEvents[count-1]) && isSimilar(l.earlyEvents[count-2]) {
		l.earlyEvents = l.earlyEvents[:count-1]
	}
	// Samples leave room for the starts and ends, which have all the energy.
	if count := len(l.earlyEvents); count < maxEarlyEventCount/2 || count < maxEarlyEventCount && event.Kind != EventSamples {
		l.earlyEvents = append(l.earlyEvents, event)
	}
}

// startTransaction continues the session if its vehicle has stayed, and otherwise begins the next.
func (r *record) startTransaction(now time.Time, start *Event) {
	t := &r.transaction
	if r.isRunning() && (t.digest == start.Digest || start.IsIDExact && t.id == start.TransactionID) {
		return // The charger repeats a message whose reply it has not received.
	}
	isSameVehicle := r.session != nil && !r.isRunning() && (start.VehicleKey == nil || bytes.Equal(start.VehicleKey, r.session.VehicleKey))
	mayHaveMissedDeparture := start.IsQueued || start.OccurredAt.Before(t.inheritedAt.Add(maxStartDelay))
	if !isSameVehicle || !t.isInterrupted && (t.isUnplugged || mayHaveMissedDeparture) {
		r.closeSession(now, start.OccurredAt)
		r.session = &chargerpb.Session{Id: r.deriveSessionID(start.Digest), StartedAt: start.OccurredAt.UnixMicro(), SampledAt: start.OccurredAt.UnixMicro()}
	}
	*t = transaction{id: start.TransactionID, previousID: t.id, digest: start.Digest, earlierEnergyWh: r.session.EnergyWh, startedAt: start.OccurredAt}
	if r.vacantSince = (time.Time{}); r.pendingNeeds != nil {
		r.recordVehicle(r.pendingNeeds)
		r.pendingNeeds = nil
	}
}

// deriveSessionID gives each gateway the same id. The previous one separates the equal starts of a charger without a clock and a meter.
func (r *record) deriveSessionID(digest uint64) uint64 {
	hash := fnv.New64a()
	hash.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, digest), r.getLastEnded().GetId()))
	return max(hash.Sum64(), 1)
}

func (r *record) getLastEnded() *chargerpb.Session {
	if len(r.ended) == 0 {
		return nil
	}
	return r.ended[len(r.ended)-1]
}

func (r *record) recordRegister(event *Event, maxWatts uint32) {
	t, reading := &r.transaction, event.Reading
	registerWh := reading.RegisterWh
	if registerWh == nil && event.Kind == EventStart {
		registerWh = reading.StartWh
	}
	if r.isRunning() {
		lacksEnd := reading.IsFinal && t.register.IsMissing(reading)
		t.register.Record(reading, event.OccurredAt, maxWatts)
		r.session.LacksFinalReading = r.session.LacksFinalReading || lacksEnd || t.register.HasJumped()
		if registerWh != nil {
			r.session.EnergyWh = max(r.session.EnergyWh, t.earlierEnergyWh+int64(t.register.GetEnergyWh()))
			r.session.SampledAt = max(r.session.SampledAt, event.OccurredAt.UnixMicro())
			registerWh = new(t.register.GetCumulativeWh())
		}
	}
	if registerWh != nil {
		r.registerWh, r.registerSampledAt = new(int64(*registerWh)), event.OccurredAt
	}
}

func (r *record) recordVehicle(event *Event) {
	session := r.session
	// The tag at the end may be that of whoever has stopped the transaction.
	if event.VehicleKey != nil && event.Kind != EventEnd && (session.VehicleKey == nil || event.NamesVehicle) {
		session.VehicleKey = event.VehicleKey
	}
	if percent := event.Reading.StateOfChargePercent; percent != nil {
		session.StateOfChargePercent, session.StateOfChargeEnergyWh = percent, session.EnergyWh
	}
	if event.Needs != nil {
		if session.Needs = event.Needs.CloneVT(); session.Needs.EnergyWh > 0 {
			session.Needs.EnergyWh += session.EnergyWh
		}
	}
}

// closeSession ends the session, if there is one. Its vehicle has left by leftAt.
func (r *record) closeSession(now, leftAt time.Time) {
	session, t := r.session, &r.transaction
	if session == nil {
		return
	}
	session.LacksFinalReading = session.LacksFinalReading || r.isRunning()
	if t.isUnplugged && !t.isInterrupted || !t.endedAt.IsZero() && leftAt.Before(t.endedAt) {
		leftAt = t.endedAt
	}
	if r.recordEnd(leftAt); now.Sub(r.closedAt) > endedRetention {
		r.ended = nil
	}
	r.ended = appendEnded(r.ended, session)
	r.session, r.closedAt, r.vacantSince = nil, now, time.Time{}
}

func (r *record) recordEnd(leftAt time.Time) {
	session := r.session
	session.EndedAt, session.Needs = max(cmp.Or(session.EndedAt, leftAt.UnixMicro()), session.SampledAt, session.StartedAt), nil
}

// appendEnded leaves ended unchanged.
func appendEnded(ended []*chargerpb.Session, session *chargerpb.Session) []*chargerpb.Session {
	return append(slices.Clip(ended[max(len(ended)+1-MaxEndedCount, 0):]), session)
}

// Step ends the sessions whose vehicles have left, and reports whether there was one. With hasBacklog, the end of a transaction may still arrive.
func (l *Log) Step(now time.Time, hasBacklog bool, deadlines *timer.Timer) (hasChanged bool) {
	for id := 1; id < len(l.records); id++ {
		r, c := l.records[id], l.station.GetConnector(int32(id))
		isVacant := c.State == connector.StateAvailable || c.State == connector.StateReserved
		if isVacant {
			r.pendingNeeds = nil
		}
		t, departedAt := &r.transaction, c.GetDepartureTime()
		if hasBacklog {
			t.doubtEndsAt = now.Add(queueTimeout)
		}
		switch {
		case r.session == nil, r.isOverdue():
		case !r.isRunning():
			t.isInterrupted = t.isInterrupted || c.Transaction.Phase == connector.PhaseInterrupted
			hasDeparted := isVacant || departedAt.Sub(t.startedAt) > maxClockError
			if t.isInterrupted && !hasDeparted && c.Transaction.Phase == connector.PhaseRunning {
				t.resumeStartDueAt = now.Add(queueTimeout)
			}
			// A start in the charger's queue may continue the session, and dates its end better than a triggered status.
			if hasDeparted && (!hasBacklog || t.isUnplugged && !t.isInterrupted) && (t.resumeStartDueAt.IsZero() || deadlines.IsDue(now, t.resumeStartDueAt)) {
				r.closeSession(now, departedAt)
				hasChanged = true
			}
		case !isVacant || hasBacklog:
			r.vacantSince = time.Time{}
		case r.vacantSince.IsZero():
			r.vacantSince = now
			deadlines.Schedule(now.Add(endTimeout))
		case deadlines.IsDue(now, r.vacantSince.Add(endTimeout)):
			r.recordEnd(departedAt)
			hasChanged = true
		}
	}
	return hasChanged
}

// FillConnector adds the sessions and the register. It reports false before the handover, when they are unknown.
// report then refers to the log's own messages, as in a draft.Messages.
func (l *Log) FillConnector(report *chargerpb.Connector) (isKnown bool) {
	if r := l.getRecord(report.Id); r != nil {
		if report.Session, report.EndedSessions = r.session, r.ended; r.isOverdue() {
			report.Session, report.EndedSessions = nil, appendEnded(r.ended, report.Session)
		}
		if report.HasStartRegisters, report.RegisterWh = true, r.registerWh; r.registerWh != nil {
			report.RegisterSampledAt = r.registerSampledAt.UnixMicro()
		}
		return l.hasHandover
	}
	return false
}
