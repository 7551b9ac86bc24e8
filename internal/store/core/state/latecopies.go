package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// isHarmlessAsLateCopy reports whether write may be applied although its record may have been evicted: it
// can undo no newer write, or it is a cut, and to repeat a cut is safer than to refuse one.
func (s *State) isHarmlessAsLateCopy(caller *wire.Token, write *wire.Write) bool {
	if s.isReplaying(migrate.RefusedConditionalLateCopies) {
		return s.hasOnlySafetyCuts(caller, write)
	}
	switch change := write.Change.(type) {
	case *wire.Write_Rules:
		return !slices.ContainsFunc(change.Rules.Operations, func(operation *wire.RuleOperation) bool {
			// A rule that must not exist may have been created and deleted since.
			return operation.GetIfVersion() == 0 && !namesVersions(operation.Precondition) && !s.rules.IsSafetyCut(caller, operation)
		})
	case *wire.Write_Topology:
		return namesVersions(change.Topology.Precondition) || len(change.Topology.PutDepots)+len(change.Topology.DeletedDepotIds) == 0
	case *wire.Write_Planning:
		return !slices.ContainsFunc(change.Planning.Operations, func(operation *wire.PlanningOperation) bool { return !namesVersions(operation.Precondition) })
	case *wire.Write_Reading:
		return change.Reading.Sequence != nil || s.raisesBaseLoad(change.Reading)
	}
	return false
}

// namesVersions reports whether precondition, which may be nil, holds only for versions that its caller has seen.
func namesVersions(precondition *wire.Precondition) bool {
	return len(precondition.GetIfMatch().GetVersions()) > 0 && !precondition.IfMatch.Any
}

func (s *State) hasOnlySafetyCuts(caller *wire.Token, write *wire.Write) bool {
	operations := write.GetRules().GetOperations()
	return len(operations) > 0 && !slices.ContainsFunc(operations, func(operation *wire.RuleOperation) bool { return !s.rules.IsSafetyCut(caller, operation) })
}

// raisesBaseLoad reports whether reading is above the valid reading of its circuit on some phase, and below it on none.
func (s *State) raisesBaseLoad(reading *wire.Reading) bool {
	target := s.fleet.Depots[reading.DepotId]
	if target == nil || target.Summary == nil {
		return false
	}
	reading = &wire.Reading{CircuitId: reading.CircuitId, Amps: target.Summary.ResolveAmps(reading)}
	return slices.ContainsFunc(target.Readings, func(latest *wire.Reading) bool {
		isValid := latest.CircuitId == reading.CircuitId && !latest.IsStale && s.isReadingRecent(latest) && len(latest.Amps) == len(reading.Amps)
		return isValid && !slices.Equal(reading.Amps, latest.Amps) && slices.Equal(reading.Amps, listHighestAmps(reading, latest))
	})
}

// watchAbsentRules precedes the record of a refusal that does not end its call.
func (s *State) watchAbsentRules(operations []*wire.RuleOperation) {
	s.absentRules.MakeRoom()
	for _, operation := range operations {
		if s.rules.Set.GetRule(operation.Id) == nil {
			s.absentRules.Watch(operation.Id, s.revision)
		}
	}
}

// hashTargetVersions covers the ETags of the rules, the planning items or the topology that write replaces. The result is never 0.
func (s *State) hashTargetVersions(write *wire.Write) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	if write.GetTopology() != nil {
		hash = s.fleet.TopologyRevision
	}
	for _, operation := range write.GetRules().GetOperations() {
		version := s.rules.Set.GetRule(operation.Id).GetVersion()
		if version == 0 {
			version = s.absentRules.GetVersion(operation.Id)
		}
		hash = (hash^hash>>32)*multiplier + version
	}
	for _, operation := range write.GetPlanning().GetOperations() {
		hash = (hash^hash>>32)*multiplier + s.getPlanningVersion(operation)
	}
	return hash | 1<<63
}
