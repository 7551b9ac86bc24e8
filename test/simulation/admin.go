package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxDeviceCount includes the spare and retired devices, which stay connected.
const maxDeviceCount = maxSlotCount + 3

// backup is a snapshot with the rules and the readings that it holds.
type backup struct {
	snapshot *wire.Snapshot
	rules    []*wire.Rule
	// readings is indexed like world.meters.
	readings []phaseAmps
	// placements has the wires of each device at the time of the backup.
	placements map[*device]placement
	// editCount is the number of the world's savedEdits that it has.
	editCount int
	// commitCount is that of the store.
	commitCount int
}

// changeRule puts or deletes a rule. Each id has a fixed scope and effect, so a
// put replaces the value of an earlier one.
func (w *world) changeRule() {
	rule := w.drawRule()
	if len(w.site.rules) > 0 && w.drawBool(0.3) {
		rule = &wire.Rule{Id: drawOne(w.scheduler, w.site.rules...).Id}
	}
	w.saveRule(rule)
}

// saveRule deletes a rule without a scope.
func (w *world) saveRule(rule *wire.Rule) {
	operation := &wire.RuleOperation{Id: rule.Id}
	if rule.Scope != nil {
		operation.Rule = rule.CloneVT()
	}
	w.logf(label("admin"), "sets rule %s to %v", rule.Id, operation.Rule)
	rule.Version = w.store.commitWrite(&wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{operation}}}})
	if rule.Version == 0 {
		return
	}
	w.site.rules = slices.DeleteFunc(slices.Clone(w.site.rules), func(other *wire.Rule) bool { return other.Id == rule.Id })
	if rule.Scope != nil {
		w.site.rules = append(w.site.rules, rule)
	}
	w.oracle.hasSavedSchedule = w.oracle.hasSavedSchedule || hasSchedule(rule)
	w.oracle.updateCaps(rule.Version)
	w.scheduleNextBoundary()
	// A story may replace the rule before the next event, but owners still receive both versions.
	w.oracle.checkSafety()
}

func (w *world) drawRule() *wire.Rule {
	depotIndex, circuitIndex := w.random.IntN(len(w.site.depots)), w.random.IntN(circuitCount)
	ids := w.site.ids[depotIndex]
	depotID, chargerID := ids.depot, drawOne(w.scheduler, w.site.slots...).id
	circuitID, amps := ids.circuits[circuitIndex], w.random.Int32N(40)
	switch w.random.IntN(7) {
	case 6:
		amps += w.drawBaseLoadAllowance(depotIndex, 0)
		return &wire.Rule{Id: "cap.fleet", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps}
	case 0:
		amps += w.drawBaseLoadAllowance(depotIndex, 0)
		return &wire.Rule{Id: "cap." + depotID, Tier: "utility", Scope: &wire.Scope{Depot: depotID}, MaxAmps: &amps}
	case 1:
		amps += w.drawBaseLoadAllowance(depotIndex, circuitIndex)
		return &wire.Rule{Id: "cap." + depotID + "." + circuitID, Tier: "safety", Scope: &wire.Scope{Depot: depotID, Circuit: circuitID}, MaxAmps: &amps}
	case 2:
		return &wire.Rule{Id: "cap." + chargerID, Tier: "operator", Scope: &wire.Scope{Charger: chargerID}, MaxAmps: &amps}
	case 3:
		return &wire.Rule{Id: "floor." + chargerID, Tier: "operator", Scope: &wire.Scope{Charger: chargerID}, FloorAmps: &amps}
	default:
		return &wire.Rule{Id: "priority." + chargerID, Tier: "operator", Scope: &wire.Scope{Charger: chargerID}, Priority: new(w.random.Int32N(3))}
	}
}

// editTopology saves the result of edit, unless the store refuses it or the
// administrator could not express it. It reports whether it saved it.
func (w *world) editTopology(edit func(*wiring)) bool {
	edited := w.site.wiring
	edited.depots = make([]*wire.Depot, len(w.site.depots))
	for index, depot := range w.site.depots {
		edited.depots[index] = depot.CloneVT()
	}
	edit(&edited)
	if !edited.isExpressible(&w.site.wiring) || slices.ContainsFunc(w.site.slots, edited.reusesIDPath) {
		return false
	}
	if !w.HasEdits {
		w.backup = nil
	}
	return w.putTopology(edited)
}

// changeLabel is an edit that changes nothing about any charger.
func (w *world) changeLabel() {
	w.editTopology(func(edited *wiring) {
		for _, depot := range edited.depots {
			labels := map[string]string{}
			maps.Copy(labels, depot.Labels)
			labels["revision"] = fmt.Sprint(w.store.state.GetRevision())
			depot.Labels = labels
		}
	})
}

// changeIDs changes how the topology describes the wires, and in one edit in three
// the position of a charger too.
func (w *world) changeIDs() {
	w.editTopology(func(edited *wiring) {
		ids := &edited.ids[w.random.IntN(len(edited.depots))]
		first, second := w.random.IntN(circuitCount), w.random.IntN(circuitCount)
		newID := fmt.Sprintf("id%d", w.store.state.GetRevision())
		switch w.random.IntN(7) {
		case 0, 1:
			ids.circuits[first] = newID
		case 2:
			ids.circuits[first], ids.circuits[second] = ids.circuits[second], ids.circuits[first]
		case 3, 4:
			ids.isOmitted[first] = !ids.isOmitted[first]
		case 5:
			ids.depot = newID
		default:
			edited.ids[0].depot, edited.ids[1].depot = edited.ids[1].depot, edited.ids[0].depot
		}
		if w.drawBool(0.33) {
			w.editCharger(edited)
		}
	})
}

