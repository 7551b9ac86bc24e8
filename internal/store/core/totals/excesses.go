package totals

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const (
	maxNamedDepotCount = 16
	// maxIntervalCount divisions last at least 3 s, unless rules or the topology change.
	maxIntervalCount = 16
)

// recordTotalExcesses follows each division. No owner can tell whether a total holds,
// because budgets move while it does.
func (v *Divider) recordTotalExcesses() {
	for _, total := range v.Table.List {
		if !v.Host.GetCapRecorder().HasOpenPeriod(total.Rule.Id) {
			continue
		}
		heldAmps := total.ListHeldAmps()
		measured := v.MeasureTotalExcess(total, heldAmps)
		isEstimate := !v.Fleet.IsReplaying(migrate.TotalHistoryWithoutIntervals) && slices.ContainsFunc(total.Budgets, func(budget *wire.Budget) bool {
			return !budget.IsScheduled && budget.IsEstimate || v.isLoadUnknown(budget)
		})
		if !v.Fleet.IsReplaying(migrate.TotalHistoryWithoutIntervals) {
			kept := total.Intervals[max(len(total.Intervals)+1-maxIntervalCount, 0):]
			total.Intervals = append(slices.Clip(kept), &wire.DivisionInterval{StartUnixMicros: v.Rules.Clock.UnixMicros, HeldAmps: heldAmps, IsEstimate: isEstimate})
		}
		// Until a depot has reported, the store knows neither its base load nor its uncontrolled chargers.
		if measured == nil && isEstimate && slices.ContainsFunc(total.Budgets, v.isLoadUnknown) {
			measured = &wire.TotalExcess{}
		}
		if v.Host.GetCapRecorder().RecordTotal(total.Rule, caplog.TotalMeasurement{Excess: measured, IsEstimate: isEstimate, FollowsRise: len(total.Intervals) > 1 || total.continuesVersion}) {
			v.Table.scheduleDivision()
		}
	}
}

// isLoadUnknown reports whether the depot of an active budget has not reported, has an unproven report, is held, or cannot know its own voltage and base load.
func (v *Divider) isLoadUnknown(budget *wire.Budget) bool {
	return !budget.IsScheduled && (budget.ReportedVersion == 0 || budget.IsUnproven || v.Host.GetHold(budget.DepotId) != nil || !v.Fleet.IsReplaying(migrate.HistoryInState) && v.Fleet.Depots[budget.DepotId].Loads.IsPlaceholder)
}

// recordUsageRise precedes the application of usage to budget. A wire.LoadRise may date the same rise earlier.
func (v *Divider) recordUsageRise(depotID string, budget *wire.Budget, usage *wire.BudgetUsage) {
	rule := v.Table.findTotal(usage.RuleId).Rule
	if !rule.HasCapHistory() || budget.IsScheduled || usage.HeldFromUnixMicros != 0 || usage.HeldAmps <= budget.HeldAmps {
		return
	}
	// The first report after a scheduled start is about the time from that start.
	v.recordTotalRise(depotID, rule.Id, rule.IsSafety(), &wire.LoadRise{
		Start: cmp.Or(budget.HeldFromUnixMicros, v.Rules.Clock.UnixMicros), PeakAmps: usage.HeldAmps, AddedAmps: usage.HeldAmps, IsEstimate: usage.IsEstimate || usage.IsClamped,
	})
}

// RecordLoadRise records the rise for each total that it names.
func (v *Divider) RecordLoadRise(depotID string, rise *wire.LoadRise) {
	for _, ruleID := range rise.SafetyTotalIds {
		v.recordTotalRise(depotID, ruleID, true, rise)
	}
	for _, ruleID := range rise.UtilityTotalIds {
		v.recordTotalRise(depotID, ruleID, false, rise)
	}
}

