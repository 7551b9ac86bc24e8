package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// switchRules tells the owners of those among ids whose phase has changed since previous. All get one revision.
func (s *State) switchRules(ids [][]byte, previous *rulebook.Clock) {
	if len(ids) == 0 {
		return
	}
	activationRevision, parts := s.revision+1, map[*wire.DepotUpdate][][]byte{}
	for _, found := range rulebook.MapRanges(len(ids), func(start, end int) rulebook.Switches { return s.rules.FindSwitches(ids[start:end], previous) }) {
		for _, depot := range found.Depots {
			s.revision = activationRevision
			update := s.recordScheduledChange(depot)
			parts[update] = append(parts[update], *found.Fields[depot])
		}
		for _, rule := range found.WideRules {
			s.switchWideRule(rule, previous, activationRevision)
		}
	}
	for update, fields := range parts {
		update.EncodedRules = rulebook.JoinFields(fields)
	}
}
