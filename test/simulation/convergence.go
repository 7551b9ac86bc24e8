package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

const (
	// convergenceTimeout is the time from the end of all faults within which prompt
	// chargers must hold their targets. It is less than a lease, because nothing
	// has to wait for an expiry once every charger answers.
	convergenceTimeout = 25 * time.Second
	// slowAnswerCount is the answers that a slow charger adds to that: a grant that is
	// in flight, a fence, a drain, the fence after it, a cut and an increase.
	slowAnswerCount = 6
	// settlingDuration is how long the targets must hold in every schedule, and
	// steadyDuration in some, which shows that leases are renewed.
	settlingDuration = 3 * time.Second
	steadyDuration   = 45 * time.Second
	pollPeriod       = time.Second

	// maxStepLead is how long before a cap starts a prompt charger may be lowered for it.
	maxStepLead = 4 * time.Second
	// oldFirmwareLead is the same for the fallback of a charger without steps.
	oldFirmwareLead = 46 * time.Second
	// maxNotice is how long before its start a cap must be secured.
	maxNotice = 24 * time.Hour
)

// getSlowestResponse returns the longest time from a grant until its vehicle has followed and the owner knows.
func (w *world) getSlowestResponse() (slowest time.Duration) {
	for _, d := range w.listAllDevices() {
		slowest = max(slowest, d.getAnswerTime()+d.slot.settle)
	}
	return slowest
}

func (w *world) getConvergenceTimeout() time.Duration {
	timeout := convergenceTimeout
	if w.hasSlowChargers || w.maxSettle > 0 {
		timeout += slowAnswerCount * w.getSlowestResponse()
	}
	return timeout + w.getFeatureDelay()
}

// getFeatureDelay returns how much later the schedule's features let it converge.
func (w *world) getFeatureDelay() (delay time.Duration) {
	if w.HasOCPP {
		delay += ocppConvergenceTimeout
	}
	if w.options.HasSites { // A charger may first wait at a gateway of the wrong side.
		delay += 2 * (routing.UnclaimedTimeout + refusedRetryDelay)
	}
	if w.HasMeters {
		delay += maxReadingAge + w.getLongestMeterPeriod()
	}
	if w.HasMinPause { // The vehicle whose pause ends may displace another, which then pauses too.
		delay += 2 * maxMinPause
	}
	return delay
}

// getStepLead returns how long before a cap starts any reachable charger may be lowered for it.
func (w *world) getStepLead() time.Duration {
	return maxStepLead + 2*w.getSlowestResponse() + w.getOCPPStepLead()
}

// isNearBoundary reports whether a rule starts or ends within lead.
func (w *world) isNearBoundary(lead time.Duration) bool {
	return w.boundaryAt != 0 && w.boundaryAt-w.now <= lead
}

// checkConvergence runs the schedule until the expected state has held for holdDuration.
// That must begin within timeout, which starts again at each start or end of a rule, and with a new plan.
func (w *world) checkConvergence(timeout, holdDuration time.Duration) {
	restartCount := 0
	for start, convergedAt := w.now, w.now; w.oracle.violation == nil; {
		w.runUntil(w.now + pollPeriod)
		if w.resetOverdrawingChargers(); w.isNearBoundary(w.getStepLead()) {
			w.runUntil(w.boundaryAt)
			start, convergedAt, w.isSteady = w.now, w.now, false
			continue
		}
		mismatch := w.findMismatch()
		switch {
		case mismatch == "" && w.now-convergedAt > holdDuration:
			return
		case mismatch == "":
		case w.now-start >= timeout && w.orderChangedAt > start && restartCount < maxOrderRestartCount:
			start, convergedAt, restartCount = w.orderChangedAt, w.now, restartCount+1
		case w.now-start >= timeout:
			w.oracle.reportViolation(PropertyConvergence, "%v after the last fault, %s", w.now-start, mismatch)
			return // With Options.Properties, the report does not end the schedule.
		default:
			convergedAt = w.now
		}
	}
}

