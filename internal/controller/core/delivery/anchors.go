package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// anchor is the (boot, clock) of a Status and the time of its receipt. A lease runs
// from one. The zero value is no anchor, because boot ids start at 1.
type anchor struct {
	bootID uint64
	// clock is in the charger's microseconds.
	clock      int64
	receivedAt unit.Instant
}

func (a anchor) isBefore(other anchor) bool {
	if a.bootID != other.bootID {
		return a.bootID < other.bootID
	}
	return a.clock < other.clock
}

// getTimeSince returns the time from earlier to a by the charger's clock.
func (a anchor) getTimeSince(earlier anchor) time.Duration {
	return time.Duration(a.clock-earlier.clock) * time.Microsecond
}

// getDelayOver returns how much longer a took to arrive than other, if the two clocks run alike.
func (a anchor) getDelayOver(other anchor) time.Duration {
	return other.getTimeSince(a) - other.receivedAt.Sub(a.receivedAt)
}

// anchors sorts a charger's anchors by whether a lease may run from them. It may once
// a confirmation that was requested after the anchor's receipt has succeeded (S6).
type anchors struct {
	newest anchor
	// unconfirmed is the oldest one that awaits a confirmation. Without it, a steady
	// flow of Status messages would leave none ever confirmed.
	unconfirmed anchor
	confirmed   anchor
	// forSteps is the newest confirmed one that did not arrive late. A step that was
	// timed from a Status which was delayed by 15 s would be taken 15 s early.
	forSteps anchor
}

func (s *anchors) add(received anchor, confirmedAt unit.Instant) {
	s.confirm(confirmedAt)
	// A new owner may first get the last Status of a standby session, which can be of any
	// age. A grant from it would shorten the lease that the charger has.
	for _, earlier := range []*anchor{&s.confirmed, &s.unconfirmed} {
		if earlier.bootID == received.bootID && earlier.getDelayOver(received) > charger.LeaseDuration/2 {
			*earlier = anchor{}
		}
	}
	if s.unconfirmed == (anchor{}) || received.bootID != s.newest.bootID {
		s.unconfirmed = received
	}
	s.newest = received
}

// confirm returns the newest anchor that arrived before confirmedAt.
func (s *anchors) confirm(confirmedAt unit.Instant) anchor {
	switch {
	case s.unconfirmed == anchor{}:
	case s.newest.receivedAt < confirmedAt:
		s.setConfirmed(s.newest)
		s.unconfirmed = anchor{}
	case s.unconfirmed.receivedAt < confirmedAt:
		s.setConfirmed(s.unconfirmed)
		s.unconfirmed = s.newest
	}
	return s.confirmed
}

func (s *anchors) setConfirmed(a anchor) {
	// The older anchor costs a step up to 3% of the time between the two, for drift and its margins.
	maxDelay := stepLead + a.receivedAt.Sub(s.forSteps.receivedAt)/32
	if s.confirmed = a; a.bootID != s.forSteps.bootID || a.getDelayOver(s.forSteps) <= maxDelay {
		s.forSteps = a
	}
}

// getAge returns how old an anchor of the present boot is at least. The charger's clock
// tells first if the anchor was delayed on its way, or if the owner's clock has stalled.
func (s *anchors) getAge(now unit.Instant, a anchor) time.Duration {
	return max(now.Sub(a.receivedAt), s.newest.getTimeSince(a)+now.Sub(s.newest.receivedAt))
}
