package authority

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Goal is what the reconciler intends for a charger, and the inputs from which it
// derived that. They are stored, so that a successor computes the same targets
// before it has heard from any charger.
type Goal struct {
	TargetAmps   unit.Amps
	Demand       allocator.Demand
	IsResponsive bool
	// LacksSteps is set for firmware that follows no steps. It is not stored.
	LacksSteps bool
	// MayBeMetered is set if the charger may exceed WorstCaseAmps, its target without
	// readings, for as long as they last. Neither is stored.
	MayBeMetered  bool
	WorstCaseAmps unit.Amps
	VehicleState
}

// VehicleState is the stored part of a vehicle.Vehicle.
type VehicleState struct {
	PausedUntil unit.StoreTime
	UsageAmps   unit.Amps
}

// record is the part of a wire.ChargerRecord that changes within an epoch.
type record struct {
	ceiling
	targetAmps    unit.Amps
	demand        allocator.Demand
	isResponsive  bool
	isBound       bool
	isConfigured  bool
	isOverdrawing bool
	vehicle       VehicleState
	// stepDelay is how much later than their starts the steps may hold.
	stepDelay time.Duration
}

// maxStepDelay is the most that a record holds, and stands for any longer delay.
const maxStepDelay = math.MaxUint32 * time.Millisecond

// GetGoal returns the charger's latest goal, which at first is the stored one.
func (a *Authority) GetGoal(index int) Goal {
	return a.chargers[index].goal
}

// SetGoal replaces the charger's goal and reviews its record.
func (a *Authority) SetGoal(now unit.Instant, index int, goal Goal) {
	a.chargers[index].goal = goal
	a.Review(now, index)
}

// buildRecord returns the record that the charger should have, and the lowest
// ceiling that covers its exposure and lets it reach its target.
func (a *Authority) buildRecord(index int) (result record, required ceiling) {
	c := &a.chargers[index]
	required = ceiling{
		limitAmps:    max(a.ledger.GetExposure(index), c.goal.TargetAmps),
		fallbackAmps: max(a.ledger.GetFallbackExposure(index), min(a.getHighestFallback(index), c.goal.TargetAmps)),
		heldUntil:    unit.DistantFuture,
	}
	if len(a.horizons) > 0 || len(a.writer.records[index].highest.steps) > 0 {
		var lacksHeadroom bool
		if required.steps, lacksHeadroom = a.chooseStepCeilings(index); lacksHeadroom {
			a.writer.awaitingHeadroom.Add(index)
		}
	}
	result = record{required, c.goal.TargetAmps, c.goal.Demand, c.goal.IsResponsive, len(c.binding.deviceID) > 0, c.isConfigured, c.isOverdrawing, c.goal.VehicleState, 0}
	if len(required.steps) > 0 {
		result.stepDelay = a.getStepDelay(index)
	}
	switch {
	case c.goal.IsResponsive && c.isFenced:
		// An unfenced charger gets no slack: its exposure is the previous ceiling,
		// which would grow with every takeover.
		result.limitAmps = max(result.limitAmps, a.getExpectedLimit(index))
	case !c.goal.IsResponsive && !a.writer.records[index].written.isResponsive:
		// The hold is stored from the second write of a silence on, so that a charger
		// which reconnects at once is renewed without waiting for its removal.
		if holdEnd := a.ledger.GetHoldEnd(index, result.fallbackAmps); holdEnd != unit.DistantPast {
			result.heldUntil = holdEnd
		}
	}
	return result, required
}

// getStepDelay rounds up to the milliseconds of a record.
func (a *Authority) getStepDelay(index int) time.Duration {
	delay := min(a.ledger.GetStepDelay(index, a.clock.jumpSum), maxStepDelay)
	return (delay + time.Millisecond - 1).Truncate(time.Millisecond)
}

// getExpectedLimit returns the highest limit that the charger is likely to need soon.
func (a *Authority) getExpectedLimit(index int) (amps unit.Amps) {
	// An OCPP charger on a new connection reports no limit to a successor. With slack, the
	// ceilings would leave no headroom for its present one (O5).
	if targetAmps := a.chargers[index].goal.TargetAmps; targetAmps > 0 && a.layout.Chargers[index].OCPP == nil {
		amps = min(targetAmps+a.config.CeilingSlackAmps, a.layout.Chargers[index].MaxAmps)
	}
	if len(a.horizons) > 0 && a.horizons[0].IsNear {
		amps = max(amps, a.horizons[0].Budgets[index])
	}
	return amps
}

