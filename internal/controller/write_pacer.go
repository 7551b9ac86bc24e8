package controller

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

const (
	// A shorter wait than minWriteSpacing is not worth a timer.
	minWriteSpacing = 500 * time.Microsecond
	maxWriteSpacing = time.Duration(batching.Commit)
	// requestsPerRoundTrip keeps the mean wait at a sixteenth of the round trip. About half of all changes wait for such a write.
	requestsPerRoundTrip = 8
	// roundTripSmoothing is the number of confirmations that the spacing follows.
	roundTripSmoothing = 4
)

// writePacer spaces a session's writes by a part of a confirmation's round trip, which includes the wait for the store's applier.
// Each request becomes a log entry, so a busy store gets fewer and larger ones, and an idle one gets each write at once. No cut waits for a write.
type writePacer struct {
	// flush must lead to another call of admitWrites.
	flush func()

	spacing, admittedAt time.Duration
	// timerAt is when the latest timer fires.
	timerAt time.Duration
}

func (p *writePacer) recordRoundTrip(roundTrip time.Duration) {
	p.spacing += (min(roundTrip/requestsPerRoundTrip, maxWriteSpacing) - p.spacing) / roundTripSmoothing
}

// admitWrites has flush called later if it reports false.
func (p *writePacer) admitWrites(now time.Duration) (isAdmitted bool) {
	dueAt := p.admittedAt + p.spacing
	if p.spacing < minWriteSpacing || now >= dueAt {
		p.admittedAt = now
		return true
	}
	if now >= p.timerAt {
		p.timerAt = dueAt
		time.AfterFunc(dueAt-now, p.flush)
	}
	return false
}
