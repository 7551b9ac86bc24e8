package simulation

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

const (
	longEditedLease = 120 * time.Second
	raisedSettle    = 10 * time.Second
	// slowClockDriftPPM is that of a charger whose leases cannot be trusted.
	slowClockDriftPPM = -900_000
)

// editKind is a change of one charger, or of a circuit or depot above it. Most describe work that an
// electrician does after the drain. A correction describes what is true already, and the devices then behave so.
type editKind struct {
	name    string
	perform func(*world, *slot)
	// prepare, unless it is nil, gives an OCPP charger the initial values from which the edit matters.
	prepare func(*wire.OcppModel)
	// isFault is set for a change of the installation of which the store learns without an edit.
	isFault bool
	// startsDrain is set for the edits by which a schedule makes its charger drain.
	startsDrain                    bool
	needsOCPP                      bool
	needsMeters, needsMeasurements bool
}

func (k *editKind) appliesTo(isOCPP bool) bool {
	return isOCPP && !k.needsMeasurements || !isOCPP && !k.needsOCPP
}

var editKinds = []editKind{
	{name: "rephase", perform: (*world).rephaseCharger},
	{name: "correct phases", perform: (*world).correctPhases, prepare: useWatts},
	{name: "correct voltage", perform: (*world).correctVoltage, prepare: useWatts, needsOCPP: true},
	{name: "correct connectors", perform: (*world).correctConnectors, needsOCPP: true},
	{name: "distrust the clock", perform: (*world).distrustClock, prepare: trustLeases, needsOCPP: true},
	{name: "distrust the profiles", perform: (*world).distrustProfiles, needsOCPP: true},
	{name: "change the lease", perform: (*world).changeLease, prepare: trustLeases, needsOCPP: true},
	{name: "correct the settle time", perform: (*world).correctSettleTime, prepare: trustLeases},
	{name: "change the maximum", perform: (*world).changeMaximum},
	{name: "change the fallback", perform: (*world).changeFallback},
	{name: "rename the charger", perform: (*world).renameSlot},
	{name: "move", perform: (*world).moveCharger, startsDrain: true},
	{name: "move to another depot", perform: (*world).moveChargerToOtherDepot, startsDrain: true},
	{name: "correct the circuit", perform: (*world).correctCircuit},
	{name: "remove", perform: (*world).removeCharger, startsDrain: true},
	{name: "remove and isolate", perform: (*world).removeAndIsolateCharger},
	{name: "replace", perform: (*world).replaceSlotDevice},
	{name: "change a parent", perform: (*world).changeParent},
	{name: "rename a circuit", perform: (*world).renameCircuit, startsDrain: true},
	{name: "rename the depot", perform: (*world).renameDepot, startsDrain: true},
	{name: "remove the depot", perform: (*world).removeDepot},
	{name: "lower a rating", perform: (*world).lowerRating},
	{name: "rename beside a high reading", perform: (*world).renameBesideHighReading, needsMeters: true, isFault: true},
	{name: "overdraw", perform: (*world).startLastingOverdraw, needsMeasurements: true, isFault: true},
	{name: "lose profiles", perform: (*world).loseProfiles, prepare: trustLeases, needsOCPP: true, isFault: true},
}

func useWatts(model *wire.OcppModel) {
	model.Unit, model.EfficiencyPercent = string(topology.UnitWatts), 90
}

func trustLeases(model *wire.OcppModel) {
	model.Trust = string(topology.TrustLeased)
}

// prepareStation varies what the other schedules leave constant.
func (w *world) prepareStation(config *wire.Charger) {
	config.MaxAmps, config.PhaseMask = drawOne(w.scheduler, 8, ocppMaxAmps, ocppMaxAmps), drawOne[uint32](w.scheduler, allPhases, allPhases, 0b001)
	if prepare := w.editCase.kind.prepare; prepare != nil {
		prepare(config.Ocpp)
		if config.Ocpp.Unit == string(topology.UnitWatts) && config.MaxAmps < ocppMaxAmps {
			config.Ocpp.Output = wire.OcppModel_OUTPUT_AC
		}
	}
}

func (w *world) listStations(target *slot) []*station {
	return slices.DeleteFunc(slices.Clone(w.stations), func(s *station) bool { return s.slot != target })
}

