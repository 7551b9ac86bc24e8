package state

import "github.com/veltra-depots/ampgrant/internal/store/core/rulebook"

func (s *State) applyRuleEdit(edit *rulebook.Edit) {
	s.publishRuleEdit(edit)
	s.rules.Set.Apply(edit.GetSetEdit())
}

// publishRuleEdit records the change for each depot in which either rule is active or scheduled. It does not use s.rules.
func (s *State) publishRuleEdit(edit *rulebook.Edit) {
	oldRule, newRule := edit.OldRule, edit.NewRule
	if edit.IsWide {
		s.recordWideEdit(oldRule.Rule, newRule.Rule)
	}
	newDepots := s.rules.AppendInformedDepots(s.slabs.newDepots[:0], newRule)
	if !edit.IsUpdate {
		for _, depot := range rulebook.SubtractDepots(s.rules.AppendInformedDepots(s.slabs.oldDepots[:0], oldRule), newDepots) {
			s.addRuleToUpdate(s.recordRuleChange(depot), oldRule.Rule, rulebook.PhaseAbsent)
		}
	}
	for _, depot := range newDepots {
		s.addRuleToUpdate(s.recordRuleChange(depot), newRule.Rule, s.rules.Clock.GetRulePhase(newRule.Rule, depot))
	}
	if !edit.IsUpdate && newRule.Rule != nil {
		s.absentRules.RecordCreation(newRule.Rule.Id, s.revision)
	}
}
