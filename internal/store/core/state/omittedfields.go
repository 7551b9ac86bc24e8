package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// mergeOmittedFields completes the change of prepared with the stored fields that its client may not know, so that all
// checks see what would be saved. It sets prepared.Refusal if a field can be neither kept nor removed.
func (s *State) mergeOmittedFields(prepared *wire.ClientWrite, caller *wire.Token) []*wire.OmittedField {
	merger := schema.Merger{ClientSchema: prepared.Write.ClientSchema}
	switch write := prepared.Write; {
	case prepared.Refusal != nil:
	case write.GetRules() != nil && merger.AffectsRules():
		prepared.Refusal = s.mergeRules(&merger, caller, write.GetRules().Operations)
	case write.GetTopology() != nil && merger.AffectsDepots(write.GetTopology().PutDepots) && isAdmin(caller):
		s.mergeDepots(&merger, write.GetTopology())
	}
	return merger.Omitted
}

// listMergedOperations returns the indexes of those that replace a rule with a field that a client may not know.
func (s *State) listMergedOperations(operations []*wire.RuleOperation) []int {
	return slices.Concat(mapRanges(len(operations), func(start, end int) (indexes []int) {
		var cursor *packed.Cursor
		if len(operations) >= minParallelOperationCount {
			cursor = &packed.Cursor{}
		}
		for offset, operation := range operations[start:end] {
			if operation.Rule != nil && schema.HasLaterRuleField(s.rules.GetEncodedNear(operation.Id, cursor)) {
				indexes = append(indexes, start+offset)
			}
		}
		return indexes
	})...)
}

func (s *State) mergeRules(merger *schema.Merger, caller *wire.Token, operations []*wire.RuleOperation) *wire.Refusal {
	for _, index := range s.listMergedOperations(operations) {
		operation := operations[index]
		stored := s.rules.GetRule(operation.Id)
		// A displaced rule continues under another id, and a rule that the caller may not change must not be revealed.
		if s.authorizeRule(caller, stored) != nil || s.mustDisplaceRule(caller, stored, operation.Rule) {
			continue
		}
		if field := merger.MergeRule(stored, operation.Rule); field != "" {
			refusal := refuse(wire.Refusal_CODE_CONFLICT, "id", operation.Id,
				"the rule would lose its %s, which the request omits and its client may not know; to remove it, send the header Ampgrant-Schema: %d, "+
					"or allow_loosening=true", field, schema.Latest)
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}

func (s *State) mergeDepots(merger *schema.Merger, change *wire.TopologyChange) {
	// The change will be refused, and must not delay the next entry until then.
	if len(change.PutDepots) == 0 || checkTopologySize(s.measureTopologyChange(change)) != nil {
		return
	}
	var stored []*wire.Depot
	addConfig := func(id string) {
		if s.getSummary(id) != nil {
			stored = append(stored, s.depots[id].layout.decode().Config)
		}
	}
	for _, config := range change.PutDepots {
		addConfig(config.Id)
	}
	for _, id := range change.DeletedDepotIds {
		addConfig(id)
	}
	merger.MergeDepots(stored, change.PutDepots)
}
