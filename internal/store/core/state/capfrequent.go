package state

import (
	"maps"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A load that crosses a cap again and again would displace the brief excesses of all other depots. So each depot has
// a leaky bucket for those that a rise causes, and its further ones have their own log. All totals share the depot id "".
const (
	sustainedRiseInterval = 15 * time.Minute
	maxRiseBurst          = 100
)

// selectBriefClass counts excess in its depot's bucket.
func (s *State) selectBriefClass(depotID string, excess *wire.CapExcess) wire.CapRecordClass {
	followsRise := excess.StartsWithVersion != nil && !*excess.StartsWithVersion && (excess.BaseLoadAmps > 0 || excess.Total != nil)
	if !followsRise || !s.IsVersionAtLeast(Version4) {
		return briefExcess
	}
	h, now, interval := &s.capHistory, s.clock.unixMicros, sustainedRiseInterval.Microseconds()
	previous := h.riseBuckets[depotID]
	if previous == nil {
		maps.DeleteFunc(h.riseBuckets, func(id string, bucket *wire.RiseBucket) bool {
			return id != "" && s.depots[id] == nil && bucket.FirstOverflowAt == 0
		})
	}
	next := &wire.RiseBucket{DepotId: depotID, DrainedAt: max(previous.GetDrainedAt(), now) + interval, FirstOverflowAt: previous.GetFirstOverflowAt()}
	h.riseBuckets[depotID] = next
	if fullAt := now + maxRiseBurst*interval; next.DrainedAt > fullAt {
		if next.DrainedAt = min(next.DrainedAt-interval, fullAt); next.FirstOverflowAt == 0 {
			next.FirstOverflowAt = excess.Start
		}
		return frequentExcess
	}
	return briefExcess
}

// narrowFrequentGap starts a gap of the frequent excesses at the first one of the query's depots, and reports whether any of it remains.
func (q *capQuery) narrowFrequentGap(gap *wire.CapGap) (remains bool) {
	gap.Start = gap.End
	for id, bucket := range q.state.capHistory.riseBuckets {
		if bucket.FirstOverflowAt != 0 && (q.depotIDs[id] || id == "" && q.hasWideRule) {
			gap.Start = min(gap.Start, bucket.FirstOverflowAt)
		}
	}
	return gap.Start < gap.End
}
