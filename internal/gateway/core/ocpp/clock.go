package ocpp

import (
	"cmp"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// defaultReadingPeriod suits the shortest lease. It applies until the first grant.
	defaultReadingPeriod = 10 * time.Second
	maxReadingDelay      = time.Second
	// firstReadingDelay lets a BootNotification come first. libocpp sends nothing more
	// on a connection on which it has received a call before that.
	firstReadingDelay = 500 * time.Millisecond
	// maxClockOffset is the error from which the gateway asks for a Heartbeat, whose
	// reply sets the clock. A clock that is ahead shortens every lease.
	maxClockOffset = 2 * time.Second
	// minCorrectionInterval spares a charger that takes its time from elsewhere.
	minCorrectionInterval = time.Minute
)

// clockState is what the session knows of the charger's clock.
type clockState struct {
	readingDueAt time.Time
	readingCount uint64
	// anchor, in Unix seconds, is a time that the charger's clock and UTC had both
	// reached when the latest reading arrived (O3).
	anchor        int64
	lacksClock    bool
	offsetSeconds int64
	correctedAt   time.Time
}

const readingAction = "GetCompositeSchedule"

// newReadingCall reads the charger's clock. The limit in the reply is not used:
// many models compute it wrongly.
func (s *Session) newReadingCall(now time.Time) *call {
	payload := formatPayload(`{%q:0,"duration":1}`, s.config.Version.choose("connectorId", "evseId"))
	s.clock.readingDueAt = now.Add(s.getNextReadingDelay(now))
	return &call{action: readingAction, payload: payload, handleReply: func(arrival time.Time, reply Frame) {
		s.handleReading(now, arrival, reply)
	}}
}

func (s *Session) getReadingPeriod() time.Duration {
	return cmp.Or(time.Duration(s.grants.encoding.GetReadingPeriodSeconds())*time.Second, defaultReadingPeriod)
}

// getNextReadingDelay counts the period from the anchor of the latest grant. A probe's
// reading that is too early for a renewal would otherwise postpone it by a whole period.
func (s *Session) getNextReadingDelay(now time.Time) time.Duration {
	period := s.getReadingPeriod()
	anchorAge := now.Unix() - s.grants.highest.GetOcpp().GetAnchor()
	if anchorAge > 0 && anchorAge < int64(period/time.Second) {
		return period - time.Duration(anchorAge)*time.Second
	}
	return period
}

// advanceReading follows a grant, whose anchor may be older than the latest reading.
// Anchors are whole seconds, so a difference within a second means nothing.
func (s *Session) advanceReading(now time.Time) {
	if dueAt := now.Add(s.getNextReadingDelay(now)); s.clock.readingDueAt.Sub(dueAt) > time.Second {
		s.clock.readingDueAt = dueAt
	}
}

func (s *Session) handleReading(sentAt, now time.Time, reply Frame) {
	c := &s.clock
	c.readingCount++
	s.isStatusDue = true
	reading, hasReading := parseScheduleStart(reply)
	c.anchor, c.lacksClock, c.offsetSeconds = sentAt.Unix(), !hasReading, 0
	if !hasReading {
		return
	}
	// A clock that is ahead may be set back to UTC later.
	c.anchor = min(c.anchor, reading.Unix())
	if reading.Before(sentAt.Add(-maxClockOffset)) || reading.After(now.Add(maxClockOffset)) {
		c.offsetSeconds = reading.Unix() - now.Unix()
	}
	if c.offsetSeconds != 0 && now.Sub(c.correctedAt) >= minCorrectionInterval {
		c.correctedAt = now
		s.queueTrigger("Heartbeat", "")
	}
}

func parseScheduleStart(reply Frame) (start time.Time, exists bool) {
	var result struct {
		Status        string    `json:"status"`
		ScheduleStart time.Time `json:"scheduleStart"`
		Schedule      struct {
			ScheduleStart time.Time `json:"scheduleStart"`
		} `json:"schedule"`
	}
	if reply.Type != TypeResult || json.Unmarshal(reply.Payload, &result) != nil || result.Status != "Accepted" {
		return time.Time{}, false
	}
	start = cmp.Or(result.ScheduleStart, result.Schedule.ScheduleStart)
	return start, !start.IsZero()
}

// replyToCharger answers a CALL of the charger. It stamps currentTime itself, because
// a CSMS could otherwise extend a lease by setting the clock back (O4).
func (s *Session) replyToCharger(now time.Time, action string, reply Frame) {
	isBoot := action == "BootNotification"
	if reply.Type == TypeResult && (isBoot || action == "Heartbeat") {
		reply.Payload = stampTime(now, isBoot, reply.Payload)
		if isBoot || s.clock.offsetSeconds != 0 {
			s.clock.readingDueAt = now
		}
	}
	// A charger ignores the calls that it receives before its boot is accepted.
	if isBoot && s.outstanding != nil && s.outstanding.action == readingAction && !s.outstanding.isUpstream {
		s.outstanding = nil
	}
	s.sendToCharger(reply)
}

// stampTime rebuilds the payload, so that no other spelling of currentTime remains.
func stampTime(now time.Time, isBoot bool, payload jsontext.Value) jsontext.Value {
	if !isBoot {
		return formatPayload(`{"currentTime":%q}`, FormatTime(now))
	}
	var boot struct {
		Status   string `json:"status"`
		Interval int32  `json:"interval"`
	}
	if json.Unmarshal(payload, &boot) != nil || (boot.Status != "Accepted" && boot.Status != "Rejected") {
		boot.Status = "Pending"
	}
	return formatPayload(`{"currentTime":%q,"interval":%d,"status":%q}`, FormatTime(now), boot.Interval, boot.Status)
}
