package fleet

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// A load above max_base_load_amps refutes that value, and replaces it until an admin's reset. One reading may be
// wrong, and would then limit the depot all night. So a load counts only once two successive readings have shown it.

// ComputeObservedMax returns the ObservedMaxAmps of a reading of amps that replaces latest, which may be nil.
func (d *Depot) ComputeObservedMax(latest *wire.Reading, amps []int32) []int32 {
	if len(latest.GetAmps()) == 0 || len(amps) == 0 {
		return nil
	}
	var observedAmps [topology.PhaseCount]int32
	if !latest.ResetsObservedMax {
		copy(observedAmps[:], latest.ObservedMaxAmps)
	}
	for phase := range observedAmps {
		observedAmps[phase] = max(observedAmps[phase], min(latest.Amps[phase], amps[phase]))
	}
	if slices.Max(observedAmps[:]) <= d.getCircuitLoad(latest.CircuitId).maxBaseLoadAmps {
		return nil
	}
	return slices.Clone(observedAmps[:])
}

// GetMeterPeriodMicros requires a circuit of the depot's config.
func (d *Depot) GetMeterPeriodMicros(circuitID string) int64 {
	return int64(d.getCircuitLoad(circuitID).meterPeriodSeconds) * time.Second.Microseconds()
}

// ValidateReading checks all of a reading that does not depend on the state.
func ValidateReading(reading *wire.Reading) error {
	if reading.GetIncludesChargers() && (len(reading.Estimate.GetAmps()) != topology.PhaseCount || slices.Min(reading.Estimate.Amps) < 0 || slices.Max(reading.Estimate.Amps) > topology.MaxCircuitAmps) {
		return invalid.Errorf("includes_chargers", true, "needs the base load that the depot's owner estimates")
	}
	return reading.Validate()
}

// CheckExport refuses a value that the circuit's generation cannot explain. It is a meter's error code or comes from a
// reversed clamp, and would hide the load. The previous reading then ends, and the worst case applies (S17).
func (d *Depot) CheckExport(reading *wire.Reading) *wire.Refusal {
	field, values, maxExportAmps := "amps", reading.Amps, d.getCircuitLoad(reading.CircuitId).maxExportAmps
	lowestValue := -maxExportAmps
	if len(reading.Watts) > 0 {
		field, values, lowestValue = "watts", reading.Watts, -maxExportAmps*d.Summary.voltage
	}
	phase := slices.IndexFunc(values, func(value int32) bool { return value < lowestValue })
	if phase < 0 {
		return nil
	}
	return refusals.Newf(wire.Refusal_CODE_INVALID, field, values[phase], "on L%d is an export above the max_export_amps of circuit %s, which is %d A; "+
		"check the meter for an error code or a reversed clamp, or declare the generation", phase+1, reading.CircuitId, maxExportAmps)
}

// ResolveAmps returns the currents of a reading in a write. The store converts watts, because only it knows the voltage at the time of the write.
// An export counts as 0 A. It can end at once, so it must not raise a budget, nor offset the load of another phase or circuit.
func (c *ConfigSummary) ResolveAmps(reading *wire.Reading) (amps []int32) {
	if reading.IncludesChargers {
		return reading.Estimate.Amps
	}
	for _, value := range reading.Amps {
		amps = append(amps, max(value, 0))
	}
	for _, watts := range reading.Watts {
		amps = append(amps, topology.ConvertLoadWatts(max(watts, 0), c.voltage, reading.PowerFactorPercent))
	}
	return amps
}

// ResolveNetWatts returns the wire.Reading.NetWatts of a reading in a write.
func (c *ConfigSummary) ResolveNetWatts(reading *wire.Reading) *int64 {
	switch {
	case reading.IncludesChargers:
		return &reading.Estimate.NetWatts
	case len(reading.Watts) > 0 || slices.ContainsFunc(reading.Amps, func(amps int32) bool { return amps < 0 }):
		return new(reading.SumWatts(c.voltage))
	}
	return nil
}

// ResolveUnroundedWatts is ResolveNetWatts without the power that rounding has added to the reading's amperes.
func (c *ConfigSummary) ResolveUnroundedWatts(reading *wire.Reading) *int64 {
	netWatts, roundingWatts := c.ResolveNetWatts(reading), int64(reading.RoundingMilliamps)*int64(c.voltage)/1000
	switch {
	case roundingWatts == 0:
		return netWatts
	case netWatts == nil:
		return new(reading.SumWatts(c.voltage) - roundingWatts)
	}
	return new(*netWatts - roundingWatts)
}

// ListReadingsExcept returns a copy, because snapshots and updates share d.readings.
func (d *Depot) ListReadingsExcept(isExcluded func(*wire.Reading) bool) []*wire.Reading {
	return slices.DeleteFunc(slices.Clone(d.Readings), isExcluded)
}

// ExpireReadings follows the owner, so that no wall clock tells a successor that no grant depends on a reading (S17).
func (d *Depot) ExpireReadings(write *wire.DepotWrite) {
	if len(d.Readings) > 0 && d.Readings[0].Revision <= write.ExpiredReadingRevision {
		d.Readings = d.ListReadingsExcept(func(stored *wire.Reading) bool {
			_, isKept := slices.BinarySearch(write.KeptReadingRevisions, stored.Revision)
			return stored.Revision <= write.ExpiredReadingRevision && !isKept
		})
	}
}

// HasCircuit reports whether the config has the circuit.
func (c *ConfigSummary) HasCircuit(id string) bool {
	_, exists := c.circuitIDs.Get(id)
	return exists
}

// MarkReadingsStale keeps the depot's next owners from freeing current by its present readings.
func (d *Depot) MarkReadingsStale() {
	d.Readings = slices.Clone(d.Readings)
	for index, reading := range d.Readings {
		d.Readings[index] = reading.CloneVT()
		d.Readings[index].IsStale = true
	}
}

// AssumeLostReadings ends the readings of a restored depot, so that only a high one still counts. A depot with
// a base load also gets one of no circuit. Its owners then know that a grant may depend on a lost reading (S17).
func (d *Depot) AssumeLostReadings(config *wire.Depot, revision uint64) {
	d.MarkReadingsStale()
	if slices.ContainsFunc(config.GetCircuits(), func(circuit *wire.Circuit) bool { return circuit.MaxBaseLoadAmps > 0 }) {
		d.Readings = append(d.Readings, &wire.Reading{Revision: revision, IsStale: true})
	}
}
