package wire

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

const (
	// EnergyIntervalDuration is that of an EnergyInterval. Each starts at a multiple of it in UTC, and so in every time zone.
	EnergyIntervalDuration = 15 * time.Minute
	// MaxSessionEnergyWh bounds SessionReading.EnergyWh.
	MaxSessionEnergyWh = 1_000_000_000
	// MaxRepeatedSessionCount is the number of a connector's latest sessions that the record store recognizes in a later report.
	MaxRepeatedSessionCount = 8
)

// GetEnergyIntervalStart returns the start of the interval that contains unixMicros.
func GetEnergyIntervalStart(unixMicros int64) int64 {
	return unixMicros - unixMicros%EnergyIntervalDuration.Microseconds()
}

// GetChargerWatts returns the chargers' mean power.
func (i *EnergyInterval) GetChargerWatts() int64 {
	return i.Amount.GetEnergyWh() * int64(time.Hour/EnergyIntervalDuration)
}

// GetBaseLoadWatts returns the mean of the metered base load, or 0 without a reading.
func (i *EnergyInterval) GetBaseLoadWatts() int64 {
	return i.BaseLoadWattSeconds / int64(max(i.BaseLoadSeconds, 1))
}

// GetTotalWatts returns the mean power on which a demand charge is based.
func (i *EnergyInterval) GetTotalWatts() int64 {
	return i.GetChargerWatts() + i.GetBaseLoadWatts()
}

// IsOwnerReport reports whether the command is one of those that controllers send.
func (c *RecordCommand) IsOwnerReport() bool {
	return c.GetEnergy() != nil || c.GetEvents() != nil
}

// GetNextEnergyIntervalStart returns the first start of an interval from unixMicros on.
func GetNextEnergyIntervalStart(unixMicros int64) int64 {
	return GetEnergyIntervalStart(unixMicros + EnergyIntervalDuration.Microseconds() - 1)
}

// SelectsLabels reports whether labels has all of the query's.
func (q *EnergyQuery) SelectsLabels(labels map[string]string) bool {
	return len(q.Labels) == 0 || (&rules.Scope{Labels: q.Labels}).MatchesLabels(labels)
}
