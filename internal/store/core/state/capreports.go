package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// applyCapReport follows the acceptance of the depot's write. report may be nil.
func (s *State) applyCapReport(depot *depot, report *wire.CapReport) {
	if report == nil {
		return
	}
	stored := s.capHistory.depots[depot.id]
	if stored == nil {
		return
	}
	previous, cause := stored.Report, report.GapCause
	newCount := report.EndedCount - previous.EndedCount
	if stored.Epoch != depot.epoch {
		s.endOpenExcesses(stored)
		newCount, cause = report.EndedCount, wire.CapGap_CAUSE_NO_OWNER
	}
	s.recordGap(stored, report.ObservedFrom, cause)
	// A report repeats the excesses of earlier ones whose commit its owner has not seen.
	for _, excess := range report.EndedExcesses[len(report.EndedExcesses)-int(min(newCount, uint64(len(report.EndedExcesses)))):] {
		if excess.Start <= report.ObservedFrom {
			s.recordExcessBesideGap(depot.id, excess)
		} else {
			s.recordExcess(depot.id, excess)
		}
	}
	if report.LoadRise != nil && !report.LoadRise.EqualVT(previous.LoadRise) {
		s.recordLoadRise(depot.id, report.LoadRise)
	}
	next := &wire.CapReport{
		ObservedUntil: report.ObservedUntil, OpenExcesses: report.OpenExcesses, EndedCount: report.EndedCount, Nights: previous.Nights, LoadRise: report.LoadRise,
	}
	for _, night := range report.Nights {
		next.Nights = replaceNight(next.Nights, night, depot.epoch)
	}
	s.capHistory.depots[depot.id] = &wire.StoredDepotHistory{DepotId: depot.id, Span: stored.Span, Epoch: depot.epoch, Report: next}
}

// recordGap records the time from the depot's latest report until end, if there is any.
func (s *State) recordGap(stored *wire.StoredDepotHistory, end int64, cause wire.CapGap_Cause) {
	if start := stored.Report.ObservedUntil; start < end {
		gap := &wire.CapGap{Cause: cause, Start: start, End: end, CoversTotals: s.IsVersionAtLeast(Version4)}
		s.appendCapRecord(&wire.CapRecord{DepotId: stored.DepotId, Class: gapClass, Gap: gap})
	}
}

// recordLastGap precedes the deletion of a drained depot, after which it is unknown whether that had an owner.
func (s *State) recordLastGap(depot *depot) {
	stored := s.capHistory.depots[depot.id].CloneVT()
	if stored == nil || !s.IsVersionAtLeast(Version4) {
		return
	}
	s.endOpenExcesses(stored)
	s.recordGap(stored, s.clock.unixMicros, s.getOpenGap(stored).Cause)
	stored.Report.OpenExcesses, stored.Report.ObservedUntil = nil, s.clock.unixMicros
	s.capHistory.depots[depot.id] = stored
}

// endOpenExcesses ends them at the last report of an owner that sends no more.
func (s *State) endOpenExcesses(stored *wire.StoredDepotHistory) {
	for _, open := range stored.Report.OpenExcesses {
		ended := open.CloneVT()
		ended.End = max(stored.Report.ObservedUntil, ended.Start+1)
		s.recordExcessBesideGap(stored.DepotId, ended)
	}
}

// recordExcessBesideGap never only counts an excess as brief, because most of it may be in the gap.
func (s *State) recordExcessBesideGap(depotID string, excess *wire.CapExcess) {
	if _, isBudget := wire.ParseBudgetID(excess.RuleId); !isBudget && isBriefExcess(excess) && s.IsVersionAtLeast(Version4) {
		s.addExcess(nil, depotID, excess)
	} else {
		s.recordExcess(depotID, excess)
	}
}

