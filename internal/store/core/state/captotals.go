package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const maxBlamedDepotCount = 16

// recordTotalExcesses follows each division. No owner can tell whether a total holds,
// because budgets move while it does.
func (s *State) recordTotalExcesses() {
	for _, total := range s.totals.list {
		open := s.capHistory.loadOpenPeriod(total.rule.Id)
		if open == nil {
			continue
		}
		previous, measured := open.TotalExcess, s.measureTotalExcess(total)
		switch {
		case previous == nil && measured == nil:
			continue
		case measured == nil:
			s.endTotalExcess(open)
		case previous == nil || measured.Excess != previous.Total.Excess && caphistory.IsSplitDue(previous, s.clock.unixMicros):
			s.endTotalExcess(open)
			rule := total.rule
			open.TotalExcess = &wire.CapExcess{
				RuleId: rule.Id, FirstVersion: rule.Version, Version: rule.Version, IsSafety: rule.IsSafety(),
				Start: s.clock.unixMicros, IsContinuation: previous != nil, Total: measured,
			}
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
	var blamed []*wire.Budget
	for _, budget := range total.budgets {
		if budget.IsScheduled {
			continue
		}
		free.Take(s.depots[budget.DepotId].listWeights(total.rule, 0), budget.HeldAmps)
		if budget.HeldAmps > budget.Amps {
			blamed = append(blamed, budget)
		}
	}
	index := slices.IndexFunc(free, func(units int64) bool { return units < 0 })
	if index < 0 {
		return nil
	}
	excess := &wire.TotalExcess{IsInWatts: index > 0 || total.rule.TotalMaxAmps == nil, Cap: limits[index], Excess: -free[index]}
	slices.SortStableFunc(blamed, func(a, b *wire.Budget) int { return cmp.Compare(b.HeldAmps-b.Amps, a.HeldAmps-a.Amps) })
	for _, budget := range blamed[:min(len(blamed), maxBlamedDepotCount)] {
		excess.Depots = append(excess.Depots, &wire.ExcessDepot{Id: budget.DepotId, HeldAmps: budget.HeldAmps, BudgetAmps: budget.Amps})
	}
	return excess
}
