package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// depotLayout is a decoded copy of a depot's topology. Only a change of topology
// or of owner and some reads need it.
type depotLayout struct {
	depot *depot
	// config is nil if the depot was removed and its chargers are still draining.
	config *wire.Depot
	// These two are as in a wire.StoredDepot.
	removedConfig     *wire.Depot
	takenBaseLoadAmps int32
	// circuitPaths maps each circuit of config to itself and its ancestors.
	circuitPaths map[string][]string
	// slots lists the chargers that count in the depot: the active ones in the
	// order of config, then the draining ones. Only an edit changes it.
	slots []slot
	// foreignAdditions become slots at the next rebuild.
	foreignAdditions []foreignAddition
	// raisedChargerIDs marks the slots whose chargers may draw more than the sum ceilings allow for, by the present edit.
	raisedChargerIDs map[string]bool
	// These two are as in depot.
	departedChargerIDs []string
	mayHaveChangedSite bool
}

// slot is where a charger counts.
type slot struct {
	charger     *wire.Charger
	circuitPath []string
	isDraining  bool
	// isRetiring unbinds the device at the end of the drain.
	isRetiring bool
	// mayRepeatLostDrain is as in a wire.DrainingCharger.
	mayRepeatLostDrain bool
	// isIsolated is set by the write that attests it, which also releases the slot.
	isIsolated bool
	// isForeign marks a charger that drains in another depot; see foreign.go.
	isForeign bool
	// displacement is nil if circuitPath and the charger's phases still describe its wire.
	displacement *wire.Displacement
}

// encodedLayout is a wire.StoredDepot with only the fields of a depotLayout. It is
// never modified.
type encodedLayout []byte

func (e encodedLayout) decode() *wire.StoredDepot {
	return decodeMessage(e, &wire.StoredDepot{})
}

func (d *depot) decodeLayout() *depotLayout {
	return newLayout(d, d.layout.decode())
}

func newLayout(depot *depot, stored *wire.StoredDepot) *depotLayout {
	layout := &depotLayout{depot: depot, slots: make([]slot, 0, len(stored.ActiveIndexes)+len(stored.Draining))}
	layout.departedChargerIDs, layout.mayHaveChangedSite = stored.DepartedChargerIds, stored.MayHaveChangedSite
	layout.setConfig(stored.Config)
	layout.removedConfig, layout.takenBaseLoadAmps = stored.RemovedConfig, stored.TakenBaseLoadAmps
	for _, index := range stored.ActiveIndexes {
		layout.addActiveSlot(stored.Config.Chargers[index])
	}
	isRetiring := newSet(stored.RetiringChargerIds)
	for _, draining := range stored.Draining {
		layout.slots = append(layout.slots, slot{
			charger:            draining.Charger,
			circuitPath:        draining.CircuitIds,
			isDraining:         true,
			isRetiring:         isRetiring[draining.Charger.Id],
			isForeign:          draining.IsForeign,
			displacement:       draining.Displacement,
			mayRepeatLostDrain: draining.MayRepeatLostDrain,
		})
	}
	return layout
}

// setConfig leaves the slots as they are.
func (l *depotLayout) setConfig(config *wire.Depot) {
	l.config, l.removedConfig, l.takenBaseLoadAmps = config, nil, 0
	parents := make(map[string]string, len(config.GetCircuits()))
	for _, circuit := range config.GetCircuits() {
		parents[circuit.Id] = circuit.Parent
	}
	l.circuitPaths = make(map[string][]string, len(parents))
	for circuitID := range parents {
		for ancestorID := circuitID; ancestorID != ""; ancestorID = parents[ancestorID] {
			l.circuitPaths[circuitID] = append(l.circuitPaths[circuitID], ancestorID)
		}
	}
}

// getLastConfig returns the circuits and settings by which the slots count. See depot.lastSummary.
func (l *depotLayout) getLastConfig() *wire.Depot {
	return cmp.Or(l.config, l.removedConfig)
}

func (l *depotLayout) addActiveSlot(charger *wire.Charger) {
	l.slots = append(l.slots, slot{charger: charger, circuitPath: l.circuitPaths[charger.Circuit]})
}

func (l *depotLayout) markRaised(chargerID string) {
	if l.raisedChargerIDs == nil {
		l.raisedChargerIDs = map[string]bool{}
	}
	l.raisedChargerIDs[chargerID] = true
}

func (l *depotLayout) findSlot(chargerID string) int {
	return slices.IndexFunc(l.slots, func(slot slot) bool { return slot.charger.Id == chargerID })
}

// indexSlots maps charger ids to the indexes of their slots.
func (l *depotLayout) indexSlots() map[string]int {
	indexes := make(map[string]int, len(l.slots))
	for index := range l.slots {
		indexes[l.slots[index].charger.Id] = index
	}
	return indexes
}

