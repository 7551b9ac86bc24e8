package caplog

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// MaxAnswerBytes bounds the records of one answer.
const MaxAnswerBytes = 16 << 20

// Answer has the records that caphistory.BuildTimeline needs for a filter.
type Answer struct {
	Records [][]byte
	// IsTooLarge is set if Records is incomplete, because all of them would exceed MaxAnswerBytes.
	IsTooLarge bool
	// HasDepot is set if the caller could access a depot of the filter at any time, and HasRule if a rule of the filter applied to one.
	HasDepot, HasRule bool
	// MayLackRules is set if whole rules may be missing from the filter's interval.
	MayLackRules bool
}

// query collects an Answer.
type query struct {
	*Reader
	Answer
	filter    *wire.CapHistoryFilter
	sizeBytes int
	// allSpans has those of all depots. spans has, by depot id, those that the filter selects and the caller may see.
	allSpans, restores []*wire.CapRecord
	spans              map[string][]*wire.CapRecord
	// periods has those in the answer, by rule id. The next four describe them.
	periods                    map[string][]*wire.CapPeriod
	depotIDs, tiers, labelKeys map[string]bool
	hasWideRule                bool
	totals                     map[totalKey]*queriedTotal
	// hasLostPeriods is set if a stream of periods has a loss in the filter's interval.
	hasLostPeriods bool
}

// ReadCaps answers with what the caller could access at its time, by the depots' names and labels of that time.
func (r *Reader) ReadCaps(filter *wire.CapHistoryFilter) (Answer, error) {
	interval := facts.Selection{From: filter.From, Until: filter.Until}
	answer := r.runQuery(filter, interval)
	// A depot or rule that existed only at another time has an empty history, and is not unknown.
	if filter.DepotId != "" && !answer.HasDepot || filter.RuleId != "" && !answer.HasRule {
		answer = r.runQuery(filter, facts.Selection{From: math.MinInt64})
	}
	return answer, r.err
}

// runQuery reads the spans and periods in searched, which includes the filter's interval.
func (r *Reader) runQuery(filter *wire.CapHistoryFilter, searched facts.Selection) Answer {
	q := &query{
		Reader: r, filter: filter, spans: map[string][]*wire.CapRecord{}, periods: map[string][]*wire.CapPeriod{},
		depotIDs: map[string]bool{}, tiers: map[string]bool{}, labelKeys: map[string]bool{}, totals: map[totalKey]*queriedTotal{},
	}
	q.allSpans, q.restores = r.readSpans(searched)
	// mergedLabels covers the spans of which a merge has dropped a label that the caller's access depends on.
	mergedLabels := &wire.CapGap{Cause: wire.CapGap_CAUSE_DISPLACED, DisplacedClass: spanClass, Start: math.MaxInt64}
	for _, record := range q.allSpans {
		switch span := record.Span; {
		case filter.DepotId != "" && filter.DepotId != record.DepotId:
		case r.Caller.CanAccessDepot(record.DepotId, span.Labels):
			q.spans[record.DepotId], q.HasDepot = append(q.spans[record.DepotId], record), true
		case mayHaveSelected(r.Caller.Labels, span):
			mergedLabels.Start, mergedLabels.End = min(mergedLabels.Start, span.Start), max(mergedLabels.End, span.End)
		}
	}
	losses := append(q.listLosses(), mergedLabels)
	q.addPeriods(searched)
	q.addExcesses()
	q.addGaps()
	q.addSpans()
	q.addTotalGaps()
	q.addSharedGaps(losses)
	return q.Answer
}

// overlaps takes an end of 0 for an interval that still lasts.
func (q *query) overlaps(start, end int64) bool {
	return start < q.filter.Until && (end == 0 || end > q.filter.From)
}

func (q *query) addRecord(record *wire.CapRecord) {
	record.AppendedAt, record.Number = 0, 0
	q.sizeBytes += record.SizeVT()
	if q.IsTooLarge = q.sizeBytes > MaxAnswerBytes; !q.IsTooLarge {
		q.Answer.Records = append(q.Answer.Records, facts.AppendMessage(nil, record))
	}
}

func (q *query) addPeriods(searched facts.Selection) {
	searched.Terms = []string{q.filter.RuleId}
	for record := range q.scanDepotRecords(searched, q.filter.DepotId, lastingPeriod, deletedPeriod, replacedPeriod) {
		if q.addPeriod(record.Period, record.Era); q.IsTooLarge {
			return
		}
	}
	for id, data := range q.Log.openPeriods.Ascend(q.filter.RuleId) {
		if q.isStopped() || q.filter.RuleId != "" && string(id) != q.filter.RuleId {
			return
		}
		open := facts.MustDecode(data, &wire.OpenCapPeriod{})
		for _, period := range completePeriods(open, q.Fleet.FindRule(open.RuleId)) {
			q.addPeriod(period, q.Log.era)
		}
		if open.TotalExcess != nil {
			q.addExcess(&wire.CapRecord{Excess: open.TotalExcess, Era: q.Log.era})
		}
	}
}

