package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A rule's versions have records of their own while it changes at most once in
// sustainedChangeInterval, the fastest dispatch signal of a grid, after a burst of
// maxChangeBurst. Beyond that its brief versions merge into one run, so a stream of
// changes adds no records and displaces none.
const (
	sustainedChangeInterval = 5 * time.Minute
	maxChangeBurst          = 16
)

func (h *capHistory) loadOpenPeriod(ruleID string) *wire.OpenCapPeriod {
	data, exists := h.openPeriods.Get(ruleID)
	if !exists {
		return nil
	}
	return decodeMessage(data, &wire.OpenCapPeriod{})
}

func (h *capHistory) saveOpenPeriod(open *wire.OpenCapPeriod) {
	h.openPeriods.Put(open.RuleId, string(appendMessage(nil, open)))
}

func (s *State) newCapPeriod(resolved resolvedRule) *wire.CapPeriod {
	rule := resolved.rule
	return &wire.CapPeriod{
		Start: s.clock.unixMicros, FirstVersion: rule.Version, LastVersion: rule.Version, VersionCount: 1,
		LowestAmps: rule.MaxAmps, HighestAmps: rule.MaxAmps, DepotIds: appendChargerDepot(nil, resolved), LacksCircuit: s.lacksCircuit(rule.Scope),
	}
}

func appendChargerDepot(depotIDs []string, resolved resolvedRule) []string {
	if depot := resolved.charger.countingDepot; depot != nil && !slices.Contains(depotIDs, depot.id) {
		return append(depotIDs, depot.id)
	}
	return depotIDs
}

// recordCapEdit changes only the cap history, and reads no rule but those in edit.
func (s *State) recordCapEdit(edit *ruleEdit) {
	h, oldRule, newRule := &s.capHistory, edit.oldRule.rule, edit.newRule.rule
	if !h.isStarted {
		return
	}
	var open *wire.OpenCapPeriod
	if oldRule.HasCapHistory() {
		open = h.loadOpenPeriod(oldRule.Id)
		s.endCapPeriod(open, edit)
	}
	if newRule.HasCapHistory() {
		open = cmp.Or(open, &wire.OpenCapPeriod{RuleId: newRule.Id})
		open.Current = s.newCapPeriod(edit.newRule)
		h.saveOpenPeriod(open)
	} else if open != nil {
		h.openPeriods.Delete(oldRule.Id)
	}
}

// endCapPeriod merges the replaced version into the run, or appends both to their logs.
func (s *State) endCapPeriod(open *wire.OpenCapPeriod, edit *ruleEdit) {
	now, interval := s.clock.unixMicros, sustainedChangeInterval.Microseconds()
	// The bucket holds two bursts, so that a pause in a stream does not end its run.
	open.DrainedAt = min(max(open.DrainedAt, now)+interval, now+2*maxChangeBurst*interval)
	open.Current.End = now
	s.endTotalExcess(open)
	isFrequent := open.DrainedAt > now+maxChangeBurst*interval
	if isFrequent && edit.isUpdate && !isLasting(open.Current) {
		open.Run = mergePeriods(open.Run, open.Current)
		return
	}
	replaced, briefClass := edit.oldRule, replacedPeriod
	if edit.isUpdate {
		replaced.rule = decodeRule(edit.replaced)
	} else if edit.newRule.rule == nil {
		briefClass = deletedPeriod
	}
	s.appendPeriods(open, replaced, briefClass)
}

// appendPeriods moves the run and the current period, which has ended, to their logs.
func (s *State) appendPeriods(open *wire.OpenCapPeriod, ended resolvedRule, briefClass wire.CapRecordClass) {
	for _, period := range completePeriods(open, ended) {
		record := &wire.CapRecord{Period: period, Class: briefClass, IsSafety: ended.rule.IsSafety()}
		if isLasting(period) {
			record.Class = lastingPeriod
		}
		// The versions of one log entry were never in force.
		if period.End > period.Start {
			s.appendCapRecord(record)
		}
	}
	open.Run = nil
}

func isLasting(period *wire.CapPeriod) bool {
	return period.End-period.Start >= caphistory.MinLastingPeriod.Microseconds()
}

