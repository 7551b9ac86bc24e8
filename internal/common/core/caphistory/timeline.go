package caphistory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxIntervalCount bounds a timeline to 80 MB. It holds 1,250 curtailments of 400 depots.
const MaxIntervalCount = 1_000_000

// ErrTooManyIntervals is the error of a timeline above MaxIntervalCount.
var ErrTooManyIntervals = fmt.Errorf("the history of this period exceeds %d intervals", MaxIntervalCount)

var (
	unconfirmedLimitsGap = &wire.CapGap{Cause: wire.CapGap_CAUSE_UNCONFIRMED_LIMITS}
	unreportedGap        = &wire.CapGap{Cause: wire.CapGap_CAUSE_UNREPORTED}
	mergedLabelsGap      = &wire.CapGap{Cause: wire.CapGap_CAUSE_DISPLACED, DisplacedClass: wire.CapRecordClass_CAP_RECORD_CLASS_SPAN}
)

// Interval is a time in which a rule was active in a depot, in one state. It was
// enforced unless Excess or Gap is set.
type Interval struct {
	Start, End int64
	// IsOngoing is set if the state had not ended when the history was read.
	IsOngoing bool
	// IsClipped is set if the state lasted beyond the end of the filter's interval.
	IsClipped bool
	// These three are empty for a gap that may hide whole rules.
	DepotID  string
	TimeZone string
	Period   *wire.CapPeriod

	Excess *wire.CapExcess
	Gap    *wire.CapGap
	// LacksBriefExcesses is set if the records of the interval's brief excesses have been dropped.
	LacksBriefExcesses bool
}

type excessKey struct {
	depotID, ruleID string
}

// timelineBuilder has the records of one era.
type timelineBuilder struct {
	filter   *wire.CapHistoryFilter
	now      int64
	periods  []*wire.CapPeriod
	spans    map[string][]*wire.DepotSpan
	gaps     map[string][]*wire.CapGap
	excesses map[excessKey][]*wire.CapExcess
	// merged has the records that stand for several brief excesses.
	merged map[excessKey][]*wire.CapExcess
	// losses has the gaps of streams that have dropped records.
	losses []*wire.CapGap
	// shared has the gaps of all depots: by rule id those of a total, and under "" those of stalled commits.
	shared    map[string][]*wire.CapGap
	intervals []Interval
}

// BuildTimeline returns the intervals of the store's answer to filter, ordered by start.
func BuildTimeline(filter *wire.CapHistoryFilter, records [][]byte, now int64) ([]Interval, error) {
	var intervals []Interval
	var losses []*wire.CapGap
	builders := map[uint32]*timelineBuilder{}
	for _, data := range records {
		var record wire.CapRecord
		if err := record.UnmarshalVT(data); err != nil {
			return nil, fmt.Errorf("decode a cap record: %w", err)
		}
		if gap := record.Gap; gap != nil && record.DepotId == "" && gap.RuleId == "" && gap.Cause != wire.CapGap_CAUSE_NO_STORE {
			if losses = append(losses, gap); !hidesLastingExcesses(gap) {
				intervals = append(intervals, Interval{Start: max(gap.Start, filter.From), End: min(gap.End, filter.Until), IsClipped: gap.End > filter.Until, Gap: gap})
			}
			continue
		}
		if builders[record.Era] == nil {
			builders[record.Era] = &timelineBuilder{
				filter: filter, now: now, spans: map[string][]*wire.DepotSpan{}, gaps: map[string][]*wire.CapGap{}, shared: map[string][]*wire.CapGap{},
				excesses: map[excessKey][]*wire.CapExcess{}, merged: map[excessKey][]*wire.CapExcess{},
			}
		}
		builders[record.Era].addRecord(&record)
	}
	for _, era := range slices.Sorted(maps.Keys(builders)) {
		b := builders[era]
		b.losses, b.intervals = losses, intervals
		b.addSpans()
		intervals = b.intervals
	}
	if len(intervals) > MaxIntervalCount {
		return nil, ErrTooManyIntervals
	}
	slices.SortStableFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	return intervals, nil
}

