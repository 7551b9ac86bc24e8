package roster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// These are the values of wire.DepotReadiness.PlanKind.
const (
	KindNone    = "none"
	KindPending = "pending"
	KindOrder   = "order"
	KindFull    = "full"
)

// These are the values of wire.VehicleReadiness.State.
const (
	StateReady   = "ready"
	StateOnTrack = "on_track"
	StateShort   = "short"
	StateUnknown = "unknown"
)

// These add to the chargeplan.ShortfallReason values.
const (
	shortfallNotPlugged = "not_plugged"
	shortfallFault      = "fault"
	shortfallStopped    = "stopped"
)

// reconnectTimeout is the time for which an unreachable charger is expected back, as after a gateway's restart. Its vehicles are unknown meanwhile.
const reconnectTimeout = 30 * time.Second

var statesBySeverity = []string{StateShort, StateUnknown, StateOnTrack, StateReady}

// mayReconnect reports whether a charger has been unreachable for less than reconnectTimeout.
func (d *depot) mayReconnect(charger int) bool {
	c := &d.Chargers[charger]
	return c.IsUnreachable && d.Instant.Sub(c.unreachableSince) < reconnectTimeout
}

func (d *depot) buildResult(plan *chargeplan.Plan, kind string) *Result {
	readiness := &wire.DepotReadiness{
		PlannedUnixMicros: int64(d.Now), PlanKind: kind, Objective: d.Items.GetSettings().GetObjective(), Problem: cmp.Or(plan.Problem, d.problem),
		IsInfeasible: plan.IsInfeasible, DeficitWh: plan.DeficitWh,
	}
	result := &Result{Plan: plan, Readiness: readiness, Layout: d.Layout, Chargers: make([]ChargerResult, len(d.Chargers)), memory: d.memory}
	result.ValidUntil = unit.DistantFuture
	for index := range d.Chargers {
		if result.Chargers[index].VehicleKey = d.Chargers[index].VehicleKey; d.mayReconnect(index) {
			result.ValidUntil = min(result.ValidUntil, d.Chargers[index].unreachableSince.Add(reconnectTimeout))
		}
	}
	groupIndexes := make(map[*stay]int, len(d.stays))
	for index, g := range d.groups {
		for _, s := range g.stays {
			if groupIndexes[s] = index; s.isPlugged {
				result.Chargers[s.charger].Planned, result.Chargers[s.charger].IsPowerKnown = &plan.Vehicles[index], d.isPowerKnown(s)
			}
		}
	}
	result.isUnconfirmed = map[*wire.VehicleReadiness]bool{}
	unidentifiedIndex := slices.IndexFunc(d.stays, func(s *stay) bool { return s.departure == nil && d.isUnconfirmed(s) })
	for _, s := range d.stays {
		v, steadyAmps := d.describeStay(s), unit.Amps(0)
		if index, isPlanned := groupIndexes[s]; isPlanned {
			steadyAmps = plan.Vehicles[index].SteadyAmps
			d.addForecast(v, s, &d.groups[index], &plan.Vehicles[index])
		} else {
			addFinalState(v, s)
		}
		if d.qualifyState(v, s, unidentifiedIndex) {
			result.isUnconfirmed[v] = true
		}
		if readiness.Vehicles = append(readiness.Vehicles, v); v.State == StateShort {
			readiness.ShortCount, readiness.ShortfallWh = readiness.ShortCount+1, readiness.ShortfallWh+v.ShortfallWh
		}
		if s.charger != noCharger {
			d.addToCharger(&result.Chargers[s.charger], s, v, steadyAmps)
		}
	}
	readiness.VehicleCount = int32(len(readiness.Vehicles))
	slices.SortStableFunc(readiness.Vehicles, func(a, b *wire.VehicleReadiness) int {
		// This is the api's order, so that a limit keeps the same vehicles. As unsigned, an unknown departure of 0 sorts last.
		return cmp.Or(
			slices.Index(statesBySeverity, a.State)-slices.Index(statesBySeverity, b.State), cmp.Compare(b.ShortfallWh, a.ShortfallWh),
			cmp.Compare(uint64(a.DepartureUnixMicros-1), uint64(b.DepartureUnixMicros-1)),
			cmp.Compare(a.VehicleId, b.VehicleId), cmp.Compare(a.ChargerId, b.ChargerId), cmp.Compare(a.ConnectorId, b.ConnectorId),
		)
	})
	for _, load := range plan.Load {
		readiness.Load = append(readiness.Load, &wire.LoadForecast{
			StartUnixMicros: int64(load.Start), EndUnixMicros: int64(load.End),
			ChargerWatts: load.ChargerWatts, CapacityWatts: load.CapacityWatts, BaseLoadWatts: load.BaseLoadWatts,
		})
	}
	return result
}

