package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// GetRecordGroup returns nil until a leader has created a record group. It is read-only.
func (s *State) GetRecordGroup() *wire.RecordGroup {
	return s.recordGroup
}

// SetRecordGroup is for a restore or override, which creates the record group offline. It follows StartGeneration.
// A state that is older than the records gets their formatVersion, because its release could not read them.
func (s *State) SetRecordGroup(group *wire.RecordGroup, formatVersion uint32) {
	s.recordGroup = group
	s.raiseClusterVersion(formatVersion)
}

func (s *State) applyRecordGroupChange(change *wire.RecordGroupChange) {
	if change != nil && s.recordGroup.EqualVT(change.Previous) {
		s.recordGroup = change.Next
	}
}
