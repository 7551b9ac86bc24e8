package clocksync

import (
	"errors"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// Tolerance is the largest difference at which two clocks agree. A slew removes it in 17 minutes.
	Tolerance = wire.ClockTolerance
	// SettlingTime is how long a finding must last before it changes the state. A late report or the
	// step of one clock after another passes within it.
	SettlingTime = time.Second
	// maxCountedInterval is the most that one comparison adds to that time, so that a pause of the leader is no evidence.
	maxCountedInterval = SettlingTime / 4
	// slewTimeConstant is the time in which the initial rate of a slew would remove a small offset.
	slewTimeConstant = 2 * time.Second
)

// ErrUnknownSource reports that too few clocks of a source have reported.
var ErrUnknownSource = errors.New("too few of its clocks have reported")

// Comparison has the medians of the wall clocks, as offsets from the store's clock.
type Comparison struct {
	// UnixMicros is the store's clock.
	UnixMicros int64
	// Stores is over all voters, and Controllers over those that report.
	Stores, Controllers Offset
	// HasControllerMajority is set if most of the expected controllers report.
	HasControllerMajority bool
	// Others is over the api nodes and gateways that report. It only breaks a tie between the two sources.
	Others Offset
}

// isOutvoted reports whether source differs from the store's clock after a step of stepMicros, while the other source and Others agree with it.
// The store's clock alone is no independent vote, since it follows the stores' clocks through a drift or a pause of their machines.
func (c Comparison) isOutvoted(source wire.ClockSource, stepMicros int64) bool {
	own, other := c.Stores, c.Controllers
	if source == wire.ClockSource_CLOCK_SOURCE_CONTROLLERS {
		own, other = other, own
	}
	agrees := func(offset Offset) bool { return offset.IsKnown && !offset.Subtract(stepMicros).IsBeyondTolerance() }
	return !agrees(own) && agrees(other) && agrees(c.Others)
}

// StartSteady returns the steady clock with which the store's clock reads unixMicros at bootMicros. A leader
// starts one if no member has carried that of state.
func StartSteady(origin, term uint64, bootMicros, unixMicros int64, state *wire.ClockState) Steady {
	return NewSteady(origin, term, bootMicros, unixMicros-state.GetStepSumMicros())
}

// Supervisor is a leader's. Its zero value is ready for use.
type Supervisor struct {
	// pending has been the result of decideUpdate for pendingMicros, as of comparedBootMicros.
	pending                           *wire.ClockUpdate
	pendingMicros, comparedBootMicros int64
}

// Compare returns the slew that is due, and an update to commit or nil. The caller
// commits that update before its next call.
func (s *Supervisor) Compare(bootMicros int64, state *wire.ClockState, c Comparison) (slewPPM int64, update *wire.ClockUpdate) {
	reference := c.Stores
	if state.GetOverruledSource() == wire.ClockSource_CLOCK_SOURCE_STORES || c.isOutvoted(wire.ClockSource_CLOCK_SOURCE_STORES, 0) {
		reference = c.Controllers
	}
	if !reference.IsBeyondTolerance() {
		slewPPM = reference.GetDeviation() * 1_000_000 / slewTimeConstant.Microseconds()
	}

	update = decideUpdate(state, c)
	if update != nil && s.pending != nil && isSimilar(update, s.pending) {
		s.pendingMicros += min(bootMicros-s.comparedBootMicros, maxCountedInterval.Microseconds())
	} else {
		s.pending, s.pendingMicros = update, 0
	}
	s.comparedBootMicros = bootMicros
	// Sessions wait for the verification, so one that finds nothing is immediate.
	isAgreedStart := state.GetIsUnverified() && update != nil && update.SizeVT() == 0
	if s.pendingMicros < SettlingTime.Microseconds() && !isAgreedStart {
		return slewPPM, nil
	}
	s.pending = nil
	return slewPPM, update
}

