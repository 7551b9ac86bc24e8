package state

import (
	"hash/fnv"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxWatchedRuleIDCount is two of the largest batches.
const maxWatchedRuleIDCount = 200_000

// watchedRuleIDs replaces the version of a rule that a refused write found absent, since a deleted rule
// has none. It maps a hash of the id to a revision since which no rule with that id has been created.
type watchedRuleIDs map[uint64]uint64

func hashRuleID(id string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}

// watchAbsentRules precedes the record of a refusal. Clearing a full table changes the
// result of hashTargetVersions for the earlier refusals, so their repeats are refused.
func (s *State) watchAbsentRules(operations []*wire.RuleOperation) {
	if len(s.watchedRuleIDs) > maxWatchedRuleIDCount || s.watchedRuleIDs == nil {
		s.watchedRuleIDs = watchedRuleIDs{}
	}
	for _, operation := range operations {
		if s.getTargetVersion(operation.Id) == 0 {
			s.watchedRuleIDs[hashRuleID(operation.Id)] = s.revision
		}
	}
}

// getTargetVersion returns 0 for a rule that is absent and not watched.
func (s *State) getTargetVersion(ruleID string) uint64 {
	if rule := s.rules.getRule(ruleID); rule != nil {
		return rule.Version
	}
	if revision, isWatched := s.watchedRuleIDs[hashRuleID(ruleID)]; isWatched {
		return ^revision // No rule has this version.
	}
	return 0
}

func (w watchedRuleIDs) recordCreation(ruleID string, revision uint64) {
	if len(w) == 0 {
		return
	}
	hash := hashRuleID(ruleID)
	if _, isWatched := w[hash]; isWatched {
		w[hash] = revision
	}
}

func (w watchedRuleIDs) encode() (pairs []uint64) {
	for _, hash := range slices.Sorted(maps.Keys(w)) {
		pairs = append(pairs, hash, w[hash])
	}
	return pairs
}

func decodeWatchedRuleIDs(pairs []uint64) watchedRuleIDs {
	decoded := make(watchedRuleIDs, len(pairs)/2)
	for pair := range slices.Chunk(pairs, 2) {
		decoded[pair[0]] = pair[1]
	}
	return decoded
}
