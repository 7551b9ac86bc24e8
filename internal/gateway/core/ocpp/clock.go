package ocpp

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// defaultReadingPeriod suits the shortest lease. It applies until the first grant.
	defaultReadingPeriod = 10 * time.Second
	maxReadingDelay      = time.Second
	// firstReadingDelay lets a BootNotification come first. libocpp sends nothing more
	// on a connection on which it has received a call before that.
	firstReadingDelay = 500 * time.Millisecond
	// firstReadingTimeout is when a charger that answers neither a reading nor its probe is sent a limit all the same.
	firstReadingTimeout = 15 * time.Second
	// maxClockOffset is the error from which the gateway asks for a Heartbeat, whose
	// reply sets the clock. A clock that is ahead shortens every lease.
	maxClockOffset = 2 * time.Second
	// minCorrectionInterval spares a charger that takes its time from elsewhere.
	minCorrectionInterval = time.Minute
	// correctionTimeout is the time after which a correction should have had its effect.
	correctionTimeout = 5 * time.Second
	// maxReplyAge is the most by which a late reply sets a clock back, and so makes it repeat a time.
	maxReplyAge = topology.MaxReplyTimeoutSeconds * time.Second
)

// expiredAnchor is so early that every lease from it has ended.
var expiredAnchor = profile.GuardStart.AddDate(0, 1, 0)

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
	// setAt is when the charger was last sent the time.
	setAt time.Time
	// isCorrecting is set from a correction until the offset is 0.
	isCorrecting bool
	isStuck      bool
	// printsOtherTime is set if the time in the readings is not the one that the profiles run by.
	printsOtherTime bool

	// schedule is from the latest reading, which was sent at readAt. acceptedBefore was in force then.
	schedule       compositeSchedule
	readAt         time.Time
	acceptedBefore *chargerpb.Grant
	// anchoredAt is when that reading was recorded.
	anchoredAt time.Time
	// ignoresReadings is set if the latest one got no reply.
	ignoresReadings bool
	// hasReadingReply is set once any reading or probe has got one.
	hasReadingReply bool

	timestamps timestampSkew
}

// reading is one GetCompositeSchedule, and the probe that may follow it.
type reading struct {
	sentAt         time.Time
	acceptedBefore *chargerpb.Grant
	isRecorded     bool
}

// newReadingCall reads the charger's clock and its present limit.
func (s *Session) newReadingCall(now time.Time) *call {
	durationSeconds := 1
	if s.boot.phase == bootAccepted {
		// A lease at the hardware maximum looks like no profile, except for its fallback.
		durationSeconds = topology.MaxLeaseSeconds
	}
	s.clock.readingDueAt = now.Add(s.getNextReadingDelay(now))
	r := &reading{sentAt: now, acceptedBefore: s.grants.accepted}
	if s.config.History.readingCrashCount >= maxReadingCrashCount && s.clock.readingCount < skippedReadingCount {
		return s.newProbeCall(r)
	}
	return &call{kind: readingCall, Call: s.config.Version.NewScheduleQuery(0, durationSeconds, ""), reading: r, handleReply: func(arrival time.Time, reply codec.Frame) {
		switch {
		case !isTimeout(reply):
			s.clock.hasReadingReply, s.clock.ignoresReadings = true, false
			if probe := s.calls.latest; probe != nil && probe.reading == r {
				s.calls.latest = nil // A charger that was busy may have discarded the probe.
			}
			s.recordReading(arrival, r, parseCompositeSchedule(reply))
		case r.isRecorded:
		case s.clock.hasReadingReply:
			s.failForTimeout(codec.ActionGetSchedule, arrival.Sub(now))
		default:
			s.recordIgnoredReading(arrival, r)
		}
	}}
}

// restartReading gives up the unanswered readings, because most chargers ignore a call that precedes
// the acceptance of their boot. One that answers it all the same may have discarded the next, so that is repeated too.
func (s *Session) restartReading(now time.Time) {
	s.clock.readingDueAt = now
	for _, sent := range s.calls.unanswered {
		if sent.reading == nil {
			continue
		}
		sent.reading, sent.handleReply = nil, func(_ time.Time, reply codec.Frame) {
			if latest := s.calls.latest; !isTimeout(reply) && latest != nil && latest.reading != nil && !latest.reading.isRecorded {
				latest.reading.isRecorded = true
				s.calls.latest, s.clock.readingDueAt = nil, now
			}
		}
		if sent == s.calls.latest {
			s.calls.latest = nil
		}
	}
}

// newProbeCall returns the call to send after an unanswered reading. A charger that is merely slow answers both in
// order, so one that answers the probe first has ignored the reading (O10).
func (s *Session) newProbeCall(r *reading) *call {
	probe := s.newSettingRead(codec.SettingStackLevel, func(now time.Time, _ string, reply codec.Frame) {
		if !isTimeout(reply) && !r.isRecorded {
			s.clock.hasReadingReply = true
			s.recordIgnoredReading(now, r)
		}
	})
	probe.reading = r
	return probe
}

