// Package ledger accounts for every ampere that a depot's chargers may draw, now
// or later, under what has been sent to them.
//
// A charger's exposure is the highest of its reservations. A grant is reserved
// before it is sent, released when a later one is acknowledged, and shrinks to
// its fallback when it expires. A disconnect releases nothing (S4).
package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

// Reservation is a limit that a charger may have in force.
type Reservation struct {
	// Sequence is 0 for a reservation that comes from a ceiling or a report.
	Sequence     uint64
	LimitAmps    int32
	FallbackAmps int32
	// ExpiresAt, on the owner's clock, is no earlier than the end of the lease.
	ExpiresAt time.Duration
}

// Ledger holds the reservations and their sums. Chargers are layout indexes.
type Ledger struct {
	// Sums is the exposure on each circuit and phase. Callers only read it.
	Sums layout.Counters

	layout   *layout.Layout
	accounts []account
	// nextExpiry is at most the ExpiresAt of each reservation that has not shrunk.
	nextExpiry time.Duration
}

type account struct {
	exposureAmps int32
	fallbackAmps int32
	reservations []Reservation // In sequence order.
}

// New returns a ledger without reservations.
func New(depot *layout.Layout) *Ledger {
	return &Ledger{Sums: depot.NewCounters(), layout: depot, accounts: make([]account, len(depot.Chargers))}
}

// GetExposure returns the highest current that the charger may draw.
func (l *Ledger) GetExposure(charger int) int32 {
	return l.accounts[charger].exposureAmps
}

// GetFallbackExposure returns the charger's exposure after all its leases end.
func (l *Ledger) GetFallbackExposure(charger int) int32 {
	return l.accounts[charger].fallbackAmps
}

// GetCircuitExposure returns the exposure on the circuit's most loaded phase.
func (l *Ledger) GetCircuitExposure(circuit int) int32 {
	return slices.Max(l.layout.GetPhases(l.Sums, circuit))
}

// GetLastExpiry returns when the charger's exposure is its fallback exposure at
// the latest, or 0 if it is already.
func (l *Ledger) GetLastExpiry(charger int) time.Duration {
	account := &l.accounts[charger]
	var last time.Duration
	for _, reservation := range account.reservations {
		if reservation.LimitAmps > account.fallbackAmps {
			last = max(last, reservation.ExpiresAt)
		}
	}
	return last
}

// Reserve adds a grant whose sequence exceeds all earlier ones. It drops the
// reservations that the grant covers, which bounds the list for a charger that
// acknowledges nothing.
func (l *Ledger) Reserve(charger int, grant Reservation) {
	account := &l.accounts[charger]
	account.reservations = slices.DeleteFunc(account.reservations, func(r Reservation) bool {
		return r.LimitAmps <= grant.LimitAmps && r.FallbackAmps <= grant.FallbackAmps && r.ExpiresAt <= grant.ExpiresAt
	})
	account.reservations = append(account.reservations, grant)
	l.nextExpiry = min(l.nextExpiry, grant.ExpiresAt)
	l.updateExposure(charger)
}

// Reset makes reservation the charger's only one. The caller must know that the
// charger will accept no earlier grant.
func (l *Ledger) Reset(charger int, reservation Reservation) {
	l.accounts[charger].reservations = l.accounts[charger].reservations[:0]
	l.Reserve(charger, reservation)
}

// Acknowledge releases the reservations below sequence.
func (l *Ledger) Acknowledge(charger int, sequence uint64) {
	account := &l.accounts[charger]
	account.reservations = slices.DeleteFunc(account.reservations, func(r Reservation) bool { return r.Sequence < sequence })
	l.updateExposure(charger)
}

// RecordLimit shrinks the reservation with this sequence to its fallback if the
// charger reports that as its limit, which means that the lease has ended there.
func (l *Ledger) RecordLimit(charger int, sequence uint64, limitAmps int32) {
	reservations := l.accounts[charger].reservations
	for index := range reservations {
		if r := &reservations[index]; r.Sequence == sequence && limitAmps <= r.FallbackAmps && r.LimitAmps > r.FallbackAmps {
			r.LimitAmps = r.FallbackAmps
			l.updateExposure(charger)
		}
	}
}

// Expire shrinks the reservations that had expired at confirmedAt to their
// fallbacks, and returns the chargers whose exposure that lowered.
func (l *Ledger) Expire(confirmedAt time.Duration) (lowered []int) {
	if confirmedAt < l.nextExpiry {
		return nil
	}
	l.nextExpiry = math.MaxInt64
	for charger := range l.accounts {
		account := &l.accounts[charger]
		for index := range account.reservations {
			if reservation := &account.reservations[index]; reservation.ExpiresAt <= confirmedAt {
				reservation.LimitAmps = reservation.FallbackAmps
			} else {
				l.nextExpiry = min(l.nextExpiry, reservation.ExpiresAt)
			}
		}
		previousAmps := account.exposureAmps
		if l.updateExposure(charger); account.exposureAmps < previousAmps {
			lowered = append(lowered, charger)
		}
	}
	return lowered
}

func (l *Ledger) updateExposure(charger int) {
	account := &l.accounts[charger]
	var limitAmps, fallbackAmps int32
	for _, reservation := range account.reservations {
		limitAmps, fallbackAmps = max(limitAmps, reservation.LimitAmps), max(fallbackAmps, reservation.FallbackAmps)
	}
	exposureAmps := max(limitAmps, fallbackAmps)
	if exposureAmps != account.exposureAmps {
		l.Sums.Add(&l.layout.Chargers[charger], exposureAmps-account.exposureAmps)
	}
	account.exposureAmps, account.fallbackAmps = exposureAmps, fallbackAmps
}
