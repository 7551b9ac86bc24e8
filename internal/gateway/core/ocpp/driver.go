package ocpp

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A remote start bills the driver whose id token it has. This file decides when there is evidence
// that the vehicle at an outlet is still that driver's. Any doubt counts against it.

// driver is the id token that has authorized one transaction. Both values are JSON.
type driver struct {
	idToken       string
	transactionID string
	// unboundToken is from a handover of an earlier release, which may have stored that of another transaction.
	unboundToken string
	// awaitsID is set in OCPP 1.6 until the reply to StartTransaction has assigned it.
	awaitsID bool
	// isInterrupted is set once the charger has named transactionID on this connection, in a stop that was not the driver's.
	isInterrupted bool
}

// recordDriver keeps the first id token of a transaction, unless its vehicle may have left.
func (o *outlet) recordDriver(message *report, idToken, transactionID string) {
	o.sentResume.recordTransaction(message, idToken, transactionID)
	d := &o.transaction.driver
	switch {
	case transactionID != "" && transactionID == d.transactionID && (d.idToken != "" || idToken == "" && d.unboundToken != ""):
	case transactionID != "" && transactionID == o.vacatedTransactionID, o.mayPrecedeVacancy(message):
		*d = driver{}
	default:
		*d = driver{idToken: idToken, transactionID: transactionID, awaitsID: transactionID == ""}
	}
}

// mayPrecedeVacancy allows for a charger that dates the last messages of a transaction just after the vacancy.
func (o *outlet) mayPrecedeVacancy(message *report) bool {
	// Round removes the monotonic readings, which would order two equal timestamps at random.
	delay := message.occurredAt.Round(0).Sub(o.vacantAt.Round(0))
	return delay < 0 || message.isQueued && delay <= maxClockOffset
}

// recordStop takes the charger's report that transactionID has stopped. Drivers cause the reasons
// Local and EVDisconnected, so these are no evidence even directly after a limit of 0 A.
func (d *driver) recordStop(transactionID string, reason codec.Text) {
	d.isInterrupted = transactionID != "" && transactionID == d.transactionID && reason != "Local" && reason != "EVDisconnected"
}

// bindToken takes the report of an end. A token that is only in that report may be of someone who has stopped the transaction.
func (d *driver) bindToken(transactionID, idToken string) {
	if idToken != "" && idToken == d.unboundToken && d.idToken == "" && cmp.Or(d.transactionID, transactionID) == transactionID {
		d.idToken, d.transactionID = idToken, transactionID
	}
}

// getResumeToken returns the id token under which the transaction may be resumed, or "".
func (t *transaction) getResumeToken(hasBacklog bool) string {
	if !t.driver.isInterrupted || t.mayBeReplaced && (!t.isFinishing || hasBacklog) {
		return ""
	}
	return t.driver.idToken
}

// recordUnobserved follows a time in which vehicles may have come and gone unreported.
func (s *station) recordUnobserved(now time.Time) {
	s.observedSince = now
	for id := range s.outlets {
		s.outlets[id].transaction.mayBeReplaced = true
	}
}

// isObservedSince allows for a timestamp in whole seconds.
func (s *station) isObservedSince(timestamp time.Time) bool {
	return !timestamp.Before(s.observedSince.Truncate(time.Second))
}
