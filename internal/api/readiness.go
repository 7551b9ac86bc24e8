package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// fleetReadinessTimeout allows a controller to report on thousands of depots.
const fleetReadinessTimeout = 2 * time.Second

// planKindNone is the plan of a depot without a departure or a default.
const planKindNone = "none"

var statesBySeverity = []client.ReadinessState{client.ReadinessShort, client.ReadinessUnknown, client.ReadinessOnTrack, client.ReadinessReady}

func (s *server) registerReadinessOperations(r *router) {
	register(r, operation{
		id: "get-depot-readiness", route: "GET /v1/depots/{id}/readiness", summary: "Forecast each vehicle's energy at departure, and the depot's load",
	}, s.getDepotReadiness)
	register(r, operation{
		id: "get-fleet-readiness", route: "GET /v1/readiness", summary: "List the vehicles of all depots that will be short, the worst first",
	}, s.getFleetReadiness)
}

// checkNodeCutOff is checkCutOff for a query whose answers do not show whether their controllers reach the store.
func (s *server) checkNodeCutOff(ctx context.Context) error {
	if s.store.IsDirectoryFresh() {
		return nil
	}
	return s.checkCutOff(fetchSummaries(ctx, s.directory.getLatest()))
}

func (s *server) getDepotReadiness(ctx context.Context, caller *wire.Token, input *idInput) (*output[client.DepotReadiness], error) {
	if err := cmp.Or(s.checkDepotExists(ctx, caller, input.ID), s.checkNodeCutOff(ctx)); err != nil {
		return nil, err
	}
	report, err := retryAcrossOwners(ctx, s.directory, func(ctx context.Context, d *directory) (*wire.DepotReadiness, error) {
		entry := d.depots[input.ID]
		owner, err := d.findOwner(input.ID)
		if err != nil {
			return nil, err
		}
		ctx, cancel := newOwnerContext(ctx, ownerCallTimeout)
		defer cancel()
		response, err := owner.GetReadiness(ctx, &wire.GetReadinessRequest{DepotIds: []string{input.ID}})
		switch {
		case err != nil:
			return nil, fmt.Errorf("controller %s: %w", entry.Owner, err)
		case len(response.Depots) == 0 || response.Depots[0].Epoch < entry.Epoch:
			return nil, fmt.Errorf("controller %s has not yet started epoch %d", entry.Owner, entry.Epoch)
		}
		return response.Depots[0], nil
	})
	if err != nil {
		return nil, err
	}
	readiness := client.DepotReadiness{ReadinessSummary: summarizeReadiness(report), Vehicles: listVehicleReadiness(report), Load: convertAll(report.Load, convertLoadForecast)}
	slices.SortStableFunc(readiness.Vehicles, compareReadiness)
	return &output[client.DepotReadiness]{readiness}, nil
}

type fleetReadinessInput struct {
	All   bool   `query:"all" doc:"Also lists the vehicles that are ready or on track"`
	Limit uint32 `query:"limit" default:"1000" minimum:"1" maximum:"10000" doc:"The most vehicles to list"`
}

func (s *server) getFleetReadiness(ctx context.Context, caller *wire.Token, input *fleetReadinessInput) (*output[client.FleetReadiness], error) {
	if err := s.checkNodeCutOff(ctx); err != nil {
		return nil, err
	}
	d := s.directory.getLatest()
	unreported := maps.Clone(d.depots)
	maps.DeleteFunc(unreported, func(id string, entry *wire.DepotEntry) bool { return !caller.CanAccessDepot(id, entry.Labels) })
	groups := d.groupByOwner(maps.Keys(unreported))
	responses := callControllers(ctx, d, maps.Keys(groups), fleetReadinessTimeout,
		func(ctx context.Context, name string, controller rpc.ControllerClient) (*wire.GetReadinessResponse, error) {
			return controller.GetReadiness(ctx, &wire.GetReadinessRequest{DepotIds: groups[name], OmitsLoad: true, OmitsReadyVehicles: !input.All, MaxVehicleCount: input.Limit})
		})
	fleet := client.FleetReadiness{Depots: []client.ReadinessSummary{}, Vehicles: []client.VehicleReadiness{}}
	for _, response := range responses {
		for _, report := range response.Depots {
			if entry := unreported[report.DepotId]; entry == nil || report.Epoch < entry.Epoch {
				continue
			}
			if delete(unreported, report.DepotId); report.PlanKind != planKindNone {
				fleet.Depots, fleet.Vehicles = append(fleet.Depots, summarizeReadiness(report)), append(fleet.Vehicles, listVehicleReadiness(report)...)
				fleet.OmittedVehicleCount += int(report.VehicleCount)
			}
		}
	}
	slices.SortFunc(fleet.Depots, func(a, b client.ReadinessSummary) int {
		return cmp.Or(cmp.Compare(b.ShortfallWh, a.ShortfallWh), cmp.Compare(a.Depot, b.Depot))
	})
	slices.SortFunc(fleet.Vehicles, compareReadiness)
	fleet.Vehicles = fleet.Vehicles[:min(len(fleet.Vehicles), int(input.Limit))]
	fleet.OmittedVehicleCount -= len(fleet.Vehicles)
	fleet.UnreportedDepots = slices.Sorted(maps.Keys(unreported))
	return &output[client.FleetReadiness]{fleet}, nil
}

