package meter

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// Hold is how long an owner counts a reading from its receipt. Its clock may be 1% fast,
	// and a charger's 1% slow.
	Hold = wire.ReadingDuration / 100 * 102
	// expiryLead is the time before its end from which a reading is stale. Reachable chargers
	// then get their new targets by a grant, and not only their earlier shares by a step.
	expiryLead = time.Second
	// renewalLead replaces it if another meter of the depot has gone on reporting. Grants must move to that
	// meter's reading before the chargers step, which they do early by their margins and their apply delay.
	renewalLead = 2500 * time.Millisecond
	// takeoverGrace is how long a new owner waits for a reading that it can date. The
	// predecessor's grants last that long, and a meter reports several times meanwhile.
	takeoverGrace = 3 * time.Second
	// retention is how long the store keeps a circuit's last reading, unless that is
	// above max_base_load_amps. It exceeds every lease under that reading.
	retention = time.Minute
)

// State only advances for one reading.
type State uint8

const (
	// Valid readings count everywhere.
	Valid State = iota
	// Stale readings no longer count in the targets, but limits may still rest on them.
	Stale
	// Outdated readings were stale before this epoch, while another meter went on reporting. Some of the
	// predecessor's grants may have moved to that meter's reading, so no cap may pass for enforced by these.
	Outdated
	// Ended readings count only where they are above max_base_load_amps.
	Ended
)

// Reading is a stored reading as one owner knows it.
type Reading struct {
	*wire.Reading
	// EndsAt is long past if both the controller and the store's leader started after the reading was saved.
	EndsAt unit.Instant
	State  State

	receivedAt unit.Instant
	// isInherited is set for a reading of the epoch's assignment.
	isInherited bool
	// isCopy is set if the store has the reading only under its circuit's former id.
	isCopy bool
	// replacedAmps has the highest values of the readings that this one has replaced since the latest Advance.
	replacedAmps [3]int32
}

func (r *Reading) getSaveTime(clock *storeclock.Clock) unit.StoreTime {
	return clock.ConvertDate(r.GetUnixMicros(), r.GetBackSumMicros())
}

func (r *Reading) hasKnownAge() bool {
	return r.EndsAt > unit.DistantPast/2
}

func (r *Reading) getStoreEnd(clock *storeclock.Clock) unit.Instant {
	if !clock.IsKnown() {
		return unit.DistantFuture
	}
	return clock.GetEarliest(r.getSaveTime(clock).Add(wire.ReadingDuration))
}

// getEnd lets the store's clock shorten a reading, and never extend it. That covers a
// suspend of the owner, in which its own clock stops.
func (r *Reading) getEnd(clock *storeclock.Clock) unit.Instant {
	return min(r.EndsAt, r.getStoreEnd(clock))
}

// Readings has the latest reading of each metered circuit of a depot.
type Readings struct {
	layout *layout.Layout
	// byCircuit is nil without any reading. Its last element is for the ids that the layout lacks.
	byCircuit []Reading
	// expiredRevision is that of the latest reading that has outlived the retention.
	expiredRevision uint64
	// latest is the reading with the highest revision, and latestEnd the highest EndsAt.
	latest    *wire.Reading
	latestEnd unit.Instant
	// hasRisen is set if a reading since the latest Advance is above its predecessor on any phase.
	hasRisen bool
	// awaitsClock is set from MarkInherited until the first Advance at which the store's clock is known.
	awaitsClock bool
	// renames has the circuits' ids by those that they had before the latest edit. It is never modified.
	renames map[string]string
}

// SetLayout follows the start of an epoch or an edit. renames is nil, or the result of FindRenames.
func (s *Readings) SetLayout(depot *layout.Layout, renames map[string]string) {
	previous := s.byCircuit
	s.layout, s.renames, s.byCircuit, s.latest, s.latestEnd = depot, renames, nil, nil, unit.DistantPast
	for _, r := range previous {
		if r.isCopy { // The store's changes of the original no longer reach it.
			r.State = max(r.State, Stale)
		}
		if r.Reading != nil {
			s.putWithCopy(r)
		}
	}
}

// Add replaces the reading of the same circuit, unless it has that or a later one.
func (s *Readings) Add(now unit.Instant, reading Reading) (isNew bool) {
	if reading.receivedAt = now; reading.IsStale {
		reading.State = Ended
	}
	return reading.Revision > s.expiredRevision && s.putWithCopy(reading)
}

