package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Breakpoint is the start of a scheduled cap, the end of the meters' readings, or the
// later of the two. The zero value is now.
type Breakpoint struct {
	Nominal unit.StoreTime
	// IsAfterReadings stands for a time that moves with every reading (S17).
	IsAfterReadings bool
}

// ReadingsEnd is the breakpoint from which a charger has only its worst-case share.
var ReadingsEnd = Breakpoint{IsAfterReadings: true}

// unreachableBreakpoint is the From of a step that counts only from its Latest. Adding a step delay cannot overflow it.
var unreachableBreakpoint = Breakpoint{Nominal: math.MaxInt64 / 2}

// IsReachedBy reports whether b is certain to be no later than other.
func (b Breakpoint) IsReachedBy(other Breakpoint) bool {
	return b.Nominal <= other.Nominal && (other.IsAfterReadings || !b.IsAfterReadings)
}

// Step says that a charger draws at most Amps from a breakpoint on.
type Step struct {
	From Breakpoint
	// Latest is when the vehicle has followed the step by the owner's clock, or
	// unit.DistantFuture. Only Latest releases current, because the store's clock may jump.
	// For a step after the readings, it is when those have ended.
	Latest unit.Instant
	Amps   unit.Amps
}

// NewStep returns a step that releases no current.
func NewStep(from Breakpoint, amps unit.Amps) Step {
	return Step{from, unit.DistantFuture, amps}
}

// isTaken reports whether the step is in force at a breakpoint, either by its nominal time or because
// its Latest has passed. earliest is a lower bound of the owner's clock at that breakpoint.
func (s *Step) isTaken(at Breakpoint, earliest unit.Instant) bool {
	if s.Latest > earliest {
		return s.From.IsReachedBy(at)
	}
	return !s.From.IsAfterReadings || s.From.Nominal <= at.Nominal
}

// Profile is a current that never increases with time. Grants, reservations and stored
// ceilings are all profiles. The end of the lease is a step too, but has its own fields so
// that a depot without schedules or meters allocates nothing.
type Profile struct {
	LimitAmps unit.Amps
	// FallbackAmps applies from HeldUntil at the latest.
	FallbackAmps unit.Amps
	HeldUntil    unit.Instant
	// Steps is shared, and so never modified.
	Steps []Step
}

// NewConstantProfile returns the profile of a charger that follows neither leases nor steps.
func NewConstantProfile(amps unit.Amps) Profile {
	return Profile{LimitAmps: amps, FallbackAmps: amps, HeldUntil: unit.DistantFuture}
}

// GetAmpsAt returns the current from a breakpoint on, by which the owner's clock shows
// earliest or more. With unit.DistantPast, only the steps count.
func (p *Profile) GetAmpsAt(at Breakpoint, earliest unit.Instant) unit.Amps {
	if p.HeldUntil <= earliest {
		return p.applySteps(p.FallbackAmps, at, earliest)
	}
	return p.applySteps(p.LimitAmps, at, earliest)
}

func (p *Profile) applySteps(amps unit.Amps, at Breakpoint, earliest unit.Instant) unit.Amps {
	for index := range p.Steps {
		if step := &p.Steps[index]; step.isTaken(at, earliest) {
			amps = min(amps, step.Amps)
		}
	}
	return amps
}

// TakeSteps lowers the limit and the fallback by the steps that GetAmpsAt counts, and removes those.
func (p *Profile) TakeSteps(at Breakpoint, earliest unit.Instant) {
	for index, step := range slices.Backward(p.Steps) {
		if step.isTaken(at, earliest) {
			p.LimitAmps, p.FallbackAmps = min(p.LimitAmps, step.Amps), min(p.FallbackAmps, step.Amps)
			p.Steps = slices.Concat(p.Steps[:index], p.Steps[index+1:])
		}
	}
}

// IsMetered reports whether the profile falls when the readings end.
func (p *Profile) IsMetered() bool {
	return slices.ContainsFunc(p.Steps, func(step Step) bool { return step.From.IsAfterReadings })
}

// IsEqual compares all fields.
func (p *Profile) IsEqual(other *Profile) bool {
	return p.LimitAmps == other.LimitAmps && p.FallbackAmps == other.FallbackAmps && p.HeldUntil == other.HeldUntil && slices.Equal(p.Steps, other.Steps)
}

// Intersection returns the profile that allows what both allow.
func (p *Profile) Intersection(other *Profile) Profile {
	result := Profile{min(p.LimitAmps, other.LimitAmps), min(p.FallbackAmps, other.FallbackAmps), min(p.HeldUntil, other.HeldUntil), p.Steps}
	if !slices.Equal(p.Steps, other.Steps) {
		result.Steps = SortSteps(slices.Concat(p.Steps, other.Steps))
	}
	return result
}

// Union returns the profile that allows what either allows.
func (p *Profile) Union(other *Profile) Profile {
	result := Profile{max(p.LimitAmps, other.LimitAmps), max(p.FallbackAmps, other.FallbackAmps), max(p.HeldUntil, other.HeldUntil), p.Steps}
	if slices.Equal(p.Steps, other.Steps) {
		return result
	}
	var steps []Step
	for _, step := range slices.Concat(p.Steps, other.Steps) {
		// If one falls at a start and the other with the readings, the union falls once both have passed.
		for _, at := range [...]Breakpoint{step.From, {step.From.Nominal, true}} {
			steps = append(steps, NewStep(at, max(p.GetAmpsAt(at, unit.DistantPast), other.GetAmpsAt(at, unit.DistantPast))))
		}
	}
	result.Steps = SortSteps(steps)
	return result
}

// covers reports whether p allows at least as much as other at every time.
func (p *Profile) covers(other *Profile) bool {
	outlastsLease := p.HeldUntil >= other.HeldUntil || other.LimitAmps <= p.FallbackAmps
	if other.LimitAmps > p.LimitAmps || other.FallbackAmps > p.FallbackAmps || !outlastsLease {
		return false
	}
	return !slices.ContainsFunc(p.Steps, func(step Step) bool {
		isAsLow := func(s Step) bool { return s.From == step.From && s.Latest <= step.Latest && s.Amps <= step.Amps }
		return step.Amps < other.LimitAmps && !slices.ContainsFunc(other.Steps, isAsLow)
	})
}

// SortSteps sorts steps in place by nominal time, and removes each one that an earlier one implies.
func SortSteps(steps []Step) []Step {
	getRank := func(step Step) int {
		if step.From.IsAfterReadings {
			return 1
		}
		return 0
	}
	slices.SortFunc(steps, func(a, b Step) int {
		return cmp.Or(cmp.Compare(a.From.Nominal, b.From.Nominal), getRank(a)-getRank(b), cmp.Compare(a.Amps, b.Amps))
	})
	kept := Profile{LimitAmps: unit.Unlimited, Steps: steps[:0]}
	for _, step := range steps {
		if step.Amps < kept.GetAmpsAt(step.From, unit.DistantPast) {
			kept.Steps = append(kept.Steps, step)
		}
	}
	return kept.Steps
}
