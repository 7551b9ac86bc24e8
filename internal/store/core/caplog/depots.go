package caplog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// RecordReport follows the acceptance of a depot's write. It returns the report's rise if that is new, and otherwise nil.
// Of r.Fleet, it uses only HasDepot.
func (r Recorder) RecordReport(depotID string, epoch uint64, report *wire.CapReport, isHeld bool) *wire.LoadRise {
	stored := r.depots[depotID]
	if stored == nil || r.isOfEarlierEra(report) {
		return nil
	}
	previous, cause := stored.Report, report.GapCause
	newCount := report.EndedCount - previous.EndedCount
	if stored.Epoch != epoch {
		r.endOpenExcesses(stored)
		newCount, cause = report.EndedCount, wire.CapGap_CAUSE_NO_OWNER
	}
	var heldSince int64
	if isHeld {
		heldSince = cmp.Or(stored.HeldSince, previous.ObservedUntil)
	} else {
		r.appendGap(depotID, getHoldGap(stored))
	}
	r.recordGap(stored, report.ObservedFrom, cause)
	r.recordLateness(stored, report)
	// A report repeats the excesses of earlier ones whose commit its owner has not seen.
	for _, excess := range report.EndedExcesses[len(report.EndedExcesses)-int(min(newCount, uint64(len(report.EndedExcesses)))):] {
		if excess.Start <= report.ObservedFrom {
			r.recordExcessBesideGap(depotID, excess)
		} else {
			r.RecordExcess(depotID, excess)
		}
	}
	next := &wire.CapReport{
		ObservedUntil: report.ObservedUntil, OpenExcesses: report.OpenExcesses, EndedCount: report.EndedCount, Nights: previous.Nights, LoadRise: report.LoadRise,
	}
	for _, night := range report.Nights {
		next.Nights = r.replaceNight(stored, next.Nights, night, epoch)
	}
	r.depots[depotID] = &wire.StoredDepotHistory{DepotId: depotID, Span: stored.Span, Epoch: epoch, Report: next, HeldSince: heldSince}
	if report.LoadRise.EqualVT(previous.LoadRise) {
		return nil
	}
	return report.LoadRise
}

// getHoldGap returns the reported time for which a restore has held the depot, or nil. The
// owner may have lacked a cap or a load, so its reports prove their excesses but no enforced time.
func getHoldGap(stored *wire.StoredDepotHistory) *wire.CapGap {
	if stored.HeldSince == 0 {
		return nil
	}
	return &wire.CapGap{Cause: wire.CapGap_CAUSE_RESTORED, Start: stored.HeldSince, End: stored.Report.ObservedUntil, IsLate: true, CoversTotals: true, HasExactStart: true}
}

// recordGap records the time from the depot's latest report until end, if there is any.
func (r Recorder) recordGap(stored *wire.StoredDepotHistory, end int64, cause wire.CapGap_Cause) {
	r.appendGap(stored.DepotId, &wire.CapGap{Cause: cause, Start: stored.Report.ObservedUntil, End: end})
}

// recordLateness keeps the gap that a query may have shown before report arrived, so that no gap turns into enforced time.
func (r Recorder) recordLateness(stored *wire.StoredDepotHistory, report *wire.CapReport) {
	if !r.isReplaying(migrate.HistoryInState) {
		start, end := max(stored.Report.ObservedUntil, report.ObservedFrom), min(report.ObservedUntil, r.UnixMicros-caphistory.MaxReportDelay.Microseconds())
		r.appendGap(stored.DepotId, &wire.CapGap{Cause: wire.CapGap_CAUSE_UNREPORTED, Start: start, End: end, IsLate: true})
	}
}

// appendGap ignores a nil or empty gap.
func (r Recorder) appendGap(depotID string, gap *wire.CapGap) {
	if gap.GetStart() < gap.GetEnd() {
		gap.CoversTotals, gap.HasExactStart = !r.isReplaying(migrate.IncompleteGaps), !r.isReplaying(migrate.HistoryInState)
		r.appendRecord(&wire.CapRecord{DepotId: depotID, Class: gapClass, Gap: gap})
	}
}

