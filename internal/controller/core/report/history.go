package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// minReportInterval keeps a busy depot from repeating its open excesses in every write.
	minReportInterval = 250 * time.Millisecond
	// These bound a report. What exceeds them becomes a gap.
	maxOpenExcessCount  = 1024
	maxEndedExcessCount = 4 * maxOpenExcessCount
)

// Depot is the present state of a depot, which the cap history reads and never modifies.
type Depot struct {
	View
	Clock     *storeclock.Clock
	Calendar  schedule.Calendar
	TimeZone  string
	Labels    map[string]string
	BudgetIDs []string
	Chargers  ChargerSource
}

// ChargerSource describes chargers by index, as of the latest confirmation. The history asks for few of them, or rarely.
type ChargerSource interface {
	// GetExcess returns how much the charger may draw above its target, and its wire.Blocker.Reason.
	GetExcess(index int) (amps unit.Amps, reason string)
	GetSupply(index int) Supply
	// GetVacancy is as in accounting.Collector.
	GetVacancy(index int) (start, end unit.Instant)
}

// History is what the owner adds to the store's cap history. It outlasts edits.
//
// Its only dates are the store's times in confirmations, because the owner's clock may stall. An excess
// starts at the last one that arrived before it, and ends at the first that was requested after it.
type History struct {
	// The confirmations from observedFrom to observedUntil had no interruption. gapCause is that
	// of the one before, and interruption that of a gap which the next confirmation will end.
	observedFrom, observedUntil unit.StoreTime
	gapCause, interruption      wire.CapGap_Cause
	isHeartbeatDue              bool
	// interruptedUntil is the latest instant of InterruptUntil, or 0.
	interruptedUntil unit.Instant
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

// ObserveConfirmation reports whether Update is due. mayLoadHaveRisen is set if a reading or the distrust of a charger awaits it.
// All depots have their heartbeats at the same multiples of the store's clock, so they share log entries.
func (h *History) ObserveConfirmation(d *Depot, storeTime unit.StoreTime, pending time.Duration, mayLoadHaveRisen bool) (needsUpdate bool) {
	// The ledger has no older peaks, whether for a slow commit or for a backlog of confirmations without a Step.
	if max(storeTime.Sub(h.unchecked.storeTime).Abs(), pending) > caphistory.MaxConfirmationInterval {
		h.Interrupt(wire.CapGap_CAUSE_NO_STORE)
	}
	if h.interruption != wire.CapGap_CAUSE_UNSPECIFIED {
		h.observedFrom, h.observedUntil, h.gapCause, h.interruption = storeTime, storeTime, h.interruption, wire.CapGap_CAUSE_UNSPECIFIED
		h.unchecked = uncheckedChanges{storeTime: storeTime, since: d.Clock.GetStoreConfirmedAt(), includesAll: true}
		h.rise.reportedAmps, h.judgedUntil = 0, storeTime
		if d.Clock.GetStoreConfirmedAt() < h.interruptedUntil {
			h.Interrupt(h.gapCause)
		}
	}
	heartbeatPeriod := unit.StoreTime(caphistory.HeartbeatPeriod.Microseconds())
	h.isHeartbeatDue = h.isHeartbeatDue || storeTime/heartbeatPeriod > h.observedUntil/heartbeatPeriod
	h.observedUntil, h.judgedUntil = max(h.observedUntil, storeTime), max(h.judgedUntil, storeTime.Add(-pending))
	if u := &h.unchecked; u.includesAll || len(u.puts)+len(u.startedBudgets) > 0 || mayLoadHaveRisen {
		return true
	}
	h.dateExcesses(d)
	return h.isHeartbeatDue
}

// Interrupt begins a gap, which the next confirmation ends.
func (h *History) Interrupt(cause wire.CapGap_Cause) {
	h.interruption = cmp.Or(h.interruption, cause)
}

// InterruptUntil is Interrupt for a gap that only a confirmation which is requested from now on ends.
func (h *History) InterruptUntil(now unit.Instant, cause wire.CapGap_Cause) {
	h.interruptedUntil = now
	h.Interrupt(cause)
}

// recordOverflow makes the time of excesses that do not fit into a report a gap.
func (h *History) recordOverflow() {
	h.observedFrom, h.gapCause = h.observedUntil, wire.CapGap_CAUSE_DISPLACED
	h.Interrupt(h.gapCause)
}

// Update judges the changes since the previous call, and must precede the grants that follow them. raised has the counters whose
// load has risen other than by a grant. It is due again at dueAt, even without a change.
func (h *History) Update(d *Depot, now unit.Instant, raised []int32) (needsWrite bool, dueAt unit.Instant) {
	if h.observedUntil == 0 {
		return false, unit.DistantFuture
	}
	h.CheckAllChanges(d, now, raised)
	if len(raised) > 0 || h.unchecked.includesAll {
		needsWrite = h.checkLoadRise(d)
	}
	for _, budget := range h.unchecked.startedBudgets {
		needsWrite = h.checkStartedBudget(d, budget) || needsWrite
	}
	dueAt = h.measureOpenExcesses(d, now)
	h.dateExcesses(d)
	if !h.isHeartbeatDue {
		return needsWrite, dueAt
	}
	h.sampleShortfalls(d)
	// A busy depot's reports travel with its other writes.
	if h.isHeartbeatDue = false; h.observedUntil.Sub(h.reportedUntil).Abs() >= caphistory.HeartbeatPeriod/2 {
		h.isReportDue, needsWrite = true, true
	}
	return needsWrite, dueAt
}

// CheckAllChanges opens the excesses that the queued changes and the raised counters have begun.
func (h *History) CheckAllChanges(d *Depot, now unit.Instant, raised []int32) {
	if !h.checkChanges(d, now, raised) {
		h.recordOverflow()
	}
}

// CheckBeforeReadings measures the rules of a batch beside the maximum that has replaced a stale reading, before
// a later reading of that batch ends it. The ledger still has the stale reading, and so no peak for that maximum.
func (h *History) CheckBeforeReadings(d *Depot, now unit.Instant) {
	if len(h.unchecked.puts) == 0 || h.observedUntil == 0 {
		return
	}
	isStale := func(counter int) bool { return d.Ledger.GetBaseLoad(int32(counter)) < d.Policy.BaseLoad[counter] }
	if layout.ContainsIndex(len(d.Policy.BaseLoad), isStale) && !h.checkPutRules(d, now) {
		h.recordOverflow()
	}
}

// HasStarted reports whether the epoch has had a confirmation. Nothing can be dated before that.
func (h *History) HasStarted() bool {
	return h.observedUntil != 0
}

// AttachReport sets write.CapReport if a report is due.
func (h *History) AttachReport(write *wire.DepotWrite) {
	h.rise.AttachTo(write)
	h.rise.budgetReport.AttachTo(write)
	if !h.isReportDue && !h.rise.Exists && h.observedUntil.Sub(h.reportedUntil).Abs() < minReportInterval {
		return
	}
	write.CapReport = &wire.CapReport{
		ObservedFrom: int64(h.observedFrom), ObservedUntil: int64(max(h.judgedUntil, h.observedFrom)), GapCause: h.gapCause,
		EndedExcesses: slices.Clone(h.ended), EndedCount: h.endedCount,
		Nights: h.shortfalls.buildTotals(h.observedUntil, write.Number),
	}
	if h.rise.Exists {
		write.CapReport.LoadRise = h.rise.record
	}
	for _, e := range h.open {
		write.CapReport.OpenExcesses = append(write.CapReport.OpenExcesses, e.record.CloneVT())
	}
	h.reportedUntil, h.reportedWriteNumber, h.reportedEndedCount, h.isReportDue = h.observedUntil, write.Number, h.endedCount, false
}

// ResolveWrite records that the store has committed the write with this number.
func (h *History) ResolveWrite(number uint64) {
	h.rise.ResolveWrite(number)
	h.rise.budgetReport.ResolveWrite(number)
	h.shortfalls.resolveWrite(number)
	if number == h.reportedWriteNumber {
		laterCount := min(len(h.ended), int(h.endedCount-h.reportedEndedCount))
		h.ended = slices.Delete(h.ended, 0, len(h.ended)-laterCount)
	}
}
