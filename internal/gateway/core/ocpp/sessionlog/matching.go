package sessionlog

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// This file finds the transaction that a message is about. In OCPP 1.6 a stop names no connector, and its id may be -1,
// the charger's own, or one that the CSMS has given to several transactions.

// maxProvisionalAge is the time after a start within which a sample may precede the reply, and so have a provisional id.
const maxProvisionalAge = 10 * time.Second

func (t *transaction) hasID(id string) bool {
	return id != "" && (id == t.id || id == t.localID)
}

// findConnectorID returns 0 if it is unknown. Only a transaction's first message must name its connector.
func (l *Log) findConnectorID(event *Event) int32 {
	if event.ConnectorID != 0 || event.TransactionID == "" {
		return event.ConnectorID
	}
	findIndex := func(isSelected func(*record) bool) int32 {
		return int32(max(slices.IndexFunc(l.records, isSelected), 0))
	}
	hasID := func(r *record) bool { return r.transaction.hasID(event.TransactionID) }
	if event.IsIDExact {
		return findIndex(hasID)
	}
	// The reply to its start may have been lost with an earlier connection.
	mayHaveID := func(r *record) bool {
		return r.transaction.id == "" || l.station.GetHighestID() <= 1 || event.Kind == EventEnd && !math.IsInf(l.findRiseWh(r, event), 1)
	}
	isRepeated := func(r *record) bool { return r.hasEndedBy(event) }
	isProvisional := isProvisionalID(event.TransactionID)
	hasSentEvent := func(r *record) bool {
		return isRepeated(r) && (hasID(r) || isProvisional && r.transaction.localID == "")
	}
	runningID := l.findRunning(event, hasID)
	if runningID > 0 && isProvisional && event.Kind == EventEnd {
		runningID = l.resolveProvisionalEnd(event, runningID)
	}
	id := cmp.Or(findIndex(hasSentEvent), runningID, findIndex(isRepeated))
	if id == 0 && !isProvisional {
		id = findIndex(hasID)
	}
	if id > 0 {
		return id
	}
	return l.findRunning(event, mayHaveID)
}

// resolveProvisionalEnd returns matchedID, whose transaction has had the id of event, unless the register of another fits better.
// Several transactions may have one provisional id, and one may end before a sample has shown it.
func (l *Log) resolveProvisionalEnd(event *Event, matchedID int32) int32 {
	matchedRiseWh := l.findRiseWh(l.records[matchedID], event)
	return cmp.Or(l.findRunning(event, func(r *record) bool {
		t := &r.transaction
		return t.localID == "" && (t.mayHaveLocalID || math.IsInf(matchedRiseWh, 1)) && l.findRiseWh(r, event) < matchedRiseWh
	}), matchedID)
}

// findRunning returns the connector with the running candidate whose register fits event best, and then its tag. It returns 0 for a tie.
func (l *Log) findRunning(event *Event, isCandidate func(*record) bool) (foundID int32) {
	var best *record
	lacksTag := func(r *record) int {
		if event.VehicleKey != nil && bytes.Equal(event.VehicleKey, r.session.VehicleKey) {
			return 0
		}
		return 1
	}
	for id, r := range l.records {
		if !r.isRunning() || !isCandidate(r) {
			continue
		}
		order := -1
		if best != nil {
			order = cmp.Or(cmp.Compare(l.findRiseWh(r, event), l.findRiseWh(best, event)), cmp.Compare(lacksTag(r), lacksTag(best)))
		}
		if order < 0 {
			best, foundID = r, int32(id)
		} else if order == 0 {
			foundID = 0
		}
	}
	return foundID
}

// findRiseWh returns how far the register of event is above that of r, or infinity if it cannot be of that transaction.
func (l *Log) findRiseWh(r *record, event *Event) float64 {
	register := &r.transaction.register
	if event.Reading.RegisterWh != nil && register.GetStartWh() != nil {
		// A sample may be rounded up, and meterStop down.
		if riseWh := *event.Reading.RegisterWh - register.GetCumulativeWh(); riseWh >= -1 && riseWh <= register.GetMaxRiseWh(event.OccurredAt, l.maxWatts) {
			return riseWh
		}
	}
	return math.Inf(1)
}

// hasEndedBy reports whether event repeats the end of the latest transaction.
func (r *record) hasEndedBy(event *Event) bool {
	session := r.getLatestSession()
	_, endWh, isKnown := getRegisterRange(session)
	return event.Kind == EventEnd && !r.isRunning() && isKnown && event.Reading.RegisterWh != nil &&
		int64(*event.Reading.RegisterWh) == endWh && session.SampledAt == event.OccurredAt.UnixMicro()
}

// isOfEarlierTransaction reports whether event ends a transaction from before the running one.
func (r *record) isOfEarlierTransaction(event *Event) bool {
	t := &r.transaction
	if event.Kind != EventEnd || !r.isRunning() || t.hasID(event.TransactionID) || !event.OccurredAt.Before(t.startedAt) {
		return false
	}
	// The timestamp alone may be from a clock that a reboot has reset.
	startWh := t.register.GetStartWh()
	return event.IsIDExact || event.TransactionID == t.previousID || startWh != nil && event.Reading.RegisterWh != nil && int64(*event.Reading.RegisterWh) <= *startWh
}

// isOfLaterTransaction reports whether event names a transaction whose start the log lacks. The handover may be from a backup.
func (r *record) isOfLaterTransaction(event *Event) bool {
	t, id := &r.transaction, event.TransactionID
	if id == "" || t.hasID(id) {
		return false
	}
	return event.IsIDExact || r.isRunning() && t.isOnlyInherited && t.id != "" && !t.mayHaveLocalID && !isProvisionalID(id) &&
		event.OccurredAt.Sub(t.startedAt) > maxProvisionalAge
}

// isProvisionalID is true for an id that no CSMS assigns to an accepted transaction.
func isProvisionalID(id string) bool {
	return id == "0" || strings.HasPrefix(strings.Trim(id, `"`), "-")
}

// recordID follows a message of the running transaction.
func (t *transaction) recordID(now time.Time, event *Event) {
	if event.TransactionID == "" && event.Kind != EventStart {
		return
	}
	if t.isOnlyInherited, t.doubtEndsAt = false, (time.Time{}); event.IsQueued {
		t.doubtEndsAt = now.Add(queueTimeout)
	}
	switch {
	case event.Kind != EventSamples:
	case t.hasID(event.TransactionID):
		t.mayHaveLocalID = false
	case t.id == "":
		t.id = event.TransactionID // The store may have missed the reply to its start.
	case event.OccurredAt.Sub(t.startedAt) > maxClockError:
		t.localID, t.mayHaveLocalID = event.TransactionID, false
	}
}
