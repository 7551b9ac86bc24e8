package metering

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
)

// The sum over the outlets is dated by its oldest sample, so an outlet that samples rarely or no more would
// hide the overdraw of the others. A sample therefore expires once later ones show an overdraw without it.

// expiryDelay lets the owner read the sum of all outlets first, which those later samples have just completed.
const expiryDelay = time.Second

// scheduleExpiries follows a sample of an outlet.
func (s *Station) scheduleExpiries(now time.Time) {
	if !s.source.HasAcceptedGrant() {
		return
	}
	// This is the owner's tolerance. A partial sum within it would refute a suspected overdraw.
	limitAmps := s.source.FindAcceptedAmps(now)
	toleratedAmps := float64(limitAmps + max(1, limitAmps/10))
	var overdrawnAt time.Time
	for _, o := range s.outlets[1:] {
		m := &o.meter
		amps := s.addConcurrentAmps(m, m.load.getAmps(s.source.GetEncoding()).amps)
		if slices.Max(amps[:]) >= toleratedAmps+0.5 && m.load.sampledAt.After(overdrawnAt) {
			overdrawnAt = m.load.sampledAt
		}
	}
	for _, o := range s.outlets[1:] {
		if m := &o.meter; m.expiresAt.IsZero() && !m.load.sampledAt.IsZero() && m.load.sampledAt.Before(overdrawnAt) {
			m.expiresAt = now.Add(expiryDelay)
		}
	}
}

// stepExpiries reports whether a sample has expired.
func (s *Station) stepExpiries(now time.Time, deadlines *timer.Timer) (hasChanged bool) {
	for _, o := range s.outlets[1:] {
		if m := &o.meter; !m.isExpired && deadlines.IsDue(now, m.expiresAt) {
			m.isExpired, hasChanged = true, true
		}
	}
	return hasChanged
}
