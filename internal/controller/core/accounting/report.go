package accounting

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// CollectionPeriod is how often the caller should call Collect. The start or end of a session is reported by the next call.
	CollectionPeriod = 2 * time.Second
	// reportPeriod is the age that a running session's energy may have in the store.
	reportPeriod = time.Minute
	// maxReadingCount keeps a report far below the record store's limit.
	maxReadingCount = 4096
	// maxBaseLoadCount is a week of intervals.
	maxBaseLoadCount = 7 * 96
)

// Mode says whether Collect may return a report.
type Mode int

const (
	// Deferred is for a caller whose previous report has not been saved yet.
	Deferred Mode = iota
	// Periodic returns a report if one is due.
	Periodic
	// Final returns all that is left, at the end of the epoch.
	Final
)

// Sample is the depot at a call of Collect.
type Sample struct {
	Now       unit.Instant
	StoreTime unit.StoreTime
	// BaseLoadWatts is valid if HasBaseLoad is set.
	BaseLoadWatts int64
	HasBaseLoad   bool
	// DepotHash shifts the periodic reports. Those of all depots that have started together would otherwise stay together.
	DepotHash uint32
}

// SetOrigin takes the store's time at the instant 0, for the readings before the first call of Collect.
func (c *Collector) SetOrigin(origin unit.StoreTime) {
	c.origin = origin
}

func (c *Collector) convertInstant(instant unit.Instant) int64 {
	return int64(c.origin.Add(time.Duration(instant)))
}

// Collect returns nil, or a report that still lacks the depot's id, context and prices. It has an epoch only if it is of removed chargers.
func (c *Collector) Collect(sample Sample, mode Mode) *wire.EnergyReport {
	now := sample.Now
	c.origin = sample.StoreTime.Add(-time.Duration(now))
	c.addBaseLoad(sample)
	isDue := !c.hasReported || len(c.removed) > 0 || c.hasBoundary || c.hasBacklog || now.Sub(c.reportedAt) >= reportPeriod
	if mode == Deferred || mode == Periodic && !isDue {
		return nil
	}
	c.reportCount++
	report := &wire.EnergyReport{Number: c.reportCount, UnixMicros: int64(sample.StoreTime)}
	if len(c.removed) > 0 {
		if report.Epoch, c.hasBacklog = c.removed[0].epoch, true; !c.takeReadings(report, c.removed[0].chargers, true) {
			c.removed = slices.Delete(c.removed, 0, 1)
		}
		return report
	}
	for _, sum := range c.baseLoads {
		if sum.IntervalStart <= report.UnixMicros { // The store's clock may have been set back.
			report.BaseLoads = append(report.BaseLoads, sum)
		}
	}
	isPeriodic := mode == Final || !c.hasReported || now.Sub(c.reportedAt) >= reportPeriod
	if isPeriodic {
		c.reportedAt = now
	}
	if !c.hasReported {
		c.reportedAt = now.Add(-time.Duration(sample.DepotHash) * time.Millisecond % reportPeriod)
	}
	report.ChargerIds, c.chargerIDs = c.chargerIDs, nil
	c.baseLoads, c.hasBoundary, c.hasReported = nil, false, true
	c.hasBacklog = c.takeReadings(report, c.chargers, isPeriodic)
	return report
}

// HasBacklog reports whether the latest report has left readings that are due.
func (c *Collector) HasBacklog() bool {
	return c.hasBacklog
}

// AddPrices gives a report with readings the prices of the last planning.LatePriceDuration. items may be nil.
func AddPrices(report *wire.EnergyReport, items *planning.Depot, location *time.Location) {
	if len(report.Connectors) > 0 {
		report.Currency = items.GetTariff().GetCurrency()
		items.ReplacePrices(report, location)
	}
}

// takeReadings takes the queued readings, and with includesLatest also the newest of each running session.
func (c *Collector) takeReadings(report *wire.EnergyReport, chargers []charger, includesLatest bool) (isFull bool) {
	readingCount := 0
	for chargerIndex := range chargers {
		source := &chargers[chargerIndex]
		for index := range source.connectors {
			target := &source.connectors[index]
			if includesLatest {
				target.queueLatest()
			}
			if len(target.queued) == 0 {
				continue
			}
			if readingCount += len(target.queued); readingCount > maxReadingCount {
				isFull = true
				continue
			}
			readings := &wire.ConnectorReadings{ChargerId: source.id, ConnectorId: target.id, MaxWatts: source.maxWatts}
			for _, queued := range target.queued {
				if encoded := c.encodeReading(queued, report.UnixMicros); queued.isIdle {
					idle := &wire.IdleReading{LastSessionId: encoded.SessionId, UnixMicros: encoded.UnixMicros, RegisterWh: queued.startRegisterWh}
					readings.IdleReadings = append(readings.IdleReadings, idle)
				} else {
					readings.Readings = append(readings.Readings, encoded)
				}
			}
			report.Connectors, target.queued = append(report.Connectors, readings), nil
		}
	}
	return isFull
}

func (c *Collector) encodeReading(source reading, maxUnixMicros int64) *wire.SessionReading {
	encoded := &wire.SessionReading{
		SessionId: source.sessionID, UnixMicros: max(min(c.convertInstant(source.takenAt), maxUnixMicros), 0),
		EnergyWh: source.energyWh, HasEnded: source.hasEnded, VehicleId: source.vehicleID, LacksFinalReading: source.lacksFinalReading,
	}
	if source.start != unit.DistantPast {
		encoded.Start = max(min(c.convertInstant(source.start), encoded.UnixMicros), 0)
	}
	if source.mayFollowGap {
		if encoded.UnobservedSince = new(int64); source.unobservedSince != unit.DistantPast {
			*encoded.UnobservedSince = max(c.convertInstant(source.unobservedSince), 1)
		}
	}
	if source.hasRegister {
		encoded.StartRegisterWh = new(source.startRegisterWh)
	}
	return encoded
}

// addBaseLoad counts the sample for the time since the previous one, unless the owner has stalled meanwhile.
func (c *Collector) addBaseLoad(sample Sample) {
	seconds := int64(min(sample.Now.Sub(c.sampledAt), 2*CollectionPeriod).Round(time.Second) / time.Second)
	if c.sampledAt = sample.Now; !sample.HasBaseLoad || seconds <= 0 {
		return
	}
	if start, count := c.getIntervalStart(sample.Now), len(c.baseLoads); count == 0 || c.baseLoads[count-1].IntervalStart != start {
		c.baseLoads = append(c.baseLoads[max(count+1-maxBaseLoadCount, 0):], &wire.BaseLoadSum{IntervalStart: start})
	}
	sum := c.baseLoads[len(c.baseLoads)-1]
	sum.WattSeconds += sample.BaseLoadWatts * seconds
	sum.DurationSeconds += uint32(seconds)
}