// renameCharger replaces a charger's id. The former device keeps its current on the same wire.
func (w *world) renameCharger() {
	if len(w.site.slots) == maxSlotCount {
		return
	}
	oldID := drawOne(w.scheduler, w.site.slots...).id
	w.editTopology(func(edited *wiring) {
		if _, config := findCharger(edited.depots, oldID); config != nil {
			added := w.addNativeSlot()
			config.Id, config.SettleSeconds, config.MinPauseSeconds = added.id, int32(added.settle/time.Second), int32(added.minPause/time.Second)
		}
	})
}

// changeCharger adds, removes, moves, rephases or reconfigures a charger.
func (w *world) changeCharger() {
	if len(w.site.slots) < maxSlotCount && w.drawBool(0.1) {
		w.addNativeSlot()
	}
	w.editTopology(w.editCharger)
}

func (w *world) editCharger(edited *wiring) {
	depots, drawn := edited.depots, w.drawCharger(drawOne(w.scheduler, w.site.slots...).id)
	depot, config := findCharger(depots, drawn.Id)
	change := w.random.IntN(6)
	if config != nil && change < 2 {
		depot.Chargers = slices.DeleteFunc(depot.Chargers, func(other *wire.Charger) bool { return other == config })
	}
	switch {
	case config == nil || change == 1:
		destination := drawOne(w.scheduler, depots...)
		destination.Chargers = append(destination.Chargers, drawn)
	case change == 2:
		config.Circuit = drawn.Circuit
	case change == 3:
		config.PhaseMask = drawn.PhaseMask
	case change > 3:
		config.MaxAmps, config.FallbackAmps = drawn.MaxAmps, drawn.FallbackAmps
	}
}

func (w *world) changeRating() {
	w.editTopology(func(edited *wiring) {
		depotIndex, index := w.random.IntN(len(edited.depots)), w.random.IntN(circuitCount)
		edited.depots[depotIndex].Circuits[index].RatingAmps = w.drawRating() + w.computeMaxBaseLoad()[depotIndex][index][0]
	})
}

// changeCircuit changes a parent, or deletes or recreates a depot.
func (w *world) changeCircuit() {
	w.editTopology(func(edited *wiring) {
		if index := w.random.IntN(len(edited.depots)); edited.isDeleted[index] || w.drawBool(0.3) {
			edited.isDeleted[index] = !edited.isDeleted[index]
		} else {
			edited.depots[index].Circuits[2].Parent = drawOne(w.scheduler, circuitIDs[:2]...)
		}
	})
}

// replaceDevice connects another device under an id in use, and may retire the
// bound one, which stays connected.
func (w *world) replaceDevice() {
	if len(w.devices)-len(w.site.slots) >= maxDeviceCount-maxSlotCount {
		return
	}
	w.backup = nil
	target := drawOne(w.scheduler, w.site.slots...)
	w.addDevice(target)
	if w.drawBool(0.6) {
		w.logf(label("admin"), "retires the device of %s", target.id)
		w.store.commitWrite(&wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: target.id}})
	}
}

func (w *world) isolateCharger() {
	if index := slices.IndexFunc(w.site.slots, func(s *slot) bool { return s.isDraining }); index >= 0 {
		w.isolateSlot(w.site.slots[index])
	}
}

// isolateSlot resets the devices of a draining charger to 0 A and attests it.
func (w *world) isolateSlot(target *slot) {
	w.logf(label("admin"), "isolates %s", target.id)
	for _, d := range w.devices {
		if d.slot == target {
			d.stored.FallbackAmps, d.fault = 0, nil
			d.boot(0)
		}
	}
	for _, s := range w.listStations(target) {
		s.isSwitchedOff = true
		s.reboot(time.Hour)
	}
	previousIsolatedAt := target.isolatedAt
	target.isolatedAt = w.now // The checks run within the commit.
	if w.store.commitWrite(&wire.Write{Change: &wire.Write_IsolateChargerId{IsolateChargerId: target.id}}) == 0 {
		target.isolatedAt = previousIsolatedAt
	}
}

// takeOrRestoreBackup restores only a backup that describes the present wiring and
// devices. The edit schedules restore the others, and repeat what they lack.
func (w *world) takeOrRestoreBackup() {
	switch {
	case w.store.isUnconfirmed && w.drawBool(0.7):
		if w.store.awaitsConfirmation {
			w.store.confirmTopology()
		} else {
			w.store.confirmRestore()
		}
	case w.backup != nil:
		if w.store.commitCount != w.backup.commitCount && w.drawBool(0.6) {
			w.restoreIncompleteBackup()
		} else {
			w.restoreBackup()
		}
		w.backup = drawOne(w.scheduler, w.backup, nil)
	case !slices.ContainsFunc(w.site.slots, func(s *slot) bool { return s.isDraining || s.record != nil && s.boundKey == "" }):
		w.takeBackup()
	}
}

func (w *world) takeBackup() {
	w.logf(label("admin"), "takes a backup")
	w.backup = &backup{snapshot: w.store.takeSnapshot(), rules: w.site.rules, placements: map[*device]placement{}, editCount: len(w.savedEdits)}
	w.backup.commitCount = w.store.commitCount
	for _, d := range w.listAllDevices() {
		w.backup.placements[d] = d.observation.placement
	}
	for _, m := range w.meters {
		w.backup.readings = append(w.backup.readings, m.getLatestRun().amps)
	}
}
