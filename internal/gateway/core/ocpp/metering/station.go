// Package metering reads the samples of one OCPP charger, and derives its current and the energy of its sessions.
// It never overstates the current, because a charger loses its trust by an overdraw.
package metering

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/inline"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// MaxSampleAge excludes the messages that a charger has queued while it was offline.
	MaxSampleAge = 10 * time.Second
	// triggerInterval is how long a vehicle charges without a usable sample before one is requested. It is above the usual interval of a minute.
	triggerInterval = 70 * time.Second
)

// Source is what the session knows of the charger's limit and clock.
type Source interface {
	// GetEncoding returns nil before the first grant.
	GetEncoding() *chargerpb.OcppEncoding
	HasAcceptedGrant() bool
	// FindAcceptedAmps returns the limit of the accepted grant at now. There must be one.
	FindAcceptedAmps(now time.Time) int32
	IsPaused(now time.Time) bool
	// MayHoldOnlyGuard reports whether a failed write may have replaced the accepted grant with 0 A.
	MayHoldOnlyGuard() bool
	// ConvertTimestamp returns the gateway's time for a timestamp in a message that has arrived at now.
	ConvertTimestamp(now, timestamp time.Time) time.Time
}

// Station has the meters of one connection. It implements connector.Observer, and is not safe for concurrent use.
type Station struct {
	source     Source
	connectors *connector.Station
	// outlets is indexed by the connector's id.
	outlets []*outlet
	storage inline.Storage[outlet]
	// observedSince is the time from which the charger has been able to send samples.
	openedAt, observedSince time.Time
	// loadTriggeredAt is that of anyone's latest trigger of a message with samples.
	loadTriggeredAt time.Time
	needsSample     bool
	unsampled       unsampledTime
	// hasOutputSamples is set by a usable sample of another location than the inlet, and hasExactOutputSamples if it is no lower bound.
	hasOutputSamples, hasExactOutputSamples bool
	// hasInstantaneousSamples is set while periodic samples show its current, and areSamplesExact if the latest is no lower bound.
	hasInstantaneousSamples, areSamplesExact bool
	// rotationsDueAt is zero unless the sum waits for the phase rotations.
	rotationsDueAt time.Time
	// limitAmps is that of the accepted grant, and loweredAt the time at which one has last lowered it.
	limitAmps int32
	loweredAt time.Time
	// settlingEncoding converts the samples from before settledAt, after an edit has lowered milliwatts_per_amp.
	settlingEncoding *chargerpb.OcppEncoding
	settledAt        time.Time
}

// outlet has what outlasts the meter of one transaction.
type outlet struct {
	connector *connector.Connector
	meter     meter
	rotation  rotation
	// hasChargedSinceMean is set if the next clock-aligned sample may include a time at which the outlet charged, as the first of a connection may.
	hasChargedSinceMean bool
	// These two are of the latest clock-aligned sample, or zero.
	previousMeanAmps float64
	previousMeanAt   time.Time
	// skipsAlignedLoad is set from a periodic sample until the next clock-aligned one, at alignedLoadSkippedAt.
	skipsAlignedLoad     bool
	alignedLoadSkippedAt time.Time
	// earlierEnergyWh is what the vehicle had before its interruptions. Without it, a paused
	// vehicle would be misclassified as a new session, and have the next one paused in turn.
	earlierEnergyWh float64
	// endedEnergyWh is that of the vehicle's ended transaction, in case that turns out to be interrupted.
	endedEnergyWh float64
	// previousEnergyWh is that of the last session.
	previousEnergyWh float64
	// inherited is the running transaction of an earlier connection if its start is known, and otherwise nil.
	inherited *chargerpb.OcppTransaction
}

// NewStation returns the meters of a connection that has just been opened, and its connectors, which they observe.
func NewStation(config connector.Config, limits connector.Limits, source Source) (*Station, *connector.Station) {
	s := &Station{source: source, openedAt: config.OpenedAt, observedSince: config.OpenedAt}
	s.connectors = connector.NewStation(config, limits, s)
	s.addOutlets()
	return s, s.connectors
}

func (s *Station) addOutlets() {
	for id := int32(len(s.outlets)); id <= s.connectors.GetHighestID(); id++ {
		s.outlets = s.storage.Append(s.outlets, outlet{connector: s.connectors.GetConnector(id), hasChargedSinceMean: true})
	}
}

// getOutlet takes the id of an existing connector.
func (s *Station) getOutlet(id int32) *outlet {
	s.addOutlets()
	return s.outlets[id]
}

func (s *Station) countOutlets(isSelected func(id int, o *outlet) bool) (count int32) {
	for id := 1; id < len(s.outlets); id++ {
		if isSelected(id, s.outlets[id]) {
			count++
		}
	}
	return count
}

// HandleChargingChange implements connector.Observer.
func (s *Station) HandleChargingChange(id int32) {
	s.getOutlet(id).meter.hasPaused = true
}

// RecordGap follows a time in which the charger could send no samples.
func (s *Station) RecordGap(now time.Time) {
	s.observedSince = now
}

// RecordTrigger follows a TriggerMessage for a message with samples.
func (s *Station) RecordTrigger(now time.Time) {
	s.loadTriggeredAt = now
}

// Step acts on the timers. It reports whether the measurement has changed, and whether a sample should be triggered.
func (s *Station) Step(now time.Time, deadlines *timer.Timer) (hasChanged, needsSample bool) {
	s.addOutlets()
	hasChanged = s.stepHeldLoads(now, deadlines)
	hasChanged = s.stepExpiries(now, deadlines) || hasChanged
	if deadlines.IsDue(now, s.rotationsDueAt) {
		s.rotationsDueAt, hasChanged = time.Time{}, true
	}
	isOverdue := func(id int, _ *outlet) bool { return s.getUnsampledDuration(now, id) > triggerInterval }
	needsSample = s.stepUnsampledTime(now, deadlines) || s.needsSample ||
		s.source.GetEncoding() != nil && now.Sub(s.loadTriggeredAt) > triggerInterval && s.countOutlets(isOverdue) > 0
	s.needsSample = false
	return hasChanged, needsSample
}

// GetLatestAmps returns the current of each phase in a connector's latest usable sample, and the time of that.
func (s *Station) GetLatestAmps(id int32) (amps [topology.PhaseCount]float64, sampledAt time.Time) {
	latest := &s.getOutlet(id).meter.load
	return latest.getAmps(s.source.GetEncoding()).amps, latest.sampledAt
}
