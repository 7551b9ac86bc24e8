package report

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// explainPlan returns nil unless the charging plan gives the charger less than it would have without one.
func (e *explainer) explainPlan(index int) *wire.Constraint {
	directive, targetAmps := e.Order.GetDirective(index), e.Chargers[index].TargetAmps
	if directive.Rank == 0 || e.Plan == nil {
		return nil
	}
	if e.equalShares == nil {
		p := allocation.NewPlanner(e.Layout, e.Demands, e.IsFast)
		p.Allocate(&e.Policy.Limits, e.Loads)
		e.equalShares = p.Targets
	}
	if targetAmps >= e.equalShares[index] {
		return nil
	}
	constraint := &wire.Constraint{
		Kind: "plan", Amps: int32(targetAmps), PlanReason: string(e.Plan.GetWaitReason(index, targetAmps, directive.CeilingAmps != unit.Unlimited)),
	}
	if planned := e.Plan.Chargers[index].Planned; planned != nil && targetAmps == 0 {
		constraint.StartUnixMicros, constraint.CircuitId = int64(planned.Start), planned.LimitingCircuit
	}
	return constraint
}

// listPlannedVehicles returns the forecast for the charger's vehicles, unless one has been plugged in or out since.
func (s *Snapshot) listPlannedVehicles(index int) []*wire.VehicleReadiness {
	if s.Plan == nil || s.Plan.Chargers[index].VehicleKey != s.Chargers[index].VehicleKey {
		return nil
	}
	return s.Plan.Chargers[index].Vehicles
}
