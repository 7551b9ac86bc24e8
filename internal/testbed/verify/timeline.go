package verify

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

// timeline has the phases of a run.
type timeline struct {
	// span ends with the last event of a charger or a client, and clientEnd is the
	// last event of a client.
	span      interval
	clientEnd int64
	measured  interval
	// shutdown runs from clientEnd until the last event of any process.
	shutdown interval
	// isLoadCutOff is set if the history is checked only up to a time at which a client was still active.
	isLoadCutOff bool
	// unhealthy covers each fault and the recovery time after it.
	unhealthy       intervalSet
	faults          []fault
	hasMarkers      bool
	gatewayFailures []gatewayFailure
	uplinkOutages   []uplinkOutage
	// unconfirmed covers the time from each restore until its confirmation was sent.
	unconfirmed intervalSet
}

func newTimeline(files []*eventFile, recoveryTime int64) (*timeline, error) {
	t := &timeline{span: interval{start: never}}
	var markers []marker
	for _, file := range files {
		markers = append(markers, file.markers...)
		t.span.start, t.shutdown.end = min(t.span.start, file.span.start), max(t.shutdown.end, file.span.end)
		if len(file.markers) > 0 || len(file.calls) > 0 {
			t.clientEnd = max(t.clientEnd, file.span.end)
			t.isLoadCutOff = t.isLoadCutOff || file.skippedCount > 0 || file.cutoff != never && file.isUnclosed
		}
		if file.hasStates {
			t.span.end = max(t.span.end, file.span.end)
		}
	}
	t.span.end = max(t.span.end, t.clientEnd, t.span.start)
	t.clientEnd = cmp.Or(t.clientEnd, t.span.end)
	t.shutdown.start = t.clientEnd
	slices.SortStableFunc(markers, func(a, b marker) int { return cmp.Compare(a.time, b.time) })
	t.applyMarkers(markers, recoveryTime)
	return t, t.checkTopologyWrites(files, markers)
}

// applyMarkers takes the first measure_start and the last measure_end, because
// each of several load generators records its own.
func (t *timeline) applyMarkers(markers []marker, recoveryTime int64) {
	t.hasMarkers = len(markers) > 0
	endedCount := 0
	for _, m := range markers {
		switch m.kind {
		case history.MarkerMeasureStart:
			t.measured.start = cmp.Or(t.measured.start, m.time)
		case history.MarkerMeasureEnd:
			t.measured.end = m.time
		case history.MarkerFaultStart:
			t.faults = append(t.faults, fault{interval{m.time, never}, m.description})
		case history.MarkerGatewayFailure, history.MarkerGatewayRecovery:
			t.gatewayFailures = append(t.gatewayFailures, gatewayFailure{m.time, hashAddress(m.description), m.kind == history.MarkerGatewayRecovery})
		case history.MarkerUplinkCut:
			t.uplinkOutages = append(t.uplinkOutages, uplinkOutage{interval{m.time, never}, m.description})
		case history.MarkerUplinkRepair:
			t.endUplinkOutages(m)
		case history.MarkerRestore:
			t.unconfirmed = newIntervalSet(append(t.unconfirmed, interval{m.time, never}))
		case history.MarkerRestoreConfirmation:
			if last := len(t.unconfirmed) - 1; last >= 0 {
				t.unconfirmed[last].end = min(t.unconfirmed[last].end, m.time)
			}
		case history.MarkerFaultEnd:
			t.gatewayFailures = append(t.gatewayFailures, gatewayFailure{time: m.time})
			// The union of the faults is the same however starts and ends are paired.
			if endedCount < len(t.faults) {
				t.faults[endedCount].end = m.time
				endedCount++
			}
		}
	}
	t.measured = interval{cmp.Or(t.measured.start, t.span.start), cmp.Or(t.measured.end, t.span.end+1)}
	var unhealthy []interval
	for _, f := range t.faults {
		unhealthy = append(unhealthy, interval{f.start, min(f.end+recoveryTime, never)})
	}
	t.unhealthy = newIntervalSet(unhealthy)
}

func (t *timeline) checkTopologyWrites(files []*eventFile, markers []marker) error {
	if !slices.ContainsFunc(markers, func(m marker) bool { return m.kind == history.MarkerMeasureStart }) {
		return nil
	}
	for _, file := range files {
		for _, calls := range file.calls {
			for _, changed := range calls.topologyWrites {
				if changed.sent > t.measured.start {
					return fmt.Errorf("the topology changed at %s, after measure_start, but a history has only one topology", formatTime(changed.sent))
				}
			}
		}
	}
	return nil
}

// isLongBeforeEnd reports whether the history gave the change time to converge.
// Vehicles still arrive while the cluster shuts down, after the last client.
func (t *timeline) isLongBeforeEnd(c *change) bool {
	if t.isLoadCutOff {
		// No settling time precedes a cutoff, and P4 allows a single change more than convergenceLimit.
		return c.start+maxFinalMismatch < t.span.end
	}
	if c.arrival != nil {
		return c.start+convergenceLimit < t.clientEnd
	}
	return c.start+convergenceLimit < t.span.end
}
