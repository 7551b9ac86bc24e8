package state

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
func (s *State) recordTotalExcesses() {
	for _, total := range s.totals.list {
		if !s.capLog.HasOpenPeriod(total.rule.Id) {
			continue
		}
		heldAmps := total.listHeldAmps()
		measured := s.measureTotalExcess(total, heldAmps)
		isEstimate := !s.isReplaying(migrate.TotalHistoryWithoutIntervals) && slices.ContainsFunc(total.budgets, func(budget *wire.Budget) bool {
			return !budget.IsScheduled && budget.IsEstimate || s.isLoadUnknown(budget)
		})
		if !s.isReplaying(migrate.TotalHistoryWithoutIntervals) {
			kept := total.intervals[max(len(total.intervals)+1-maxIntervalCount, 0):]
			total.intervals = append(slices.Clip(kept), &wire.DivisionInterval{StartUnixMicros: s.clock.unixMicros, HeldAmps: heldAmps, IsEstimate: isEstimate})
		}
		// Until a depot has reported, the store knows neither its base load nor its uncontrolled chargers.
		if measured == nil && isEstimate && slices.ContainsFunc(total.budgets, s.isLoadUnknown) {
			measured = &wire.TotalExcess{}
		}
		if s.getCapRecorder().RecordTotal(total.rule, caplog.TotalMeasurement{Excess: measured, IsEstimate: isEstimate, FollowsRise: len(total.intervals) > 1}) {
			s.totals.scheduleDivision()
		}
	}
}

// isLoadUnknown reports whether the depot of an active budget has not reported, has had its report clamped, is held, or cannot know its own voltage and base load.
func (s *State) isLoadUnknown(budget *wire.Budget) bool {
	return !budget.IsScheduled && (budget.ReportedVersion == 0 || budget.IsClamped || s.getHold(budget.DepotId) != nil || !s.isReplaying(migrate.HistoryInState) && s.depots[budget.DepotId].loads.isPlaceholder)
}

// recordUsageRise precedes the application of usage to budget. A wire.LoadRise may date the same rise earlier.
func (s *State) recordUsageRise(depotID string, budget *wire.Budget, usage *wire.BudgetUsage) {
	rule := s.totals.findTotal(usage.RuleId).rule
	if !rule.HasCapHistory() || budget.IsScheduled || usage.HeldFromUnixMicros != 0 || usage.HeldAmps <= budget.HeldAmps {
		return
	}
	// The first report after a scheduled start is about the time from that start.
	s.recordTotalRise(depotID, rule.Id, rule.IsSafety(), &wire.LoadRise{
		Start: cmp.Or(budget.HeldFromUnixMicros, s.clock.unixMicros), PeakAmps: usage.HeldAmps, AddedAmps: usage.HeldAmps, IsEstimate: usage.IsEstimate || usage.IsClamped,
	})
}

func (s *State) recordLoadRise(depotID string, rise *wire.LoadRise) {
	for _, ruleID := range rise.SafetyTotalIds {
		s.recordTotalRise(depotID, ruleID, true, rise)
	}
	for _, ruleID := range rise.UtilityTotalIds {
		s.recordTotalRise(depotID, ruleID, false, rise)
	}
}

// recordTotalRise raises what the depot held in the intervals since the rise, for the next division to record.
// Before a total's first interval the other depots' loads are no longer known, so that time becomes a gap.
func (s *State) recordTotalRise(depotID, ruleID string, isSafety bool, rise *wire.LoadRise) {
	if s.isReplaying(migrate.TotalHistoryWithoutIntervals) {
		return
	}
	total, gapEnd := s.totals.findTotal(ruleID), s.clock.unixMicros
	if index, exists := total.findBudgetIndex(depotID); exists {
		for _, interval := range slices.Backward(total.intervals) {
			heldAmps, raisedMicros := &interval.HeldAmps[index], max(rise.Start, interval.StartUnixMicros)
			*heldAmps = max(*heldAmps, min(*heldAmps+rise.AddedAmps, rise.PeakAmps))
			interval.RaisedUnixMicros = min(cmp.Or(interval.RaisedUnixMicros, raisedMicros), raisedMicros)
			interval.IsEstimate = interval.IsEstimate || rise.IsEstimate
			if gapEnd = interval.StartUnixMicros; gapEnd <= rise.Start {
				break
			}
		}
		s.totals.scheduleDivision()
	}
	if rise.Start < gapEnd {
		s.getCapRecorder().RecordExcess(depotID, &wire.CapExcess{
			RuleId: ruleID, Version: s.revision, IsSafety: isSafety, Start: rise.Start, End: gapEnd, IsEstimate: true, StartsWithVersion: new(false),
		})
	}
}

// recordTotalPeaks precedes each division, and each change of the totals' depots or phases.
func (s *State) recordTotalPeaks() {
	for _, total := range s.totals.list {
		if peak := s.takeTotalPeak(total); peak != nil {
			s.getCapRecorder().RecordExcess("", peak)
		}
	}
}

// takeTotalPeak returns the highest excess that the unrecorded rises have caused, or nil.
// It ends now, because the depots' cuts may have ended it before the next division.
func (s *State) takeTotalPeak(total *total) (peak *wire.CapExcess) {
	for _, interval := range total.intervals {
		start := interval.RaisedUnixMicros
		if interval.RaisedUnixMicros = 0; start == 0 || start >= s.clock.unixMicros {
			continue
		}
		switch measured := s.measureTotalExcess(total, interval.HeldAmps); {
		case measured == nil:
			continue
		case peak == nil:
			peak = caplog.NewTotalExcess(total.rule, start, measured)
			peak.End, peak.StartsWithVersion = s.clock.unixMicros, new(false)
		case measured.IsInWatts == peak.Total.IsInWatts && measured.Excess > peak.Total.Excess:
			peak.Total = measured
		}
		peak.IsEstimate = peak.IsEstimate || interval.IsEstimate
	}
	return peak
}

// measureTotalExcess returns nil if heldAmps, which is indexed like the budgets, fits the total.
func (s *State) measureTotalExcess(total *total, heldAmps []int32) *wire.TotalExcess {
	limits := appendLimits(nil, total.rule)
	free := slices.Clone(limits)
	var exceeding []*wire.ExcessDepot
	for index, budget := range total.budgets {
		depot := s.depots[budget.DepotId]
		if budget.IsScheduled || depot == nil { // A depot that has drained keeps its budget until the end of the entry.
			continue
		}
		free.Take(depot.listWeights(total.rule, 0), budget.SubtractDuplicates(heldAmps[index]))
		if heldAmps[index] > budget.Amps {
			named := &wire.ExcessDepot{Id: budget.DepotId, HeldAmps: heldAmps[index], BudgetAmps: budget.Amps}
			if !s.isReplaying(migrate.TotalHistoryWithoutIntervals) {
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
		IsInWatts: index > 0 || total.rule.TotalMaxAmps == nil, Cap: limits[index], Excess: -free[index], Depots: exceeding[:min(len(exceeding), maxNamedDepotCount)],
	}
}
