package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// Preview returns the targets that a change would alter. wide is nil unless the change
// includes other wide rules.
func (s *Snapshot) Preview(change *wire.DepotPreview, wide *policy.WideRules) []*wire.TargetChange {
	p := newPlanner(s.layout, s.demands, s.isFast)
	p.allocate(&s.policy.Limits, s.loads)
	oldTargets := slices.Clone(p.targets)
	p.allocate(&s.previewPolicy(change, wide).Limits, s.loads)
	var changes []*wire.TargetChange
	for index, amps := range p.targets {
		if amps != oldTargets[index] {
			changes = append(changes, &wire.TargetChange{
				DepotId: s.summary.DepotId, ChargerId: s.layout.Chargers[index].ID,
				OldTargetAmps: int32(oldTargets[index]), NewTargetAmps: int32(amps), Plugged: s.chargers[index].demand.MaxAmps > 0,
			})
		}
	}
	return changes
}

// PreviewDemand returns what the depot would ask of the totals after a change.
func (s *Snapshot) PreviewDemand(change *wire.DepotPreview, wide *policy.WideRules) *wire.DemandPreview {
	preview := &wire.DemandPreview{DepotId: s.summary.DepotId}
	if s.layout.Root != layout.NoCircuit {
		model, limits := s.demandModel, s.previewPolicy(change, wide)
		model.isFrozen = false // The change may stop vehicles that have a target now.
		preview.Demand, preview.FixedAmps = model.computeDemand(allocator.New(s.layout), limits, s.budgetIDs), int32(model.sumFixed(limits.WorstBaseLoad))
	}
	return preview
}

func (s *Snapshot) previewPolicy(change *wire.DepotPreview, wide *policy.WideRules) *policy.Policy {
	limits := s.policy.Clone()
	if wide != nil {
		limits.SetWideRules(wide.Select(s.summary.Labels, s.timeZone))
	}
	limits.Apply(change.PutRules, change.DeletedRuleIds)
	if change.Reading != nil {
		readings := s.readings.Clone()
		readings.Add(0, meter.Reading{Reading: change.Reading})
		setBaseLoad(limits, readings)
	}
	return limits
}
