package wire

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// EncodeDepot converts a valid depot. Depots that mean the same get equal encodings,
// whichever defaults they spell out, except for the voltage: only the change of a stated one needs a confirmation.
func EncodeDepot(depot *topology.Depot) *Depot {
	encoded := &Depot{
		Id:             depot.ID,
		TimeZone:       depot.TimeZone,
		Labels:         depot.Labels,
		ReserveStandby: depot.ReserveStandby,
		ResumeIdTag:    depot.ResumeIDTag,
		OfflinePercent: copyOptional(depot.OfflinePercent),
		HasSite:        depot.HasSite,
	}
	if depot.Voltage != nil {
		encoded.Voltage = *depot.Voltage
	}
	for _, circuit := range depot.Circuits {
		encoded.Circuits = append(encoded.Circuits, encodeCircuit(&circuit))
	}
	for index := range depot.Chargers {
		encoded.Chargers = append(encoded.Chargers, encodeCharger(&depot.Chargers[index]))
	}
	encoded.MarkDynamicFallbacks()
	return encoded
}

func copyOptional(value *int32) *int32 {
	if value == nil {
		return nil
	}
	return new(*value)
}

func encodeCircuit(circuit *topology.Circuit) *Circuit {
	encoded := &Circuit{
		Id: circuit.ID, Parent: circuit.Parent, RatingAmps: circuit.RatingAmps, MaxBaseLoadAmps: circuit.MaxBaseLoadAmps, OfflineAmps: copyOptional(circuit.OfflineAmps),
		MaxExportAmps: circuit.MaxExportAmps, MeterPeriodSeconds: circuit.MeterPeriodSeconds, MaxOverloadSeconds: circuit.MaxOverloadSeconds,
	}
	if percent := circuit.GetMaxOverloadPercent(); percent != topology.DefaultMaxOverloadPercent {
		encoded.MaxOverloadPercent = &percent
	}
	return encoded
}

func encodeCharger(charger *topology.Charger) *Charger {
	encoded := &Charger{
		Id:                         charger.ID,
		Circuit:                    charger.Circuit,
		MaxAmps:                    charger.MaxAmps,
		MinAmps:                    charger.GetMinAmps(),
		FallbackAmps:               charger.FallbackAmps,
		IsPlanned:                  charger.Planned,
		PhaseMask:                  uint32(charger.GetPhaseMask()),
		SettleSeconds:              charger.GetSettleSeconds(),
		MinPauseSeconds:            charger.GetMinPauseSeconds(),
		MinIncreaseIntervalSeconds: charger.GetMinIncreaseIntervalSeconds(),
	}
	if charger.Protocol != topology.ProtocolNative {
		encoded.Protocol = string(charger.Protocol)
	}
	if charger.Protocol == topology.ProtocolOCPP {
		encoded.HardwareMaxAmps, encoded.Ocpp = charger.GetHardwareMaxAmps(), encodeOCPPModel(charger.GetOCPPModel())
	}
	return encoded
}

// ResolveVoltage returns Voltage or its default. It accepts nil.
func (d *Depot) ResolveVoltage() int32 {
	return cmp.Or(d.GetVoltage(), topology.DefaultVoltage)
}

// ResolveTimeZone returns the name of a depot's time zone, or its default.
func ResolveTimeZone(name string) string {
	return cmp.Or(name, "UTC")
}

// ResolveProtocol returns Protocol or its default.
func (c *Charger) ResolveProtocol() topology.Protocol {
	return cmp.Or(topology.Protocol(c.Protocol), topology.ProtocolNative)
}

// Decode converts the depot and leaves out values that equal their default.
func (d *Depot) Decode() topology.Depot {
	depot := d.DecodeCircuits()
	for _, charger := range d.Chargers {
		depot.Chargers = append(depot.Chargers, charger.Decode())
	}
	return depot
}

// DecodeCircuits is Decode without the chargers.
func (d *Depot) DecodeCircuits() topology.Depot {
	depot := d.DecodeSettings()
	for _, circuit := range d.Circuits {
		depot.Circuits = append(depot.Circuits, circuit.Decode())
	}
	return depot
}

// DecodeSettings is Decode without the circuits and chargers.
func (d *Depot) DecodeSettings() topology.Depot {
	depot := topology.Depot{ID: d.Id, TimeZone: d.TimeZone, Labels: d.Labels, ReserveStandby: d.ReserveStandby, ResumeIDTag: d.ResumeIdTag, HasSite: d.HasSite}
	if depot.OfflinePercent = copyOptional(d.OfflinePercent); d.Voltage != 0 {
		depot.Voltage = new(d.Voltage)
	}
	return depot
}

// Decode converts the circuit.
func (c *Circuit) Decode() topology.Circuit {
	return topology.Circuit{
		ID: c.Id, Parent: c.Parent, RatingAmps: c.RatingAmps, MaxBaseLoadAmps: c.MaxBaseLoadAmps,
		MaxOverloadPercent: copyOptional(c.MaxOverloadPercent), OfflineAmps: copyOptional(c.OfflineAmps),
		MaxExportAmps: c.MaxExportAmps, MeterPeriodSeconds: c.MeterPeriodSeconds, MaxOverloadSeconds: c.MaxOverloadSeconds,
	}
}

// EncodeValues returns the encoding of all fields except Id and Parent, for comparisons within a process.
func (c *Circuit) EncodeValues() string {
	values := c.CloneVT()
	values.Id, values.Parent = "", ""
	// The generated encoders fail only for required fields, which proto3 does not have.
	data, _ := values.MarshalVT()
	return string(data)
}

// ResolveMaxOverloadPercent returns MaxOverloadPercent or its default.
func (c *Circuit) ResolveMaxOverloadPercent() int32 {
	if c.MaxOverloadPercent == nil {
		return topology.DefaultMaxOverloadPercent
	}
	return *c.MaxOverloadPercent
}

// Decode converts the charger and leaves out values that equal their default.
func (c *Charger) Decode() topology.Charger {
	charger := topology.Charger{
		ID: c.Id, Circuit: c.Circuit, MaxAmps: c.MaxAmps, FallbackAmps: c.FallbackAmps, Protocol: topology.Protocol(c.Protocol), Planned: c.IsPlanned,
	}
	if c.MinAmps != topology.DefaultMinAmps {
		charger.MinAmps = new(c.MinAmps)
	}
	if mask := topology.PhaseMask(c.PhaseMask); mask != topology.AllPhases {
		charger.Phases = mask.List()
	}
	if c.SettleSeconds != charger.GetSettleSeconds() {
		charger.SettleSeconds = new(c.SettleSeconds)
	}
	if c.MinPauseSeconds != charger.GetMinPauseSeconds() {
		charger.MinPauseSeconds = new(c.MinPauseSeconds)
	}
	if c.MinIncreaseIntervalSeconds != charger.GetMinIncreaseIntervalSeconds() {
		charger.MinIncreaseIntervalSeconds = new(c.MinIncreaseIntervalSeconds)
	}
	if c.HardwareMaxAmps != c.MaxAmps {
		charger.HardwareMaxAmps = c.HardwareMaxAmps
	}
	if c.Ocpp != nil {
		charger.OCPP = c.Ocpp.Decode().OmitDefaults()
	}
	return charger
}
