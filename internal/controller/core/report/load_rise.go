package report

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// loadRise is the owner's part of the totals' history. The store sums the depots' budget reports, but
// those do not say when a load rose, and a cut may undo the rise before any of them is committed.
type loadRise struct {
	UnsavedChange
	// record is replaced, never modified.
	record *wire.LoadRise
	// reportedAmps is the lowest held_amps of an active budget in the latest budget report, or 0.
	reportedAmps unit.Amps
	// budgetReport exists until the store has that report.
	budgetReport UnsavedChange
	// earlierAmps is the result of getStoredAmps before that report.
	earlierAmps unit.Amps
	// sameStartCount is the number of rises that were added with latestStart.
	latestStart, sameStartCount int64
}

// getStoredAmps returns the least that the store counts for the depot. The latest report may be lost, or arrive late.
func (l *loadRise) getStoredAmps() unit.Amps {
	if l.budgetReport.Exists {
		return min(l.earlierAmps, l.reportedAmps)
	}
	return l.reportedAmps
}

// SetBudgetReport takes each budget report that differs from the one before, when it is queued for the store.
func (h *History) SetBudgetReport(report *wire.BudgetReport) {
	l := &h.rise
	l.earlierAmps = l.getStoredAmps()
	l.reportedAmps, l.budgetReport = unit.Unlimited, UnsavedChange{Exists: true}
	for _, usage := range report.Usages {
		if usage.HeldFromUnixMicros == 0 {
			l.reportedAmps = min(l.reportedAmps, unit.Amps(usage.HeldAmps))
		}
	}
	if l.reportedAmps == unit.Unlimited {
		l.reportedAmps = 0
	}
}

// add merges rise with one that no committed write has carried. The store ignores a record that
// equals the previous one as a repetition, so each further rise with the same start begins 1 µs earlier.
func (l *loadRise) add(rise *wire.LoadRise) {
	if rise.Start != l.latestStart {
		l.latestStart, l.sameStartCount = rise.Start, 0
	}
	rise.Start -= l.sameStartCount
	l.sameStartCount++
	if earlier := l.record; l.Exists {
		rise.SafetyTotalIds, rise.UtilityTotalIds = MergeIDs(rise.SafetyTotalIds, earlier.SafetyTotalIds), MergeIDs(rise.UtilityTotalIds, earlier.UtilityTotalIds)
		rise.Start, rise.PeakAmps = min(rise.Start, earlier.Start-1), max(rise.PeakAmps, earlier.PeakAmps)
		rise.AddedAmps, rise.IsEstimate = min(rise.AddedAmps+earlier.AddedAmps, rise.PeakAmps), rise.IsEstimate || earlier.IsEstimate
	}
	l.record, l.UnsavedChange = rise, UnsavedChange{Exists: true}
}

// MergeIDs returns the sorted union in a new slice.
func MergeIDs(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// checkLoadRise reports it if the unchecked changes have taken the depot above what the store counts for it.
func (h *History) checkLoadRise(d *Depot) (hasRisen bool) {
	if len(d.BudgetIDs) == 0 || d.Layout.Root == layout.NoCircuit {
		return false
	}
	budgetAmps := unit.Unlimited
	rise := &wire.LoadRise{Start: int64(h.unchecked.storeTime)}
	for _, id := range d.BudgetIDs {
		if budget := d.Policy.GetRule(id); budget != nil && d.addTotal(rise, id) {
			budgetAmps = min(budgetAmps, unit.Amps(*budget.MaxAmps))
		}
	}
	countedAmps, peakAmps, addedAmps := max(budgetAmps, h.rise.getStoredAmps()), unit.Amps(0), h.unchecked.addedBaseLoadAmps
	for counter := range d.Layout.IterateCounters(d.Layout.Root) {
		recent := Period{since: h.unchecked.since}
		peakAmps, addedAmps = max(peakAmps, d.GetHighestLoad(counter, recent)), max(addedAmps, d.GetHighestLoad(counter, PresentPeriod)-countedAmps)
		excess := d.MeasureCap(counter, countedAmps, recent)
		rise.IsEstimate = rise.IsEstimate || excess.ConfirmedAmps < excess.Amps
	}
	if peakAmps > countedAmps && addedAmps > 0 {
		rise.PeakAmps, rise.AddedAmps = int32(peakAmps), int32(addedAmps)
		h.rise.add(rise)
		return true
	}
	return false
}

// checkStartedBudget reports what the depot held at a budget's start, if the store may have an outdated report on it.
// That report is replaced after the chargers' cuts, so the store would never learn of a higher load at the start.
func (h *History) checkStartedBudget(d *Depot, budget *wire.Rule) (hasRisen bool) {
	if !h.rise.budgetReport.Exists {
		return false
	}
	m, startsAt := d.measureRecentExcess(budget, h.unchecked.since.Add(-caphistory.MaxConfirmationInterval))
	heldAmps := int32(m.capAmps + m.Amps)
	rise := &wire.LoadRise{Start: int64(startsAt), PeakAmps: heldAmps, AddedAmps: heldAmps, IsEstimate: m.ConfirmedAmps < m.Amps}
	if m.Amps > 0 && startsAt <= d.Clock.GetPassedTime() && d.addTotal(rise, budget.Id) {
		h.rise.add(rise)
		return true
	}
	return false
}

// addTotal names a budget's total in rise, and reports whether that total has a history.
func (d *Depot) addTotal(rise *wire.LoadRise, budgetID string) (hasHistory bool) {
	totalID, _ := wire.ParseBudgetID(budgetID)
	switch total := d.Policy.GetRule(totalID); {
	case !total.HasCapHistory():
		return false
	case total.IsSafety():
		rise.SafetyTotalIds = append(rise.SafetyTotalIds, totalID)
	default:
		rise.UtilityTotalIds = append(rise.UtilityTotalIds, totalID)
	}
	return true
}
