package simulation

import (
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// checkRaise runs for a grant that has raised the true exposure of d. No rating or
// cap that the grant's rule version includes may then be exceeded, enforced or not.
func (o *oracle) checkRaise(d *device, grant *chargerpb.Grant) {
	var sums circuitAmps
	for _, other := range o.listAllDevices() {
		if other.logic != nil {
			o.updateExposure(other)
		}
		sums.add(other.observation.placement, other.observation.exposureAmps)
	}
	wires, baseLoad := d.observation.placement, o.computeBaseLoad(func(m *circuitMeter) meterState { return m.getLowestSinceRevision(grant.RuleVersion, o.now) })
	for _, c := range o.caps {
		if !c.isActive || c.revision == 0 || grant.RuleVersion < c.revision || c.isScheduled() && o.store.hasClockJumped {
			continue
		}
		amps := int32(0)
		if c.slot == d.slot {
			amps = d.observation.exposureAmps
		}
		for circuit, phase := range wires.listCounters {
			if c.slot == nil && c.depotIndex == wires.depotIndex && c.circuitIndex == circuit {
				amps = max(amps, sums[c.depotIndex][circuit][phase]+baseLoad[c.depotIndex][circuit][phase])
			}
		}
		if amps > c.savedAmps {
			o.reportViolation(PropertyAdmission, "grant %d.%d with rule version %d raises %v to %d A and the load under %s to %d A, above its %d A:%s",
				grant.Epoch, grant.Sequence, grant.RuleVersion, d, d.observation.exposureAmps, c.name, amps, c.savedAmps, o.formatExposures())
		}
	}
}