// qualifyState makes a state unknown that rests on a missing report. It reports whether v is as in GetUnconfirmedVehicles.
// unidentifiedIndex is that of a stay whose vehicle is not reported yet, or -1.
func (d *depot) qualifyState(v *wire.VehicleReadiness, s *stay, unidentifiedIndex int) (isUnconfirmed bool) {
	if v.State == StateShort && s.isDoubtful {
		setUnknown(v, "it is not plugged in, and its last session may have been for an earlier departure")
	}
	if v.State == StateShort && s.mayBeReplugged && s.departure == nil && s.recognized == nil && !s.isFaulted {
		setUnknown(v, "it may have had the previous session of its connector, but its tag is not registered")
	}
	switch {
	case s.charger != noCharger && d.mayReconnect(s.charger) && v.State != StateReady && (v.State != StateOnTrack || !s.isPlugged):
		setUnknown(v, fmt.Sprintf("charger %q does not answer", d.Layout.Chargers[s.charger].ID))
		return true
	case unidentifiedIndex >= 0 && !s.isPlugged && !s.hasLeft && v.VehicleId != "" && s.arrival <= d.Now:
		if v.State == StateShort || v.State == StateOnTrack {
			setUnknown(v, fmt.Sprintf("it may be at charger %q, which has not reported its vehicle", d.Layout.Chargers[d.stays[unidentifiedIndex].charger].ID))
		}
		return true
	}
	return d.isUnconfirmed(s)
}

// isUnconfirmed reports whether only a demand shows the stay, since its charger has yet to list its vehicles to this owner.
func (d *depot) isUnconfirmed(s *stay) bool {
	if !s.isPlugged {
		return false
	}
	c := &d.Chargers[s.charger]
	return len(c.Connectors) == 0 && (!c.HasAnswered || d.Layout.Chargers[s.charger].OCPP != nil)
}

func (d *depot) addToCharger(c *ChargerResult, s *stay, v *wire.VehicleReadiness, steadyAmps unit.Amps) {
	switch {
	case s.isPlugged:
		c.Vehicles, c.SteadyAmps = append(c.Vehicles, v), max(c.SteadyAmps, steadyAmps)
	case s.isExpected() && c.ExpectedArrival == 0:
		if c.ExpectedArrival = cmp.Or(s.arrival, d.Now); c.Planned == nil {
			c.SteadyAmps = steadyAmps
		}
	}
}

// CopyReadiness returns a copy that shares the vehicles and the load.
func CopyReadiness(r *wire.DepotReadiness) *wire.DepotReadiness {
	return &wire.DepotReadiness{
		PlannedUnixMicros: r.PlannedUnixMicros, PlanKind: r.PlanKind, Objective: r.Objective, Problem: r.Problem, IsInfeasible: r.IsInfeasible, DeficitWh: r.DeficitWh,
		VehicleCount: r.VehicleCount, ShortCount: r.ShortCount, ShortfallWh: r.ShortfallWh, Vehicles: r.Vehicles, Load: r.Load,
	}
}

func (d *depot) describeStay(s *stay) *wire.VehicleReadiness {
	v := &wire.VehicleReadiness{
		DepartureId: s.departure.GetId(), VehicleId: cmp.Or(s.vehicle.GetId(), s.departure.GetVehicleId()), ChargerId: s.departure.GetChargerId(),
		ConnectorId: s.connectorID, Source: s.source, IsPlugged: s.isPlugged, DepartureUnixMicros: int64(s.leavesAt),
		NeededWh: s.getNeededWh(), DeliveredWh: s.deliveredWh, ExpectedWh: s.deliveredWh, ChargePercent: s.chargePercent,
	}
	if s.targetPercent > 0 {
		v.TargetPercent = new(s.targetPercent)
	}
	if s.isPlugged {
		v.ChargerId = d.Layout.Chargers[s.charger].ID
	} else {
		v.ArrivalUnixMicros = int64(s.arrival)
	}
	return v
}

func setShort(v *wire.VehicleReadiness, shortfallWh int64, reason string) {
	v.State, v.ShortfallWh, v.ShortfallReason, v.ExpectedWh = StateShort, shortfallWh, reason, v.NeededWh-shortfallWh
}

func setUnknown(v *wire.VehicleReadiness, problem string) {
	v.State, v.Problem, v.ShortfallWh, v.ShortfallReason, v.ExpectedWh, v.FinishUnixMicros = StateUnknown, problem, 0, "", v.DeliveredWh, 0
}

// addFinalState is for a vehicle that will draw nothing more unless somebody acts.
func addFinalState(v *wire.VehicleReadiness, s *stay) {
	reason := shortfallStopped
	if s.isFaulted {
		reason = shortfallFault
	}
	switch fullness := s.getFullness(); {
	case fullness == full:
		v.State = StateReady
	case s.problem != "":
		setUnknown(v, s.problem)
	case fullness == possiblyFull:
		setUnknown(v, "the vehicle has stopped below its need, and nothing shows whether it is full")
	case v.NeededWh == 0 || s.leavesAt == 0:
		v.State, v.Problem = StateUnknown, "the vehicle draws no current, and its need or its departure is unknown"
	default:
		setShort(v, v.NeededWh-v.DeliveredWh, reason)
	}
}

