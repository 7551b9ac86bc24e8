package fleet

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// Layout is a decoded copy of a depot's topology. Only a change of topology
// or of owner and some reads need it.
type Layout struct {
	Depot *Depot
	// Config is nil if the depot was removed and its chargers are still draining.
	Config *wire.Depot
	// These two are as in a wire.StoredDepot.
	RemovedConfig     *wire.Depot
	TakenBaseLoadAmps int32
	// CircuitPaths maps each circuit of Config to itself and its ancestors.
	CircuitPaths map[string][]string
	// Slots lists the chargers that count in the depot: the active ones in the
	// order of config, then the draining ones. Only an edit changes it.
	Slots []Slot
	// ForeignAdditions become slots at the next rebuild.
	ForeignAdditions []ForeignAddition
	// raisedChargerIDs marks the slots whose chargers may draw more than the sum ceilings allow for, by the present edit.
	raisedChargerIDs map[string]bool
	// These two are as in Depot.
	departedChargerIDs []string
	mayHaveChangedSite bool
}

// Slot is where a charger counts.
type Slot struct {
	Charger     *wire.Charger
	CircuitPath []string
	IsDraining  bool
	// IsRetiring unbinds the device at the end of the drain.
	IsRetiring bool
	// MayRepeatLostDrain is as in a wire.DrainingCharger.
	MayRepeatLostDrain bool
	// IsIsolated is set by the write that attests it, which also releases the slot.
	IsIsolated bool
	// IsForeign marks a charger that drains in another depot; see foreign.go.
	IsForeign bool
	// Displacement is nil if CircuitPath and the charger's phases still describe its wire.
	Displacement *wire.Displacement
}

// EncodedLayout is a wire.StoredDepot with only the fields of a Layout. It is
// never modified.
type EncodedLayout []byte

// Decode returns a message that the caller owns.
func (e EncodedLayout) Decode() *wire.StoredDepot {
	return facts.MustDecode(e, &wire.StoredDepot{})
}

// DecodeLayout returns a copy that the caller may edit and save.
func (d *Depot) DecodeLayout() *Layout {
	return NewLayout(d, d.Layout.Decode())
}

// NewLayout takes ownership of stored.
func NewLayout(depot *Depot, stored *wire.StoredDepot) *Layout {
	layout := &Layout{Depot: depot, Slots: make([]Slot, 0, len(stored.ActiveIndexes)+len(stored.Draining))}
	layout.departedChargerIDs, layout.mayHaveChangedSite = stored.DepartedChargerIds, stored.MayHaveChangedSite
	layout.SetConfig(stored.Config)
	layout.RemovedConfig, layout.TakenBaseLoadAmps = stored.RemovedConfig, stored.TakenBaseLoadAmps
	for _, index := range stored.ActiveIndexes {
		layout.addActiveSlot(stored.Config.Chargers[index])
	}
	isRetiring := maputil.NewSet(stored.RetiringChargerIds)
	for _, draining := range stored.Draining {
		layout.Slots = append(layout.Slots, Slot{
			Charger:            draining.Charger,
			CircuitPath:        draining.CircuitIds,
			IsDraining:         true,
			IsRetiring:         isRetiring[draining.Charger.Id],
			IsForeign:          draining.IsForeign,
			Displacement:       draining.Displacement,
			MayRepeatLostDrain: draining.MayRepeatLostDrain,
		})
	}
	return layout
}

// SetConfig leaves the slots as they are.
func (l *Layout) SetConfig(config *wire.Depot) {
	l.Config, l.RemovedConfig, l.TakenBaseLoadAmps = config, nil, 0
	parents := make(map[string]string, len(config.GetCircuits()))
	for _, circuit := range config.GetCircuits() {
		parents[circuit.Id] = circuit.Parent
	}
	l.CircuitPaths = make(map[string][]string, len(parents))
	for circuitID := range parents {
		for ancestorID := circuitID; ancestorID != ""; ancestorID = parents[ancestorID] {
			l.CircuitPaths[circuitID] = append(l.CircuitPaths[circuitID], ancestorID)
		}
	}
}

// GetLastConfig returns the circuits and settings by which the slots count. See Depot.LastSummary.
func (l *Layout) GetLastConfig() *wire.Depot {
	return cmp.Or(l.Config, l.RemovedConfig)
}

func (l *Layout) addActiveSlot(charger *wire.Charger) {
	l.Slots = append(l.Slots, Slot{Charger: charger, CircuitPath: l.CircuitPaths[charger.Circuit]})
}

// MarkRaised says that the charger may draw more than the sum ceilings allow for.
func (l *Layout) MarkRaised(chargerID string) {
	if l.raisedChargerIDs == nil {
		l.raisedChargerIDs = map[string]bool{}
	}
	l.raisedChargerIDs[chargerID] = true
}

// FindSlot returns the index of the charger's slot, or -1.
func (l *Layout) FindSlot(chargerID string) int {
	return slices.IndexFunc(l.Slots, func(slot Slot) bool { return slot.Charger.Id == chargerID })
}

// IndexSlots maps charger ids to the indexes of their slots.
func (l *Layout) IndexSlots() map[string]int {
	indexes := make(map[string]int, len(l.Slots))
	for index := range l.Slots {
		indexes[l.Slots[index].Charger.Id] = index
	}
	return indexes
}

