package state

import (
	"cmp"
	"maps"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// assumeLostDrains raises each draining record, foreign copies included, whose charger
// has an entry in nextConfigs. It adds the depots with such copies to layouts.
func (s *State) assumeLostDrains(layouts *fleet.LayoutSet, nextConfigs map[string]*wire.Charger) {
	for layout := range layouts.IterateLayouts {
		for index, slot := range layout.Slots {
			next := nextConfigs[slot.GetChargerID()]
			if next == nil || !slot.IsDraining {
				continue
			}
			layout.Depot.GetWritableRecords()[index].AssumeLostDrain(slot.Charger, next)
			layout.MarkRaised(slot.Charger.Id)
			for _, depotID := range slot.Displacement.GetDepotIds() {
				if other := s.fleet.Depots[depotID]; other != nil {
					layouts.IncludeDepot(other)
				}
			}
		}
		for index, addition := range layout.ForeignAdditions {
			if next := nextConfigs[addition.Slot.GetChargerID()]; next != nil {
				layout.ForeignAdditions[index].Record.AssumeLostDrain(addition.Slot.Charger, next)
			}
		}
	}
}

// assumeRepeatedEdits is assumeLostDrains for the chargers that plan edits before a restore is confirmed.
func (s *State) assumeRepeatedEdits(plan *fleet.TopologyPlan) {
	if s.recovery == nil {
		return
	}
	nextConfigs := map[string]*wire.Charger{}
	for _, edit := range plan.Edits {
		for _, charger := range edit.NewConfig.GetChargers() {
			if home := s.fleet.Chargers.GetCharger(charger.Id).CountingDepot; home != nil && !charger.EqualVT(edit.OldChargers[charger.Id]) {
				nextConfigs[charger.Id] = charger
				plan.Layouts.IncludeDepot(home)
			}
		}
	}
	s.assumeLostDrains(plan.Layouts, nextConfigs)
}

// assumeLostGeneration raises every record of a restored state.
func (s *State) assumeLostGeneration() {
	draining, nextConfigs := fleet.NewLayoutSet(), map[string]*wire.Charger{}
	for _, depot := range s.fleet.SortedDepots {
		records, layout := depot.GetWritableRecords(), depot.DecodeLayout()
		waiting := fleet.IndexChargers(layout.Config)
		for index, slot := range layout.Slots {
			records[index].AssumeLostGrants(slot.Charger)
			records[index].AssumeLostSteps()
			if layout.Slots[index].MayRepeatLostDrain = slot.IsDraining; !slot.IsDraining {
				delete(waiting, slot.Charger.Id)
			}
		}
		maps.Copy(nextConfigs, waiting)
		depot.AssumeLostReadings(layout.GetLastConfig(), s.revision)
		if len(records) > depot.ActiveCount {
			layout.SaveLayout()
			draining.AddLayout(layout)
		}
	}
	s.assumeLostDrains(draining, nextConfigs)
}

// withdrawOCPPSetups makes each OCPP charger count at its hardware maximum until a new setup, because
// the restore may have lost the evidence against its profiles.
func (s *State) withdrawOCPPSetups(nextEpoch uint64) {
	for _, depot := range s.fleet.SortedDepots {
		for index, slot := range depot.DecodeLayout().Slots {
			if slot.Charger.Ocpp == nil || !depot.Records[index].IsConfigured {
				continue
			}
			deviceState := facts.MustDecode(depot.GetBinding(index).OCPPDeviceState, &chargerpb.OcppDeviceState{})
			// A cap may rely on its profiles, and a failed write may have deleted either of them (O6).
			deviceState.MayHaveBeenSetUp, deviceState.Handover = true, cmp.Or(deviceState.Handover, &chargerpb.OcppHandover{})
			deviceState.Handover.IsGuardUnconfirmed, deviceState.Handover.MayLackLease = true, true
			deviceState.Handover.ProfileDoubtEpoch = nextEpoch
			stored := &depot.GetWritableRecords()[index]
			stored.IsConfigured, stored.LimitCeilingAmps = false, max(stored.LimitCeilingAmps, slot.Charger.HardwareMaxAmps)
			stored.FallbackCeilingAmps = stored.LimitCeilingAmps
			depot.WriteBinding(&wire.ChargerRecord{Index: uint32(index), OcppDeviceState: facts.AppendMessage(nil, deviceState)})
		}
	}
}

// forgetInterruptedTransactions keeps a gateway from resuming one for a later vehicle, whose arrival the restore may have lost.
func (s *State) forgetInterruptedTransactions() {
	for _, depot := range s.fleet.SortedDepots {
		for index := range depot.Records {
			deviceState := facts.MustDecode(depot.GetBinding(index).OCPPDeviceState, &chargerpb.OcppDeviceState{})
			if len(deviceState.Handover.GetInterrupted()) > 0 {
				deviceState.Handover.Interrupted = nil
				depot.GetWritableRecords()
				depot.WriteBinding(&wire.ChargerRecord{Index: uint32(index), OcppDeviceState: facts.AppendMessage(nil, deviceState)})
			}
		}
	}
}
