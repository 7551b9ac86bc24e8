// Package ledger accounts for every ampere that a depot's chargers may draw, now
// or later, under what has been sent to them.
//
// A charger's exposure is the highest of its reservations. A grant is reserved
// before it is sent, released when a later one is in force, and shrinks at its
// steps and when it expires. A disconnect releases nothing (S4).
package ledger

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Ledger holds the reservations and their sums. Chargers are layout indexes.
type Ledger struct {
	// Sums is the exposure on each circuit and phase. Callers only read it.
	Sums layout.Counters
	// WorstCaseSums is the same after all readings end. It is nil in a depot without max_base_load_amps.
	WorstCaseSums layout.Counters

	layout   *layout.Layout
	accounts []account
	// nextExpiry is no later than the next instant at which a reservation shrinks.
	nextExpiry unit.Instant
}

type account struct {
	exposureAmps  unit.Amps
	fallbackAmps  unit.Amps
	worstCaseAmps unit.Amps
	// floorAmps is what the charger may draw whatever it is granted.
	floorAmps unit.Amps
	entries   []entry // In the order of their reservation.
}

type entry struct {
	Reservation
	// settledAt is set once a later limit is in force at the charger. Until then
	// the vehicle may still be following this one.
	settledAt unit.Instant
}

func (e *entry) isSuperseded() bool {
	return e.settledAt != unit.DistantFuture
}

// New returns a ledger without reservations.
func New(depot *layout.Layout) *Ledger {
	l := &Ledger{Sums: depot.NewCounters(), layout: depot, accounts: make([]account, len(depot.Chargers))}
	if depot.HasBaseLoad() {
		l.WorstCaseSums = depot.NewCounters()
	}
	return l
}

// CopyAccount gives a charger the reservations that it has in the ledger of an earlier layout.
func (l *Ledger) CopyAccount(charger int, source *Ledger, sourceCharger int) {
	l.accounts[charger].entries = source.accounts[sourceCharger].entries
	l.nextExpiry = unit.DistantPast
	l.updateExposure(charger)
}

// SetFloor makes amps the charger's least exposure, with or without a lease.
func (l *Ledger) SetFloor(charger int, amps unit.Amps) {
	l.accounts[charger].floorAmps = amps
	l.updateExposure(charger)
}

// GetExposure returns the highest current that the charger may draw.
func (l *Ledger) GetExposure(charger int) unit.Amps {
	return l.accounts[charger].exposureAmps
}

// GetFallbackExposure returns the charger's exposure after all its leases end.
func (l *Ledger) GetFallbackExposure(charger int) unit.Amps {
	return l.accounts[charger].fallbackAmps
}

// GetStandingFallback returns the highest fallback that the charger may have in force.
// It is below the fallback exposure while a vehicle settles.
func (l *Ledger) GetStandingFallback(charger int) (amps unit.Amps) {
	for index := range l.accounts[charger].entries {
		if e := &l.accounts[charger].entries[index]; !e.isSuperseded() {
			amps = max(amps, e.FallbackAmps)
		}
	}
	return amps
}

// GetStandingLimit returns the highest limit that the charger may have in force at
// storeTime. It is below the exposure while a vehicle settles, and between a step and its release.
func (l *Ledger) GetStandingLimit(charger int, storeTime unit.StoreTime) (amps unit.Amps) {
	for index := range l.accounts[charger].entries {
		if e := &l.accounts[charger].entries[index]; !e.isSuperseded() {
			amps = max(amps, e.GetExposureAt(storeTime, unit.DistantPast))
		}
	}
	return amps
}

// GetExposureAt returns the charger's exposure from startsAt on, if it gets no
// further grant. earliest is a lower bound of that time on the owner's clock.
func (l *Ledger) GetExposureAt(charger int, startsAt unit.StoreTime, earliest unit.Instant) (amps unit.Amps) {
	amps = l.accounts[charger].floorAmps
	for index := range l.accounts[charger].entries {
		// A settling entry counts until it is released. Its time was read after the confirmation
		// from which earliest is derived, and the owner's clock may have stalled in between.
		amps = max(amps, l.accounts[charger].entries[index].GetExposureAt(startsAt, earliest))
	}
	return amps
}

// GetExposureAfterSteps returns the charger's exposure less the steps that have passed at
// storeTime, when the jumps of the store's clock add up to jumpSum.
func (l *Ledger) GetExposureAfterSteps(charger int, storeTime unit.StoreTime, jumpSum time.Duration) (amps unit.Amps) {
	amps = l.accounts[charger].floorAmps
	for index := range l.accounts[charger].entries {
		e := &l.accounts[charger].entries[index]
		amps = max(amps, e.GetExposureAt(storeTime.Add(e.JumpSum-jumpSum), unit.DistantPast))
	}
	return amps
}

// GetStepDelay returns the sum of the jumps since the charger's oldest reservation.
func (l *Ledger) GetStepDelay(charger int, jumpSum time.Duration) (delay time.Duration) {
	for index := range l.accounts[charger].entries {
		delay = max(delay, jumpSum-l.accounts[charger].entries[index].JumpSum)
	}
	return delay
}

