// Package layout compiles a depot's topology into index-based tables, which the
// policy, the allocator and the ledger share.
package layout

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// NoCircuit is the Root of a removed depot, which has no circuits.
const NoCircuit = -1

// Layout is immutable. Sums of current are kept in counters, one for each
// circuit and phase; a depot with only three-phase chargers needs just one for
// each circuit. After those, each charger has a counter for its own caps.
type Layout struct {
	Circuits []Circuit
	// Chargers is sorted by id, so index order is the allocator's tie-break.
	Chargers       []Charger
	Root           int
	ReserveStandby bool
	// HasSite is set for a depot with a site node, whichever controller owns it now.
	HasSite bool
	// Voltage is between phase and neutral.
	Voltage int32
	// IsPlaceholder is as for a wire.Depot.
	IsPlaceholder bool
	// HasLeaseOverload is set if a circuit has max_overload_seconds.
	HasLeaseOverload bool
	// resumeIDTag is the default of Charger.ResumeIDTag.
	resumeIDTag string
	// MaxBaseLoad is the base load without any reading.
	MaxBaseLoad Counters
	// OfflineLimits include the base load, and are NoOfflineLimit for a circuit without one. It is nil if no circuit has one.
	OfflineLimits Counters

	countersPerCircuit int
	childrenFirst      []int
	circuitIndexes     map[string]int
	chargerIndexes     map[string]int
}

// Circuit is a node of the tree.
type Circuit struct {
	ID         string
	ParentID   string
	RatingAmps unit.Amps
	// MaxBaseLoadAmps is the most that loads other than chargers draw on each phase.
	MaxBaseLoadAmps unit.Amps
	MaxExportAmps   unit.Amps
	// MaxOverloadedAmps is RatingAmps and its max_overload_percent.
	MaxOverloadedAmps unit.Amps
	// WorstCaseRatingAmps is the rating for the worst-case shares: MaxOverloadedAmps with max_overload_seconds, and otherwise RatingAmps.
	WorstCaseRatingAmps unit.Amps
	// EncodedValues is equal for circuits whose configurations differ at most in their ids and parents.
	EncodedValues string
	// Chargers lists every charger that counts on the circuit, at any depth.
	Chargers []int

	parent int
}

// Charger is a charger's configuration and its position in the tree.
type Charger struct {
	ID           string
	CircuitID    string
	MaxAmps      unit.Amps
	MinAmps      unit.Amps
	FallbackAmps unit.Amps
	// HasDynamicFallback is set below an offline limit. FallbackAmps is then only the standby current that the allocator gives.
	HasDynamicFallback bool
	Protocol           topology.Protocol
	PhaseMask          uint32
	// Settle is the time from an accepted decrease until the vehicle has followed it,
	// on an owner's clock that is 1% fast.
	Settle time.Duration
	// MinPause is the least time for which a paused vehicle stays paused.
	MinPause time.Duration
	// MinIncreaseInterval is the least time between two increases of the limit.
	MinIncreaseInterval time.Duration
	// HardwareMaxAmps and OCPP are set for ProtocolOCPP, with every default filled in.
	HardwareMaxAmps unit.Amps
	OCPP            *topology.OCPPModel
	// These two are not in OCPP, an edit of which makes the owner forget the charger's limit. ResumeIDTag may be the depot's.
	ResumeIDTag            string
	KeepsTransactionAtZero bool
	// IsPlanned is the topology's attestation, which the first connection ends.
	IsPlanned bool
	// Draining chargers get a target of 0 and count where they were (S13).
	Draining bool
	// IsForeign is set for a draining charger whose connection goes to another depot's owner.
	IsForeign bool
	// MayBeReplaced is set for a retired device whose replacement may hold grants that a restore has lost.
	MayBeReplaced bool
	// RecordIndex is the charger's index in wire.Assignment.Records.
	RecordIndex int
	// Path lists the circuits that the charger counts on, innermost first.
	Path []int
	// Counters lists the counters of those circuits for the charger's phases.
	Counters []int32
	// AllCounters is Counters and then the charger's own.
	AllCounters []int32
}

