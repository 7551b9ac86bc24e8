package caplog

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A rule's versions have records of their own while it changes at most once in
// sustainedChangeInterval, the fastest dispatch signal of a grid, after a burst of
// maxChangeBurst. Beyond that its brief versions merge into one run, so a stream of
// changes adds no records and evicts none.
const (
	sustainedChangeInterval = 5 * time.Minute
	maxChangeBurst          = 16
)

// Prefetch is packed.Map.Prefetch for the open periods of rules.
func (l *Log) Prefetch(ruleIDs []string) {
	l.openPeriods.Prefetch(ruleIDs)
}

func (l *Log) loadOpenPeriod(ruleID string) *wire.OpenCapPeriod {
	data, exists := l.openPeriods.Get(ruleID)
	if !exists {
		return nil
	}
	return facts.MustDecode(data, &wire.OpenCapPeriod{})
}

func (l *Log) saveOpenPeriod(open *wire.OpenCapPeriod) {
	l.periodBuffer = facts.AppendMessage(l.periodBuffer[:0], open)
	l.openPeriods.PutBytes(open.RuleId, l.periodBuffer)
}

// ListOpenRuleIDs returns the saved safety and utility rules, in order.
func (l *Log) ListOpenRuleIDs() (ruleIDs []string) {
	for id := range l.openPeriods.Ascend("") {
		ruleIDs = append(ruleIDs, string(id))
	}
	return ruleIDs
}

func (r Recorder) newPeriod(rule Rule) *wire.CapPeriod {
	period := &wire.CapPeriod{
		Start: r.UnixMicros, FirstVersion: rule.Version, LastVersion: rule.Version, VersionCount: 1,
		LowestAmps: rule.MaxAmps, HighestAmps: rule.MaxAmps, DepotIds: appendChargerDepot(nil, rule), LacksCircuit: rule.LacksCircuit,
	}
	if !r.isReplaying(migrate.HistoryInState) {
		period.HasTotal = new(rule.IsTotal())
	}
	return period
}

func appendChargerDepot(depotIDs []string, rule Rule) []string {
	if rule.ChargerDepotID != "" && !slices.Contains(depotIDs, rule.ChargerDepotID) {
		return append(depotIDs, rule.ChargerDepotID)
	}
	return depotIDs
}

// Edit is a change of one rule.
type Edit struct {
	// One of Old and New may be absent.
	Old, New Rule
	// Replaced is set if only the effects change. It is then the encoding of the old rule, and Old is New.
	Replaced []byte
}

// RecordEdit ends the period of the old rule and starts that of the new one. It does not use r.Fleet.
func (r Recorder) RecordEdit(edit Edit) {
	if !r.isStarted {
		return
	}
	var open *wire.OpenCapPeriod
	if edit.Old.HasCapHistory() {
		open = r.loadOpenPeriod(edit.Old.Id)
		r.endPeriod(open, edit)
	}
	if edit.New.HasCapHistory() {
		open = cmp.Or(open, &wire.OpenCapPeriod{RuleId: edit.New.Id})
		open.Current = r.newPeriod(edit.New)
		r.saveOpenPeriod(open)
	} else if open != nil {
		r.openPeriods.Delete(edit.Old.Id)
	}
}

// endPeriod merges the replaced version into the run, or appends both to their streams.
func (r Recorder) endPeriod(open *wire.OpenCapPeriod, edit Edit) {
	now, interval := r.UnixMicros, sustainedChangeInterval.Microseconds()
	// The bucket holds two bursts, so that a pause in a stream does not end its run.
	open.DrainedAt = min(max(open.DrainedAt, now)+interval, now+2*maxChangeBurst*interval)
	open.Current.End = now
	isMerged := open.DrainedAt > now+maxChangeBurst*interval && edit.Replaced != nil && !isLasting(open.Current)
	r.cutTotalExcess(open, isMerged && edit.New.IsTotal())
	if isMerged {
		open.Run = mergePeriods(open.Run, open.Current)
		return
	}
	replaced, briefClass := edit.Old, replacedPeriod
	if edit.Replaced != nil {
		replaced.Rule = facts.MustDecode(edit.Replaced, &wire.Rule{})
	} else if edit.New.Rule == nil {
		briefClass = deletedPeriod
	}
	r.appendPeriods(open, replaced, briefClass)
}

