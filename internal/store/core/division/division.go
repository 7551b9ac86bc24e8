// Package division divides totals among depots by demand. It decides what each
// depot should have; package state decides when it may have it.
package division

import (
	"cmp"
	"math"
	"slices"
)

// The stages of a claim. Every claim is served one stage before any is served the next.
const (
	// StageFixed is current that cannot be cut.
	StageFixed = iota
	// StageMinimum pauses no vehicle while the depot's meter readings last.
	StageMinimum
	// StageWorstCaseMinimum pauses no vehicle after they have ended either.
	StageWorstCaseMinimum
	// StageVehicles is all that the vehicles accept.
	StageVehicles
	// StageStandby adds the fallbacks of idle chargers.
	StageStandby
	stageCount
)

// maxRoundCount bounds the proportional rounds of a stage. A round exhausts every limit
// that shares no claim with a tighter one, so only deep overlaps have more left after these.
const maxRoundCount = 4

// Weight says how a claim counts against one limit.
type Weight struct {
	LimitIndex int
	// UnitsPerAmp is 1 for a limit in amperes, and watts for one in watts.
	UnitsPerAmp int64
}

// Claim is what one depot asks for under all limits that cover it.
type Claim struct {
	// StageAmps is cumulative.
	StageAmps [stageCount]int32
	// FloorAmps is the part of StageMinimum that is served after every other claim's rest of that stage.
	FloorAmps int32
	// ReservedAmps is the part of StageStandby that is served before any claim's rest of that stage.
	ReservedAmps int32
	// Less than LowestStartAmps starts no vehicle, and each HighestStartAmps starts another.
	LowestStartAmps, HighestStartAmps int32
	// SumAdmittedAmps returns the lowest share that starts the same vehicles as shareAmps. It is nil if that is unknown.
	SumAdmittedAmps func(shareAmps int32) int32
	// Rank orders the claims for what cannot be divided in proportion. The lowest is first.
	Rank    int64
	Weights []Weight
	// PreviousAmps breaks ties of Rank, or each change of demand would pause a vehicle
	// in one depot to start one in another.
	PreviousAmps int32
	// KeepsOnlyMinimums limits that to the stages that can pause a vehicle, since a dry run does
	// not know the budgets of the divisions before the last one. All claims have the same value.
	KeepsOnlyMinimums bool
	// CannotRise is set while no limit may rise, because a restore is not confirmed (S15).
	CannotRise bool
	// IsFromBackup is set until the depot has reported after that restore, which may have lost the readings that StageAmps rests on.
	IsFromBackup bool

	// UnconfirmedAmps is the part of StageFixed and StageMinimum that the depot's first report may remove.
	UnconfirmedAmps int32
	// AlwaysTakesFixed takes all of StageFixed from each limit, even if another limit keeps the share
	// below it. The depot draws that current anyway, so no other claim can have it.
	AlwaysTakesFixed bool

	// ShareAmps is the result. AvailableAmps is what the other claims' minimums leave of the limits.
	ShareAmps, AvailableAmps int32
	// ExcusedShareAmps is the result of DivideExcused, or nil.
	ExcusedShareAmps *int32
	// IsOverloaded says that the fixed currents alone exceed one of the limits.
	IsOverloaded bool
}

// getNeededAmps returns the current that the claim is known to need if no vehicle is to be paused.
func (c *Claim) getNeededAmps() int32 {
	return max(c.StageAmps[StageFixed], c.StageAmps[StageMinimum]) - c.UnconfirmedAmps
}

func (c *Claim) getMinimumWithoutFloors() int32 {
	return c.StageAmps[StageMinimum] - c.FloorAmps
}

// FitsMinimums reports whether each of the claim's limits has room for what all claims need.
func (c *Claim) FitsMinimums() bool {
	return c.getNeededAmps() <= c.AvailableAmps
}

