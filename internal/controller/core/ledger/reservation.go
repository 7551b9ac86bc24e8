package ledger

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Step says that a charger draws at most Amps from StartsAt on.
type Step struct {
	StartsAt unit.StoreTime
	Amps     unit.Amps
}

// HeldStep is a step that was sent to a charger.
type HeldStep struct {
	Step
	// HeldUntil is no earlier than the time at which the vehicle has followed the
	// step. Only it releases current: the store's wall clock may jump.
	HeldUntil unit.Instant
}

// Reservation is a limit that a charger may have in force.
type Reservation struct {
	// Sequence is 0 for a reservation that comes from a ceiling or a report.
	Sequence     unit.Sequence
	LimitAmps    unit.Amps
	FallbackAmps unit.Amps
	// HeldUntil is no earlier than the time at which the lease has ended and the
	// vehicle has followed the fallback.
	HeldUntil unit.Instant
	// Steps is in time order. It is shared, and so never modified.
	Steps []HeldStep
	// JumpSum is the sum of the jumps of the store's clock that preceded the timing of
	// Steps. It is negative for jumps that an earlier owner has detected since.
	JumpSum time.Duration
	Metering
}

// GetExposureAt is Ledger.GetExposureAt for one reservation.
func (r *Reservation) GetExposureAt(startsAt unit.StoreTime, earliest unit.Instant) unit.Amps {
	amps := max(r.LimitAmps, r.FallbackAmps)
	if r.HeldUntil <= earliest {
		amps = r.FallbackAmps
	}
	for _, step := range r.Steps {
		if step.StartsAt <= startsAt {
			amps = min(amps, step.Amps)
		}
	}
	return amps
}

// covers reports whether r holds at least as much as other at every time.
func (r *Reservation) covers(other *Reservation) bool {
	outlastsLease := r.HeldUntil >= other.HeldUntil || other.LimitAmps <= r.FallbackAmps
	if other.LimitAmps > r.LimitAmps || other.FallbackAmps > r.FallbackAmps || !outlastsLease || !r.coversMetering(other) {
		return false
	}
	return !slices.ContainsFunc(r.Steps, func(step HeldStep) bool { return step.Amps < max(other.LimitAmps, other.FallbackAmps) })
}

// advance applies the steps and the expiry up to now, and reports whether a lease ended.
func (r *Reservation) advance(now unit.Instant) (hasLostLease bool) {
	for ; len(r.Steps) > 0 && r.Steps[0].HeldUntil <= now; r.Steps = r.Steps[1:] {
		r.LimitAmps, r.FallbackAmps = min(r.LimitAmps, r.Steps[0].Amps), min(r.FallbackAmps, r.Steps[0].Amps)
	}
	if r.IsMetered && r.MeteredUntil <= now {
		r.LimitAmps, r.Metering = r.getWorstCaseAmps(), Metering{}
	}
	if r.HeldUntil > now || r.LimitAmps <= r.FallbackAmps {
		return false
	}
	r.LimitAmps = r.FallbackAmps
	return true
}

func (r *Reservation) getNextExpiry() unit.Instant {
	next := unit.DistantFuture
	if r.LimitAmps > r.FallbackAmps {
		next = r.HeldUntil
	}
	if r.IsMetered {
		next = min(next, r.MeteredUntil)
	}
	if len(r.Steps) > 0 {
		next = min(next, r.Steps[0].HeldUntil)
	}
	return next
}