// editConfig changes a charger's config, and adds a removed charger again. It reports whether the store saved that.
func (w *world) editConfig(target *slot, edit func(*wire.Charger)) bool {
	if slices.Contains(w.site.isDeleted[:], true) {
		return false
	}
	return w.editTopology(func(edited *wiring) { edit(edited.ensureCharger(target)) })
}

// losesHighReading reports whether the store warns that a reading would no longer count. The administrator does not confirm that.
func (s *store) losesHighReading(change *wire.TopologyChange) bool {
	unconfirmed := change.CloneVT()
	unconfirmed.AllowLoosening = false
	prepared, refusal := state.PrepareWrite(&wire.Write{TokenId: s.tokenID, DryRun: true, Change: &wire.Write_Topology{Topology: unconfirmed}})
	if refusal == nil {
		refusal = s.commit(&wire.Entry{Writes: []*wire.ClientWrite{prepared}}).Results[0].Refusal
	}
	return strings.Contains(refusal.GetMessage(), "its last reading is above max_base_load_amps")
}

func (w *wiring) ensureCharger(target *slot) *wire.Charger {
	_, config := findCharger(w.depots, target.id)
	if config == nil {
		config = target.lastConfig.CloneVT()
		depot := w.depots[target.placement.depotIndex]
		depot.Chargers = append(depot.Chargers, config)
	}
	return config
}

func (w *wiring) deleteCharger(id string) {
	for _, depot := range w.depots {
		depot.Chargers = slices.DeleteFunc(depot.Chargers, func(config *wire.Charger) bool { return config.Id == id })
	}
}

// drawOther returns one of the choices that differ from current.
func drawOther[T comparable](s *scheduler, current T, choices ...T) T {
	return drawOne(s, slices.DeleteFunc(slices.Clone(choices), func(choice T) bool { return choice == current })...)
}

func (w *world) drawOtherPhases(config *wire.Charger) {
	config.PhaseMask = drawOther(w.scheduler, config.PhaseMask, allPhases, 0b001, 0b010, 0b011)
}

func (w *world) drawOtherCircuit(config *wire.Charger) {
	config.Circuit = drawOther(w.scheduler, config.Circuit, circuitIDs[:]...)
}

func (w *world) rephaseCharger(target *slot) {
	w.editConfig(target, w.drawOtherPhases)
}

func (w *world) correctPhases(target *slot) {
	if !w.editConfig(target, w.drawOtherPhases) {
		return
	}
	described := w.site.findPlacement(target.id)
	w.correctPlacement(target, func(wires *placement) {
		// Of the wires in another depot, the edit tells only that they have more phases.
		if wires.depotIndex == described.depotIndex || bits.OnesCount32(wires.phaseMask) < bits.OnesCount32(described.phaseMask) {
			wires.phaseMask = described.phaseMask
		}
	})
}

func (w *world) moveCharger(target *slot) {
	w.editConfig(target, w.drawOtherCircuit)
}

func (w *world) correctCircuit(target *slot) {
	if w.editConfig(target, w.drawOtherCircuit) {
		w.correctPlacement(target, func(wires *placement) { *wires = w.site.findPlacement(target.id) })
	}
}

func (w *world) moveChargerToOtherDepot(target *slot) {
	w.editTopology(func(edited *wiring) {
		config := edited.ensureCharger(target)
		edited.deleteCharger(target.id)
		w.drawOtherCircuit(config)
		destination := edited.depots[(target.placement.depotIndex+1)%len(edited.depots)]
		destination.Chargers = append(destination.Chargers, config)
	})
}

func (w *world) correctVoltage(target *slot) {
	voltage := drawOne[int32](w.scheduler, 120, 120, 220, 277)
	if !w.site.isDeleted[target.placement.depotIndex] && w.editTopology(func(edited *wiring) { edited.depots[target.placement.depotIndex].Voltage = voltage }) {
		w.observeCorrection()
	}
}

// correctConnectors describes a second connector, to which the station gives the same limit.
func (w *world) correctConnectors(target *slot) {
	w.editWithConnectors(target, func(*wire.Charger) {})
}