// replaceNight returns a copy of nights with an epoch's new totals.
func replaceNight(nights []*wire.NightTotals, reported *wire.NightTotals, epoch uint64) []*wire.NightTotals {
	next := &wire.NightTotals{Date: reported.Date, Shortfalls: reported.Shortfalls, Epoch: epoch}
	nights = slices.Clone(nights)
	index := slices.IndexFunc(nights, func(night *wire.NightTotals) bool { return night.Date == reported.Date })
	if index < 0 {
		return append(nights[max(len(nights)+1-caphistory.RetainedNightCount, 0):], next)
	}
	if next.EarlierShortfalls = nights[index].EarlierShortfalls; nights[index].Epoch != epoch {
		next.EarlierShortfalls = caphistory.EncodeShortfalls(caphistory.SumShortfalls(nights[index]))
	}
	nights[index] = next
	return nights
}

// invalidateDepotSpans follows a change of a depot's lastSummary that leaves the topology's revision unchanged.
func (h *capHistory) invalidateDepotSpans() {
	h.topologyRevision = 0
}

// updateDepotSpans follows a change of the topology. Without the spans, a label rule
// would seem to have been enforced in a depot before that depot had the label.
func (s *State) updateDepotSpans() {
	h, now := &s.capHistory, s.clock.unixMicros
	if !h.isStarted || h.topologyRevision == s.topologyRevision {
		return
	}
	h.topologyRevision = s.topologyRevision
	var removedIDs []string
	for id := range h.depots {
		if s.getLastSummary(id) == nil {
			removedIDs = append(removedIDs, id)
		}
	}
	if len(removedIDs) > 0 {
		maps.DeleteFunc(h.removedDepots, func(_ string, removed *wire.StoredDepotHistory) bool { return s.haveNightsExpired(removed) })
	}
	slices.Sort(removedIDs)
	for _, id := range removedIDs {
		s.endOpenExcesses(h.depots[id])
		s.recordGap(h.depots[id], now, wire.CapGap_CAUSE_NO_OWNER)
		s.endDepotSpan(h.depots[id])
		s.keepNights(h.depots[id])
		delete(h.depots, id)
	}
	for _, depot := range s.sortedDepots {
		summary, stored := depot.lastSummary, h.depots[depot.id]
		if summary == nil {
			continue
		}
		if stored != nil {
			if stored.Span.TimeZone == summary.timeZone && maps.Equal(stored.Span.Labels, summary.labels) {
				continue
			}
			s.endDepotSpan(stored)
		}
		h.depots[depot.id] = &wire.StoredDepotHistory{
			DepotId: depot.id, Span: &wire.DepotSpan{Start: now, TimeZone: summary.timeZone, Labels: summary.labels},
			Epoch: stored.GetEpoch(), Report: cmp.Or(stored.GetReport(), &wire.CapReport{ObservedUntil: now, Nights: h.takeNights(depot.id)}),
		}
	}
}

func (s *State) endDepotSpan(stored *wire.StoredDepotHistory) {
	ended := stored.Span.CloneVT()
	ended.End = s.clock.unixMicros
	s.appendCapRecord(&wire.CapRecord{DepotId: stored.DepotId, Class: spanClass, Span: ended})
}

// keepNights keeps the shortfalls of a depot that is gone, as after a rename.
func (s *State) keepNights(stored *wire.StoredDepotHistory) {
	if nights := stored.Report.Nights; len(nights) > 0 && s.IsVersionAtLeast(Version4) {
		span := &wire.DepotSpan{TimeZone: stored.Span.TimeZone, End: s.clock.unixMicros}
		s.capHistory.removedDepots[stored.DepotId] = &wire.StoredDepotHistory{DepotId: stored.DepotId, Span: span, Report: &wire.CapReport{Nights: nights}}
	}
}

// takeNights returns the nights that an added depot starts from.
func (h *capHistory) takeNights(depotID string) []*wire.NightTotals {
	removed := h.removedDepots[depotID]
	delete(h.removedDepots, depotID)
	return removed.GetReport().GetNights()
}

func (s *State) haveNightsExpired(removed *wire.StoredDepotHistory) bool {
	return s.clock.unixMicros-removed.Span.End > (caphistory.RetainedNightCount * 24 * time.Hour).Microseconds()
}
