package state

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// An edit changes no grant that a charger holds, but may show that the grant allows more than its record says.
// The profile for 16 A allows 32 A at a station that turns out to have two connectors.

// suppliedCharger is a charger's config with the voltage of its depot.
type suppliedCharger struct {
	*wire.Charger
	voltage int32
}

type chargerEdit struct {
	before, after suppliedCharger
}

// getProfileValue returns a value that is proportional to the limit of an OCPP profile for 1 A, before it is divided among connectors.
func (c suppliedCharger) getProfileValue() int64 {
	return max(c.Ocpp.Decode().GetMilliwattsPerAmp(bits.OnesCount32(c.PhaseMask), c.voltage), 1)
}

func (e chargerEdit) isOfOCPP() bool {
	return e.before.Ocpp != nil && e.after.Ocpp != nil
}

// convertAmps returns the most that a grant of amps allows by either config.
func (e chargerEdit) convertAmps(amps int32) int32 {
	if !e.isOfOCPP() || amps == 0 {
		return amps
	}
	convertedAmps := int64(e.after.HardwareMaxAmps)
	// Nobody knows how the charger reads a limit in the wrong unit.
	if e.before.Ocpp.Unit == e.after.Ocpp.Unit {
		numerator := int64(amps) * e.before.getProfileValue() * int64(e.after.Ocpp.Decode().GetDivisor())
		denominator := e.after.getProfileValue() * int64(e.before.Ocpp.Decode().GetDivisor())
		convertedAmps = min(convertedAmps, (numerator+denominator-1)/denominator)
	}
	return max(amps, int32(convertedAmps))
}

// voidsExpiry reports whether an owner that knows only the new config cannot tell when an earlier lease ends.
// A higher settle time shortens the lease in a profile.
func (e chargerEdit) voidsExpiry() bool {
	if !e.isOfOCPP() {
		return false
	}
	losesClock := topology.Trust(e.before.Ocpp.Trust) == topology.TrustLeased && topology.Trust(e.after.Ocpp.Trust) != topology.TrustLeased
	return losesClock || e.after.HasShorterLeaseThan(e.before.Charger) || e.after.SettleSeconds > e.before.SettleSeconds
}

// getAddedDelay returns how much later than assumed a vehicle may follow a step or an expiry.
func (e chargerEdit) getAddedDelay() time.Duration {
	settleSeconds := max(e.after.SettleSeconds-e.before.SettleSeconds, 0)
	replySeconds := max(e.after.Ocpp.GetReplyTimeoutSeconds()-e.before.Ocpp.GetReplyTimeoutSeconds(), 0)
	return time.Duration(settleSeconds+replySeconds) * time.Second
}

// raisesUncontrolledLoad reports whether the edit takes all trust from the charger, or raises the hardware maximum of one without.
func (e chargerEdit) raisesUncontrolledLoad() bool {
	return e.isOfOCPP() && isUncontrolled(e.after.Charger) && (!isUncontrolled(e.before.Charger) || e.after.HardwareMaxAmps > e.before.HardwareMaxAmps)
}

func isUncontrolled(charger *wire.Charger) bool {
	return topology.Trust(charger.Ocpp.GetTrust()) == topology.TrustUncontrolled
}

func (e chargerEdit) addsPhases() bool {
	return bits.OnesCount32(e.after.PhaseMask) > bits.OnesCount32(e.before.PhaseMask)
}

// affectsRecord is false for a change of the protocol, which describes another device.
func (e chargerEdit) affectsRecord() bool {
	return e.before.Protocol == e.after.Protocol && (e.getAddedDelay() > 0 || e.voidsExpiry() || e.convertAmps(1) > 1 || e.raisesUncontrolledLoad() || e.addsPhases())
}

func (e chargerEdit) raiseRecord(r *record) {
	if e.raisesUncontrolledLoad() {
		r.limitCeilingAmps = max(r.limitCeilingAmps, e.after.HardwareMaxAmps)
		r.fallbackCeilingAmps, r.steps, r.isConfigured = r.limitCeilingAmps, "", false
	}
	r.limitCeilingAmps, r.fallbackCeilingAmps = e.convertAmps(r.limitCeilingAmps), e.convertAmps(r.fallbackCeilingAmps)
	if e.voidsExpiry() {
		r.fallbackCeilingAmps = max(r.fallbackCeilingAmps, r.limitCeilingAmps)
	}
	steps := r.steps.encode()
	for _, step := range steps {
		// With a longer settle time, the vehicle follows its worst-case share only after the readings have ended.
		if step.Amps = e.convertAmps(step.Amps); step.IsAfterReadings && e.getAddedDelay() > 0 {
			step.Amps = max(step.Amps, r.limitCeilingAmps)
		}
	}
	r.steps = decodeStepCeilings(steps)
	addDelay := func(millis uint32) uint32 {
		return uint32(min(int64(millis)+e.getAddedDelay().Milliseconds(), math.MaxUint32))
	}
	if r.holdMillis > 0 {
		r.holdMillis = addDelay(r.holdMillis)
	}
	if r.steps.hasStartBy(math.MaxInt64) {
		r.stepDelayMillis = addDelay(r.stepDelayMillis)
	}
}