// editWithConnectors saves edit and correctConnectors as one change.
func (w *world) editWithConnectors(target *slot, edit func(*wire.Charger)) {
	isSaved := w.editConfig(target, func(config *wire.Charger) {
		edit(config)
		config.Ocpp.Connectors, config.MinAmps, config.MaxAmps, config.FallbackAmps = 2, 2*topology.DefaultMinAmps, ocppMaxAmps, 0
	})
	w.correctStations(isSaved, target, func(s *station) { s.charger.Quirks = append(s.charger.Quirks, ocppcharger.ExtraConnector) })
}

func (w *world) distrustClock(target *slot) {
	isSaved := w.editConfig(target, func(config *wire.Charger) {
		if config.Ocpp.Trust == string(topology.TrustLeased) {
			config.Ocpp.Trust = string(topology.TrustAcknowledged)
		}
	})
	// A scheduled cap depends on the clock of such a charger.
	w.correctStations(isSaved && !w.oracle.hasSavedSchedule, target, func(s *station) {
		w.hasSlowClock = true
		s.charger.SetDrift(w.getTimeOfDay(), slowClockDriftPPM)
	})
}

func (w *world) distrustProfiles(target *slot) {
	isSaved := w.editConfig(target, func(config *wire.Charger) { config.Ocpp.Trust = string(topology.TrustUncontrolled) })
	w.correctStations(isSaved, target, func(s *station) {
		if s.key == target.boundKey { // Nothing could count a device that is refused.
			s.charger.Fault = ocppcharger.IgnoresProfiles
			s.liftLimit()
		}
	})
}

// changeLease gives the charger time to take a longer lease. It may then be cut off, and the lease shortened again.
func (w *world) changeLease(target *slot) {
	setLease := func(seconds int32) {
		w.editConfig(target, func(config *wire.Charger) { config.Ocpp.LeaseSeconds = seconds })
	}
	setLease(drawOther(w.scheduler, target.lastConfig.Ocpp.LeaseSeconds, topology.MinLeaseSeconds, int32(longEditedLease.Seconds())))
	if w.drawBool(0.5) {
		w.runUntil(w.now + w.drawDuration(time.Second, 20*time.Second))
		if w.cutOffSlot(target); w.drawBool(0.5) {
			setLease(topology.MinLeaseSeconds)
		}
	}
}

func (w *world) correctSettleTime(target *slot) {
	if w.editConfig(target, func(config *wire.Charger) { config.SettleSeconds = int32(raisedSettle.Seconds()) }) {
		target.settle, w.hasRaisedSettle = raisedSettle, true
		w.correctStations(true, target, func(s *station) { s.charger.Config.VehicleLag = raisedSettle * 98 / 100 })
	}
}

func (w *world) changeMaximum(target *slot) {
	w.editConfig(target, func(config *wire.Charger) {
		config.MaxAmps = drawOther(w.scheduler, config.MaxAmps, 6, 12, cmp.Or(config.HardwareMaxAmps, 32))
		config.FallbackAmps = min(config.FallbackAmps, config.MaxAmps)
	})
}

func (w *world) changeFallback(target *slot) {
	w.editConfig(target, func(config *wire.Charger) {
		config.FallbackAmps = drawOther(w.scheduler, config.FallbackAmps, 0, config.MinAmps)
	})
}

// addDeviceLike connects a new device of the protocol of config. It draws nothing before its first limit.
func (w *world) addDeviceLike(target *slot, config *wire.Charger) {
	if config.Ocpp == nil {
		w.addDevice(target)
		w.devices[len(w.devices)-1].setPlugged(true)
		return
	}
	w.addStation(target, config, true)
	added := w.stations[len(w.stations)-1]
	added.charger.Fault = ocppcharger.NoFault
	added.setDemand(ocppMaxAmps)
}

// renameSlot lists a new device under a new id, while the former keeps its current on the same wire.
func (w *world) renameSlot(target *slot) {
	if len(w.site.slots) == maxSlotCount {
		return
	}
	added := w.addSlot(0)
	added.settle, added.minPause = target.settle, target.minPause
	isSaved := w.editConfig(target, func(config *wire.Charger) {
		if config.Id = added.id; config.Ocpp != nil {
			trustLeases(config.Ocpp)
		}
	})
	if isSaved {
		w.addDeviceLike(added, added.lastConfig)
	}
}

func (w *world) replaceSlotDevice(target *slot) {
	w.addDeviceLike(target, target.lastConfig)
	w.logf(label("admin"), "retires the device of %s", target.id)
	w.store.commitWrite(&wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: target.id}})
}

