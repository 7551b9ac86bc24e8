package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// minReportInterval keeps a busy depot from repeating its open excesses in every write.
	minReportInterval = 250 * time.Millisecond
	// These bound a report. What exceeds them becomes a gap.
	maxOpenExcessCount  = 1024
	maxEndedExcessCount = 4 * maxOpenExcessCount
)

// capHistory is what the owner adds to the store's cap history. It outlasts edits.
//
// Its only dates are the store's times in confirmations, because the owner's clock may stall. An excess
// starts at the last one that arrived before it, and ends at the first that was requested after it.
type capHistory struct {
	// The confirmations from observedFrom to observedUntil had no interruption. gapCause is that
	// of the one before, and interruption that of a gap which the next confirmation will end.
	observedFrom, observedUntil unit.StoreTime
	gapCause, interruption      wire.CapGap_Cause
	isHeartbeatDue              bool
	// judgedUntil is at most observedUntil. The owner has every change that is dated up to it, and reports no further.
	judgedUntil unit.StoreTime

	unchecked uncheckedChanges
	// open has the excesses whose end is not dated yet, and latest the newest of each rule among them.
	open   []*openExcess
	latest map[string]*openExcess
	// nextMeasurementAt spaces the measurements of very many open excesses.
	nextMeasurementAt unit.Instant
	// ended has the latest of the epoch's endedCount excesses, which no committed write has carried.
	ended      []*wire.CapExcess
	endedCount uint64
	shortfalls shortfallCounter
	rise       loadRise

	// These describe the latest report. A write that supersedes its write does not repeat it.
	reportedUntil       unit.StoreTime
	reportedWriteNumber uint64
	reportedEndedCount  uint64
	isReportDue         bool
}

// observeConfirmation reports whether a Step is due. All depots have their heartbeats at
// the same multiples of the store's clock, so they share log entries.
func (r *Reconciler) observeConfirmation(storeTime unit.StoreTime, pending time.Duration) (needsStep bool) {
	h := &r.history
	// The ledger has no older peaks, whether for a slow commit or for a backlog of confirmations without a Step.
	if max(storeTime.Sub(h.unchecked.storeTime).Abs(), pending) > caphistory.MaxConfirmationInterval {
		h.interrupt(wire.CapGap_CAUSE_NO_STORE)
	}
	if h.interruption != wire.CapGap_CAUSE_UNSPECIFIED {
		h.observedFrom, h.observedUntil, h.gapCause, h.interruption = storeTime, storeTime, h.interruption, wire.CapGap_CAUSE_UNSPECIFIED
		h.unchecked = uncheckedChanges{storeTime: storeTime, since: r.clock.GetConfirmedAt(), includesAll: true}
		h.rise.reportedAmps, h.judgedUntil = 0, storeTime
	}
	heartbeatPeriod := unit.StoreTime(caphistory.HeartbeatPeriod.Microseconds())
	h.isHeartbeatDue = h.isHeartbeatDue || storeTime/heartbeatPeriod > h.observedUntil/heartbeatPeriod
	h.observedUntil, h.judgedUntil = max(h.observedUntil, storeTime), max(h.judgedUntil, storeTime.Add(-pending))
	if u := &h.unchecked; u.includesAll || len(u.puts)+len(u.startedBudgets) > 0 || r.meters.isAdvanceDue(storeTime) || r.authority.HasRaisedCounters() {
		return true
	}
	r.dateExcesses()
	return h.isHeartbeatDue
}

func (h *capHistory) interrupt(cause wire.CapGap_Cause) {
	h.interruption = cmp.Or(h.interruption, cause)
}

// observePeakBaseLoad precedes the application of new readings. The store saved them after the latest checked confirmation.
// It returns the counters on which they raise the base load.
func (r *Reconciler) observePeakBaseLoad(now unit.Instant) (raised []int32) {
	u := &r.history.unchecked
	raised, addedAmps := r.authority.RaisePeaks(now, u.since, r.readings.SumPeakBaseLoad())
	u.addedBaseLoadAmps, r.meters.hasUncheckedReading = u.addedBaseLoadAmps+addedAmps, false
	return raised
}