// recordTotalRise raises what the depot held in the intervals since the rise, for the next division to record.
// Before a total's first interval the other depots' loads are no longer known, so that time becomes a gap.
func (v *Divider) recordTotalRise(depotID, ruleID string, isSafety bool, rise *wire.LoadRise) {
	if v.Fleet.IsReplaying(migrate.TotalHistoryWithoutIntervals) {
		return
	}
	total, gapEnd := v.Table.findTotal(ruleID), v.Rules.Clock.UnixMicros
	if index, exists := total.findBudgetIndex(depotID); exists {
		for _, interval := range slices.Backward(total.Intervals) {
			heldAmps, raisedMicros := &interval.HeldAmps[index], max(rise.Start, interval.StartUnixMicros)
			*heldAmps = max(*heldAmps, min(*heldAmps+rise.AddedAmps, rise.PeakAmps))
			interval.RaisedUnixMicros = min(cmp.Or(interval.RaisedUnixMicros, raisedMicros), raisedMicros)
			interval.IsEstimate = interval.IsEstimate || rise.IsEstimate
			if gapEnd = interval.StartUnixMicros; gapEnd <= rise.Start {
				break
			}
		}
		v.Table.scheduleDivision()
	}
	if rise.Start < gapEnd {
		v.Host.GetCapRecorder().RecordExcess(depotID, &wire.CapExcess{
			RuleId: ruleID, Version: *v.Revision, IsSafety: isSafety, Start: rise.Start, End: gapEnd, IsEstimate: true, StartsWithVersion: new(false),
		})
	}
}

// recordTotalPeaks precedes each division, and each change of the totals' depots or phases.
func (v *Divider) recordTotalPeaks() {
	for _, total := range v.Table.List {
		if peak := v.takeTotalPeak(total); peak != nil {
			v.Host.GetCapRecorder().RecordExcess("", peak)
		}
	}
}

// takeTotalPeak returns the highest excess that the unrecorded rises have caused, or nil.
// It ends now, because the depots' cuts may have ended it before the next division.
func (v *Divider) takeTotalPeak(total *Total) (peak *wire.CapExcess) {
	for _, interval := range total.Intervals {
		start := interval.RaisedUnixMicros
		if interval.RaisedUnixMicros = 0; start == 0 || start >= v.Rules.Clock.UnixMicros {
			continue
		}
		switch measured := v.MeasureTotalExcess(total, interval.HeldAmps); {
		case measured == nil:
			continue
		case peak == nil:
			peak = caplog.NewTotalExcess(total.Rule, start, measured)
			peak.End, peak.StartsWithVersion = v.Rules.Clock.UnixMicros, new(false)
		case measured.IsInWatts == peak.Total.IsInWatts && measured.Excess > peak.Total.Excess:
			peak.Total = measured
		}
		peak.IsEstimate = peak.IsEstimate || interval.IsEstimate
	}
	return peak
}

// MeasureTotalExcess returns nil if heldAmps, which is indexed like the budgets, fits the total.
func (v *Divider) MeasureTotalExcess(total *Total, heldAmps []int32) *wire.TotalExcess {
	limits := appendLimits(nil, total.Rule)
	free := slices.Clone(limits)
	var exceeding []*wire.ExcessDepot
	for index, budget := range total.Budgets {
		depot := v.Fleet.Depots[budget.DepotId]
		if budget.IsScheduled || depot == nil { // A depot that has drained keeps its budget until the end of the entry.
			continue
		}
		free.Take(depot.ListWeights(total.Rule, 0), budget.SubtractDuplicates(heldAmps[index]))
		if heldAmps[index] > budget.Amps {
			named := &wire.ExcessDepot{Id: budget.DepotId, HeldAmps: heldAmps[index], BudgetAmps: budget.Amps}
			if !v.Fleet.IsReplaying(migrate.TotalHistoryWithoutIntervals) {
				named.BaseLoadAmps = min(budget.MaxBaseLoadAmps, named.HeldAmps)
			}
			exceeding = append(exceeding, named)
		}
	}
	index := slices.IndexFunc(free, func(units int64) bool { return units < 0 })
	if index < 0 {
		return nil
	}
	slices.SortStableFunc(exceeding, func(a, b *wire.ExcessDepot) int { return cmp.Compare(b.HeldAmps-b.BudgetAmps, a.HeldAmps-a.BudgetAmps) })
	return &wire.TotalExcess{
		IsInWatts: index > 0 || total.Rule.TotalMaxAmps == nil, Cap: limits[index], Excess: -free[index], Depots: exceeding[:min(len(exceeding), maxNamedDepotCount)],
	}
}