// appendPeriods moves the run and the current period, which has ended, to their streams.
func (r Recorder) appendPeriods(open *wire.OpenCapPeriod, ended Rule, briefClass wire.CapRecordClass) {
	for _, period := range completePeriods(open, ended) {
		record := &wire.CapRecord{Period: period, Class: briefClass, IsSafety: ended.IsSafety()}
		if !r.isReplaying(migrate.HistoryInState) {
			record.DepotId = cmp.Or(ended.Scope.Depot, getOnlyElement(period.DepotIds))
		}
		if isLasting(period) {
			record.Class = lastingPeriod
		}
		// The versions of one log entry were never in force.
		if period.End > period.Start {
			r.appendRecord(record)
		}
	}
	open.Run = nil
}

func getOnlyElement(list []string) string {
	if len(list) != 1 {
		return ""
	}
	return list[0]
}

// RecordMove starts a new period if a charger's rule has moved to another depot, or
// if the circuit of a rule has appeared or vanished. It ignores a rule without a period.
func (r Recorder) RecordMove(ruleID string) {
	open := r.loadOpenPeriod(ruleID)
	if open == nil {
		return
	}
	rule := r.Fleet.FindRule(ruleID)
	r.splitPeriod(open, rule, Rule{Rule: rule.Rule})
}

// splitPeriod takes ended for completePeriods.
func (r Recorder) splitPeriod(open *wire.OpenCapPeriod, rule, ended Rule) {
	next := r.newPeriod(rule)
	if next.LacksCircuit == open.Current.LacksCircuit && slices.Equal(next.DepotIds, open.Current.DepotIds) {
		return
	}
	open.Current.End = next.Start
	r.appendPeriods(open, ended, replacedPeriod)
	open.Current = next
	r.saveOpenPeriod(open)
}

func isLasting(period *wire.CapPeriod) bool {
	return period.End-period.Start >= caphistory.MinLastingPeriod.Microseconds()
}

// mergePeriods modifies run, and accepts a nil one.
func mergePeriods(run, next *wire.CapPeriod) *wire.CapPeriod {
	if run == nil {
		return next
	}
	run.End, run.LastVersion, run.VersionCount = next.End, next.LastVersion, run.VersionCount+next.VersionCount
	if run.LowestAmps == nil || next.LowestAmps == nil {
		run.LowestAmps, run.HighestAmps = nil, nil
	} else {
		run.LowestAmps, run.HighestAmps = new(min(*run.LowestAmps, *next.LowestAmps)), new(max(*run.HighestAmps, *next.HighestAmps))
	}
	if next.HasTotal != nil {
		run.HasTotal = new(run.GetHasTotal() || *next.HasTotal)
	}
	run.BriefExcessCount += next.BriefExcessCount
	run.BriefExcessMicros += next.BriefExcessMicros
	run.BriefExcessAmps, run.BriefExcessWatts = max(run.BriefExcessAmps, next.BriefExcessAmps), max(run.BriefExcessWatts, next.BriefExcessWatts)
	return run
}

// completePeriods returns the run, if any, and the current period with their rules.
func completePeriods(open *wire.OpenCapPeriod, current Rule) []*wire.CapPeriod {
	open.Current.Rule, open.Current.DepotIds = current.Rule, appendChargerDepot(open.Current.DepotIds, current)
	open.Current.LowestAmps, open.Current.HighestAmps, open.Current.HasTotal = nil, nil, nil
	if open.Run == nil {
		return []*wire.CapPeriod{open.Current}
	}
	open.Run.Rule, open.Run.DepotIds = buildRunRule(current.Rule), appendChargerDepot(open.Run.DepotIds, current)
	return []*wire.CapPeriod{open.Run, open.Current}
}

// buildRunRule returns what all versions of a run have in common.
func buildRunRule(rule *wire.Rule) *wire.Rule {
	return &wire.Rule{Id: rule.Id, Tier: rule.Tier, Scope: rule.Scope, StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily}
}
