package policy

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ListRulesWithHistory returns the active safety and utility rules.
func (s WideSelection) ListRulesWithHistory() []*wire.Rule {
	return slices.DeleteFunc(s.appendActive(nil), func(rule *wire.Rule) bool { return !rule.HasCapHistory() })
}
