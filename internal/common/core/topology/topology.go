// Package topology describes depots: trees of circuits with chargers attached.
package topology

import "cmp"

// DefaultMinAmps is the lowest limit at which a charger charges, unless its
// configuration says otherwise.
const DefaultMinAmps = 6

// DefaultVoltage is a depot's voltage between phase and neutral, unless its
// configuration says otherwise.
const DefaultVoltage = 230

// DefaultMaxOverloadPercent is the lowest conventional tripping current of the usual breakers and fuses, above their rating.
const DefaultMaxOverloadPercent = 30

// MaxMeterPeriodSeconds bounds Circuit.MeterPeriodSeconds. An overload may last that much longer.
const MaxMeterPeriodSeconds = 60

// Protocol is what a charger speaks.
type Protocol string

// The protocols. The version of OCPP is negotiated on each connection.
const (
	ProtocolNative Protocol = "native"
	ProtocolOCPP   Protocol = "ocpp"
)

// The defaults for ProtocolOCPP. Those for ProtocolNative are 0, because native
// firmware reports a limit only once it is in force.
const (
	// DefaultOCPPSettleSeconds covers a charger that takes 10 s to signal an accepted
	// limit and a vehicle that takes 5 s to follow the signal.
	DefaultOCPPSettleSeconds = 15
	// DefaultOCPPMinPauseSeconds protects vehicles that end the session after a few
	// stops and starts in quick succession.
	DefaultOCPPMinPauseSeconds = 60
	// DefaultOCPPMinIncreaseIntervalSeconds spares the flash to which firmware writes each profile.
	DefaultOCPPMinIncreaseIntervalSeconds = 30
)

// PhaseCount is the number of phases of every circuit.
const PhaseCount = 3

// Fleet is the content of a topology file.
type Fleet struct {
	Depots []Depot `json:"depots"`
	// Notices has a line for each number that Parse rounded or converted.
	Notices []string `json:"-"`
}

// Depot is one site. Its circuits form a tree with one root.
type Depot struct {
	ID string `json:"id"`
	// TimeZone is an IANA name. Empty means UTC.
	TimeZone string            `json:"time_zone,omitempty" minLength:"1"`
	Labels   map[string]string `json:"labels,omitempty"`
	// ReserveStandby gives idle chargers their fallback before vehicles get
	// more than their minimum.
	ReserveStandby bool `json:"reserve_standby,omitempty"`
	// Voltage is between phase and neutral. It is nil for DefaultVoltage.
	Voltage *int32 `json:"voltage,omitempty" round:"up"`
	// OfflinePercent of the root circuit's rating is an offline limit of that circuit. It is nil for none.
	OfflinePercent *int32 `json:"offline_percent,omitempty" round:"down" doc:"The part of the root circuit's rating that the depot may draw while it cannot hear of new rules."`
	// HasSite lets a site node own the depot. It needs an offline limit on the root circuit.
	HasSite bool `json:"site_node,omitempty" doc:"Lets a site node on the depot's LAN own it. The root circuit needs an offline limit."`
	// ResumeIDTag is the default of its chargers' OCPPModel.ResumeIDTag.
	ResumeIDTag string    `json:"resume_id_tag,omitempty" minLength:"1"`
	Circuits    []Circuit `json:"circuits"`
	Chargers    []Charger `json:"chargers,omitempty"`
}

// GetVoltage returns Voltage or its default.
func (d *Depot) GetVoltage() int32 {
	return getOrDefault(d.Voltage, DefaultVoltage)
}

// Circuit is a fuse, a panel or a transformer. Its rating applies to each phase.
type Circuit struct {
	ID string `json:"id"`
	// Parent is empty for the root.
	Parent     string `json:"parent,omitempty" nullable:"true"`
	RatingAmps int32  `json:"rating_amps" round:"down" power:"true"`
	// MaxBaseLoadAmps is the most that loads other than chargers draw on each phase.
	MaxBaseLoadAmps int32 `json:"max_base_load_amps,omitempty" round:"up"`
	// MaxOverloadPercent bounds what a meter's readings may free: if the base load rises to its maximum before
	// the chargers are cut, the rating is exceeded by at most this. It is nil for DefaultMaxOverloadPercent.
	MaxOverloadPercent *int32 `json:"max_overload_percent,omitempty" round:"down"`
	// MaxOverloadSeconds, unless it is 0, lets that overload last for a lease, so that OCPP and slow chargers use what a meter frees.
	MaxOverloadSeconds int32 `json:"max_overload_seconds,omitempty" round:"down" doc:"How much longer the circuit carries its max_overload_percent. With it, OCPP and slow chargers use what a meter frees."`
	// MaxExportAmps is the most that generation feeds back through the circuit's meter on each phase. A lower reading is refused.
	MaxExportAmps int32 `json:"max_export_amps,omitempty" round:"down" doc:"The most that generation feeds back through the circuit's meter on each phase. A lower reading is refused."`
	// MeterPeriodSeconds is the longest time between two readings of a slow meter. Each reading counts for that much longer.
	MeterPeriodSeconds int32 `json:"meter_period_seconds,omitempty" round:"up" doc:"The longest time between two readings of a slow meter. Each reading counts for that much longer."`
	// OfflineAmps is the most that the circuit draws, base load included, while its chargers have no lease.
	// Their fallbacks then follow the vehicles. It is nil for no offline limit.
	OfflineAmps *int32 `json:"offline_amps,omitempty" round:"down" doc:"What the circuit may draw, base load included, while it cannot hear of new rules."`

	statedPower *statedPower
}

