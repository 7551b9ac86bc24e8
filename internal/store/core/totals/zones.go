package totals

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

const (
	// windowMargin is the gap below which two daily windows count as overlapping. The state knows
	// only the present UTC offsets, and daylight saving time may move a window by an hour.
	windowMargin = time.Hour + time.Minute
	// maxBoundaryCount exceeds the boundaries of a daily schedule in one week.
	maxBoundaryCount = 20
)

// totalLimits applies a total's limits once to each group of depots whose present or next
// windows have a common instant. Only a daily total over distant time zones has several groups.
type totalLimits struct {
	divider    *Divider
	rule       *wire.Rule
	groupCount int
	// groupsByOffset is nil for a total without a daily window.
	groupsByOffset map[int32][]int
}

// zoneWindow is the present or next window of the depots with one UTC offset.
type zoneWindow struct {
	offsetSeconds          int32
	startMicros, endMicros int64
}

func (v *Divider) newTotalLimits(total *Total) *totalLimits {
	limits := &totalLimits{divider: v, rule: total.Rule, groupCount: 1}
	if total.Rule.Daily == nil || v.Fleet.IsReplaying(migrate.SecondDivision) {
		return limits
	}
	limits.groupsByOffset = map[int32][]int{}
	var open []zoneWindow
	endGroup := func() {
		for _, window := range open {
			limits.groupsByOffset[window.offsetSeconds] = append(limits.groupsByOffset[window.offsetSeconds], limits.groupCount-1)
		}
	}
	for _, next := range v.listZoneWindows(total) {
		hasEnded := func(window zoneWindow) bool { return window.endMicros < next.startMicros-windowMargin.Microseconds() }
		if slices.ContainsFunc(open, hasEnded) {
			endGroup()
			limits.groupCount++
		}
		open = append(slices.DeleteFunc(open, hasEnded), next)
	}
	endGroup()
	return limits
}

// listZoneWindows returns them in the order of their starts.
func (v *Divider) listZoneWindows(total *Total) []zoneWindow {
	schedule, windows := total.Rule.GetSchedule(), map[int32]zoneWindow{}
	for _, budget := range total.Budgets {
		depot := v.Fleet.Depots[budget.DepotId]
		if depot == nil {
			continue // A depot that has drained keeps its budget until the end of the entry.
		}
		offsetSeconds := v.Rules.GetUTCOffset(depot)
		if _, exists := windows[offsetSeconds]; !exists {
			startMicros := findPhaseStart(schedule, v.Rules.Clock.GetEarliest(), offsetSeconds, true)
			windows[offsetSeconds] = zoneWindow{offsetSeconds, startMicros, findPhaseStart(schedule, startMicros, offsetSeconds, false)}
		}
	}
	return slices.SortedFunc(maps.Values(windows), func(a, b zoneWindow) int {
		return cmp.Or(cmp.Compare(a.startMicros, b.startMicros), cmp.Compare(a.offsetSeconds, b.offsetSeconds))
	})
}

// findPhaseStart returns the first time from unixMicros on at which Clock.IsActive returns isActive, or never.
func findPhaseStart(schedule rules.Schedule, unixMicros int64, offsetSeconds int32, isActive bool) int64 {
	for range maxBoundaryCount {
		if unixMicros == rulebook.Never || schedule.IsActive(unixMicros, offsetSeconds) == isActive {
			return unixMicros
		}
		unixMicros = schedule.FindNextBoundary(unixMicros, offsetSeconds)
	}
	return rulebook.Never
}

// appendLimits has the order of listWeights.
func (l *totalLimits) appendLimits(limits division.Free) division.Free {
	for range l.groupCount {
		limits = appendLimits(limits, l.rule)
	}
	return limits
}

func (l *totalLimits) listWeights(depot *fleet.Depot, firstLimit int) (weights []division.Weight) {
	if l.groupCount == 1 {
		return depot.ListWeights(l.rule, firstLimit)
	}
	limitsPerGroup := len(appendLimits(nil, l.rule))
	for _, group := range l.groupsByOffset[l.divider.Rules.GetUTCOffset(depot)] {
		weights = append(weights, depot.ListWeights(l.rule, firstLimit+group*limitsPerGroup)...)
	}
	return weights
}
