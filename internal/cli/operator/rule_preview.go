package operator

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// addDryRun says what saving would do now, and then what would happen later.
func (r *report) addDryRun(result *client.WriteResult) {
	r.addLine("Dry run: nothing was saved.")
	for _, change := range result.Schedules {
		r.addLine("Rule %s (%s) %s.", change.Rule, change.TimeZone, describeScheduleChange(change))
	}
	if result.AtStart == nil {
		r.addEffect("", &client.Effect{TargetChanges: result.TargetChanges, PausedCount: result.PausedCount})
		return
	}
	r.addEffect("Now: ", result.Immediate)
	r.addEffect("From the start, with today's vehicles and other rules: ", result.AtStart)
}

func (r *report) addEffect(prefix string, effect *client.Effect) {
	r.addLine("%sTargets that would change: %d.", prefix, len(effect.TargetChanges))
	if effect.PausedCount > 0 {
		r.addLine("Vehicles that would be paused: %d.", effect.PausedCount)
	}
	if len(effect.TargetChanges) > 0 {
		r.startTable("DEPOT", "CHARGER", "OLD TARGET", "NEW TARGET")
	}
	for _, change := range effect.TargetChanges {
		r.addTargetChange(change)
	}
}

func (r *report) addTargetChange(change client.TargetChange) {
	newTarget := formatAmps(change.NewTargetAmps)
	if change.PausedFirst {
		newTarget += ", after a pause"
	}
	r.addRow(change.Depot, change.Charger, formatAmps(change.OldTargetAmps), newTarget)
}

// describeScheduleChange returns the predicate of a sentence about the rule.
func describeScheduleChange(change client.ScheduleChange) string {
	wasActive := change.Old != nil && change.Old.State == client.ActivityActive
	switch {
	case change.New != nil && change.New.State == client.ActivityActive && wasActive:
		return "would stay active" + formatWindowEnd(change.New)
	case change.New != nil && change.New.State == client.ActivityActive:
		return "would take effect at once, and apply" + formatWindowEnd(change.New)
	}
	now, later := "would not apply now", "would never start"
	if wasActive {
		now, later = "is active, and would be lifted at once", "would not start again"
	}
	if change.New != nil && change.New.State == client.ActivityScheduled {
		later = fmt.Sprintf("would next apply from %s%s", formatLocalTime(change.New.StartTime), formatWindowEnd(change.New))
	}
	return now + "; it " + later
}

func formatWindowEnd(activity *client.Activity) string {
	if activity.EndTime.IsZero() {
		return " until it is deleted"
	}
	return " until " + formatLocalTime(activity.EndTime)
}

func formatLocalTime(instant time.Time) string {
	return instant.Format("Mon " + time.DateTime)
}
