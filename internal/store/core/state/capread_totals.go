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
	// scopes has the formatted labels of the periods so far, and depotIDs the depots that any has selected.
	scopes, depotIDs map[string]bool
	hasHiddenDepot   bool
	gaps             []*wire.CapGap
}

// noteTotal precedes the addition of period to the answer, and removes the amounts that the caller may not see.
func (q *capQuery) noteTotal(period *wire.CapPeriod) {
	total := q.totals[period.Rule.Id]
	if total == nil {
		total = &queriedTotal{scopes: map[string]bool{}, depotIDs: map[string]bool{}}
		q.totals[period.Rule.Id] = total
	}
	if scope := formatLabels(period.Rule.Scope.Labels); !total.scopes[scope] {
		total.scopes[scope] = true
		for _, record := range q.allSpans {
			if q.overlaps(record.Span.Start, record.Span.End) && caphistory.IsInScope(period, record.DepotId, record.Span) {
				total.depotIDs[record.DepotId] = true
				total.hasHiddenDepot = total.hasHiddenDepot || !q.state.canAccessDepot(q.caller, record.DepotId)
			}
		}
	}
	if total.hasHiddenDepot {
		period.BriefExcessAmps, period.BriefExcessWatts = 0, 0
	}
}

func (q *capQuery) noteTotalGap(depotID string, gap *wire.CapGap) {
	for _, total := range q.totals {
		if total.depotIDs[depotID] {
			total.gaps = append(total.gaps, gap)
		}
	}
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
		var joined []*wire.CapGap
		for _, gap := range slices.SortedStableFunc(slices.Values(q.totals[ruleID].gaps), func(a, b *wire.CapGap) int { return cmp.Compare(a.Start, b.Start) }) {
			if last := len(joined) - 1; last >= 0 && gap.Start <= joined[last].End {
				joined[last].End = max(joined[last].End, gap.End)
			} else {
				joined = append(joined, &wire.CapGap{RuleId: ruleID, Cause: gap.Cause, Start: gap.Start, End: gap.End})
			}
		}
		for _, gap := range joined {
			q.addRecord(&wire.CapRecord{Gap: gap})
		}
	}
}
