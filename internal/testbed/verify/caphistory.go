package verify

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// The comparisons of an exported history with the verifier's account.
const (
	// An active rule has intervals.
	checkHistoryCoverage = "history_covers_rules"
	// No interval but a gap had a larger excess than it says.
	checkHistoryExcesses = "history_shows_excesses"
	// A lasting excess or gap on record has a cause.
	checkHistoryCauses = "history_invents_nothing"
)

const (
	// maxStampError allows for the time between the store's stamp and the event.
	maxStampError = int64(50 * time.Millisecond)
	// maxSiteRounding is how far a site node may extend each end of an excess, over the time of a brief one with another amount.
	// Its dates are those of its confirmations, and a longer time between two of them is a gap.
	maxSiteRounding = int64(time.Second)
	// maxReportAge is the time at the end of an export that no owner need have reported yet.
	maxReportAge = int64(5 * time.Second)
)

// CapHistory is the answer of GET /v1/depots/{id}/history.
type CapHistory struct {
	Until     time.Time          `json:"until"`
	Intervals []RecordedInterval `json:"intervals"`
}

// RecordedInterval has the fields of an interval that the verifier reads.
type RecordedInterval struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	State  string    `json:"state"`
	Rule   string    `json:"rule"`
	Excess struct {
		Amps  int32 `json:"amps"`
		Total *struct {
			Excess int32 `json:"excess"`
		} `json:"total"`
	} `json:"excess"`
	BriefExcesses struct {
		HighestAmps  int32 `json:"highest_amps"`
		HighestWatts int32 `json:"highest_watts"`
	} `json:"brief_excesses"`
}

func (r *RecordedInterval) getInterval() interval {
	return interval{r.Start.UnixNano(), r.End.UnixNano()}
}

func (c *depotChecker) countComparison(name string, agrees bool, format string, arguments ...any) {
	account := &c.capAccount
	counts := account.Checks[name]
	counts.CheckedCount++
	if !agrees {
		if counts.ViolationCount++; counts.ViolationCount <= maxListedViolations {
			account.Disagreements = append(account.Disagreements, fmt.Sprintf("%s: depot %s: %s", name, c.depot.id, fmt.Sprintf(format, arguments...)))
		}
	}
	account.Checks[name] = counts
}

func (c *depotChecker) compareCapHistory(windows []capWindow) {
	exported := c.options.CapHistory[c.depot.id]
	c.capAccount.Checks = map[string]Counts{}
	// The intervals of a rule are in order. Those without a rule say that records are missing.
	byRule, excessesByRule := map[string][]RecordedInterval{}, map[string][]interval{}
	for _, recorded := range exported.Intervals {
		byRule[recorded.Rule] = append(byRule[recorded.Rule], recorded)
	}
	var missing []interval
	for _, recorded := range byRule[""] {
		missing = append(missing, recorded.getInterval())
	}
	missingSet := newIntervalSet(missing)
	for index := range windows {
		window, ruleID := &windows[index], windows[index].operation.ruleID
		excessesByRule[ruleID] = append(excessesByRule[ruleID], joinExcesses(slices.Concat(window.excesses, window.baseLoadExcesses))...)
		checked := interval{window.start + maxStampError, window.end - maxStampError}
		if !exported.Until.IsZero() {
			checked.end = min(checked.end, exported.Until.UnixNano()-maxReportAge)
		}
		if !c.countExemption(exemptCapHistoryWindow, checked.start >= checked.end || missingSet.overlaps(window.interval)) {
			c.compareWindow(window, checked, byRule[ruleID])
		}
	}
	for _, recorded := range exported.Intervals {
		c.checkRecordedCause(&recorded, excessesByRule[recorded.Rule])
	}
}

func (c *depotChecker) compareWindow(window *capWindow, checked interval, intervals []RecordedInterval) {
	o, tolerance := window.operation, maxStampError+c.clocks.errorBound+int64(c.options.StoreClockLag)
	var coveredTime int64
	lasting := window.listLastingExcesses()
	first := sort.Search(len(intervals), func(i int) bool { return intervals[i].getInterval().end > checked.start })
	for _, recorded := range intervals[first:] {
		span := recorded.getInterval()
		if span.start >= checked.end {
			break
		}
		coveredTime += span.getOverlap(checked)
		margin := tolerance
		if c.depot.hasSite && recorded.State == "exceeded" {
			margin += maxSiteRounding
		}
		compared := interval{max(span.start+margin, checked.start), min(span.end-margin, checked.end)}
		amps, recordedAmps := window.getHighestExcess(compared), recorded.Excess.Amps
		switch {
		case recorded.Excess.Total != nil:
			recordedAmps = recorded.Excess.Total.Excess
		case recorded.State != "briefly_exceeded" || lasting.overlaps(compared):
		default:
			recordedAmps = max(recorded.BriefExcesses.HighestAmps, recorded.BriefExcesses.HighestWatts)
		}
		if recorded.State != "gap" {
			c.countComparison(checkHistoryExcesses, recordedAmps >= amps, "rule %s version %d was exceeded by %d, but the history has %s by %d from %s to %s, and brief excesses of up to %d A",
				o.ruleID, o.write.version, amps, recorded.State, recordedAmps, formatTime(span.start), formatTime(span.end), recorded.BriefExcesses.HighestAmps)
		}
	}
	c.countComparison(checkHistoryCoverage, coveredTime >= checked.end-checked.start-tolerance, "rule %s version %d was active from %s to %s, but the history covers only %v of that",
		o.ruleID, o.write.version, formatTime(checked.start), formatTime(checked.end), time.Duration(coveredTime))
}

// checkRecordedCause allows for what an owner cannot know: after a fault it counts a
// silent charger for a lease, whatever that charger really has.
func (c *depotChecker) checkRecordedCause(recorded *RecordedInterval, excesses []interval) {
	span := recorded.getInterval()
	followsFault := c.run.unhealthy.overlaps(interval{span.start - ownerLeaseDuration, span.end})
	switch duration := span.end - span.start; {
	case recorded.State == "exceeded" && duration >= minListedExcess && recorded.Excess.Total == nil:
		isReal := slices.ContainsFunc(excesses, func(excess interval) bool { return excess.getOverlap(span) > 0 })
		c.countComparison(checkHistoryCauses, isReal || c.countExemption(exemptCapHistoryCause, followsFault), "the history has rule %s as exceeded from %s to %s, without an excess or a fault",
			recorded.Rule, formatTime(span.start), formatTime(span.end))
	case recorded.State == "gap" && duration >= maxReportAge && recorded.Rule != "":
		c.countComparison(checkHistoryCauses, c.run.unhealthy.overlaps(span), "the history of rule %s has a gap from %s to %s, without a fault",
			recorded.Rule, formatTime(span.start), formatTime(span.end))
	}
}
