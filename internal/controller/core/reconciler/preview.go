package reconciler

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Preview returns the targets that a change would alter. wide is nil unless the change
// includes other wide rules.
func (s *Snapshot) Preview(change *wire.DepotPreview, wide *policy.WideRules) []*wire.TargetChange {
	changed := s.previewPolicy(change, wide)
	oldTargets, _ := s.predictTargets(s.policy, s.demands)
	newTargets, firstTargets := s.predictTargets(changed, s.demands)
	// A change may show only once the minimum pauses and increase intervals have ended.
	if lasting := s.demandModel.demands; !slices.Equal(lasting, s.demands) {
		oldLasting, _ := s.predictTargets(s.policy, lasting)
		newLasting, _ := s.predictTargets(changed, lasting)
		for index := range lasting {
			if oldTargets[index] == newTargets[index] {
				oldTargets[index], newTargets[index] = oldLasting[index], newLasting[index]
			}
		}
	}
	var changes []*wire.TargetChange
	for index, amps := range newTargets {
		isPausedFirst := s.loads[index].isRunning && s.chargers[index].targetAmps > 0 && firstTargets[index] == 0 && amps > 0
		if amps != oldTargets[index] || isPausedFirst {
			changes = append(changes, &wire.TargetChange{
				DepotId: s.summary.DepotId, ChargerId: s.layout.Chargers[index].ID, OldTargetAmps: int32(oldTargets[index]), NewTargetAmps: int32(amps),
				Plugged: s.chargers[index].demand.MaxAmps > 0, IsPausedFirst: isPausedFirst,
			})
		}
	}
	return changes
}

// predictTargets returns the targets once all chargers that answer have followed rules, and those until then.
func (s *Snapshot) predictTargets(rules *policy.Policy, demands []allocator.Demand) (targets, firstTargets []unit.Amps) {
	needsNewCuts := func(counter int32) bool {
		return rules.Caps[counter] < min(s.policy.Caps[counter], s.ledger.GetBound(counter))
	}
	limits := rules.Limits.Clone()
	for _, counter := range s.frozenCounters {
		if !needsNewCuts(counter) && s.ledger.GetReserved(counter) > rules.Caps[counter] {
			freezeCounter(s.layout, limits, counter, func(index int) unit.Amps { return s.chargers[index].keptAmps })
		}
	}
	p, loads := newPlanner(s.layout, demands, s.isFast), slices.Clone(s.loads)
	limits = p.allocate(limits, loads)
	targets = slices.Clone(p.targets)
	for index := range loads {
		for _, counter := range s.layout.Chargers[index].Counters {
			if l := &loads[index]; needsNewCuts(counter) {
				l.needsCuts = true
				l.isUnderPendingSafetyCap = l.isUnderPendingSafetyCap || rules.SafetyCaps[counter] < s.ledger.GetBound(counter)
			}
		}
	}
	p.lowerPromptChargers(limits, loads, p.targets)
	return targets, p.targets
}

// PreviewDemand returns what the depot would ask of the totals after a change.
func (s *Snapshot) PreviewDemand(change *wire.DepotPreview, wide *policy.WideRules) *wire.DemandPreview {
	preview := &wire.DemandPreview{DepotId: s.summary.DepotId}
	if s.layout.Root != layout.NoCircuit {
		model, limits := s.demandModel, s.previewPolicy(change, wide)
		model.isFrozen = false // The change may stop vehicles that have a target now.
		preview.Demand, preview.FixedAmps = model.computeDemand(allocator.New(s.layout), limits, s.budgetIDs), int32(model.sumFixed(limits.WorstBaseLoad))
		preview.MaxBaseLoadAmps = int32(s.layout.GetHighestPhase(limits.WorstBaseLoad, s.layout.Root))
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
		// A saved reading may have taken the dry run's revision.
		readings, reading := s.readings.Clone(), change.Reading.CloneVT()
		reading.Revision = math.MaxUint64
		readings.Add(0, meter.Reading{Reading: reading})
		setBaseLoad(limits, readings)
	}
	return limits
}
