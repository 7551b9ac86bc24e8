package metering

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// register follows an outlet's energy register through one session.
type register struct {
	// startWh is the register at the start of the session if hasSessionStart is set, and otherwise its first value on this connection.
	startWh, registerWh          float64
	hasRegister, hasSessionStart bool
	// isRelative is set while the samples count from the start of the session, although startWh does not.
	isRelative bool
}

// startSession keeps what the register has shown if the charger repeats the start in each list of samples.
func (r *register) startSession(startWh float64) {
	if !r.hasSessionStart || startWh != r.startWh {
		*r = register{startWh: startWh, registerWh: startWh, hasRegister: true, hasSessionStart: true}
	}
}

// recordRegister takes a fall or a rise by half of startWh for a change of the origin. A register that only
// rounds or lags is never off by so much, and a single sample of 0 is undone by the next.
func (r *register) recordRegister(registerWh float64) {
	switch {
	case !r.hasRegister:
		r.startWh = registerWh
	case registerWh < r.startWh/2:
		r.isRelative = r.hasSessionStart
	case registerWh >= r.startWh && registerWh-r.registerWh > r.startWh/2:
		r.isRelative = false
	}
	r.registerWh, r.hasRegister = registerWh, true
}

// getOriginWh returns the register's value at the start of the session.
func (r *register) getOriginWh() float64 {
	if r.isRelative {
		return 0
	}
	return r.startWh
}

func (r *register) getEnergyWh() float64 {
	return max(r.registerWh-r.getOriginWh(), 0)
}

// StartSession takes the meterStart of a StartTransaction.
func (s *Station) StartSession(id int32, startWh float64) {
	o := s.getOutlet(id)
	o.meter.register, o.endedEnergyWh = register{}, 0
	o.meter.startSession(startWh)
}

// HandleDemandEnd implements connector.Observer. The last sample would otherwise stay for ever.
func (s *Station) HandleDemandEnd(id int32) {
	o := s.getOutlet(id)
	energyWh := o.meter.getEnergyWh()
	o.previousEnergyWh, o.endedEnergyWh, o.meter = cmp.Or(energyWh, o.previousEnergyWh), cmp.Or(energyWh, o.endedEnergyWh), meter{}
}

// HandleInterruption implements connector.Observer.
func (s *Station) HandleInterruption(id int32) {
	o := s.getOutlet(id)
	o.earlierEnergyWh += cmp.Or(o.meter.getEnergyWh(), o.endedEnergyWh)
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
	case o.meter.hasSessionStart:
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
			o.meter.startWh, o.meter.hasSessionStart = float64(*s.GetStartWh(o.connector.ID)), true
		}
	}
}

func (o *outlet) isEnergyPartial() bool {
	return o.connector.GetDemand() != connector.DemandNone && !o.meter.hasSessionStart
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
		sum.SessionWh += o.meter.getEnergyWh() + o.earlierEnergyWh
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