// saveLayout replaces the depot's layout by l, whose active slots must match its config.
func (l *depotLayout) saveLayout() {
	stored := &wire.StoredDepot{Config: l.config, RemovedConfig: l.removedConfig, TakenBaseLoadAmps: l.takenBaseLoadAmps}
	configIndex := 0
	for _, slot := range l.slots {
		if slot.isRetiring {
			stored.RetiringChargerIds = append(stored.RetiringChargerIds, slot.charger.Id)
		}
		if slot.isDraining {
			stored.Draining = append(stored.Draining, &wire.DrainingCharger{
				Charger: slot.charger, CircuitIds: slot.circuitPath, IsForeign: slot.isForeign, Displacement: slot.displacement,
				MayRepeatLostDrain: slot.mayRepeatLostDrain,
			})
			continue
		}
		configIndex += slices.Index(l.config.Chargers[configIndex:], slot.charger)
		stored.ActiveIndexes = append(stored.ActiveIndexes, uint32(configIndex))
	}
	if len(stored.Draining) > 0 {
		stored.DepartedChargerIds, stored.MayHaveChangedSite = l.departedChargerIDs, l.mayHaveChangedSite
	}
	l.depot.departedChargerIDs, l.depot.mayHaveChangedSite = stored.DepartedChargerIds, stored.MayHaveChangedSite
	l.depot.layout, l.depot.activeCount = appendMessage(nil, stored), len(stored.ActiveIndexes)
	l.depot.summary, l.depot.loads = summarizeConfig(l.config), l.summarizeLoads()
	l.depot.lastSummary, l.depot.hasUncheckedCircuits = cmp.Or(l.depot.summary, summarizeConfig(l.removedConfig)), true
}

// encodeDraining makes the owner count the charger wherever it may be wired.
func (s *slot) encodeDraining() *wire.DrainingCharger {
	draining := &wire.DrainingCharger{Charger: s.charger, CircuitIds: s.circuitPath, IsForeign: s.isForeign, MayRepeatLostDrain: s.isRetiring && s.mayRepeatLostDrain}
	if s.displacement != nil {
		draining.Charger = s.charger.CloneVT()
		draining.Charger.PhaseMask |= s.displacement.PhaseMask
		draining.CircuitIds = slices.Concat(s.circuitPath, s.displacement.CircuitIds)
	}
	return draining
}

func (l *depotLayout) buildAssignment() *wire.Assignment {
	config := l.getLastConfig()
	assignment := &wire.Assignment{
		Depot: &wire.Depot{
			Id:             l.depot.id,
			TimeZone:       config.GetTimeZone(),
			Labels:         config.GetLabels(),
			ReserveStandby: config.GetReserveStandby(),
			Voltage:        config.GetVoltage(),
			ResumeIdTag:    config.GetResumeIdTag(),
			Circuits:       config.GetCircuits(),
		},
		Records:                l.depot.encodeRecords(),
		IsDelegated:            l.depot.delegation != nil,
		EditRevision:           l.depot.editRevision,
		SumCeilings:            l.depot.sumCeilings,
		AreSumCeilingsOutdated: l.depot.areSumCeilingsOutdated,
		StepFreeSumCeilings:    l.depot.stepFreeSumCeilings,
	}
	if config != nil {
		assignment.Depot.OfflinePercent = config.OfflinePercent
	}
	for _, slot := range l.slots {
		if slot.isDraining {
			assignment.Draining = append(assignment.Draining, slot.encodeDraining())
		} else {
			assignment.Depot.Chargers = append(assignment.Depot.Chargers, slot.charger)
		}
	}
	return assignment
}

// configSummary is the part of a depot's config that rule writes read. It is never modified.
type configSummary struct {
	id, timeZone string
	labels       map[string]string
	circuitIDs   packed.Map
	voltage      int32
	// ratingAmps is that of the root circuit.
	ratingAmps int32
	hasSite    bool
}

// summarizeConfig returns nil for a nil config.
func summarizeConfig(config *wire.Depot) *configSummary {
	if config == nil {
		return nil
	}
	summary := &configSummary{id: config.Id, timeZone: config.TimeZone, labels: config.Labels, voltage: config.ResolveVoltage(), hasSite: config.HasSite}
	for _, circuit := range config.Circuits {
		if circuit.Parent == "" {
			summary.ratingAmps = circuit.RatingAmps
		}
		summary.circuitIDs.Put(circuit.Id, "")
	}
	return summary
}

// getLabels accepts nil.
func (c *configSummary) getLabels() map[string]string {
	if c == nil {
		return nil
	}
	return c.labels
}

func newSet[V comparable](values []V) map[V]bool {
	set := make(map[V]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}
