package verify

import (
	"cmp"
	"slices"
	"time"
)

const (
	// outageTail is how long after a fault's end a change still counts for it.
	outageTail = int64(2 * time.Second)
	// outageWindow is short, or the changes after a stall would hide it from the p99.
	outageWindow = int64(time.Second)
)

// fault runs from a fault_start marker to the next fault_end, or to never.
type fault struct {
	interval
	description string
}

// Outage has the worst one-second windows from the start of a fault until 2 s after its end.
type Outage struct {
	Fault         string       `json:"fault"`
	ConvergenceMs Distribution `json:"convergence_ms"`
	SafetyCutMs   Distribution `json:"safety_cut_ms"`
	PlugToLimitMs Distribution `json:"plug_to_limit_ms"`
}

func (b *figureBuilder) computeOutages(convergence, cuts, arrivals []sample) {
	var worst Outage
	for _, f := range b.run.faults {
		outage := Outage{f.description, f.findWorstWindow(convergence), f.findWorstWindow(cuts), f.findWorstWindow(arrivals)}
		b.report.Outages = append(b.report.Outages, outage)
		worst.ConvergenceMs = selectWorse(worst.ConvergenceMs, outage.ConvergenceMs)
		worst.SafetyCutMs = selectWorse(worst.SafetyCutMs, outage.SafetyCutMs)
		worst.PlugToLimitMs = selectWorse(worst.PlugToLimitMs, outage.PlugToLimitMs)
	}
	if len(b.run.faults) > 0 {
		isLater := func(s sample) bool { return s.start >= b.run.faults[0].start }
		b.report.SafetyCutBeforeFaultsMs = summarizeSamples(slices.DeleteFunc(slices.Clone(cuts), isLater))
	}
	if b.options.MeasureOutages {
		b.report.ConvergenceMs, b.report.SafetyCutMs, b.report.PlugToLimitMs = worst.ConvergenceMs, worst.SafetyCutMs, worst.PlugToLimitMs
	}
}

func (f fault) findWorstWindow(samples []sample) Distribution {
	windows := map[int64][]sample{}
	for _, s := range samples {
		if (interval{f.start, f.end + outageTail}).contains(s.start) {
			index := (s.start - f.start) / outageWindow
			windows[index] = append(windows[index], s)
		}
	}
	var worst Distribution
	for _, window := range windows {
		worst = selectWorse(worst, summarizeSamples(window))
	}
	return worst
}

func selectWorse(a, b Distribution) Distribution {
	if cmp.Or(cmp.Compare(b.P99, a.P99), cmp.Compare(b.Count, a.Count)) > 0 {
		return b
	}
	return a
}
