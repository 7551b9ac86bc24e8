package caphistory

import "slices"

// getLegacyGapStart extends a gap from before format version 5, in which an owner reported on a time whose changes it might not have yet.
func getLegacyGapStart(parts []Interval, start int64, mayPrecedeActivation bool) int64 {
	switch {
	case mayPrecedeActivation || mayPrecedeCommit(parts, start):
		return min(start, parts[0].Start)
	case parts[0].Period.IsRun():
		return getGapStartInRun(parts, start)
	}
	return start
}

// mayPrecedeCommit reports whether an observation that ends at end may have been made without the rule of parts.
// The store dates a change before its commit, and confirms owners meanwhile. An excess proves that the owner had the rule.
func mayPrecedeCommit(parts []Interval, end int64) bool {
	return parts[0].Start < end && end-parts[0].Start < MaxConfirmationInterval.Microseconds() &&
		!slices.ContainsFunc(parts, func(part Interval) bool { return part.Start < end && part.Excess != nil })
}

// getGapStartInRun allows for a version that was dated just before gapStart, because a run does not keep its versions' dates.
// Recorded excesses and earlier gaps stay.
func getGapStartInRun(parts []Interval, gapStart int64) int64 {
	start := gapStart - MaxConfirmationInterval.Microseconds()
	for _, part := range parts {
		if part.Start < gapStart && (part.Excess != nil || part.Gap != nil) {
			start = max(start, min(part.End, gapStart))
		}
	}
	return start
}