func (s *Readings) put(reading Reading) (isNew bool) {
	circuit, exists := s.layout.FindCircuit(reading.CircuitId)
	if !exists {
		circuit, reading.State, reading.isCopy = len(s.layout.Circuits), max(reading.State, Stale), false
	}
	if s.byCircuit == nil {
		s.byCircuit = make([]Reading, len(s.layout.Circuits)+1)
	}
	replaced := &s.byCircuit[circuit]
	// What the store has under the id goes before a copy, whatever their revisions.
	isKept := reading.Revision <= replaced.GetRevision()
	if replaced.Reading != nil && replaced.isCopy != reading.isCopy {
		isKept = reading.isCopy
	}
	if isKept {
		return false
	}
	if replaced.Reading != nil {
		reading.replacedAmps = replaced.getPeakAmps()
		// A reset must not let the limits that rested on the replaced reading move to another meter's.
		if reading.IsStale && replaced.State != Ended {
			reading.State, reading.EndsAt = Outdated, replaced.EndsAt
		}
	}
	s.hasRisen = s.hasRisen || reading.getPeakAmps() != reading.replacedAmps
	*replaced, s.latestEnd = reading, max(s.latestEnd, reading.EndsAt)
	if reading.Revision > s.latest.GetRevision() {
		s.latest = reading.Reading
	}
	return true
}

func (r *Reading) getPeakAmps() [3]int32 {
	peakAmps := r.replacedAmps
	for phase, amps := range r.GetAmps() {
		peakAmps[phase] = max(peakAmps[phase], amps)
	}
	return peakAmps
}

// MarkInherited follows Add for the readings of an assignment. The store's clock is not known
// yet, so their ages count from the latest of them. fitsCaps says whether the caps hold beside all of them.
func (s *Readings) MarkInherited(now unit.Instant, fitsCaps bool) {
	s.awaitsClock = true
	for circuit := range s.byCircuit {
		r := &s.byCircuit[circuit]
		r.isInherited = true
		switch age := s.getLag(r); {
		case r.Reading == nil:
		case age > wire.ReadingDuration-renewalLead:
			// An excess that this reading cannot explain needs cuts, which must not wait for the chargers' steps.
			if r.State = max(r.State, Outdated); !fitsCaps || age > retention {
				r.State = Ended
			}
		case age <= renewalLead && r.EndsAt < now.Add(takeoverGrace):
			// A controller that has just returned from a partition dates even a fresh reading by its
			// last confirmation before that. Such a reading gets the grace of one of unknown age.
			r.EndsAt = unit.DistantPast
		}
	}
}

// markOutdated completes MarkInherited once the store's clock is known, and reports whether that has changed a state.
// If the other meter has stopped since too, a reading has been stale for longer than its lag shows.
func (s *Readings) markOutdated(clock *storeclock.Clock) (hasChanged bool) {
	s.awaitsClock = false
	for circuit := range s.byCircuit {
		r := &s.byCircuit[circuit]
		if r.Reading != nil && r.isInherited && r.State < Outdated && s.getLag(r) > 0 && clock.GetPassedTime() >= s.getStaleTime(r, clock) {
			r.State, hasChanged = Outdated, true
		}
	}
	return hasChanged
}

// Find returns the circuit's latest reading, or nil if it has none or an admin has reset it.
func (s *Readings) Find(circuit int) *Reading {
	if s.IsEmpty() || len(s.byCircuit[circuit].GetAmps()) == 0 {
		return nil
	}
	return &s.byCircuit[circuit]
}

// IsAboveMax reports whether the circuit's latest reading, or its observed maximum, is above max_base_load_amps on any phase.
func (s *Readings) IsAboveMax(circuit int) bool {
	r := s.Find(circuit)
	return r != nil && circuit < len(s.layout.Circuits) && unit.Amps(slices.Max(r.ListWorstAmps())) > s.layout.Circuits[circuit].MaxBaseLoadAmps
}

// IsEmpty reports whether the depot has no reading.
func (s *Readings) IsEmpty() bool {
	return s.byCircuit == nil
}

// Clone returns an independent set.
func (s *Readings) Clone() *Readings {
	clone := *s
	clone.byCircuit = slices.Clone(s.byCircuit)
	return &clone
}