// raiseSlot gives a charger that drains, and so keeps its old config, the more cautious of both settle times, trust levels and phase counts.
func (e chargerEdit) raiseSlot(edited *slot) {
	if !edited.isDraining {
		return
	}
	config := edited.charger.CloneVT()
	config.SettleSeconds = max(config.SettleSeconds, e.after.SettleSeconds)
	if config.Ocpp != nil && e.isOfOCPP() {
		config.HardwareMaxAmps = max(config.HardwareMaxAmps, e.after.HardwareMaxAmps)
		config.Ocpp.ReplyTimeoutSeconds = max(config.Ocpp.ReplyTimeoutSeconds, e.after.Ocpp.ReplyTimeoutSeconds)
		if topology.Trust(config.Ocpp.Trust) == topology.TrustLeased || isUncontrolled(e.after.Charger) {
			config.Ocpp.Trust = e.after.Ocpp.Trust
		}
	}
	edited.charger = config
	// The edit may be one of another depot, which need not number its phases alike.
	if e.addsPhases() {
		displacement := cmp.Or(edited.displacement.CloneVT(), &wire.Displacement{})
		displacement.PhaseMask = uint32(topology.AllPhases) &^ config.PhaseMask
		edited.displacement = displacement
	}
}

// raiseEditedRecords keeps each record a bound on what its charger may draw, in every depot that counts the charger.
// It precedes all other changes of the state by plan, to which it adds the depots that it changes.
func (s *State) raiseEditedRecords(plan *topologyPlan) {
	edits := s.findChargerEdits(plan)
	if len(edits) == 0 {
		return
	}
	for layout := range plan.layouts.iterateLayouts {
		for index, slot := range layout.slots {
			if len(edits[slot.getChargerID()]) == 0 {
				continue
			}
			for _, edit := range edits[slot.getChargerID()] {
				edit.raiseRecord(&layout.depot.getWritableRecords()[index])
				edit.raiseSlot(&layout.slots[index])
			}
			// Even if its ceilings have not risen, the sum ceilings may rest on a lower limit that the owner knew.
			layout.markRaised(slot.charger.Id)
			for _, depotID := range slot.displacement.GetDepotIds() {
				if other := s.depots[depotID]; other != nil {
					plan.layouts.includeDepot(other)
				}
			}
		}
		for index, addition := range layout.foreignAdditions {
			for _, edit := range edits[addition.slot.getChargerID()] {
				edit.raiseRecord(&layout.foreignAdditions[index].record)
				edit.raiseSlot(&layout.foreignAdditions[index].slot)
			}
		}
	}
}

// findChargerEdits returns those that affect a record, by charger id, and adds the depots with those records to plan.
func (s *State) findChargerEdits(plan *topologyPlan) map[string][]chargerEdit {
	edits, depotEdits := map[string][]chargerEdit{}, make(map[*depot]*depotEdit, len(plan.edits))
	addEdit := func(chargerID string, edit chargerEdit) {
		if edit.affectsRecord() {
			edits[chargerID] = append(edits[chargerID], edit)
			plan.layouts.includeDepot(s.chargers.getCharger(chargerID).countingDepot)
		}
	}
	for _, edit := range plan.edits {
		depotEdits[edit.layout.depot] = edit
		// A charger that this depot does not list has no config to edit, but may be wired to its voltage.
		addVoltageEdit := func(draining *slot, oldVoltage int32) {
			if newVoltage := edit.newConfig.ResolveVoltage(); edit.newConfig != nil && newVoltage < oldVoltage && edit.newChargers[draining.getChargerID()] == nil {
				addEdit(draining.getChargerID(), chargerEdit{suppliedCharger{draining.charger, oldVoltage}, suppliedCharger{draining.charger, newVoltage}})
			}
		}
		for index := range edit.layout.slots {
			addVoltageEdit(&edit.layout.slots[index], edit.layout.depot.loads.voltage)
		}
		for _, addition := range edit.layout.foreignAdditions {
			addVoltageEdit(&addition.slot, s.chargers.getCharger(addition.slot.getChargerID()).countingDepot.loads.voltage)
		}
	}
	homes := newLayoutSet()
	for _, edit := range plan.edits {
		for _, charger := range edit.newConfig.GetChargers() {
			var before suppliedCharger
			switch location := s.chargers.getCharger(charger.Id); {
			case location.countingDepot == nil:
				continue
			case location.configuredDepot != nil:
				before = suppliedCharger{depotEdits[location.configuredDepot].oldChargers[charger.Id], location.configuredDepot.loads.voltage}
			default:
				homes.includeDepot(location.countingDepot)
				home := homes.byDepot[location.countingDepot]
				before = suppliedCharger{home.slots[home.findSlot(charger.Id)].charger, home.depot.loads.voltage}
			}
			addEdit(charger.Id, chargerEdit{before, suppliedCharger{charger, edit.newConfig.ResolveVoltage()}})
		}
	}
	return edits
}
