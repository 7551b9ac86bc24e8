package topology

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// Trust is the evidence on which an OCPP charger's current is given to others.
type Trust string

// The trust levels. docs/ocpp.md lists the assumptions of each.
const (
	// TrustUncontrolled counts the charger at its hardware maximum, whatever it accepts.
	TrustUncontrolled Trust = "uncontrolled"
	// TrustAcknowledged releases current when the charger accepts a lower limit.
	TrustAcknowledged Trust = "acknowledged"
	// TrustLeased also releases it when a lease has ended.
	TrustLeased Trust = "leased"
)

// trustLevels is in increasing order.
var trustLevels = []Trust{TrustUncontrolled, TrustAcknowledged, TrustLeased}

// RateUnit is the chargingRateUnit of a charger's profiles.
type RateUnit string

// The units. A DC charger needs watts, because amperes could mean its output current.
const (
	UnitAmps  RateUnit = "A"
	UnitWatts RateUnit = "W"
)

// Output is the current that a charger with UnitWatts gives its vehicles.
type Output string

// The outputs. A charger whose output is not stated is limited like an AC one, unless it is stored with another.
const (
	// OutputAC leaves the phases to the vehicle, which may draw all the watts from one.
	OutputAC Output = "ac"
	// OutputDC loads all phases of the charger equally.
	OutputDC Output = "dc"
)

// LimitMode is how a model applies a profile to its connectors.
type LimitMode string

// The limit modes.
const (
	// LimitPerConnector is safe for a model that gives the station's maximum to each connector.
	LimitPerConnector LimitMode = "per_connector"
	// LimitStation is for a model that divides the maximum among its connectors, as OCPP requires.
	LimitStation LimitMode = "station"
	// LimitTransactionDefault is for a model without the maximum purpose.
	LimitTransactionDefault LimitMode = "transaction_default"
)

// Limits on an OCPPModel.
const (
	MinLeaseSeconds        = 30
	MaxLeaseSeconds        = 3_600
	MaxReplyTimeoutSeconds = 600
	MaxConnectorCount      = 16
	// maxFirmwareVersionLength is that of BootNotification.
	maxFirmwareVersionLength = 50
)

// OCPPModel holds what is known of a charger's model and firmware. A field with
// its zero value has the default of defaultOCPPModel.
type OCPPModel struct {
	Trust Trust `json:"trust,omitempty" letterCase:"lower"`
	// LeaseSeconds is three times the interval at which a renewal is written to the charger's flash.
	LeaseSeconds int32 `json:"lease_seconds,omitempty"`
	// ReplyTimeoutSeconds is the age from which the charger ignores a reply, and so
	// the most by which a late Heartbeat reply sets its clock back.
	ReplyTimeoutSeconds int32    `json:"reply_timeout_seconds,omitempty"`
	Unit                RateUnit `json:"unit,omitempty" letterCase:"upper"`
	Output              Output   `json:"output,omitempty" letterCase:"lower"`
	// EfficiencyPercent, for UnitWatts, is the lowest product of efficiency and power factor.
	EfficiencyPercent int32     `json:"efficiency_percent,omitempty"`
	Connectors        int32     `json:"connectors,omitempty"`
	LimitMode         LimitMode `json:"limit_mode,omitempty" letterCase:"lower"`
	// FirmwareVersion is the version that earned Trust. A charger that reports another is uncontrolled.
	FirmwareVersion string `json:"firmware_version,omitempty" minLength:"1"`
	// ResumeIDTag authorizes, and is billed for, a transaction that the gateway restarts after a limit has ended it.
	ResumeIDTag string `json:"resume_id_tag,omitempty" minLength:"1"`
	// KeepsTransactionAtZero declares that a limit of 0 A only suspends a transaction.
	KeepsTransactionAtZero bool `json:"keeps_transaction_at_zero,omitempty"`
}

var defaultOCPPModel = OCPPModel{
	Trust:               TrustUncontrolled,
	LeaseSeconds:        300,
	ReplyTimeoutSeconds: 60,
	Unit:                UnitAmps,
	EfficiencyPercent:   90,
	Connectors:          1,
	LimitMode:           LimitPerConnector,
}

// GetHardwareMaxAmps returns HardwareMaxAmps or its default.
func (c *Charger) GetHardwareMaxAmps() int32 {
	return cmp.Or(c.HardwareMaxAmps, c.MaxAmps)
}

