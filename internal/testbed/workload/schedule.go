package workload

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

const (
	// ScheduleStart is the time of day at which the targets of Schedule change.
	ScheduleStart = "22:00"
	scheduleEnd   = "06:00"
	// dailyCapPercent is of a circuit's share of its depot's load.
	dailyCapPercent = 60
)

// newDailyRuleSource saves a daily cap for each circuit that has chargers, at the
// start of the warm-up. Every other one is capped by night and the rest by day, so at
// ScheduleStart each depot must cut half of its chargers to raise the other half.
func newDailyRuleSource(config Config, model *fleetModel) source {
	var puts []RulePut
	for _, depot := range model.depots {
		window := rules.DailyWindow{Start: ScheduleStart, End: scheduleEnd}
		for circuitIndex, circuit := range depot.Circuits {
			if len(depot.circuitChargers[circuitIndex]) == 0 {
				continue
			}
			puts = append(puts, RulePut{ID: "daily." + depot.ID + "." + circuit.ID, Rule: rules.Rule{
				Tier:    rules.TierUtility,
				Scope:   rules.Scope{Depot: depot.ID, Circuit: circuit.ID},
				MaxAmps: new(int32(depot.getShareAmps(circuitIndex) * dailyCapPercent / 100)),
				Daily:   new(window),
			}})
			window.Start, window.End = window.End, window.Start
		}
	}
	var events eventQueue
	for batch := range slices.Chunk(puts, maxBatchOperations) {
		events = append(events, Event{OffsetMicros: -config.WarmUp.Microseconds(), Depot: batch[0].Scope.Depot, Batch: &RuleBatch{Put: batch}})
	}
	return &events
}