func (q *query) addPeriod(period *wire.CapPeriod, era uint32) {
	if q.filter.RuleId != "" && period.Rule.Id != q.filter.RuleId {
		return
	}
	period.DepotIds = slices.DeleteFunc(period.DepotIds, func(id string) bool { return q.spans[id] == nil })
	candidateIDs := slices.Values(append([]string{period.Rule.Scope.Depot}, period.DepotIds...))
	if period.Rule.IsWide() {
		candidateIDs = maps.Keys(q.spans)
	}
	isSelected := false
	for depotID := range candidateIDs {
		isInScope := func(record *wire.CapRecord) bool {
			isConcurrent := record.Span.Start <= cmp.Or(period.End, math.MaxInt64) && period.Start <= cmp.Or(record.Span.End, math.MaxInt64)
			return (isConcurrent || !q.Caller.IsLimited()) && caphistory.IsInScope(period, depotID, record.Span)
		}
		if !slices.ContainsFunc(q.spans[depotID], isInScope) {
			continue
		}
		q.HasRule, q.tiers[period.Rule.Tier] = true, true
		if q.overlaps(period.Start, period.End) {
			q.depotIDs[depotID], isSelected = true, true
		}
	}
	if !isSelected {
		return
	}
	q.periods[period.Rule.Id], q.hasWideRule = append(q.periods[period.Rule.Id], period), q.hasWideRule || period.Rule.IsWide()
	for key := range period.Rule.Scope.Labels {
		q.labelKeys[key] = true
	}
	if period.Rule.IsWide() && mayHaveHadTotal(period) {
		q.addTotalPeriod(period, era)
	}
	q.addRecord(&wire.CapRecord{Period: period, Era: era})
}

func (q *query) addExcesses() {
	selection := facts.Selection{From: q.filter.From, Until: q.filter.Until, Terms: []string{q.filter.RuleId}}
	for record := range q.scanDepotRecords(selection, q.filter.DepotId, briefExcess, frequentExcess, lastingExcess, runExcess) {
		if q.hasLostPeriods && (record.Class == lastingExcess || record.Class == runExcess) {
			q.addLostPeriod(record)
		}
		if q.addExcess(record); q.IsTooLarge {
			return
		}
	}
	for _, id := range slices.Sorted(maps.Keys(q.depotIDs)) {
		for _, excess := range q.Log.depots[id].GetReport().GetOpenExcesses() {
			q.addExcess(&wire.CapRecord{DepotId: id, Excess: excess, Era: q.Log.era})
		}
	}
}

// addLostPeriod stands in for the period of an excess that has outlasted it, and that a timeline could otherwise not show.
func (q *query) addLostPeriod(record *wire.CapRecord) {
	excess := record.Excess
	hasVersion := func(period *wire.CapPeriod) bool {
		return period.VersionCount > 0 && period.FirstVersion <= excess.Version && excess.FirstVersion <= period.LastVersion
	}
	if _, isBudget := wire.ParseBudgetID(excess.RuleId); isBudget || !q.overlaps(excess.Start, excess.End) || slices.ContainsFunc(q.periods[excess.RuleId], hasVersion) {
		return
	}
	depotIDs := []string{record.DepotId}
	for _, depot := range excess.Total.GetDepots() {
		depotIDs = append(depotIDs, depot.Id)
	}
	for _, depotID := range depotIDs {
		rule := &wire.Rule{Id: excess.RuleId, Tier: wire.GetCapTier(excess.IsSafety), Scope: &wire.Scope{Depot: depotID}}
		if depotID != "" {
			q.addPeriod(&wire.CapPeriod{Rule: rule, Start: excess.Start, End: excess.End, FirstVersion: excess.FirstVersion, LastVersion: excess.Version}, record.Era)
		}
	}
}

// addExcess takes a record without a depot for the excess of a total, and may modify that.
func (q *query) addExcess(record *wire.CapRecord) {
	excess := record.Excess
	ruleID, _ := wire.ParseBudgetID(excess.RuleId)
	// An excess counts from its rule's activation, which is shortly before its start.
	start := excess.Start - caphistory.MaxConfirmationInterval.Microseconds()
	if q.periods[ruleID] == nil || !q.overlaps(start, excess.End) || record.DepotId != "" && !q.depotIDs[record.DepotId] {
		return
	}
	if excess.Total != nil && q.Caller.IsLimited() {
		q.redactTotalExcess(excess, q.totals[totalKey{ruleID, record.Era}])
	}
	q.addRecord(&wire.CapRecord{DepotId: record.DepotId, Excess: excess, Era: record.Era})
}

// addGaps adds those of the periods' depots.
func (q *query) addGaps() {
	addGap := func(record *wire.CapRecord) {
		gap, start := record.Gap, record.Gap.Start
		if q.depotIDs[record.DepotId] {
			// The timeline may extend a depot's gap back to the start of a rule that is up to this much earlier.
			start -= caphistory.MaxConfirmationInterval.Microseconds()
		}
		if !q.overlaps(start, gap.End) {
			return
		}
		if q.depotIDs[record.DepotId] || record.DepotId == "" && len(q.depotIDs) > 0 {
			q.addRecord(record)
		}
		if gap.CoversTotals {
			q.addTotalGap(record)
		}
	}
	for record := range q.scanRecords(facts.Selection{From: q.filter.From, Until: q.filter.Until}, gapClass) {
		addGap(record)
	}
	for _, stored := range getSortedValues(q.Log.depots) {
		gaps := q.listOpenGaps(stored)
		if held := getHoldGap(stored); held.GetStart() < held.GetEnd() {
			gaps = append(gaps, held)
		}
		for _, gap := range gaps {
			addGap(&wire.CapRecord{DepotId: stored.DepotId, Gap: gap, Era: q.Log.era})
		}
	}
}

