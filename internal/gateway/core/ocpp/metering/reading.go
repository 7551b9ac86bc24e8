package metering

import (
	"math"
	"time"
)

// This file has what a Status shows of a connector's samples. No limit is checked by it.

const (
	// maxPowerAge covers clock-aligned samples, which are usually 15 minutes apart.
	maxPowerAge = 16 * time.Minute
	// MaxRegisterWh is above every real register, and leaves room for sums.
	MaxRegisterWh = 1e15
)

// Reading is what one message says of a connector's energy and its vehicle's battery. Each field may be nil.
type Reading struct {
	// StartWh is the register at the start of the transaction.
	RegisterWh, StartWh  *float64
	StateOfChargePercent *int32
	// IsOfInlet and IsStartOfInlet are set for a register that may be the building's.
	IsOfInlet, IsStartOfInlet bool
	// IsFinal is set if no later reading of the transaction will follow.
	IsFinal bool
	// IsLive is set if the reading cannot have waited in the charger, so its time is right whatever that clock says.
	IsLive bool
}

// GetReading returns the newest of each value.
func (m *Values) GetReading() (reading Reading) {
	reading.RegisterWh, reading.IsOfInlet = m.registers.getTotalWh()
	reading.StartWh, reading.IsStartOfInlet = m.startRegisters.getTotalWh()
	if m.stateOfChargePercent > 0 {
		reading.StateOfChargePercent = new(m.stateOfChargePercent)
	}
	return reading
}

// OmitLoad returns a copy without the current and the power.
func (m *Values) OmitLoad() *Values {
	copied := *m
	copied.load = load{}
	return &copied
}

// ConvertPercent returns 0 for a value that is no state of charge. Chargers report 0 if the vehicle does not tell it.
func ConvertPercent(value float64) int32 {
	if value < 0 || value > 100 {
		return 0
	}
	return int32(math.Round(value))
}

// FindPowerWatts returns the power of a connector, or nil without a sample since it last began or ceased to charge.
// Without a sample of the power, it multiplies the currents by the depot's voltage.
func (s *Station) FindPowerWatts(now time.Time, id int32) *int32 {
	m, encoding := &s.getOutlet(id).meter, s.source.GetEncoding()
	if m.load.sampledAt.IsZero() && len(s.outlets) == 2 && s.outlets[id].connector.IsCharging() {
		m = &s.outlets[0].meter
	}
	if encoding == nil || m.hasPaused || now.Sub(m.load.sampledAt) > maxPowerAge {
		return nil
	}
	watts, hasPower := m.load.output.watts.getTotal()
	if current := m.load.getAmps(encoding); watts == 0 && current.isKnown && !current.isLowerBound {
		watts, hasPower = (current.amps[0]+current.amps[1]+current.amps[2])*float64(encoding.Voltage), true
	}
	if !hasPower || watts > math.MaxInt32 {
		return nil
	}
	return new(int32(math.Round(watts)))
}
