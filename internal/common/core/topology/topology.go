// Package topology describes depots: trees of circuits with chargers attached.
package topology

// DefaultMinAmps is the lowest limit at which a charger charges, unless its
// configuration says otherwise.
const DefaultMinAmps = 6

// PhaseCount is the number of phases of every circuit.
const PhaseCount = 3

// Fleet is the content of a topology file.
type Fleet struct {
	Depots []Depot `json:"depots"`
}

// Depot is one site. Its circuits form a tree with one root.
type Depot struct {
	ID string `json:"id"`
	// TimeZone is an IANA name. Empty means UTC.
	TimeZone string            `json:"time_zone,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	// ReserveStandby gives idle chargers their fallback before vehicles get
	// more than their minimum.
	ReserveStandby bool      `json:"reserve_standby,omitempty"`
	Circuits       []Circuit `json:"circuits"`
	Chargers       []Charger `json:"chargers,omitempty"`
}

// Circuit is a fuse, a panel or a transformer. Its rating applies to each phase.
type Circuit struct {
	ID string `json:"id"`
	// Parent is empty for the root.
	Parent     string `json:"parent,omitempty"`
	RatingAmps int32  `json:"rating_amps"`
}

// Charger is a charge point. Its ID is unique in the fleet.
type Charger struct {
	ID      string `json:"id"`
	Circuit string `json:"circuit"`
	MaxAmps int32  `json:"max_amps"`
	// MinAmps is nil for DefaultMinAmps.
	MinAmps *int32 `json:"min_amps,omitempty"`
	// FallbackAmps is the highest limit that the charger keeps without a lease.
	FallbackAmps int32 `json:"fallback_amps,omitempty"`
	// Phases lists the phases, 1 to 3, that the charger draws from. Nil means all.
	Phases []int `json:"phases,omitempty"`
}

// GetMinAmps returns MinAmps or its default.
func (c *Charger) GetMinAmps() int32 {
	if c.MinAmps == nil {
		return DefaultMinAmps
	}
	return *c.MinAmps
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
