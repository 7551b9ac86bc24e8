package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// appendScheduleEdits appends one entry for each time zone of the old or the new rule, if either has a schedule.
func appendScheduleEdits(list []*wire.ScheduleEdit, edit *rulebook.Edit, oldZones, newZones []string) []*wire.ScheduleEdit {
	oldRule, newRule := edit.OldRule.Rule, edit.NewRule.Rule
	if !rulebook.HasSchedule(oldRule) && !rulebook.HasSchedule(newRule) {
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
