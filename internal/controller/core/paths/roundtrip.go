package paths

import "time"

// RoundTripTimer times one ping at a time. The zero value has no measurement.
type RoundTripTimer struct {
	// timedNumber is the ping whose echo is awaited, or 0.
	timedNumber uint64
	sentAt      time.Duration
	latest      time.Duration
}

// HandlePing returns the latest round trip, or the age of an unanswered ping if that is higher. It is 0 before the first echo.
func (t *RoundTripTimer) HandlePing(number uint64, now time.Duration) time.Duration {
	if t.timedNumber == 0 {
		t.timedNumber, t.sentAt = number, now
	}
	if t.latest == 0 {
		return 0
	}
	return max(t.latest, now-t.sentAt)
}

// HandleEcho takes RelayUplink.ping_number, which also answers all earlier pings.
func (t *RoundTripTimer) HandleEcho(number uint64, now time.Duration) {
	if t.timedNumber != 0 && number >= t.timedNumber {
		t.timedNumber, t.latest = 0, now-t.sentAt
	}
}
