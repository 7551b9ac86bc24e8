package rulebook

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// maxNamedRuleCount bounds the rules that one refusal names.
const maxNamedRuleCount = 100

// checkConfirmations returns one refusal for all confirmations that change lacks. Neither replaces the other.
func (b *Book) checkConfirmations(plan *fleet.TopologyPlan, change *wire.TopologyChange) *wire.Refusal {
	var loosening, rewiring *wire.Refusal
	if !change.AllowLoosening {
		loosening = b.checkLoosening(plan)
	}
	if !b.Fleet.IsReplaying(migrate.UnconfirmedRewiring) {
		rewiring = plan.CheckRewiring(change.ConfirmedRewiredIds)
	}
	if loosening != nil && rewiring != nil {
		loosening.Message, loosening.RewiredChargerIds = loosening.Message+"; "+rewiring.Message, rewiring.RewiredChargerIds
	}
	return cmp.Or(loosening, rewiring)
}

// checkLoosening refuses a change of the topology that loosens a rule or a physical
// assumption. One parameter confirms both, so the refusal names both.
func (b *Book) checkLoosening(plan *fleet.TopologyPlan) *wire.Refusal {
	refusal := &wire.Refusal{Code: wire.Refusal_CODE_CONFLICT}
	var clauses []string
	if loosenings := b.Fleet.FindLoosenedAssumptions(plan); len(loosenings) > 0 && !b.Fleet.IsReplaying(migrate.UnconfirmedAssumptions) {
		refusal.Field, refusal.Value = loosenings[0].Field, loosenings[0].NewValue
		clauses = append(clauses, "the change would make physical assumptions less safe: "+topology.DescribeLoosenings(loosenings)+"; correct the values")
	}
	if reasons := b.findLoosenedRules(plan); len(reasons) > 0 {
		ids := slices.Sorted(maps.Keys(reasons))
		ids = ids[:min(len(ids), maxNamedRuleCount)]
		descriptions := make([]string, len(ids))
		for index, id := range ids {
			descriptions[index] = id + " (" + reasons[id] + ")"
		}
		refusal.Field, refusal.Value, refusal.RuleIds = "rule_id", ids[0], ids
		clauses = append(clauses, fmt.Sprintf("the change would loosen %d of the safety and utility rules: %s; change the rules first",
			len(reasons), strings.Join(descriptions, ", ")))
	}
	if len(clauses) == 0 {
		return nil
	}
	refusal.Message = strings.Join(clauses, "; ") + ", or confirm with allow_loosening=true"
	return refusal
}

// PlanTopologyChange plans the edits of the depots that really change.
func (b *Book) PlanTopologyChange(change *wire.TopologyChange) (*fleet.TopologyPlan, *wire.Refusal) {
	if change.IsRefused {
		return nil, refusals.Newf(wire.Refusal_CODE_CONFLICT, "", "", "the api node has refused the request")
	}
	if refusal := b.Fleet.CheckTopologyPrecondition(change); refusal != nil {
		return nil, refusal
	}
	if change.IfRevision != nil && *change.IfRevision != b.Fleet.TopologyRevision {
		return nil, refusals.Newf(wire.Refusal_CODE_VERSION_MISMATCH, "If-Match", *change.IfRevision,
			"the topology has revision %d", b.Fleet.TopologyRevision)
	}
	if !b.Fleet.IsReplaying(migrate.UncheckedTopologyWrites) {
		if refusal := refusals.ConvertError(fleet.CheckTopologySize(b.Fleet.MeasureTopologyChange(change))); refusal != nil {
			return nil, refusal
		}
	}
	plan := &fleet.TopologyPlan{Arrivals: map[string]*fleet.DepotEdit{}, Layouts: fleet.NewLayoutSet()}
	for _, config := range change.PutDepots {
		layout := cmp.Or(b.Fleet.Depots[config.Id], &fleet.Depot{ID: config.Id}).DecodeLayout()
		if !config.EqualVT(layout.Config) {
			plan.AddEdit(layout, config)
		}
	}
	for _, id := range change.DeletedDepotIds {
		if b.Fleet.GetSummary(id) == nil {
			return nil, refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "depot_id", id, "no such depot")
		}
		plan.AddEdit(b.Fleet.Depots[id].DecodeLayout(), nil)
	}
	if refusal := b.Fleet.CheckFleet(plan.Edits); refusal != nil {
		return nil, refusal
	}
	if b.Fleet.IsReplaying(migrate.UncheckedTopologyWrites) {
		return plan, b.checkSafetyTargets(plan)
	}
	if !b.Fleet.IsReplaying(migrate.UncheckedTotalsAndHighReadings) {
		if refusal := b.checkDepotTotalCounts(plan.Edits); refusal != nil {
			return nil, refusal
		}
		plan.HighReadings = plan.FindHighReadings()
	}
	if !b.Fleet.IsReplaying(migrate.UnconfirmedRewiring) {
		if refusal := refusals.ConvertError(b.Fleet.CheckAmbiguousIDs(plan)); refusal != nil {
			return nil, refusal
		}
	}
	if refusal := b.checkConfirmations(plan, change); refusal != nil {
		return nil, refusal
	}
	return plan, b.Fleet.DisplaceChargers(plan)
}
