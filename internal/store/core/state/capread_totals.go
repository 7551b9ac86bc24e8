package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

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

// noteTotal precedes the addition of period to the answer, and removes the amounts that the caller may not see.
func (q *capQuery) noteTotal(period *wire.CapPeriod) {
	total := q.totals[period.Rule.Id]
	if total == nil {
		total = &queriedTotal{scopes: map[string]*queriedScope{}}
		q.totals[period.Rule.Id] = total
	}
	labels := formatLabels(period.Rule.Scope.Labels)
	scope := total.scopes[labels]
	if scope == nil {
		scope = &queriedScope{spans: map[string][]*wire.DepotSpan{}}
		total.scopes[labels] = scope
		for _, record := range q.allSpans {
			if q.overlaps(record.Span.Start, record.Span.End) && caphistory.IsInScope(period, record.DepotId, record.Span) {
				scope.spans[record.DepotId] = append(scope.spans[record.DepotId], record.Span)
				total.hasHiddenDepot = total.hasHiddenDepot || !q.state.canAccessDepot(q.caller, record.DepotId)
			}
		}
	}
	scope.periods = append(scope.periods, &wire.CapGap{Start: period.Start, End: cmp.Or(period.End, never)})
	if total.hasHiddenDepot {
		period.BriefExcessAmps, period.BriefExcessWatts = 0, 0
	}
}

func (q *capQuery) noteTotalGap(depotID string, gap *wire.CapGap) {
	for _, total := range q.totals {
		for _, scope := range total.scopes {
			for _, span := range scope.spans[depotID] {
				scope.gaps = appendClippedGap(scope.gaps, gap, span.Start, cmp.Or(span.End, never))
			}
		}
	}
}

// appendClippedGap appends the part of gap between start and end, if there is any.
func appendClippedGap(gaps []*wire.CapGap, gap *wire.CapGap, start, end int64) []*wire.CapGap {
	switch start, end = max(start, gap.Start), min(end, gap.End); {
	case start >= end:
		return gaps
	case start == gap.Start && end == gap.End:
		return append(gaps, gap)
	}
	return append(gaps, &wire.CapGap{Cause: gap.Cause, Start: start, End: end})
}

// joinGaps returns new, disjoint gaps in the order of their starts.
func joinGaps(gaps []*wire.CapGap) (joined []*wire.CapGap) {
	for _, gap := range slices.SortedStableFunc(slices.Values(gaps), func(a, b *wire.CapGap) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(joined) - 1; last >= 0 && gap.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, gap.End)
		} else {
			joined = append(joined, &wire.CapGap{Cause: gap.Cause, Start: gap.Start, End: gap.End})
		}
	}
	return joined
}

// appendGaps appends the parts of the scope's gaps that are within its periods.
func (s *queriedScope) appendGaps(gaps []*wire.CapGap) []*wire.CapGap {
	for pending, periods := joinGaps(s.gaps), joinGaps(s.periods); len(pending) > 0 && len(periods) > 0; {
		gaps = appendClippedGap(gaps, pending[0], periods[0].Start, periods[0].End)
		if pending[0].End < periods[0].End {
			pending = pending[1:]
		} else {
			periods = periods[1:]
		}
	}
	return gaps
}

// addTotalGaps joins the gaps that overlap, since one failure causes one in each depot.
func (q *capQuery) addTotalGaps() {
	if len(q.totals) == 0 {
		return
	}
	for _, stored := range getSortedValues(q.state.capHistory.depots) {
		if gap := q.state.getOpenGap(stored); !caphistory.IsReportPending(gap, q.state.clock.unixMicros) {
			gap.End = q.filter.Until
			q.noteTotalGap(stored.DepotId, gap)
		}
	}
	for _, ruleID := range slices.Sorted(maps.Keys(q.totals)) {
		var gaps []*wire.CapGap
		for _, scope := range getSortedValues(q.totals[ruleID].scopes) {
			gaps = scope.appendGaps(gaps)
		}
		for _, gap := range joinGaps(gaps) {
			gap.RuleId = ruleID
			q.addRecord(&wire.CapRecord{Gap: gap})
		}
	}
}