// GetHoldEnd returns when the charger's exposure is at most amps at the latest, or
// unit.DistantPast if it is already. amps is at least its fallback exposure.
func (l *Ledger) GetHoldEnd(charger int, amps unit.Amps) unit.Instant {
	last := unit.DistantPast
	for _, e := range l.accounts[charger].entries {
		if e.LimitAmps > amps {
			last = max(last, min(e.HeldUntil, e.settledAt))
		}
	}
	return last
}

// GetLatestSteps returns the steps of the charger's latest reservation.
func (l *Ledger) GetLatestSteps(charger int) []HeldStep {
	entries := l.accounts[charger].entries
	return entries[len(entries)-1].Steps
}

// Reserve adds the charger's latest reservation. It drops those that it covers,
// which bounds the list for a charger that acknowledges nothing.
func (l *Ledger) Reserve(charger int, added Reservation) {
	account := &l.accounts[charger]
	account.entries = slices.DeleteFunc(account.entries, func(e entry) bool { return added.covers(&e.Reservation) })
	account.entries = append(account.entries, entry{added, unit.DistantFuture})
	l.nextExpiry = min(l.nextExpiry, added.getNextExpiry())
	l.updateExposure(charger)
}

// Supersede records that the charger will never again apply a reservation below
// sequence. They are released at settledAt, or at once for unit.DistantPast.
func (l *Ledger) Supersede(charger int, sequence unit.Sequence, settledAt unit.Instant) {
	account := &l.accounts[charger]
	for index := range account.entries {
		if e := &account.entries[index]; e.Sequence < sequence {
			e.settledAt = min(e.settledAt, settledAt)
		}
	}
	if settledAt == unit.DistantPast {
		account.releaseSettled(settledAt)
		l.updateExposure(charger)
	} else {
		l.nextExpiry = min(l.nextExpiry, settledAt)
	}
}

func (a *account) releaseSettled(now unit.Instant) {
	a.entries = slices.DeleteFunc(a.entries, func(e entry) bool { return e.settledAt <= now })
}

// RecordLimit shrinks the reservation with this sequence to its fallback if the
// charger reports that as its limit, which means that the lease has ended there.
// settledAt is as for Supersede.
func (l *Ledger) RecordLimit(charger int, sequence unit.Sequence, limitAmps unit.Amps, settledAt unit.Instant) {
	account := &l.accounts[charger]
	index := slices.IndexFunc(account.entries, func(e entry) bool { return e.Sequence == sequence && !e.isSuperseded() })
	if index < 0 {
		return
	}
	e := &account.entries[index]
	if limitAmps > e.FallbackAmps || e.LimitAmps <= e.FallbackAmps {
		return
	}
	settling := entry{e.Reservation, settledAt}
	e.LimitAmps = e.FallbackAmps
	if settledAt != unit.DistantPast {
		account.entries = slices.Insert(account.entries, index, settling)
		l.nextExpiry = min(l.nextExpiry, settledAt)
	}
	l.updateExposure(charger)
}

// GetNextExpiry returns an instant before which Expire does nothing.
func (l *Ledger) GetNextExpiry() unit.Instant {
	return l.nextExpiry
}

// Expire shrinks or releases the reservations whose time had come at confirmedAt.
// It returns the chargers whose exposure that lowered, and how many of them lost a lease.
func (l *Ledger) Expire(confirmedAt unit.Instant) (lowered []int, expiryCount int) {
	if confirmedAt < l.nextExpiry {
		return nil, 0
	}
	l.nextExpiry = unit.DistantFuture
	for charger := range l.accounts {
		account := &l.accounts[charger]
		account.releaseSettled(confirmedAt)
		hasLostLease := false
		for index := range account.entries {
			e := &account.entries[index]
			hasLostLease = e.advance(confirmedAt) || hasLostLease
			l.nextExpiry = min(l.nextExpiry, e.getNextExpiry(), e.settledAt)
		}
		previousAmps, previousFallbackAmps := account.exposureAmps, account.fallbackAmps
		l.updateExposure(charger)
		if account.exposureAmps < previousAmps || account.fallbackAmps < previousFallbackAmps {
			lowered = append(lowered, charger)
			if hasLostLease {
				expiryCount++
			}
		}
	}
	return lowered, expiryCount
}

func (l *Ledger) updateExposure(charger int) {
	account := &l.accounts[charger]
	limitAmps, fallbackAmps := account.floorAmps, account.floorAmps
	for index := range account.entries {
		e := &account.entries[index]
		limitAmps, fallbackAmps = max(limitAmps, e.LimitAmps), max(fallbackAmps, e.FallbackAmps)
	}
	exposureAmps := max(limitAmps, fallbackAmps)
	if exposureAmps != account.exposureAmps {
		l.Sums.Add(&l.layout.Chargers[charger], exposureAmps-account.exposureAmps)
	}
	account.exposureAmps, account.fallbackAmps = exposureAmps, fallbackAmps
	if l.WorstCaseSums != nil {
		l.updateWorstCase(charger)
	}
}
