package metering

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has the energy by which the owner orders the vehicles. Package sessionlog has that of the records.

// StartSession takes the meterStart of a StartTransaction.
func (s *Station) StartSession(now time.Time, id int32, startWh float64) {
	o := s.getOutlet(id)
	o.meter.Register, o.meter.hasMeterStart, o.endedEnergyWh = Register{}, true, 0
	o.meter.Record(Reading{StartWh: &startWh}, now, 0)
}

// recordReading begins another transaction at another start, since no other call of OCPP 2.0.1 does.
func (m *meter) recordReading(now time.Time, reading Reading, maxWatts uint32) {
	if reading.StartWh != nil && !m.hasMeterStart && m.hasStart && *reading.StartWh != m.startWh && *reading.StartWh > 0 {
		m.Register = Register{}
	}
	// The next reading corrects no record here, and the order of the vehicles should not lag.
	m.isRateUnbounded = true
	m.Record(reading, now, maxWatts)
}

// HandleDemandEnd implements connector.Observer. The last sample would otherwise stay for ever.
func (s *Station) HandleDemandEnd(id int32) {
	o := s.getOutlet(id)
	energyWh := o.meter.GetEnergyWh()
	o.previousEnergyWh, o.endedEnergyWh, o.meter = cmp.Or(energyWh, o.previousEnergyWh), cmp.Or(energyWh, o.endedEnergyWh), meter{}
}

// HandleInterruption implements connector.Observer.
func (s *Station) HandleInterruption(id int32) {
	o := s.getOutlet(id)
	o.earlierEnergyWh += cmp.Or(o.meter.GetEnergyWh(), o.endedEnergyWh)
	o.endedEnergyWh, o.meter = 0, meter{}
}

// HandleDeparture implements connector.Observer.
func (s *Station) HandleDeparture(id int32) {
	o := s.getOutlet(id)
	o.earlierEnergyWh, o.endedEnergyWh, o.inherited = 0, 0, nil
}

// InheritStarts takes the running transactions of an earlier connection.
func (s *Station) InheritStarts(transactions []*chargerpb.OcppTransaction) {
	for _, earlier := range transactions {
		if s.connectors.GetConnector(earlier.OutletId) != nil && earlier.StartWh != nil {
			s.getOutlet(earlier.OutletId).inherited = earlier
		}
	}
}

// GetStartWh returns the register less the energy of the connector's vehicle, or nil if that is unknown.
func (s *Station) GetStartWh(id int32) *int64 {
	switch o := s.getOutlet(id); {
	case o.meter.hasStart:
		return new(int64(o.meter.getOriginWh() - o.earlierEnergyWh))
	case o.inherited == nil || !o.connector.IsRunning():
	case o.inherited.TransactionId == "" || o.inherited.TransactionId == o.connector.Transaction.ID:
		return o.inherited.StartWh
	}
	return nil
}

// applyInheritedStarts waits until that leaves no session's energy partial, because the owner adds its own sum until then.
func (s *Station) applyInheritedStarts() {
	staysPartial := func(id int, o *outlet) bool {
		startWh := s.GetStartWh(int32(id))
		return o.isEnergyPartial() && (startWh == nil || !o.meter.hasRegister || o.meter.registerWh < float64(*startWh))
	}
	if s.countOutlets(staysPartial) > 0 {
		return
	}
	for _, o := range s.outlets[1:] {
		if o.isEnergyPartial() {
			m := &o.meter
			m.startWh, m.hasStart = float64(*s.GetStartWh(o.connector.ID)), true
			m.energyWh = m.registerWh - m.startWh
		}
	}
}

func (o *outlet) isEnergyPartial() bool {
	return o.connector.GetDemand() != connector.DemandNone && !o.meter.hasStart
}

// Energy is the sum over a station's connectors.
type Energy struct {
	// SessionWh is what the present vehicles have had, and PreviousWh what the last ones had.
	SessionWh, PreviousWh float64
	// IsPartial is set if a session counts only from its first sample on this connection.
	IsPartial bool
}

// SumEnergy returns the energy of the sessions.
func (s *Station) SumEnergy() (sum Energy) {
	s.addOutlets()
	s.applyInheritedStarts()
	for _, o := range s.outlets[1:] {
		sum.SessionWh += o.meter.GetEnergyWh() + o.earlierEnergyWh
		sum.PreviousWh += o.previousEnergyWh
		sum.IsPartial = sum.IsPartial || o.isEnergyPartial()
	}
	return sum
}

// SumRegisters returns the sum over the connectors, or the station's register if they have none.
func (s *Station) SumRegisters() (sumWh float64) {
	for id, o := range slices.Backward(s.outlets) {
		if id > 0 || sumWh == 0 {
			sumWh += o.meter.registerWh
		}
	}
	return sumWh
}