// findMismatch describes a difference from the expected steady state, or returns "".
func (w *world) findMismatch() string {
	for _, s := range w.site.slots {
		if s.isDraining {
			return s.id + " is still draining"
		}
		if s.record != nil && s.boundKey == "" {
			return s.id + " has no bound device"
		}
	}
	if mismatch := cmp.Or(w.findDeviceMismatch(nil), w.findTotalMismatch(), w.findStatusMismatch()); mismatch != "" {
		return mismatch
	}
	if *w.sumUncontrolledLoads() != (circuitAmps{}) {
		return "" // They may keep a cap from being enforced.
	}
	for _, c := range w.oracle.caps {
		isInScope := c.slot == nil && !w.site.isDeleted[c.depotIndex] || c.slot != nil && c.slot.record != nil
		switch {
		case !isInScope, w.store.hasClockJumped && c.rule != nil:
		case !c.isActive:
			if c.secured == nil && w.canSecure(c) {
				return c.name + " is not secured"
			}
		case c.enforcedAmps != c.savedAmps:
			return c.name + " is not enforced"
		}
	}
	return ""
}

// mayLowerOldFirmware reports whether a scheduled cap is near, or may have been
// secured while the device's ceiling was below its fallback.
func (w *world) mayLowerOldFirmware(d *device) bool {
	return w.isNearBoundary(oldFirmwareLead) || !w.isSteady && (len(d.slot.record.GetStepCeilings()) > 0 || d.slot.record.GetIsDelegated() && w.oracle.hasSavedSchedule)
}

func (w *world) canSecure(c *capacity) bool {
	hasOldFirmware := slices.ContainsFunc(w.devices, func(d *device) bool { return d.lacksSteps })
	return c.nextChangeMicros != rules.Never && w.store.getTime(c.nextChangeMicros)-w.now < maxNotice && !hasOldFirmware
}

func (w *world) sumUncontrolledLoads() *circuitAmps {
	var sums circuitAmps
	for _, d := range w.listAllDevices() {
		sums.add(d.slot.placement, d.getUncontrolledAmps())
	}
	return &sums
}

// findDeviceMismatch checks all devices but those that are fixed loads.
func (w *world) findDeviceMismatch(fixedAmps map[*device]int32) string {
	if slices.ContainsFunc(w.meters, func(m *circuitMeter) bool {
		return m.getLatestRun().getState(w.now).isValid == (m.stoppedUntil > w.now)
	}) {
		return "a meter has just started or stopped"
	}
	targets, worstCaseShares := w.computeReference(w.computePresentBaseLoad(), fixedAmps), w.computeShares(fixedAmps)
	for _, s := range w.stations {
		if amps := s.charger.GetState().LimitAmps; amps != targets[s.device] && !s.isUncontrolled() && (amps < targets[s.device] || !s.mayHoldStandbyShare()) {
			return fmt.Sprintf("%v holds %d A, expected %d A", s, amps, targets[s.device])
		}
	}
	for _, d := range w.devices {
		if _, isFixed := fixedAmps[d]; isFixed || d.isOverdrawing {
			continue
		}
		if d.mayHoldStandbyShare() && d.commandAmps >= targets[d] {
			continue
		}
		_, config := findCharger(w.site.depots, d.slot.id)
		fallbackAmps := min(targets[d], worstCaseShares[d], config.GetFallbackAmps())
		if fallbackAmps < getLowerAmps(d.demand) {
			fallbackAmps = 0
		}
		hasFallback := d.getFallbackAmps() == fallbackAmps || d.lacksSteps && w.mayLowerOldFirmware(d) || d.getFallbackAmps() < fallbackAmps && w.lacksOfflineRoom(d, fallbackAmps)
		if d.hasDynamicFallback() { // checkKeptCurrent has the lower bound.
			hasFallback = d.getFallbackAmps() <= min(targets[d], worstCaseShares[d])
		}
		if d.getDrawAmps() != targets[d] || d.commandAmps != targets[d] || !hasFallback {
			return fmt.Sprintf("%v holds %d/%d A, expected %d/%d A", d, d.getDrawAmps(), d.getFallbackAmps(), targets[d], fallbackAmps)
		}
	}
	return ""
}
