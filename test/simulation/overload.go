package simulation

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file checks that readings free only as much as keeps each fuse within its max_overload_percent
// if its base load rises to the maximum, which may be an observed one.

// defaultOverloadPercent is not the product's constant, like maxLease.
const defaultOverloadPercent = 30

// overloadPercents are those of the metered fuses. The highest leaves the other clauses of S17 as the only bounds.
var overloadPercents = []*int32{nil, new(int32(100)), new(int32(10)), new(int32(100))}

// observedMax is a load above max_base_load_amps that two successive readings have shown.
type observedMax struct {
	observedAmps phaseAmps
	// isReset is set from an admin's reset until the next reading.
	isReset bool
}

func raisePhases(amps, other phaseAmps) phaseAmps {
	return phaseAmps{max(amps[0], other[0]), max(amps[1], other[1]), max(amps[2], other[2])}
}

// computeObservedMax returns that of the meter's next reading.
func (w *world) computeObservedMax(m *circuitMeter) (next observedMax) {
	latest := m.getLatestRun()
	for phase, amps := range m.amps {
		if next.observedAmps[phase] = min(amps, latest.amps[phase]); !latest.isReset {
			next.observedAmps[phase] = max(next.observedAmps[phase], latest.observedAmps[phase])
		}
	}
	if slices.Max(next.observedAmps[:]) <= w.site.depots[m.depotIndex].Circuits[m.circuitIndex].MaxBaseLoadAmps {
		return observedMax{}
	}
	return next
}

// findStoredReading returns nil if the store has none of the meter's circuit.
func (w *world) findStoredReading(m *circuitMeter) *wire.Reading {
	ids := &w.site.ids[m.depotIndex]
	for _, depot := range w.store.takeSnapshot().Depots {
		for _, reading := range depot.Readings {
			if depot.Id == ids.depot && reading.CircuitId == ids.circuits[m.circuitIndex] {
				return reading
			}
		}
	}
	return nil
}

// adoptObservedMax takes the observed maximum that a restore has left, which may be that of the backup or a later one.
func (w *world) adoptObservedMax(m *circuitMeter) {
	if len(m.runs) > 1 {
		stored, latest := w.findStoredReading(m), m.getLatestRun()
		copy(latest.observedAmps[:], stored.GetObservedMaxAmps())
		latest.isReset = stored.GetResetsObservedMax()
	}
}

// addOverload returns the most that a fuse with this rating may carry until the chargers are cut.
func addOverload(fuse *wire.Circuit, ratingAmps int32) int32 {
	percent := int32(defaultOverloadPercent)
	if fuse.MaxOverloadPercent != nil {
		percent = *fuse.MaxOverloadPercent
	}
	return ratingAmps + ratingAmps*percent/100
}

// checkOverload runs after every event, beside the maximum of the topology. A charger that is cut off may still have
// a limit from before a rating was lowered, so the highest rating counts.
func (o *oracle) checkOverload(c *capacity, sums *circuitAmps) {
	if c.rule != nil || !o.HasMeters || o.HasEdits || o.HasOverdraw || c.enforcedAmps == unlimitedAmps {
		return
	}
	fuse, amps := o.site.depots[c.depotIndex].Circuits[c.circuitIndex], slices.Max(sums[c.depotIndex][c.circuitIndex][:])
	if amps == 0 || amps+o.computeMaxBaseLoad()[c.depotIndex][c.circuitIndex][0] <= addOverload(fuse, fuse.RatingAmps) {
		return
	}
	var ratingAmps int32
	for _, version := range o.versions {
		ratingAmps = max(ratingAmps, version.value.wiring.depots[c.depotIndex].Circuits[c.circuitIndex].RatingAmps)
	}
	o.reportOverload(PropertyCaps, c, amps, o.computeMaxBaseLoad()[c.depotIndex][c.circuitIndex][0], addOverload(fuse, ratingAmps))
}

// checkRaisedOverload runs for a grant that has raised the exposure of d, beside the worst case that its owner must know.
func (o *oracle) checkRaisedOverload(rating *capacity, d *device, grant *chargerpb.Grant, sums *circuitAmps) {
	worstBaseLoad := o.computeBaseLoad(func(m *circuitMeter) meterState {
		lowest := m.getLatestRun().getEndedState()
		for _, run := range slices.Backward(m.runs) {
			if lowest.lowerTo(run.value.getEndedState()); run.value.firstRevision <= grant.RuleVersion {
				break
			}
		}
		return lowest
	})
	depotIndex := rating.depotIndex
	for circuit, phase := range d.observation.placement.listCounters {
		if circuit == rating.circuitIndex {
			maxAmps := addOverload(o.site.depots[depotIndex].Circuits[circuit], rating.savedAmps)
			o.reportOverload(PropertyAdmission, rating, sums[depotIndex][circuit][phase], worstBaseLoad[depotIndex][circuit][phase], maxAmps)
		}
	}
}

func (o *oracle) reportOverload(property Property, rating *capacity, exposureAmps, baseLoadAmps, maxAmps int32) {
	if exposureAmps+baseLoadAmps > maxAmps {
		o.reportViolation(property, "exposure of %d A beside a worst-case base load of %d A exceeds %d A, which is %s with its overload:%s",
			exposureAmps, baseLoadAmps, maxAmps, rating.name, o.formatExposures())
	}
}
