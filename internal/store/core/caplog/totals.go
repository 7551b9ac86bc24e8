package caplog

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// TotalMeasurement is what one division has found.
type TotalMeasurement struct {
	// Excess is nil if the total holds.
	Excess     *wire.TotalExcess
	IsEstimate bool
	// FollowsRise is set if the total had been divided before.
	FollowsRise bool
}

// HasOpenPeriod reports whether the log records the rule.
func (l *Log) HasOpenPeriod(ruleID string) bool {
	_, exists := l.openPeriods.Get(ruleID)
	return exists
}

// NewTotalExcess returns an excess of rule that has not ended.
func NewTotalExcess(rule *wire.Rule, start int64, measured *wire.TotalExcess) *wire.CapExcess {
	return &wire.CapExcess{RuleId: rule.Id, FirstVersion: rule.Version, Version: rule.Version, IsSafety: rule.IsSafety(), Start: start, Total: measured}
}

// RecordTotal opens, splits or ends the excess of a rule that has an open period. It reports
// whether the record overstates the present amount, which only a later division can end.
func (r Recorder) RecordTotal(rule *wire.Rule, measurement TotalMeasurement) (isOverstated bool) {
	open := r.loadOpenPeriod(rule.Id)
	previous, measured := open.TotalExcess, measurement.Excess
	switch {
	case previous == nil && measured == nil:
		return false
	case measured == nil:
		r.endTotalExcess(open)
	case previous == nil || r.isTotalSplitDue(previous, rule, measurement):
		r.endTotalExcess(open)
		next := NewTotalExcess(rule, r.UnixMicros, measured)
		next.IsContinuation = previous != nil && !previous.IsEstimate || open.TotalExcessCutAt == r.UnixMicros
		if open.TotalExcess, next.IsEstimate = next, measurement.IsEstimate; measurement.FollowsRise {
			next.StartsWithVersion = new(false)
		}
	case measured.IsInWatts == previous.Total.IsInWatts && measured.Excess < previous.Total.Excess:
		if isOverstated = true; r.isReplaying(migrate.TotalExcessNamesLatestDepots) {
			previous.Total.Depots = measured.Depots
		}
	default:
		previous.Total = measured
	}
	if open.TotalExcess != nil && !r.isReplaying(migrate.HistoryInState) {
		open.TotalExcess.Version = rule.Version
	}
	r.saveOpenPeriod(open)
	return isOverstated
}

func (r Recorder) isTotalSplitDue(previous *wire.CapExcess, rule *wire.Rule, measurement TotalMeasurement) bool {
	recorded, measured := previous.Total, measurement.Excess
	switch {
	case measurement.IsEstimate != previous.IsEstimate:
		return true
	case !r.isReplaying(migrate.HistoryInState) && previous.Version != rule.Version:
		return measured.IsInWatts != recorded.IsInWatts || r.UnixMicros-previous.Start >= caphistory.MinLastingExcess.Microseconds()
	}
	isLargeChange := !r.isReplaying(migrate.HistoryInState) && caphistory.IsLargeChange(recorded.Cap+recorded.Excess, measured.Cap+measured.Excess)
	return measured.Excess != recorded.Excess && caphistory.IsSplitDue(previous, isLargeChange, r.UnixMicros)
}

// cutTotalExcess follows the end of a version. If the total is still exceeded under the next one, that is the same excess, whose parts must not
// count as brief. So its record goes on while the versions merge, and otherwise the next division, which is in this entry, marks a continuation.
func (r Recorder) cutTotalExcess(open *wire.OpenCapPeriod, isCarriedOver bool) {
	if open.TotalExcess != nil && !r.isReplaying(migrate.HistoryInState) {
		if isCarriedOver {
			return
		} else if !open.TotalExcess.IsEstimate {
			open.TotalExcessCutAt = r.UnixMicros
		}
	}
	r.endTotalExcess(open)
}

func (r Recorder) endTotalExcess(open *wire.OpenCapPeriod) {
	if excess := open.TotalExcess; excess != nil {
		excess.End, open.TotalExcess = max(r.UnixMicros, excess.Start+1), nil
		r.addExcess(open, "", excess)
	}
}