// getKeptAmps returns the part of a stage that is served first, because it is reserved or the claim has it already.
// Moving the latter could pause a vehicle, and would start none in another depot.
func (c *Claim) getKeptAmps(stage int) int32 {
	switch {
	case stage == StageWorstCaseMinimum && c.CannotRise, stage == StageMinimum && c.IsFromBackup:
		return c.PreviousAmps
	case stage == StageWorstCaseMinimum, stage == StageMinimum && c.CannotRise:
		return min(c.StageAmps[stage], c.PreviousAmps)
	case stage == StageStandby:
		return min(c.StageAmps[stage], c.ReservedAmps)
	}
	return 0
}

// Free has what is left of each limit.
type Free []int64

// GetHeadroom returns how much more fits all limits of weights. It is negative if one is exceeded.
func (f Free) GetHeadroom(weights []Weight) int32 {
	return f.GetHeadroomWithout(weights, 0)
}

// GetHeadroomWithout is GetHeadroom as if takenAmps had not been taken.
func (f Free) GetHeadroomWithout(weights []Weight, takenAmps int32) int32 {
	amps := int64(math.MaxInt32)
	for _, weight := range weights {
		freeUnits := f[weight.LimitIndex] + weight.UnitsPerAmp*int64(takenAmps)
		if freeUnits < 0 {
			return -1
		}
		amps = min(amps, freeUnits/weight.UnitsPerAmp)
	}
	return int32(amps)
}

// Take subtracts amps from all limits of weights.
func (f Free) Take(weights []Weight, amps int32) {
	for _, weight := range weights {
		f[weight.LimitIndex] -= weight.UnitsPerAmp * int64(amps)
	}
}

// Divide sets the share of each claim and subtracts it from free. Afterwards no claim
// that lacks anything has headroom that it could use.
func Divide(free Free, claims []*Claim) {
	setAvailableAmps(slices.Clone(free), claims)
	for stage := range stageCount {
		divideStage(free, claims, stage, func(claim *Claim) int32 { return claim.getKeptAmps(stage) })
		if stage == StageMinimum && slices.ContainsFunc(claims, func(claim *Claim) bool { return claim.FloorAmps > 0 }) {
			divideStage(free, claims, stage, (*Claim).getMinimumWithoutFloors)
		}
		divideStage(free, claims, stage, func(claim *Claim) int32 { return claim.StageAmps[stage] })
		for _, claim := range claims {
			if stage == StageFixed && claim.AlwaysTakesFixed {
				free.Take(claim.Weights, claim.StageAmps[stage]-claim.ShareAmps)
			}
		}
		for _, claim := range claims {
			claim.IsOverloaded = claim.IsOverloaded || free.GetHeadroom(claim.Weights) < 0
		}
		for index := range free {
			free[index] = max(free[index], 0)
		}
	}
}

func setAvailableAmps(free Free, claims []*Claim) {
	for _, claim := range claims {
		free.Take(claim.Weights, claim.getNeededAmps())
	}
	for _, claim := range claims {
		claim.AvailableAmps = free.GetHeadroomWithout(claim.Weights, claim.getNeededAmps())
	}
}

type stageDivision struct {
	free    Free
	stage   int
	claims  []*Claim
	getAmps func(*Claim) int32
}

// divideStage raises each claim's share towards getAmps.
func divideStage(free Free, claims []*Claim, stage int, getAmps func(*Claim) int32) {
	s := stageDivision{free, stage, slices.Clone(claims), getAmps}
	for range maxRoundCount {
		if !s.divideInProportion() {
			break
		}
	}
	s.divideRemainder()
}

func (s *stageDivision) getLackingAmps(claim *Claim) int32 {
	return s.getAmps(claim) - claim.ShareAmps
}

// getStepAmps keeps 400 depots from getting 2 A each, at which no vehicle charges.
func (s *stageDivision) getStepAmps(claim *Claim) int32 {
	if s.stage == StageMinimum || s.stage == StageWorstCaseMinimum {
		return max(claim.HighestStartAmps, 1)
	}
	return 1
}