// decideUpdate returns nil if state fits the comparison.
func decideUpdate(state *wire.ClockState, c Comparison) *wire.ClockUpdate {
	if !c.Stores.IsKnown || state.GetIsUnverified() && !c.Controllers.IsKnown {
		return nil
	}
	storesMicros := c.Stores.GetDeviation()
	if isBeyondTolerance(storesMicros) && c.Controllers.IsKnown && !c.Controllers.Subtract(storesMicros).IsBeyondTolerance() {
		return &wire.ClockUpdate{StepMicros: roundStep(storesMicros)}
	}

	update := &wire.ClockUpdate{}
	// After a start the store's clock is no independent witness. It takes the earliest time that is possible, and so ends no cap early.
	if behindMicros := min(storesMicros, c.Controllers.GetDeviation()); state.GetIsUnverified() && isBeyondTolerance(min(behindMicros, 0)) &&
		c.UnixMicros+behindMicros >= state.GetStoppedUnixMicros() {
		update.StepMicros = roundStep(behindMicros)
	}
	addSource := func(source wire.ClockSource, offset Offset) {
		switch deviation := offset.Subtract(update.StepMicros).GetDeviation(); {
		case source == state.GetOverruledSource():
			if !offset.IsKnown || isBeyondTolerance(deviation) {
				update.OverruledSource = source
			}
		case isBeyondTolerance(deviation) && !c.isOutvoted(source, update.StepMicros):
			update.LeadMicros, update.LagMicros = max(update.LeadMicros, deviation), max(update.LagMicros, -deviation)
		}
	}
	addSource(wire.ClockSource_CLOCK_SOURCE_STORES, c.Stores)
	// A minority of the controllers opens no dispute with the store's clock and the stores' wall clocks.
	isDisputed := state.GetLeadMicros() > 0 || state.GetLagMicros() > 0
	if c.HasControllerMajority || state.GetIsUnverified() || isDisputed || state.GetOverruledSource() != wire.ClockSource_CLOCK_SOURCE_UNSPECIFIED {
		addSource(wire.ClockSource_CLOCK_SOURCE_CONTROLLERS, c.Controllers)
	}
	current := &wire.ClockUpdate{LeadMicros: state.GetLeadMicros(), LagMicros: state.GetLagMicros(), OverruledSource: state.GetOverruledSource()}
	if isSimilar(update, current) && !state.GetIsUnverified() {
		return nil
	}
	return update
}

// BuildCorrection returns the update by which an admin sets the clock to one source, and overrules the other.
func BuildCorrection(source wire.ClockSource, c Comparison) (*wire.ClockUpdate, error) {
	accepted, other, overruled := c.Stores, c.Controllers, wire.ClockSource_CLOCK_SOURCE_CONTROLLERS
	if source == wire.ClockSource_CLOCK_SOURCE_CONTROLLERS {
		accepted, other, overruled = other, accepted, wire.ClockSource_CLOCK_SOURCE_STORES
	}
	if !accepted.IsKnown {
		return nil, ErrUnknownSource
	}
	update := &wire.ClockUpdate{}
	if accepted.IsBeyondTolerance() {
		update.StepMicros = roundStep(accepted.GetDeviation())
	}
	if other.Subtract(update.StepMicros).IsBeyondTolerance() {
		update.OverruledSource = overruled
	}
	return update, nil
}

// roundStep returns whole milliseconds, in which a charger's record counts the delay of its steps.
func roundStep(micros int64) int64 {
	return micros / 1000 * 1000
}

// isSimilar allows for the error of a measurement. It is below Tolerance, so no duration is similar to 0.
func isSimilar(a, b *wire.ClockUpdate) bool {
	isNear := func(aMicros, bMicros int64) bool {
		return max(aMicros-bMicros, bMicros-aMicros) <= Tolerance.Microseconds()/2
	}
	return isNear(a.StepMicros, b.StepMicros) && isNear(a.LeadMicros, b.LeadMicros) && isNear(a.LagMicros, b.LagMicros) && a.OverruledSource == b.OverruledSource
}
