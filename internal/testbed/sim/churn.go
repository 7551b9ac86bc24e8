package sim

import (
	"math/rand/v2"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Visits are compressed to minutes, so that a small fleet shows an event every
// few seconds. The two ranges leave 85% of the chargers occupied.
const (
	minVisit             = time.Minute
	maxVisit             = 5 * time.Minute
	minUnpluggedDuration = 4 * time.Second
	maxUnpluggedDuration = time.Minute
	occupancy            = 0.85
	energySpeedup        = 30
	meterInterval        = 5 * time.Second
	minBatteryWh         = 30_000
	maxBatteryWh         = 90_000
	voltsPerPhase        = 230
	vehicleMinAmps       = 6
	arrivalPercent       = 20
	maxIDTagLength       = 20
)

// churn generates the vehicles of one charger.
type churn struct {
	// vehicleID is that of each vehicle, which returns to the same charger.
	vehicleID  string
	maxAmps    int32
	phaseCount int
	isOccupied bool
	// changeAt is the next arrival or departure. It is zero before the first step.
	changeAt  time.Time
	batteryWh int64
	demand    charger.Demand
	vehicle   vehicle
	// deadline is when step is to be called.
	deadline time.Time
}

// GetChurnVehicleID returns the id of the vehicle that churn plugs in at a charger.
func GetChurnVehicleID(chargerID string) string {
	return "van-" + chargerID[max(len(chargerID)-maxIDTagLength+len("van-"), 0):]
}

func newChurn(config topology.Charger) *churn {
	return &churn{vehicleID: GetChurnVehicleID(config.ID), maxAmps: config.MaxAmps, phaseCount: len(config.GetPhaseMask().List())}
}

// step returns the demand at now, after charging at activeAmps for one interval.
func (c *churn) step(now time.Time, activeAmps int32, random *rand.Rand) charger.Demand {
	switch {
	case c.changeAt.IsZero():
		c.setOccupied(now, drawEvent(random, occupancy), random)
		c.changeAt = now.Add(drawDuration(random, 0, c.changeAt.Sub(now)))
	case !now.Before(c.changeAt):
		c.setOccupied(now, !c.isOccupied, random)
	case c.isOccupied:
		watts := float64(min(activeAmps, c.demand.MaxAmps)) * float64(c.phaseCount) * voltsPerPhase
		c.demand.SessionEnergyWh += int64(watts * meterInterval.Hours() * energySpeedup)
		if c.demand.SessionEnergyWh >= c.batteryWh {
			c.demand.MinAmps, c.demand.MaxAmps = 0, 0
		}
	}
	c.deadline = now.Add(meterInterval)
	return c.demand
}

func (c *churn) setOccupied(now time.Time, isOccupied bool, random *rand.Rand) {
	c.isOccupied = isOccupied
	if isOccupied {
		c.demand = charger.Demand{MinAmps: min(vehicleMinAmps, c.maxAmps), MaxAmps: c.maxAmps}
		c.batteryWh = minBatteryWh + random.Int64N(maxBatteryWh-minBatteryWh)
		capacityWh := c.batteryWh * 100 / (100 - arrivalPercent)
		c.vehicle = vehicle{id: c.vehicleID, capacityWh: capacityWh, arrivalWh: capacityWh - c.batteryWh}
		c.changeAt = now.Add(drawDuration(random, minVisit, maxVisit))
	} else {
		c.demand, c.vehicle = charger.Demand{}, vehicle{}
		c.changeAt = now.Add(drawDuration(random, minUnpluggedDuration, maxUnpluggedDuration))
	}
}
