package energy

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	maxReportBytes = 4 << 20
	// maxUnixMicros is in the year 9999.
	maxUnixMicros = 253_402_300_799_000_000
)

func isValidID(id string) bool {
	return id != "" && !strings.Contains(id, "\x00")
}

// Validate must accept a report before it is proposed.
func Validate(report *wire.EnergyReport) error {
	switch sizeBytes := report.SizeVT(); {
	case sizeBytes > maxReportBytes:
		return fmt.Errorf("the energy report has %d bytes; the limit is %d", sizeBytes, maxReportBytes)
	case !isValidID(report.DepotId):
		return fmt.Errorf("depot_id %.128q is empty or has a zero byte", report.DepotId)
	case report.Epoch == 0 || report.Number == 0 || report.Context.GetTimeZone() == "":
		return errors.New("the energy report lacks its epoch, number or time zone")
	case report.UnixMicros < maxSpanMicros || report.UnixMicros > maxUnixMicros:
		return fmt.Errorf("unix_micros %d is out of range", report.UnixMicros)
	}
	isInRange := func(unixMicros int64) bool { return unixMicros >= 0 && unixMicros <= report.UnixMicros }
	for index, price := range report.Prices {
		if price.Start >= price.End || index > 0 && price.Start < report.Prices[index-1].End || math.IsNaN(price.PricePerKwh) || math.IsInf(price.PricePerKwh, 0) {
			return fmt.Errorf("prices[%d] is empty, out of order or not finite", index)
		}
	}
	for index, sum := range report.BaseLoads {
		if !isInRange(sum.IntervalStart) || sum.IntervalStart%intervalMicros != 0 {
			return fmt.Errorf("base_loads[%d].interval_start %d starts no interval up to unix_micros", index, sum.IntervalStart)
		}
	}
	for _, connector := range slices.Concat(report.Connectors, report.MovedConnectors) {
		if !isValidID(connector.ChargerId) || connector.MaxWatts == 0 {
			return fmt.Errorf("charger_id %.128q is empty, has a zero byte or lacks max_watts", connector.ChargerId)
		}
		for index, reading := range connector.Readings {
			if !isInRange(reading.UnixMicros) || reading.Start < 0 || reading.Start > reading.UnixMicros || reading.EnergyWh < 0 || reading.EnergyWh > wire.MaxSessionEnergyWh {
				return fmt.Errorf("readings[%d] of charger %s has a time or an energy that is out of range", index, connector.ChargerId)
			}
		}
		for index, reading := range connector.IdleReadings {
			if !isInRange(reading.UnixMicros) {
				return fmt.Errorf("idle_readings[%d] of charger %s has a time that is out of range", index, connector.ChargerId)
			}
		}
	}
	return nil
}
