package verify

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// clockWindow is the interval at which offsets are estimated.
	clockWindow = int64(time.Second)
	// maxDriftPerWindow allows two clocks to drift apart by 200 ppm.
	maxDriftPerWindow = clockWindow / 5000
	// maxClockWindows limits a history from several hosts to a day.
	maxClockWindows = 24 * 60 * 60
	// maxAssumedOffset limits the correction of a host with clients only, which
	// rests on an assumption, so that it cannot hide a slow controller.
	maxAssumedOffset = int64(100 * time.Millisecond)
)

// clockModel converts the timestamps of all hosts to the clock of one.
//
// Each pair of a cause on host a and its effect on host b bounds the difference
// of their clocks: offset(b) - offset(a) <= effect time - cause time. Shortest
// paths give the range of each offset that satisfies all bounds. The middles of
// the ranges satisfy them too, so they keep every cause before its effect.
// P1 relies on that: a cut precedes the receipt of its acknowledgement, which
// precedes the increase on the controller's own clock.
type clockModel struct {
	// starts has the start of the first window on each host's clock.
	starts []int64
	// offsets is indexed by host and window. It is nil for a single host.
	offsets [][]int64
	// errorBound bounds the error of a converted time.
	errorBound int64
	// orderTolerance bounds by how much a converted effect may precede its cause.
	orderTolerance int64
	warnings       []string
}

// delayMatrix has the lowest observed delay from one host to another, or never.
type delayMatrix [][]int64

// clockSamples has a delayMatrix for each window.
type clockSamples struct {
	starts  []int64
	windows []delayMatrix
}

func newClockSamples(span interval, shifts []int64) *clockSamples {
	hostCount := len(shifts)
	samples := &clockSamples{windows: make([]delayMatrix, (span.end-span.start)/clockWindow+1)}
	for _, shift := range shifts {
		samples.starts = append(samples.starts, span.start+shift)
	}
	for window := range samples.windows {
		for range hostCount {
			samples.windows[window] = append(samples.windows[window], slices.Repeat([]int64{never}, hostCount))
		}
	}
	return samples
}

// clockSample is a cause on one host and its effect on another.
type clockSample struct {
	from, to      int
	cause, effect int64
}

func (s *clockSamples) addSample(sample clockSample) {
	window := min(max((sample.cause-s.starts[sample.from])/clockWindow, 0), int64(len(s.windows)-1))
	delay := &s.windows[window][sample.from][sample.to]
	*delay = min(*delay, sample.effect-sample.cause)
}

// spreadBounds tightens each window with the bounds of the others, loosened by the drift.
func (s *clockSamples) spreadBounds() {
	tighten := func(target, source delayMatrix) {
		for from := range target {
			for to := range target {
				target[from][to] = min(target[from][to], source[from][to]+maxDriftPerWindow)
			}
		}
	}
	for window := 1; window < len(s.windows); window++ {
		tighten(s.windows[window], s.windows[window-1])
	}
	for window := len(s.windows) - 2; window >= 0; window-- {
		tighten(s.windows[window], s.windows[window+1])
	}
}

func estimateClocks(r *recording) (*clockModel, error) {
	if len(r.hosts) == 1 {
		return &clockModel{}, nil
	}
	weights := make([]int, len(r.hosts))
	for _, file := range r.files {
		if file.hasChargerEvents {
			weights[file.host] += file.eventCount
		}
	}
	shifts := make([]int64, len(r.hosts))
	span := getSpan(r, shifts)
	if (span.end-span.start)/clockWindow > maxClockWindows {
		return nil, fmt.Errorf("the events of %d hosts span %s, more than a day", len(r.hosts), time.Duration(span.end-span.start))
	}
	model := fitClocks(r, newClockSamples(span, shifts), weights)
	for host := range shifts {
		shifts[host] = model.offsets[host][0]
	}
	// A window must cover the same second on all hosts. Otherwise a bound and its
	// opposite fall into distant windows, and the allowance for drift loosens them.
	if max(slices.Max(shifts), -slices.Min(shifts)) > clockWindow {
		model = fitClocks(r, newClockSamples(getSpan(r, shifts), shifts), weights)
	}
	return model, nil
}

// getSpan returns the interval of all events, with each host's shift subtracted.
func getSpan(r *recording, shifts []int64) interval {
	span := interval{start: never}
	for _, file := range r.files {
		if shift := shifts[file.host]; file.eventCount > 0 {
			span = interval{min(span.start, file.span.start-shift), max(span.end, file.span.end-shift)}
		}
	}
	span.start = min(span.start, span.end)
	return span
}

// fitClocks fills samples and solves them. The host with the highest weight is the reference.
func fitClocks(r *recording, samples *clockSamples, weights []int) *clockModel {
	minAckDelays := collectSamples(r, samples)
	samples.spreadBounds()
	model := &clockModel{starts: samples.starts, offsets: make([][]int64, len(r.hosts)), orderTolerance: maxDriftPerWindow}
	reference := slices.Index(weights, slices.Max(weights))
	isUnbounded := make([]bool, len(r.hosts))
	for _, delays := range samples.windows {
		distances, slack := solveBounds(delays)
		model.orderTolerance = max(model.orderTolerance, slack+maxDriftPerWindow)
		model.appendWindow(distances, reference, minAckDelays, isUnbounded)
	}
	model.errorBound += model.orderTolerance
	for host, name := range r.hosts {
		if isUnbounded[host] && weights[host] > 0 || isUnbounded[host] && minAckDelays[host] != never {
			model.warnings = append(model.warnings, fmt.Sprintf("no events relate the clock of host %s to that of %s; it is not corrected", name, r.hosts[reference]))
		} else if weights[host] == 0 && minAckDelays[host] != never {
			model.warnings = append(model.warnings, fmt.Sprintf("host %s has clients only; its clock offset assumes that the fastest grant takes as long as the fastest acknowledgement", name))
		}
	}
	return model
}

