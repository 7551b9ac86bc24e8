package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// NewCharger is the previous index of a charger of which the authority knows only its stored record.
const NewCharger = -1

// Edit returns the authority for an edit of the depot within the epoch, and each
// charger's previous index. a must not be used afterwards, and the caller sets the
// horizons again.
//
// The ceilings come from the store, which rejects all writes for the previous layout
// from now on. Fences, reservations and their deadlines are kept, so that frequent
// edits neither delay cuts nor hold a silent charger's current for ever.
func (a *Authority) Edit(now unit.Instant, edit Epoch) (next *Authority, previousIndexes []int) {
	next = newAuthority(a.config, now, edit)
	next.clock, next.writer.lastNumber = a.clock, a.writer.lastNumber
	next.metering = a.metering
	previousIndexes = make([]int, len(next.chargers))
	for index := range next.chargers {
		previous, exists := a.layout.FindCharger(next.layout.Chargers[index].ID)
		if !exists || !next.continuesCharger(index, a, previous) {
			previousIndexes[index] = NewCharger
			continue
		}
		previousIndexes[index] = previous
		next.copyCharger(index, a, previous)
	}
	next.caps = next.newCapTracker(a.getEnforcedRevision())
	next.copyBounds(a, previousIndexes)
	next.HandleRuleChange(now, edit.Revision, true)
	next.copyPendingTimes(a)
	return next, previousIndexes
}

// continuesCharger is false if the store has changed the charger's record by itself,
// as it does for a retired device or an isolated charger.
func (a *Authority) continuesCharger(index int, old *Authority, previous int) bool {
	stored, known := &a.writer.records[index].written, &old.writer.records[previous]
	isOwnCeiling := known.usable.limitAmps <= stored.limitAmps && stored.limitAmps <= known.highest.limitAmps &&
		known.usable.fallbackAmps <= stored.fallbackAmps && stored.fallbackAmps <= known.highest.fallbackAmps
	oldBinding, binding := &old.chargers[previous].binding, &a.chargers[index].binding
	isSameDevice := binding.check(oldBinding.deviceID) == nil && (binding.isStored || !oldBinding.isStored)
	isSameProtocol := a.layout.Chargers[index].Protocol == old.layout.Chargers[previous].Protocol
	return isOwnCeiling && isSameDevice && isSameProtocol && a.keepsOCPPSettings(index, old, previous)
}

func (a *Authority) copyCharger(index int, old *Authority, previous int) {
	c, known := &a.chargers[index], &old.chargers[previous]
	c.epoch, c.sequence, c.isFenced, c.goal = known.epoch, known.sequence, known.isFenced, known.goal
	c.binding.deviceID, c.lacksClock = known.binding.deviceID, known.lacksClock
	a.SetMemory(index, known.memory)
	if !known.isConfigured {
		a.withdrawSetup(index)
	}
	a.ledger.CopyAccount(index, old.ledger, previous)
	// A stored hold runs from its write, which was before now.
	if r := &a.writer.records[index]; r.usable.heldUntil != unit.DistantFuture {
		r.usable.heldUntil = min(r.usable.heldUntil, old.writer.records[previous].usable.heldUntil)
	}
}

// copyBounds keeps the bound of each charger, and of each circuit onto which the edit moves no exposure.
func (a *Authority) copyBounds(old *Authority, previousIndexes []int) {
	bounds, chargerBounds := a.GetBounds()
	oldBounds, oldChargerBounds := old.GetBounds()
	for circuit := range a.layout.Circuits {
		if previous, exists := old.layout.FindCircuit(a.layout.Circuits[circuit].ID); exists {
			a.layout.SetPhases(bounds, circuit, slices.Max(old.layout.GetPhases(oldBounds, previous)))
		}
	}
	for index, previous := range previousIndexes {
		config := &a.layout.Chargers[index]
		if previous != NewCharger {
			chargerBounds[index] = oldChargerBounds[previous]
		}
		hasMoved := previous == NewCharger || !hasSamePosition(a.layout, config, old.layout, &old.layout.Chargers[previous])
		if hasMoved && a.ledger.GetExposure(index) > 0 {
			for _, circuit := range config.Path {
				a.layout.SetPhases(bounds, circuit, unit.Unlimited)
			}
		}
	}
}

// copyPendingTimes keeps frequent edits from hiding how long a cap has been exceeded.
func (a *Authority) copyPendingTimes(old *Authority) {
	if old.HasPendingCap() && a.HasPendingCap() {
		a.caps.pending[0].since = old.caps.pending[0].since
	}
}

func hasSamePosition(depot *layout.Layout, c *layout.Charger, oldDepot *layout.Layout, old *layout.Charger) bool {
	return c.PhaseMask == old.PhaseMask && slices.EqualFunc(c.Path, old.Path, func(circuit, oldCircuit int) bool {
		return depot.Circuits[circuit].ID == oldDepot.Circuits[oldCircuit].ID
	})
}
