package fleet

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

// SuppliedCharger is a charger's config with the voltage of its depot.
type SuppliedCharger struct {
	*wire.Charger
	Voltage int32
}

// ChargerEdit is a charger before and after an edit.
type ChargerEdit struct {
	Before, After SuppliedCharger
}

// getProfileValue returns a value that is proportional to the limit of an OCPP profile for 1 A, before it is divided among connectors.
func (c SuppliedCharger) getProfileValue() int64 {
	return max(c.Ocpp.Decode().GetMilliwattsPerAmp(bits.OnesCount32(c.PhaseMask), c.Voltage), 1)
}

func (e ChargerEdit) isOfOCPP() bool {
	return e.Before.Ocpp != nil && e.After.Ocpp != nil
}

// convertAmps returns the most that a grant of amps allows by either config.
func (e ChargerEdit) convertAmps(amps int32) int32 {
	if !e.isOfOCPP() || amps == 0 {
		return amps
	}
	convertedAmps := int64(e.After.HardwareMaxAmps)
	// Nobody knows how the charger reads a limit in the wrong unit.
	if e.Before.Ocpp.Unit == e.After.Ocpp.Unit {
		numerator := int64(amps) * e.Before.getProfileValue() * int64(e.After.Ocpp.Decode().GetDivisor())
		denominator := e.After.getProfileValue() * int64(e.Before.Ocpp.Decode().GetDivisor())
		convertedAmps = min(convertedAmps, (numerator+denominator-1)/denominator)
	}
	return max(amps, int32(convertedAmps))
}

// voidsExpiry reports whether an owner that knows only the new config cannot tell when an earlier lease ends.
// A higher settle time shortens the lease in a profile.
func (e ChargerEdit) voidsExpiry() bool {
	if !e.isOfOCPP() {
		return false
	}
	losesClock := topology.Trust(e.Before.Ocpp.Trust) == topology.TrustLeased && topology.Trust(e.After.Ocpp.Trust) != topology.TrustLeased
	return losesClock || e.After.HasShorterLeaseThan(e.Before.Charger) || e.After.SettleSeconds > e.Before.SettleSeconds
}

// getAddedDelay returns how much later than assumed a vehicle may follow a step or an expiry.
func (e ChargerEdit) getAddedDelay() time.Duration {
	settleSeconds := max(e.After.SettleSeconds-e.Before.SettleSeconds, 0)
	replySeconds := max(e.After.Ocpp.GetReplyTimeoutSeconds()-e.Before.Ocpp.GetReplyTimeoutSeconds(), 0)
	return time.Duration(settleSeconds+replySeconds) * time.Second
}

// raisesUncontrolledLoad reports whether the edit takes all trust from the charger, or raises the hardware maximum of one without.
func (e ChargerEdit) raisesUncontrolledLoad() bool {
	return e.isOfOCPP() && IsUncontrolled(e.After.Charger) && (!IsUncontrolled(e.Before.Charger) || e.After.HardwareMaxAmps > e.Before.HardwareMaxAmps)
}

// IsUncontrolled reports whether the charger's limit outlasts its lease.
func IsUncontrolled(charger *wire.Charger) bool {
	return topology.Trust(charger.Ocpp.GetTrust()) == topology.TrustUncontrolled
}

func (e ChargerEdit) addsPhases() bool {
	return bits.OnesCount32(e.After.PhaseMask) > bits.OnesCount32(e.Before.PhaseMask)
}

// affectsRecord is false for a change of the protocol, which describes another device.
func (e ChargerEdit) affectsRecord() bool {
	return e.Before.Protocol == e.After.Protocol && (e.getAddedDelay() > 0 || e.voidsExpiry() || e.convertAmps(1) > 1 || e.raisesUncontrolledLoad() || e.addsPhases())
}

