package simulation

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// capSchedule is the phase of a scheduled cap, by the store's clock.
type capSchedule struct {
	// isSecured refers to the next start.
	isActive, isSecured bool
	// nextChangeMicros is 0 until the phase is known, and rules.Never after the rule's end.
	phaseStartMicros, nextChangeMicros int64
}

func hasSchedule(rule *wire.Rule) bool {
	return rule != nil && (rule.StartUnixMicros != nil || rule.Daily != nil)
}

func (c *capacity) isScheduled() bool {
	return hasSchedule(c.rule)
}

func isActiveAt(rule *wire.Rule, unixMicros int64) bool {
	return !hasSchedule(rule) || rule.GetSchedule().IsActive(unixMicros, 0)
}

func findNextChange(rule *wire.Rule, unixMicros int64) int64 {
	if !hasSchedule(rule) {
		return rules.Never
	}
	return rule.GetSchedule().FindNextBoundary(unixMicros, 0)
}

// scheduleRule saves a cap that starts within a lease, a little after one, or hours from now.
func (w *world) scheduleRule() {
	w.saveRule(w.drawScheduledCap(drawOne(w.scheduler,
		w.drawDuration(0, 10*time.Second), w.drawDuration(0, 40*time.Second), w.drawDuration(30*time.Second, 90*time.Second),
		w.drawLogDuration(time.Minute, 30*time.Hour))))
}

// drawScheduledCap returns a cap that starts after delay, or a daily one from the next full minute after that.
func (w *world) drawScheduledCap(delay time.Duration) *wire.Rule {
	rule := w.drawRule()
	for rule.MaxAmps == nil {
		rule = w.drawRule()
	}
	rule.Id = drawOne(w.scheduler, "first-", "second-") + rule.Id
	start := time.UnixMicro(w.store.readWallClock()).UTC().Add(delay)
	switch w.random.IntN(4) {
	case 0:
		start = start.Truncate(time.Minute).Add(time.Minute)
		end := start.Add(drawOne(w.scheduler, time.Minute, 8*time.Hour))
		rule.Daily = &wire.DailyWindow{Start: start.Format("15:04"), End: end.Format("15:04")}
	case 1:
		rule.StartUnixMicros, rule.EndUnixMicros = new(start.UnixMicro()), new(start.Add(w.drawLogDuration(time.Second, time.Minute)).UnixMicro())
	default:
		rule.StartUnixMicros = new(start.UnixMicro())
	}
	return rule
}

// scheduleNextBoundary makes the oracle follow the next start or end of a rule at once,
// and the store after a commit.
func (w *world) scheduleNextBoundary() {
	nextMicros := rules.Never
	for _, rule := range w.site.rules {
		nextMicros = min(nextMicros, findNextChange(rule, w.store.readWallClock()))
	}
	if nextMicros == rules.Never {
		w.boundaryAt = 0
		return
	}
	at := w.store.getTime(nextMicros) + time.Microsecond
	if at == w.boundaryAt {
		return
	}
	w.boundaryAt = at
	w.schedule(at, nil, func() {
		if w.boundaryAt == at {
			w.oracle.followSchedules()
			w.sendOrdered(&w.store.log, w.store.commitDueSchedules)
			w.scheduleNextBoundary()
		}
	})
}

// setStoreClock steps the clock by which rules start, as a leader with another clock does.
func (w *world) setStoreClock(time.Duration) {
	// A jump ends the checks of scheduled caps, so most schedules with this action go without.
	if w.options.Seed%4 == 0 {
		w.store.setClockError(drawOne[time.Duration](w.scheduler, -1, 1) * w.drawLogDuration(100*time.Millisecond, 30*time.Hour))
	}
}

func (s *store) setClockError(clockError time.Duration) {
	s.logf(s, "has a clock error of %v", clockError)
	s.clockJumps = append(s.clockJumps, clockJump{s.now, (clockError - s.clockError).Abs()})
	s.clockError, s.hasClockJumped = clockError, true
	s.oracle.forgetSchedules()
	s.scheduleNextBoundary()
	s.sendOrdered(&s.log, func() { s.commit(&wire.Entry{}) })
}

// followSchedules moves each scheduled cap to its present phase.
func (o *oracle) followSchedules() {
	nowMicros := o.store.readWallClock()
	for _, c := range o.caps {
		if !c.isScheduled() || nowMicros < c.nextChangeMicros {
			continue
		}
		isActive := isActiveAt(c.rule, nowMicros)
		if c.enforcedAmps = math.MaxInt32; isActive && c.isSecured {
			c.enforcedAmps = c.savedAmps
			o.statistics.SecuredCapCount++
		}
		o.logf(label("oracle"), "%s is active: %t, secured: %t, at %d", c.name, isActive, c.isSecured, nowMicros)
		c.capSchedule = capSchedule{isActive: isActive, phaseStartMicros: nowMicros, nextChangeMicros: findNextChange(c.rule, nowMicros)}
	}
}

// forgetSchedules drops all reports on scheduled caps.
func (o *oracle) forgetSchedules() {
	o.forgetTotals()
	for _, c := range o.caps {
		c.capSchedule = capSchedule{}
	}
	o.followSchedules()
}