// GetMaxOverloadPercent returns MaxOverloadPercent or its default.
func (c *Circuit) GetMaxOverloadPercent() int32 {
	return getOrDefault(c.MaxOverloadPercent, DefaultMaxOverloadPercent)
}

// Charger is a charge point. Its ID is unique in the fleet.
type Charger struct {
	ID      string `json:"id"`
	Circuit string `json:"circuit"`
	MaxAmps int32  `json:"max_amps" round:"down" power:"true"`
	// MinAmps is nil for DefaultMinAmps.
	MinAmps *int32 `json:"min_amps,omitempty" round:"up" power:"true"`
	// FallbackAmps is the highest limit that the charger keeps without a lease.
	FallbackAmps int32 `json:"fallback_amps,omitempty" round:"down" power:"true"`
	// Phases lists the phases, 1 to 3, that the charger draws from. Nil means all.
	Phases []int `json:"phases,omitzero"`
	// Protocol is empty for ProtocolNative.
	Protocol Protocol `json:"protocol,omitempty" minLength:"1" letterCase:"lower"`
	// SettleSeconds is the time from an accepted decrease until the vehicle has
	// followed it. It is nil for the protocol's default.
	SettleSeconds *int32 `json:"settle_seconds,omitempty" round:"up"`
	// MinPauseSeconds is the least time for which a paused vehicle stays paused. It
	// is nil for the protocol's default.
	MinPauseSeconds *int32 `json:"min_pause_seconds,omitempty" round:"up"`
	// MinIncreaseIntervalSeconds is the least time between two increases of the limit. It
	// is nil for the protocol's default.
	MinIncreaseIntervalSeconds *int32 `json:"min_increase_interval_seconds,omitempty" round:"up"`
	// Planned attests that the charger has no power. It has no effect once a device has connected under the id.
	Planned bool `json:"planned,omitempty" doc:"Attests that the charger has no power yet, so that it counts as 0 A until it first connects"`
	// HardwareMaxAmps is what an OCPP charger can draw without any profile. It is 0 for MaxAmps.
	HardwareMaxAmps int32 `json:"hardware_max_amps,omitempty" round:"up" power:"true"`
	// OCPP describes the model of an OCPP charger. It is nil for the defaults.
	OCPP *OCPPModel `json:"ocpp,omitempty"`

	statedPower *statedPower
}

// GetMinAmps returns MinAmps or its default.
func (c *Charger) GetMinAmps() int32 {
	return getOrDefault(c.MinAmps, DefaultMinAmps)
}

// GetProtocol returns Protocol or its default.
func (c *Charger) GetProtocol() Protocol {
	return cmp.Or(c.Protocol, ProtocolNative)
}

// GetSettleSeconds returns SettleSeconds or its default.
func (c *Charger) GetSettleSeconds() int32 {
	if c.Protocol == ProtocolOCPP {
		return getOrDefault(c.SettleSeconds, DefaultOCPPSettleSeconds)
	}
	return getOrDefault(c.SettleSeconds, 0)
}

// GetMinPauseSeconds returns MinPauseSeconds or its default.
func (c *Charger) GetMinPauseSeconds() int32 {
	if c.Protocol == ProtocolOCPP {
		return getOrDefault(c.MinPauseSeconds, DefaultOCPPMinPauseSeconds)
	}
	return getOrDefault(c.MinPauseSeconds, 0)
}

// GetMinIncreaseIntervalSeconds returns MinIncreaseIntervalSeconds or its default.
func (c *Charger) GetMinIncreaseIntervalSeconds() int32 {
	if c.Protocol == ProtocolOCPP {
		return getOrDefault(c.MinIncreaseIntervalSeconds, DefaultOCPPMinIncreaseIntervalSeconds)
	}
	return getOrDefault(c.MinIncreaseIntervalSeconds, 0)
}

func getOrDefault(value *int32, defaultValue int32) int32 {
	if value == nil {
		return defaultValue
	}
	return *value
}

// GetPhaseMask returns Phases or its default. Phases must be valid.
func (c *Charger) GetPhaseMask() PhaseMask {
	if c.Phases == nil {
		return AllPhases
	}
	var mask PhaseMask
	for _, phase := range c.Phases {
		mask |= 1 << (phase - 1)
	}
	return mask
}

// PhaseMask is a set of phases. Bit 0 is phase 1.
type PhaseMask uint8

// AllPhases is the mask of a three-phase charger.
const AllPhases PhaseMask = 1<<PhaseCount - 1

// List returns the phase numbers in increasing order.
func (m PhaseMask) List() []int {
	var phases []int
	for bit := range PhaseCount {
		if m&(1<<bit) != 0 {
			phases = append(phases, bit+1)
		}
	}
	return phases
}