// New compiles a valid depot and its draining chargers.
func New(depot *wire.Depot, draining []*wire.DrainingCharger) *Layout {
	l := &Layout{
		Root:               NoCircuit,
		ReserveStandby:     depot.ReserveStandby,
		HasSite:            depot.HasSite,
		Voltage:            depot.ResolveVoltage(),
		IsPlaceholder:      depot.IsPlaceholder(),
		resumeIDTag:        depot.ResumeIdTag,
		countersPerCircuit: countCountersPerCircuit(depot, draining),
		circuitIndexes:     make(map[string]int, len(depot.Circuits)),
		chargerIndexes:     make(map[string]int, len(depot.Chargers)+len(draining)),
		Chargers:           make([]Charger, 0, len(depot.Chargers)+len(draining)),
	}
	for index, circuit := range depot.Circuits {
		l.Circuits = append(l.Circuits, Circuit{
			ID: circuit.Id, ParentID: circuit.Parent, RatingAmps: unit.Amps(circuit.RatingAmps), MaxBaseLoadAmps: unit.Amps(circuit.MaxBaseLoadAmps),
			MaxExportAmps:     unit.Amps(circuit.MaxExportAmps),
			EncodedValues:     circuit.EncodeValues(),
			MaxOverloadedAmps: unit.Amps(circuit.RatingAmps * (100 + circuit.ResolveMaxOverloadPercent()) / 100),
		})
		added := &l.Circuits[index]
		if added.WorstCaseRatingAmps = added.RatingAmps; circuit.MaxOverloadSeconds > 0 {
			added.WorstCaseRatingAmps, l.HasLeaseOverload = added.MaxOverloadedAmps, true
		}
		l.circuitIndexes[circuit.Id] = index
		if circuit.Parent == "" {
			l.Root = index
		}
	}
	for index := range l.Circuits {
		if l.Circuits[index].parent = NoCircuit; index != l.Root {
			l.Circuits[index].parent = l.circuitIndexes[l.Circuits[index].ParentID]
		}
	}
	l.childrenFirst = l.orderChildrenFirst()
	l.MaxBaseLoad = l.SumBaseLoad(func(int) ([]int32, bool) { return nil, false })
	l.OfflineLimits = l.listOfflineLimits(depot)
	paths := make([][]int, len(l.Circuits))
	for _, charger := range depot.Chargers {
		circuit := l.circuitIndexes[charger.Circuit]
		if paths[circuit] == nil {
			paths[circuit] = l.findAncestors(circuit)
		}
		l.addCharger(charger, paths[circuit], false)
	}
	for _, charger := range draining {
		l.addCharger(charger.Charger, l.findRemainingCircuits(charger.CircuitIds), true)
		added := &l.Chargers[len(l.Chargers)-1]
		added.IsForeign, added.MayBeReplaced = charger.IsForeign, charger.MayRepeatLostDrain
	}
	slices.SortFunc(l.Chargers, func(a, b Charger) int { return strings.Compare(a.ID, b.ID) })
	for index, charger := range l.Chargers {
		l.chargerIndexes[charger.ID] = index
		l.Chargers[index].AllCounters = slices.Insert(charger.Counters, len(charger.Counters), l.GetChargerCounter(index))
		for _, circuit := range charger.Path {
			l.Circuits[circuit].Chargers = append(l.Circuits[circuit].Chargers, index)
		}
	}
	return l
}

func countCountersPerCircuit(depot *wire.Depot, draining []*wire.DrainingCharger) int {
	common := uint32(topology.AllPhases)
	for _, charger := range depot.Chargers {
		common &= charger.PhaseMask
	}
	for _, charger := range draining {
		common &= charger.Charger.PhaseMask
	}
	if common == uint32(topology.AllPhases) {
		return 1
	}
	return topology.PhaseCount
}

func (l *Layout) findAncestors(circuit int) []int {
	var path []int
	for index := circuit; index != NoCircuit; index = l.Circuits[index].parent {
		path = append(path, index)
	}
	return path
}

// findRemainingCircuits returns those of circuitIDs that still exist, and the root in
// any case: a renamed root still feeds the charger.
func (l *Layout) findRemainingCircuits(circuitIDs []string) []int {
	var path []int
	for _, id := range circuitIDs {
		if index, exists := l.circuitIndexes[id]; exists && index != l.Root {
			path = append(path, index)
		}
	}
	if l.Root != NoCircuit {
		path = append(path, l.Root)
	}
	return path
}

func (l *Layout) addCharger(config *wire.Charger, path []int, draining bool) {
	counters := make([]int32, 0, len(path)*l.countersPerCircuit+1)
	for _, circuit := range path {
		for phase := range l.countersPerCircuit {
			if config.PhaseMask&(1<<phase) != 0 {
				counters = append(counters, int32(circuit*l.countersPerCircuit+phase))
			}
		}
	}
	model := config.Ocpp.Decode()
	if model != nil {
		model.ResumeIDTag, model.KeepsTransactionAtZero = "", false
	}
	l.Chargers = append(l.Chargers, Charger{
		ID:                     config.Id,
		CircuitID:              config.Circuit,
		MaxAmps:                unit.Amps(config.MaxAmps),
		MinAmps:                unit.Amps(config.MinAmps),
		FallbackAmps:           unit.Amps(config.FallbackAmps),
		HasDynamicFallback:     config.HasDynamicFallback && l.OfflineLimits != nil,
		Protocol:               config.ResolveProtocol(),
		Settle:                 time.Duration(config.SettleSeconds) * time.Second * 101 / 100,
		MinPause:               time.Duration(config.MinPauseSeconds) * time.Second,
		MinIncreaseInterval:    time.Duration(config.MinIncreaseIntervalSeconds) * time.Second,
		IsPlanned:              config.IsPlanned,
		HardwareMaxAmps:        unit.Amps(config.HardwareMaxAmps),
		OCPP:                   model,
		ResumeIDTag:            cmp.Or(config.Ocpp.GetResumeIdTag(), l.resumeIDTag),
		KeepsTransactionAtZero: config.Ocpp.GetKeepsTransactionAtZero(),
		Draining:               draining,
		PhaseMask:              config.PhaseMask,
		RecordIndex:            len(l.Chargers),
		Path:                   path,
		Counters:               counters,
	})
}