// Review schedules a write if the charger's record has changed. The write is
// immediate if a grant, a drain or a scheduled cap waits for it, or if a successor
// would compute other targets without it.
func (a *Authority) Review(now unit.Instant, index int) {
	w := &a.writer
	current, required := a.buildRecord(index)
	written := &w.records[index].written
	hasSameInputs := current.demand.IsEquivalent(written.demand) &&
		current.isResponsive == written.isResponsive && current.isBound == written.isBound && current.isConfigured == written.isConfigured &&
		current.isOverdrawing == written.isOverdrawing && current.vehicle == written.vehicle && current.stepDelay <= written.stepDelay
	isUnchanged := current.isEqual(&written.ceiling) && current.targetAmps == written.targetAmps && current.stepDelay == written.stepDelay
	switch {
	case !hasSameInputs || !isUnchanged && (a.layout.Chargers[index].Draining || !isSufficient(&written.ceiling, &required)):
		w.urgent.Add(index)
	case !isUnchanged || current.heldUntil != unit.DistantFuture:
		w.deferWrite(index, now.Add(a.config.WriteBehindDelay))
	}
}

// isSufficient reports whether nothing waits for written to be replaced by required.
func isSufficient(written, required *ceiling) bool {
	if written.limitAmps < required.limitAmps || written.fallbackAmps < required.fallbackAmps {
		return false
	}
	if len(required.steps) > 0 {
		return slices.Equal(written.steps, required.steps)
	}
	return !slices.ContainsFunc(written.steps, func(step ledger.Step) bool { return step.Amps < required.limitAmps })
}

// decodeRecord counts a stored hold from now, which is after it was written.
func decodeRecord(now unit.Instant, stored *wire.ChargerRecord) record {
	result := record{
		ceiling:       ceiling{limitAmps: unit.Amps(stored.LimitCeilingAmps), fallbackAmps: unit.Amps(stored.FallbackCeilingAmps), heldUntil: unit.DistantFuture},
		targetAmps:    unit.Amps(stored.TargetAmps),
		demand:        allocator.Demand{MinAmps: unit.Amps(stored.DemandMinAmps), MaxAmps: unit.Amps(stored.DemandMaxAmps), EnergyWh: stored.SessionEnergyWh},
		isResponsive:  stored.Responsive,
		isOverdrawing: stored.IsOverdrawing,
		vehicle:       VehicleState{unit.StoreTime(stored.PausedUntilUnixMicros), unit.Amps(stored.UsageAmps)},
		isBound:       len(stored.DeviceId) > 0,
		isConfigured:  stored.IsConfigured,
		stepDelay:     time.Duration(stored.StepDelayMs) * time.Millisecond,
	}
	if stored.HoldMs > 0 {
		result.heldUntil = now.Add(time.Duration(stored.HoldMs) * time.Millisecond)
	}
	for _, step := range stored.StepCeilings {
		result.steps = append(result.steps, ledger.Step{StartsAt: unit.StoreTime(step.StartUnixMicros), Amps: unit.Amps(step.Amps)})
	}
	return result
}

func (a *Authority) encodeRecord(now unit.Instant, index int, encoded *wire.ChargerRecord) *wire.ChargerRecord {
	written := &a.writer.records[index].written
	encoded.Index = uint32(a.layout.Chargers[index].RecordIndex)
	encoded.TargetAmps = int32(written.targetAmps)
	encoded.LimitCeilingAmps, encoded.FallbackCeilingAmps = int32(written.limitAmps), int32(written.fallbackAmps)
	encoded.DemandMinAmps, encoded.DemandMaxAmps = int32(written.demand.MinAmps), int32(written.demand.MaxAmps)
	encoded.SessionEnergyWh = written.demand.EnergyWh
	encoded.Responsive, encoded.IsConfigured = written.isResponsive, written.isConfigured
	encoded.IsOverdrawing, encoded.UsageAmps = written.isOverdrawing, int32(written.vehicle.UsageAmps)
	encoded.PausedUntilUnixMicros, encoded.StepDelayMs = int64(written.vehicle.PausedUntil), uint32(written.stepDelay.Milliseconds())
	if written.heldUntil != unit.DistantFuture {
		encoded.HoldMs = uint32(max(written.heldUntil.Sub(now).Milliseconds(), 0) + 1)
	}
	for _, step := range written.steps {
		encoded.StepCeilings = append(encoded.StepCeilings, &wire.StepCeiling{StartUnixMicros: int64(step.StartsAt), Amps: int32(step.Amps)})
	}
	if binding := &a.chargers[index].binding; !binding.isStored {
		encoded.DeviceId = binding.deviceID
	}
	if c := &a.chargers[index]; c.memoryWriteNumber != 0 {
		encoded.OcppMemory = c.memory
	}
	return encoded
}
