package state

import "time"

// Up to Version4, each leader dated entries by its wall clock, and the state inferred steps from those dates.
const (
	// maxVersion4ClockHold is how far a leader's clock could be behind the state's without setting it back.
	maxVersion4ClockHold = time.Minute
	// maxVersion4ClockLead is how far it could be behind without ending the readings.
	maxVersion4ClockLead = time.Second
)

// isVersion4StepBack reports whether an entry of an earlier version sets the clock back by its date alone.
func (s *State) isVersion4StepBack(unixMicros int64) bool {
	return !s.IsVersionAtLeast(Version5) && s.rules.Clock.UnixMicros-unixMicros > maxVersion4ClockHold.Microseconds()
}

// endsVersion4Readings reports whether an entry that is dated lagMicros before the state's clock ends the readings.
func (s *State) endsVersion4Readings(lagMicros int64) bool {
	return s.fleet.ClusterVersion == Version4 && lagMicros > maxVersion4ClockLead.Microseconds()
}