// SaveLayout replaces the depot's layout by l, whose active slots must match its config.
func (l *Layout) SaveLayout() {
	stored := &wire.StoredDepot{Config: l.Config, RemovedConfig: l.RemovedConfig, TakenBaseLoadAmps: l.TakenBaseLoadAmps}
	configIndex := 0
	for _, slot := range l.Slots {
		if slot.IsRetiring {
			stored.RetiringChargerIds = append(stored.RetiringChargerIds, slot.Charger.Id)
		}
		if slot.IsDraining {
			stored.Draining = append(stored.Draining, &wire.DrainingCharger{
				Charger: slot.Charger, CircuitIds: slot.CircuitPath, IsForeign: slot.IsForeign, Displacement: slot.Displacement,
				MayRepeatLostDrain: slot.MayRepeatLostDrain,
			})
			continue
		}
		configIndex += slices.Index(l.Config.Chargers[configIndex:], slot.Charger)
		stored.ActiveIndexes = append(stored.ActiveIndexes, uint32(configIndex))
	}
	if len(stored.Draining) > 0 {
		stored.DepartedChargerIds, stored.MayHaveChangedSite = l.departedChargerIDs, l.mayHaveChangedSite
	}
	l.Depot.departedChargerIDs, l.Depot.mayHaveChangedSite = stored.DepartedChargerIds, stored.MayHaveChangedSite
	l.Depot.Layout, l.Depot.ActiveCount = facts.AppendMessage(nil, stored), len(stored.ActiveIndexes)
	l.Depot.Summary, l.Depot.Loads = SummarizeConfig(l.Config), l.summarizeLoads()
	l.Depot.LastSummary, l.Depot.HasUncheckedCircuits = cmp.Or(l.Depot.Summary, SummarizeConfig(l.RemovedConfig)), true
}

// encodeDraining makes the owner count the charger wherever it may be wired.
func (s *Slot) encodeDraining() *wire.DrainingCharger {
	draining := &wire.DrainingCharger{Charger: s.Charger, CircuitIds: s.CircuitPath, IsForeign: s.IsForeign, MayRepeatLostDrain: s.IsRetiring && s.MayRepeatLostDrain}
	if s.Displacement != nil {
		draining.Charger = s.Charger.CloneVT()
		draining.Charger.PhaseMask |= s.Displacement.PhaseMask
		draining.CircuitIds = slices.Concat(s.CircuitPath, s.Displacement.CircuitIds)
	}
	return draining
}

// BuildAssignment returns what the depot's owner gets with a new epoch or an edit.
func (l *Layout) BuildAssignment() *wire.Assignment {
	config := l.GetLastConfig()
	assignment := &wire.Assignment{
		Depot: &wire.Depot{
			Id:             l.Depot.ID,
			TimeZone:       config.GetTimeZone(),
			Labels:         config.GetLabels(),
			ReserveStandby: config.GetReserveStandby(),
			Voltage:        config.GetVoltage(),
			ResumeIdTag:    config.GetResumeIdTag(),
			Circuits:       config.GetCircuits(),
			HasSite:        config.GetHasSite(),
		},
		Records:                l.Depot.encodeRecords(),
		IsDelegated:            l.Depot.Delegation != nil,
		EditRevision:           l.Depot.EditRevision,
		SumCeilings:            l.Depot.SumCeilings,
		AreSumCeilingsOutdated: l.Depot.AreSumCeilingsOutdated,
		StepFreeSumCeilings:    l.Depot.StepFreeSumCeilings,
	}
	if config != nil {
		assignment.Depot.OfflinePercent = config.OfflinePercent
	}
	for _, slot := range l.Slots {
		if slot.IsDraining {
			assignment.Draining = append(assignment.Draining, slot.encodeDraining())
		} else {
			assignment.Depot.Chargers = append(assignment.Depot.Chargers, slot.Charger)
		}
	}
	return assignment
}

// ConfigSummary is the part of a depot's config that rule writes read. It is never modified.
type ConfigSummary struct {
	ID, TimeZone string
	Labels       map[string]string
	circuitIDs   packed.Map
	voltage      int32
	// RatingAmps is that of the root circuit.
	RatingAmps int32
	hasSite    bool
}

// HasSite reports whether the depot is configured with a site node. s may be nil.
func (c *ConfigSummary) HasSite() bool {
	return c != nil && c.hasSite
}

// SummarizeConfig returns nil for a nil config.
func SummarizeConfig(config *wire.Depot) *ConfigSummary {
	if config == nil {
		return nil
	}
	summary := &ConfigSummary{ID: config.Id, TimeZone: config.TimeZone, Labels: config.Labels, voltage: config.ResolveVoltage(), hasSite: config.HasSite}
	for _, circuit := range config.Circuits {
		if circuit.Parent == "" {
			summary.RatingAmps = circuit.RatingAmps
		}
		summary.circuitIDs.Put(circuit.Id, "")
	}
	return summary
}

// GetLabels accepts nil.
func (c *ConfigSummary) GetLabels() map[string]string {
	if c == nil {
		return nil
	}
	return c.Labels
}
