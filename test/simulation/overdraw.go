package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// overdrawActions are added to a schedule with Features.HasOverdraw.
var overdrawActions = []action{
	{"ignore limits", 3, (*world).ignoreLimits},
	{"reset overdrawing chargers", 1, newAdminAction((*world).resetOverdrawingChargers)},
}

// ignoreLimits makes a device draw its maximum, and measure that.
func (w *world) ignoreLimits(until time.Duration) {
	w.drawDevice().startOverdraw(until)
}

func (d *device) startOverdraw(until time.Duration) {
	d.logf(d, "ignores its limits")
	d.isOverdrawing, d.slot.hasOverdrawn = true, true
	d.observation.hasUnstoredOverdraw = true
	d.schedule(until, nil, func() { d.isOverdrawing = false })
}

// measureCurrent returns what the device's own meter shows.
func (d *device) measureCurrent() int32 {
	if d.fault != nil {
		return d.fault.drawAmps
	}
	if d.isOverdrawing {
		return d.slot.maxAmps
	}
	return min(d.getDrawAmps(), max(d.demand.MaxAmps-d.taperAmps, 0))
}

// observeMeasurement runs when an owner receives a Status, which may be long after the overdraw that it shows.
func (o *oracle) observeMeasurement(d *device, status *chargerpb.Status) {
	if d.slot.hasOverdrawn && status.GetMeasuredAmps() == d.slot.maxAmps && status.LimitAmps < d.slot.maxAmps {
		if d.observation.overdrawShownAt = o.now; d.slot.owner.isSite() {
			o.observeOverdrawAtSite(d)
		}
	}
}

func (w *world) resetOverdrawingChargers() {
	for _, s := range w.site.slots {
		isRepaired := !slices.ContainsFunc(w.devices, func(d *device) bool { return d.slot == s && d.isOverdrawing })
		if s.record.GetIsOverdrawing() && isRepaired {
			w.logf(label("admin"), "resets %s", s.id)
			w.store.commitWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: s.id}})
		}
	}
}

// getUncontrolledAmps returns the hardware maximum of a device that the store knows not to follow its limit, and otherwise 0.
func (d *device) getUncontrolledAmps() int32 {
	record := d.slot.record
	isUntrusted := d.logic == nil && (!record.GetIsConfigured() || slices.ContainsFunc(d.stations, func(s *station) bool { return s.device == d && s.isUncontrolled() }))
	if (record.GetIsOverdrawing() || isUntrusted) && d.mayBeBound() {
		return d.slot.maxAmps
	}
	return 0
}

// observeOverdraw returns the exposure by which caps are judged. A charger that ignores its limits
// can exceed any cap, so earlier reports end when the store learns of it. Later ones must count it.
func (o *oracle) observeOverdraw(d *device) int32 {
	seen, amps := &d.observation, int32(0)
	if d.slot.record.GetIsOverdrawing() && d.isActive() {
		amps = d.slot.maxAmps
	}
	if amps > seen.overdrawAmps {
		if !d.slot.hasOverdrawn && d.logic != nil {
			o.reportViolation(PropertyStatus, "%v counts as overdrawing, although it has followed its limits", d)
		}
		o.withdrawReports(d.slot)
	}
	if seen.hasUnstoredOverdraw || amps > seen.overdrawAmps {
		o.allowWithdrawal(o.now)
	}
	seen.overdrawAmps, seen.hasUnstoredOverdraw = amps, (seen.hasUnstoredOverdraw || d.isOverdrawing) && amps == 0
	return max(seen.exposureAmps, amps)
}

// runOverdraw requires that the others make room for a charger that ignores its limits.
func (w *world) runOverdraw() {
	d, timeout := w.drawDevice(), w.getConvergenceTimeout()
	isNearMaximum := func(amps int32) bool { return amps > d.slot.maxAmps*3/4 }
	if !w.HasOverdraw || isNearMaximum(d.commandAmps) || !d.isActive() || w.isNearBoundary(3*timeout) {
		return
	}
	d.startOverdraw(w.now + 2*timeout + pollPeriod)
	w.runUntil(w.now + 2*timeout)
	if !d.slot.record.GetIsOverdrawing() && isNearMaximum(d.commandAmps) {
		return // It has since been granted about what it draws.
	}
	if !d.slot.record.GetIsOverdrawing() {
		w.oracle.reportViolation(PropertyCaps, "%v has ignored its limit for %v unnoticed", d, 2*timeout)
	} else if mismatch := w.findDeviceMismatch(nil); mismatch != "" {
		w.oracle.reportViolation(PropertyConvergence, "%v ignores its limit, and %s", d, mismatch)
	}
}
