package simulation

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// scheduler is the true time, the event queue and the only source of randomness.
type scheduler struct {
	now    time.Duration
	random *rand.Rand
	// events is sorted with the next event last. It holds a few dozen.
	events     []event
	eventCount int
	trace      io.Writer
}

type event struct {
	at time.Duration
	// number orders the events of one instant as they were scheduled.
	number  int
	process *process
	run     func()
}

// process is one run of a program. Its events wait while it is paused, and are
// discarded once it has stopped.
type process struct {
	pausedUntil time.Duration
	isStopped   bool
}

// pause never shortens a pause, which would reorder the waiting events.
func (p *process) pause(until time.Duration) {
	p.pausedUntil = max(p.pausedUntil, until)
}

func (p *process) isRunning(now time.Duration) bool {
	return !p.isStopped && p.pausedUntil <= now
}

// schedule calls run at the given time. target is nil for the environment.
func (s *scheduler) schedule(at time.Duration, target *process, run func()) {
	s.eventCount++
	s.insertEvent(event{max(at, s.now), s.eventCount, target, run})
}

// schedulePeriodic calls run once in every period, starting at a random phase.
func (s *scheduler) schedulePeriodic(period time.Duration, target *process, run func()) {
	var repeat func()
	repeat = func() {
		s.schedule(s.now+period, target, repeat)
		run()
	}
	s.schedule(s.now+s.drawDuration(0, period), target, repeat)
}

func (s *scheduler) insertEvent(added event) {
	index := len(s.events)
	for ; index > 0; index-- {
		if other := &s.events[index-1]; other.at > added.at || other.at == added.at && other.number > added.number {
			break
		}
	}
	s.events = slices.Insert(s.events, index, added)
}

// runNextEvent reports whether there was an event up to deadline.
func (s *scheduler) runNextEvent(deadline time.Duration) bool {
	last := len(s.events) - 1
	if last < 0 || s.events[last].at > deadline {
		s.now = deadline
		return false
	}
	next := s.events[last]
	s.events, s.now = s.events[:last], next.at
	switch target := next.process; {
	case target != nil && target.isStopped:
	case target != nil && target.pausedUntil > s.now:
		next.at = target.pausedUntil
		s.insertEvent(next)
	default:
		next.run()
	}
	return true
}

// logf adds a line to the trace. Frequent callers test isTracing first, because
// passing the arguments allocates.
func (s *scheduler) logf(subject fmt.Stringer, format string, arguments ...any) {
	if s.isTracing() {
		fmt.Fprintf(s.trace, "%11.6f %-13s %s\n", s.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) isTracing() bool {
	return s.trace != nil
}

// label is the subject of a trace line that belongs to no node.
type label string

func (l label) String() string {
	return string(l)
}

func (s *scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *scheduler) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

// drawLogDuration makes each order of magnitude equally likely.
func (s *scheduler) drawLogDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), s.random.Float64()))
}

func drawOne[T any](s *scheduler, choices ...T) T {
	return choices[s.random.IntN(len(choices))]
}

const (
	million = 1_000_000
	// maxDriftPPM is the rate error that the protocol tolerates.
	maxDriftPPM = 10_000
)

// clock is a node's monotonic clock.
type clock struct {
	// The clock shows base up to the true time startAt, and runs from then on.
	startAt  time.Duration
	base     time.Duration
	driftPPM time.Duration
}

// newClock prefers the extreme rates, at which the margins are used up.
func (s *scheduler) newClock() clock {
	return clock{
		startAt:  s.now,
		base:     s.drawLogDuration(time.Millisecond, 100*time.Second),
		driftPPM: drawOne(s, -maxDriftPPM, maxDriftPPM, s.drawDuration(-maxDriftPPM, maxDriftPPM)),
	}
}

func (c *clock) getReading(now time.Duration) time.Duration {
	// The product of a day in nanoseconds and a rate in ppm would overflow.
	elapsed := max(now-c.startAt, 0)
	return c.base + elapsed + time.Duration(float64(elapsed)*float64(c.driftPPM)/million)
}

// getTime returns the true time at which the clock has reached reading.
func (c *clock) getTime(reading time.Duration) time.Duration {
	return c.startAt + time.Duration(float64(reading-c.base)*million/float64(million+c.driftPPM)) + 3
}

func (c *clock) freeze(now, until time.Duration) {
	c.base, c.startAt = c.getReading(now), max(until, c.startAt)
}
