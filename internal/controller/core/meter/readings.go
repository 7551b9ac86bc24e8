package meter

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// expiryLead is the time before its end from which a reading is stale. Chargers then get
	// their worst-case shares by a grant, before a truncated lease drops one to its fallback.
	expiryLead = time.Second
	// TakeoverGrace is how long a new owner waits for a reading that it can date. The
	// predecessor's grants last that long, and a meter reports several times meanwhile.
	TakeoverGrace = 3 * time.Second
	// retention is how long the store keeps a circuit's last reading. It exceeds
	// every grant under that reading, and is how long a lower sequence is refused.
	retention = time.Minute
)

// Reading is a stored reading as one owner knows it.
type Reading struct {
	*wire.Reading
	// EndsAt is long past if both the controller and the store's leader started after the reading was saved.
	EndsAt unit.Instant
	// IsStale is set once the worst case applies instead.
	IsStale bool

	receivedAt unit.Instant
}

// ListAmps returns the current on each phase.
func (r *Reading) ListAmps() (phases []unit.Amps) {
	for _, amps := range r.Amps {
		phases = append(phases, unit.Amps(amps))
	}
	return phases
}

// getEnd lets the store's wall clock shorten a reading and never extend it. That
// covers a suspend of the owner, in which its own clock stops.
func (r *Reading) getEnd(clock *authority.Clock) unit.Instant {
	return min(r.EndsAt, r.getStoreEnd(clock))
}

func (r *Reading) getStoreEnd(clock *authority.Clock) unit.Instant {
	if !clock.IsKnown() {
		return unit.DistantFuture
	}
	return clock.GetEarliest(unit.StoreTime(r.UnixMicros).Add(wire.ReadingDuration))
}

// getStaleTime keeps a reading of unknown age in the targets for a moment, although it allows no grant.
func (r *Reading) getStaleTime(clock *authority.Clock) unit.Instant {
	staleAt := r.EndsAt.Add(-expiryLead)
	if r.EndsAt < unit.DistantPast/2 {
		staleAt = r.receivedAt.Add(TakeoverGrace)
	}
	return min(staleAt, r.getStoreEnd(clock).Add(-expiryLead))
}

// Readings has the latest reading of each metered circuit of a depot.
type Readings struct {
	list []Reading
	// expiredRevision is that of the latest reading that has outlived the retention.
	expiredRevision unit.Revision
}

// Add replaces the reading of the same circuit, unless it has that or a later one.
func (s *Readings) Add(now unit.Instant, reading Reading) (isNew bool) {
	previous := s.Find(reading.CircuitId)
	if unit.Revision(reading.Revision) <= s.expiredRevision || previous != nil && reading.Revision <= previous.Revision {
		return false
	}
	if reading.receivedAt = now; previous != nil {
		*previous = reading
	} else {
		s.list = append(s.list, reading)
	}
	return true
}

// Find returns the circuit's latest reading, or nil.
func (s *Readings) Find(circuitID string) *Reading {
	if index := slices.IndexFunc(s.list, func(r Reading) bool { return r.CircuitId == circuitID }); index >= 0 {
		return &s.list[index]
	}
	return nil
}

// IsEmpty reports whether no circuit has had a reading within the retention.
func (s *Readings) IsEmpty() bool {
	return len(s.list) == 0
}

// Clone returns an independent set.
func (s *Readings) Clone() Readings {
	return Readings{slices.Clone(s.list), s.expiredRevision}
}

// Advance marks the readings that have become stale, and returns the earliest of their
// ends, or unit.DistantFuture if there are none.
func (s *Readings) Advance(now unit.Instant, clock *authority.Clock) (staleEnd unit.Instant) {
	staleEnd = unit.DistantFuture
	for index := range s.list {
		r := &s.list[index]
		if !r.IsStale && now >= r.getStaleTime(clock) {
			r.IsStale, staleEnd = true, min(staleEnd, r.getEnd(clock))
		}
		if now.Sub(r.receivedAt) > retention {
			s.expiredRevision = max(s.expiredRevision, unit.Revision(r.Revision))
		}
	}
	s.list = slices.DeleteFunc(s.list, func(r Reading) bool { return r.IsStale && unit.Revision(r.Revision) <= s.expiredRevision })
	return staleEnd
}

// GetExpiredRevision returns the revision up to which the store may delete the depot's readings.
func (s *Readings) GetExpiredRevision() unit.Revision {
	return s.expiredRevision
}

// GetEnd returns when the first of the valid readings ends, or unit.DistantPast if there is none.
func (s *Readings) GetEnd(clock *authority.Clock) unit.Instant {
	end := unit.DistantFuture
	for index := range s.list {
		if r := &s.list[index]; !r.IsStale {
			end = min(end, r.getEnd(clock))
		}
	}
	if end == unit.DistantFuture {
		return unit.DistantPast
	}
	return end
}
