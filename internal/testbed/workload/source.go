package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// never is the offset of a source that has no more events.
const never = time.Duration(math.MaxInt64)

// A source produces events in order. An event is generated only when it is the
// earliest of all sources, so it may depend on the state that others change.
type source interface {
	getNextOffset() time.Duration
	// generateEvent returns the next event, without its offset, and advances.
	generateEvent() Event
}

// mergeSources yields the events of all sources with offsets below end.
func mergeSources(sources []source, end time.Duration, yield func(Event, error) bool) {
	for {
		earliest := sources[0]
		for _, candidate := range sources[1:] {
			if candidate.getNextOffset() < earliest.getNextOffset() {
				earliest = candidate
			}
		}
		offset := earliest.getNextOffset()
		if offset >= end {
			return
		}
		event := earliest.generateEvent()
		event.OffsetMicros = offset.Microseconds()
		if !yield(event, nil) {
			return
		}
	}
}

// poissonProcess yields offsets with exponentially distributed gaps.
type poissonProcess struct {
	random          *rand.Rand
	eventsPerSecond float64
	nextOffset      time.Duration
}

func newPoissonProcess(config Config, stream uint64, eventsPerSecond float64) poissonProcess {
	process := poissonProcess{random: config.newRandom(stream), eventsPerSecond: eventsPerSecond, nextOffset: -config.WarmUp}
	process.advance()
	return process
}

func (p *poissonProcess) getNextOffset() time.Duration { return p.nextOffset }

func (p *poissonProcess) advance() {
	const maxGapSeconds = 1e8 // Keeps a very low rate from overflowing a Duration.
	p.nextOffset += time.Duration(min(p.random.ExpFloat64()/p.eventsPerSecond, maxGapSeconds) * float64(time.Second))
}

// eventQueue is a source of events that are known in advance, in order.
type eventQueue []Event

func (p *eventQueue) scheduleDelete(offset time.Duration, put Event) {
	*p = append(*p, Event{
		OffsetMicros: offset.Microseconds(),
		Depot:        put.Depot,
		Delete:       &RuleDelete{ID: put.Put.ID, Tier: put.Put.Tier},
	})
}

func (p *eventQueue) getNextOffset() time.Duration {
	if len(*p) == 0 {
		return never
	}
	return (*p)[0].GetOffset()
}

func (p *eventQueue) generateEvent() Event {
	event := (*p)[0]
	*p = (*p)[1:]
	return event
}

// faultSource yields faults in rotation at a fixed interval, or once if the
// interval is 0.
type faultSource struct {
	faults     []Fault
	interval   time.Duration
	nextOffset time.Duration
	faultCount int
}

func newStormSource(config Config) *faultSource {
	return &faultSource{faults: []Fault{FaultStorm}, nextOffset: config.Duration / 3}
}

func newFailoverSource() *faultSource {
	return &faultSource{faults: failoverFaults, interval: 10 * time.Second, nextOffset: 2 * time.Second}
}

func (s *faultSource) getNextOffset() time.Duration { return s.nextOffset }

func (s *faultSource) generateEvent() Event {
	fault := s.faults[s.faultCount%len(s.faults)]
	s.faultCount++
	s.nextOffset += s.interval
	if s.interval == 0 {
		s.nextOffset = never
	}
	return Event{Fault: fault}
}
