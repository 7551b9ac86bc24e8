package client

import "time"

// Effect is what a write would do to the vehicles that are plugged in now.
type Effect struct {
	// TargetChanges has the vehicles that would be paused first, then the other
	// vehicles, each by the size of the cut.
	TargetChanges []TargetChange `json:"target_changes"`
	// PausedCount counts the TargetChanges that would pause a vehicle.
	PausedCount int `json:"paused_count"`
}

// TargetChange is the effect that a rule write would have on one charger.
type TargetChange struct {
	Depot         string `json:"depot"`
	Charger       string `json:"charger"`
	OldTargetAmps int32  `json:"old_target_amps"`
	NewTargetAmps int32  `json:"new_target_amps"`
	// Plugged is false for an idle charger, whose target is a standby current.
	Plugged bool `json:"plugged"`
	// PausedFirst means that the vehicle stops until slower chargers have followed a safety cap, and then gets NewTargetAmps.
	PausedFirst bool `json:"paused_first,omitempty"`
}

// ScheduleChange is the edit of one rule in the depots of one time zone.
type ScheduleChange struct {
	Rule     string `json:"rule"`
	TimeZone string `json:"time_zone"`
	// Old is nil where the rule is added, and New where it is removed.
	Old *Activity `json:"old,omitempty"`
	New *Activity `json:"new,omitempty"`
}

// Activity is a rule's current or next window, by the store's clock.
type Activity struct {
	State ActivityState `json:"state" enum:"active,scheduled,ended"`
	// StartTime is set for ActivityScheduled.
	StartTime time.Time `json:"start_time,omitzero"`
	// EndTime is set if the current or next window has an end.
	EndTime time.Time `json:"end_time,omitzero"`
}

// ActivityState says whether a rule's schedule is active now, later or never again.
type ActivityState string

// The values of an ActivityState.
const (
	ActivityActive    ActivityState = "active"
	ActivityScheduled ActivityState = "scheduled"
	ActivityEnded     ActivityState = "ended"
)
