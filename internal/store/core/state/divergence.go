package state

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

const actionRecordDivergence = "record_divergence"

// applyDivergence holds all limits as after a restore. A member that was wrong may have lifted a cap in an
// owner, and nothing proves that the majority is right. Any admin may confirm, and no token is restricted.
func (s *State) applyDivergence(memberNames []string) {
	if len(memberNames) == 0 || s.recovery != nil {
		return
	}
	s.recovery = &wire.Recovery{RecoveredRevision: s.revision, RecoveredUnixMicros: s.rules.Clock.UnixMicros, IsUsed: true}
	s.revision++
	s.effects.DirectoryChanged = true
	for _, depot := range s.fleet.SortedDepots {
		s.startEpoch(depot, depot.Owner)
	}
	s.recordAudit("", actionRecordDivergence, strings.Join(memberNames, ","))
}

// IsCut reports whether a write only tightens safety rules, reports a base load or revokes a credential. It is read-only.
func (s *State) IsCut(write *wire.Write) bool {
	if operations := write.GetRules().GetOperations(); len(operations) > 0 {
		return !slices.ContainsFunc(operations, func(operation *wire.RuleOperation) bool {
			stored := s.rules.Set.GetRule(operation.Id)
			if !stored.IsSafety() {
				stored = nil // The write may take its id.
			}
			return !rulebook.TightensSafety(stored, operation.Rule)
		})
	}
	return write.IsRevocation() || write.GetReading() != nil && !write.GetReading().IsStale
}

// Contents is what an admin compares after a divergence, each list in id order.
type Contents struct {
	Rules  []*wire.Rule
	Depots []*wire.Depot
	Tokens []*wire.Token
}

// ListContents is read-only.
func (s *State) ListContents() Contents {
	contents := Contents{Tokens: maputil.GetSortedValues(s.access.Tokens)}
	for id := range s.rules.Set.Ascend("") {
		contents.Rules = append(contents.Rules, s.rules.Set.GetRule(string(id)))
	}
	for _, depot := range s.fleet.SortedDepots {
		if config := depot.DecodeLayout().Config; config != nil {
			contents.Depots = append(contents.Depots, config)
		}
	}
	return contents
}

// mixedHash is a fast mix, not a cryptographic one. Lists add the hashes of their elements, so their order does not count.
type mixedHash uint64

func (h mixedHash) mix(values ...uint64) mixedHash {
	for _, value := range values {
		h = (h ^ mixedHash(value)) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}

func hashString(text string) mixedHash {
	return mixedHash(xxhash.Sum64String(text))
}

func hashRules(list []*wire.Rule) (sum uint64) {
	for _, rule := range list {
		h := hashString(rule.Id).mix(rule.Version)
		for _, value := range [...]*int32{rule.MaxAmps, rule.MaxPercent, rule.MaxWatts, rule.TotalMaxAmps, rule.TotalMaxWatts, rule.ChargerMaxAmps} {
			if h = h.mix(0); value != nil {
				h = h.mix(uint64(*value))
			}
		}
		sum += uint64(h)
	}
	return sum
}

func hashIDs(ids []string) (sum uint64) {
	for _, id := range ids {
		sum += uint64(hashString(id))
	}
	return sum
}

func hashDepotUpdate(update *wire.DepotUpdate) uint64 {
	h := hashString(update.DepotId).mix(update.Epoch, update.Revision, update.CommittedWriteNumber,
		hashRules(update.PutRules), hashRules(update.ScheduledRules), hashIDs(update.DeletedRuleIds), xxhash.Sum64(update.EncodedRules))
	for _, circuit := range update.Assignment.GetDepot().GetCircuits() {
		h = h.mix(uint64(circuit.RatingAmps))
	}
	for _, record := range update.Assignment.GetRecords() {
		h = h.mix(uint64(record.LimitCeilingAmps), uint64(record.FallbackCeilingAmps))
	}
	return uint64(h)
}

// ExtendHash mixes the answers to writes, and the rules, ratings and ceilings that owners get, into a rolling hash. revision is the state's after the entry.
func (e *Effects) ExtendHash(previous, revision uint64) uint64 {
	h := mixedHash(previous).mix(revision)
	for _, result := range e.Results {
		h = h.mix(result.GetVersion(), uint64(result.GetRefusal().GetCode()))
	}
	var sum uint64
	for _, output := range e.sessions {
		nameHash := hashString(output.controller.Name)
		for _, update := range output.update.Depots {
			sum += uint64(nameHash.mix(hashDepotUpdate(update)))
		}
	}
	for _, update := range e.wideUpdates {
		sum += uint64(mixedHash(update.Revision).mix(hashRules(update.PutRules), hashIDs(update.DeletedRuleIds)))
	}
	return uint64(h.mix(sum))
}
