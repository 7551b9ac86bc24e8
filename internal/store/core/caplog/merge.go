package caplog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// maxMergedNumberSpan keeps a merge from reaching across a restore, at which the numbers jump by far more.
const maxMergedNumberSpan = 1 << 22

const rareChangeDivisor = 4

// mergeRecord makes earlier stand for later too, or reports that it cannot.
type mergeRecord func(earlier, later *wire.CapRecord) (isMerged bool)

// selectMerge returns nil for the lasting excesses, gaps and nights, which are never merged.
func (s *stream) selectMerge() func(kv.Reader, []facts.Fact) ([]facts.Fact, error) {
	class, isSafety := s.class, s.isSafety
	if !slices.Contains([]wire.CapRecordClass{lastingPeriod, replacedPeriod, briefExcess, frequentExcess, spanClass}, class) {
		return nil
	}
	return func(records kv.Reader, stored []facts.Fact) ([]facts.Fact, error) {
		window := make([]*wire.CapRecord, len(stored))
		for index, fact := range stored {
			window[index] = &wire.CapRecord{}
			if err := window[index].UnmarshalVT(fact.Data); err != nil {
				return nil, fmt.Errorf("decode cap record %d: %w", fact.Number, err)
			}
		}
		switch class {
		case spanClass:
			isRare := findRareLabelChanges(window)
			return mergeWindow(window, func(earlier, later *wire.CapRecord) bool { return !isRare[later] && mergeSpans(earlier, later) }), nil
		case briefExcess, frequentExcess:
			return mergeWindow(window, mergeBriefExcesses), nil
		}
		exceeded, err := findExceededPeriods(records, window, isSafety)
		return mergeWindow(window, func(earlier, later *wire.CapRecord) bool {
			return !exceeded[earlier] && !exceeded[later] && mergeVersions(earlier.Period, later.Period)
		}), err
	}
}

// mergeWindow tries to merge each record into the one before it that has the same depot and rule.
func mergeWindow(window []*wire.CapRecord, merge mergeRecord) (merged []facts.Fact) {
	type subject struct {
		depotID, ruleID string
		era             uint32
	}
	var kept []*wire.CapRecord
	latest := map[subject]*wire.CapRecord{}
	for _, record := range window {
		key := subject{record.DepotId, cmp.Or(record.Period.GetRule().GetId(), record.Excess.GetRuleId()), record.Era}
		if earlier := latest[key]; earlier == nil || record.Number-earlier.Number > maxMergedNumberSpan || !merge(earlier, record) {
			latest[key], kept = record, append(kept, record)
		}
	}
	for _, record := range kept {
		merged = append(merged, facts.Fact{Number: record.Number, Data: facts.AppendMessage(nil, record)})
	}
	return merged
}

// findExceededPeriods returns the records of window whose versions have a lasting excess, and so keep their definitions.
func findExceededPeriods(records kv.Reader, window []*wire.CapRecord, isSafety bool) (map[*wire.CapRecord]bool, error) {
	selection, byRule := facts.Selection{From: math.MaxInt64}, map[string][]*wire.CapRecord{}
	for _, record := range window {
		period := record.Period
		selection.From, selection.Until = min(selection.From, period.Start), max(selection.Until, period.End)
		byRule[period.Rule.Id] = append(byRule[period.Rule.Id], record)
	}
	storedOnly := New()
	reader, exceeded := &Reader{Log: &storedOnly, Records: records}, map[*wire.CapRecord]bool{}
	for record := range reader.scanRecords(selection, lastingExcess) {
		excess := record.Excess
		candidates := byRule[excess.RuleId]
		first, _ := slices.BinarySearchFunc(candidates, excess.FirstVersion, func(candidate *wire.CapRecord, version uint64) int {
			return cmp.Compare(candidate.Period.LastVersion, version)
		})
		for _, candidate := range candidates[first:] {
			if candidate.Period.FirstVersion > excess.Version || record.IsSafety != isSafety {
				break
			}
			exceeded[candidate] = true
		}
	}
	return exceeded, reader.err
}

// mergeVersions merges consecutive versions that differ only in their effects.
func mergeVersions(earlier, later *wire.CapPeriod) bool {
	rule := buildRunRule(earlier.Rule)
	hasSameTarget := earlier.LacksCircuit == later.LacksCircuit && slices.Equal(earlier.DepotIds, later.DepotIds)
	if earlier.End != later.Start || !hasSameTarget || !rule.EqualVT(buildRunRule(later.Rule)) {
		return false
	}
	for _, period := range []*wire.CapPeriod{earlier, later} {
		if period.HasTotal = new(mayHaveHadTotal(period)); !period.IsRun() {
			period.LowestAmps, period.HighestAmps = period.Rule.MaxAmps, period.Rule.MaxAmps
		}
	}
	mergePeriods(earlier, later).Rule = rule
	return true
}

