package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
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
type capHistory struct {
	// The confirmations from observedFrom to observedUntil had no interruption. gapCause
	// is that of the one before.
	observedFrom, observedUntil unit.StoreTime
	gapCause                    wire.CapGap_Cause
	// isNewObservation and isHeartbeatDue are set until the next Step.
	isNewObservation, isHeartbeatDue bool
	// isInterrupted is set from when a confirmation is overdue until the next. A stalled
	// stream delivers them late with consecutive times, and the rules with them.
	isInterrupted bool

	// open is in rule id order. Its values are replaced, never modified, since writes share them.
	open []*wire.CapExcess
	// ended has the latest of the epoch's endedCount excesses, which no committed write has carried.
	ended      []*wire.CapExcess
	endedCount uint64
	shortfalls shortfallCounter

	// These describe the latest report. A write that supersedes its write does not repeat it.
	reportedUntil       unit.StoreTime
	reportedWriteNumber uint64
	reportedEndedCount  uint64
	isReportDue         bool
}

// observeConfirmation reports whether a heartbeat is due. All depots have theirs at the
// same multiples of the store's clock, so they share log entries.
// jump is how far that clock has gained on the owner's since the previous confirmation.
func (r *Reconciler) observeConfirmation(storeTime unit.StoreTime, jump time.Duration) (needsStep bool) {
	h := &r.history
	if r.failure != nil {
		return false
	}
	// An owner whose clock missed most of the interval may have dated the end of an excess too early.
	h.isInterrupted = h.isInterrupted || jump > 0 && 2*jump > storeTime.Sub(h.observedUntil)
	if h.observedUntil == 0 {
		h.restartObservation(storeTime, wire.CapGap_CAUSE_NO_OWNER)
	} else if h.isInterrupted || storeTime.Sub(h.observedUntil).Abs() > caphistory.MaxConfirmationInterval {
		h.restartObservation(storeTime, wire.CapGap_CAUSE_NO_STORE)
	}
	h.isInterrupted = false
	period := unit.StoreTime(caphistory.HeartbeatPeriod.Microseconds())
	h.isHeartbeatDue = h.isHeartbeatDue || storeTime/period > h.observedUntil/period
	h.observedUntil = max(h.observedUntil, storeTime)
	return h.isHeartbeatDue || h.isNewObservation
}

func (h *capHistory) restartObservation(storeTime unit.StoreTime, cause wire.CapGap_Cause) {
	h.observedFrom, h.observedUntil, h.gapCause, h.isNewObservation = storeTime, storeTime, cause, true
}

// updateHistory follows every Step.
func (r *Reconciler) updateHistory(now unit.Instant) {
	h := &r.history
	if h.observedUntil == 0 {
		return
	}
	h.isInterrupted = now.Sub(r.authority.GetClock().ConfirmedAt) > caphistory.MaxConfirmationInterval
	if h.isNewObservation {
		h.observedFrom = h.observedUntil // No Step has followed the confirmations before.
	}
	if !r.updateExcesses(now) {
		h.restartObservation(h.observedUntil, wire.CapGap_CAUSE_DISPLACED)
	}
	if h.isHeartbeatDue {
		r.sampleShortfalls()
		// A busy depot's reports travel with its other writes.
		if h.observedUntil.Sub(h.reportedUntil) >= caphistory.HeartbeatPeriod/2 {
			h.isReportDue = true
			r.authority.RequestWrite()
		}
	}
	h.isNewObservation, h.isHeartbeatDue = false, false
}

// attachCapReport accepts a nil write.
func (r *Reconciler) attachCapReport(write *wire.DepotWrite) {
	h := &r.history
	if write == nil || h.observedUntil == 0 {
		return
	}
	if !h.isReportDue && h.observedUntil.Sub(h.reportedUntil).Abs() < minReportInterval {
		return
	}
	write.CapReport = &wire.CapReport{
		ObservedFrom: int64(h.observedFrom), ObservedUntil: int64(h.observedUntil), GapCause: h.gapCause,
		OpenExcesses: slices.Clone(h.open), EndedExcesses: slices.Clone(h.ended), EndedCount: h.endedCount,
		Nights: h.shortfalls.buildTotals(h.observedUntil, write.Number),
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