func (w *world) removeCharger(target *slot) {
	w.editTopology(func(edited *wiring) { edited.deleteCharger(target.id) })
}

func (w *world) removeAndIsolateCharger(target *slot) {
	w.removeCharger(target)
	if w.runRandomInterval(); target.isDraining {
		w.isolateSlot(target)
	}
}

func (w *world) changeParent(target *slot) {
	if w.site.isDeleted[target.placement.depotIndex] { // No topology could describe it.
		return
	}
	isSaved := w.editTopology(func(edited *wiring) {
		circuit := edited.depots[target.placement.depotIndex].Circuits[2]
		circuit.Parent = drawOther(w.scheduler, circuit.Parent, circuitIDs[:2]...)
	})
	if isSaved && w.HasMeters { // The base load is on its new parent at once.
		w.observeCorrection()
	}
}

func (w *world) lowerRating(target *slot) {
	depotIndex := target.placement.depotIndex
	if w.site.isDeleted[depotIndex] { // No topology could describe it.
		return
	}
	index := drawOne(w.scheduler, w.site.listFuses(depotIndex, target.lastConfig.Circuit)...)
	w.editTopology(func(edited *wiring) { edited.depots[depotIndex].Circuits[index].RatingAmps -= 1 + w.random.Int32N(20) })
}

func (w *world) raiseBaseLoad(target *slot) {
	depotIndex := target.placement.depotIndex
	if w.site.isDeleted[depotIndex] { // No topology could describe it.
		return
	}
	index := drawOne(w.scheduler, w.site.listFuses(depotIndex, target.lastConfig.Circuit)...)
	w.oracle.withdrawAllReports() // The oracle counts the new maximum within the commit.
	if w.editTopology(func(edited *wiring) {
		edited.depots[depotIndex].Circuits[index].MaxBaseLoadAmps += 1 + w.random.Int32N(10)
	}) {
		w.observeCorrection()
	}
}

func (w *world) newID() string {
	return fmt.Sprintf("id%d", w.store.state.GetRevision())
}

func (w *world) renameCircuit(target *slot) {
	index := drawOne(w.scheduler, w.site.listFuses(target.placement.depotIndex, target.lastConfig.Circuit)...)
	w.editTopology(func(edited *wiring) { edited.ids[target.placement.depotIndex].circuits[index] = w.newID() })
}

func (w *world) renameDepot(target *slot) {
	w.editTopology(func(edited *wiring) { edited.ids[target.placement.depotIndex].depot = w.newID() })
}

func (w *world) removeDepot(target *slot) {
	w.editTopology(func(edited *wiring) { edited.isDeleted[target.placement.depotIndex] = true })
}

// renameBesideHighReading stops a meter after a reading above its maximum, and may rename its circuit or depot.
func (w *world) renameBesideHighReading(target *slot) {
	m := drawOne(w.scheduler, w.meters...)
	amps := w.site.depots[m.depotIndex].Circuits[m.circuitIndex].MaxBaseLoadAmps + 1 + w.random.Int32N(12)
	m.amps, m.stoppedUntil = phaseAmps{amps, amps, amps}, 0
	w.sendReading(m)
	m.stoppedUntil = w.now + time.Hour
	w.oracle.withdrawAllReports() // Later reports must count the reading.
	w.runRandomInterval()
	switch w.random.IntN(3) {
	case 0:
		w.renameCircuit(target)
	case 1:
		w.recordStep("rename the depot")
		w.renameDepot(target)
	}
}

func (w *world) startLastingOverdraw(target *slot) {
	d := w.devices[slices.IndexFunc(w.devices, func(d *device) bool { return d.slot == target })]
	d.startOverdraw(w.now + time.Hour)
	w.startFault(d)
}

// loseProfiles reboots a station that keeps no profiles from now on. Once the store knows that, it may be cut off and do it again.
func (w *world) loseProfiles(target *slot) {
	s := w.listStations(target)[0]
	s.charger.Quirks = append(s.charger.Quirks, ocppcharger.VolatileProfiles)
	w.startFault(s.device)
	s.reboot(max(s.reconnectAt-w.now, 0))
	if w.runRandomInterval(); s.fault.isStored {
		s.charger.Fault = ocppcharger.IgnoresProfiles
		s.liftLimit()
		s.step()
	}
}
