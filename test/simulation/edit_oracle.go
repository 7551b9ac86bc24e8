package simulation

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// This file judges an edit schedule. Devices count by their true wires and by what their profiles really allow.
// P1 assumes that the topology matches the installation, so a correction or a fault of a device ends all
// earlier reports. Every report by an owner that can know of it must be true.

// deviceFault is a device's lasting failure to follow its limits.
type deviceFault struct {
	// drawAmps is what a native charger draws.
	drawAmps int32
	// isStored is set once the store has known of it. A restore that loses it clears it, and holds the depot until the device has answered.
	isStored bool
	// mayBeUnseen is set if a drain can have ended without any Status that shows the fault.
	mayBeUnseen bool
}

func (w *world) startFault(d *device) {
	if d.fault = (&deviceFault{mayBeUnseen: d.observation.exposureAmps == 0}); d.logic != nil {
		d.fault.drawAmps = d.slot.maxAmps
	}
}

func (w *world) observeCorrection() {
	w.hasCorrection = true
	w.oracle.withdrawAllReports()
}

func (w *world) correctPlacement(target *slot, correct func(*placement)) {
	correct(&target.placement)
	for _, d := range w.listAllDevices() {
		if d.slot == target {
			correct(&d.observation.placement)
		}
	}
	w.observeCorrection()
}

// correctStations makes the stations of an id behave as an edit describes them, if that was saved.
func (w *world) correctStations(isSaved bool, target *slot, correct func(*station)) {
	if !isSaved {
		return
	}
	w.observeCorrection()
	for _, s := range w.listStations(target) {
		correct(s)
		s.step()
	}
}

// followSupply converts the station's limits in watts by the phases and the voltage to which it is really wired.
func (s *station) followSupply() {
	wires := cmp.Or(s.observation.placement, s.slot.placement)
	model, voltage := s.getConfig().Ocpp.Decode(), s.site.depots[wires.depotIndex].ResolveVoltage()
	phaseCount := cmp.Or(bits.OnesCount32(wires.phaseMask), topology.PhaseCount)
	if model.Output == topology.OutputAC { // Its vehicle draws all watts from one phase, which may be any.
		phaseCount = 1
	}
	wattsPerAmp := float64(model.GetMilliwattsPerAmp(phaseCount, voltage)) / 1000
	if s.charger.Config.WattsPerAmp != wattsPerAmp {
		s.charger.Config.WattsPerAmp = wattsPerAmp
		s.step()
	}
}

// withdrawAllReports also ignores later reports by owners without a confirmation since now.
func (o *oracle) withdrawAllReports() {
	o.reportsOutdatedAt = o.now
	for p := range o.listPromises {
		p.withdraw()
	}
}

// observeRepeatedEdits runs when the topology describes the installation again.
func (o *oracle) observeRepeatedEdits() {
	o.reportsOutdatedAt = o.now
	if o.hasRaisedSettle {
		o.misdescribedUntil = o.now + raisedSettle + time.Second
	}
}

// followUnsettledDrains moves the chargers whose repeated drain has ended before the settle time was corrected
// again. Their vehicles may never have reached 0 A, which is when all others move.
func (w *world) followUnsettledDrains() {
	for _, d := range w.listAllDevices() {
		if d.slot.settle == raisedSettle && w.hasRaisedSettle && d.isActive() && d.observation.placement != d.slot.placement {
			d.observation.placement = d.slot.placement
			w.observeCorrection()
		}
	}
}

// followDrainAfterRestore moves the slot of a device whose drain has ended, although the admin has yet to repeat other lost edits.
func (w *world) followDrainAfterRestore(d *device) {
	if w.hasLostEdits && d.isActive() {
		described := cmp.Or(w.repeatedWiring, &w.savedEdits[w.backup.editCount-1].wiring)
		d.slot.placement = cmp.Or(described.findPlacement(d.slot.id), d.slot.placement)
	}
}

// isMisdescribed reports whether the store lacks a fact on which P1 depends, so that no new report counts.
func (o *oracle) isMisdescribed() bool {
	return o.hasLostEdits || o.now < o.misdescribedUntil
}

// checkTrueLoad is checkSafety for an edit schedule.
func (o *oracle) checkTrueLoad() {
	o.followSchedules()
	for _, d := range o.devices {
		o.updateExposure(d)
		o.recordState(d, d.commandAmps, d.getFallbackAmps(), true)
	}
	for _, s := range o.stations {
		if s.isUncontrolled() && o.hasLostEdits && o.repeatedWiring != nil && s.isActive() {
			// It can end a repeated drain that it had not ended before the restore, and still draws afterwards.
			s.slot.placement = cmp.Or(o.repeatedWiring.findPlacement(s.slot.id), s.slot.placement)
		}
		if s.isUncontrolled() && s.observation.placement != s.slot.placement {
			// Nothing limits it on its new wires, just as if it had been added.
			s.observation.placement = s.slot.placement
			o.observeCorrection()
		}
		s.followSupply()
		o.checkStation(s)
		o.recordStationState(s)
	}
	var sums circuitAmps
	for _, d := range o.listAllDevices() {
		if d.fault != nil && !d.fault.isStored {
			if d.fault.mayBeUnseen = d.fault.mayBeUnseen || !d.isReachable(); d.fault.mayBeUnseen {
				o.followDrainAfterRestore(d)
				d.observation.placement = d.slot.placement
			}
			// A draw above max_amps is noticed later than the overdraw, because one sample may be wrong. It then
			// raises both ceilings. The limit ceiling alone proves nothing, since a restore sets it to the backup's max_amps.
			d.fault.isStored = d.slot.record.GetIsOverdrawing() && d.fault.drawAmps <= max(d.slot.maxAmps, d.slot.record.GetFallbackCeilingAmps())
			o.withdrawAllReports()
		}
		sums.add(d.observation.placement, d.observation.exposureAmps)
	}
	if o.isMisdescribed() {
		o.reportsOutdatedAt = o.now
	}
	o.checkPromises(&sums)
}
