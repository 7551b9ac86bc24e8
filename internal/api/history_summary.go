package api

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const longestExcessCount = 10

// extentCounter builds a client.CapExtent from intervals in the order of their starts.
type extentCounter struct {
	count         int
	depotIDs      map[string]bool
	coveredMicros int64
	latestEnd     int64
}

// addInterval takes an empty depotID for an interval that belongs to no single depot.
func (c *extentCounter) addInterval(start, end int64, depotID string) {
	c.count++
	c.coveredMicros += max(end-max(start, c.latestEnd), 0)
	c.latestEnd = max(c.latestEnd, end)
	if c.depotIDs == nil {
		c.depotIDs = map[string]bool{}
	}
	if depotID != "" {
		c.depotIDs[depotID] = true
	}
}

func (c *extentCounter) getExtent() client.CapExtent {
	return client.CapExtent{Count: c.count, DepotCount: len(c.depotIDs), Seconds: float64(c.coveredMicros) / 1e6}
}

// excessKey has an empty depotID for the excess of a total, which all depots repeat.
type excessKey struct {
	ruleID, depotID string
}

// joinedExcess is a time in which a cap was exceeded without interruption. The timeline
// splits it wherever the amount or the rule's version changes.
type joinedExcess struct {
	depotID                  string
	start, end               int64
	isOngoing, isClipped     bool
	highestPart, longestPart *caphistory.Interval
	// totalParts has the parts of a total's excess that name chargers.
	totalParts []*caphistory.Interval
}

// joinExcesses takes intervals ordered by start, and keeps that order.
func joinExcesses(intervals []caphistory.Interval) []*joinedExcess {
	var excesses []*joinedExcess
	latest := map[excessKey]*joinedExcess{}
	for index := range intervals {
		part := &intervals[index]
		if getCapState(part) != client.CapExceeded {
			continue
		}
		key := excessKey{part.Period.Rule.Id, part.DepotID}
		if part.Excess.Total != nil {
			key.depotID = ""
		}
		excess := latest[key]
		if excess == nil || excess.end < part.Start {
			excess = &joinedExcess{depotID: key.depotID, start: part.Start, highestPart: part, longestPart: part}
			latest[key], excesses = excess, append(excesses, excess)
		}
		excess.addPart(part)
	}
	return excesses
}

// addPart prefers, among the equal parts of a total's excess, that of a depot whose chargers caused it.
func (e *joinedExcess) addPart(part *caphistory.Interval) {
	e.end, e.isOngoing, e.isClipped = max(e.end, part.End), e.isOngoing || part.IsOngoing, e.isClipped || part.IsClipped
	if part.Excess.Total != nil && len(part.Excess.Chargers) > 0 {
		e.totalParts = append(e.totalParts, part)
	}
	selectGreater := func(other *caphistory.Interval, getValue func(*caphistory.Interval) int64) *caphistory.Interval {
		if cmp.Or(cmp.Compare(getValue(part), getValue(other)), cmp.Compare(len(part.Excess.Chargers), len(other.Excess.Chargers))) > 0 {
			return part
		}
		return other
	}
	e.highestPart = selectGreater(e.highestPart, getExcessAmount)
	e.longestPart = selectGreater(e.longestPart, func(part *caphistory.Interval) int64 { return part.End - part.Start })
}

// addOtherDepots returns a copy of part that also names the chargers of the other depots at its start.
func (e *joinedExcess) addOtherDepots(part caphistory.Interval) caphistory.Interval {
	part.Excess = part.Excess.CloneVT()
	for _, other := range e.totalParts {
		if other.DepotID != part.DepotID && other.Start <= part.Start && part.Start < other.End {
			named := other.Excess.Chargers[:min(len(other.Excess.Chargers), max(maxNamedCount-len(part.Excess.Chargers), 0))]
			part.Excess.Chargers = append(part.Excess.Chargers, named...)
			part.Excess.OmittedChargerCount += other.Excess.OmittedChargerCount + uint32(len(other.Excess.Chargers)-len(named))
		}
	}
	return part
}

func getExcessAmount(part *caphistory.Interval) int64 {
	return cmp.Or(part.Excess.Total.GetExcess(), int64(part.Excess.ExcessAmps))
}

func convertJoinedExcess(excess *joinedExcess) client.CapInterval {
	whole, longest := excess.addOtherDepots(*excess.highestPart), new(excess.addOtherDepots(*excess.longestPart))
	whole.Start, whole.End, whole.IsOngoing, whole.IsClipped, whole.DepotID = excess.start, excess.end, excess.isOngoing, excess.isClipped, excess.depotID
	converted := convertCapInterval(whole)
	// The highest amount is usually that of the first milliseconds, before any charger was cut.
	if getExcessAmount(longest) != getExcessAmount(&whole) {
		converted.Detail += " For " + formatSeconds(float64(longest.End-longest.Start)/1e6) + " of this time: " + convertCapInterval(*longest).Detail
	}
	return converted
}

// summarizeHistory takes intervals ordered by start.
func summarizeHistory(intervals []caphistory.Interval) client.CapSummary {
	var active, unrecorded, lasting, brief extentCounter
	ruleIDs, states := map[string]bool{}, map[client.CapState]*extentCounter{}
	for index := range intervals {
		interval := &intervals[index]
		if interval.Period == nil {
			unrecorded.addInterval(interval.Start, interval.End, "")
			continue
		}
		state := getCapState(interval)
		if states[state] == nil {
			states[state] = new(extentCounter)
		}
		ruleIDs[interval.Period.Rule.Id] = true
		states[state].addInterval(interval.Start, interval.End, interval.DepotID)
		active.addInterval(interval.Start, interval.End, interval.DepotID)
	}
	var longest []*joinedExcess
	for _, excess := range joinExcesses(intervals) {
		counter := &brief
		if excess.end-excess.start >= caphistory.MinLastingExcess.Microseconds() {
			counter, longest = &lasting, append(longest, excess)
		}
		counter.addInterval(excess.start, excess.end, excess.depotID)
	}
	slices.SortFunc(longest, func(a, b *joinedExcess) int {
		return cmp.Or(cmp.Compare(b.end-b.start, a.end-a.start), cmp.Compare(a.start, b.start), cmp.Compare(a.depotID, b.depotID))
	})
	summary := client.CapSummary{
		RuleCount: len(ruleIDs), Active: active.getExtent(), States: map[client.CapState]client.CapExtent{}, Unrecorded: unrecorded.getExtent(),
		LastingExcesses: lasting.getExtent(), BriefExcesses: brief.getExtent(),
		LongestExcesses: convertAll(longest[:min(len(longest), longestExcessCount)], convertJoinedExcess),
	}
	for state, counter := range states {
		summary.States[state] = counter.getExtent()
	}
	summary.Text = describeSummary(&summary)
	return summary
}
