package roster

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// rampDuration is the time after a change of its limit in which a vehicle's draw says nothing about what it accepts.
	rampDuration = 30 * time.Second
	maxSampleAge = 5 * time.Minute
	// meanPowerDuration is long enough that the delays of two reports hardly change the mean power between them.
	meanPowerDuration = 2 * time.Minute
	// powerTolerancePercent covers the voltage and the error of a meter.
	powerTolerancePercent = 10
	maxModelCount         = 2000
)

// drawTracker follows what the charger's present vehicles draw.
type drawTracker struct {
	limitWindow
	// provenWatts is close to the highest power that they have drawn.
	provenWatts int64
}

// limitWindow has the measurements under limitAmps, which has been in force since limitSince. A zero value means unknown.
type limitWindow struct {
	limitAmps, sampleAmps unit.Amps
	limitSince, sampledAt unit.Instant
	// meanWatts serves a charger that reports no power. The next one is measured from startWh, which the energy reached at startedAt.
	meanWatts, latestWh, startWh int64
	startedAt                    unit.Instant
}

// observeCharger reports whether provenWatts has risen.
func (t *drawTracker) observeCharger(now unit.Instant, c *Charger) (hasProvenMore bool) {
	if c.LimitAmps != t.limitAmps {
		t.limitWindow = limitWindow{limitAmps: c.LimitAmps, limitSince: now}
	}
	if now.Sub(t.limitSince) < rampDuration || c.LimitAmps == 0 {
		return false
	}
	energyWh := clampEnergy(c.Demand.EnergyWh)
	if elapsed := now.Sub(t.startedAt); t.latestWh > 0 && energyWh > t.latestWh && (t.startWh == 0 || elapsed >= meanPowerDuration) {
		if t.startWh > 0 {
			t.meanWatts = (energyWh - t.startWh) * time.Hour.Milliseconds() / elapsed.Milliseconds()
		}
		t.startWh, t.startedAt = energyWh, now
	}
	t.latestWh = energyWh
	watts := cmp.Or(c.sumPower(), t.meanWatts)
	if hasProvenMore = 100*watts > (100+powerTolerancePercent)*t.provenWatts; hasProvenMore {
		t.provenWatts = watts
	}
	return hasProvenMore
}

// RecordSample follows Observe.
func (t *Tracker) RecordSample(amps unit.Amps, sampledAt unit.Instant) {
	if sampledAt.Sub(t.draw.limitSince) >= rampDuration {
		t.draw.sampleAmps, t.draw.sampledAt = amps, sampledAt
	}
}

func (c *Charger) sumPower() (watts int64) {
	for _, report := range c.Connectors {
		watts += int64(max(report.GetPowerWatts(), 0))
	}
	return watts
}

// getPresentWatts returns 0 unless a power was measured after the ramp to the limit in force. A connector's power is as old as its latest sample.
func (c *Charger) getPresentWatts() int64 {
	isOutdated := func(report connectors.Report) bool {
		sampledAt, isKnown := report.ConvertTime(report.Session.GetSampledAt())
		if !isKnown {
			sampledAt = report.ReceivedAt
		}
		return report.GetPowerWatts() > 0 && sampledAt.Sub(c.draw.limitSince) < rampDuration
	}
	if c.draw.sampledAt == 0 && slices.ContainsFunc(c.Connectors, isOutdated) {
		return 0
	}
	return cmp.Or(c.sumPower(), c.draw.meanWatts)
}

// getDivisor returns the number of connectors among which a charger divides its limit, whether they have a vehicle or not.
func (d *depot) getDivisor(charger int) int64 {
	if model := d.Layout.Chargers[charger].OCPP; model != nil {
		return int64(max(model.GetDivisor(), 1))
	}
	return 1
}

// getOfferedWatts returns the most that a charger offers one vehicle.
func (d *depot) getOfferedWatts(charger int) int64 {
	return int64(d.Layout.Chargers[charger].MaxAmps) * chargeplan.GetWattsPerAmp(d.Layout, charger) / d.getDivisor(charger)
}

// getProvenWatts is getLeastWatts with the phases of the stay's vehicleModel. Measuring each vehicle in each session would add a stop to every deferred one.
func (d *depot) getProvenWatts(s *stay) int64 {
	return d.getLeastWatts(s, d.memory.models[d.getModel(s)])
}

// getLeastWatts returns what a plugged vehicle has drawn, but at least what any vehicle draws: its declared maximum, or else the charger's minimum.
// That is on one phase if measuredWattsPerAmp is 0.
func (d *depot) getLeastWatts(s *stay, measuredWattsPerAmp int64) int64 {
	config, wattsPerAmp := &d.Layout.Chargers[s.charger], chargeplan.GetWattsPerAmp(d.Layout, s.charger)
	if !chargeplan.IsLimitedInWatts(config) {
		wattsPerAmp /= int64(bits.OnesCount32(config.PhaseMask))
	}
	wattsPerAmp = cmp.Or(measuredWattsPerAmp, wattsPerAmp)
	amps := config.MinAmps
	if s.lacksConnectors { // Such firmware may have no meter, so that its demand is all that will ever be known.
		amps = d.Chargers[s.charger].Demand.MaxAmps
	}
	leastWatts := int64(min(cmp.Or(s.maxAmps, amps), config.MaxAmps)) * wattsPerAmp / d.getDivisor(s.charger)
	return max(d.Chargers[s.charger].draw.provenWatts, leastWatts, 1)
}

