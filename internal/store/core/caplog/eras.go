package caplog

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// RecordStepBack follows a correction that has set the store's clock back from previousMicros. The dates in
// between occur twice. So all that is open ends at the old date, and starts again in a new era, with records of its own.
func (r Recorder) RecordStepBack(previousMicros int64) {
	if r.isReplaying(migrate.HistoryInState) {
		r.rewindLegacyDates()
		return
	}
	before := r
	before.UnixMicros = previousMicros
	for _, stored := range getSortedValues(r.depots) {
		before.EndObservation(stored.DepotId)
		before.endSpan(stored, r.Revision+1)
		next := r.depots[stored.DepotId].CloneVT()
		next.Span.Start, next.Span.StartRevision, next.Report.ObservedUntil = r.UnixMicros, r.Revision+1, r.UnixMicros
		r.depots[stored.DepotId] = next
	}
	for _, ruleID := range r.ListOpenRuleIDs() {
		open, rule := r.loadOpenPeriod(ruleID), r.Fleet.FindRule(ruleID)
		next := &wire.OpenCapPeriod{RuleId: ruleID, Current: r.newPeriod(rule), TotalExcess: open.TotalExcess.CloneVT()}
		if next.TotalExcess != nil {
			next.TotalExcess.Start = r.UnixMicros
		}
		open.Current.End = previousMicros
		before.endTotalExcess(open)
		before.appendPeriods(open, rule, replacedPeriod)
		r.saveOpenPeriod(next)
	}
	r.era++
}

// isOfEarlierEra reports whether an owner has dated report before the clock was set back. That era's last gap covers it.
func (r Recorder) isOfEarlierEra(report *wire.CapReport) bool {
	return r.era > 0 && report.ObservedUntil > r.UnixMicros+caphistory.MaxConfirmationInterval.Microseconds()
}
