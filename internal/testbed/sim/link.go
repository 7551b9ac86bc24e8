package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// maxMessagesInFlight bounds a link's queue. Further messages are lost.
const maxMessagesInFlight = 1024

// NetworkProfile describes the links of all chargers. The zero value adds
// nothing. Messages keep their order.
type NetworkProfile struct {
	// MedianDelay and P99Delay define a log-normal one-way delay.
	MedianDelay time.Duration
	P99Delay    time.Duration
	// LossProbability applies to each direction.
	LossProbability float64
}

// GetNetworkProfile returns the profile "none", "cellular" or "lossy".
func GetNetworkProfile(name string) (NetworkProfile, error) {
	profile := NetworkProfile{MedianDelay: 35 * time.Millisecond, P99Delay: 120 * time.Millisecond}
	switch name {
	case "none":
		return NetworkProfile{}, nil
	case "cellular":
		return profile, nil
	case "lossy":
		profile.LossProbability = 0.01
		return profile, nil
	}
	return NetworkProfile{}, fmt.Errorf("network %q is not none, cellular or lossy", name)
}

// DrawDelay returns a one-way delay.
func (p NetworkProfile) DrawDelay(random *rand.Rand) time.Duration {
	if p.MedianDelay == 0 {
		return 0
	}
	const standardNormalP99 = 2.3263
	ratio := float64(p.P99Delay) / float64(p.MedianDelay)
	return time.Duration(float64(p.MedianDelay) * math.Pow(ratio, random.NormFloat64()/standardNormalP99))
}

// impairment is what the control API adds to the profile of one link.
type impairment struct {
	delay                time.Duration
	jitter               time.Duration
	lossProbability      float64
	duplicateProbability float64
}

// link is one direction of a charger's network path.
type link struct {
	profile    NetworkProfile
	impairment impairment
	// profileArrival is when the profile alone would deliver the latest message.
	profileArrival time.Time
	// inFlight is ordered by arrival.
	inFlight    []message
	freeBuffers [][]byte
}

// contentKind tells what a message holds. The first two equal the values of charger.Path.
type contentKind uint8

const (
	// The payload of a frame.
	contentConnection contentKind = iota
	contentStandby
	// The datagram that requests or accepts a standby session.
	contentRequest
)

type message struct {
	arrival time.Time
	kind    contentKind
	content []byte
}

// isImmediate reports whether a message would arrive once, at once and in order, so
// that the caller may deliver it without send and receive.
func (l *link) isImmediate() bool {
	return l.profile == NetworkProfile{} && l.impairment == impairment{} && len(l.inFlight) == 0
}

// send queues zero, one or two copies of content.
func (l *link) send(now time.Time, kind contentKind, content []byte, random *rand.Rand) {
	if drawEvent(random, l.impairment.lossProbability) || !l.applyProfile(now, random) {
		return
	}
	l.enqueue(l.drawImpairedArrival(random), kind, content)
	if drawEvent(random, l.impairment.duplicateProbability) {
		l.enqueue(l.drawImpairedArrival(random), kind, content)
	}
}

// sendUnimpaired is for the messages that keep a standby session alive. An impairment
// affects what a charger and its owner exchange, and ends no path.
func (l *link) sendUnimpaired(now time.Time, kind contentKind, content []byte, random *rand.Rand) {
	if l.applyProfile(now, random) {
		l.enqueue(l.profileArrival, kind, content)
	}
}

// applyProfile sets profileArrival for the next message, unless that is lost.
func (l *link) applyProfile(now time.Time, random *rand.Rand) (arrives bool) {
	if drawEvent(random, l.profile.LossProbability) {
		return false
	}
	if arrival := now.Add(l.profile.DrawDelay(random)); arrival.After(l.profileArrival) {
		l.profileArrival = arrival
	}
	return true
}

func (l *link) drawImpairedArrival(random *rand.Rand) time.Time {
	return l.profileArrival.Add(l.impairment.delay + drawDuration(random, 0, l.impairment.jitter))
}

func (l *link) enqueue(arrival time.Time, kind contentKind, content []byte) {
	if len(l.inFlight) == maxMessagesInFlight {
		return
	}
	var buffer []byte
	if last := len(l.freeBuffers) - 1; last >= 0 {
		buffer, l.freeBuffers = l.freeBuffers[last], l.freeBuffers[:last]
	}
	index := len(l.inFlight)
	for index > 0 && l.inFlight[index-1].arrival.After(arrival) {
		index--
	}
	l.inFlight = slices.Insert(l.inFlight, index, message{arrival, kind, append(buffer[:0], content...)})
}

// receive returns the first message that has arrived by now, or nil. The result
// is valid until the next send.
func (l *link) receive(now time.Time) (contentKind, []byte) {
	if len(l.inFlight) == 0 || l.inFlight[0].arrival.After(now) {
		return 0, nil
	}
	kind, content := l.inFlight[0].kind, l.inFlight[0].content
	l.inFlight = slices.Delete(l.inFlight, 0, 1)
	l.freeBuffers = append(l.freeBuffers, content)
	return kind, content
}

// discard loses the messages of one kind.
func (l *link) discard(kind contentKind) {
	l.inFlight = slices.DeleteFunc(l.inFlight, func(m message) bool { return m.kind == kind })
}

// limitDeadline returns the earlier of deadline and the next arrival.
func (l *link) limitDeadline(deadline time.Time) time.Time {
	if len(l.inFlight) > 0 && l.inFlight[0].arrival.Before(deadline) {
		return l.inFlight[0].arrival
	}
	return deadline
}

func drawEvent(random *rand.Rand, probability float64) bool {
	return probability > 0 && random.Float64() < probability
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}