// RaiseRecord raises the ceilings to what the edited charger may draw.
func (e ChargerEdit) RaiseRecord(r *Record) {
	if e.raisesUncontrolledLoad() {
		r.LimitCeilingAmps = max(r.LimitCeilingAmps, e.After.HardwareMaxAmps)
		r.FallbackCeilingAmps, r.steps, r.IsConfigured = r.LimitCeilingAmps, "", false
	}
	r.LimitCeilingAmps, r.FallbackCeilingAmps = e.convertAmps(r.LimitCeilingAmps), e.convertAmps(r.FallbackCeilingAmps)
	if e.voidsExpiry() {
		r.FallbackCeilingAmps = max(r.FallbackCeilingAmps, r.LimitCeilingAmps)
	}
	steps := r.steps.encode()
	for _, step := range steps {
		// With a longer settle time, the vehicle follows its worst-case share only after the readings have ended.
		if step.Amps = e.convertAmps(step.Amps); step.IsAfterReadings && e.getAddedDelay() > 0 {
			step.Amps = max(step.Amps, r.LimitCeilingAmps)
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
		r.StepDelayMillis = addDelay(r.StepDelayMillis)
	}
}

// RaiseSlot gives a charger that drains, and so keeps its old config, the more cautious of both settle times, trust levels and phase counts.
func (e ChargerEdit) RaiseSlot(edited *Slot) {
	if !edited.IsDraining {
		return
	}
	config := edited.Charger.CloneVT()
	config.SettleSeconds = max(config.SettleSeconds, e.After.SettleSeconds)
	if config.Ocpp != nil && e.isOfOCPP() {
		config.HardwareMaxAmps = max(config.HardwareMaxAmps, e.After.HardwareMaxAmps)
		config.Ocpp.ReplyTimeoutSeconds = max(config.Ocpp.ReplyTimeoutSeconds, e.After.Ocpp.ReplyTimeoutSeconds)
		if topology.Trust(config.Ocpp.Trust) == topology.TrustLeased || IsUncontrolled(e.After.Charger) {
			config.Ocpp.Trust = e.After.Ocpp.Trust
		}
	}
	edited.Charger = config
	// The edit may be one of another depot, which need not number its phases alike.
	if e.addsPhases() {
		displacement := cmp.Or(edited.Displacement.CloneVT(), &wire.Displacement{})
		displacement.PhaseMask = uint32(topology.AllPhases) &^ config.PhaseMask
		edited.Displacement = displacement
	}
}

// RaiseEditedRecords keeps each record a bound on what its charger may draw, in every depot that counts the charger.
// It precedes all other changes of the state by plan, to which it adds the depots that it changes.
func (f *Fleet) RaiseEditedRecords(plan *TopologyPlan) {
	edits := f.findChargerEdits(plan)
	if len(edits) == 0 {
		return
	}
	for layout := range plan.Layouts.IterateLayouts {
		for index, slot := range layout.Slots {
			if len(edits[slot.GetChargerID()]) == 0 {
				continue
			}
			for _, edit := range edits[slot.GetChargerID()] {
				edit.RaiseRecord(&layout.Depot.GetWritableRecords()[index])
				edit.RaiseSlot(&layout.Slots[index])
			}
			// Even if its ceilings have not risen, the sum ceilings may rest on a lower limit that the owner knew.
			layout.MarkRaised(slot.Charger.Id)
			for _, depotID := range slot.Displacement.GetDepotIds() {
				if other := f.Depots[depotID]; other != nil {
					plan.Layouts.IncludeDepot(other)
				}
			}
		}
		for index, addition := range layout.ForeignAdditions {
			for _, edit := range edits[addition.Slot.GetChargerID()] {
				edit.RaiseRecord(&layout.ForeignAdditions[index].Record)
				edit.RaiseSlot(&layout.ForeignAdditions[index].Slot)
			}
		}
	}
}

// findChargerEdits returns those that affect a record, by charger id, and adds the depots with those records to plan.
func (f *Fleet) findChargerEdits(plan *TopologyPlan) map[string][]ChargerEdit {
	edits, depotEdits := map[string][]ChargerEdit{}, make(map[*Depot]*DepotEdit, len(plan.Edits))
	addEdit := func(chargerID string, edit ChargerEdit) {
		if edit.affectsRecord() {
			edits[chargerID] = append(edits[chargerID], edit)
			plan.Layouts.IncludeDepot(f.Chargers.GetCharger(chargerID).CountingDepot)
		}
	}
	for _, edit := range plan.Edits {
		depotEdits[edit.Layout.Depot] = edit
		// A charger that this depot does not list has no config to edit, but may be wired to its voltage.
		addVoltageEdit := func(draining *Slot, oldVoltage int32) {
			if newVoltage := edit.NewConfig.ResolveVoltage(); edit.NewConfig != nil && newVoltage < oldVoltage && edit.NewChargers[draining.GetChargerID()] == nil {
				addEdit(draining.GetChargerID(), ChargerEdit{SuppliedCharger{draining.Charger, oldVoltage}, SuppliedCharger{draining.Charger, newVoltage}})
			}
		}
		for index := range edit.Layout.Slots {
			addVoltageEdit(&edit.Layout.Slots[index], edit.Layout.Depot.Loads.Voltage)
		}
		for _, addition := range edit.Layout.ForeignAdditions {
			addVoltageEdit(&addition.Slot, f.Chargers.GetCharger(addition.Slot.GetChargerID()).CountingDepot.Loads.Voltage)
		}
	}
	homes := NewLayoutSet()
	for _, edit := range plan.Edits {
		for _, charger := range edit.NewConfig.GetChargers() {
			var before SuppliedCharger
			switch location := f.Chargers.GetCharger(charger.Id); {
			case location.CountingDepot == nil:
				continue
			case location.ConfiguredDepot != nil:
				before = SuppliedCharger{depotEdits[location.ConfiguredDepot].OldChargers[charger.Id], location.ConfiguredDepot.Loads.Voltage}
			default:
				homes.IncludeDepot(location.CountingDepot)
				home := homes.ByDepot[location.CountingDepot]
				before = SuppliedCharger{home.Slots[home.FindSlot(charger.Id)].Charger, home.Depot.Loads.Voltage}
			}
			addEdit(charger.Id, ChargerEdit{before, SuppliedCharger{charger, edit.NewConfig.ResolveVoltage()}})
		}
	}
	return edits
}

// followOCPPModel keeps the record a bound on what was sent under previous.
func (r *Record) followOCPPModel(charger, previous *wire.Charger) {
	r.IsConfigured = r.IsConfigured && charger.KeepsSetupOf(previous)
	if charger.HasShorterLeaseThan(previous) {
		// The limit then counts until the charger accepts another.
		r.FallbackCeilingAmps = r.LimitCeilingAmps
	}
}
