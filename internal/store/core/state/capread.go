package state

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxCapResultBytes bounds the records of one answer.
const maxCapResultBytes = 16 << 20

// capQuery collects the records that answer a wire.CapHistoryFilter.
type capQuery struct {
	state  *State
	caller *wire.Token
	filter *wire.CapHistoryFilter
	// spans has the depots that the filter selects and the caller may access.
	spans map[string][]*wire.DepotSpan
	// allSpans has those of all depots.
	allSpans []*wire.CapRecord
	// totals has the totals in the answer, by rule id.
	totals map[string]*queriedTotal
	// These describe the periods in the answer.
	depotIDs, ruleIDs, tiers map[string]bool
	hasWideRule              bool
	// hasAnyPeriod includes the periods outside the filter's interval.
	hasAnyPeriod bool
	records      [][]byte
	sizeBytes    int
}

func (s *State) readCapHistory(caller *wire.Token, filter *wire.CapHistoryFilter) *wire.ReadResult {
	q := &capQuery{
		state: s, caller: caller, filter: filter, spans: map[string][]*wire.DepotSpan{},
		depotIDs: map[string]bool{}, ruleIDs: map[string]bool{}, tiers: map[string]bool{}, totals: map[string]*queriedTotal{},
	}
	q.selectDepots()
	if filter.DepotId != "" && len(q.spans) == 0 {
		if refusal := s.checkDepotAccess(caller, filter.DepotId); refusal != nil {
			return &wire.ReadResult{Refusal: refusal}
		}
	}
	q.addPeriods()
	q.addDepotRecords()
	q.addTotalGaps()
	mayHavePeriods := q.addSharedGaps() || q.hasAnyPeriod
	if q.sizeBytes > maxCapResultBytes {
		return &wire.ReadResult{Refusal: refuse(wire.Refusal_CODE_INVALID, "from", "",
			"the history of this period exceeds %d bytes; choose a shorter period or one depot", maxCapResultBytes)}
	}
	if filter.RuleId != "" && !q.hasAnyPeriod {
		rule := s.rules.getRule(filter.RuleId)
		isVisible := rule != nil && s.canSeeRule(caller, rule)
		if isVisible && !rule.HasCapHistory() {
			return &wire.ReadResult{Refusal: refuse(wire.Refusal_CODE_INVALID, "id", rule.Id, "is an operator rule; only safety and utility rules have a history")}
		}
		if !isVisible && !mayHavePeriods {
			return &wire.ReadResult{Refusal: refuse(wire.Refusal_CODE_NOT_FOUND, "id", filter.RuleId, "no such rule, now or in the history")}
		}
	}
	return &wire.ReadResult{CapHistory: &wire.CapHistoryResult{Records: q.records}}
}

// overlaps takes an end of 0 for an interval that still lasts.
func (q *capQuery) overlaps(start, end int64) bool {
	return start < q.filter.Until && (end == 0 || end > q.filter.From)
}

func (q *capQuery) addRecord(record *wire.CapRecord) {
	if q.sizeBytes += record.SizeVT(); q.sizeBytes <= maxCapResultBytes {
		q.records = append(q.records, appendMessage(nil, record))
	}
}

// scanLogs yields the records that may contain all of texts. A search of the bytes spares most their decoding.
func (q *capQuery) scanLogs(classes []wire.CapRecordClass, texts ...string) iter.Seq[*wire.CapRecord] {
	return func(yield func(*wire.CapRecord) bool) {
		for _, class := range classes {
			for _, log := range q.state.capHistory.logs[class] {
				for data := range log.all() {
					if slices.ContainsFunc(texts, func(text string) bool { return !bytes.Contains(data, []byte(text)) }) {
						continue
					}
					if q.state.isQueryCanceled() || !yield(decodeMessage(data, &wire.CapRecord{})) {
						return
					}
				}
			}
		}
	}
}

// selectDepots judges a depot that has drained by its id alone, since it has no labels any more.
func (q *capQuery) selectDepots() {
	addSpan := func(depotID string, span *wire.DepotSpan) {
		q.allSpans = append(q.allSpans, &wire.CapRecord{DepotId: depotID, Span: span})
		if (q.filter.DepotId == "" || q.filter.DepotId == depotID) && q.state.canAccessDepot(q.caller, depotID) {
			q.spans[depotID] = append(q.spans[depotID], span)
		}
	}
	for record := range q.scanLogs([]wire.CapRecordClass{spanClass}) {
		if record.Span != nil {
			addSpan(record.DepotId, record.Span)
		}
	}
	for id, stored := range q.state.capHistory.depots {
		addSpan(id, stored.Span)
	}
}

func (q *capQuery) addPeriods() {
	s := q.state
	for record := range q.scanLogs([]wire.CapRecordClass{lastingPeriod, deletedPeriod, replacedPeriod}, q.filter.RuleId) {
		q.addPeriod(record.Period)
	}
	for id, data := range s.capHistory.openPeriods.Ascend(q.filter.RuleId) {
		if s.isQueryCanceled() || q.filter.RuleId != "" && string(id) != q.filter.RuleId {
			return
		}
		open := decodeMessage(data, &wire.OpenCapPeriod{})
		for _, period := range completePeriods(open, s.resolveRule(s.rules.getRule(open.RuleId))) {
			q.addPeriod(period)
		}
		if open.TotalExcess != nil {
			q.addExcess("", open.TotalExcess)
		}
	}
}

