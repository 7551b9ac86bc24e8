package ocpp

import (
	"strings"
	"time"
)

const (
	// maxSampleAge excludes the messages that a charger has queued while it was offline.
	maxSampleAge = 10 * time.Second
	// zoneStep divides the offset of every time zone.
	zoneStep = 15 * time.Minute
	// Two messages that arrive minSkewInterval apart are live if they are equally old, within skewTolerance.
	minSkewInterval = 3 * time.Second
	skewTolerance   = 1500 * time.Millisecond
)

// parseTimestamp returns the zero time if it cannot read value, and takes one without a zone for UTC.
func parseTimestamp(value lenientString) (parsed time.Time, hasZone bool) {
	if value == "" {
		return time.Time{}, false
	}
	normalized := strings.ToUpper(strings.Replace(string(value), " ", "T", 1))
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed, true
		}
	}
	parsed, _ = time.Parse("2006-01-02T15:04:05", normalized) // It is zero after an error.
	return parsed, false
}

// timestampSkew is how far the timestamps of live messages are behind UTC. Many
// chargers write their local time, with or without a "Z".
type timestampSkew struct {
	confirmed time.Duration
	// candidate is that of the message that arrived at candidateAt.
	candidate   time.Duration
	candidateAt time.Time
	// isCandidateSteady is set once a later message has been equally old.
	isCandidateSteady bool
}

// convertTimestamp returns the gateway's time for a timestamp in a message that has arrived at now.
func (c *clockState) convertTimestamp(now, timestamp time.Time) time.Time {
	t, skew := &c.timestamps, now.Sub(timestamp)
	if (skew-t.candidate).Abs() > skewTolerance || t.candidateAt.IsZero() {
		t.candidate, t.candidateAt = skew, now
		t.isCandidateSteady = false
	} else if now.Sub(t.candidateAt) >= minSkewInterval {
		t.isCandidateSteady = true
		// A queue that lags by a constant time looks the same, so only these causes count.
		switch zoneOffset := skew.Round(zoneStep); {
		case (skew - zoneOffset).Abs() <= maxSampleAge:
			t.confirmed = zoneOffset
		case skew < 0 || timestamp.Before(guardStart):
			t.confirmed = skew
		}
	}
	for _, correction := range []time.Duration{0, t.confirmed, -time.Duration(c.offsetSeconds) * time.Second} {
		if (skew - correction).Abs() <= maxSampleAge {
			return timestamp.Add(correction)
		}
	}
	return timestamp.Add(t.confirmed)
}
