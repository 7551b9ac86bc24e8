package metering

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// A current without a phase may be the sum of three phases or that of one. The energy register can still prove an overdraw.

// registerErrorWh covers a register in whole kilowatt-hours that is also a minute old.
const registerErrorWh = 3000

// windowDelay covers a vehicle that is settling, and such a register.
const windowDelay = topology.MaxSettleSeconds*time.Second + time.Minute

// energyWindow begins at the first sample from settledAt on, and lasts while the limit does not fall.
type energyWindow struct {
	startedAt        time.Time
	startWh          float64
	highestLimitAmps int32
	settledAt        time.Time
}

// RecordLimit follows an accepted grant.
func (s *Station) RecordLimit(now time.Time, limitAmps int32) {
	if limitAmps < s.limitAmps {
		s.loweredAt = now
	}
	s.limitAmps = limitAmps
	for id := range s.outlets {
		window := &s.outlets[id].meter.window
		window.highestLimitAmps = max(window.highestLimitAmps, limitAmps)
	}
}

// updateEnergyWindow follows a sample of the load that has a register. It returns the
// least mean current of a phase in the window if that exceeds each of its limits, and otherwise 0.
func (s *Station) updateEnergyWindow(now time.Time, m *meter) (overdrawAmps float64) {
	encoding, window := s.source.GetEncoding(), &m.window
	if !s.source.HasAcceptedGrant() || encoding.Voltage == 0 || encoding.PhaseCount <= 1 {
		return 0
	}
	limitAmps := s.source.FindAcceptedAmps(now)
	if !m.load.sampledAt.After(window.startedAt) {
		return 0
	}
	if window.startedAt.IsZero() || limitAmps < window.highestLimitAmps || m.registerWh < window.startWh {
		*window = energyWindow{m.load.sampledAt, m.registerWh, limitAmps, m.load.sampledAt.Add(windowDelay)}
		return 0
	}
	if window.startedAt.Before(window.settledAt) {
		window.startedAt, window.startWh = m.load.sampledAt, m.registerWh
		return 0
	}
	watts := (m.registerWh - window.startWh - registerErrorWh) / m.load.sampledAt.Sub(window.startedAt).Hours()
	amps := watts / (highestVoltageFactor * float64(encoding.Voltage*encoding.PhaseCount))
	// A register that exceeds the sampled current has jumped, has a wrong unit, or is the building's.
	if amps > max(float64(limitAmps), m.load.output.amps.values[noPhase]) {
		window.startedAt, window.startWh = m.load.sampledAt, m.registerWh
		return 0
	}
	if amps <= float64(limitAmps) {
		return 0
	}
	return amps
}