func (d *depot) addForecast(v *wire.VehicleReadiness, s *stay, g *group, planned *chargeplan.Vehicle) {
	v.Rank, v.IsShed, v.WaitReason, v.LimitingCircuitId = int32(planned.Rank), planned.IsShed, string(planned.WaitReason), planned.LimitingCircuit
	v.StartUnixMicros, v.FinishUnixMicros = int64(planned.Start), int64(min(planned.Finish, cmp.Or(s.leavesAt, planned.Finish)))
	missingWh, shortfallWh := v.NeededWh-v.DeliveredWh, g.getShortfallWh(s, planned)
	isOverdue := !s.isPlugged && s.arrival <= d.Now
	switch {
	case s.isPlugged && s.hasStopped, s.isFaulted, s.getFullness() != notFull:
		addFinalState(v, s)
	case s.leavesAt == 0:
		v.State, v.Problem = StateUnknown, "no departure is known"
	case v.NeededWh == 0 && s.targetPercent > 0:
		v.State, v.Problem = StateUnknown, "target_percent needs the battery's size and the state of charge, or else energy_wh"
	case isOverdue && d.mayBeCharged(s):
		v.State, v.Problem = StateUnknown, fmt.Sprintf("charger %q reports no vehicle, but it reports a full one as unplugged too", v.ChargerId)
	case s.leavesAt <= d.Now && v.NeededWh > 0:
		if v.State = StateReady; missingWh > s.getToleranceWh() {
			setShort(v, missingWh, string(chargeplan.ShortfallTime))
		}
	case isOverdue && planned.Problem != "" && v.NeededWh > 0:
		setShort(v, missingWh, shortfallNotPlugged)
	case planned.Problem != "" || v.NeededWh == 0:
		v.State, v.Problem = StateUnknown, cmp.Or(planned.Problem, "the needed energy is unknown")
	case shortfallWh <= s.getToleranceWh() && d.lacksStationShare(s, g):
		d.addStationForecast(v, s, g)
	case shortfallWh <= s.getToleranceWh() && s.needsFastCharger:
		setUnknown(v, "it has no charger yet, and some of the free ones are too slow for it")
	case shortfallWh <= s.getToleranceWh() && (planned.IsShed || shortfallWh > 0 && planned.ShortfallReason == chargeplan.ShortfallCapacity):
		setUnknown(v, "it has its need only if the other vehicles take no more than forecast")
	case shortfallWh <= s.getToleranceWh() && planned.PossibleShortfallWh-planned.ShortfallWh > s.getToleranceWh():
		setUnknown(v, "it has its need only if unknown needs are low, declared ones are too high, or it can charge after the 48 hours of the forecast")
	case shortfallWh <= s.getToleranceWh() && d.restsOnOtherVehicles(s, planned):
		setUnknown(v, "it has not drawn current yet, and has its need only if it uses as many phases as the other vehicles with its battery_kwh and max_amps")
	case shortfallWh <= s.getToleranceWh():
		v.State, v.ExpectedWh = StateOnTrack, v.NeededWh-shortfallWh
	case planned.ShortfallReason == chargeplan.ShortfallUncontrolled && d.Chargers[planned.Charger].FollowsLimits && d.hasRisingCap(planned.Charger, s.leavesAt):
		setUnknown(v, "it has its need only if its uncontrolled charger gets a higher limit when a cap ends")
	case isOverdue && planned.ShortfallReason == chargeplan.ShortfallTime:
		setShort(v, min(shortfallWh, missingWh), shortfallNotPlugged)
	default:
		setShort(v, min(shortfallWh, missingWh), string(planned.ShortfallReason))
	}
}

// mayBeCharged reports whether an absent vehicle may have been filled before this owner's first plan, on firmware that reports no connectors.
func (d *depot) mayBeCharged(s *stay) bool {
	if s.hasLeft || s.charger == noCharger {
		return false
	}
	c := &d.Chargers[s.charger]
	return len(c.Connectors) == 0 && c.Demand.EnergyWh > 0 && c.sessionCount == 0
}

// GetWaitReason returns the wire.Constraint.PlanReason of a charger to which the plan gives less than its equal share.
func (r *Result) GetWaitReason(charger int, targetAmps unit.Amps, hasCeilings bool) chargeplan.WaitReason {
	switch planned := r.Chargers[charger].Planned; {
	case planned == nil:
		return chargeplan.WaitOrder
	case planned.IsShed:
		return chargeplan.WaitShed
	case !hasCeilings || targetAmps < planned.CeilingAmps:
		return chargeplan.WaitOrder
	}
	return chargeplan.Objective(r.Readiness.Objective).GetCeilingReason()
}
