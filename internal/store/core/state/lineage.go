package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A cluster id does not identify a history: each restore draws a new one, and the directories
// that init has written can start any number of clusters with the same.

// startLineage does nothing if the state has one.
func (s *State) startLineage(unixMicros int64) {
	if s.lineage == nil && !s.isReplaying(migrate.MergingRestore) {
		s.lineage = &wire.Lineage{OriginUnixMicros: unixMicros}
	}
}

func (s *State) addRevisionGap(recoveredRevision, generationRevision uint64) {
	s.lineage = s.lineage.CloneVT()
	s.lineage.Gaps = append(s.lineage.Gaps, &wire.RevisionGap{RecoveredRevision: recoveredRevision, GenerationRevision: generationRevision})
}

// GetOriginUnixMicros returns 0 before Version5, and before the first change. It is read-only.
func (s *State) GetOriginUnixMicros() int64 {
	return s.lineage.GetOriginUnixMicros()
}

// GetGenerationUnixMicros returns the time of the latest restore or override, or else the origin. It is read-only.
func (s *State) GetGenerationUnixMicros() int64 {
	if gaps := s.lineage.GetGaps(); len(gaps) > 0 {
		return int64(gaps[len(gaps)-1].GenerationRevision)
	}
	return s.GetOriginUnixMicros()
}

// SharesOrigin reports whether both states are of one cluster or its successors. It is read-only.
func (s *State) SharesOrigin(earlier *State) bool {
	if earlier.lineage != nil {
		return s.GetOriginUnixMicros() == earlier.GetOriginUnixMicros()
	}
	// A state from before Version5 has no lineage, so only one that is still the same can be identified.
	return s.revision == earlier.revision && s.fleet.TopologyRevision == earlier.fleet.TopologyRevision &&
		slices.EqualFunc(maputil.GetSortedValues(s.access.Tokens), maputil.GetSortedValues(earlier.access.Tokens), (*wire.Token).EqualVT)
}

// Continues reports whether the state has every revision of earlier. It is read-only.
func (s *State) Continues(earlier *State) bool {
	isSkipped := func(gap *wire.RevisionGap) bool {
		return gap.RecoveredRevision < earlier.revision && earlier.revision < gap.GenerationRevision
	}
	return s.SharesOrigin(earlier) && s.revision >= earlier.revision && !slices.ContainsFunc(s.lineage.GetGaps(), isSkipped)
}
