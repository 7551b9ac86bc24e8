package openadr

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// ruleUpdate turns the saved rules into the expected ones, by batches. It saves as many as the store takes, the earliest first.
type ruleUpdate struct {
	now time.Time
	// Both are in the order of their starts. saved omits the rules that are about to end.
	saved, unsaved []client.RuleEntry
	// unlistedIDs are the saved rules that are not expected. Those among withdrawnIDs may be deleted without a replacement.
	unlistedIDs, withdrawnIDs map[string]bool
	// The next batch puts at most maxPutCount rules, and deletes the last evictionCount of saved to make room for them.
	maxPutCount, evictionCount int
}

func newRuleUpdate(now time.Time, expected, saved []client.RuleEntry) *ruleUpdate {
	u := &ruleUpdate{now: now, unlistedIDs: map[string]bool{}, maxPutCount: len(expected)}
	for _, entry := range saved {
		if getPeriod(entry).end.After(now.Add(endMargin)) {
			u.saved, u.unlistedIDs[entry.ID] = append(u.saved, entry), true
		}
	}
	for _, entry := range expected {
		if !u.unlistedIDs[entry.ID] {
			u.unsaved = append(u.unsaved, entry)
		}
		delete(u.unlistedIDs, entry.ID)
	}
	sortByStart(u.saved)
	return u
}

func getPeriod(entry client.RuleEntry) period {
	return period{*cmp.Or(entry.StartTime, &earliestRuleTime), *cmp.Or(entry.EndTime, &distantFuture)}
}

func sortByStart(entries []client.RuleEntry) {
	slices.SortStableFunc(entries, func(a, b client.RuleEntry) int { return getPeriod(a).start.Compare(getPeriod(b).start) })
}

// isAtMost reports whether a has the scope and the kind of b, and no higher limit.
func isAtMost(a, b client.Rule) bool {
	isLimitAtMost := func(x, y *int32) bool { return y == nil || x != nil && *x <= *y }
	return reflect.DeepEqual(a.Scope, b.Scope) &&
		isLimitAtMost(a.MaxWatts, b.MaxWatts) && isLimitAtMost(a.TotalMaxWatts, b.TotalMaxWatts) && isLimitAtMost(a.MaxPercent, b.MaxPercent)
}

// isCovered reports whether deleting entry lifts nothing beside others, which are in the order of their starts.
func (u *ruleUpdate) isCovered(entry client.RuleEntry, others []client.RuleEntry) bool {
	uncovered := getPeriod(entry)
	uncovered.start = getLater(uncovered.start, u.now)
	for _, other := range others {
		if covered := getPeriod(other); !covered.start.After(uncovered.start) && covered.end.After(uncovered.start) && isAtMost(other.Rule, entry.Rule) {
			uncovered.start = covered.end
		}
	}
	return !uncovered.start.Before(uncovered.end)
}

func (u *ruleUpdate) buildBatch() (batch client.RuleBatch, isNeeded bool) {
	batch.Put = u.unsaved[:min(len(u.unsaved), u.maxPutCount)]
	kept := u.saved[:len(u.saved)-u.evictionCount]
	listed := slices.DeleteFunc(slices.Concat(kept, batch.Put), func(entry client.RuleEntry) bool { return u.unlistedIDs[entry.ID] })
	sortByStart(listed)
	for index, entry := range u.saved {
		// A withdrawn rule may be all that stands in for an unsaved one.
		hasUnsavedOverlap := func() bool {
			return slices.ContainsFunc(u.unsaved[len(batch.Put):], func(other client.RuleEntry) bool { return getPeriod(other).overlaps(getPeriod(entry)) })
		}
		if index >= len(kept) || u.unlistedIDs[entry.ID] && (u.withdrawnIDs[entry.ID] && !hasUnsavedOverlap() || u.isCovered(entry, listed)) {
			batch.Delete = append(batch.Delete, entry.ID)
		}
	}
	return batch, len(batch.Put)+len(batch.Delete) > 0
}

func (u *ruleUpdate) recordSuccess(batch client.RuleBatch) {
	u.saved = append(slices.DeleteFunc(u.saved, func(entry client.RuleEntry) bool { return slices.Contains(batch.Delete, entry.ID) }), batch.Put...)
	sortByStart(u.saved)
	u.unsaved, u.evictionCount = u.unsaved[len(batch.Put):], 0
}

// recordRefusal follows a 422 for a batch with a put. It returns the rules that this update gives up.
func (u *ruleUpdate) recordRefusal(batch client.RuleBatch, field string) (ids []string) {
	var index int
	if _, err := fmt.Sscanf(field, "put[%d]", &index); err == nil && index >= 0 && index < len(batch.Put) {
		ids = []string{batch.Put[index].ID}
		u.unsaved, u.withdrawnIDs, u.evictionCount = slices.Delete(u.unsaved, index, index+1), nil, 0
		return ids
	}
	// The batch is past a limit of the store.
	if len(batch.Put) > 1 {
		u.maxPutCount = len(batch.Put) / 2
		return nil
	}
	// A later rule gives way, and is saved again once there is room.
	if last := len(u.saved) - u.evictionCount - 1; last >= 0 && getPeriod(u.saved[last]).start.After(getLater(getPeriod(batch.Put[0]).start, u.now)) {
		u.evictionCount++
		return nil
	}
	u.maxPutCount, u.evictionCount = 0, 0
	for _, entry := range u.unsaved {
		ids = append(ids, entry.ID)
	}
	return ids
}