// mergeBriefExcesses keeps the count, the duration and the highest amount. An estimate is a gap, and keeps its record.
func mergeBriefExcesses(earlier, later *wire.CapRecord) bool {
	a, b := earlier.Excess, later.Excess
	if _, isBudget := wire.ParseBudgetID(a.RuleId); isBudget || a.IsEstimate || b.IsEstimate || (a.Total == nil) != (b.Total == nil) || a.Total.GetIsInWatts() != b.Total.GetIsInWatts() {
		return false
	}
	highest := slices.MaxFunc([]*wire.CapExcess{a, b}, func(x, y *wire.CapExcess) int {
		return cmp.Or(cmp.Compare(x.Total.GetExcess(), y.Total.GetExcess()), cmp.Compare(x.ExcessAmps, y.ExcessAmps))
	})
	getMicros := func(excess *wire.CapExcess) int64 { return cmp.Or(excess.MergedMicros, excess.End-excess.Start) }
	// A timeline extends a new version's excess back to the date of that version.
	getStart := func(excess *wire.CapExcess) int64 {
		if excess.MergedCount > 0 {
			return excess.Start
		}
		return excess.Start - caphistory.MaxConfirmationInterval.Microseconds()
	}
	earlier.Excess = &wire.CapExcess{
		RuleId: a.RuleId, IsSafety: a.IsSafety, FirstVersion: min(a.FirstVersion, b.FirstVersion), Version: max(a.Version, b.Version),
		Start: min(getStart(a), getStart(b)), End: max(a.End, b.End), ExcessAmps: highest.ExcessAmps, Total: highest.Total,
		MergedCount: max(a.MergedCount, 1) + max(b.MergedCount, 1), MergedMicros: getMicros(a) + getMicros(b),
	}
	return true
}

// mergeSpans keeps the labels that both have. The history of a rule that selects by another becomes a gap.
func mergeSpans(earlier, later *wire.CapRecord) bool {
	a, b := earlier.Span, later.Span
	if a == nil || a.End != b.Start || a.TimeZone != b.TimeZone {
		return false
	}
	varying := slices.Concat(a.VaryingLabelKeys, b.VaryingLabelKeys, listChangedKeys(a.Labels, b.Labels))
	slices.Sort(varying)
	a.End, a.EndRevision, a.VaryingLabelKeys = b.End, b.EndRevision, slices.Compact(varying)
	maps.DeleteFunc(a.Labels, func(key, _ string) bool { return slices.Contains(a.VaryingLabelKeys, key) })
	return true
}

func listChangedKeys(a, b map[string]string) (keys []string) {
	for key, valueA := range a {
		if valueB, exists := b[key]; !exists || valueA != valueB {
			keys = append(keys, key)
		}
	}
	for key := range b {
		if _, exists := a[key]; !exists {
			keys = append(keys, key)
		}
	}
	return keys
}

// findRareLabelChanges returns the spans of window that start with a change of a label that rarely changes in their depot.
// They are at most a rareChangeDivisor-th of a depot's spans, so a merge that keeps those changes still frees most of the space.
func findRareLabelChanges(window []*wire.CapRecord) map[*wire.CapRecord]bool {
	type depotChanges struct {
		latest    *wire.DepotSpan
		spanCount int
		byKey     map[string][]*wire.CapRecord
	}
	depots := map[string]*depotChanges{}
	for _, record := range window {
		if record.Span == nil {
			continue
		}
		if depots[record.DepotId] == nil {
			depots[record.DepotId] = &depotChanges{latest: record.Span, byKey: map[string][]*wire.CapRecord{}}
		}
		depot := depots[record.DepotId]
		for _, key := range listChangedKeys(depot.latest.Labels, record.Span.Labels) {
			depot.byKey[key] = append(depot.byKey[key], record)
		}
		depot.latest, depot.spanCount = record.Span, depot.spanCount+1
	}
	isRare := map[*wire.CapRecord]bool{}
	for _, depot := range depots {
		freeCount := depot.spanCount / rareChangeDivisor
		for _, key := range slices.SortedFunc(maps.Keys(depot.byKey), func(a, b string) int {
			return cmp.Or(cmp.Compare(len(depot.byKey[a]), len(depot.byKey[b])), cmp.Compare(a, b))
		}) {
			if freeCount -= len(depot.byKey[key]); freeCount < 0 {
				break
			}
			for _, record := range depot.byKey[key] {
				isRare[record] = true
			}
		}
	}
	return isRare
}
