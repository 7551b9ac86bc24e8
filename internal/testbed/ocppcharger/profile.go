package ocppcharger

import (
	"math"
	"slices"
	"time"

	gatewayprofile "github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
)

// highestStackLevel is what the charger reports as its limit.
const highestStackLevel = 3

// profile is an Absolute charging profile without an end.
type profile struct {
	id          int
	level       int
	purpose     string
	connectorID int
	schedule    schedule
}

type schedule struct {
	Start   time.Time `json:"startSchedule"`
	Unit    string    `json:"chargingRateUnit"`
	Periods []period  `json:"chargingSchedulePeriod"`
}

type period struct {
	StartSeconds int64   `json:"startPeriod"`
	Limit        float64 `json:"limit"`
}

func (s *schedule) getStart(p period) time.Time {
	return s.Start.Add(time.Duration(p.StartSeconds) * time.Second)
}

func (p *profile) isStationMaximum() bool {
	return p.purpose == "ChargePointMaxProfile" || p.purpose == "ChargingStationMaxProfile"
}

// findPeriod returns false before the profile has begun.
func (p *profile) findPeriod(reading time.Time) (found period, exists bool) {
	for _, candidate := range p.schedule.Periods {
		if !p.schedule.getStart(candidate).After(reading) {
			found, exists = candidate, true
		}
	}
	return found, exists
}

// outranks orders the profiles that limit a transaction, and those that limit the station.
func (p *profile) outranks(other *profile) bool {
	if p.purpose != other.purpose {
		return p.purpose == "TxProfile"
	}
	if (p.connectorID == 0) != (other.connectorID == 0) {
		return p.connectorID != 0
	}
	return p.level > other.level
}

// storeProfile replaces the profiles with the same id, or the same purpose and level.
func (c *Charger) storeProfile(added profile) {
	c.profiles = slices.DeleteFunc(c.profiles, func(p profile) bool {
		return p.id == added.id || p.purpose == added.purpose && p.level == added.level && p.connectorID == added.connectorID
	})
	c.profiles, c.isCommissioned = append(c.profiles, added), true
}

// AddForeignProfile stores a constant limit for the whole station, as a previous load manager would have.
func (c *Charger) AddForeignProfile(id, level int, purpose string, limit float64) {
	wasCommissioned := c.isCommissioned
	c.storeProfile(profile{id: id, level: level, purpose: purpose, schedule: schedule{Start: time.Unix(0, 0), Unit: c.getUnit(), Periods: []period{{0, limit}}}})
	c.isCommissioned = wasCommissioned
}

func (c *Charger) getUnit() string {
	if c.Config.WattsPerAmp != 0 {
		return "W"
	}
	return "A"
}

// findScheduledLimit returns the limit of a composite schedule, in the unit of the profiles.
func (c *Charger) findScheduledLimit(now time.Time) float64 {
	return math.Floor(float64(c.findLimitAmps(c.clock.read(now))) * max(c.Config.WattsPerAmp, 1))
}

// Memory is the part of a charger's flash that a simulator keeps across its own restart.
type Memory struct {
	IsCommissioned bool
	// FallbackAmps is the lowest limit of the stored profiles.
	FallbackAmps int32
}

// GetMemory returns what RestoreMemory takes.
func (c *Charger) GetMemory() Memory {
	return Memory{c.isCommissioned, c.findLimitAmps(time.Unix(math.MaxUint32, 0))}
}

// RestoreMemory gives a new charger a guard and a lease that has ended.
func (c *Charger) RestoreMemory(memory Memory, usesTransactionDefault bool) {
	if !memory.IsCommissioned {
		return
	}
	purpose := c.choose("ChargePointMaxProfile", "ChargingStationMaxProfile")
	if usesTransactionDefault {
		purpose = "TxDefaultProfile"
	}
	limit := float64(memory.FallbackAmps) * max(c.Config.WattsPerAmp, 1)
	if c.Config.LimitsEachConnector || usesTransactionDefault {
		limit /= float64(len(c.connectors))
	}
	c.AddForeignProfile(gatewayprofile.GuardID, 0, purpose, 0)
	c.AddForeignProfile(gatewayprofile.LeaseID, 1, purpose, math.Floor(limit))
	c.isCommissioned = true
}

// findLimitAmps returns what all connectors together may draw when the clock shows reading.
func (c *Charger) findLimitAmps(reading time.Time) int32 {
	if c.Config.AwaitsFirstProfile && !c.isCommissioned && !c.HasQuirk(AcceptsNoProfile) {
		return 0
	}
	stationAmps := c.findProfileAmps(reading, (*profile).isStationMaximum)
	if c.Config.LimitsEachConnector {
		stationAmps *= float64(len(c.connectors))
	}
	if c.HasQuirk(ExtraConnector) {
		stationAmps *= 2
	}
	var transactionAmps float64
	for index := range c.connectors {
		transactionAmps += c.findProfileAmps(reading, func(p *profile) bool {
			return !p.isStationMaximum() && (p.connectorID == 0 || p.connectorID == index+1)
		})
	}
	// The margin absorbs the rounding of the division by WattsPerAmp.
	return int32(math.Ceil(min(stationAmps, transactionAmps, float64(c.Config.HardwareMaxAmps)) - 1e-9))
}

// findProfileAmps returns the limit of the highest selected profile that has begun, or infinity.
func (c *Charger) findProfileAmps(reading time.Time, isSelected func(*profile) bool) float64 {
	amps := math.Inf(1)
	var highest *profile
	for index := range c.profiles {
		p := &c.profiles[index]
		if p.level > 0 && c.HasQuirk(AppliesOnlyLevelZero) {
			continue
		}
		if current, exists := p.findPeriod(reading); exists && isSelected(p) && (highest == nil || p.outranks(highest)) {
			highest, amps = p, current.Limit
		}
	}
	if highest != nil && highest.schedule.Unit == "W" {
		amps /= c.Config.WattsPerAmp
	}
	return amps
}

// evaluateProfiles returns the state that the profiles command, and the true time of the next period.
func (c *Charger) evaluateProfiles(now time.Time) (State, time.Time) {
	state, changeAt := c.stored, now.Add(maxIdleTime)
	if !c.clock.isSet {
		state.FallbackAmps = c.GetMemory().FallbackAmps
		return state, changeAt
	}
	reading := c.clock.read(now)
	state.LimitAmps = c.findLimitAmps(reading)
	state.FallbackAmps = state.LimitAmps
	for index := range c.profiles {
		schedule := &c.profiles[index].schedule
		for _, later := range schedule.Periods {
			start := schedule.getStart(later)
			if !start.After(reading) {
				continue
			}
			changeAt = getEarlier(changeAt, c.clock.findTime(start))
			if amps := c.findLimitAmps(start); amps < state.FallbackAmps {
				state.FallbackAmps, state.ExpiresAt = amps, start.UnixMicro()
			}
		}
	}
	return state, changeAt
}
