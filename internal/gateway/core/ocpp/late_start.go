package ocpp

import (
	"cmp"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// OCPP has no conditional start, so a remote start that is delayed in transit can reach the next vehicle.
// This file stops the transaction of a remote start if the outlet turns out to have been vacant by then.

// sentResume follows the latest remote start with a driver's id token. It is zero if there is none.
type sentResume struct {
	// idTag is the text of that token.
	idTag  string
	sentAt time.Time
	// isRepeated is set if an earlier remote start under idTag may still take effect.
	isRepeated bool
	// deliveredAt is when the charger had certainly received it, or zero.
	deliveredAt time.Time
	// hasVehicleLeft is set by a vacancy from at most nextStatusTimeout after deliveredAt.
	hasVehicleLeft bool
	// hasStarted is set by the first transaction under idTag. In OCPP 1.6, awaitsID is set until a reply assigns its transactionID.
	hasStarted, awaitsID bool
	transactionID        string
	// hasEnded is set by the report of its end, or the acceptance of a stop.
	hasEnded   bool
	stopCount  int
	stopSentAt time.Time
}

// parseIDToken takes the JSON of an id token of either version.
func parseIDToken(idToken string) string {
	var fields struct {
		IDToken codec.Text `json:"idToken"`
	}
	_ = codec.DecodeLeniently([]byte(idToken), &fields) // In OCPP 1.6 it is a string.
	return cmp.Or(string(fields.IDToken), idToken)
}

func (r *sentResume) recordSending(now time.Time, idToken string) {
	idTag := parseIDToken(idToken)
	*r = sentResume{idTag: idTag, sentAt: now, isRepeated: idTag == r.idTag && !r.hasStarted && r.isInEffectAt(now, authorizationLifetime)}
}

func (r *sentResume) recordRejection(sentAt time.Time) {
	if r.sentAt.Equal(sentAt) && !r.isRepeated {
		*r = sentResume{}
	}
}

// isInEffectAt reports whether instant is at most duration after the delivery.
func (r *sentResume) isInEffectAt(instant time.Time, duration time.Duration) bool {
	return r.idTag != "" && (r.deliveredAt.IsZero() || instant.Sub(r.deliveredAt) <= duration)
}

func (r *sentResume) recordVacancy(occurredAt time.Time) {
	r.hasVehicleLeft = r.hasVehicleLeft || r.isInEffectAt(occurredAt, nextStatusTimeout)
}

// recordTransaction takes a message of a running transaction. transactionID is empty for a StartTransaction.
func (r *sentResume) recordTransaction(message *report, idToken, transactionID string) {
	r.awaitsID = false
	if !r.hasStarted && r.isInEffectAt(message.occurredAt, authorizationLifetime) && parseIDToken(idToken) == r.idTag {
		r.hasStarted, r.awaitsID, r.transactionID = true, transactionID == "", transactionID
	}
}

func (r *sentResume) recordAssignedID(transactionID string) {
	if r.awaitsID && transactionID != "" {
		r.awaitsID, r.transactionID = false, transactionID
	}
}

func (s *station) recordResumeEnd(transactionID string) {
	for id := range s.outlets {
		if r := &s.outlets[id].sentResume; transactionID != "" && r.transactionID == transactionID {
			r.hasEnded = true
		}
	}
}

// stopLateStart names the transaction by its id. If that has preceded the vacancy, the charger rejects the stop.
func (s *Session) stopLateStart(now time.Time, outletID int) {
	o := &s.station.outlets[outletID]
	r, t := &o.sentResume, &o.transaction
	if r.idTag != "" && r.deliveredAt.IsZero() && !s.aliveAt.Before(r.sentAt) {
		r.deliveredAt = now
	}
	if !r.hasVehicleLeft || !r.hasStarted {
		return
	}
	if r.awaitsID || r.transactionID != "" && r.transactionID == t.driver.transactionID {
		t.driver.idToken = "" // It must not be resumed either.
	}
	if r.transactionID == "" || r.hasEnded || r.stopCount == maxStopCount || r.stopCount > 0 && !s.isDue(now, r.stopSentAt.Add(stopRetryDelay)) {
		return
	}
	r.stopCount, r.stopSentAt = r.stopCount+1, now
	s.scheduleStep(now.Add(stopRetryDelay))
	transactionID := r.transactionID
	stop := &call{Call: codec.Call{Action: s.config.Version.Choose("RemoteStopTransaction", "RequestStopTransaction"), Payload: formatPayload(`{"transactionId":%s}`, transactionID)}}
	stop.handleReply = func(_ time.Time, reply codec.Frame) {
		if reply.IsAccepted() {
			s.station.recordResumeEnd(transactionID)
			s.station.lateStartWarning, s.isStatusDue = fmt.Sprintf("may have started transaction %s at connector %d for the next vehicle under the previous driver's id tag, "+
				"so the gateway has stopped it; check its bill", transactionID, outletID), true
		}
	}
	s.calls.urgent = append(s.calls.urgent, stop)
}
