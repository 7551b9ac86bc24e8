package wire

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// GatewayClockError is the most by which the clocks of two gateways differ (A4 in docs/ocpp.md).
const GatewayClockError = 2 * time.Second

// GetBootOrder returns a value that is higher for a later boot of a native charger, or a later connection of an
// OCPP charger. The id of a connection is a gateway's time, so an abandoned one may have the higher id. The live
// one overtakes it by answering calls.
func GetBootOrder(status *chargerpb.Status) uint64 {
	return status.BootId + status.Ocpp.GetProvenAgeMicros()
}

func encodeOCPPModel(model topology.OCPPModel) *OcppModel {
	return &OcppModel{
		Trust:               string(model.Trust),
		LeaseSeconds:        model.LeaseSeconds,
		ReplyTimeoutSeconds: model.ReplyTimeoutSeconds,
		Unit:                string(model.Unit),
		Output:              encodeOutput(&model),
		EfficiencyPercent:   model.EfficiencyPercent,
		Connectors:          model.Connectors,
		LimitMode:           string(model.LimitMode),
		FirmwareVersion:     model.FirmwareVersion,
		ResumeIdTag:         model.ResumeIDTag,

		KeepsTransactionAtZero: model.KeepsTransactionAtZero,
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
		Output:              m.decodeOutput(),
		EfficiencyPercent:   m.EfficiencyPercent,
		Connectors:          m.Connectors,
		LimitMode:           topology.LimitMode(m.LimitMode),
		FirmwareVersion:     m.FirmwareVersion,
		ResumeIDTag:         m.ResumeIdTag,

		KeepsTransactionAtZero: m.KeepsTransactionAtZero,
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
