package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// loadRise is the owner's part of the totals' history. The store sums the depots' budget reports, but
// those do not say when a load rose, and a cut may undo the rise before any of them is committed.
type loadRise struct {
	unsavedChange
	// record is replaced, never modified.
	record *wire.LoadRise
	// reportedAmps is the lowest held_amps of an active budget in the latest budget report, or 0.
	reportedAmps unit.Amps
}

func (l *loadRise) setReported(report *wire.BudgetReport) {
	l.reportedAmps = unit.Unlimited
	for _, usage := range report.Usages {
		if usage.HeldFromUnixMicros == 0 {
			l.reportedAmps = min(l.reportedAmps, unit.Amps(usage.HeldAmps))
		}
	}
	if l.reportedAmps == unit.Unlimited {
		l.reportedAmps = 0
	}
}

// add merges rise with one that no committed write has carried.
func (l *loadRise) add(rise *wire.LoadRise) {
	if earlier := l.record; l.exists {
		rise.SafetyTotalIds, rise.UtilityTotalIds = mergeIDs(rise.SafetyTotalIds, earlier.SafetyTotalIds), mergeIDs(rise.UtilityTotalIds, earlier.UtilityTotalIds)
		rise.Start, rise.PeakAmps = min(rise.Start, earlier.Start), max(rise.PeakAmps, earlier.PeakAmps)
		rise.AddedAmps, rise.IsEstimate = min(rise.AddedAmps+earlier.AddedAmps, rise.PeakAmps), rise.IsEstimate || earlier.IsEstimate
	}
	l.record, l.unsavedChange = rise, unsavedChange{exists: true}
}

func mergeIDs(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// checkLoadRise reports it if the unchecked changes have taken the depot above what the store counts for it.
func (r *Reconciler) checkLoadRise() {
	if len(r.totals.budgetIDs) == 0 || r.layout.Root == layout.NoCircuit {
		return
	}
	h, budgetAmps := &r.history, unit.Unlimited
	rise := &wire.LoadRise{Start: int64(h.unchecked.storeTime)}
	for _, id := range r.totals.budgetIDs {
		totalID, _ := wire.ParseBudgetID(id)
		budget, total := r.policy.GetRule(id), r.policy.GetRule(totalID)
		switch {
		case budget == nil || !total.HasCapHistory():
			continue
		case total.IsSafety():
			rise.SafetyTotalIds = append(rise.SafetyTotalIds, totalID)
		default:
			rise.UtilityTotalIds = append(rise.UtilityTotalIds, totalID)
		}
		budgetAmps = min(budgetAmps, unit.Amps(*budget.MaxAmps))
	}
	countedAmps, peakAmps, addedAmps := max(budgetAmps, h.rise.reportedAmps), unit.Amps(0), h.unchecked.addedBaseLoadAmps
	for counter := range r.layout.IterateCounters(r.layout.Root) {
		recent := period{since: h.unchecked.since}
		peakAmps, addedAmps = max(peakAmps, r.getHighestLoad(counter, recent)), max(addedAmps, r.getHighestLoad(counter, present)-countedAmps)
		rise.IsEstimate = rise.IsEstimate || r.measureCap(counter, countedAmps, recent).IsEstimate
	}
	if peakAmps > countedAmps && addedAmps > 0 {
		rise.PeakAmps, rise.AddedAmps = int32(peakAmps), int32(addedAmps)
		h.rise.add(rise)
		r.authority.RequestWrite()
	}
}