// checkBeforeUpdate measures the earlier updates of a batch by the rules and the layout of their time. An edit
// may rename the circuit of a rule that has just started, and a rule that a reading has just exceeded may be deleted.
func (r *Reconciler) checkBeforeUpdate(now unit.Instant, update *wire.DepotUpdate, wide *policy.WideRules) {
	h, m := &r.history, &r.meters
	mayRemoveRules := wide != r.wide || len(update.PutRules)+len(update.DeletedRuleIds)+len(update.ScheduledRules) > 0
	if isDue := update.Assignment != nil || m.hasUncheckedReading && mayRemoveRules; !isDue || h.observedUntil == 0 {
		return
	}
	raised := r.observePeakBaseLoad(now)
	if (len(raised) > 0 || update.Assignment != nil) && !r.checkChanges(now, raised) {
		h.recordOverflow()
	}
}

// checkBeforeReadings measures the rules of a batch beside the maximum that has replaced a stale reading, before
// a later reading of that batch ends it. The ledger still has the stale reading, and so no peak for that maximum.
func (r *Reconciler) checkBeforeReadings(now unit.Instant) {
	h := &r.history
	if len(h.unchecked.puts) == 0 || r.meters.hasNewReading || h.observedUntil == 0 {
		return
	}
	isStale := func(counter int) bool { return r.ledger.GetBaseLoad(int32(counter)) < r.policy.BaseLoad[counter] }
	if containsIndex(len(r.policy.BaseLoad), isStale) && !r.checkPutRules(now) {
		h.recordOverflow()
	}
}

// recordOverflow makes the time of excesses that do not fit into a report a gap.
func (h *capHistory) recordOverflow() {
	h.observedFrom, h.gapCause = h.observedUntil, wire.CapGap_CAUSE_DISPLACED
	h.interrupt(h.gapCause)
}

// updateHistory precedes the grants and the plan of a Step.
func (r *Reconciler) updateHistory(now unit.Instant) {
	h, raised := &r.history, r.authority.TakeRaisedCounters()
	if h.observedUntil == 0 {
		return
	}
	if !r.checkChanges(now, raised) {
		h.recordOverflow()
	}
	if len(raised) > 0 || h.unchecked.includesAll {
		r.checkLoadRise()
	}
	for _, budget := range h.unchecked.startedBudgets {
		r.checkStartedBudget(budget)
	}
	r.measureOpenExcesses(now)
	r.dateExcesses()
	if !h.isHeartbeatDue {
		return
	}
	r.sampleShortfalls()
	// A busy depot's reports travel with its other writes.
	if h.isHeartbeatDue = false; h.observedUntil.Sub(h.reportedUntil).Abs() >= caphistory.HeartbeatPeriod/2 {
		h.isReportDue = true
		r.authority.RequestWrite()
	}
}

func (h *capHistory) attachReport(write *wire.DepotWrite) {
	if !h.isReportDue && !h.rise.exists && h.observedUntil.Sub(h.reportedUntil).Abs() < minReportInterval {
		return
	}
	write.CapReport = &wire.CapReport{
		ObservedFrom: int64(h.observedFrom), ObservedUntil: int64(max(h.judgedUntil, h.observedFrom)), GapCause: h.gapCause,
		EndedExcesses: slices.Clone(h.ended), EndedCount: h.endedCount,
		Nights: h.shortfalls.buildTotals(h.observedUntil, write.Number),
	}
	if h.rise.exists {
		write.CapReport.LoadRise = h.rise.record
	}
	for _, e := range h.open {
		write.CapReport.OpenExcesses = append(write.CapReport.OpenExcesses, e.record.CloneVT())
	}
	h.reportedUntil, h.reportedWriteNumber, h.reportedEndedCount, h.isReportDue = h.observedUntil, write.Number, h.endedCount, false
}

func (h *capHistory) resolveWrite(number uint64) {
	h.shortfalls.resolveWrite(number)
	if number == h.reportedWriteNumber {
		laterCount := min(len(h.ended), int(h.endedCount-h.reportedEndedCount))
		h.ended = slices.Delete(h.ended, 0, len(h.ended)-laterCount)
	}
}
