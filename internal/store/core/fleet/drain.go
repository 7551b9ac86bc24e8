package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// LayoutSet holds decoded layouts in the order of their first use, so that one
// change decodes each depot once.
type LayoutSet struct {
	List    []*Layout
	ByDepot map[*Depot]*Layout
}

// NewLayoutSet returns a set of the given layouts.
func NewLayoutSet(layouts ...*Layout) *LayoutSet {
	set := &LayoutSet{ByDepot: map[*Depot]*Layout{}}
	for _, layout := range layouts {
		set.AddLayout(layout)
	}
	return set
}

// AddLayout needs a layout whose depot the set lacks.
func (l *LayoutSet) AddLayout(layout *Layout) {
	l.List, l.ByDepot[layout.Depot] = append(l.List, layout), layout
}

// IncludeDepot adds the depot's layout unless the set has it.
func (l *LayoutSet) IncludeDepot(depot *Depot) {
	if l.ByDepot[depot] == nil {
		l.AddLayout(depot.DecodeLayout())
	}
}

// IterateLayouts also yields the layouts that are added meanwhile.
func (l *LayoutSet) IterateLayouts(yield func(*Layout) bool) {
	for index := 0; index < len(l.List) && yield(l.List[index]); {
		index++
	}
}

// DepotRebuild is a depot between the two passes of rebuildDepots.
type DepotRebuild struct {
	Layout *Layout
	// Staying holds the records of the chargers that keep their slot, by id.
	Staying         map[string]MovableRecord
	DrainingSlots   []Slot
	DrainingRecords []BoundRecord
}

// MovableRecord is the record of a charger that has left its slot.
type MovableRecord struct {
	BoundRecord
	PreviousConfig *wire.Charger
	// MayRepeatLostDrain is that of the slot, unless the device that takes the next one has drained itself.
	MayRepeatLostDrain bool
}

// IsConfiguredAt reports whether config, which may be nil, describes the slot's wire and device.
func (l *Layout) IsConfiguredAt(config *wire.Charger, slot *Slot) bool {
	if config == nil || slot.Displacement != nil {
		return false
	}
	return config.PhaseMask == slot.Charger.PhaseMask && config.Protocol == slot.Charger.Protocol &&
		slices.Equal(l.CircuitPaths[config.Circuit], slot.CircuitPath)
}

// IndexChargers maps ids to the chargers of config, which may be nil.
func IndexChargers(config *wire.Depot) map[string]*wire.Charger {
	chargers := make(map[string]*wire.Charger, len(config.GetChargers()))
	for _, charger := range config.GetChargers() {
		chargers[charger.Id] = charger
	}
	return chargers
}

// CanReleaseSlot reports whether a charger may stop counting in a slot that no longer describes it. The ceilings
// of an uncontrolled one never reach 0 A, so it takes them to its new slot once it has stopped.
func (f *Fleet) CanReleaseSlot(slot *Slot, r *Record) bool {
	if f.WaitsForHomeSlot(slot.IsForeign) {
		return false
	}
	if slot.IsRetiring { // Its owner keeps the ceilings for a replacement that a restore may have lost.
		followsLimits := !r.IsOverdrawing && (slot.Charger.Ocpp == nil || r.IsConfigured)
		return r.IsDrained() || r.IsStopped && slot.MayRepeatLostDrain && followsLimits
	}
	return r.IsDrained() || r.IsStopped && f.Chargers.GetCharger(slot.Charger.Id).ConfiguredDepot != nil
}

