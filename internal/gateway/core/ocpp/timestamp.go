package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
)

const (
	// zoneStep divides the offset of every time zone.
	zoneStep      = 15 * time.Minute
	maxZoneOffset = 14 * time.Hour
	// Two messages that arrive minSkewInterval apart are live if they are equally old, within skewTolerance.
	minSkewInterval = 3 * time.Second
	skewTolerance   = 1500 * time.Millisecond
)

// timestampSkew is how far the timestamps of live messages are behind UTC. Many
// chargers write their local time, with or without a "Z".
type timestampSkew struct {
	confirmed time.Duration
	// candidate is that of the message that arrived at candidateAt.
	candidate   time.Duration
	candidateAt time.Time
	// isCandidateSteady is set once a later message has been equally old.
	isCandidateSteady bool
	// isInherited is set while confirmed is only from the handover, whose latest event of a transaction is at lastEventAt.
	isInherited bool
	lastEventAt time.Time
}

// presumeZone takes the skew of a message that is not queued, unless an earlier one has had a timestamp.
func (t *timestampSkew) presumeZone(skew time.Duration) {
	if zoneOffset, isZone := findZoneOffset(skew); isZone && t.candidateAt.IsZero() && t.confirmed == 0 {
		t.confirmed = zoneOffset
	}
}

// changeZone takes the skew of a start that is not queued. It follows summer time at a charger that writes its local time.
func (t *timestampSkew) changeZone(skew time.Duration) {
	if zoneOffset, isZone := findZoneOffset(skew); isZone && (zoneOffset-t.confirmed).Abs() == time.Hour {
		t.confirmed, t.isInherited = zoneOffset, false
	}
}

func findZoneOffset(skew time.Duration) (zoneOffset time.Duration, isZone bool) {
	zoneOffset = skew.Round(zoneStep)
	return zoneOffset, zoneOffset.Abs() <= maxZoneOffset && (skew-zoneOffset).Abs() <= 2*skewTolerance
}

// getZoneSkew returns 0 unless a time zone explains the timestamps. Any other skew ends once the clock is set.
func (t *timestampSkew) getZoneSkew() time.Duration {
	if t.confirmed%zoneStep != 0 || t.confirmed.Abs() > maxZoneOffset {
		return 0
	}
	return t.confirmed
}

// inheritZone takes getZoneSkew of an earlier connection, and reports whether that applies.
func (t *timestampSkew) inheritZone(zoneSkew time.Duration, lastEventAt time.Time) (isApplied bool) {
	if isApplied = zoneSkew != 0 && t.confirmed == 0 && !t.isCandidateSteady; isApplied {
		t.confirmed, t.isInherited, t.lastEventAt = zoneSkew, true, lastEventAt
	}
	return isApplied
}

// verifyInheritedZone takes the timestamp of a transaction's start, and drops an inherited zone if only UTC dates that between
// lastEventAt and receivedAt. The clock has then been set meanwhile. Other messages, such as a status, may have an older time.
func (t *timestampSkew) verifyInheritedZone(receivedAt, timestamp time.Time) {
	isPossible := func(startedAt time.Time) bool {
		return t.lastEventAt.Sub(startedAt) <= metering.MaxSampleAge && startedAt.Sub(receivedAt) <= metering.MaxSampleAge
	}
	if t.isInherited && isPossible(timestamp) && !isPossible(timestamp.Add(t.confirmed)) {
		t.confirmed, t.isInherited = 0, false
	}
}

// checkForJump precedes convertTimestamp. A clock that has jumped ahead may have ended the lease, and only a reading leads to its correction.
func (c *clockState) checkForJump(now, timestamp time.Time) {
	t := &c.timestamps
	hasJumped := !t.candidateAt.IsZero() && t.candidate-now.Sub(timestamp) > metering.MaxSampleAge && c.correctTimestamp(now, timestamp).Sub(now) > metering.MaxSampleAge
	if dueAt := c.readAt.Add(correctionTimeout); hasJumped && c.readingCount > 0 && dueAt.Before(c.readingDueAt) && now.Before(c.readingDueAt) {
		c.readingDueAt = now.Add(max(dueAt.Sub(now), 0))
	}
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
		case (skew - zoneOffset).Abs() <= metering.MaxSampleAge:
			t.confirmed, t.isInherited = zoneOffset, false
		case skew < 0 || timestamp.Before(profile.GuardStart):
			t.confirmed, t.isInherited = skew, false
		}
	}
	return c.correctTimestamp(now, timestamp)
}

// correctTimestamp is convertTimestamp without learning from the message.
func (c *clockState) correctTimestamp(now, timestamp time.Time) time.Time {
	t, skew, offset := &c.timestamps, now.Sub(timestamp), time.Duration(c.offsetSeconds)*time.Second
	if skew.Abs() <= metering.MaxSampleAge && c.isAheadInMessages() {
		return timestamp.Add(-offset) // It has waited in the charger for about as long as the clock is ahead.
	}
	for _, correction := range []time.Duration{0, t.confirmed, -offset} {
		if (skew - correction).Abs() <= metering.MaxSampleAge {
			return timestamp.Add(correction)
		}
	}
	return timestamp.Add(t.confirmed)
}

// isAheadInMessages reports whether the timestamps are as far ahead as the latest reading. Some models print their local time only in that.
func (c *clockState) isAheadInMessages() bool {
	t, offset := &c.timestamps, time.Duration(c.offsetSeconds)*time.Second
	mayBeZone := offset > zoneStep/2 && (offset-offset.Round(zoneStep)).Abs() <= metering.MaxSampleAge
	areTimestampsRight := t.isCandidateSteady && t.candidate.Abs() <= metering.MaxSampleAge
	return offset > 0 && !mayBeZone && !areTimestampsRight && (c.isStuck || c.readAt.Sub(c.setAt) >= 0)
}
