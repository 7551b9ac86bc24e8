package report

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Preview returns the targets that a change would alter. wide is nil unless the change
// includes other wide rules.
func (s *Snapshot) Preview(change *wire.DepotPreview, wide *policy.WideRules) []*wire.TargetChange {
	changed := s.previewPolicy(change, wide)
	oldTargets, _ := s.predictTargets(s.Policy, s.Demands)
	newTargets, firstTargets := s.predictTargets(changed, s.Demands)
	// A change may show only once the minimum pauses and increase intervals have ended.
	if lasting := s.DemandModel.Demands; !slices.Equal(lasting, s.Demands) {
		oldLasting, _ := s.predictTargets(s.Policy, lasting)
		newLasting, _ := s.predictTargets(changed, lasting)
		for index := range lasting {
			if oldTargets[index] == newTargets[index] {
				oldTargets[index], newTargets[index] = oldLasting[index], newLasting[index]
			}
		}
	}
	var changes []*wire.TargetChange
	for index, amps := range newTargets {
		isPausedFirst := s.Loads[index].IsRunning && s.Chargers[index].TargetAmps > 0 && firstTargets[index] == 0 && amps > 0
		if amps != oldTargets[index] || isPausedFirst {
			changes = append(changes, &wire.TargetChange{
				DepotId: s.Summary.DepotId, ChargerId: s.Layout.Chargers[index].ID, OldTargetAmps: int32(oldTargets[index]), NewTargetAmps: int32(amps),
				Plugged: s.Chargers[index].Demand.MaxAmps > 0, IsPausedFirst: isPausedFirst,
			})
		}
	}
	return changes
}

// predictTargets returns the targets once all chargers that answer have followed rules, and those until then.
func (s *Snapshot) predictTargets(rules *policy.Policy, demands []allocator.Demand) (targets, firstTargets []unit.Amps) {
	needsNewCuts := func(counter int32) bool {
		return rules.Caps[counter] < min(s.Policy.Caps[counter], s.Ledger.GetBound(counter))
	}
	limits := rules.Limits.Clone()
	for _, counter := range s.FrozenCounters {
		if !needsNewCuts(counter) && s.Ledger.GetReserved(counter) > rules.Caps[counter] {
			allocation.FreezeCounter(s.Layout, limits, counter, func(index int) unit.Amps { return s.Chargers[index].KeptAmps })
		}
	}
	p, loads := allocation.NewPlanner(s.Layout, demands, s.IsFast), slices.Clone(s.Loads)
	p.Order = s.Order
	limits = p.Allocate(limits, loads)
	targets = slices.Clone(p.Targets)
	for index := range loads {
		for _, counter := range s.Layout.Chargers[index].Counters {
			if l := &loads[index]; needsNewCuts(counter) {
				l.NeedsCuts = true
				l.IsUnderPendingSafetyCap = l.IsUnderPendingSafetyCap || rules.SafetyCaps[counter] < s.Ledger.GetBound(counter)
			}
		}
	}
	p.LowerPromptChargers(limits, loads, p.Targets)
	return targets, p.Targets
}

// PreviewDemand returns what the depot would ask of the totals after a change.
func (s *Snapshot) PreviewDemand(change *wire.DepotPreview, wide *policy.WideRules) *wire.DemandPreview {
	preview := &wire.DemandPreview{DepotId: s.Summary.DepotId}
	if s.Layout.Root != layout.NoCircuit {
		model, limits := s.DemandModel, s.previewPolicy(change, wide)
		model.IsFrozen = false // The change may stop vehicles that have a target now.
		preview.Demand, preview.FixedAmps = model.ComputeDemand(allocator.New(s.Layout), limits, s.BudgetIDs), int32(model.SumFixed(limits.WorstBaseLoad))
		preview.MaxBaseLoadAmps = int32(s.Layout.GetHighestPhase(limits.WorstBaseLoad, s.Layout.Root))
	}
	return preview
}

func (s *Snapshot) previewPolicy(change *wire.DepotPreview, wide *policy.WideRules) *policy.Policy {
	limits := s.Policy.Clone()
	if wide != nil {
		limits.SetWideRules(wide.Select(s.Summary.Labels, s.TimeZone))
	}
	limits.Apply(change.PutRules, change.DeletedRuleIds)
	if change.Reading != nil {
		// A saved reading may have taken the dry run's revision.
		readings, reading := s.Readings.Clone(), change.Reading.CloneVT()
		reading.Revision = math.MaxUint64
		readings.Add(0, meter.Reading{Reading: reading})
		limits.SetBaseLoad(readings.SumBaseLoad(meter.Stale), readings.SumBaseLoad(meter.Valid))
	}
	return limits
}
