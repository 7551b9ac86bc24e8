package state

import (
	"iter"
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
	return s.isKeptOnce(rule) && !s.clock.hasRuleEnded(rule)
}

func (s *State) newWideUpdate() *wire.WideRuleUpdate {
	return &wire.WideRuleUpdate{
		Revision: s.revision, Clock: s.clock.buildReading(), UtcOffsetSeconds: s.clock.offsetSeconds,
		LeadMicros: s.clock.getLatest() - s.clock.unixMicros, LagMicros: s.clock.unixMicros - s.clock.getEarliest(),
	}
}

// recordWideChange puts or deletes a rule in the update of the current revision.
func (s *State) recordWideChange(rule *wire.Rule, isPut bool) {
	s.totals.noteWideChange(rule)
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
	for _, controller := range s.controllers {
		s.effects.getOrAddSessionUpdate(controller.id).WideUpdates = s.effects.wideUpdates
	}
}

func (s *State) buildCompleteWideUpdate() *wire.WideRuleUpdate {
	update := s.newWideUpdate()
	update.ReplaceRules = true
	update.PutRules = slices.DeleteFunc(s.rules.ListWideRules(), s.clock.hasRuleEnded)
	return update
}

// iterateZones yields the time zones in which a wide rule's phase may differ from the
// others. The first stands for a zone whose offset is not known.
func (c *clock) iterateZones(rule *wire.Rule) iter.Seq[string] {
	return func(yield func(string) bool) {
		const unknownZone = "?"
		if !yield(unknownZone) || rule.Daily == nil {
			return
		}
		for zone := range c.offsetSeconds {
			if !yield(zone) {
				return
			}
		}
	}
}

// hasWidePhaseChanged compares the rule's phase in every time zone with that at previous.
func (c *clock) hasWidePhaseChanged(rule *wire.Rule, previous *clock) bool {
	if c.hasRuleEnded(rule) != previous.hasRuleEnded(rule) {
		return true
	}
	schedule := rule.GetSchedule()
	for zone := range c.iterateZones(rule) {
		if c.isActive(schedule, c.offsetSeconds[zone]) != previous.isActive(schedule, previous.offsetSeconds[zone]) {
			return true
		}
	}
	return false
}

// labelIndex lists the depots that have each label. It is replaced, never modified.
type labelIndex struct {
	topologyRevision uint64
	summaries        map[[2]string][]*configSummary
}

func (s *State) updateLabelIndex() {
	if s.labels.summaries != nil && s.labels.topologyRevision == s.topologyRevision {
		return
	}
	s.labels = labelIndex{s.topologyRevision, map[[2]string][]*configSummary{}}
	for _, depot := range s.sortedDepots {
		for key, value := range depot.summary.getLabels() {
			s.labels.summaries[[2]string{key, value}] = append(s.labels.summaries[[2]string{key, value}], depot.summary)
		}
	}
}

// iterateLabeledDepots yields the depots that have all the labels. It is not read-only:
// it rebuilds the index after a change of the topology.
func (s *State) iterateLabeledDepots(labels map[string]string) iter.Seq[*configSummary] {
	s.updateLabelIndex()
	var candidates []*configSummary
	for key, value := range labels {
		labeled := s.labels.summaries[[2]string{key, value}]
		if len(labeled) == 0 {
			return slices.Values(labeled)
		}
		if candidates == nil || len(labeled) < len(candidates) {
			candidates = labeled
		}
	}
	return func(yield func(*configSummary) bool) {
		for _, summary := range candidates {
			if hasLabels(summary.labels, labels) && !yield(summary) {
				return
			}
		}
	}
}

func (s *State) hasLabeledDepot(labels map[string]string) bool {
	for range s.iterateLabeledDepots(labels) {
		return true
	}
	return false
}
