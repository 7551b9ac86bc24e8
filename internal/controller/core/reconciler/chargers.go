package reconciler

import (
	"errors"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/controller/core/vehicle"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// ErrUnknownCharger is an error of Attach, beside those of authority.Bind.
var ErrUnknownCharger = errors.New("the charger id is not in the depot's topology")

// Handle refers to a charger for the whole epoch. Events are ignored once an edit has
// removed the charger or retired its device.
type Handle int

type chargerState struct {
	machine  delivery.Machine
	progress *delivery.Progress
	handle   Handle
	// These three are as of the latest observeProgress.
	condition                 allocation.Condition
	lacksSteps, lacksHeadroom bool
	// needsService is set from a change of the charger until serveCharger.
	needsService bool

	// vehicle is nil for a charger without a meter, a minimum pause or an increase interval.
	vehicle *vehicle.Vehicle
	// hadZeroTarget is from the record that vehicle started with. A Step replaces that target before the store's clock is known.
	hadZeroTarget bool
	// mayHaveUnstoredStop is set if the ceiling in that record was above 0 A, until a stop is observed.
	mayHaveUnstoredStop bool
	// demandLimit and demandLimitDeadline are as of the latest observeVehicle.
	demandLimit         vehicle.DemandLimit
	demandLimitDeadline unit.Instant
	excessWindow        authority.ExcessWindow
	// sampledAt is the latest instant at which progress.MeasuredAmps may have been measured.
	sampledAt unit.Instant
}

func (c *chargerState) getDeadline() unit.Instant {
	if c.vehicle == nil {
		return c.progress.Deadline
	}
	return min(c.progress.Deadline, c.demandLimitDeadline)
}

// Attach admits a device's connection. The first device is bound to the id (S12).
func (r *Reconciler) Attach(chargerID string, deviceID []byte) (Handle, error) {
	if r.failure != nil {
		return 0, ErrFailed
	}
	index, exists := r.layout.FindCharger(chargerID)
	if !exists {
		return 0, ErrUnknownCharger
	}
	isFirstDevice, err := r.authority.GetCharger(index).Bind(deviceID)
	if err != nil {
		return 0, err
	}
	r.claimRenewal.isNeeded = r.claimRenewal.isNeeded || isFirstDevice && r.layout.Chargers[index].OCPP != nil
	r.dirty.Add(index)
	r.hasPlannedDevice = r.hasPlannedDevice || r.layout.Chargers[index].IsPlanned
	return r.chargers[index].handle, nil
}

// endPlanning counts the planned chargers that have just connected.
func (r *Reconciler) endPlanning(now unit.Instant) {
	r.hasPlannedDevice = false
	for index := range r.chargers {
		if r.authority.GetCharger(index).EndPlanning(now) {
			r.handleExposureChange(index)
			r.needsAllocation = true
		}
	}
}

// HandleHello follows the Attach of a connection, with the capabilities that its firmware has declared.
func (r *Reconciler) HandleHello(handle Handle, capabilities []chargerpb.Capability) {
	if index := r.handles[handle]; r.layout.Chargers[index].OCPP == nil {
		r.chargers[index].progress.DeclareCapabilities(capabilities)
	}
}

// GetChargerID returns the id of a charger whose handle is valid.
func (r *Reconciler) GetChargerID(handle Handle) string {
	return r.layout.Chargers[r.handles[handle]].ID
}

// HandleDetach records the end of a connection.
func (r *Reconciler) HandleDetach(handle Handle, route delivery.Route) {
	if r.failure != nil {
		return
	}
	defer r.recoverFailure()
	if index := r.handles[handle]; index != authority.NewCharger {
		r.chargers[index].progress.HandleDetach(route)
		r.observeProgress(index)
	}
}

// HandleGatewaySilence records whether the gateway of a charger has stopped answering. An OCPP charger
// has no other path. Each would otherwise delay its neighbours by a timeout of its own (P7).
func (r *Reconciler) HandleGatewaySilence(handle Handle, isSilent bool) {
	if r.failure != nil {
		return
	}
	defer r.recoverFailure()
	if index := r.handles[handle]; index != authority.NewCharger && r.layout.Chargers[index].OCPP != nil {
		r.chargers[index].progress.IsGatewaySilent = isSilent
		r.observeProgress(index)
	}
}

// HandleStatus records a Status from an attached connection, and reports whether it
// lowered the charger's exposure. now must have been read after the Status was received.
// The caller may reuse status afterwards, unless it is from an OCPP charger.
func (r *Reconciler) HandleStatus(now unit.Instant, handle Handle, route delivery.Route, status *chargerpb.Status) (hasReleased bool) {
	index := r.handles[handle]
	if index == authority.NewCharger || r.failure != nil {
		return false
	}
	defer r.recoverFailure()
	previousAmps, wasFenced := r.ledger.GetAccount(index).GetExposure(), r.authority.GetCharger(index).IsFenced()
	r.authority.GetCharger(index).HoldForReplacement(now)
	observation := r.chargers[index].machine.HandleStatus(now, route, status)
	if observation.NeedsService {
		r.dirty.Add(index)
	}
	if observation.IsCurrent {
		r.recordEnergy(now, index, status)
	}
	r.paceReportedIncrease(now, index)
	r.observeStop(now, index, observation.Stop)
	r.observeVehicle(now, index)
	r.observeSamples(now, index, &observation)
	r.observeProgress(index)
	r.observeSessions(now, index, &observation)
	// A fence or a discard may show that a vehicle runs which the planner took for paused, and so did not protect.
	r.needsAllocation = r.needsAllocation || r.targets[index] == 0 && r.isRunning(index)
	amps := r.ledger.GetAccount(index).GetExposure()
	if amps != previousAmps || !wasFenced {
		r.handleExposureChange(index)
	}
	return amps < previousAmps
}

// HasChangedChargers reports whether a native charger's Status has left work for Step.
// A periodic Status leaves none, so the next Step can wait until GetDeadline.
func (r *Reconciler) HasChangedChargers() bool {
	return len(r.dirty.Indexes) > 0 || r.needsAllocation || r.authority.HasRaisedCounters()
}

// observeProgress follows a change in the charger's state machine.
func (r *Reconciler) observeProgress(index int) {
	c := &r.chargers[index]
	r.deadlines[index] = c.getDeadline()
	r.updateDemand(index)
	if c.lacksSteps != c.progress.LacksSteps {
		c.lacksSteps = c.progress.LacksSteps
		r.schedule.needsTargets, r.needsAllocation = true, r.needsAllocation || r.schedule.hasHorizons()
	}

	if c.lacksHeadroom != c.progress.LacksHeadroom {
		c.lacksHeadroom, r.needsAllocation = c.progress.LacksHeadroom, true
	}
	if isFast := c.progress.IsFast(); isFast != r.isFast[index] {
		r.isFast[index], r.needsAllocation = isFast, r.needsAllocation || !r.readings.IsEmpty()
	}
	next := r.getCondition(index)
	if next == c.condition {
		return
	}
	switch allocation.Prompt {
	case c.condition:
		r.exceptionCount++
	case next:
		r.exceptionCount--
	}
	r.schedule.needsTargets = r.schedule.needsTargets || next == allocation.Silent || c.condition == allocation.Silent
	c.condition, r.needsAllocation, r.charging.isOutdated = next, true, true
	r.dirty.Add(index)
}

func (r *Reconciler) getCondition(index int) allocation.Condition {
	switch progress := r.chargers[index].progress; {
	case progress.GetState() == delivery.Silent || progress.IsUncontrolled || r.authority.GetCharger(index).IsOverdrawing():
		return allocation.Silent
	case progress.GetState() == delivery.Late || progress.IsSlow() || progress.LacksHeadroom || r.layout.Chargers[index].Settle > 0:
		return allocation.Lagging
	default:
		return allocation.Prompt
	}
}

func (r *Reconciler) handleExposureChange(index int) {
	r.dirty.Add(index)
	r.needsAllocation = r.needsAllocation || r.isFrozen || r.totals.keepsVehicles
	switch r.chargers[index].condition {
	case allocation.Silent:
		r.needsAllocation, r.schedule.needsTargets, r.charging.isOutdated = true, true, true
	case allocation.Lagging:
		r.needsAllocation = r.needsAllocation || r.dependsOnExposure
	case allocation.Prompt:
	}
}
