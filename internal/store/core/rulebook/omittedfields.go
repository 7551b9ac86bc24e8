package rulebook

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// MergeOmittedFields completes the change of prepared with the stored fields that its client may not know, so that all
// checks see what would be saved. It sets prepared.Refusal if a field can be neither kept nor removed.
func (b *Book) MergeOmittedFields(prepared *wire.ClientWrite, caller *wire.Token) []*wire.OmittedField {
	merger := schema.Merger{ClientSchema: prepared.Write.ClientSchema}
	switch write := prepared.Write; {
	case prepared.Refusal != nil:
	case write.GetRules() != nil && merger.AffectsRules():
		prepared.Refusal = b.mergeRules(&merger, caller, write.GetRules().Operations)
	case write.GetTopology() != nil && merger.AffectsDepots(write.GetTopology().PutDepots) && access.IsAdmin(caller):
		b.mergeDepots(&merger, write.GetTopology())
	}
	return merger.Omitted
}

// listMergedOperations returns the indexes of those that replace a rule with a field that a client may not know.
func (b *Book) listMergedOperations(operations []*wire.RuleOperation) []int {
	return slices.Concat(MapRanges(len(operations), func(start, end int) (indexes []int) {
		var cursor *packed.Cursor
		if len(operations) >= MinParallelOperationCount {
			cursor = &packed.Cursor{}
		}
		for offset, operation := range operations[start:end] {
			if operation.Rule != nil && schema.HasLaterRuleField(b.Set.GetEncodedNear(operation.Id, cursor)) {
				indexes = append(indexes, start+offset)
			}
		}
		return indexes
	})...)
}

func (b *Book) mergeRules(merger *schema.Merger, caller *wire.Token, operations []*wire.RuleOperation) *wire.Refusal {
	for _, index := range b.listMergedOperations(operations) {
		operation := operations[index]
		stored := b.Set.GetRule(operation.Id)
		// A displaced rule continues under another id, and a rule that the caller may not change must not be revealed.
		if b.Access.AuthorizeRule(caller, stored) != nil || b.mustDisplaceRule(caller, stored, operation.Rule) {
			continue
		}
		if field := merger.MergeRule(stored, operation.Rule); field != "" {
			refusal := refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", operation.Id,
				"the rule would lose its %s, which the request omits and its client may not know; to remove it, send the header Ampgrant-Schema: %d, "+
					"or allow_loosening=true", field, schema.Latest)
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}

func (b *Book) mergeDepots(merger *schema.Merger, change *wire.TopologyChange) {
	// The change will be refused, and must not delay the next entry until then.
	if len(change.PutDepots) == 0 || fleet.CheckTopologySize(b.Fleet.MeasureTopologyChange(change)) != nil {
		return
	}
	var stored []*wire.Depot
	addConfig := func(id string) {
		if b.Fleet.GetSummary(id) != nil {
			stored = append(stored, b.Fleet.Depots[id].Layout.Decode().Config)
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
