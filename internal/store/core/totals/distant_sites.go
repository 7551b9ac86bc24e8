package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// An outage fixes a site's budget. So long before a start, when nobody knows its vehicles, a site must have
// neither too little for itself nor so much that the others lack current. See journal/offline-sites-in-totals.md.

// reserveSiteParts takes the entries of one total, before the division of limits. Each distant budget of a site is limited to its configured fallbacks and
// an equal part of the rest, or what the others' ratings leave if that is more. That and the others' configured fallbacks precede their offline limits.
func (v *Divider) reserveSiteParts(limits division.Free, entries []BudgetEntry) {
	isDistantSite := func(e BudgetEntry) bool { return e.isDistant && v.Fleet.Depots[e.Budget.DepotId].Delegation != nil }
	if v.Fleet.IsReplaying(migrate.ReachableOfflineSites) || !slices.ContainsFunc(entries, isDistantSite) {
		return
	}
	unreserved, aboveRatings, depotCounts := slices.Clone(limits), slices.Clone(limits), make([]int64, len(limits))
	ratedAmps := make([]int32, len(entries))
	for index, e := range entries {
		d, reservedAmps := v.Fleet.Depots[e.Budget.DepotId], e.claim.StageAmps[division.StageFixed]
		if e.isDistant && d.Summary != nil {
			reservedAmps = min(reservedAmps+d.Loads.FallbackAmps, e.claim.StageAmps[division.StageStandby])
			e.claim.ReservedAmps = reservedAmps
		}
		if ratedAmps[index] = reservedAmps; !e.isOffline && d.Summary != nil {
			ratedAmps[index] = max(reservedAmps, d.Summary.RatingAmps)
			for _, weight := range e.weights {
				depotCounts[weight.LimitIndex]++
			}
		}
		unreserved.Take(e.weights, reservedAmps)
		aboveRatings.Take(e.weights, ratedAmps[index])
	}
	for index, depotCount := range depotCounts {
		unreserved[index] /= max(depotCount, 1)
	}
	for index := range entries {
		if e := &entries[index]; isDistantSite(*e) && v.Fleet.GetSummary(e.Budget.DepotId) != nil {
			partAmps := min(max(unreserved.GetHeadroom(e.weights), 0), e.maxGoalAmps)
			e.maxGoalAmps = min(max(e.claim.ReservedAmps+partAmps, aboveRatings.GetHeadroomWithout(e.weights, ratedAmps[index])), e.maxGoalAmps)
			e.claim.StageAmps[division.StageStandby] = min(e.claim.StageAmps[division.StageStandby], e.maxGoalAmps)
			e.claim.ReservedAmps = e.claim.StageAmps[division.StageStandby]
		}
	}
}
