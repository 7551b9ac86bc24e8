package caplog

import (
	"maps"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A load that crosses a cap again and again would evict the brief excesses of all other depots. So each depot has
// a leaky bucket for those that a rise causes, and its further ones have their own stream. All totals share the depot id "".
const (
	sustainedRiseInterval = 15 * time.Minute
	maxRiseBurst          = 100
)

// RecordExcess gives an ended excess a record, or only counts a brief one of a rule that has a run.
// depotID is empty for the excess of a total.
func (r Recorder) RecordExcess(depotID string, excess *wire.CapExcess) {
	// A budget's excess only names the chargers behind that of its total.
	if _, isBudget := wire.ParseBudgetID(excess.RuleId); isBudget && len(excess.Chargers) == 0 {
		return
	}
	open := r.loadOpenPeriod(excess.RuleId)
	if r.addExcess(open, depotID, excess) {
		r.saveOpenPeriod(open)
	}
}

// recordExcessBesideGap never only counts an excess as brief, because most of it may be in the gap.
func (r Recorder) recordExcessBesideGap(depotID string, excess *wire.CapExcess) {
	if _, isBudget := wire.ParseBudgetID(excess.RuleId); !isBudget && isBriefExcess(excess) && !r.isReplaying(migrate.UnclassifiedBriefExcesses) {
		r.addExcess(nil, depotID, excess)
	} else {
		r.RecordExcess(depotID, excess)
	}
}

func isBriefExcess(excess *wire.CapExcess) bool {
	return excess.End-excess.Start < caphistory.MinLastingExcess.Microseconds() && !excess.IsContinuation
}

// addExcess accepts a nil open, and reports whether it has changed it.
func (r Recorder) addExcess(open *wire.OpenCapPeriod, depotID string, excess *wire.CapExcess) (hasChanged bool) {
	record := &wire.CapRecord{DepotId: depotID, Excess: excess, Class: lastingExcess, IsSafety: excess.IsSafety}
	hasRun := open.GetRun() != nil && excess.Version >= open.Run.FirstVersion
	isInRun := hasRun && excess.Version <= open.Run.LastVersion
	isBrief := isBriefExcess(excess)
	// A brief excess goes on through later versions. Format version 2 counts it for the last one only.
	firstVersion := excess.Version
	if !r.isReplaying(migrate.BriefExcessOfLastVersion) {
		firstVersion = excess.FirstVersion
	}
	// A count cannot express an estimate, which is shown as a gap, or change the records of the versions before the run.
	isCounted := isBrief && hasRun && !excess.IsEstimate && firstVersion >= open.Run.FirstVersion
	switch {
	case isCounted && isInRun:
		r.countBriefExcess(open.Run, excess, excess.End-excess.Start)
		return true
	case isCounted:
		start := excess.Start
		// The current version may never merge into the run, so the run gets its part. Its
		// count rises only from 0, because a merge would otherwise count each such excess twice.
		if run := open.Run; firstVersion <= run.LastVersion {
			start = min(max(start, run.End), excess.End)
			run.BriefExcessMicros += start - excess.Start
			run.BriefExcessCount = max(run.BriefExcessCount, 1)
			r.raiseBriefAmounts(run, excess, !r.isReplaying(migrate.HistoryInState))
		}
		r.countBriefExcess(open.Current, excess, excess.End-start)
		return true
	case isBrief:
		record.Class = r.selectBriefClass(depotID, excess)
	case isInRun:
		record.Class = runExcess
	}
	r.appendRecord(record)
	return false
}

func (r Recorder) countBriefExcess(period *wire.CapPeriod, excess *wire.CapExcess, durationMicros int64) {
	period.BriefExcessCount++
	period.BriefExcessMicros += durationMicros
	r.raiseBriefAmounts(period, excess, !r.isReplaying(migrate.BriefExcessOfLastVersion))
}

func (Recorder) raiseBriefAmounts(period *wire.CapPeriod, excess *wire.CapExcess, countsTotal bool) {
	amps, watts := excess.ExcessAmps, int64(0)
	if countsTotal {
		amps, watts = caphistory.GetExcessAmounts(excess)
	}
	period.BriefExcessAmps, period.BriefExcessWatts = max(period.BriefExcessAmps, amps), max(period.BriefExcessWatts, watts)
}

// selectBriefClass counts excess in its depot's bucket.
func (r Recorder) selectBriefClass(depotID string, excess *wire.CapExcess) wire.CapRecordClass {
	followsRise := excess.StartsWithVersion != nil && !*excess.StartsWithVersion && (excess.BaseLoadAmps > 0 || excess.Total != nil)
	if !followsRise || r.isReplaying(migrate.UnclassifiedBriefExcesses) {
		return briefExcess
	}
	now, interval := r.UnixMicros, sustainedRiseInterval.Microseconds()
	previous := r.riseBuckets[depotID]
	if previous == nil {
		maps.DeleteFunc(r.riseBuckets, func(id string, bucket *wire.RiseBucket) bool {
			return id != "" && !r.Fleet.HasDepot(id) && bucket.FirstOverflowAt == 0
		})
	}
	next := &wire.RiseBucket{DepotId: depotID, DrainedAt: max(previous.GetDrainedAt(), now) + interval, FirstOverflowAt: previous.GetFirstOverflowAt()}
	r.riseBuckets[depotID] = next
	if fullAt := now + maxRiseBurst*interval; next.DrainedAt > fullAt {
		if next.DrainedAt = min(next.DrainedAt-interval, fullAt); next.FirstOverflowAt == 0 {
			next.FirstOverflowAt = excess.Start
		}
		return frequentExcess
	}
	return briefExcess
}
