package caplog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// never is the end of an interval that still lasts.
const never = math.MaxInt64

type totalKey struct {
	ruleID string
	era    uint32
}

// queriedTotal has what the history of a total needs of all its depots, also of those outside the query.
// While one of them is not observed, the sum is not known in any.
type queriedTotal struct {
	// scopes is by the formatted labels.
	scopes         map[string]*queriedScope
	hasHiddenDepot bool
}

// queriedScope is one of the scopes that a total has had.
type queriedScope struct {
	// periods has the times at which the total had the scope. Only Start and End are set.
	periods []*wire.CapGap
	// spans has those in which the scope selects a depot, by its id. gaps has the depots' gaps within them.
	spans map[string][]*wire.DepotSpan
	gaps  []*wire.CapGap
}

// addTotalPeriod precedes the addition of period to the answer, and removes the amounts that the caller may not see.
func (q *query) addTotalPeriod(period *wire.CapPeriod, era uint32) {
	key := totalKey{period.Rule.Id, era}
	total := q.totals[key]
	if total == nil {
		total = &queriedTotal{scopes: map[string]*queriedScope{}}
		q.totals[key] = total
	}
	labels := fmt.Sprintf("%q", period.Rule.Scope.Labels)
	scope := total.scopes[labels]
	if scope == nil {
		scope = &queriedScope{spans: map[string][]*wire.DepotSpan{}}
		total.scopes[labels] = scope
		for _, record := range q.allSpans {
			if record.Era == era && q.overlaps(record.Span.Start, record.Span.End) && caphistory.IsInScope(period, record.DepotId, record.Span) {
				scope.spans[record.DepotId] = append(scope.spans[record.DepotId], record.Span)
				total.hasHiddenDepot = total.hasHiddenDepot || !q.Caller.CanAccessDepot(record.DepotId, record.Span.Labels)
			}
		}
	}
	scope.periods = append(scope.periods, &wire.CapGap{Start: period.Start, End: cmp.Or(period.End, never)})
	if total.hasHiddenDepot {
		period.BriefExcessAmps, period.BriefExcessWatts = 0, 0
	}
}

// redactTotalExcess removes what a limited caller could not have seen at the excess's time. total may be nil.
func (q *query) redactTotalExcess(excess *wire.CapExcess, total *queriedTotal) {
	if total == nil || total.hasHiddenDepot {
		excess.Total.Excess = 0
	}
	excess.Total.Depots = slices.DeleteFunc(excess.Total.Depots, func(depot *wire.ExcessDepot) bool {
		return !slices.ContainsFunc(q.allSpans, func(record *wire.CapRecord) bool {
			span := record.Span
			return record.DepotId == depot.Id && span.Start <= excess.Start && excess.Start < cmp.Or(span.End, never) && q.Caller.CanAccessDepot(depot.Id, span.Labels)
		})
	})
}

// addTotalGap makes a depot's gap one of the totals that covered the depot.
func (q *query) addTotalGap(record *wire.CapRecord) {
	for key, total := range q.totals {
		for _, scope := range total.scopes {
			for _, span := range scope.spans[record.DepotId] {
				if key.era == record.Era {
					scope.gaps = appendClippedGap(scope.gaps, record.Gap, span.Start, cmp.Or(span.End, never))
				}
			}
		}
	}
}

// appendClippedGap appends a copy of the part of gap between start and end, if there is any.
func appendClippedGap(gaps []*wire.CapGap, gap *wire.CapGap, start, end int64) []*wire.CapGap {
	if start, end = max(start, gap.Start), min(end, cmp.Or(gap.End, never)); start >= end {
		return gaps
	}
	return append(gaps, &wire.CapGap{Cause: gap.Cause, Start: start, End: end, IsPending: gap.IsPending})
}

// joinGaps returns new, disjoint gaps in the order of their starts.
func joinGaps(gaps []*wire.CapGap) (joined []*wire.CapGap) {
	for _, gap := range slices.SortedStableFunc(slices.Values(gaps), func(a, b *wire.CapGap) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(joined) - 1; last >= 0 && gap.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, gap.End)
		} else {
			joined = append(joined, gap.CloneVT())
		}
	}
	return joined
}

// appendGaps appends the parts of the scope's gaps, pending or not, that are within its periods.
func (s *queriedScope) appendGaps(gaps []*wire.CapGap, isPending bool) []*wire.CapGap {
	remaining := joinGaps(slices.DeleteFunc(slices.Clone(s.gaps), func(gap *wire.CapGap) bool { return gap.IsPending != isPending }))
	for periods := joinGaps(s.periods); len(remaining) > 0 && len(periods) > 0; {
		gaps = appendClippedGap(gaps, remaining[0], periods[0].Start, periods[0].End)
		if remaining[0].End < periods[0].End {
			remaining = remaining[1:]
		} else {
			periods = periods[1:]
		}
	}
	return gaps
}

// addTotalGaps joins the gaps that overlap, since one failure causes one in each depot.
func (q *query) addTotalGaps() {
	compareKeys := func(a, b totalKey) int { return cmp.Or(cmp.Compare(a.ruleID, b.ruleID), cmp.Compare(a.era, b.era)) }
	for _, key := range slices.SortedFunc(maps.Keys(q.totals), compareKeys) {
		for _, isPending := range []bool{true, false} {
			var gaps []*wire.CapGap
			for _, scope := range getSortedValues(q.totals[key].scopes) {
				gaps = scope.appendGaps(gaps, isPending)
			}
			for _, gap := range joinGaps(gaps) {
				gap.RuleId = key.ruleID
				q.addRecord(&wire.CapRecord{Gap: gap, Era: key.era})
			}
		}
	}
}