func (s *Session) recordIgnoredReading(now time.Time, r *reading) {
	s.clock.ignoresReadings = true
	phase := s.boot.phase
	s.recordReading(now, r, compositeSchedule{})
	if !s.calls.hasReplied {
		// The link may just be stalled, and the clock behind. A lease from this anchor has ended,
		// so it can only cut. A reply to it shows that the reading was really ignored.
		s.clock.anchor, s.boot.phase = expiredAnchor.Unix(), phase
	}
}

// replaceExpiredAnchor allows leases again once the charger has answered a call from sentAt.
func (s *Session) replaceExpiredAnchor(sentAt time.Time) {
	if c := &s.clock; c.anchor == expiredAnchor.Unix() {
		c.anchor = sentAt.Unix()
		s.isStatusDue = true
		c.readingCount++
	}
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

func (s *Session) recordReading(now time.Time, r *reading, schedule compositeSchedule) {
	c := &s.clock
	r.isRecorded = true
	if r.sentAt.Before(c.readAt) {
		return
	}
	c.readingCount++
	c.printsOtherTime = c.printsOtherTime || !schedule.start.IsZero() && s.followsUTC(r, schedule)
	c.anchor = r.sentAt.Unix()
	c.lacksClock = c.printsOtherTime || !s.showsClock(r, schedule.start)
	wasAhead := c.offsetSeconds > 0
	c.offsetSeconds = 0
	c.schedule = schedule
	c.readAt, c.anchoredAt = r.sentAt, now
	c.acceptedBefore = r.acceptedBefore
	s.isStatusDue = true
	if s.boot.phase == bootAccepted {
		s.boot.phase = bootRead
	}
	if !c.lacksClock {
		// A clock that is ahead may be set back to UTC later.
		c.anchor = min(c.anchor, schedule.start.Unix())
		// A profile from the year 1 would start in the invalid year 0. No power flows under such a clock (A3).
		c.anchor = max(c.anchor, 0)
		if schedule.start.Before(r.sentAt.Add(-maxClockOffset)) || schedule.start.After(now.Add(maxClockOffset)) {
			c.offsetSeconds = schedule.start.Unix() - now.Unix()
		}
	}
	if t := &c.timestamps; c.offsetSeconds > 0 && !wasAhead && t.candidate.Abs() <= metering.MaxSampleAge && !t.candidateAt.IsZero() {
		// The right timestamps are from before the clock's jump.
		t.candidate, t.candidateAt, t.isCandidateSteady = -time.Duration(c.offsetSeconds)*time.Second, now, false
	}
	if c.lacksClock && now.Add(-c.timestamps.confirmed).Before(profile.GuardStart) && c.timestamps.candidate > zoneStep {
		// Only the timestamps of its messages show that the clock is unset.
		c.offsetSeconds = -int64(c.timestamps.confirmed / time.Second)
	} else if c.hasUnsetTimestamp(now) {
		s.requestStatuses() // That takes a second timestamp, which a charger without samples may never send.
	}
	s.correctClock(now)
	s.scheduleUnsetClockCheck(now)
}

// scheduleUnsetClockCheck shortens the period while a vehicle charges under a hidden clock that seems unset. No
// profile limits it then (A3), and it takes several readings to show that the clock cannot be set.
func (s *Session) scheduleUnsetClockCheck(now time.Time) {
	c, dueAt := &s.clock, now.Add(correctionTimeout)
	if c.hasUnsetTimestamp(now) && !c.isStuck && s.isCharging() && dueAt.Before(c.readingDueAt) {
		c.readingDueAt = dueAt
	}
}

// hasUnsetTimestamp reports whether the clock is hidden, and the latest message was dated before the guard's start.
func (c *clockState) hasUnsetTimestamp(now time.Time) bool {
	return c.lacksClock && now.Add(-c.timestamps.candidate).Before(profile.GuardStart)
}

// followsUTC reports whether the limit in a reading is the one that the accepted profile has by UTC, and not
// the one that it has at the reading's time. Some models print their local time with a "Z".
func (s *Session) followsUTC(r *reading, schedule compositeSchedule) bool {
	shown := cmp.Or(schedule.amps, schedule.watts)
	if r.acceptedBefore == nil || shown == nil || schedule.start.Sub(r.sentAt).Abs() < zoneStep-metering.MaxSampleAge {
		return false
	}
	written := profile.Forms[s.setup.formIndex].NewProfile(r.acceptedBefore)
	matches := func(instant time.Time) bool {
		return profile.ConvertLimit(written.FindAmps(instant), s.grants.encoding) == int64(*shown)
	}
	return matches(r.sentAt) && !matches(schedule.start)
}

// showsClock is false for a model that returns the start of a profile, or any other constant.
// Each lease would otherwise be anchored earlier than the one before.
func (s *Session) showsClock(r *reading, start time.Time) bool {
	if accepted := r.acceptedBefore; accepted != nil {
		if backdating := time.Unix(accepted.Ocpp.Anchor, 0).Sub(start); backdating == profile.LeaseBackdating || backdating == profile.ZoneBackdating {
			return false
		}
	}
	c := &s.clock
	isConstant := start.After(profile.GuardStart) && start.Equal(c.schedule.start) && (c.lacksClock || r.sentAt.Sub(start) > maxReplyAge)
	return !start.IsZero() && !start.Equal(profile.GuardStart) && !isConstant
}

// correctClock asks for a Heartbeat, whose reply sets the clock. A clock that cannot be read may be wrong too.
func (s *Session) correctClock(now time.Time) {
	c := &s.clock
	c.isCorrecting = c.isCorrecting && c.offsetSeconds != 0
	// Only a reading under a lease can show that the profiles run by that clock. A hidden one has no such
	// reading, so it counts as soon as a vehicle charges.
	isUnderLease := c.acceptedBefore.GetLimitAmps() > c.acceptedBefore.GetFallbackAmps()
	affectsLimit := isUnderLease || c.lacksClock && s.isCharging()
	c.isStuck = c.isCorrecting && (c.isStuck || affectsLimit && c.readAt.Sub(c.correctedAt) >= correctionTimeout)
	interval := minCorrectionInterval
	switch {
	case !c.lacksClock || c.isCorrecting:
	case c.offsetSeconds != 0:
		interval = 0 // The hidden clock has just been found unset.
	default:
		// A hidden clock that has jumped ahead ends each lease at once, so every periodic reading sets it.
		interval = s.getReadingPeriod() / 2
	}
	if (c.offsetSeconds != 0 || c.lacksClock) && now.Sub(c.correctedAt) >= interval {
		c.correctedAt, c.isCorrecting = now, c.offsetSeconds != 0
		s.queueTrigger("Heartbeat")
	}
}

// getWarning names a hidden clock that the timestamps show to be wrong although each reading sets it, or returns "".
func (c *clockState) getWarning() string {
	t := &c.timestamps
	if !c.lacksClock || c.printsOtherTime || c.offsetSeconds != 0 || !t.isCandidateSteady || t.candidate.Abs() <= metering.MaxSampleAge {
		return ""
	}
	return fmt.Sprintf("does not show its clock in %s and has timestamps that are off by %+.0f s, so its limits and scheduled caps may apply at the wrong time",
		codec.ActionGetSchedule, -t.candidate.Seconds())
}

// compositeSchedule is the usable part of a reply to a reading.
type compositeSchedule struct {
	start       time.Time
	amps, watts *int32
}

// allowsCurrent is false for a limit of 0, and if the reply has no limit.
func (c compositeSchedule) allowsCurrent() bool {
	limit := cmp.Or(c.amps, c.watts)
	return limit != nil && *limit > 0
}

func parseCompositeSchedule(reply codec.Frame) (parsed compositeSchedule) {
	type period struct {
		Limit codec.Text `json:"limit"`
	}
	type schedule struct {
		Start   codec.Text                `json:"scheduleStart"`
		Unit    codec.Text                `json:"chargingRateUnit"`
		Periods codec.EachElement[period] `json:"chargingSchedulePeriod"`
	}
	limit := math.Inf(1)
	readPeriod := func(p *period) {
		switch value, isNumber := p.Limit.ParseNumber(); {
		case isNumber && value >= 0:
			limit = min(limit, value)
		case isNumber: // MicroOcpp shows -1 if no profile applies.
			limit = min(limit, math.MaxInt32)
		}
	}
	result := struct {
		Status      codec.Text `json:"status"`
		Start       codec.Text `json:"scheduleStart"`
		Schedule16  schedule   `json:"chargingSchedule"`
		Schedule201 schedule   `json:"schedule"`
	}{Schedule16: schedule{Periods: readPeriod}, Schedule201: schedule{Periods: readPeriod}}
	if reply.Type != codec.TypeResult || codec.DecodeLeniently(reply.Payload, &result) != nil || result.Status != "Accepted" {
		return parsed
	}
	// A time without a zone may be local.
	start, hasZone := cmp.Or(result.Start, result.Schedule201.Start).ParseTimestamp()
	if hasZone {
		parsed.start = start
	}
	// By an unset clock no profile has begun, so the limit says nothing of them.
	if !math.IsInf(limit, 1) && (start.IsZero() || !start.Before(profile.GuardStart)) {
		switch rounded := int32(min(limit, math.MaxInt32)); cmp.Or(result.Schedule16.Unit, result.Schedule201.Unit) {
		case "A":
			parsed.amps = &rounded
		case "W":
			parsed.watts = &rounded
		}
	}
	return parsed
}
