// Package clocksync makes the decisions about the store's clock, with no I/O. See docs/clock.md.
//
// The store's clock is the sum of two parts. The steady clock never steps: it is the leader's boot
// clock plus an offset that the followers copy and carry into their own terms. The sum of all
// corrections is part of the replicated state, so every step is a log entry. A Supervisor compares the result
// with the servers' wall clocks, and decides on slews and corrections.
package clocksync

import "time"

const (
	// MaxSlewPPM bounds the rate at which the steady clock moves against the leader's boot clock, in parts per million.
	MaxSlewPPM = 500
	// maxDriftPPM bounds the rate at which a leader's steady clock moves against another member's boot clock.
	maxDriftPPM = 2 * MaxSlewPPM
)

// Steady is one member's copy of the steady clock. Times are in microseconds, and boot times are
// readings of that member's boot clock. The zero value is unknown.
type Steady struct {
	// Origin identifies the start of the clock. Readings of two origins are unrelated.
	Origin uint64
	// Term is that of the latest leader whose clock this copies.
	Term uint64
	// offsetMicros is the reading less the boot time at baseBootMicros, from when slewPPM applies.
	offsetMicros, baseBootMicros, slewPPM int64
	// uncertaintyMicros is how far the copied clock may have been ahead at baseBootMicros.
	uncertaintyMicros int64
	// missedMicros is how far recent samples have raised the copy beyond that. After a gap,
	// samples that have waited in a queue would otherwise close it a little at a time.
	missedMicros int64
}

// Sample is a peer's reading of its Steady, which it took between two boot times of the receiver.
type Sample struct {
	Origin, Term                         uint64
	SteadyMicros                         int64
	EarliestBootMicros, LatestBootMicros int64
}

// NewSteady returns a clock that reads steadyMicros at bootMicros.
func NewSteady(origin, term uint64, bootMicros, steadyMicros int64) Steady {
	return Steady{Origin: origin, Term: term, offsetMicros: steadyMicros - bootMicros, baseBootMicros: bootMicros}
}

// IsKnown reports whether the clock has been started or copied.
func (s Steady) IsKnown() bool {
	return s.Origin != 0
}

// Read returns the clock at a boot time.
func (s Steady) Read(bootMicros int64) int64 {
	return bootMicros + s.offsetMicros + scalePPM(bootMicros-s.baseBootMicros, s.slewPPM)
}

// SetSlew changes the rate from bootMicros on. It clamps slewPPM to MaxSlewPPM in either direction.
func (s *Steady) SetSlew(bootMicros, slewPPM int64) {
	if slewPPM = min(max(slewPPM, -MaxSlewPPM), MaxSlewPPM); slewPPM != s.slewPPM {
		s.offsetMicros, s.baseBootMicros, s.slewPPM = s.Read(bootMicros)-bootMicros, bootMicros, slewPPM
	}
}

// Follow copies a peer's clock. The copy is the highest lower bound that the samples give, so a change of
// leader is no step forward, and a delayed sample sets nothing back.
func (s *Steady) Follow(sample Sample) {
	now := sample.LatestBootMicros
	minMicros, maxMicros := sample.SteadyMicros, sample.SteadyMicros+now-sample.EarliestBootMicros
	var missedMicros int64
	if sample.Origin == s.Origin {
		carriedMinMicros, carriedMaxMicros := s.getBounds(now)
		missedMicros = s.getMissedMicros(now) + max(minMicros-carriedMaxMicros, 0)
		minMicros, maxMicros = min(max(carriedMinMicros, minMicros), maxMicros), max(min(carriedMaxMicros, maxMicros), minMicros)
	}
	*s = NewSteady(sample.Origin, sample.Term, now, minMicros)
	s.uncertaintyMicros, s.missedMicros = maxMicros-minMicros, missedMicros
}

// getMissedMicros forgets a gap within ten times its length.
func (s Steady) getMissedMicros(bootMicros int64) int64 {
	return max(s.missedMicros-(bootMicros-s.baseBootMicros)/10, 0)
}

// getBounds allows for the drift since the latest sample.
func (s Steady) getBounds(bootMicros int64) (minMicros, maxMicros int64) {
	steadyMicros, driftMicros := s.Read(bootMicros), scalePPM(bootMicros-s.baseBootMicros, maxDriftPPM)
	return steadyMicros - driftMicros, steadyMicros + driftMicros + s.uncertaintyMicros
}

// Discard makes the clock unknown.
func (s *Steady) Discard() {
	*s = Steady{}
}

// MeasureLag returns how far this copy is certainly behind a peer's reading of the same origin, beyond what drift explains.
// A positive result means that this member's boot clock has not counted some time.
func (s Steady) MeasureLag(bootMicros int64, origin uint64, steadyMicros int64) time.Duration {
	if !s.IsKnown() || origin != s.Origin {
		return 0
	}
	_, maxMicros := s.getBounds(bootMicros)
	return time.Duration(steadyMicros-maxMicros+s.getMissedMicros(bootMicros)) * time.Microsecond
}

func scalePPM(micros, ppm int64) int64 {
	return micros * ppm / 1_000_000
}