// collectSamples returns the fastest acknowledgement of a write on each host.
func collectSamples(r *recording, samples *clockSamples) (minAckDelays []int64) {
	type sentWrite struct {
		version uint64
		sent    int64
	}
	minAckDelays = slices.Repeat([]int64{never}, len(r.hosts))
	writesByHost := make([][]sentWrite, len(r.hosts))
	for _, file := range r.files {
		for _, calls := range file.calls {
			for _, w := range calls.writes {
				if w.outcome == outcomeAcknowledged {
					minAckDelays[file.host] = min(minAckDelays[file.host], w.replied-w.sent)
					writesByHost[file.host] = append(writesByHost[file.host], sentWrite{w.version, w.sent})
				}
			}
		}
	}
	for _, writes := range writesByHost {
		slices.SortFunc(writes, func(a, b sentWrite) int { return int(a.version - b.version) })
	}
	var mutex sync.Mutex
	runParallel(len(r.depots), func(index int) {
		var found []clockSample
		for _, file := range r.files {
			for received := range file.receipts[r.depots[index].depot.index].iterateElements() {
				found = r.depots[index].chargers[received.charger].appendStatusSample(found, r.files, received.status, received.origin)
			}
		}
		for i := range r.depots[index].chargers {
			events := &r.depots[index].chargers[i]
			found = events.appendClockSamples(found, r.files)
			for _, g := range events.grants {
				for host, writes := range writesByHost {
					if count, _ := slices.BinarySearchFunc(writes, g.ruleVersion+1, func(w sentWrite, version uint64) int { return int(w.version - version) }); count > 0 {
						found = append(found, clockSample{host, r.files[g.file].host, writes[count-1].sent, g.time})
					}
				}
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, sample := range found {
			samples.addSample(sample)
		}
	})
	return minAckDelays
}

// appendClockSamples appends each grant with its application, and each Status
// with the grant that echoes it.
func (e *chargerEvents) appendClockSamples(samples []clockSample, files []*eventFile) []clockSample {
	for i := range e.states {
		if g := e.getAppliedGrant(&e.states[i]); g != nil {
			samples = append(samples, clockSample{files[g.file].host, files[e.states[i].file].host, g.time, e.states[i].time})
		}
	}
	for i := range e.grants {
		samples = e.appendStatusSample(samples, files, e.grants[i].getEchoedStatus(), e.grants[i].origin)
	}
	return samples
}

// appendStatusSample appends the sending of status as the cause of a controller's event.
func (e *chargerEvents) appendStatusSample(samples []clockSample, files []*eventFile, status statusID, effect origin) []clockSample {
	reported := e.findReportedState(status)
	if reported == nil {
		return samples
	}
	return append(samples, clockSample{files[reported.file].host, files[effect.file].host, reported.convertClock(status.clock), effect.time})
}

// solveBounds returns the shortest paths, after adding to each delay a slack
// that makes the bounds consistent.
func solveBounds(delays delayMatrix) (distances delayMatrix, slack int64) {
	for {
		if distances = findShortestPaths(delays, slack); distances != nil {
			return distances, slack
		}
		slack = max(2*slack, int64(10*time.Microsecond))
	}
}

// findShortestPaths is Floyd-Warshall. It returns nil if there is a negative cycle.
func findShortestPaths(delays delayMatrix, slack int64) delayMatrix {
	distances := make(delayMatrix, len(delays))
	for from := range delays {
		for _, delay := range delays[from] {
			distances[from] = append(distances[from], min(delay+slack, never))
		}
		distances[from][from] = 0
	}
	for via := range distances {
		for from, row := range distances {
			for to := range row {
				if row[via] != never && distances[via][to] != never {
					row[to] = min(row[to], row[via]+distances[via][to])
				}
			}
			if row[from] < 0 {
				return nil
			}
		}
	}
	return distances
}

// appendWindow appends each host's offset from the reference.
func (m *clockModel) appendWindow(distances delayMatrix, reference int, minAckDelays []int64, isUnbounded []bool) {
	offsets := make([]int64, len(distances))
	var boundedHosts, otherHosts []int
	for host := range distances {
		if highest, lowest := distances[reference][host], -distances[host][reference]; highest != never && lowest != -never {
			offsets[host], boundedHosts = (lowest+highest)/2, append(boundedHosts, host)
			m.errorBound = max(m.errorBound, (highest-lowest)/2)
		} else {
			otherHosts = append(otherHosts, host)
		}
	}
	// No recorded event of a controller or a charger precedes a request, so the
	// offset of a host with clients only has a lower bound and no upper one.
	for _, host := range otherHosts {
		if distances[host][reference] == never || minAckDelays[host] == never {
			isUnbounded[host] = true
			continue
		}
		lowest := -never
		for _, other := range boundedHosts {
			lowest = max(lowest, offsets[other]-distances[host][other])
		}
		offsets[host] = max(lowest+minAckDelays[host], -maxAssumedOffset)
		m.errorBound = max(m.errorBound, minAckDelays[host])
	}
	for host, offset := range offsets {
		m.offsets[host] = append(m.offsets[host], offset)
	}
}
