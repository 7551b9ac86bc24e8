package idempotency

import (
	"hash/fnv"
	"maps"
	"slices"
)

// maxAbsentRuleCount is two of the largest batches.
const maxAbsentRuleCount = 200_000

// AbsentRules replaces the version of a rule that a refused write found absent, since a deleted rule has none. With it, a repeat
// of that write without a call time can be told from a late copy that would undo a creation and a deletion. It maps
// a hash of the id to a revision since which no rule with that id has been created.
type AbsentRules map[uint64]uint64

func hashRuleID(id string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}

// MakeRoom precedes the calls of Watch for one write. Clearing a full table changes the
// result of GetVersion for the earlier refusals, so their repeats are refused.
func (a *AbsentRules) MakeRoom() {
	if *a == nil || len(*a) > maxAbsentRuleCount {
		*a = AbsentRules{}
	}
}

// Watch takes the id of an absent rule, and the state's revision.
func (a AbsentRules) Watch(ruleID string, revision uint64) {
	if a.GetVersion(ruleID) == 0 {
		a[hashRuleID(ruleID)] = revision
	}
}

// GetVersion returns a version that no rule has, or 0 for an id that is not watched.
func (a AbsentRules) GetVersion(ruleID string) uint64 {
	if revision, isWatched := a[hashRuleID(ruleID)]; isWatched {
		return ^revision
	}
	return 0
}

// RecordCreation changes the version of a watched id.
func (a AbsentRules) RecordCreation(ruleID string, revision uint64) {
	if len(a) > 0 && a.GetVersion(ruleID) != 0 {
		a[hashRuleID(ruleID)] = revision
	}
}

// Encode returns wire.Snapshot.WatchedRuleIds.
func (a AbsentRules) Encode() (pairs []uint64) {
	for _, hash := range slices.Sorted(maps.Keys(a)) {
		pairs = append(pairs, hash, a[hash])
	}
	return pairs
}

// DecodeAbsentRules reverses Encode.
func DecodeAbsentRules(pairs []uint64) AbsentRules {
	decoded := make(AbsentRules, len(pairs)/2)
	for pair := range slices.Chunk(pairs, 2) {
		decoded[pair[0]] = pair[1]
	}
	return decoded
}
