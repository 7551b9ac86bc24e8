package allocator

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// candidate is an admitted charger that is below its upper bound.
type candidate struct {
	index     int32
	upperAmps unit.Amps
}

// fill divides the headroom among the admitted chargers, one priority at a time.
func (a *Allocator) fill(limits *policy.Limits, demands []Demand, targets []unit.Amps) {
	for remaining := a.admitted; len(remaining) > 0 && a.hasRootHeadroom(); {
		count := 1
		for count < len(remaining) && remaining[count].hasSamePriority(remaining[0]) {
			count++
		}
		a.fillPriority(a.listCandidates(remaining[:count], limits, demands), targets)
		remaining = remaining[count:]
	}
}

func (a *Allocator) hasRootHeadroom() bool {
	return slices.Max(a.layout.GetPhases(a.headroom, a.layout.Root)) > 0
}

// listCandidates returns the chargers in id order. A bitset sorts them in linear time.
func (a *Allocator) listCandidates(keys []admissionKey, limits *policy.Limits, demands []Demand) []candidate {
	clear(a.bitset)
	for _, key := range keys {
		a.bitset[key.getIndex()/64] |= 1 << (key.getIndex() % 64)
	}
	candidates := a.candidates[:0]
	for wordIndex, word := range a.bitset {
		for ; word != 0; word &= word - 1 {
			index := wordIndex*64 + bits.TrailingZeros64(word)
			candidates = append(candidates, candidate{int32(index), min(limits.Chargers[index].CapAmps, demands[index].MaxAmps)})
		}
	}
	a.candidates = candidates
	return candidates
}

// fillPriority raises the chargers of one priority to a common level, in passes.
// A pass that may exhaust a counter adds 1 A in id order, as the specification
// does. Any other pass adds several amperes, and its order has no effect.
// Headroom never grows, so a charger that has none is dropped for good.
func (a *Allocator) fillPriority(candidates []candidate, targets []unit.Amps) {
	level := unit.Unlimited // No candidate's target is below it.
	for _, c := range candidates {
		level = min(level, targets[c.index])
		a.countCandidate(a.getCounters(int(c.index)), 1)
	}
	for len(candidates) > 0 {
		level += a.getLevelStep()
		kept := candidates[:0]
		for _, c := range candidates {
			counters := a.getCounters(int(c.index))
			headroomAmps := a.getHeadroom(counters)
			amps := min(max(min(level, c.upperAmps)-targets[c.index], 0), headroomAmps)
			targets[c.index] += amps
			a.takeHeadroom(counters, amps)
			if amps < headroomAmps && targets[c.index] < c.upperAmps {
				kept = append(kept, c)
			} else {
				a.countCandidate(counters, -1)
			}
		}
		candidates = kept
	}
}

func (a *Allocator) countCandidate(counters []int32, delta int32) {
	for _, counter := range counters {
		a.candidateCounts[counter] += delta
	}
}

// getLevelStep returns the most amperes that every candidate can get at once,
// or 1 if not all can get even that.
func (a *Allocator) getLevelStep() unit.Amps {
	amps := int64(math.MaxInt32)
	for counter, count := range a.candidateCounts {
		if headroomAmps := int64(a.headroom[counter]); count > 0 && headroomAmps < amps*int64(count) {
			amps = headroomAmps / int64(count)
		}
	}
	return unit.Amps(max(amps, 1))
}