func (b *timelineBuilder) addSpans() {
	// Starts are rounded down and ends up, so records may overlap. The higher one then counts.
	for _, excesses := range b.excesses {
		slices.SortStableFunc(excesses, func(a, b *wire.CapExcess) int {
			if a.Total == nil || b.Total == nil {
				return cmp.Compare(a.ExcessAmps, b.ExcessAmps)
			}
			// The versions of a total may have different units. Each one's records end exactly with it, so the earlier counts.
			order := cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Total.Excess, b.Total.Excess))
			if a.IsEstimate || b.IsEstimate {
				return cmp.Or(compareBools(a.IsEstimate, b.IsEstimate), order)
			}
			// Of equal amounts the later counts, so that the end of the other changes no interval.
			return cmp.Or(order, cmp.Compare(a.Start, b.Start))
		})
	}
	for _, depotID := range slices.Sorted(maps.Keys(b.spans)) {
		for _, span := range b.spans[depotID] {
			b.addSpan(depotID, span)
		}
	}
}

// compareBools puts false first.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

func (b *timelineBuilder) addRecord(record *wire.CapRecord) {
	switch key := (excessKey{record.DepotId, record.Excess.GetRuleId()}); {
	case record.Period != nil:
		b.periods = append(b.periods, record.Period)
	case record.Span != nil:
		b.spans[record.DepotId] = append(b.spans[record.DepotId], record.Span)
	case record.Excess.GetMergedCount() > 0:
		b.merged[key] = append(b.merged[key], record.Excess)
	case record.Excess != nil:
		b.excesses[key] = append(b.excesses[key], record.Excess)
	case record.DepotId != "":
		b.gaps[record.DepotId] = append(b.gaps[record.DepotId], record.Gap)
	default:
		b.shared[record.Gap.RuleId] = append(b.shared[record.Gap.RuleId], record.Gap)
	}
}

func hidesLastingExcesses(gap *wire.CapGap) bool {
	switch gap.DisplacedClass {
	case wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_EXCESS, wire.CapRecordClass_CAP_RECORD_CLASS_RUN_EXCESS, wire.CapRecordClass_CAP_RECORD_CLASS_GAP:
		return true
	default:
		return false
	}
}

// getEnd turns the end of something that still lasts into an instant after now.
func (b *timelineBuilder) getEnd(end int64) int64 {
	return cmp.Or(end, b.now+1)
}

func (b *timelineBuilder) addSpan(depotID string, span *wire.DepotSpan) {
	location := LoadLocation(span.TimeZone)
	for _, period := range b.periods {
		if !IsInScope(period, depotID, span) {
			continue
		}
		var gap *wire.CapGap
		if slices.ContainsFunc(span.VaryingLabelKeys, func(key string) bool { _, exists := period.Rule.Scope.Labels[key]; return exists }) {
			gap = mergedLabelsGap
		}
		schedule := period.Rule.GetSchedule()
		// An earlier start lets a window that began just before the filter's keep its first excess.
		start := max(period.Start, span.Start, b.filter.From-MaxConfirmationInterval.Microseconds())
		end := min(b.getEnd(period.End), b.getEnd(span.End))
		for start < min(end, b.filter.Until) && len(b.intervals) <= MaxIntervalCount {
			next := end
			if change, exists := schedule.FindNextChange(time.UnixMicro(start), location); exists {
				next = min(end, change.UnixMicro())
			}
			if schedule.IsActiveAt(time.UnixMicro(start), location) {
				b.addWindow(Interval{Start: start, End: next, DepotID: depotID, TimeZone: span.TimeZone, Period: period, Gap: gap}, findActivationDeadline(period, start, location))
			}
			start = next
		}
	}
}

// findActivationDeadline returns the time by which the store has activated a rule that is active at start, or 0 if
// its schedule has not just started it. The scheduled start may precede start, because a change of a depot's labels divides a window.
func findActivationDeadline(period *wire.CapPeriod, start int64, location *time.Location) int64 {
	schedule, earliest := period.Rule.GetSchedule(), time.UnixMicro(max(period.Start, start-MaxConfirmationInterval.Microseconds()))
	if schedule.IsActiveAt(earliest, location) {
		return 0
	}
	scheduledStart, _ := schedule.FindNextChange(earliest, location)
	return scheduledStart.Add(MaxConfirmationInterval).UnixMicro()
}

