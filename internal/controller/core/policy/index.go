package policy

import (
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// effectIndex keeps the winning effects of each site, which is one scope within a
// depot. Adding or removing a rule takes logarithmic time, however many rules share
// its site.
type effectIndex struct {
	entries *btree.BTreeG[effectEntry]
	// lowest is indexed by site.
	lowest []effects
}

type effectEntry struct {
	site   int32
	kind   effectKind
	value  unit.Amps
	ruleID string
}

func isEntryLess(a, b effectEntry) bool {
	switch {
	case a.site != b.site:
		return a.site < b.site
	case a.kind != b.kind:
		return a.kind < b.kind
	case a.value != b.value:
		return a.value < b.value
	}
	return a.ruleID < b.ruleID
}

func newEffectIndex(siteCount int) effectIndex {
	return effectIndex{
		entries: btree.NewBTreeGOptions(isEntryLess, btree.Options{NoLocks: true}),
		lowest:  slices.Repeat([]effects{noEffects}, siteCount),
	}
}

func (x *effectIndex) clone() effectIndex {
	return effectIndex{entries: x.entries.Copy(), lowest: slices.Clone(x.lowest)}
}

func (x *effectIndex) addRule(site int, ruleID string, added effects) {
	for kind := range effectKindCount {
		if value := added[kind]; value != NoCap {
			x.entries.Set(effectEntry{int32(site), kind, value, ruleID})
			x.lowest[site][kind] = min(x.lowest[site][kind], value)
		}
	}
}

func (x *effectIndex) removeRule(site int, ruleID string, removed effects) {
	for kind := range effectKindCount {
		if value := removed[kind]; value != NoCap {
			x.entries.Delete(effectEntry{int32(site), kind, value, ruleID})
			if value == x.lowest[site][kind] {
				x.lowest[site][kind] = x.findLowest(site, kind).value
			}
		}
	}
}

// findLowest returns the winning entry, whose value is NoCap if there is none.
// Ties go to the lowest rule id.
func (x *effectIndex) findLowest(site int, kind effectKind) effectEntry {
	lowest := effectEntry{value: NoCap}
	x.entries.Ascend(effectEntry{site: int32(site), kind: kind, value: math.MinInt32}, func(entry effectEntry) bool {
		if entry.site == int32(site) && entry.kind == kind {
			lowest = entry
		}
		return false
	})
	return lowest
}
