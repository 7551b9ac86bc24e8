package reconciler

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// scanPeriod is the resolution of all timers but resends and the timeouts under a pending cap.
	scanPeriod = 100 * time.Millisecond
	// minProbeInterval bounds the frames that probes of a whole depot add.
	minProbeInterval = time.Second
	// minCongestedCount keeps a small depot from counting as congested.
	minCongestedCount = 8
)

// scanTimers advances the state machines whose deadlines have passed.
func (r *Reconciler) scanTimers(now unit.Instant) {
	r.scanAt = now.Add(scanPeriod)
	r.isCongestionKnown = false
	r.recordGridCircuits(now)
	prefetchedCount := 0
	for index, deadline := range r.deadlines {
		if deadline > r.scanAt {
			continue
		}
		c := &r.chargers[index]
		if now >= deadline {
			if index >= prefetchedCount {
				prefetchedCount = r.prefetchDueChargers(now, index)
			}
			if c.machine.Advance(now) {
				r.dirty.Add(index)
			}
			r.observeVehicle(now, index)
			r.observeProgress(index)
		}
		r.scheduleScan(now, index)
	}
	if r.shared.NeedsProbes && now.Sub(r.probedAt) >= minProbeInterval {
		r.probedAt = now
		for index := range r.chargers {
			if r.ledger.GetAccount(index).GetExposure() > 0 && r.authority.GetCharger(index).IsUnderPendingCap() && r.chargers[index].progress.RequestProbe() {
				r.dirty.Add(index)
			}
		}
	}
	r.shared.NeedsProbes = false
	if r.exceptionCount > 1 || r.deadlockedChargers != nil {
		r.breakHeadroomDeadlock(now)
	}
	if r.shared.NeedsAdmissionControl {
		r.shared.ControlAdmission(now, r.authority, r.policy, func(index int) delivery.Machine { return r.chargers[index].machine }, &r.dirty)
	}
}

// HoldFirstRenewals follows New in a process that paces its takeovers. The grants that only renew a lease then wait for
// ReleaseFirstRenewals, or for delivery.MaxFirstRenewalHold.
func (r *Reconciler) HoldFirstRenewals() {
	r.shared.HoldFirstRenewals(r.startedAt)
}

// ReleaseFirstRenewals distributes those grants over spread. It needs no Step before GetDeadline.
func (r *Reconciler) ReleaseFirstRenewals(now unit.Instant, spread time.Duration) {
	if r.failure != nil {
		return
	}
	r.shared.ReleaseFirstRenewals(now, spread, func(yield func(delivery.Machine) bool) {
		for index := 0; index < len(r.chargers) && yield(r.chargers[index].machine); index++ {
			r.deadlines[index] = r.chargers[index].getDeadline()
		}
	})
}

// isCongested counts at most once from one scan to the next.
func (r *Reconciler) isCongested() bool {
	if !r.isCongestionKnown {
		r.isCongestionKnown, r.wasCongested = true, r.measureCongestion()
	}
	return r.wasCongested
}

func (r *Reconciler) measureCongestion() (isCongested bool) {
	awaitingCount := 0
	for index := range r.chargers {
		if progress := r.chargers[index].progress; progress.IsAwaiting() && (progress.IsConnected || progress.GetState() != delivery.Silent) {
			awaitingCount++
		}
	}
	return awaitingCount >= max(len(r.chargers)/8, minCongestedCount)
}

// scheduleScan brings the next scan forward for the charger's unanswered frame.
func (r *Reconciler) scheduleScan(now unit.Instant, index int) {
	progress := r.chargers[index].progress
	r.scanAt = min(r.scanAt, progress.GetResendTime())
	if progress.IsAwaiting() && progress.GetState() != delivery.Silent && r.authority.HasPendingCap() {
		r.scanAt = min(r.scanAt, max(now.Add(delivery.UrgentCheckPeriod), progress.GetEarliestTimeout()))
	}
}

// scheduleStep brings the next Step forward for the work that this one has left.
func (r *Reconciler) scheduleStep(now unit.Instant, wasPassDue bool) {
	if !wasPassDue && (r.needsAllocation || len(r.waiting.Indexes) > 0) {
		r.scanAt = min(r.scanAt, r.nextPassAt)
	}
	if r.schedule.isStale && r.schedule.plan != nil {
		r.scanAt = min(r.scanAt, max(r.schedule.nextPlanAt, now))
	}
}
