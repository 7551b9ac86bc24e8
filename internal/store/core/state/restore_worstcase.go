package state

import (
	"cmp"
	"maps"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// After a restore, each charger counts at the most that it may have been granted, until it has answered.

// assumeLostGrants raises the ceilings of a charger that may hold grants of which
// the state knows nothing.
func (r *record) assumeLostGrants(config *wire.Charger) {
	r.limitCeilingAmps = max(r.limitCeilingAmps, config.MaxAmps)
	r.fallbackCeilingAmps = max(r.fallbackCeilingAmps, config.GetHighestFallbackAmps())
	// No lease of such a charger is trusted to end, so its limit is also its fallback.
	if config.Ocpp != nil && topology.Trust(config.Ocpp.Trust) != topology.TrustLeased {
		r.fallbackCeilingAmps = r.limitCeilingAmps
	}
	r.holdMillis, r.steps, r.isEstimate, r.isStopped = 0, "", true, false
}

// assumeLostDrain raises the record of a draining charger, which may have taken its
// next slot in the lost generation. Its owner knows only slotConfig.
func (r *record) assumeLostDrain(slotConfig, nextConfig *wire.Charger) {
	r.assumeLostGrants(nextConfig)
	if nextConfig.Ocpp != nil && (slotConfig.Ocpp == nil || slotConfig.HasShorterLeaseThan(nextConfig)) {
		r.fallbackCeilingAmps = r.limitCeilingAmps
	}
}

// mayHoldLostGrants reports whether a charger that takes or keeps a slot may hold lost grants of
// config, because the change may repeat a lost one. moved is the zero value for an added charger.
func (s *State) mayHoldLostGrants(config *wire.Charger, moved *movableRecord) bool {
	previous := moved.previousConfig
	switch {
	case moved.mayRepeatLostDrain:
		return true
	case s.recovery == nil:
		return false
	case config.MaxAmps > previous.GetMaxAmps() || config.GetHighestFallbackAmps() > previous.GetHighestFallbackAmps():
		return true
	}
	// The ceilings of a silent charger have fallen by the lease, trust and settle time of previous.
	isSilent := !moved.record.isResponsive || moved.record.isEstimate
	return isSilent && !config.EqualVT(previous) && !s.isReplaying(migrate.RestoreIgnoresLostEdits)
}

// assumeLostDrains raises each draining record, foreign copies included, whose charger
// has an entry in nextConfigs. It adds the depots with such copies to layouts.
func (s *State) assumeLostDrains(layouts *layoutSet, nextConfigs map[string]*wire.Charger) {
	for layout := range layouts.iterateLayouts {
		for index, slot := range layout.slots {
			next := nextConfigs[slot.getChargerID()]
			if next == nil || !slot.isDraining {
				continue
			}
			layout.depot.getWritableRecords()[index].assumeLostDrain(slot.charger, next)
			layout.markRaised(slot.charger.Id)
			for _, depotID := range slot.displacement.GetDepotIds() {
				if other := s.depots[depotID]; other != nil {
					layouts.includeDepot(other)
				}
			}
		}
		for index, addition := range layout.foreignAdditions {
			if next := nextConfigs[addition.slot.getChargerID()]; next != nil {
				layout.foreignAdditions[index].record.assumeLostDrain(addition.slot.charger, next)
			}
		}
	}
}

// assumeRepeatedEdits is assumeLostDrains for the chargers that plan edits before a restore is confirmed.
func (s *State) assumeRepeatedEdits(plan *topologyPlan) {
	if s.recovery == nil {
		return
	}
	nextConfigs := map[string]*wire.Charger{}
	for _, edit := range plan.edits {
		for _, charger := range edit.newConfig.GetChargers() {
			if home := s.chargers.getCharger(charger.Id).countingDepot; home != nil && !charger.EqualVT(edit.oldChargers[charger.Id]) {
				nextConfigs[charger.Id] = charger
				plan.layouts.includeDepot(home)
			}
		}
	}
	s.assumeLostDrains(plan.layouts, nextConfigs)
}

// assumeLostGeneration raises every record of a restored state.
func (s *State) assumeLostGeneration() {
	draining, nextConfigs := newLayoutSet(), map[string]*wire.Charger{}
	for _, depot := range s.sortedDepots {
		records, layout := depot.getWritableRecords(), depot.decodeLayout()
		waiting := indexChargers(layout.config)
		for index, slot := range layout.slots {
			records[index].assumeLostGrants(slot.charger)
			if layout.slots[index].mayRepeatLostDrain = slot.isDraining; !slot.isDraining {
				delete(waiting, slot.charger.Id)
			}
		}
		maps.Copy(nextConfigs, waiting)
		depot.assumeLostReadings(layout.getLastConfig(), s.revision)
		if len(records) > depot.activeCount {
			layout.saveLayout()
			draining.addLayout(layout)
		}
	}
	s.assumeLostDrains(draining, nextConfigs)
}

// withdrawOCPPSetups makes each OCPP charger count at its hardware maximum until a new setup, because
// the restore may have lost the evidence against its profiles.
func (s *State) withdrawOCPPSetups() {
	for _, depot := range s.sortedDepots {
		for index, slot := range depot.decodeLayout().slots {
			if slot.charger.Ocpp == nil || !depot.records[index].isConfigured {
				continue
			}
			deviceState := decodeMessage(depot.getBinding(index).ocppDeviceState, &chargerpb.OcppDeviceState{})
			// A cap may rely on its profiles, and a failed write may have deleted either of them (O6).
			deviceState.MayHaveBeenSetUp, deviceState.Handover = true, cmp.Or(deviceState.Handover, &chargerpb.OcppHandover{})
			deviceState.Handover.IsGuardUnconfirmed, deviceState.Handover.MayLackLease = true, true
			stored := &depot.getWritableRecords()[index]
			stored.isConfigured, stored.limitCeilingAmps = false, max(stored.limitCeilingAmps, slot.charger.HardwareMaxAmps)
			stored.fallbackCeilingAmps = stored.limitCeilingAmps
			depot.writeBinding(&wire.ChargerRecord{Index: uint32(index), OcppDeviceState: appendMessage(nil, deviceState)})
		}
	}
}