func (q *capQuery) addPeriod(period *wire.CapPeriod) {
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
		if !slices.ContainsFunc(q.spans[depotID], func(span *wire.DepotSpan) bool { return caphistory.IsInScope(period, depotID, span) }) {
			continue
		}
		q.hasAnyPeriod, q.tiers[period.Rule.Tier] = true, true
		if q.overlaps(period.Start, period.End) {
			q.depotIDs[depotID], isSelected = true, true
		}
	}
	if isSelected {
		q.ruleIDs[period.Rule.Id], q.hasWideRule = true, q.hasWideRule || period.Rule.IsWide()
		if period.Rule.IsWide() && (period.Rule.IsTotal() || period.IsRun() && period.LowestAmps == nil) {
			q.noteTotal(period)
		}
		q.addRecord(&wire.CapRecord{Period: period})
	}
}

// addExcess takes an empty depotID for the excess of a total, and may modify that.
func (q *capQuery) addExcess(depotID string, excess *wire.CapExcess) {
	ruleID, _ := wire.ParseBudgetID(excess.RuleId)
	// An excess counts from its rule's activation, which is shortly before its start.
	start := excess.Start - caphistory.MaxConfirmationInterval.Microseconds()
	if !q.ruleIDs[ruleID] || !q.overlaps(start, excess.End) || depotID != "" && !q.depotIDs[depotID] {
		return
	}
	if total := excess.Total; total != nil {
		total.Depots = slices.DeleteFunc(total.Depots, func(depot *wire.ExcessDepot) bool { return !q.state.canAccessDepot(q.caller, depot.Id) })
		if queried := q.totals[ruleID]; q.caller.IsLimited() && (queried == nil || queried.hasHiddenDepot) {
			total.Excess = 0
		}
	}
	q.addRecord(&wire.CapRecord{DepotId: depotID, Excess: excess})
}

// addDepotRecords adds the spans, excesses and gaps of the periods' depots.
func (q *capQuery) addDepotRecords() {
	depotText := q.filter.DepotId
	if q.hasWideRule {
		depotText = "" // The excess of a total names no depot.
	}
	for record := range q.scanLogs([]wire.CapRecordClass{briefExcess, frequentExcess, lastingExcess, runExcess}, q.filter.RuleId, depotText) {
		q.addExcess(record.DepotId, record.Excess)
	}
	for record := range q.scanLogs([]wire.CapRecordClass{gapClass}) {
		start := record.Gap.Start
		if q.depotIDs[record.DepotId] {
			// The timeline extends a depot's gap back to the start of a rule that is up to this much earlier.
			start -= caphistory.MaxConfirmationInterval.Microseconds()
		}
		if !q.overlaps(start, record.Gap.End) {
			continue
		}
		if q.depotIDs[record.DepotId] || record.DepotId == "" && len(q.depotIDs) > 0 {
			q.addRecord(record)
		}
		if record.Gap.CoversTotals {
			q.noteTotalGap(record.DepotId, record.Gap)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(q.depotIDs)) {
		for _, span := range q.spans[id] {
			q.addRecord(&wire.CapRecord{DepotId: id, Span: span})
		}
		stored := q.state.capHistory.depots[id]
		if stored == nil {
			continue
		}
		for _, excess := range stored.Report.OpenExcesses {
			q.addExcess(id, excess)
		}
		q.addRecord(&wire.CapRecord{DepotId: id, Gap: q.state.getOpenGap(stored)})
	}
}

// getOpenGap returns the time since a depot's latest report.
func (s *State) getOpenGap(stored *wire.StoredDepotHistory) *wire.CapGap {
	gap := &wire.CapGap{Cause: wire.CapGap_CAUSE_UNREPORTED, Start: stored.Report.ObservedUntil}
	if depot := s.depots[stored.DepotId]; depot.owner == nil || depot.epoch != stored.Epoch {
		gap.Cause = wire.CapGap_CAUSE_NO_OWNER
	}
	return gap
}

// addSharedGaps adds the gaps of all depots, and reports whether there are any.
func (q *capQuery) addSharedGaps() (exists bool) {
	h := &q.state.capHistory
	gaps := append(h.listDisplaced(), &wire.CapGap{Cause: wire.CapGap_CAUSE_NOT_RECORDED, End: h.startedAt})
	if !h.isStarted {
		gaps[0].End = q.filter.Until
	}
	for record := range q.scanLogs([]wire.CapRecordClass{spanClass}) {
		if record.Gap != nil {
			gaps = append(gaps, record.Gap)
		}
	}
	for _, gap := range gaps {
		if gap.DisplacedClass == frequentExcess && !q.narrowFrequentGap(gap) {
			continue
		}
		isOfOtherTier := q.filter.RuleId != "" && q.hasAnyPeriod && gap.Tier != "" && !q.tiers[gap.Tier]
		if gap.End != 0 && q.overlaps(gap.Start, gap.End) && !isOfOtherTier {
			q.addRecord(&wire.CapRecord{Gap: gap})
			exists = true
		}
	}
	return exists
}

func (s *State) readShortfalls(caller *wire.Token, filter *wire.ShortfallFilter) *wire.ReadResult {
	isRemoved := s.capHistory.removedDepots[filter.DepotId] != nil && s.canAccessDepot(caller, filter.DepotId)
	if filter.DepotId != "" && !isRemoved {
		if refusal := s.checkDepotAccess(caller, filter.DepotId); refusal != nil {
			return &wire.ReadResult{Refusal: refusal}
		}
	}
	result := &wire.ReadResult{}
	removed := slices.DeleteFunc(getSortedValues(s.capHistory.removedDepots), s.haveNightsExpired)
	for _, stored := range append(getSortedValues(s.capHistory.depots), removed...) {
		if (filter.DepotId == "" || filter.DepotId == stored.DepotId) && s.canAccessDepot(caller, stored.DepotId) {
			result.Shortfalls = append(result.Shortfalls, &wire.DepotShortfalls{DepotId: stored.DepotId, TimeZone: stored.Span.TimeZone, Nights: stored.Report.Nights})
		}
	}
	return result
}
