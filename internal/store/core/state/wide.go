package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// isKeptOnce reports whether the rule reaches the controllers in a WideRuleUpdate,
// at a cost that does not depend on the number of depots. Version1 changes the
// revision of each depot instead.
func (s *State) isKeptOnce(rule *wire.Rule) bool {
	return rule.IsWide() && !s.isReplaying(migrate.ActiveRulesInEachDepot)
}

// isSharedWithControllers reports whether the controllers' wide rules include rule.
func (s *State) isSharedWithControllers(rule *wire.Rule) bool {
	return s.isKeptOnce(rule) && !s.rules.Clock.HasRuleEnded(rule)
}

func (s *State) newWideUpdate() *wire.WideRuleUpdate {
	return &wire.WideRuleUpdate{
		Revision: s.revision, Clock: s.rules.Clock.BuildReading(), UtcOffsetSeconds: s.rules.Clock.OffsetSeconds,
		LeadMicros: s.rules.Clock.GetLatest() - s.rules.Clock.UnixMicros, LagMicros: s.rules.Clock.UnixMicros - s.rules.Clock.GetEarliest(),
	}
}

// recordWideChange puts or deletes a rule in the update of the current revision.
func (s *State) recordWideChange(rule *wire.Rule, isPut bool) {
	s.totals.Table.NoteWideChange(rule)
	updates := &s.effects.wideUpdates
	if len(*updates) == 0 || (*updates)[len(*updates)-1].Revision != s.revision {
		*updates = append(*updates, s.newWideUpdate())
	}
	if update := (*updates)[len(*updates)-1]; isPut {
		update.PutRules = append(update.PutRules, rule)
	} else {
		update.DeletedRuleIds = append(update.DeletedRuleIds, rule.Id)
	}
}

func (s *State) recordWideEdit(oldRule, newRule *wire.Rule) {
	if s.isSharedWithControllers(newRule) {
		s.recordWideChange(newRule, true)
	} else if s.isSharedWithControllers(oldRule) {
		s.recordWideChange(oldRule, false)
	}
}

// publishWideUpdates gives the entry's wide updates to every controller, whichever
// depots it owns, since it may be assigned any other.
func (s *State) publishWideUpdates() {
	if len(s.effects.wideUpdates) == 0 {
		return
	}
	for _, controller := range s.fleet.Controllers {
		s.effects.getOrAddSessionUpdate(controller).WideUpdates = s.effects.wideUpdates
	}
}

func (s *State) buildCompleteWideUpdate() *wire.WideRuleUpdate {
	update := s.newWideUpdate()
	update.ReplaceRules = true
	update.PutRules = slices.DeleteFunc(s.rules.Set.ListWideRules(), s.rules.Clock.HasRuleEnded)
	return update
}
