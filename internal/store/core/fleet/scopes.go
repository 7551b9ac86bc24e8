package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// HasCircuitOf is true for a rule that names no circuit.
func (c *ConfigSummary) HasCircuitOf(header *ruleset.Header) bool {
	if len(header.CircuitID) == 0 {
		return true
	}
	_, exists := c.circuitIDs.Get(string(header.CircuitID))
	return exists
}

// IsInScope decides for a rule that applies to the slot's depot.
func (s *Slot) IsInScope(scope *wire.Scope) bool {
	return (scope.Charger == "" || scope.Charger == s.Charger.Id) &&
		(scope.Circuit == "" || slices.Contains(s.CircuitPath, scope.Circuit))
}

// HasLabels reports whether required is not empty and labels includes all of it.
func HasLabels(labels, required map[string]string) bool {
	return (&rules.Scope{Labels: required}).MatchesLabels(labels)
}

// IsInScope decides for all scopes but a charger's. An absent config is in none.
func (c *ConfigSummary) IsInScope(scope *wire.Scope) bool {
	switch {
	case c == nil || scope.Depot != "" && scope.Depot != c.ID:
		return false
	case scope.Circuit != "":
		_, exists := c.circuitIDs.Get(scope.Circuit)
		return exists
	default:
		return scope.Depot != "" || scope.Fleet || HasLabels(c.Labels, scope.Labels)
	}
}
