package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// appendScheduleEdits appends one entry for each time zone of the old or the new rule, if either has a schedule.
func appendScheduleEdits(list []*wire.ScheduleEdit, edit *ruleEdit, oldZones, newZones []string) []*wire.ScheduleEdit {
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	if !hasSchedule(oldRule) && !hasSchedule(newRule) {
		return list
	}
	zones := slices.Concat(oldZones, newZones)
	slices.Sort(zones)
	for _, zone := range slices.Compact(zones) {
		entry := &wire.ScheduleEdit{RuleId: cmp.Or(oldRule, newRule).Id, TimeZone: zone}
		if slices.Contains(oldZones, zone) {
			entry.OldRule = extractSchedule(oldRule)
		}
		if slices.Contains(newZones, zone) {
			entry.NewRule = extractSchedule(newRule)
		}
		list = append(list, entry)
	}
	return list
}

func extractSchedule(rule *wire.Rule) *wire.Rule {
	return &wire.Rule{StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily}
}

// startsLater reports whether the new rule is neither active in the edit's time zone nor past its end.
func (c *clock) startsLater(edit *wire.ScheduleEdit) bool {
	rule := edit.NewRule
	return rule != nil && !c.hasRuleEnded(rule) && !c.isActive(rule.GetSchedule(), c.offsetSeconds[edit.TimeZone])
}
