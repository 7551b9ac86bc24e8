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

// anchors sorts a charger's anchors by whether a lease may run from them. It may once
// a confirmation that was requested after the anchor's receipt has succeeded (S6).
type anchors struct {
	newest anchor
	// unconfirmed is the oldest one that awaits a confirmation. Without it, a steady
	// flow of Status messages would leave none ever confirmed.
	unconfirmed anchor
	confirmed   anchor
}

func (s *anchors) add(received anchor, confirmedAt unit.Instant) {
	s.confirm(confirmedAt)
	// A new owner may first get the last Status of a standby session, which can be of any
	// age. A grant from it would shorten the lease that the charger has.
	for _, earlier := range []*anchor{&s.confirmed, &s.unconfirmed} {
		if earlier.bootID == received.bootID && received.getTimeSince(*earlier)-received.receivedAt.Sub(earlier.receivedAt) > charger.LeaseDuration/2 {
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
		s.confirmed, s.unconfirmed = s.newest, anchor{}
	case s.unconfirmed.receivedAt < confirmedAt:
		s.confirmed, s.unconfirmed = s.unconfirmed, s.newest
	}
	return s.confirmed
}

// getAge returns how old an anchor of the present boot is at least. The charger's clock
// tells first if the anchor was delayed on its way, or if the owner's clock has stalled.
func (s *anchors) getAge(now unit.Instant, a anchor) time.Duration {
	return max(now.Sub(a.receivedAt), s.newest.getTimeSince(a)+now.Sub(s.newest.receivedAt))
}