// SumBaseLoad returns the base load if only the readings that have not reached a state may lower it.
func (s *Readings) SumBaseLoad(excluded State) layout.Counters {
	if s.IsEmpty() {
		return s.layout.MaxBaseLoad
	}
	return s.layout.SumBaseLoad(func(circuit int) ([]int32, bool) {
		r := &s.byCircuit[circuit]
		return r.getCountedAmps(r.Reading != nil && r.State < excluded)
	})
}

// getCountedAmps returns the results that layout.Layout.SumBaseLoad needs for the reading.
func (r *Reading) getCountedAmps(isValid bool) ([]int32, bool) {
	if isValid {
		return r.Amps, true
	}
	return r.ListWorstAmps(), false
}

// SumPeakBaseLoad returns the highest base load that the readings since the latest Advance have shown, or nil if none was a rise.
func (s *Readings) SumPeakBaseLoad() layout.Counters {
	if !s.hasRisen {
		return nil
	}
	var peakAmps [3]int32
	return s.layout.SumBaseLoad(func(circuit int) ([]int32, bool) {
		r := &s.byCircuit[circuit]
		peakAmps = r.getPeakAmps()
		return peakAmps[:], r.Reading != nil && r.State < Ended
	})
}

// Rise is the most that the base load may be from the end of a stale reading until the next Rise.
type Rise struct {
	From     unit.Instant
	BaseLoad layout.Counters
}

// listRises returns those of the first and the last stale reading. The first includes any between them.
func (s *Readings) listRises(clock *storeclock.Clock, firstEnd, lastEnd unit.Instant) []Rise {
	untilLast := s.layout.SumBaseLoad(func(circuit int) ([]int32, bool) {
		r := &s.byCircuit[circuit]
		return r.getCountedAmps(r.Reading != nil && (r.State == Valid || r.State == Stale && r.getEnd(clock) >= lastEnd))
	})
	return []Rise{{firstEnd, untilLast}, {lastEnd, s.SumBaseLoad(Stale)}}
}

// Progress is the result of Advance.
type Progress struct {
	// End is when the first of the valid readings ends, or unit.DistantPast without any.
	End unit.Instant
	// StaleEnd is when the first of the stale readings ends, or unit.DistantFuture. By StaleHoldEnd,
	// the ledger has released all that rests on any of them.
	StaleEnd, StaleHoldEnd unit.Instant
	// Rises is nil without a stale reading.
	Rises []Rise
	// NextStaleTime is when the first of the valid readings is stale by the store's clock, or 0 without any.
	NextStaleTime unit.StoreTime
	// LacksReading is set if a circuit with a base load has no valid reading.
	LacksReading bool
	// MayUseDiscardedReading is set while a predecessor's limits may rest on a reading that the store has reset or marked as stale.
	MayUseDiscardedReading bool
	// HasChanged is set if a reading has changed its state, and HasExpired if the store may delete one.
	HasChanged, HasExpired bool
	// NeedsConfirmation is set if a confirmation of the epoch would move End to a later reading.
	NeedsConfirmation bool
}

