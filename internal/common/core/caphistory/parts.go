package caphistory

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// overwrite gives the time from start to end another state. parts are adjacent and in order.
func overwrite(parts []Interval, start, end int64, excess *wire.CapExcess, gap *wire.CapGap) []Interval {
	if start, end = max(start, parts[0].Start), min(end, parts[len(parts)-1].End); start >= end {
		return parts
	}
	compareEnd := func(part Interval, instant int64) int { return cmp.Compare(part.End, instant) }
	first, _ := slices.BinarySearchFunc(parts, start+1, compareEnd)
	last, _ := slices.BinarySearchFunc(parts, end, compareEnd)
	before, middle, after := parts[first], parts[first], parts[last]
	before.End, after.Start = start, end
	middle.Start, middle.End, middle.Excess, middle.Gap = start, end, excess, gap
	replacement := slices.DeleteFunc([]Interval{before, middle, after}, func(part Interval) bool { return part.Start == part.End })
	return slices.Replace(parts, first, last+1, replacement...)
}

// fillEnforced is overwrite for the time that has neither an excess nor a gap.
func fillEnforced(parts []Interval, start, end int64, gap *wire.CapGap) []Interval {
	for _, part := range slices.Clone(parts) {
		if part.Excess == nil && part.Gap == nil {
			parts = overwrite(parts, max(start, part.Start), min(end, part.End), nil, gap)
		}
	}
	return parts
}

// changeParts splits parts at start and end, and calls change for those in between.
func changeParts(parts []Interval, start, end int64, change func(part *Interval)) []Interval {
	for index := 0; index < len(parts) && parts[index].Start < end && start < end; index++ {
		if part := parts[index]; part.End <= start {
			continue
		} else if part.Start < start {
			parts = slices.Insert(parts, index+1, part)
			parts[index].End, parts[index+1].Start = start, start
			continue
		} else if part.End > end {
			parts = slices.Insert(parts, index+1, part)
			parts[index].End, parts[index+1].Start = end, end
		}
		change(&parts[index])
	}
	return parts
}
