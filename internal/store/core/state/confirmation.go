package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// maxNamedRuleCount bounds the rules that one refusal names.
const maxNamedRuleCount = 100

// checkConfirmations returns one refusal for all confirmations that change lacks. Neither replaces the other.
func (s *State) checkConfirmations(plan *topologyPlan, change *wire.TopologyChange) *wire.Refusal {
	var loosening, rewiring *wire.Refusal
	if !change.AllowLoosening {
		loosening = s.checkLoosening(plan)
	}
	if !s.isReplaying(migrate.UnconfirmedRewiring) {
		rewiring = plan.checkRewiring(change.ConfirmedRewiredIds)
	}
	if loosening != nil && rewiring != nil {
		loosening.Message, loosening.RewiredChargerIds = loosening.Message+"; "+rewiring.Message, rewiring.RewiredChargerIds
	}
	return cmp.Or(loosening, rewiring)
}

// checkLoosening refuses a change of the topology that loosens a rule or a physical
// assumption. One parameter confirms both, so the refusal names both.
func (s *State) checkLoosening(plan *topologyPlan) *wire.Refusal {
	refusal := &wire.Refusal{Code: wire.Refusal_CODE_CONFLICT}
	var clauses []string
	if loosenings := findLoosenedAssumptions(plan, s.removed); len(loosenings) > 0 && !s.isReplaying(migrate.UnconfirmedAssumptions) {
		refusal.Field, refusal.Value = loosenings[0].Field, loosenings[0].NewValue
		clauses = append(clauses, "the change would make physical assumptions less safe: "+topology.DescribeLoosenings(loosenings)+"; correct the values")
	}
	if reasons := s.findLoosenedRules(plan); len(reasons) > 0 {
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