// addWindow divides a time in which the rule was active.
func (b *timelineBuilder) addWindow(window Interval, activationDeadline int64) {
	parts := []Interval{window}
	// A recorded excess takes precedence over these gaps.
	for _, gaps := range [][]*wire.CapGap{b.shared[""], b.shared[window.Period.Rule.Id]} {
		for _, gap := range gaps {
			if !gap.IsPending {
				parts = overwrite(parts, gap.Start, gap.End, nil, gap)
			}
		}
	}
	for _, gap := range b.losses {
		isRun := window.Period.IsRun()
		if hidesLastingExcesses(gap) && isOfTier(gap, &window) && (isRun || gap.DisplacedClass != wire.CapRecordClass_CAP_RECORD_CLASS_RUN_EXCESS) {
			parts = overwrite(parts, gap.Start, gap.End, nil, gap)
		}
	}
	for _, excess := range b.listExcesses(window.DepotID, window.Period.Rule.Id) {
		if excess.Version < window.Period.FirstVersion || excess.FirstVersion > window.Period.LastVersion {
			continue
		}
		start, end := getExcessStart(excess, &window), b.getEnd(excess.End)
		if excess.IsEstimate {
			parts = overwrite(parts, start, end, nil, unconfirmedLimitsGap)
		} else {
			parts = overwrite(parts, start, end, selectVersionPeak(excess, window.Period), nil)
		}
		// The amount was measured after the rule's commit, and says nothing about a stall before it.
		for index := 0; start < excess.Start && index < len(b.shared[""]); index++ {
			gap := b.shared[""][index]
			parts = overwrite(parts, max(gap.Start, start), min(gap.End, excess.Start), nil, gap)
		}
	}
	// Owners judge a scheduled rule only once the store has activated it, which may be a second after its start.
	// A window or an observation that ends sooner is no evidence that the cap held.
	mayPrecedeActivation := func(end int64) bool {
		return parts[0].Excess == nil && end < activationDeadline
	}
	if window.End <= b.now && mayPrecedeActivation(window.End) {
		parts[0].Gap = cmp.Or(parts[0].Gap, unreportedGap)
	}
	// An owner without confirmations judges no expiry, so its excess is no evidence.
	for _, gap := range b.gaps[window.DepotID] {
		start := gap.Start
		if !gap.HasExactStart {
			start = getLegacyGapStart(parts, start, mayPrecedeActivation(start))
		}
		if gap.IsLate {
			parts = fillEnforced(parts, start, gap.End, gap)
		} else {
			parts = overwrite(parts, start, b.getEnd(gap.End), nil, gap)
		}
	}
	b.addParts(b.markBriefExcesses(b.markPendingTime(parts)))
}

func isOfTier(gap *wire.CapGap, window *Interval) bool {
	return gap.Tier == "" || gap.Tier == window.Period.Rule.Tier
}

// markPendingTime marks the time of a total on which another depot may still report, unless its state is known.
// It then turns into a gap the pending time that no report can cover, because the store has committed nothing for long.
func (b *timelineBuilder) markPendingTime(parts []Interval) []Interval {
	window := parts[0]
	for _, gap := range slices.Concat(b.shared[window.Period.Rule.Id], b.gaps[window.DepotID]) {
		if !gap.IsPending {
			continue
		}
		parts = fillEnforced(parts, gap.Start, b.getEnd(gap.End), gap)
		// No report that is on its way reaches this far, and no later one this far back.
		parts = changeParts(parts, gap.Start+2*MaxReportDelay.Microseconds(), min(b.getEnd(gap.End), b.now-MaxReportDelay.Microseconds()), func(part *Interval) {
			if part.Gap == gap {
				part.Gap = &wire.CapGap{Cause: gap.Cause}
			}
		})
	}
	return parts
}