// getUsableAmps returns the most, up to limitAmps, that the claim can take and use.
func (s *stageDivision) getUsableAmps(claim *Claim, limitAmps int32) int32 {
	amps := max(min(limitAmps, s.getLackingAmps(claim), s.free.GetHeadroom(claim.Weights)), 0)
	if s.stage == StageFixed {
		return amps
	}
	firstVehicleAmps := min(claim.StageAmps[StageFixed]+claim.LowestStartAmps, claim.StageAmps[StageMinimum])
	if claim.ShareAmps+amps < firstVehicleAmps {
		return 0
	}
	return s.roundToVehicles(claim, amps)
}

// roundToVehicles removes the end of a raise that starts no vehicle, since it may start one in another depot.
func (s *stageDivision) roundToVehicles(claim *Claim, amps int32) int32 {
	if s.stage != StageMinimum || claim.SumAdmittedAmps == nil || amps == 0 || amps == s.getLackingAmps(claim) {
		return amps
	}
	return max(claim.SumAdmittedAmps(claim.ShareAmps+amps)-claim.ShareAmps, 0)
}

func (s *stageDivision) give(claim *Claim, amps int32) {
	claim.ShareAmps += amps
	s.free.Take(claim.Weights, amps)
}

// divideInProportion gives each claim the fraction of what it lacks that its tightest limit can give to all.
func (s *stageDivision) divideInProportion() (hasGiven bool) {
	s.claims = slices.DeleteFunc(s.claims, func(claim *Claim) bool { return s.getUsableAmps(claim, math.MaxInt32) == 0 })
	available, lacking := slices.Clone(s.free), make([]int64, len(s.free))
	for _, claim := range s.claims {
		for _, weight := range claim.Weights {
			lacking[weight.LimitIndex] += weight.UnitsPerAmp * int64(s.getLackingAmps(claim))
		}
	}
	for _, claim := range s.claims {
		lackingAmps := int64(s.getLackingAmps(claim))
		amps := lackingAmps
		for _, weight := range claim.Weights {
			amps = min(amps, lackingAmps*available[weight.LimitIndex]/lacking[weight.LimitIndex])
		}
		if amps < lackingAmps {
			amps = int64(s.roundToVehicles(claim, int32(amps-amps%int64(s.getStepAmps(claim)))))
		}
		s.give(claim, int32(amps))
		hasGiven = hasGiven || amps > 0
	}
	return hasGiven
}

// divideRemainder gives each claim one more step, and then all that it can use.
func (s *stageDivision) divideRemainder() {
	slices.SortStableFunc(s.claims, func(a, b *Claim) int {
		if s.stage >= StageVehicles && a.KeepsOnlyMinimums {
			return cmp.Compare(a.Rank, b.Rank)
		}
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.ShareAmps-a.PreviousAmps, b.ShareAmps-b.PreviousAmps))
	})
	s.raiseByRank(func(claim *Claim) int32 { return claim.ShareAmps + s.getStepAmps(claim) })
	s.raiseByRank(s.getAmps)
}

// raiseByRank raises each share towards getGoalAmps. Within a rank, the vehicles that the previous shares have
// started come first. The order of the claims alone would let two depots with different minimums take turns.
func (s *stageDivision) raiseByRank(getGoalAmps func(*Claim) int32) {
	goalAmps := make([]int32, len(s.claims))
	for start, end := 0, 0; start < len(s.claims); start = end {
		for ; end < len(s.claims) && s.claims[end].Rank == s.claims[start].Rank; end++ {
			claim := s.claims[end]
			if goalAmps[end] = getGoalAmps(claim); s.stage == StageMinimum && claim.SumAdmittedAmps != nil {
				s.give(claim, s.getUsableAmps(claim, min(goalAmps[end], claim.PreviousAmps)-claim.ShareAmps))
			}
		}
		for index, claim := range s.claims[start:end] {
			s.give(claim, s.getUsableAmps(claim, goalAmps[start+index]-claim.ShareAmps))
		}
	}
}
