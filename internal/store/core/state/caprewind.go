package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// rewindCapHistory follows a clock that was set back, and moves the future dates of open records to the present.
// Otherwise a rule that was saved while the clock was a day ahead would be missing from the history for that day.
func (s *State) rewindCapHistory() {
	h, now := &s.capHistory, s.clock.unixMicros
	var rewound []*wire.OpenCapPeriod
	for _, data := range h.openPeriods.Ascend("") {
		if open := decodeMessage(data, &wire.OpenCapPeriod{}); max(open.Current.Start, open.TotalExcess.GetStart()) > now {
			rewound = append(rewound, open)
		}
	}
	for _, open := range rewound {
		open.Current.Start = min(open.Current.Start, now)
		if run := open.Run; run != nil {
			run.Start, run.End = min(run.Start, now), min(run.End, now)
		}
		if excess := open.TotalExcess; excess != nil {
			excess.Start = min(excess.Start, now)
		}
		h.saveOpenPeriod(open)
	}
	for id, stored := range h.depots {
		stored = stored.CloneVT()
		stored.Span.Start, stored.Report.ObservedUntil = min(stored.Span.Start, now), min(stored.Report.ObservedUntil, now)
		h.depots[id] = stored
	}
	for _, total := range s.totals.list {
		for _, interval := range total.intervals {
			interval.StartUnixMicros = min(interval.StartUnixMicros, now)
		}
	}
}
