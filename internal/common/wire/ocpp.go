package wire

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

func encodeOCPPModel(model topology.OCPPModel) *OcppModel {
	return &OcppModel{
		Trust:               string(model.Trust),
		LeaseSeconds:        model.LeaseSeconds,
		ReplyTimeoutSeconds: model.ReplyTimeoutSeconds,
		Unit:                string(model.Unit),
		EfficiencyPercent:   model.EfficiencyPercent,
		Connectors:          model.Connectors,
		LimitMode:           string(model.LimitMode),
		FirmwareVersion:     model.FirmwareVersion,
	}
}

// Decode converts the model, which has every default filled in. It returns nil for nil.
func (m *OcppModel) Decode() *topology.OCPPModel {
	if m == nil {
		return nil
	}
	return &topology.OCPPModel{
		Trust:               topology.Trust(m.Trust),
		LeaseSeconds:        m.LeaseSeconds,
		ReplyTimeoutSeconds: m.ReplyTimeoutSeconds,
		Unit:                topology.RateUnit(m.Unit),
		EfficiencyPercent:   m.EfficiencyPercent,
		Connectors:          m.Connectors,
		LimitMode:           topology.LimitMode(m.LimitMode),
		FirmwareVersion:     m.FirmwareVersion,
	}
}

// KeepsSetupOf reports whether a charger that was configured under previous still is
// under c. Its guard has the purpose of the limit mode.
func (c *Charger) KeepsSetupOf(previous *Charger) bool {
	return c.Protocol == previous.Protocol && c.Ocpp.GetLimitMode() == previous.Ocpp.GetLimitMode()
}

// HasShorterLeaseThan reports whether an owner that knows only c would release a lease from under previous too early.
func (c *Charger) HasShorterLeaseThan(previous *Charger) bool {
	return c.Ocpp.GetLeaseSeconds() < previous.Ocpp.GetLeaseSeconds()
}
