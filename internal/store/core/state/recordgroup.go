package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// GetRecordGroup returns nil until a leader has created a record group. It is read-only.
func (s *State) GetRecordGroup() *wire.RecordGroup {
	return s.recordGroup
}

// SetRecordGroup is for a restore or override, which creates the record group offline.
func (s *State) SetRecordGroup(group *wire.RecordGroup) {
	s.recordGroup = group
}

func (s *State) applyRecordGroupChange(change *wire.RecordGroupChange) {
	if change != nil && s.recordGroup.EqualVT(change.Previous) {
		s.recordGroup = change.Next
	}
}