// RecordCommitStall records a gap of all depots. Their owners have reported on that time without the rules and readings that were dated in it.
func (r Recorder) RecordCommitStall(stall *wire.CapGap) {
	if !r.isReplaying(migrate.IncompleteGaps) {
		r.appendRecord(&wire.CapRecord{Class: gapClass, Gap: &wire.CapGap{Cause: wire.CapGap_CAUSE_NO_STORE, Start: stall.Start, End: stall.End}})
	}
}

// getUnreportedCause returns why a depot has no report on the time since its latest.
func getUnreportedCause(fleet Fleet, stored *wire.StoredDepotHistory) wire.CapGap_Cause {
	if epoch, _ := fleet.FindDepot(stored.DepotId); epoch == 0 || epoch != stored.Epoch {
		return wire.CapGap_CAUSE_NO_OWNER
	}
	return wire.CapGap_CAUSE_UNREPORTED
}

// EndObservation records the time since a depot's latest report as a gap. It precedes
// the deletion of a drained depot, after which it is unknown whether that had an owner.
func (r Recorder) EndObservation(depotID string) {
	stored := r.depots[depotID].CloneVT()
	if stored == nil || r.isReplaying(migrate.IncompleteGaps) {
		return
	}
	r.endOpenExcesses(stored)
	r.appendGap(depotID, getHoldGap(stored))
	r.recordGap(stored, r.UnixMicros, getUnreportedCause(r.Fleet, stored))
	stored.Report.OpenExcesses, stored.Report.ObservedUntil, stored.HeldSince = nil, r.UnixMicros, 0
	r.depots[depotID] = stored
}

// endOpenExcesses ends them at the last report of an owner that sends no more.
func (r Recorder) endOpenExcesses(stored *wire.StoredDepotHistory) {
	for _, open := range stored.Report.OpenExcesses {
		ended := open.CloneVT()
		ended.End = max(stored.Report.ObservedUntil, ended.Start+1)
		r.recordExcessBesideGap(stored.DepotId, ended)
	}
}

// Depot is what decides which rules apply to a depot and when, and who may see them.
type Depot struct {
	ID, TimeZone string
	Labels       map[string]string
}

// RecordDepots follows a change of the topology, and takes all depots in id order. Without
// their spans, a label rule would seem to have been enforced in a depot before that depot had the label.
func (r Recorder) RecordDepots(depots []Depot, topologyRevision uint64) {
	var removed []*wire.StoredDepotHistory
	for _, stored := range getSortedValues(r.depots) {
		if _, exists := slices.BinarySearchFunc(depots, stored.DepotId, func(depot Depot, id string) int { return cmp.Compare(depot.ID, id) }); !exists {
			removed = append(removed, stored)
		}
	}
	if len(removed) > 0 {
		r.expireRemovedDepots()
	}
	for _, stored := range removed {
		r.endOpenExcesses(stored)
		r.appendGap(stored.DepotId, getHoldGap(stored))
		r.recordGap(stored, r.UnixMicros, wire.CapGap_CAUSE_NO_OWNER)
		r.endSpan(stored, r.Revision+1)
		r.endNights(stored)
		delete(r.depots, stored.DepotId)
	}
	for _, depot := range depots {
		stored := r.depots[depot.ID]
		if stored != nil {
			if stored.Span.TimeZone == depot.TimeZone && maps.Equal(stored.Span.Labels, depot.Labels) {
				continue
			}
			r.endSpan(stored, topologyRevision)
		}
		span := &wire.DepotSpan{Start: r.UnixMicros, TimeZone: depot.TimeZone, Labels: depot.Labels}
		if !r.isReplaying(migrate.HistoryInState) {
			span.StartRevision = topologyRevision
		}
		report := cmp.Or(stored.GetReport(), &wire.CapReport{ObservedUntil: r.UnixMicros, Nights: r.takeRemovedNights(depot.ID)})
		r.depots[depot.ID] = &wire.StoredDepotHistory{DepotId: depot.ID, Span: span, Epoch: stored.GetEpoch(), Report: report, HeldSince: stored.GetHeldSince()}
	}
}

func (r Recorder) endSpan(stored *wire.StoredDepotHistory, endRevision uint64) {
	ended := stored.Span.CloneVT()
	if ended.End = r.UnixMicros; !r.isReplaying(migrate.HistoryInState) {
		ended.EndRevision = endRevision
	}
	r.appendRecord(&wire.CapRecord{DepotId: stored.DepotId, Class: spanClass, Span: ended})
}