// mergePeriods accepts a nil run.
func mergePeriods(run, next *wire.CapPeriod) *wire.CapPeriod {
	if run == nil {
		return next
	}
	run.End, run.LastVersion, run.VersionCount = next.End, next.LastVersion, run.VersionCount+next.VersionCount
	if run.LowestAmps == nil || next.LowestAmps == nil {
		run.LowestAmps, run.HighestAmps = nil, nil
	} else {
		*run.LowestAmps, *run.HighestAmps = min(*run.LowestAmps, *next.LowestAmps), max(*run.HighestAmps, *next.HighestAmps)
	}
	run.BriefExcessCount += next.BriefExcessCount
	run.BriefExcessMicros += next.BriefExcessMicros
	run.BriefExcessAmps, run.BriefExcessWatts = max(run.BriefExcessAmps, next.BriefExcessAmps), max(run.BriefExcessWatts, next.BriefExcessWatts)
	return run
}

func (s *State) countBriefExcess(period *wire.CapPeriod, excess *wire.CapExcess, durationMicros int64) {
	period.BriefExcessCount++
	period.BriefExcessMicros += durationMicros
	switch total := excess.Total; {
	case total == nil || !s.IsVersionAtLeast(Version3):
		period.BriefExcessAmps = max(period.BriefExcessAmps, excess.ExcessAmps)
	case total.IsInWatts:
		period.BriefExcessWatts = max(period.BriefExcessWatts, total.Excess)
	default:
		period.BriefExcessAmps = max(period.BriefExcessAmps, int32(total.Excess))
	}
}

// completePeriods returns the run, if any, and the current period with their rules.
func completePeriods(open *wire.OpenCapPeriod, current resolvedRule) []*wire.CapPeriod {
	rule := current.rule
	open.Current.Rule, open.Current.DepotIds = rule, appendChargerDepot(open.Current.DepotIds, current)
	open.Current.LowestAmps, open.Current.HighestAmps = nil, nil
	if open.Run == nil {
		return []*wire.CapPeriod{open.Current}
	}
	open.Run.DepotIds = appendChargerDepot(open.Run.DepotIds, current)
	open.Run.Rule = &wire.Rule{
		Id: rule.Id, Tier: rule.Tier, Scope: rule.Scope, StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily,
	}
	return []*wire.CapPeriod{open.Run, open.Current}
}

// recordExcess gives an ended excess a record, or only counts a brief one of a rule that has a run.
func (s *State) recordExcess(depotID string, excess *wire.CapExcess) {
	// A budget's excess only names the chargers behind that of its total.
	if _, isBudget := wire.ParseBudgetID(excess.RuleId); isBudget && len(excess.Chargers) == 0 {
		return
	}
	open := s.capHistory.loadOpenPeriod(excess.RuleId)
	if s.addExcess(open, depotID, excess) {
		s.capHistory.saveOpenPeriod(open)
	}
}

func isBriefExcess(excess *wire.CapExcess) bool {
	return excess.End-excess.Start < caphistory.MinLastingExcess.Microseconds() && !excess.IsContinuation
}

// addExcess accepts a nil open, and reports whether it has changed it.
func (s *State) addExcess(open *wire.OpenCapPeriod, depotID string, excess *wire.CapExcess) (hasChanged bool) {
	record := &wire.CapRecord{DepotId: depotID, Excess: excess, Class: lastingExcess, IsSafety: excess.IsSafety}
	hasRun := open.GetRun() != nil && excess.Version >= open.Run.FirstVersion
	isInRun := hasRun && excess.Version <= open.Run.LastVersion
	isBrief := isBriefExcess(excess)
	// A brief excess goes on through later versions. Format version 2 counts it for the last one only.
	firstVersion := excess.Version
	if s.IsVersionAtLeast(Version3) {
		firstVersion = excess.FirstVersion
	}
	// A count cannot express an estimate, which is shown as a gap, or change the records of the versions before the run.
	isCounted := isBrief && hasRun && !excess.IsEstimate && firstVersion >= open.Run.FirstVersion
	switch {
	case isCounted && isInRun:
		s.countBriefExcess(open.Run, excess, excess.End-excess.Start)
		return true
	case isCounted:
		start := excess.Start
		// The current version may never merge into the run, so the run gets its part. Its
		// count rises only from 0, because a merge would otherwise count each such excess twice.
		if run := open.Run; firstVersion <= run.LastVersion {
			start = min(max(start, run.End), excess.End)
			run.BriefExcessMicros += start - excess.Start
			run.BriefExcessCount, run.BriefExcessAmps = max(run.BriefExcessCount, 1), max(run.BriefExcessAmps, excess.ExcessAmps)
		}
		s.countBriefExcess(open.Current, excess, excess.End-start)
		return true
	case isBrief:
		record.Class = s.selectBriefClass(depotID, excess)
	case isInRun:
		record.Class = runExcess
	}
	s.appendCapRecord(record)
	return false
}
