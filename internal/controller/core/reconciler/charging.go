package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// These bound the time that an event waits for a plan. chargePlanSpacingPerCharger is about twenty times what a plan costs for each
	// charger, and counts for all depots of the process, so that events keep a twentieth of one processor busy at most.
	minChargePlanSpacing        = time.Second
	maxChargePlanSpacing        = 30 * time.Second
	chargePlanSpacingPerCharger = 400 * time.Microsecond
	// chargePlanTimeout is the time after which a plan that was asked for is taken as lost.
	chargePlanTimeout = 2 * time.Minute
	// answerTimeout is how long after a takeover a plan has only the order, if chargers have yet to report their vehicles.
	answerTimeout = 15 * time.Second
)

// chargingState is the reconciler's part of the charging plan. It outlasts an edit.
type chargingState struct {
	items     *planning.Depot
	peakWatts int64
	// isEnabled is set while the depot has a departure or a default, or a vehicle has sent its own. No other field below is used without it.
	isEnabled, hasOwnDeparture bool
	// trackers is indexed by Handle.
	trackers []roster.Tracker

	// result is nil until the first plan. order applies it.
	result *roster.Result
	order  *allocation.Order
	// isOutdated is set by each event that the latest input lacks. isAwaited is set until HandlePlan.
	isOutdated, isAwaited bool
	requestedAt           unit.Instant
	requestedTime         unit.StoreTime
	// hasNewDirectives is set from a change of order until the next Output.
	hasNewDirectives bool
}

// applyPlanning follows each update, after its assignment. It costs nothing for a depot without items.
func (r *Reconciler) applyPlanning(now unit.Instant, update *wire.DepotUpdate) {
	c := &r.charging
	if update.Planning == nil && (update.Assignment == nil || !c.isEnabled) {
		return
	}
	c.items, c.isOutdated = c.items.Apply(update.Planning), true
	r.updateEnablement(now)
}

// updateEnablement starts or ends the planning, and follows a new layout.
func (r *Reconciler) updateEnablement(now unit.Instant) {
	c := &r.charging
	c.isEnabled = (c.items.HasDepartures() || c.hasOwnDeparture) && r.layout.Root != layout.NoCircuit
	if !c.isEnabled {
		if c.order != nil {
			*c = chargingState{items: c.items, peakWatts: c.peakWatts}
			r.setOrder(nil)
		}
		return
	}
	if c.order != nil && r.planner.Order == c.order {
		return
	}
	// Equal sharing until the next plan would start each waiting vehicle for a moment.
	order := c.order.CloneFor(r.layout)
	if order == nil {
		order = &allocation.Order{Overlay: chargeplan.NewOverlay(r.layout)}
	}
	r.setOrder(order)
	c.isOutdated, c.isAwaited, c.requestedAt = true, false, unit.DistantPast
	for index := range r.chargers {
		r.trackCharger(now, index, nil)
	}
}

func (r *Reconciler) setOrder(order *allocation.Order) {
	if r.charging.order, r.planner.Order = order, order; r.schedule.planner != nil {
		r.schedule.planner.Order = order
	}
	r.handleOrderChange()
}

func (r *Reconciler) handleOrderChange() {
	r.needsAllocation, r.charging.hasNewDirectives = true, true
}

// IterateDirectives yields what the plan says of each charger that has a rank. A verifier counts that as operator rules.
func (r *Reconciler) IterateDirectives(yield func(chargerID string, directive chargeplan.Directive) bool) {
	if r.charging.order == nil || r.failure != nil {
		return
	}
	for index := range r.chargers {
		if directive := r.charging.order.GetDirective(index); directive.Rank > 0 && !yield(r.layout.Chargers[index].ID, directive) {
			return
		}
	}
}

// observeSessions follows a Status.
func (r *Reconciler) observeSessions(now unit.Instant, index int, observation *delivery.Observation) {
	if c := &r.charging; !c.hasOwnDeparture && roster.HasOwnDeparture(r.chargers[index].progress.Connectors) {
		c.hasOwnDeparture = true
		r.updateEnablement(now)
	}
	if r.charging.isEnabled {
		r.trackCharger(now, index, observation)
	}
}

