package topology

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// A file may give a rating and the currents of a DC station as a power, and a meter its readings. Only amperes are stored.

// MaxPhaseWatts bounds a meter's reading on one phase.
const MaxPhaseWatts = 100_000_000

// LowestVoltagePercent is the tolerance of a public supply (EN 50160).
const LowestVoltagePercent = 90

// maxConversionNoticeCount bounds the notices of a fleet with many different powers.
const maxConversionNoticeCount = 10

// statedPower is a field that awaits ConvertWatts.
type statedPower struct {
	key   string
	watts int64
	next  *statedPower
}

// SetWatts implements document.PowerReceiver.
func (c *Circuit) SetWatts(key string, watts int64) {
	c.statedPower = &statedPower{key, watts, nil}
}

// SetWatts implements document.PowerReceiver.
func (c *Charger) SetWatts(key string, watts int64) {
	c.statedPower = &statedPower{key, watts, c.statedPower}
}

// ConvertWatts turns the powers of a decoded file into currents, and adds a notice for each. It precedes the validation.
func (f *Fleet) ConvertWatts() error {
	var errs invalid.List
	for index := range f.Depots {
		errs.AddElement("depots", index, f.Depots[index].ConvertWatts(&f.Notices))
	}
	return errs.Err()
}

// ConvertWatts is that of a Fleet for one depot.
func (d *Depot) ConvertWatts(notices *[]string) error {
	voltage := max(d.GetVoltage(), 1) // The validation refuses a wrong one.
	convert := func(stated *statedPower, milliwattsPerAmp int64, roundsUp bool, basis string) int32 {
		amps := convertToAmps(stated.watts, milliwattsPerAmp, roundsUp)
		notice := fmt.Sprintf("%s of %g kW is %d A at %d V%s", stated.key, float64(stated.watts)/1000, amps, voltage, basis)
		if len(*notices) < maxConversionNoticeCount && !slices.Contains(*notices, notice) {
			*notices = append(*notices, notice)
		}
		return amps
	}
	for index := range d.Circuits {
		if c := &d.Circuits[index]; c.statedPower != nil {
			c.RatingAmps, c.statedPower = convert(c.statedPower, PhaseCount*int64(voltage)*1000, false, " on three phases"), nil
		}
	}
	var errs invalid.List
	for index := range d.Chargers {
		c := &d.Chargers[index]
		for ; c.statedPower != nil; c.statedPower = c.statedPower.next {
			stated, model, phaseCount := c.statedPower, c.GetOCPPModel(), PhaseCount
			if len(c.Phases) > 0 {
				phaseCount = min(len(c.Phases), PhaseCount)
			}
			var amps int32
			if milliwattsPerAmp := model.GetDCMilliwattsPerAmp(phaseCount, voltage); milliwattsPerAmp > 0 {
				basis := fmt.Sprintf(" less %d%%, with an ocpp.efficiency_percent of %d", 100-LowestVoltagePercent, model.EfficiencyPercent)
				amps = convert(stated, milliwattsPerAmp, stated.key != "fallback_amps", basis)
			} else {
				errs.AddElement("chargers", index, invalid.Errorf(stated.key, fmt.Sprintf("%g kW", float64(stated.watts)/1000),
					"may be a power only for a DC station, which has ocpp.unit W and ocpp.output dc; give the current of an AC charger, such as 16 for 11 kW"))
			}
			switch stated.key {
			case "max_amps":
				c.MaxAmps = amps
			case "min_amps":
				c.MinAmps = &amps
			case "fallback_amps":
				c.FallbackAmps = amps
			default:
				c.HardwareMaxAmps = amps
			}
		}
	}
	return errs.Err()
}

// ConvertLoadWatts returns the highest current at which a load on one phase draws watts, up to MaxCircuitAmps.
// watts must not be negative, and powerFactorPercent must be positive.
func ConvertLoadWatts(watts, voltage, powerFactorPercent int32) (amps int32) {
	return min(convertToAmps(int64(watts), getLeastMilliwattsPerAmp(voltage, powerFactorPercent), true), MaxCircuitAmps)
}

// getLeastMilliwattsPerAmp is for one phase at the lowest voltage, where usablePercent of the apparent power counts.
func getLeastMilliwattsPerAmp(voltage, usablePercent int32) int64 {
	return int64(voltage) * LowestVoltagePercent * int64(usablePercent) / 10
}

// convertToAmps returns MaxCircuitAmps+1 for any higher current.
func convertToAmps(watts, milliwattsPerAmp int64, roundsUp bool) int32 {
	milliwatts := watts * 1000
	if roundsUp {
		milliwatts += milliwattsPerAmp - 1
	}
	return int32(min(milliwatts/milliwattsPerAmp, MaxCircuitAmps+1))
}