// FindCircuit returns the index of the circuit with this id.
func (l *Layout) FindCircuit(id string) (index int, exists bool) {
	index, exists = l.circuitIndexes[id]
	return index, exists
}

// FindCharger returns the index of the charger with this id.
func (l *Layout) FindCharger(id string) (index int, exists bool) {
	index, exists = l.chargerIndexes[id]
	return index, exists
}

// GetCircuit returns the circuit that a counter belongs to.
func (l *Layout) GetCircuit(counter int32) int {
	return int(counter) / l.countersPerCircuit
}

// GetChargerCounter returns the charger's own counter.
func (l *Layout) GetChargerCounter(charger int) int32 {
	return int32(len(l.Circuits)*l.countersPerCircuit + charger)
}

// FindCounterCharger is the inverse of GetChargerCounter.
func (l *Layout) FindCounterCharger(counter int32) (charger int, exists bool) {
	charger = int(counter - l.GetChargerCounter(0))
	return charger, charger >= 0
}

// FindCounter returns the counter that has the same id and phase as a counter of another layout.
func (l *Layout) FindCounter(other *Layout, counter int32) (found int32, exists bool) {
	if charger, isCharger := other.FindCounterCharger(counter); isCharger {
		charger, exists = l.FindCharger(other.Chargers[charger].ID)
		return l.GetChargerCounter(charger), exists
	}
	circuit, exists := l.FindCircuit(other.Circuits[other.GetCircuit(counter)].ID)
	return int32(circuit*l.countersPerCircuit + int(counter)%min(l.countersPerCircuit, other.countersPerCircuit)), exists
}

// GetCounterCount returns the number of counters, those of chargers included.
func (l *Layout) GetCounterCount() int32 {
	return l.GetChargerCounter(len(l.Chargers))
}

// GetFirstCounter returns the counter of a circuit's first phase.
func (l *Layout) GetFirstCounter(circuit int) int32 {
	return int32(circuit * l.countersPerCircuit)
}

// IterateCounters yields the counters of a circuit.
func (l *Layout) IterateCounters(circuit int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for phase := range l.countersPerCircuit {
			if !yield(l.GetFirstCounter(circuit) + int32(phase)) {
				return
			}
		}
	}
}

// IterateChargers yields the chargers that count on a counter.
func (l *Layout) IterateChargers(counter int32) iter.Seq[int] {
	return func(yield func(int) bool) {
		if charger, exists := l.FindCounterCharger(counter); exists {
			yield(charger)
			return
		}
		phaseMask := uint32(1) << (int(counter) % l.countersPerCircuit)
		for _, charger := range l.Circuits[l.GetCircuit(counter)].Chargers {
			if l.Chargers[charger].PhaseMask&phaseMask != 0 && !yield(charger) {
				return
			}
		}
	}
}

// Counters holds one current for each circuit and phase of a Layout.
type Counters []unit.Amps

// Get returns 0 for the counter of a charger.
func (c Counters) Get(counter int32) unit.Amps {
	if int(counter) < len(c) {
		return c[counter]
	}
	return 0
}

// NewCounters returns counters at 0 A.
func (l *Layout) NewCounters() Counters {
	return make(Counters, len(l.Circuits)*l.countersPerCircuit)
}

// GetPhases returns the part of counters that belongs to a circuit.
func (l *Layout) GetPhases(counters Counters, circuit int) []unit.Amps {
	return counters[circuit*l.countersPerCircuit : (circuit+1)*l.countersPerCircuit]
}

// GetHighestPhase returns the highest current that counters has for a circuit.
func (l *Layout) GetHighestPhase(counters Counters, circuit int) unit.Amps {
	return slices.Max(l.GetPhases(counters, circuit))
}

// SetPhases sets the part of counters that belongs to a circuit.
func (l *Layout) SetPhases(counters Counters, circuit int, amps unit.Amps) {
	phases := l.GetPhases(counters, circuit)
	for phase := range phases {
		phases[phase] = amps
	}
}

// Add adds amps to each counter that the charger counts on.
func (c Counters) Add(charger *Charger, amps unit.Amps) {
	for _, counter := range charger.Counters {
		c[counter] += amps
	}
}

// ContainsIndex reports whether isSelected holds for any index below count.
func ContainsIndex(count int, isSelected func(index int) bool) bool {
	for index := range count {
		if isSelected(index) {
			return true
		}
	}
	return false
}

// GetMaxWatts returns the most that the charger can draw at voltage.
func (c *Charger) GetMaxWatts(voltage int32) uint32 {
	return uint32(max(c.MaxAmps, c.HardwareMaxAmps)) * uint32(voltage) * uint32(bits.OnesCount32(c.PhaseMask))
}