// GetOCPPModel returns OCPP with every default filled in.
func (c *Charger) GetOCPPModel() OCPPModel {
	if c.OCPP == nil {
		return defaultOCPPModel
	}
	return OCPPModel{
		Trust:               cmp.Or(c.OCPP.Trust, defaultOCPPModel.Trust),
		LeaseSeconds:        cmp.Or(c.OCPP.LeaseSeconds, defaultOCPPModel.LeaseSeconds),
		ReplyTimeoutSeconds: cmp.Or(c.OCPP.ReplyTimeoutSeconds, defaultOCPPModel.ReplyTimeoutSeconds),
		Unit:                cmp.Or(c.OCPP.Unit, defaultOCPPModel.Unit),
		Output:              c.OCPP.Output,
		EfficiencyPercent:   cmp.Or(c.OCPP.EfficiencyPercent, defaultOCPPModel.EfficiencyPercent),
		Connectors:          cmp.Or(c.OCPP.Connectors, defaultOCPPModel.Connectors),
		LimitMode:           cmp.Or(c.OCPP.LimitMode, defaultOCPPModel.LimitMode),
		FirmwareVersion:     c.OCPP.FirmwareVersion,
		ResumeIDTag:         c.OCPP.ResumeIDTag,

		KeepsTransactionAtZero: c.OCPP.KeepsTransactionAtZero,
	}
}

// OmitDefaults returns m without the values that equal their default, or nil if all do.
func (m *OCPPModel) OmitDefaults() *OCPPModel {
	if *m == defaultOCPPModel {
		return nil
	}
	return &OCPPModel{
		Trust:               omitDefault(m.Trust, defaultOCPPModel.Trust),
		LeaseSeconds:        omitDefault(m.LeaseSeconds, defaultOCPPModel.LeaseSeconds),
		ReplyTimeoutSeconds: omitDefault(m.ReplyTimeoutSeconds, defaultOCPPModel.ReplyTimeoutSeconds),
		Unit:                omitDefault(m.Unit, defaultOCPPModel.Unit),
		Output:              m.Output,
		EfficiencyPercent:   omitDefault(m.EfficiencyPercent, defaultOCPPModel.EfficiencyPercent),
		Connectors:          omitDefault(m.Connectors, defaultOCPPModel.Connectors),
		LimitMode:           omitDefault(m.LimitMode, defaultOCPPModel.LimitMode),
		FirmwareVersion:     m.FirmwareVersion,
		ResumeIDTag:         m.ResumeIDTag,

		KeepsTransactionAtZero: m.KeepsTransactionAtZero,
	}
}

func omitDefault[T comparable](value, defaultValue T) (result T) {
	if value != defaultValue {
		result = value
	}
	return result
}

// GetDivisor returns the number of equal parts into which a limit is divided.
func (m *OCPPModel) GetDivisor() int32 {
	if m.LimitMode == LimitStation {
		return 1
	}
	return m.Connectors
}

func (c *Charger) isUncontrolled() bool {
	return c.Protocol == ProtocolOCPP && c.GetOCPPModel().Trust == TrustUncontrolled
}

// getUnleasedAmps returns what the charger's circuits must carry without any lease.
func (c *Charger) getUnleasedAmps() int32 {
	if c.isUncontrolled() {
		return c.GetHardwareMaxAmps()
	}
	return c.FallbackAmps
}

// describeUncontrolled explains a sum of getUnleasedAmps.
func (d *Depot) describeUncontrolled() string {
	for index := range d.Chargers {
		if charger := &d.Chargers[index]; charger.isUncontrolled() {
			return fmt.Sprintf("; an OCPP charger without ocpp.trust, such as %s, is uncontrolled and counts at its hardware_max_amps", invalid.Shorten(charger.ID))
		}
	}
	return ""
}

func (c *Charger) validateOCPP() error {
	switch {
	case c.Protocol == ProtocolOCPP:
	case c.OCPP != nil:
		return invalid.Errorf("ocpp", "", "needs protocol %s", ProtocolOCPP)
	case c.HardwareMaxAmps != 0:
		return invalid.Errorf("hardware_max_amps", c.HardwareMaxAmps, "needs protocol %s", ProtocolOCPP)
	default:
		return nil
	}
	model := c.GetOCPPModel()
	if err := model.validate(c.GetSettleSeconds()); err != nil {
		return invalid.PrefixField("ocpp", err)
	}
	if divisor := model.GetDivisor(); divisor > 1 && model.Unit == UnitAmps && c.GetMinAmps() < divisor*DefaultMinAmps {
		return invalid.Errorf("min_amps", c.GetMinAmps(), "must be at least %d, because limit_mode %s divides the limit among %d connectors that need %d A each",
			divisor*DefaultMinAmps, model.LimitMode, divisor, DefaultMinAmps)
	}
	return invalid.CheckRange("hardware_max_amps", c.GetHardwareMaxAmps(), c.MaxAmps, MaxChargerAmps)
}