func compareReadiness(a, b client.VehicleReadiness) int {
	if order := cmp.Or(
		cmp.Compare(slices.Index(statesBySeverity, a.State), slices.Index(statesBySeverity, b.State)),
		cmp.Compare(b.ShortfallWh, a.ShortfallWh),
		cmp.Or(a.DepartureTime, &maxJSONTime).Compare(*cmp.Or(b.DepartureTime, &maxJSONTime)),
	); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Depot, b.Depot), cmp.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.Charger, b.Charger), cmp.Compare(a.Connector, b.Connector))
}

// convertOptionalMicros returns nil for 0.
func convertOptionalMicros(unixMicros int64) *time.Time {
	if unixMicros == 0 {
		return nil
	}
	return new(clampTime(time.UnixMicro(unixMicros).UTC().Truncate(time.Second)))
}

func summarizeReadiness(report *wire.DepotReadiness) client.ReadinessSummary {
	return client.ReadinessSummary{
		Depot: report.DepotId, TimeZone: cmp.Or(report.TimeZone, "UTC"), Plan: report.PlanKind, PlanTime: convertOptionalMicros(report.PlannedUnixMicros),
		Objective: report.Objective, Problem: report.Problem, IsInfeasible: report.IsInfeasible, DeficitWh: report.DeficitWh,
		VehicleCount: report.VehicleCount, ShortCount: report.ShortCount, ShortfallWh: report.ShortfallWh,
	}
}

func listVehicleReadiness(report *wire.DepotReadiness) []client.VehicleReadiness {
	return convertAll(report.Vehicles, func(vehicle *wire.VehicleReadiness) client.VehicleReadiness {
		return convertVehicleReadiness(report.DepotId, vehicle)
	})
}

func convertVehicleReadiness(depotID string, v *wire.VehicleReadiness) client.VehicleReadiness {
	return client.VehicleReadiness{
		Depot: depotID, Departure: v.DepartureId, Vehicle: v.VehicleId, Charger: v.ChargerId, Connector: v.ConnectorId,
		Source: v.Source, State: client.ReadinessState(v.State), IsPlugged: v.IsPlugged,
		ArrivalTime: convertOptionalMicros(v.ArrivalUnixMicros), DepartureTime: convertOptionalMicros(v.DepartureUnixMicros),
		StartTime: convertOptionalMicros(v.StartUnixMicros), FinishTime: convertOptionalMicros(v.FinishUnixMicros),
		NeededWh: v.NeededWh, DeliveredWh: v.DeliveredWh, ExpectedWh: v.ExpectedWh, ShortfallWh: v.ShortfallWh, ChargePercent: v.ChargePercent, TargetPercent: v.TargetPercent,
		ShortfallReason: v.ShortfallReason, LimitingCircuit: v.LimitingCircuitId, WaitReason: v.WaitReason, Rank: v.Rank, IsShed: v.IsShed, Problem: v.Problem,
	}
}

func convertLoadForecast(load *wire.LoadForecast) client.LoadForecast {
	return client.LoadForecast{
		StartTime: time.UnixMicro(load.StartUnixMicros).UTC(), EndTime: time.UnixMicro(load.EndUnixMicros).UTC(),
		ChargerWatts: load.ChargerWatts, CapacityWatts: load.CapacityWatts, BaseLoadWatts: load.BaseLoadWatts,
	}
}