// Advance updates the states. fitsCaps reports whether the chargers are within the caps without the stale readings.
func (s *Readings) Advance(now unit.Instant, clock *storeclock.Clock, fitsCaps func() bool) Progress {
	p := Progress{End: unit.DistantFuture, StaleEnd: unit.DistantFuture, StaleHoldEnd: unit.DistantPast}
	unconfirmedEnd, storeEnd, lastStaleEnd := unit.DistantFuture, unit.DistantFuture, unit.DistantPast
	s.hasRisen, p.HasChanged = false, s.awaitsClock && clock.IsKnown() && s.markOutdated(clock)
	for circuit := range s.byCircuit {
		r := &s.byCircuit[circuit]
		if r.Reading == nil {
			continue
		}
		clear(r.replacedAmps[:])
		end := r.getEnd(clock)
		staleAt, staleTime, holdEnd := s.getStaleInstant(r, end, clock), s.getStaleTime(r, clock), r.receivedAt.Add(Hold)
		switch {
		case r.State == Valid && now >= staleAt:
			r.State, p.HasChanged = Stale, true
		case (r.State == Stale || r.State == Outdated) && (clock.GetConfirmedAt() >= holdEnd || fitsCaps()):
			r.State, p.HasChanged = Ended, true
		case r.State == Ended && now.Sub(r.receivedAt) > retention && !s.IsAboveMax(circuit):
			s.expiredRevision, r.Reading, p.HasExpired = max(s.expiredRevision, r.Revision), nil, true
			continue
		}
		switch r.State {
		case Valid:
			p.End, p.NextStaleTime = min(p.End, end), min(cmp.Or(p.NextStaleTime, staleTime), staleTime)
			continue
		case Stale, Outdated:
			p.StaleEnd, lastStaleEnd, p.StaleHoldEnd = min(p.StaleEnd, end), max(lastStaleEnd, end), max(p.StaleHoldEnd, holdEnd)
		case Ended:
		}
		// A successor that takes this reading for valid expects all metered limits to end with it.
		switch {
		case r.IsStale:
			p.MayUseDiscardedReading = p.MayUseDiscardedReading || r.isInherited && circuit < len(s.layout.Circuits) && clock.GetConfirmedAt() < holdEnd
		case r.hasKnownAge() && clock.GetConfirmedAt() < staleAt && staleAt <= now: // That successor may exist already.
			unconfirmedEnd = min(unconfirmedEnd, end)
		case clock.GetPassedTime() < staleTime: // This owner has overestimated the age, and the next one may not.
			storeEnd = min(storeEnd, r.getStoreEnd(clock))
		}
	}
	if p.StaleEnd != unit.DistantFuture {
		p.Rises = s.listRises(clock, p.StaleEnd, lastStaleEnd)
	}
	if p.LacksReading = s.lacksValidReading(); p.End == unit.DistantFuture {
		p.End = unit.DistantPast
	}
	p.End, p.NeedsConfirmation = min(p.End, unconfirmedEnd, storeEnd), unconfirmedEnd < p.End
	if p.HasExpired && !slices.ContainsFunc(s.byCircuit, func(r Reading) bool { return r.Reading != nil }) {
		s.byCircuit = nil
	}
	return p
}

// getLag returns how long before the depot's latest reading the store saved r. If an earlier release
// has set its clock back in between, r has the later timestamp, and is still the older of the two.
func (s *Readings) getLag(r *Reading) time.Duration {
	return unit.StoreTime(s.latest.GetUnixMicros() + s.latest.GetBackSumMicros()).Sub(unit.StoreTime(r.GetUnixMicros() + r.GetBackSumMicros())).Abs()
}

// getStaleTime returns the store's time from which every owner takes a reading for stale.
func (s *Readings) getStaleTime(r *Reading, clock *storeclock.Clock) unit.StoreTime {
	return r.getSaveTime(clock).Add(wire.ReadingDuration - getStaleLead(s.getLag(r)))
}

// getStaleInstant returns when this owner takes a reading that lasts until end for stale.
func (s *Readings) getStaleInstant(r *Reading, end unit.Instant, clock *storeclock.Clock) unit.Instant {
	staleAt := r.receivedAt.Add(takeoverGrace)
	if r.hasKnownAge() {
		staleAt = end.Add(-getStaleLead(s.latestEnd.Sub(r.EndsAt)))
	}
	if !clock.IsKnown() {
		return staleAt
	}
	return min(staleAt, clock.GetEarliest(s.getStaleTime(r, clock)))
}

// getStaleLead returns how long before its end a reading is stale, if the depot's newest one is later by lag.
func getStaleLead(lag time.Duration) time.Duration {
	if lag > renewalLead {
		return renewalLead
	}
	return expiryLead
}

func (s *Readings) lacksValidReading() bool {
	for circuit := range s.layout.Circuits {
		if r := &s.byCircuit[circuit]; s.layout.Circuits[circuit].MaxBaseLoadAmps > 0 && (r.Reading == nil || r.State != Valid) {
			return true
		}
	}
	return false
}

// AddExpiry lets a write delete the readings that have outlived the retention.
func (s *Readings) AddExpiry(write *wire.DepotWrite) {
	write.ExpiredReadingRevision = s.expiredRevision
	for _, r := range s.byCircuit {
		if r.Reading != nil && r.Revision <= s.expiredRevision {
			write.KeptReadingRevisions = append(write.KeptReadingRevisions, r.Revision)
		}
	}
	slices.Sort(write.KeptReadingRevisions)
}