func (m *OCPPModel) validate(settleSeconds int32) error {
	err := cmp.Or(
		checkOneOf("trust", m.Trust, trustLevels...),
		checkOneOf("unit", m.Unit, UnitAmps, UnitWatts),
		checkOneOf("output", cmp.Or(m.Output, OutputAC), OutputAC, OutputDC),
		checkOneOf("limit_mode", m.LimitMode, LimitPerConnector, LimitStation, LimitTransactionDefault),
		invalid.CheckRange("lease_seconds", m.LeaseSeconds, MinLeaseSeconds, MaxLeaseSeconds),
		invalid.CheckRange("reply_timeout_seconds", m.ReplyTimeoutSeconds, 1, MaxReplyTimeoutSeconds),
		invalid.CheckRange("efficiency_percent", m.EfficiencyPercent, 50, 100),
		invalid.CheckRange("connectors", m.Connectors, 1, MaxConnectorCount),
		validateResumeIDTag(m.ResumeIDTag),
	)
	switch {
	case err != nil:
		return err
	case m.Output == OutputDC && m.Unit != UnitWatts:
		return invalid.Errorf("output", m.Output, "needs unit %s, because a DC charger may take amperes for its output current", UnitWatts)
	case len(m.FirmwareVersion) > maxFirmwareVersionLength:
		return invalid.Errorf("firmware_version", m.FirmwareVersion, "is longer than %d bytes", maxFirmwareVersionLength)
	case m.LeaseSeconds < 3*settleSeconds:
		// A profile ends settle_seconds early, and must outlast the renewal after a third of the lease.
		return invalid.Errorf("lease_seconds", m.LeaseSeconds, "must be at least three times settle_seconds (%d)", settleSeconds)
	}
	return nil
}

// idTagPattern has the length of an id tag in OCPP 1.6, and the characters of one in 2.0.1.
var idTagPattern = regexp.MustCompile(`^[A-Za-z0-9*_=:+|@.-]{0,20}$`)

func validateResumeIDTag(idTag string) error {
	if !idTagPattern.MatchString(idTag) {
		return invalid.Errorf("resume_id_tag", idTag, "must have at most 20 letters, digits or characters of *-_=:+|@.")
	}
	return nil
}

func checkOneOf[T ~string](field string, value T, allowed ...T) error {
	if !slices.Contains(allowed, value) {
		return invalid.Errorf(field, value, "must be one of %v", allowed)
	}
	return nil
}

// GetMilliwattsPerAmp returns the least output for each ampere on the most loaded of the charger's phases, or 0 for UnitAmps.
func (m *OCPPModel) GetMilliwattsPerAmp(phaseCount int, voltage int32) int64 {
	if m.Unit != UnitWatts {
		return 0
	}
	if m.Output != OutputDC {
		phaseCount = 1
	}
	return int64(phaseCount) * getLeastMilliwattsPerAmp(voltage, m.EfficiencyPercent)
}

// GetDCMilliwattsPerAmp is GetMilliwattsPerAmp for a DC station, and 0 for any other charger. It accepts nil.
func (m *OCPPModel) GetDCMilliwattsPerAmp(phaseCount int, voltage int32) int64 {
	if m == nil || m.Output != OutputDC {
		return 0
	}
	return m.GetMilliwattsPerAmp(phaseCount, voltage)
}

// GetLeastChargingAmps returns the lowest limit whose watts give DefaultMinAmps to a vehicle that uses all phases
// of an AC charger. It is 0 for any other charger, whose min_amps suffices.
func (m *OCPPModel) GetLeastChargingAmps(phaseCount int) int32 {
	if m.Unit != UnitWatts || m.Output == OutputDC {
		return 0
	}
	neededAmps, usablePermyriad := DefaultMinAmps*int32(phaseCount)*m.GetDivisor(), LowestVoltagePercent*m.EfficiencyPercent
	return (neededAmps*10_000 + usablePermyriad - 1) / usablePermyriad
}

// LacksOutput reports whether the charger is limited in watts, and does not say whether it is AC or DC. It accepts nil.
func (m *OCPPModel) LacksOutput() bool {
	return m != nil && m.Unit == UnitWatts && m.Output == ""
}

// GetReadingPeriodSeconds returns how often a gateway reads the charger's clock. It
// also finds dead connections, so a long lease does not stretch it without bound.
func (m *OCPPModel) GetReadingPeriodSeconds() int32 {
	return min(m.LeaseSeconds/3, 30)
}
