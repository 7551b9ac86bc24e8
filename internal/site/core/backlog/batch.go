package backlog

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxBatchBytes passes an uplink of 500 kbit/s in half the timeout of a request.
	maxBatchBytes = 128 << 10
	// maxBatchReportCount keeps a batch within a few hours, which the prices of its last report cover.
	maxBatchReportCount = 256
)

// The kinds of reports.
const (
	kindEnergy = iota
	kindEvents
	kindCount
)

// header has the fields that decide whether two reports can be merged.
type header struct {
	kind       int
	epoch      uint64
	unixMicros int64
	timeZone   string
	labels     map[string]string
}

func getHeader(report *wire.RecordCommand) header {
	if energy := report.GetEnergy(); energy != nil {
		return header{kindEnergy, energy.Epoch, energy.UnixMicros, energy.Context.GetTimeZone(), energy.Context.GetLabels()}
	}
	events := report.GetEvents()
	return header{kindEvents, events.GetEpoch(), events.GetUnixMicros(), "", events.GetLabels()}
}

// DecodeReport returns nil unless encoded is a report of energy or events.
func DecodeReport(encoded []byte) *wire.RecordCommand {
	if report := (&wire.RecordCommand{}); report.UnmarshalVT(encoded) == nil && report.IsOwnerReport() {
		return report
	}
	return nil
}

// Batch has successive reports, which are sent as one of each kind.
type Batch struct {
	// reports stay encoded, which takes a quarter of the memory.
	reports [][]byte
	// latest has the epoch 0 for a kind that the batch lacks.
	latest     [kindCount]header
	firstIndex int64
	sizeBytes  int
	isSealed   bool
	// isInherited is set if the reports have an epoch of an earlier process.
	isInherited bool
	// nowUnixMicros is that of the Queue at the latest SealFirst.
	nowUnixMicros int64
}

func (b *Batch) addReport(next header, encoded []byte) {
	b.reports, b.latest[next.kind], b.sizeBytes = append(b.reports, encoded), next, b.sizeBytes+len(encoded)
}

func (b *Batch) accepts(next header, sizeBytes int) bool {
	if b.isSealed || b.sizeBytes+sizeBytes > maxBatchBytes || len(b.reports) >= maxBatchReportCount {
		return false
	}
	// No reading may be later than its report.
	latest := b.latest[next.kind]
	return latest.epoch == 0 || next.epoch == latest.epoch && next.unixMicros >= latest.unixMicros && next.timeZone == latest.timeZone && maps.Equal(next.labels, latest.labels)
}

// MergeReports returns nil for a kind that a sealed batch lacks. Each result has the number of the last report of its kind.
func (b *Batch) MergeReports() (energy *wire.EnergyReport, events *wire.EventReport) {
	for _, encoded := range b.reports {
		report := DecodeReport(encoded)
		if next := report.GetEvents(); next != nil {
			next.Events, events = append(events.GetEvents(), next.Events...), next
		}
		if next := report.GetEnergy(); next != nil {
			if len(next.Connectors) == 0 { // It has no prices.
				next.Currency, next.Prices = energy.GetCurrency(), energy.GetPrices()
			}
			next.BaseLoads, next.Connectors = append(energy.GetBaseLoads(), next.BaseLoads...), append(energy.GetConnectors(), next.Connectors...)
			next.ChargerIds = append(energy.GetChargerIds(), next.ChargerIds...)
			energy = next
		}
	}
	if energy != nil {
		energy.Connectors = mergeConnectors(energy.Connectors)
	}
	if b.nowUnixMicros != 0 {
		clampDates(energy, events, b.nowUnixMicros)
	}
	return energy, events
}

// clampDates gives nowUnixMicros to what the store would defer, as after a backward correction of its clock. Either report may be nil.
func clampDates(energy *wire.EnergyReport, events *wire.EventReport, nowUnixMicros int64) {
	isAhead := func(unixMicros int64) bool { return unixMicros > nowUnixMicros+wire.MaxSiteClockLead.Microseconds() }
	if isAhead(events.GetUnixMicros()) {
		events.UnixMicros = nowUnixMicros
	}
	for _, event := range events.GetEvents() {
		if isAhead(event.UnixMicros) {
			event.UnixMicros = nowUnixMicros
		}
	}
	if !isAhead(energy.GetUnixMicros()) {
		return
	}
	energy.UnixMicros = nowUnixMicros
	energy.BaseLoads = slices.DeleteFunc(energy.BaseLoads, func(sum *wire.BaseLoadSum) bool { return sum.IntervalStart > nowUnixMicros })
	for _, connector := range energy.Connectors {
		for _, reading := range connector.Readings {
			reading.Start, reading.UnixMicros = min(reading.Start, nowUnixMicros), min(reading.UnixMicros, nowUnixMicros)
		}
		for _, reading := range connector.IdleReadings {
			reading.UnixMicros = min(reading.UnixMicros, nowUnixMicros)
		}
	}
}

// mergeConnectors lists each connector once. The store would take a second mention for a repetition.
func mergeConnectors(connectors []*wire.ConnectorReadings) (merged []*wire.ConnectorReadings) {
	type connectorKey struct {
		chargerID   string
		connectorID uint32
	}
	firstByKey := map[connectorKey]*wire.ConnectorReadings{}
	for _, connector := range connectors {
		key := connectorKey{connector.ChargerId, connector.ConnectorId}
		if first := firstByKey[key]; first != nil {
			first.MaxWatts, first.Readings = connector.MaxWatts, append(first.Readings, connector.Readings...)
			first.IdleReadings = append(first.IdleReadings, connector.IdleReadings...)
		} else {
			firstByKey[key], merged = connector, append(merged, connector)
		}
	}
	return merged
}
