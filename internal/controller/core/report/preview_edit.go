package report

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// PreviewEdit returns the charging vehicles that edit.Config would stop, for good or until their chargers have drained.
// It shares current as without a charging plan, and keeps the depot's present budgets.
func (s *Snapshot) PreviewEdit(edit *wire.DepotPreview, wide *policy.WideRules) (changes []*wire.TargetChange) {
	config := edit.Config
	edited := layout.New(config, s.listLastingDrains(config))
	demands, isFast, loads := make([]allocator.Demand, len(edited.Chargers)), make([]bool, len(edited.Chargers)), make([]allocation.Load, len(edited.Chargers))
	for index := range edited.Chargers {
		next := &edited.Chargers[index]
		previous, exists := s.Layout.FindCharger(next.ID)
		if loads[index] = s.predictLoad(next, previous, exists); exists && !next.Draining {
			demands[index], isFast[index] = s.DemandModel.Demands[previous], s.IsFast[previous]
		}
	}
	before, after := allocation.NewPlanner(s.Layout, s.DemandModel.Demands, s.IsFast), allocation.NewPlanner(edited, demands, isFast)
	before.Allocate(s.Policy.Limits.Clone(), slices.Clone(s.Loads))
	after.Allocate(&s.buildEditedPolicy(edited, wide.Select(config.Labels, config.TimeZone)).Limits, loads)
	isRename := edit.RenamesSkipDrain && edited.DescribeWiring().OnlyRenamesCircuitsOf(s.Layout.DescribeWiring())
	for previous := range s.Layout.Chargers {
		old := &s.Layout.Chargers[previous]
		change := &wire.TargetChange{DepotId: config.Id, ChargerId: old.ID, OldTargetAmps: int32(s.Chargers[previous].TargetAmps), Plugged: true}
		index, exists := edited.FindCharger(old.ID)
		if exists = exists && !edited.Chargers[index].Draining; exists {
			change.NewTargetAmps = int32(after.Targets[index])
			change.IsPausedFirst = change.NewTargetAmps > 0 && (!isRename || s.Loads[previous].Condition == allocation.Silent) && !s.hasSameWiring(old, edited, &edited.Chargers[index])
		}
		isStopped := !exists || change.NewTargetAmps == 0 && before.Targets[previous] > 0
		if s.Chargers[previous].Demand.MaxAmps > 0 && change.OldTargetAmps > 0 && (isStopped || change.IsPausedFirst) {
			changes = append(changes, change)
		}
	}
	return changes
}

func (s *Snapshot) hasSameWiring(old *layout.Charger, edited *layout.Layout, next *layout.Charger) bool {
	return old.PhaseMask == next.PhaseMask && old.Protocol == next.Protocol && slices.Equal(s.Layout.ListCircuitIDs(old), edited.ListCircuitIDs(next))
}

// listLastingDrains returns the chargers that config lacks, and that cannot acknowledge 0 A.
func (s *Snapshot) listLastingDrains(config *wire.Depot) (draining []*wire.DrainingCharger) {
	isConfigured := make(map[string]bool, len(config.Chargers))
	for _, charger := range config.Chargers {
		isConfigured[charger.Id] = true
	}
	for index := range s.Layout.Chargers {
		if old := &s.Layout.Chargers[index]; !isConfigured[old.ID] && s.Loads[index].Condition == allocation.Silent {
			draining = append(draining, &wire.DrainingCharger{
				Charger: &wire.Charger{Id: old.ID, Circuit: old.CircuitID, MaxAmps: int32(old.MaxAmps), PhaseMask: old.PhaseMask}, CircuitIds: s.Layout.ListCircuitIDs(old),
			})
		}
	}
	return draining
}

// predictLoad takes the charger's present index if it exists.
func (s *Snapshot) predictLoad(next *layout.Charger, previous int, exists bool) allocation.Load {
	newFixedLoad := func(amps unit.Amps) allocation.Load {
		return allocation.Load{Condition: allocation.Silent, ExposureAmps: amps, WorstCaseAmps: amps, FixedAmps: amps, RemainingAmps: amps}
	}
	switch isUnbound := !exists || !s.Chargers[previous].IsBound; {
	case isUnbound && next.IsPlanned:
		return newFixedLoad(0)
	case next.OCPP != nil && (isUnbound || next.OCPP.Trust == topology.TrustUncontrolled):
		return newFixedLoad(next.HardwareMaxAmps)
	case !exists:
		return newFixedLoad(0)
	}
	return s.Loads[previous]
}

func (s *Snapshot) buildEditedPolicy(edited *layout.Layout, wide policy.WideSelection) *policy.Policy {
	rules := policy.New(edited, slices.DeleteFunc(s.Policy.ListRules(), func(rule *wire.Rule) bool {
		_, hasCircuit := edited.FindCircuit(rule.Scope.GetCircuit())
		_, hasCharger := edited.FindCharger(rule.Scope.GetCharger())
		return rule.IsWide() || rule.Scope.GetCircuit() != "" && !hasCircuit || rule.Scope.GetCharger() != "" && !hasCharger
	}))
	rules.SetWideRules(wide)
	readings := s.Readings.Clone()
	readings.SetLayout(edited, nil) // A meter may go on using its circuit's former id.
	rules.SetBaseLoad(readings.SumBaseLoad(meter.Stale), readings.SumBaseLoad(meter.Valid))
	return rules
}