// trackCharger accepts a nil observation.
func (r *Reconciler) trackCharger(now unit.Instant, index int, observation *delivery.Observation) {
	c, handle := &r.charging, int(r.chargers[index].handle)
	if handle >= len(c.trackers) {
		c.trackers = append(c.trackers, make([]roster.Tracker, len(r.handles)-len(c.trackers))...)
	}
	tracker, charger := &c.trackers[handle], r.describeForPlan(index)
	previousKey := tracker.VehicleKey
	if result := r.getPlanResult(); result != nil {
		charger.IsPowerKnown = result.Chargers[index].IsPowerKnown
	}
	c.isOutdated = tracker.Observe(now, &charger) || c.isOutdated
	if tracker.VehicleKey != previousKey && c.order.GetDirective(index).Rank > 0 {
		c.order.Overlay.RemoveSession(index)
		r.handleOrderChange()
	}
	if observation != nil && observation.Sample.IsDated {
		tracker.RecordSample(observation.Sample.HighestAmps, observation.Sample.SampledAt)
	}
}

// describeForPlan leaves out the Tracker, and does not clone the connectors.
func (r *Reconciler) describeForPlan(index int) roster.Charger {
	c := &r.chargers[index]
	charger := roster.Charger{
		Demand: c.progress.Demand, Connectors: c.progress.Connectors, LimitAmps: r.getLimitInForce(index),
		IsUncontrolled: c.condition == allocation.Silent, IsFast: r.isFast[index], HasAnswered: c.progress.Authority.IsFenced(),
	}
	if !charger.HasAnswered && !charger.IsUncontrolled {
		charger.LimitAmps = c.progress.GrantedAmps
	}
	switch charger.DrawsNothing, charger.IsUnreachable = c.demandLimit.IsLast, c.progress.GetState() == delivery.Silent; {
	case charger.IsUnreachable:
		charger.AssuredAmps, charger.HeldAmps = min(charger.LimitAmps, r.getFallbackInForce(index)), r.ledger.GetAccount(index).GetLastingExposure()
		if !c.progress.Authority.IsBound() { // No device has ever connected.
			charger.AssuredAmps = 0
		}
	case charger.IsUncontrolled:
		charger.HeldAmps = r.ledger.GetAccount(index).GetSteppedExposure()
		charger.AssuredAmps, charger.FollowsLimits = charger.HeldAmps, !c.progress.IsRefusing && !c.progress.Authority.IsOverdrawing()
	}
	return charger
}

// SetPeakWatts records the highest 15-minute mean of the depot's billing period so far, metered base load included.
func (r *Reconciler) SetPeakWatts(watts int64) {
	r.charging.peakWatts = watts
}

// getPlanTime returns the store's clock as well as it is known.
func (r *Reconciler) getPlanTime(now unit.Instant) unit.StoreTime {
	if !r.clock.IsKnown() {
		return r.clock.GetPassedTime()
	}
	return r.clock.GetNominalStoreTime(now)
}

// ageOrder lets the plan expire. Plans are that late only if the caller computes none.
func (r *Reconciler) ageOrder(now unit.Instant) {
	if order := r.charging.order; order != nil && order.Advance(r.getPlanTime(now)) {
		r.handleOrderChange()
	}
}

// requestPlan returns nil unless a plan is due. It follows the grants, so that no cut waits for its copies.
func (r *Reconciler) requestPlan(now unit.Instant) *roster.Input {
	c := &r.charging
	if !c.isEnabled {
		return nil
	}
	planTime, elapsed := r.getPlanTime(now), now.Sub(c.requestedAt)
	// Periods are aligned with the store's clock, as prices and a meter's intervals are.
	const period = unit.StoreTime(chargeplan.Interval / time.Microsecond)
	isPeriodOver := planTime/period != c.requestedTime/period
	c.isOutdated = c.isOutdated || !c.isAwaited && c.result != nil && now >= c.result.ValidUntil
	if planTime == 0 || c.isAwaited && elapsed < chargePlanTimeout || !c.isOutdated && !isPeriodOver || elapsed < minChargePlanSpacing {
		return nil
	}
	if elapsed < r.getChargePlanSpacing() && c.result != nil && c.result.Readiness.PlanKind == roster.KindFull {
		return nil
	}
	input := &roster.Input{
		Now: planTime, Instant: now, Layout: r.layout, Items: c.items, Location: r.schedule.calendar.Location, PeakWatts: c.peakWatts, Previous: c.result,
		Policy: r.policy.Clone(), Scheduled: r.schedule.rules.Clone(), Chargers: make([]roster.Charger, len(r.chargers)), IsIncomplete: !r.clock.IsKnown(),
	}
	if reading := r.meters.readings.Find(r.layout.Root); reading != nil && reading.State == meter.Valid {
		input.MeasuredBaseLoadWatts = reading.NetWatts
	}
	c.hasOwnDeparture = false
	for index := range r.chargers {
		r.trackCharger(now, index, nil)
		charger := r.describeForPlan(index)
		charger.Connectors, charger.Tracker = slices.Clone(charger.Connectors), c.trackers[r.chargers[index].handle].Clone()
		input.Chargers[index] = charger
		input.IsIncomplete = input.IsIncomplete || !charger.HasAnswered && !charger.IsUncontrolled && now.Sub(r.startedAt) < answerTimeout
		c.hasOwnDeparture = c.hasOwnDeparture || roster.HasOwnDeparture(charger.Connectors)
	}
	if r.updateEnablement(now); !c.isEnabled {
		return nil
	}
	c.isOutdated, c.isAwaited, c.requestedAt, c.requestedTime = input.IsIncomplete, true, now, planTime
	return input
}

