package rulebook

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// TightensSafety reports whether requested is a new safety rule, or differs from
// stored only by caps that are no higher. Either may be nil.
func TightensSafety(stored, requested *wire.Rule) bool {
	if !requested.IsSafety() {
		return false
	}
	if stored == nil {
		return true
	}
	rest := requested.CloneVT()
	storedCaps := listCapFields(stored)
	for index, field := range listCapFields(rest) {
		before, after := *storedCaps[index], *field
		if before != nil && (after == nil || *after > *before) {
			return false
		}
		*field = before
	}
	rest.Version, rest.Reason = stored.Version, stored.Reason
	return rest.EqualVT(stored)
}

func listCapFields(rule *wire.Rule) []**int32 {
	return []**int32{&rule.MaxAmps, &rule.MaxPercent, &rule.MaxWatts, &rule.TotalMaxAmps, &rule.TotalMaxWatts, &rule.ChargerMaxAmps}
}