func (d *depot) isPowerKnown(s *stay) bool {
	maxAmps := d.Layout.Chargers[s.charger].MaxAmps
	maxWatts := d.getOfferedWatts(s.charger) * int64(min(cmp.Or(s.maxAmps, maxAmps), maxAmps)) / int64(max(maxAmps, 1))
	return 100*d.getProvenWatts(s) >= (100-powerTolerancePercent)*maxWatts
}

// restsOnOtherVehicles reports whether a deferred stay has its need only if it has as many phases as the other vehicles of its model.
func (d *depot) restsOnOtherVehicles(s *stay, planned *chargeplan.Vehicle) bool {
	if !s.isPlugged || planned.CeilingAmps > 0 || d.getModel(s).vehicleID != "" || d.Chargers[s.charger].draw.provenWatts > 0 {
		return false
	}
	ownWatts := d.getLeastWatts(s, 0)
	return ownWatts < d.getProvenWatts(s) && float64(ownWatts)*s.leavesAt.Sub(cmp.Or(planned.Start, s.leavesAt)).Hours() < float64(s.getRemainingWh())
}

// vehicleModel identifies a vehicle at a kind of charger. Those without an id share one model if they have the same declared profile.
type vehicleModel struct {
	vehicleID                     string
	batteryWh, chargerWattsPerAmp int64
	maxAmps                       unit.Amps
}

func (d *depot) getModel(s *stay) vehicleModel {
	return vehicleModel{cmp.Or(s.vehicle.GetId(), s.departure.GetVehicleId()), s.batteryWh, chargeplan.GetWattsPerAmp(d.Layout, s.charger), s.maxAmps}
}

// recordModel follows the measurement of a vehicle that is alone at its charger.
func (d *depot) recordModel(s *stay, wattsPerAmp int64) {
	known, exists := d.memory.models[d.getModel(s)]
	if s.batteryWh > 0 && s.maxAmps > 0 && wattsPerAmp > 0 && (exists || len(d.memory.models) < maxModelCount) {
		d.memory.models[d.getModel(s)] = min(cmp.Or(known, wattsPerAmp), wattsPerAmp)
	}
}

// isSettled reports whether the charger's vehicles have had the time to follow a limit above 0 A.
func (d *depot) isSettled(charger int) bool {
	c := &d.Chargers[charger]
	return c.draw.limitAmps == c.LimitAmps && d.Instant.Sub(c.draw.limitSince) >= rampDuration && c.LimitAmps > 0
}

// addMeasurement sets session.MeasuredMilliamps and session.WattsPerAmp, as far as the measurements under the limit in force show them.
func (d *depot) addMeasurement(session *chargeplan.Session, vehicleCount int) {
	c, config := &d.Chargers[session.Charger], &d.Layout.Chargers[session.Charger]
	if !d.isSettled(session.Charger) {
		return
	}
	// The currents below are in terms of the station's limit, of which a single vehicle may get only a part.
	watts, wattsPerAmp, divisor := c.getPresentWatts(), chargeplan.GetWattsPerAmp(d.Layout, session.Charger), d.getDivisor(session.Charger)
	if vehicleCount == 1 {
		watts *= divisor
	}
	// A sample is the highest current that its rounded value allows.
	amps := int64(c.draw.sampleAmps) / divisor * divisor
	if d.Instant.Sub(c.draw.sampledAt) > maxSampleAge {
		amps = 0
	}
	switch milliamps, voltage := 1000*watts/wattsPerAmp, int64(d.Layout.Voltage); {
	case chargeplan.IsLimitedInWatts(config):
		session.MeasuredMilliamps = milliamps
	case amps == 0:
		// Without a current, unused phases cannot be told from an unused part of the limit.
		if measured := watts / int64(c.LimitAmps); watts > 0 && vehicleCount == 1 {
			if session.WattsPerAmp = wattsPerAmp; 100*measured < (100-powerTolerancePercent)*wattsPerAmp {
				session.WattsPerAmp = max(measured, 1)
			}
		}
	case milliamps > 1000*(amps-divisor) && milliamps < 1000*(amps+divisor): // The power has more digits than the current.
		session.MeasuredMilliamps, session.WattsPerAmp = milliamps, wattsPerAmp
	default:
		if session.MeasuredMilliamps = 1000 * amps; watts > 0 && amps >= int64(config.MinAmps) && vehicleCount == 1 {
			session.WattsPerAmp = (2*watts + amps*voltage) / (2 * amps * voltage) * voltage
		}
	}
}