// markBriefExcesses marks the enforced time whose brief excesses were merged or dropped.
func (b *timelineBuilder) markBriefExcesses(parts []Interval) []Interval {
	window := parts[0]
	for _, depotID := range []string{window.DepotID, ""} {
		for _, merged := range b.merged[excessKey{depotID, window.Period.Rule.Id}] {
			if merged.Version < window.Period.FirstVersion || merged.FirstVersion > window.Period.LastVersion {
				continue
			}
			parts = changeParts(parts, merged.Start, merged.End, func(part *Interval) {
				amps, watts := GetExcessAmounts(merged)
				period := part.Period.CloneVT()
				period.BriefExcessCount, period.BriefExcessMicros = period.BriefExcessCount+merged.MergedCount, period.BriefExcessMicros+merged.MergedMicros
				period.BriefExcessAmps, period.BriefExcessWatts = max(period.BriefExcessAmps, amps), max(period.BriefExcessWatts, watts)
				part.Period = period
			})
		}
	}
	for _, gap := range b.losses {
		class := gap.DisplacedClass
		if (class == wire.CapRecordClass_CAP_RECORD_CLASS_BRIEF_EXCESS || class == wire.CapRecordClass_CAP_RECORD_CLASS_FREQUENT_EXCESS) && isOfTier(gap, &window) {
			parts = changeParts(parts, gap.Start, gap.End, func(part *Interval) { part.LacksBriefExcesses = true })
		}
	}
	return parts
}

// addParts omits the pending time, before which a state of an active rule counts as ongoing.
func (b *timelineBuilder) addParts(parts []Interval) {
	last := len(parts) - 1
	isOngoing := parts[last].End == b.getEnd(0)
	for last > 0 && parts[last].Gap.GetIsPending() {
		last--
	}
	parts[last].IsOngoing = isOngoing
	for _, part := range parts {
		part.IsClipped = part.End > b.filter.Until
		if part.Start, part.End = max(part.Start, b.filter.From), min(part.End, b.filter.Until); part.Start < part.End && !part.Gap.GetIsPending() {
			b.intervals = append(b.intervals, part)
		}
	}
}

// selectVersionPeak returns excess with the highest amount of the versions in period, if it has their amounts.
func selectVersionPeak(excess *wire.CapExcess, period *wire.CapPeriod) *wire.CapExcess {
	var highest *wire.VersionPeak
	for _, peak := range excess.VersionPeaks {
		if peak.Version >= period.FirstVersion && peak.FirstVersion <= period.LastVersion && peak.ExcessAmps > highest.GetExcessAmps() {
			highest = peak
		}
	}
	if highest == nil {
		return excess
	}
	selected := excess.CloneVT()
	selected.VersionPeaks, selected.Chargers = nil, excess.Chargers // All intervals of a record share its chargers.
	SetExcessAmounts(selected, highest)
	return selected
}

// getExcessStart allows for the time that the store takes to commit a rule after it has dated it.
func getExcessStart(excess *wire.CapExcess, window *Interval) int64 {
	startsWithWindow := excess.GetStartsWithVersion() && excess.FirstVersion == window.Period.FirstVersion
	if excess.StartsWithVersion == nil {
		// Totals and records of format version 2 start when the excess was noticed.
		isFirst := !excess.IsContinuation || excess.FirstVersion == window.Period.FirstVersion
		startsWithWindow = isFirst && excess.Start-window.Start < MaxConfirmationInterval.Microseconds()
	}
	// An excess that goes on from an earlier version may have been noticed only after this one was dated.
	if startsWithWindow || excess.StartsWithVersion != nil && excess.Total == nil && 0 < excess.FirstVersion && excess.FirstVersion < window.Period.FirstVersion {
		return min(excess.Start, window.Start)
	}
	return excess.Start
}

// listExcesses gives those of the rule's total the depot's chargers that were above its budget. The budget
// changes during such an excess, so they come from the record that covers most of it.
func (b *timelineBuilder) listExcesses(depotID, ruleID string) []*wire.CapExcess {
	own, totals := b.excesses[excessKey{depotID, ruleID}], b.excesses[excessKey{"", ruleID}]
	if len(totals) == 0 {
		return own
	}
	var excesses, estimates []*wire.CapExcess
	for _, total := range totals {
		if total.IsEstimate {
			estimates = append(estimates, total)
			continue
		}
		var longestOverlap int64
		for _, budget := range b.excesses[excessKey{depotID, wire.GetBudgetID(ruleID)}] {
			overlap := min(b.getEnd(total.End), b.getEnd(budget.End)) - max(total.Start, budget.Start)
			if overlap > longestOverlap && len(budget.Chargers) > 0 {
				total, longestOverlap = total.CloneVT(), overlap
				total.Chargers, total.OmittedChargerCount = budget.Chargers, budget.OmittedChargerCount
			}
		}
		excesses = append(excesses, total)
	}
	// The gaps of a total come last and so take precedence, because their amounts are unknown.
	return slices.Concat(excesses, estimates, own)
}
