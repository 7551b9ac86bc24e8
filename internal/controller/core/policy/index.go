package policy

import (
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// effectIndex keeps the winning effects of each scope within a
// depot. Adding or removing a rule takes logarithmic time, however many rules share
// its scope.
type effectIndex struct {
	entries *btree.BTreeG[effectEntry]
	// lowest is indexed by scope.
	lowest []effects
}

type effectEntry struct {
	scopeIndex int32
	kind       effectKind
	value      unit.Amps
	ruleID     string
}

func isEntryLess(a, b effectEntry) bool {
	switch {
	case a.scopeIndex != b.scopeIndex:
		return a.scopeIndex < b.scopeIndex
	case a.kind != b.kind:
		return a.kind < b.kind
	case a.value != b.value:
		return a.value < b.value
	}
	return a.ruleID < b.ruleID
}

func newEffectIndex(scopeCount int) effectIndex {
	return effectIndex{
		entries: btree.NewBTreeGOptions(isEntryLess, btree.Options{NoLocks: true}),
		lowest:  slices.Repeat([]effects{noEffects}, scopeCount),
	}
}

func (x *effectIndex) clone() effectIndex {
	return effectIndex{entries: x.entries.Copy(), lowest: slices.Clone(x.lowest)}
}

func (x *effectIndex) addRule(scopeIndex int, ruleID string, added effects) {
	for kind := range effectKindCount {
		if value := added[kind]; value != NoCap {
			x.entries.Set(effectEntry{int32(scopeIndex), kind, value, ruleID})
			x.lowest[scopeIndex][kind] = min(x.lowest[scopeIndex][kind], value)
		}
	}
}

func (x *effectIndex) removeRule(scopeIndex int, ruleID string, removed effects) {
	for kind := range effectKindCount {
		if value := removed[kind]; value != NoCap {
			x.entries.Delete(effectEntry{int32(scopeIndex), kind, value, ruleID})
			if value == x.lowest[scopeIndex][kind] {
				x.lowest[scopeIndex][kind] = x.findLowest(scopeIndex, kind)
			}
		}
	}
}

// findLowest returns NoCap if no rule sets the effect.
func (x *effectIndex) findLowest(scopeIndex int, kind effectKind) unit.Amps {
	lowest := unit.Amps(NoCap)
	x.entries.Ascend(effectEntry{scopeIndex: int32(scopeIndex), kind: kind, value: math.MinInt32}, func(entry effectEntry) bool {
		if entry.scopeIndex == int32(scopeIndex) && entry.kind == kind {
			lowest = entry.value
		}
		return false
	})
	return lowest
}

// yieldBelow yields the ids of up to maxCount rules that set the effect below amps, and reports whether yield accepted all.
func (x *effectIndex) yieldBelow(scopeIndex int, kind effectKind, amps unit.Amps, maxCount int, yield func(string) bool) (isComplete bool) {
	isComplete, end := true, effectEntry{scopeIndex: int32(scopeIndex), kind: kind, value: amps}
	x.entries.Ascend(effectEntry{scopeIndex: int32(scopeIndex), kind: kind, value: math.MinInt32}, func(entry effectEntry) bool {
		if maxCount--; maxCount < 0 || !isEntryLess(entry, end) {
			return false
		}
		isComplete = yield(entry.ruleID)
		return isComplete
	})
	return isComplete
}
