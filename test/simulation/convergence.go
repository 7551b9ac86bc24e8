package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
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
	for _, d := range w.devices {
		slowest = max(slowest, d.getAnswerTime()+d.slot.settle)
	}
	return slowest
}

func (w *world) getConvergenceTimeout() time.Duration {
	timeout := convergenceTimeout
	if w.hasSlowChargers || w.maxSettle > 0 {
		timeout += slowAnswerCount * w.getSlowestResponse()
	}
	if w.store.hasClockJumped {
		timeout += state.MaxClockHold
	}
	return timeout
}

// isNearBoundary reports whether a rule starts or ends within lead.
func (w *world) isNearBoundary(lead time.Duration) bool {
	return w.boundaryAt != 0 && w.boundaryAt-w.now <= lead
}

// checkConvergence runs the schedule until the expected state has held for holdDuration.
// That must begin within timeout, which starts again at each start or end of a rule.
func (w *world) checkConvergence(timeout, holdDuration time.Duration) {
	for start, convergedAt := w.now, w.now; w.oracle.violation == nil; {
		w.runUntil(w.now + pollPeriod)
		if w.isNearBoundary(maxStepLead + 2*w.getSlowestResponse() + w.getOCPPStepLead()) {
			w.runUntil(w.boundaryAt)
			start, convergedAt = w.now, w.now
			continue
		}
		mismatch := w.findMismatch()
		switch {
		case mismatch == "" && w.now-convergedAt > holdDuration:
			return
		case mismatch == "":
		case w.now-start >= timeout:
			w.oracle.reportViolation(PropertyConvergence, "%v after the last fault, %s", w.now-start, mismatch)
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
	if mismatch := cmp.Or(w.findStationMismatch(), w.findTotalMismatch()); mismatch != "" {
		return mismatch
	}
	if slices.ContainsFunc(w.stations, (*station).isUncontrolled) {
		return "" // It may keep a cap from being enforced.
	}
	for _, c := range w.oracle.caps {
		isInScope := c.slot == nil && !w.site.isDeleted[c.depotIndex] || c.slot != nil && c.slot.record != nil
		switch {
		case !isInScope, c.rule != nil && w.store.hasClockJumped:
		case c.isScheduled() && !c.isActive:
			if !c.isSecured && w.canSecure(c) {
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
	return w.isNearBoundary(oldFirmwareLead) || !w.isSteady && len(d.slot.record.GetStepCeilings()) > 0
}

func (w *world) canSecure(c *capacity) bool {
	hasOldFirmware := slices.ContainsFunc(w.devices, func(d *device) bool { return d.lacksSteps })
	return c.nextChangeMicros != rules.Never && w.store.getTime(c.nextChangeMicros)-w.now < maxNotice && !hasOldFirmware
}

// findDeviceMismatch checks all devices but those that are fixed loads.
func (w *world) findDeviceMismatch(fixedAmps map[*device]int32) string {
	targets, fallbacks := w.computeReference(fixedAmps)
	for _, d := range w.devices {
		if _, isFixed := fixedAmps[d]; isFixed {
			continue
		}
		hasFallback := d.getFallbackAmps() == fallbacks[d] || d.lacksSteps && w.mayLowerOldFirmware(d)
		if d.getDrawAmps() != targets[d] || d.commandAmps != targets[d] || !hasFallback {
			return fmt.Sprintf("%v holds %d/%d A, expected %d/%d A", d, d.getDrawAmps(), d.getFallbackAmps(), targets[d], fallbacks[d])
		}
	}
	return ""
}

// computeReference allocates from the administrator's topology and rules and the
// bound devices' true demands. Other devices get no entry, which is 0 A. The
// allocator has its own tests; here it checks the delivery of its inputs and results.
func (w *world) computeReference(fixedAmps map[*device]int32) (targets, fallbacks map[*device]int32) {
	return w.computeReferenceWith(fixedAmps, w.listBudgets)
}

func (w *world) computeReferenceWith(fixedAmps map[*device]int32, listBudgets func(depotID string) []*wire.Rule) (targets, fallbacks map[*device]int32) {
	targets, fallbacks = map[*device]int32{}, map[*device]int32{}
	all := w.listAllDevices()
	for _, depot := range w.site.buildConfigs() {
		compiled := layout.New(depot, nil)
		active := slices.DeleteFunc(slices.Clone(w.site.rules), func(rule *wire.Rule) bool {
			return rule.Scope.Depot != "" && rule.Scope.Depot != depot.Id || !isActiveAt(rule, w.store.readWallClock())
		})
		var devices []*device
		var demands []allocator.Demand
		fixed := slices.Repeat([]unit.Amps{allocator.NotFixed}, len(compiled.Chargers))
		for index, config := range compiled.Chargers {
			d := all[slices.IndexFunc(all, func(d *device) bool { return d.slot.id == config.ID && d.slot.boundKey == d.key })]
			devices = append(devices, d)
			demands = append(demands, allocator.Demand{MinAmps: unit.Amps(d.demand.MinAmps), MaxAmps: unit.Amps(d.demand.MaxAmps), EnergyWh: d.demand.SessionEnergyWh})
			if amps, isFixed := fixedAmps[d]; isFixed {
				fixed[index] = unit.Amps(amps)
			}
		}
		amps := make([]unit.Amps, len(devices))
		allocator.New(compiled).Allocate(policy.New(compiled, append(active, listBudgets(depot.Id)...)), demands, fixed, amps)
		for index, d := range devices {
			targets[d], fallbacks[d] = int32(amps[index]), int32(min(amps[index], compiled.Chargers[index].FallbackAmps))
			if fallbacks[d] < d.getLowerAmps() {
				fallbacks[d] = 0
			}
		}
	}
	return targets, fallbacks
}
