package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const maxNamedDepotCount = 16

// recordTotalExcesses follows each division. No owner can tell whether a total holds,
// because budgets move while it does.
func (s *State) recordTotalExcesses() {
	for _, total := range s.totals.list {
		open := s.capHistory.loadOpenPeriod(total.rule.Id)
		if open == nil {
			continue
		}
		s.recordTotalPeak(open, total)
		previous, measured := open.TotalExcess, s.measureTotalExcess(total)
		isEstimate := s.IsVersionAtLeast(Version3) && slices.ContainsFunc(total.budgets, func(budget *wire.Budget) bool {
			return !budget.IsScheduled && budget.IsEstimate || isUnreported(budget)
		})
		// Until a depot has reported, the store knows neither its base load nor its uncontrolled chargers.
		if measured == nil && isEstimate && slices.ContainsFunc(total.budgets, isUnreported) {
			measured = &wire.TotalExcess{}
		}
		switch {
		case previous == nil && measured == nil:
			continue
		case measured == nil:
			s.endTotalExcess(open)
		case previous == nil || isEstimate != previous.IsEstimate ||
			measured.Excess != previous.Total.Excess && caphistory.IsSplitDue(previous, s.clock.unixMicros):
			s.endTotalExcess(open)
			open.TotalExcess = newTotalExcess(total, s.clock.unixMicros, measured)
			open.TotalExcess.IsContinuation, open.TotalExcess.IsEstimate = previous != nil && !previous.IsEstimate, isEstimate
		case measured.IsInWatts == previous.Total.IsInWatts && measured.Excess < previous.Total.Excess:
			// Without further divisions the record would keep its first size for as long as it lasts.
			previous.Total.Depots = measured.Depots
			s.totals.scheduleDivision()
		default:
			previous.Total = measured
		}
		s.capHistory.saveOpenPeriod(open)
	}
}

func isUnreported(budget *wire.Budget) bool {
	return !budget.IsScheduled && budget.ReportedVersion == 0
}

// recordTotalPeak records the time from a depot's rise until this division, by which its cuts may have ended the excess.
func (s *State) recordTotalPeak(open *wire.OpenCapPeriod, total *total) {
	excess := newTotalExcess(total, s.clock.unixMicros, s.measureTotalExcess(total))
	for _, budget := range total.budgets {
		excess.Start = min(excess.Start, cmp.Or(budget.RaisedUnixMicros, excess.Start))
		budget.RaisedUnixMicros, budget.PeakHeldAmps = 0, 0
	}
	if excess.End, excess.StartsWithVersion = s.clock.unixMicros, new(false); excess.Total != nil && excess.Start < excess.End && s.addExcess(open, "", excess) {
		s.capHistory.saveOpenPeriod(open)
	}
}

func newTotalExcess(total *total, start int64, measured *wire.TotalExcess) *wire.CapExcess {
	rule := total.rule
	return &wire.CapExcess{RuleId: rule.Id, FirstVersion: rule.Version, Version: rule.Version, IsSafety: rule.IsSafety(), Start: start, Total: measured}
}

func (s *State) endTotalExcess(open *wire.OpenCapPeriod) {
	if excess := open.TotalExcess; excess != nil {
		excess.End, open.TotalExcess = max(s.clock.unixMicros, excess.Start+1), nil
		s.addExcess(open, "", excess)
	}
}

// measureTotalExcess returns nil if what the depots may hold fits the total.
func (s *State) measureTotalExcess(total *total) *wire.TotalExcess {
	limits := appendLimits(nil, total.rule)
	free := slices.Clone(limits)
	var exceeding []*wire.Budget
	for _, budget := range total.budgets {
		if budget.IsScheduled {
			continue
		}
		free.Take(s.depots[budget.DepotId].listWeights(total.rule, 0), max(budget.HeldAmps, budget.PeakHeldAmps))
		if budget.HeldAmps > budget.Amps {
			exceeding = append(exceeding, budget)
		}
	}
	index := slices.IndexFunc(free, func(units int64) bool { return units < 0 })
	if index < 0 {
		return nil
	}
	excess := &wire.TotalExcess{IsInWatts: index > 0 || total.rule.TotalMaxAmps == nil, Cap: limits[index], Excess: -free[index]}
	slices.SortStableFunc(exceeding, func(a, b *wire.Budget) int { return cmp.Compare(b.HeldAmps-b.Amps, a.HeldAmps-a.Amps) })
	for _, budget := range exceeding[:min(len(exceeding), maxNamedDepotCount)] {
		excess.Depots = append(excess.Depots, &wire.ExcessDepot{Id: budget.DepotId, HeldAmps: budget.HeldAmps, BudgetAmps: budget.Amps})
	}
	return excess
}