// FillSlots gives a slot to each configured charger that is not draining anywhere.
func (f *Fleet) FillSlots(rebuild DepotRebuild, movable map[string]MovableRecord) {
	target := rebuild.Layout
	target.Slots = target.Slots[:0]
	var records []BoundRecord
	for _, charger := range target.Config.GetChargers() {
		moved, isKnown := rebuild.Staying[charger.Id]
		if !isKnown {
			if f.Chargers.GetCharger(charger.Id).CountingDepot != nil {
				continue
			}
			moved, isKnown = movable[charger.Id]
			f.Chargers.AddCounting(charger.Id, target.Depot)
			f.Host.QueueChargerMove(charger.Id)
		}
		if !isKnown {
			f.restoreTimers(charger.Id, &moved.Record)
			moved.Binding = f.takeRetiredDevices(charger.Id)
		} else {
			moved.Record.followOCPPModel(charger, moved.PreviousConfig)
		}
		if moved.Binding.IsPlanned(charger) && !moved.PreviousConfig.GetIsPlanned() {
			moved.Record.AttestIsolation()
		}
		// The edit may repeat a lost one, after which the charger has connected.
		if f.mayHoldLostGrants(charger, &moved) {
			moved.Record.AssumeLostGrants(charger)
		}
		// A total or an outage must count the charger before its owner has heard of the edit.
		if d := target.Depot; (d.HasBudget || d.Delegation != nil) && !moved.Binding.IsPlanned(charger) && !f.IsReplaying(migrate.EditsOmitHardwareMaximums) {
			moved.Record.countUntilSetup(charger)
		}
		moved.Record.IsStopped = false
		target.addActiveSlot(charger)
		records = append(records, moved.BoundRecord)
	}
	for _, addition := range target.ForeignAdditions {
		rebuild.DrainingSlots = append(rebuild.DrainingSlots, addition.Slot)
		rebuild.DrainingRecords = append(rebuild.DrainingRecords, BoundRecord{addition.Record, addition.Binding})
	}
	for index, slot := range rebuild.DrainingSlots {
		// A foreign slot ends when its charger has drained at home.
		if _, hasDrained := movable[slot.GetChargerID()]; !hasDrained {
			target.Slots, records = append(target.Slots, slot), append(records, rebuild.DrainingRecords[index])
		} else {
			f.Host.LowerDuplicateAmps(target.Depot, rebuild.DrainingRecords[index].Record.GetPinnedAmps(), f.Host.GetRevision())
		}
	}
	addedAmps, hasChanged := target.moveSumCeilings(records, f.Host.GetUnixMicros())
	previousBaseLoadAmps, previousCircuits := target.Depot.Loads.BaseLoadAmps, target.Depot.Loads.circuits
	if d := target.Depot; d.Delegation != nil && d.Summary != nil && d.Summary.TimeZone != target.Config.GetTimeZone() {
		f.Host.RenewSiteBudgets(d)
	}
	if !f.IsReplaying(migrate.ReachableOfflineSites) {
		target.Depot.SetEarlierSiteBounds(target.Depot.GetSiteBounds())
	}
	target.SaveLayout()
	target.Depot.SetRecords(records)
	hasChanged = hasChanged || !f.IsReplaying(migrate.MeteredEditsKeepReports) && target.Depot.mayRaiseMeteredLoad(previousCircuits)
	if addedAmps += max(target.Depot.Loads.BaseLoadAmps-previousBaseLoadAmps, 0); (hasChanged || addedAmps > 0) && !f.IsReplaying(migrate.FirstDivision) {
		f.Host.ForgetEditedReports(target.Depot, addedAmps)
	}
}

// FindCharger returns the layout in which a charger counts and its slot's index.
func (f *Fleet) FindCharger(chargerID string) (*Layout, int, *wire.Refusal) {
	depot := f.Chargers.GetCharger(chargerID).CountingDepot
	if depot == nil {
		return nil, 0, RefuseUnknownCharger(chargerID)
	}
	layout := depot.DecodeLayout()
	return layout, layout.FindSlot(chargerID), nil
}

// RefuseUnknownCharger returns a refusal with CODE_NOT_FOUND.
func RefuseUnknownCharger(chargerID string) *wire.Refusal {
	return refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "charger_id", chargerID, "no such charger")
}
