package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func validateReading(reading *wire.Reading) error {
	if reading.GetIncludesChargers() && (len(reading.Estimate.GetAmps()) != topology.PhaseCount || slices.Min(reading.Estimate.Amps) < 0) {
		return invalid.Errorf("includes_chargers", true, "needs the base load that the depot's owner estimates")
	}
	return reading.Validate()
}

// checkExport refuses a value that the circuit's generation cannot explain. It is a meter's error code or comes from a
// reversed clamp, and would hide the load. The previous reading then ends, and the worst case applies (S17).
func (d *depot) checkExport(reading *wire.Reading) *wire.Refusal {
	field, values, maxExportAmps := "amps", reading.Amps, d.getCircuitLoad(reading.CircuitId).maxExportAmps
	lowestValue := -maxExportAmps
	if len(reading.Watts) > 0 {
		field, values, lowestValue = "watts", reading.Watts, -maxExportAmps*d.summary.voltage
	}
	phase := slices.IndexFunc(values, func(value int32) bool { return value < lowestValue })
	if phase < 0 {
		return nil
	}
	return refuse(wire.Refusal_CODE_INVALID, field, values[phase], "on L%d is an export above the max_export_amps of circuit %s, which is %d A; "+
		"check the meter for an error code or a reversed clamp, or declare the generation", phase+1, reading.CircuitId, maxExportAmps)
}

// resolveAmps returns the currents of a reading in a write. The store converts watts, because only it knows the voltage at the time of the write.
// An export counts as 0 A. It can end at once, so it must not raise a budget, nor offset the load of another phase or circuit.
func (c *configSummary) resolveAmps(reading *wire.Reading) (amps []int32) {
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

// resolveNetWatts returns the wire.Reading.NetWatts of a reading in a write.
func (c *configSummary) resolveNetWatts(reading *wire.Reading) *int64 {
	switch {
	case reading.IncludesChargers:
		return &reading.Estimate.NetWatts
	case len(reading.Watts) > 0 || slices.ContainsFunc(reading.Amps, func(amps int32) bool { return amps < 0 }):
		return new(reading.SumWatts(c.voltage))
	}
	return nil
}
