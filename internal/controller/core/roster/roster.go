// Package roster connects a depot's departures and chargers to package chargeplan. It matches departures to the
// plugged vehicles, lists those that are still to come, and turns the plan into each vehicle's readiness.
//
// Only a Tracker runs under the depot's lock. An Input shares nothing that changes, so any goroutine can plan it:
//
//	output := reconciler.Step(now)
//	result := planner.ComputeResult(output.PlanInput)
//	reconciler.HandlePlan(output.PlanInput, result)
package roster

import (
	"cmp"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// horizon bounds the expected vehicles, the prices and the later limits of a plan.
const horizon = 48 * time.Hour

// Input is a depot's state at one time. Planning modifies Policy and Scheduled, which must be clones.
type Input struct {
	// Now and Instant are the same time on the store's and the owner's clock.
	Now     unit.StoreTime
	Instant unit.Instant
	Layout  *layout.Layout
	Items   *planning.Depot
	// Location is nil if the depot's time zone is unknown on this host.
	Location  *time.Location
	Policy    *policy.Policy
	Scheduled schedule.Rules
	// Chargers is indexed like Layout.Chargers.
	Chargers []Charger
	// These two are as in a chargeplan.Snapshot.
	PeakWatts             int64
	MeasuredBaseLoadWatts *int64
	// IsIncomplete is set while chargers have yet to report their vehicles. The plan then has only the order.
	IsIncomplete bool
	// Previous is the depot's latest result, or nil.
	Previous *Result
}

// Result is immutable.
type Result struct {
	// Plan is nil if the vehicles must share equally.
	Plan *chargeplan.Plan
	// Readiness lacks the depot's id, epoch and time zone.
	Readiness *wire.DepotReadiness
	// Chargers is indexed like Layout.Chargers.
	Layout   *layout.Layout
	Chargers []ChargerResult
	// Failure has the cause and the stack of a panic, after which the result is that of a simpler method.
	Failure string
	// ValidUntil is when time alone changes a vehicle's state, or unit.DistantFuture.
	ValidUntil unit.Instant

	memory        memory
	isUnconfirmed map[*wire.VehicleReadiness]bool
}

// GetUnconfirmedVehicles returns the vehicles that are, or may be, at a charger that has not described its vehicle to this owner. r may be nil.
func (r *Result) GetUnconfirmedVehicles() map[*wire.VehicleReadiness]bool {
	if r == nil {
		return nil
	}
	return r.isUnconfirmed
}

// ChargerResult is the part of a Result that concerns one charger.
type ChargerResult struct {
	// VehicleKey is that of the Input's Charger.
	VehicleKey uint64
	// Planned is nil unless the charger demands current.
	Planned *chargeplan.Vehicle
	// Vehicles has those that are plugged in.
	Vehicles []*wire.VehicleReadiness
	// ExpectedArrival is that of the next departure that names the charger, or 0.
	ExpectedArrival unit.StoreTime
	// IsPowerKnown is set if the plugged vehicles are known to accept their maximum.
	IsPowerKnown bool
	// SteadyAmps is that of Planned, or else of the next expected vehicle.
	SteadyAmps unit.Amps
}

// Planner holds scratch space, which any depot can reuse. The zero value is ready for use. It is not safe for concurrent use.
type Planner struct {
	core chargeplan.Planner
}

// ComputeResult plans input. A panic would otherwise stop one controller after another, so it degrades to the order, and then to equal sharing.
func (p *Planner) ComputeResult(input *Input) *Result {
	result, failure := p.tryMethod(input, input.IsIncomplete)
	if result == nil {
		result, _ = p.tryMethod(input, true)
	}
	if result == nil {
		result = &Result{Layout: input.Layout, Chargers: make([]ChargerResult, len(input.Chargers)), ValidUntil: unit.DistantFuture, Readiness: &wire.DepotReadiness{PlanKind: KindPending}}
	}
	if result.Failure = failure; failure != "" {
		result.Readiness.Problem = "the planner has failed; the controller's log has the cause"
	}
	return result
}

func (p *Planner) tryMethod(input *Input, isOrderOnly bool) (result *Result, failure string) {
	defer func() {
		if cause := recover(); cause != nil {
			p.core, failure = chargeplan.Planner{}, fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
	}()
	d := newDepot(input)
	snapshot := d.buildSnapshot()
	if isOrderOnly {
		return d.buildResult(p.core.ComputeOrder(snapshot), KindOrder), ""
	}
	return d.buildResult(p.computePlan(d, snapshot), KindFull), ""
}

// computePlan defers only as far as that leaves room for a vehicle with the depot's default on each vacant charger.
// Those may never come, so they must not cause shedding or a forecast shortfall.
func (p *Planner) computePlan(d *depot, snapshot *chargeplan.Snapshot) *chargeplan.Plan {
	possible := d.listPossibleSessions()
	if !snapshot.Objective.DefersCharging() || len(possible) == 0 {
		return p.core.ComputePlan(snapshot)
	}
	extended := *snapshot
	extended.Sessions = slices.Concat(snapshot.Sessions, possible)
	if plan := p.core.ComputePlan(&extended); !plan.LacksCapacity() {
		return plan
	}
	snapshot.Objective = chargeplan.ObjectiveNone
	return p.core.ComputePlan(snapshot)
}

// depot is the work on one Input.
type depot struct {
	*Input
	location   *time.Location
	departures departureIndex
	// stays has the plugged vehicles by charger, and then the others by departure.
	stays []*stay
	// isOccupied is indexed by charger.
	isOccupied []bool
	memory     memory
	// groups has the stays of each of the snapshot's sessions.
	groups []group
	// These two are as in a chargeplan.Snapshot.
	limits       *policy.Limits
	limitChanges []chargeplan.LimitChange
	// problem is as in a wire.DepotReadiness.
	problem string
}

func newDepot(input *Input) *depot {
	d := &depot{Input: input, location: cmp.Or(input.Location, time.UTC), isOccupied: make([]bool, len(input.Chargers))}
	d.departures = newDepartureIndex(input.Items)
	d.memory.models = map[vehicleModel]int64{}
	maps.Copy(d.memory.models, d.getPreviousMemory().models)
	d.listPluggedStays()
	d.recallSessions()
	d.matchDepartures()
	d.recordPluggedSessions()
	d.recordCompletions()
	d.listAbsentStays()
	d.limits, d.limitChanges = d.listLimits(d.Now.Add(horizon))
	d.placeExpectedStays()
	return d
}

func (d *depot) buildSnapshot() *chargeplan.Snapshot {
	s := &chargeplan.Snapshot{
		Now: d.Now, Layout: d.Layout, BaseLoad: d.Policy.BaseLoad, MeasuredBaseLoadWatts: d.MeasuredBaseLoadWatts, PeakWatts: d.PeakWatts,
		Sessions: d.listSessions(), Completions: d.memory.listCompletions(), Objective: chargeplan.Objective(d.Items.GetSettings().GetObjective()),
	}
	s.HeldAmps = make([]unit.Amps, len(d.Chargers))
	for index := range d.Chargers {
		s.HeldAmps[index] = d.Chargers[index].HeldAmps
	}
	if d.Previous != nil {
		s.Previous = d.Previous.Plan
	}
	end := d.Now.Add(horizon)
	s.Limits, s.LimitChanges = d.limits, d.limitChanges
	if s.Objective == chargeplan.ObjectiveCost {
		for _, price := range planning.ListPrices(d.Items.GetTariff(), d.Now.ToTime(), end.ToTime(), d.location) {
			s.Prices = append(s.Prices, chargeplan.Price{Start: convertTime(price.Start), End: convertTime(price.End), Amount: price.MicrosPerKWh})
		}
	}
	return s
}

func convertTime(instant time.Time) unit.StoreTime {
	return unit.StoreTime(instant.UnixMicro())
}
