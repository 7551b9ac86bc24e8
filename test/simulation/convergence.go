package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// convergenceTimeout is the time from the end of all faults within which the
	// chargers must hold their targets. It is less than a lease, because nothing
	// has to wait for an expiry once every charger answers.
	convergenceTimeout = 25 * time.Second
	// settlingDuration is how long the targets must hold in every schedule, and
	// steadyDuration in some, which shows that leases are renewed.
	settlingDuration = 3 * time.Second
	steadyDuration   = 45 * time.Second
	pollPeriod       = time.Second
)

// checkConvergence runs the schedule after the last fault.
func (w *world) checkConvergence() {
	deadline := w.now + convergenceTimeout
	holdDuration := drawOne(w.scheduler, settlingDuration, settlingDuration, settlingDuration, steadyDuration)
	for convergedAt := w.now; w.oracle.violation == nil; {
		w.runUntil(w.now + pollPeriod)
		mismatch := w.findMismatch()
		switch {
		case mismatch == "" && w.now-convergedAt > holdDuration:
			return
		case mismatch == "":
		case w.now >= deadline:
			w.oracle.reportViolation(PropertyConvergence, "%v after the last fault, %s", w.now-deadline+convergenceTimeout, mismatch)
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
	targets, fallbacks := w.computeReference()
	for _, d := range w.devices {
		if d.getDrawAmps() != targets[d] || d.commandAmps != targets[d] || d.stored.FallbackAmps != fallbacks[d] {
			return fmt.Sprintf("%v holds %d/%d A, expected %d/%d A", d, d.getDrawAmps(), d.stored.FallbackAmps, targets[d], fallbacks[d])
		}
	}
	for _, c := range w.oracle.caps {
		isInScope := c.slot == nil && !w.site.isDeleted[c.depotIndex] || c.slot != nil && c.slot.record != nil
		if isInScope && c.enforcedAmps != c.savedAmps {
			return c.name + " is not enforced"
		}
	}
	return ""
}

// computeReference allocates from the administrator's topology and rules and the
// bound devices' true demands. Other devices get no entry, which is 0 A. The
// allocator has its own tests; here it checks the delivery of its inputs and results.
func (w *world) computeReference() (targets, fallbacks map[*device]int32) {
	targets, fallbacks = map[*device]int32{}, map[*device]int32{}
	for _, depot := range w.site.buildConfigs() {
		compiled := layout.New(depot, nil)
		rules := slices.DeleteFunc(slices.Clone(w.site.rules), func(rule *wire.Rule) bool {
			return rule.Scope.Depot != "" && rule.Scope.Depot != depot.Id
		})
		var devices []*device
		var demands []allocator.Demand
		for _, config := range compiled.Chargers {
			d := w.devices[slices.IndexFunc(w.devices, func(d *device) bool { return d.slot.id == config.ID && d.slot.boundKey == d.key })]
			devices = append(devices, d)
			demands = append(demands, allocator.Demand{MinAmps: unit.Amps(d.demand.MinAmps), MaxAmps: unit.Amps(d.demand.MaxAmps), EnergyWh: d.demand.SessionEnergyWh})
		}
		amps := make([]unit.Amps, len(devices))
		allocator.New(compiled).Allocate(policy.New(compiled, rules), demands, nil, amps)
		for index, d := range devices {
			targets[d], fallbacks[d] = int32(amps[index]), int32(min(amps[index], compiled.Chargers[index].FallbackAmps))
			if d.demand.MaxAmps > 0 && fallbacks[d] < d.demand.MinAmps {
				fallbacks[d] = 0
			}
		}
	}
	return targets, fallbacks
}