func (r *Reconciler) getChargePlanSpacing() time.Duration {
	spacing := time.Duration(len(r.chargers)) * chargePlanSpacingPerCharger
	if r.config.CountDepots != nil {
		spacing *= time.Duration(r.config.CountDepots())
	}
	return min(spacing, maxChargePlanSpacing)
}

// HandlePlan applies the result of an Output.PlanInput. A Step must follow. It ignores the result of any but the latest input.
func (r *Reconciler) HandlePlan(input *roster.Input, result *roster.Result) {
	c := &r.charging
	if r.failure != nil || !c.isAwaited || input.Layout != r.layout || input.Instant != c.requestedAt {
		return
	}
	defer r.recoverFailure()
	c.result, c.isAwaited = result, false
	r.handleOrderChange()
	c.order.SetPlan(result.Plan, input.Now)
	for index := range r.chargers {
		if result.Chargers[index].VehicleKey != r.getVehicleKey(index) {
			c.order.Overlay.RemoveSession(index)
		}
	}
}

// getPlanResult returns nil unless there is one for the present layout.
func (r *Reconciler) getPlanResult() *roster.Result {
	if result := r.charging.result; result != nil && result.Layout == r.layout {
		return result
	}
	return nil
}

// getVehicleKey returns the roster.Tracker's, or 0 without a plan.
func (r *Reconciler) getVehicleKey(index int) uint64 {
	if !r.charging.isEnabled {
		return 0
	}
	return r.charging.trackers[r.chargers[index].handle].VehicleKey
}

// getUrgencyRank returns the plan's order from 1, or 0 for a charger that shares equally.
func (r *Reconciler) getUrgencyRank(index int) int {
	return r.charging.order.GetDirective(index).Rank
}

// getExpectedArrival returns when a vehicle is due at the charger, or 0.
func (r *Reconciler) getExpectedArrival(index int) unit.StoreTime {
	if result := r.getPlanResult(); result != nil {
		return result.Chargers[index].ExpectedArrival
	}
	return 0
}

// getSteadyAmps returns the constant current that meets the need of the charger's present or next vehicle by its departure, or 0.
func (r *Reconciler) getSteadyAmps(index int) unit.Amps {
	if result := r.getPlanResult(); result != nil {
		return result.Chargers[index].SteadyAmps
	}
	return 0
}

// GetReadiness returns the latest plan's forecast. The caller must not modify what its fields refer to.
func (r *Reconciler) GetReadiness() *wire.DepotReadiness {
	readiness := &wire.DepotReadiness{PlanKind: roster.KindNone}
	switch c := &r.charging; {
	case c.result != nil && r.failure == nil:
		readiness = roster.CopyReadiness(c.result.Readiness)
	case c.isEnabled:
		readiness.PlanKind = roster.KindPending
	}
	readiness.DepotId, readiness.Epoch, readiness.TimeZone = r.depotID, uint64(r.epoch), r.schedule.timeZone
	return readiness
}

func (r *Reconciler) summarizePlan(summary *wire.DepotSummary) {
	if result := r.charging.result; result != nil {
		readiness := result.Readiness
		summary.PlannedVehicleCount, summary.ShortVehicleCount = readiness.VehicleCount, readiness.ShortCount
		summary.ShortfallWh, summary.IsPlanInfeasible = readiness.ShortfallWh, readiness.IsInfeasible
	}
}
