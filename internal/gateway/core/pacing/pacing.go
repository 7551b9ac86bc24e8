// Package pacing sets the rate at which a gateway starts handshakes, so that they take only what
// connected chargers leave of the processors.
//
// Its signal is the round trip of the controllers' pings. A ping waits wherever a grant and its
// answer would: for a processor at either end, and in the stream. As in LEDBAT (RFC 6817), the
// rate falls while the round trip exceeds its lowest value. It also falls during a backlog of
// the gateway itself, which pings overtake. See journal/reconnect-storm.md.
package pacing

import (
	"math"
	"time"
)

const (
	// MinRate is in handshakes a second, and takes about a tenth of a core. It connects 10,000
	// chargers within a minute while one controller is slow.
	MinRate = 200
	// SaturatedRate replaces it while the queue to every controller exceeds SaturatedQueueDelay, or frames wait for a whole Period.
	// The gateway or the whole cluster then lacks the CPU for the chargers that it has.
	SaturatedRate = 10
	// SaturatedQueueDelay is a tenth of the time that a cut may take.
	SaturatedQueueDelay = 100 * time.Millisecond
	// IdleRate is the rate at which a burst starts.
	IdleRate = 1000
	// Period is the time between two changes of the rate.
	Period = 100 * time.Millisecond
	// MaxQueueDelay is above the 20 ms for which the echo of a ping waits for a tick, and far below the time that a cut may take.
	MaxQueueDelay = 30 * time.Millisecond

	increaseFactor, decreaseFactor = 1.25, 0.6
	// baseWindow is the age at which a lowest round trip starts to be replaced, as after a change of the route.
	baseWindow = time.Minute
	noSample   = time.Duration(math.MaxInt64)
)

// Backlog is the work that has waited in the gateway since the previous tick. The values are ordered by severity.
type Backlog uint8

const (
	// NoBacklog means that the gateway has caught up at some time.
	NoBacklog Backlog = iota
	// InputBacklog leaves MinRate, because anyone who can send datagrams can cause one.
	InputBacklog
	// OutputBacklog means that frames to chargers have been waiting.
	OutputBacklog
)

// Pacer is not safe for concurrent use.
type Pacer struct {
	rate        float64
	periodStart time.Duration
	// startedCount counts the handshakes since periodStart.
	startedCount int
	// lowestBacklog and highestBacklog are those of the period.
	lowestBacklog, highestBacklog Backlog
	windowStart                   time.Duration
	links                         map[string]*link // by controller name
}

// link has the lowest round trips to one controller. Only a queue that lasts for a whole period counts, and jitter or a lost packet does not.
type link struct {
	inPeriod, inWindow, inPreviousWindow time.Duration
}

// New returns a Pacer at IdleRate and time 0.
func New() *Pacer {
	return &Pacer{rate: IdleRate, links: map[string]*link{}}
}

// ObserveRoundTrip takes RelayDownlink.round_trip_micros.
func (p *Pacer) ObserveRoundTrip(controllerName string, roundTrip time.Duration) {
	l := p.links[controllerName]
	if l == nil {
		l = &link{noSample, noSample, noSample}
		p.links[controllerName] = l
	}
	l.inPeriod, l.inWindow = min(l.inPeriod, roundTrip), min(l.inWindow, roundTrip)
}

// CountHandshake records the start of a handshake.
func (p *Pacer) CountHandshake() {
	p.startedCount++
}

// GetRate returns the handshakes that may start in a second.
func (p *Pacer) GetRate() float64 {
	return p.rate
}

// Tick advances the monotonic time to now, and changes the rate once in each Period.
func (p *Pacer) Tick(now time.Duration, backlog Backlog) {
	p.lowestBacklog, p.highestBacklog = min(p.lowestBacklog, backlog), max(p.highestBacklog, backlog)
	if now-p.periodStart < Period {
		return
	}
	usedRate := float64(p.startedCount) / (now - p.periodStart).Seconds()
	lastingBacklog, hadBacklog := p.lowestBacklog, p.highestBacklog != NoBacklog
	p.periodStart, p.startedCount, p.lowestBacklog, p.highestBacklog = now, 0, OutputBacklog, NoBacklog
	switch lowest, highest, exists := p.takeQueueDelays(); {
	case exists && lowest > SaturatedQueueDelay, lastingBacklog == OutputBacklog:
		p.rate = max(decreaseFactor*p.rate, SaturatedRate)
	case highest > MaxQueueDelay, lastingBacklog == InputBacklog:
		p.rate = min(max(decreaseFactor*p.rate, MinRate), increaseFactor*p.rate)
	case hadBacklog:
		p.rate = max(p.rate, min(increaseFactor*p.rate, MinRate))
	default:
		// A rate far above what is used would let the next burst through unchecked.
		p.rate = min(increaseFactor*p.rate, max(2*usedRate, IdleRate))
	}
	if now-p.windowStart >= baseWindow {
		p.windowStart = now
		for name, l := range p.links {
			if l.inPreviousWindow, l.inWindow = l.inWindow, noSample; l.inPreviousWindow == noSample {
				delete(p.links, name)
			}
		}
	}
}

// takeQueueDelays compares the links that have a sample in the period, and starts the next.
func (p *Pacer) takeQueueDelays() (lowest, highest time.Duration, exists bool) {
	lowest = noSample
	for _, l := range p.links {
		if l.inPeriod != noSample {
			delay := l.inPeriod - min(l.inWindow, l.inPreviousWindow)
			lowest, highest = min(lowest, delay), max(highest, delay)
		}
		l.inPeriod = noSample
	}
	return lowest, highest, lowest != noSample
}
