// Package connectors keeps what a charger has last reported of its connectors and their vehicles.
// No safety rule reads it, so a wrong report can cost only charging time.
package connectors

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxClockDistance bounds the distance of a reported time from its Status, so that no sum overflows.
const maxClockDistance = 10 * 365 * 24 * time.Hour

// Report is the latest report of one connector. The message is never modified.
type Report struct {
	*chargerpb.Connector
	// ReceivedAt is the arrival of its Status, and clock the Status.clock of that.
	ReceivedAt unit.Instant
	clock      int64
	// FaultCount counts the starts of faults, so that one between two readings of the report is noticed. LatestFaultCode is that of the last.
	FaultCount      uint32
	LatestFaultCode string
}

// ConvertTime returns the instant of a time in the report. It is late by the transit time of the Status.
func (r Report) ConvertTime(clock int64) (instant unit.Instant, isKnown bool) {
	offsetMicros := float64(clock) - float64(r.clock)
	if limit := float64(maxClockDistance.Microseconds()); clock == 0 || offsetMicros < -limit || offsetMicros > limit {
		return 0, false
	}
	return r.ReceivedAt.Add(time.Duration(clock-r.clock) * time.Microsecond), true
}

// Reports has a charger's connectors in the order of their ids. It is empty for firmware that reports none.
// Record changes it in place, so a reader that outlasts the depot's lock needs slices.Clone.
type Reports []Report

// Record takes the connectors of a Status that is newer than all earlier ones, and retains them.
func (r *Reports) Record(now unit.Instant, status *chargerpb.Status) {
	for _, reported := range status.Connectors {
		if reported.GetId() < 1 || reported.Id > topology.MaxConnectorCount {
			continue
		}
		index, exists := slices.BinarySearchFunc(*r, reported.Id, func(known Report, id int32) int { return cmp.Compare(known.Id, id) })
		if !exists {
			*r = slices.Insert(*r, index, Report{})
		}
		report := &(*r)[index]
		if faulted := chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED; reported.State == faulted && report.GetState() != faulted {
			report.FaultCount, report.LatestFaultCode = report.FaultCount+1, reported.FaultCode
		}
		report.Connector, report.ReceivedAt, report.clock = keepSamples(reported, report.Connector), now, status.Clock
	}
}

// keepSamples bridges the time until the first sample of an OCPP charger's new connection.
func keepSamples(reported, previous *chargerpb.Connector) *chargerpb.Connector {
	known := previous.GetSession()
	if known == nil || reported.Session == nil || known.Id != reported.Session.GetId() || known.EnergyWh <= reported.Session.GetEnergyWh() && (known.StateOfChargePercent == nil || reported.Session.StateOfChargePercent != nil) {
		return reported
	}
	merged := reported.CloneVT()
	if session := merged.Session; session.EnergyWh < known.EnergyWh {
		session.EnergyWh, session.SampledAt = known.EnergyWh, known.SampledAt
	}
	if session := merged.Session; session.StateOfChargePercent == nil {
		session.StateOfChargePercent, session.StateOfChargeEnergyWh = known.StateOfChargePercent, known.StateOfChargeEnergyWh
	}
	return merged
}
