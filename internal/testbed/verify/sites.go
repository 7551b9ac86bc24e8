package verify

import (
	"slices"
	"time"
)

// minOutageDuration is the least for which a fault must last to take a site offline. A site counts
// its 10 s from the start of its last confirmation, which may precede the fault by a period and a round trip.
const minOutageDuration = int64(9 * time.Second)

// uplinkOutage is a time in which the site of a depot, or every site if depotID is empty, got no confirmation.
type uplinkOutage struct {
	interval
	depotID string
}

func (t *timeline) endUplinkOutages(m marker) {
	for index := range t.uplinkOutages {
		if outage := &t.uplinkOutages[index]; outage.depotID == m.description {
			outage.end = min(outage.end, m.time)
		}
	}
}

// getOfflineDelay returns the time from the start of an outage until every grant that had a confirmation has ended, or
// never if a charger's clock does not end its leases.
func (d *depot) getOfflineDelay() int64 {
	delay := leaseDuration
	for _, c := range d.chargers {
		switch model := c.ocpp; {
		case model == nil:
			delay = max(delay, leaseDuration+c.settle)
		case model.isLeased:
			delay = max(delay, model.lease+model.settle)
		case !model.isUncontrolled:
			return never
		}
	}
	return delay
}

// checkOfflineDraw compares the exposures of a depot with a site with its offline limits, from one lease after the start of each outage until its end.
func (c *depotChecker) checkOfflineDraw(exposures []exposureChange) {
	d := c.depot
	if !d.hasSite || d.getOfflineDelay() == never {
		return
	}
	var windows []interval
	for _, outage := range c.run.uplinkOutages {
		holds := interval{outage.start + d.getOfflineDelay() + c.clocks.errorBound, min(outage.end, c.run.clientEnd) - c.clocks.errorBound}
		if (outage.depotID == "" || outage.depotID == d.id) && holds.start < holds.end {
			windows = append(windows, holds)
		}
	}
	sums, amps := slices.Clone(d.maxBaseLoad), make([]int32, len(d.chargers))
	applyUntil := func(end int64, afterIncrease func(exposureChange)) {
		for ; len(exposures) > 0 && exposures[0].time < end; exposures = exposures[1:] {
			change := exposures[0]
			increase := change.amps - amps[change.charger]
			amps[change.charger] = change.amps
			if sums.add(d.chargers[change.charger], increase); increase > 0 {
				afterIncrease(change)
			}
		}
	}
	checkCircuit := func(circuit int, now int64) {
		if limitAmps := d.nodes[circuit].offlineAmps; limitAmps != noOfflineLimit && c.countCheck(checkOfflineDraw, sums.getHighest(circuit) > limitAmps) {
			c.addViolation(checkOfflineDraw, now, "%s has an exposure of %d A with its base load, above its offline limit of %d A, over a lease after its uplink was cut",
				d.formatNode(circuit), sums.getHighest(circuit), limitAmps)
		}
	}
	for _, window := range newIntervalSet(windows) {
		applyUntil(window.start, func(exposureChange) {})
		for circuit := len(d.chargers); circuit < len(d.nodes); circuit++ {
			checkCircuit(circuit, window.start)
		}
		applyUntil(window.end, func(change exposureChange) {
			for _, circuit := range d.chargers[change.charger].path[1:] {
				checkCircuit(circuit, change.time)
			}
		})
	}
}

// getOfflineCap returns what the node's offline limit leaves for chargers if a fault may have taken the depot's site offline during an interval, and otherwise unsetAmount.
func (c *depotChecker) getOfflineCap(node int, during interval) int32 {
	if !c.depot.hasSite || c.depot.isCharger(node) {
		return unsetAmount
	}
	mayBeOffline := slices.ContainsFunc(c.run.faults, func(f fault) bool {
		return f.start+minOutageDuration < min(f.end, during.end) && f.end > during.start
	})
	if !mayBeOffline {
		return unsetAmount
	}
	return c.depot.nodes[node].subtractBaseLoad(c.depot.nodes[node].offlineAmps)
}
