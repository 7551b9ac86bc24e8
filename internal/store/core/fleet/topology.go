package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// CheckTopologyPrecondition gives a depot the version of the whole topology, as its ETag does.
func (f *Fleet) CheckTopologyPrecondition(change *wire.TopologyChange) *wire.Refusal {
	if id := change.PreconditionDepotId; id != "" {
		return change.Precondition.Check("depot "+id, f.GetSummary(id) != nil, f.TopologyRevision)
	}
	return change.Precondition.Check("the topology", true, f.TopologyRevision)
}

// CheckTopologySize refuses a size above topology.MaxWriteSize.
func CheckTopologySize(size int) error {
	if size > topology.MaxWriteSize {
		return invalid.Errorf("chargers", size, "the depots that one write adds, changes or removes may have %d chargers and circuits, "+
			"where a depot itself counts as %d; apply the change in parts", topology.MaxWriteSize, topology.GetDepotSize(0, 0))
	}
	return nil
}

// DepotEdit is a change of one depot's config. A nil config is an absent depot.
type DepotEdit struct {
	ID                   string
	OldConfig, NewConfig *wire.Depot
	// These index the chargers of the configs by id.
	OldChargers, NewChargers map[string]*wire.Charger
	// movedChargerIDs are in both configs, under different circuits.
	movedChargerIDs map[string]bool
	// OldPaths is the CircuitPaths of OldConfig.
	OldPaths map[string][]string
	// Layout has NewConfig, and the slots from before the edit.
	Layout *Layout
	// newView is set by GetNewView.
	newView *ConfigView
}

// TopologyPlan is a topology change, worked out on copies so that it can still be refused.
type TopologyPlan struct {
	Edits []*DepotEdit
	// Arrivals has, by charger id, the edit that adds the charger to its depot.
	Arrivals map[string]*DepotEdit
	// Layouts has those of edits first.
	Layouts *LayoutSet
	// HighReadings is empty before Version4.
	HighReadings []*HighReading
}

// ConfigureDepot makes a depot the configured one of the chargers in config, and
// adds it if it is new. It is that of previous already. The caller saves its layout.
func (f *Fleet) ConfigureDepot(depot *Depot, config *wire.Depot, previous map[string]*wire.Charger) {
	if f.Depots[depot.ID] == nil {
		f.Depots[depot.ID] = depot
		f.Chargers.addDepot(depot)
	}
	for _, charger := range config.GetChargers() {
		if previous[charger.Id] == nil {
			f.Chargers.AddConfigured(charger.Id, depot)
		}
	}
}

// GetSummary returns nil for a depot that does not exist or was removed.
func (f *Fleet) GetSummary(depotID string) *ConfigSummary {
	if depot := f.Depots[depotID]; depot != nil {
		return depot.Summary
	}
	return nil
}

// GetLastSummary returns nil for a depot that does not exist or has drained.
func (f *Fleet) GetLastSummary(depotID string) *ConfigSummary {
	if depot := f.Depots[depotID]; depot != nil {
		return depot.LastSummary
	}
	return nil
}

// AddEdit plans the change of layout to config, which is nil for a removal.
func (p *TopologyPlan) AddEdit(layout *Layout, config *wire.Depot) {
	edit := &DepotEdit{
		ID: layout.Depot.ID, Layout: layout,
		OldConfig: layout.Config, OldChargers: IndexChargers(layout.Config), OldPaths: layout.CircuitPaths,
		NewConfig: config, NewChargers: IndexChargers(config),
	}
	layout.SetConfig(config)
	p.Edits = append(p.Edits, edit)
	p.Layouts.AddLayout(layout)
	edit.movedChargerIDs = map[string]bool{}
	for _, charger := range config.GetChargers() {
		before := edit.OldChargers[charger.Id]
		if before == nil {
			p.Arrivals[charger.Id] = edit
		} else if !slices.Equal(edit.OldPaths[before.Circuit], layout.CircuitPaths[charger.Circuit]) {
			edit.movedChargerIDs[charger.Id] = true
		}
	}
}

// FindDestination returns the edit whose new config lists a charger of source, or nil.
func (p *TopologyPlan) FindDestination(source *DepotEdit, chargerID string) *DepotEdit {
	if source.NewChargers[chargerID] != nil {
		return source
	}
	return p.Arrivals[chargerID]
}

// KeepsPath reports whether both configs list the charger, under the same circuits.
func (e *DepotEdit) KeepsPath(chargerID string) bool {
	return !e.movedChargerIDs[chargerID] && e.OldChargers[chargerID] != nil && e.NewChargers[chargerID] != nil
}

// CheckFleet checks the fleet's size, and the charger ids of the edited depots
// against those of the others.
func (f *Fleet) CheckFleet(edits []*DepotEdit) *wire.Refusal {
	depotCount, chargerCount := len(f.Depots), f.Chargers.ConfiguredCount
	isEdited := make(map[string]bool, len(edits))
	for _, edit := range edits {
		isEdited[edit.ID] = true
		chargerCount += len(edit.NewConfig.GetChargers()) - len(edit.OldConfig.GetChargers())
		if f.Depots[edit.ID] == nil {
			depotCount++
		}
	}
	if depotCount > topology.MaxDepotCount || chargerCount > topology.MaxChargerCount {
		return refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "depots", "",
			"the fleet would have %d depots and %d chargers; the limits are %d and %d",
			depotCount, chargerCount, topology.MaxDepotCount, topology.MaxChargerCount)
	}
	for _, edit := range edits {
		for _, charger := range edit.NewConfig.GetChargers() {
			if edit.OldChargers[charger.Id] != nil {
				continue
			}
			if other := f.Chargers.GetCharger(charger.Id).ConfiguredDepot; other != nil && !isEdited[other.ID] {
				return refusals.Newf(wire.Refusal_CODE_INVALID, "chargers.id", charger.Id,
					"duplicate charger id in depot %s; it is already in depot %s", edit.ID, other.ID)
			}
		}
	}
	return nil
}

// MeasureTopologyChange counts each depot at the greater of its stored and its new
// size, without decoding it.
func (f *Fleet) MeasureTopologyChange(change *wire.TopologyChange) (size int) {
	getStoredSize := func(id string) int {
		if summary := f.GetSummary(id); summary != nil {
			return topology.GetDepotSize(f.Depots[id].ActiveCount, summary.circuitIDs.GetLength())
		}
		return 0
	}
	for _, config := range change.PutDepots {
		size += max(getStoredSize(config.Id), topology.GetDepotSize(len(config.Chargers), len(config.Circuits)))
	}
	for _, id := range change.DeletedDepotIds {
		size += getStoredSize(id)
	}
	return size
}