// listOpenGaps divides the time since a depot's latest report. Only the part that no later report can cover is shown as a gap.
func (q *query) listOpenGaps(stored *wire.StoredDepotHistory) []*wire.CapGap {
	newGap := func(start, end int64) *wire.CapGap {
		return &wire.CapGap{Cause: getUnreportedCause(q.Fleet, stored), Start: start, End: end, CoversTotals: true, HasExactStart: true}
	}
	start, end := stored.Report.ObservedUntil, q.UnixMicros-caphistory.MaxReportDelay.Microseconds()
	if ownerEpoch, _ := q.Fleet.FindDepot(stored.DepotId); ownerEpoch == 0 {
		end = q.UnixMicros
	}
	pending := newGap(max(start, end), 0)
	if pending.IsPending = true; start >= end {
		return []*wire.CapGap{pending}
	}
	return []*wire.CapGap{newGap(start, end), pending}
}

// addSpans omits the labels by which no rule in the answer selects, and joins the spans that differ in no other.
func (q *query) addSpans() {
	for _, id := range slices.Sorted(maps.Keys(q.depotIDs)) {
		var joined []*wire.CapRecord
		for _, record := range q.spans[id] {
			span := record.Span.CloneVT()
			maps.DeleteFunc(span.Labels, func(key, _ string) bool { return !q.labelKeys[key] })
			span.VaryingLabelKeys = slices.DeleteFunc(span.VaryingLabelKeys, func(key string) bool { return !q.labelKeys[key] })
			// An upgrade changes no earlier interval, so only a span of format version 5 is joined to the one before.
			if last := len(joined) - 1; last >= 0 && span.StartRevision != 0 && joined[last].Era == record.Era && continuesSpan(joined[last].Span, span) {
				joined[last].Span.End = span.End
			} else {
				joined = append(joined, &wire.CapRecord{DepotId: id, Span: span, Era: record.Era})
			}
		}
		for _, record := range joined {
			q.addRecord(record)
		}
	}
}

func continuesSpan(earlier, later *wire.DepotSpan) bool {
	return earlier.End == later.Start && earlier.TimeZone == later.TimeZone &&
		maps.Equal(earlier.Labels, later.Labels) && slices.Equal(earlier.VaryingLabelKeys, later.VaryingLabelKeys)
}

// listLosses returns a gap for each loss in the filter's interval.
func (q *query) listLosses() (gaps []*wire.CapGap) {
	for index := range streams {
		log, class := q.openLog(index), streams[index].class
		if log == nil || class == nightClass {
			continue
		}
		for _, loss := range log.ListLosses() {
			gap := &wire.CapGap{Cause: wire.CapGap_CAUSE_DISPLACED, DisplacedClass: class, Start: loss.Start, End: loss.End}
			if index >= len(sharedClasses) {
				gap.Tier = wire.GetCapTier(streams[index].isSafety)
			}
			if q.overlaps(gap.Start, gap.End) {
				gaps = append(gaps, gap)
				q.hasLostPeriods = q.hasLostPeriods || class == lastingPeriod || class == deletedPeriod || class == replacedPeriod
			}
		}
	}
	return gaps
}

// addSharedGaps adds the gaps of all depots.
func (q *query) addSharedGaps(gaps []*wire.CapGap) {
	notRecorded := &wire.CapGap{Cause: wire.CapGap_CAUSE_NOT_RECORDED, End: q.Log.startedAt}
	if gaps = append(gaps, notRecorded); !q.Log.isStarted {
		notRecorded.End = q.filter.Until
	}
	for _, record := range q.restores {
		gaps = append(gaps, record.Gap)
	}
	for _, gap := range gaps {
		if gap.DisplacedClass == frequentExcess {
			gap.Start = max(gap.Start, q.findFirstOverflow(gap.End))
		}
		isOfOtherTier := q.filter.RuleId != "" && q.HasRule && gap.Tier != "" && !q.tiers[gap.Tier]
		if gap.Start < gap.End && q.overlaps(gap.Start, gap.End) && !isOfOtherTier {
			q.addRecord(&wire.CapRecord{Gap: gap})
			q.MayLackRules = true
		}
	}
}

// findFirstOverflow returns the start of the first frequent excess of the query's depots, or end if that is earlier.
func (q *query) findFirstOverflow(end int64) int64 {
	for id, bucket := range q.Log.riseBuckets {
		if bucket.FirstOverflowAt != 0 && (q.depotIDs[id] || id == "" && q.hasWideRule) {
			end = min(end, bucket.FirstOverflowAt)
		}
	}
	return end
}
