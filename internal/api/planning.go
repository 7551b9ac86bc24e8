package api

import (
	"context"
	"reflect"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// tariffBodyBytes holds planning.MaxDatedPriceCount prices as indented JSON.
const tariffBodyBytes = 1 << 20

func (s *server) registerPlanningOperations(r *router) {
	registerItem(r, "/v1/departures/{id}", "departure", "a departure", planning.KindDeparture, decodeDeparture, s.putDeparture)
	registerItem(r, "/v1/vehicles/{id}", "vehicle", "a vehicle", planning.KindVehicle, decodeVehicle, s.putVehicle)
	registerItem(r, "/v1/depots/{id}/plan-settings", "plan-settings", "a depot's default departure and objective", planning.KindSettings, decodeSettings, s.putSettings)
	registerItem(r, "/v1/depots/{id}/tariff", "tariff", "a depot's tariff", planning.KindTariff, decodeTariff, s.putTariff)
	register(r, operation{
		id: "apply-departure-batch", route: "POST /v1/departures:batch", summary: "Put and delete departures atomically",
		access: accessPlanner, bodyType: reflect.TypeFor[client.DepartureBatch](), maxBodyBytes: largeBodyBytes,
	}, s.applyDepartureBatch)
	register(r, operation{
		id: "apply-vehicle-batch", route: "POST /v1/vehicles:batch", summary: "Put and delete vehicles atomically",
		access: accessPlanner, bodyType: reflect.TypeFor[client.VehicleBatch](), maxBodyBytes: largeBodyBytes,
	}, s.applyVehicleBatch)
	register(r, operation{id: "list-departures", route: "GET /v1/departures", summary: "List departures in id order"}, s.listDepartures)
	register(r, operation{id: "list-vehicles", route: "GET /v1/vehicles", summary: "List vehicles in id order"}, s.listVehicles)
}

// registerItem adds PUT, GET and DELETE for one kind of item. name ends their operation ids, and subject their summaries.
func registerItem[Body any](r *router, path, name, subject string, kind wire.PlanningKind, decode func(*wire.PlanningItem) Body,
	put func(context.Context, *wire.Token, *putItemInput) (*itemWriteOutput, error),
) {
	putOperation := operation{id: "put-" + name, route: "PUT " + path, summary: "Create or replace " + subject, access: accessPlanner, bodyType: reflect.TypeFor[Body]()}
	if kind == planning.KindTariff {
		putOperation.access, putOperation.maxBodyBytes = accessTariff, tariffBodyBytes
	}
	register(r, putOperation, put)
	register(r, operation{id: "delete-" + name, route: "DELETE " + path, summary: "Delete " + subject, access: accessPlanner},
		func(ctx context.Context, caller *wire.Token, input *deleteInput) (*itemWriteOutput, error) {
			return r.writeItem(ctx, caller, input.WriteParameters, input.VersionParameters, &wire.PlanningOperation{Kind: kind, Id: input.ID}, nil, nil)
		})
	register(r, operation{id: "get-" + name, route: "GET " + path, summary: "Get " + subject, isLookup: kind != planning.KindTariff},
		func(ctx context.Context, caller *wire.Token, input *idInput) (*versionedOutput[Body], error) {
			filter := &wire.PlanningFilter{Kind: kind, Id: input.ID}
			if kind == planning.KindSettings || kind == planning.KindTariff {
				filter.DepotId = input.ID
			}
			result, err := r.readItems(ctx, caller, filter)
			if err != nil {
				return nil, err
			}
			item := result.PlanningItems[0]
			return newVersionedOutput(planning.GetHeader(item).Version, decode(item)), nil
		})
}

func decodeDeparture(item *wire.PlanningItem) client.Departure {
	return planning.DecodeDeparture(item.Departure)
}

func decodeVehicle(item *wire.PlanningItem) client.Vehicle {
	return planning.DecodeVehicle(item.Vehicle)
}

func decodeSettings(item *wire.PlanningItem) client.PlanSettings {
	return planning.DecodeSettings(item.Settings)
}

func decodeTariff(item *wire.PlanningItem) client.Tariff {
	return planning.DecodeTariff(item.Tariff)
}

func (s *server) readItems(ctx context.Context, caller *wire.Token, filter *wire.PlanningFilter) (*wire.ReadResult, error) {
	return s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Planning{Planning: filter}})
}

// ItemPageParameters select one page of departures or vehicles.
type ItemPageParameters struct {
	Depot string `query:"depot" doc:"Those of this depot"`
	After string `query:"after" doc:"next_after of the previous page"`
	Limit uint32 `query:"limit" default:"1000" minimum:"1" maximum:"10000" doc:"The page size"`
}

// readItemPage completes filter. nextAfter is empty for the last page.
func (s *server) readItemPage(ctx context.Context, caller *wire.Token, page ItemPageParameters, filter *wire.PlanningFilter) (result *wire.ReadResult, nextAfter string, err error) {
	filter.DepotId, filter.AfterId, filter.Limit = page.Depot, page.After, page.Limit
	if result, err = s.readItems(ctx, caller, filter); err == nil && result.Truncated {
		nextAfter = planning.GetHeader(result.PlanningItems[len(result.PlanningItems)-1]).ID
	}
	return result, nextAfter, err
}

type listDeparturesInput struct {
	ItemPageParameters
	Vehicle string `query:"vehicle" doc:"Those that name this vehicle"`
	Charger string `query:"charger" doc:"Those that name this charger"`
	Roster  string `query:"roster" doc:"Those from the roster with this name"`
}

func (s *server) listDepartures(ctx context.Context, caller *wire.Token, input *listDeparturesInput) (*output[client.DeparturePage], error) {
	filter := &wire.PlanningFilter{Kind: planning.KindDeparture, VehicleId: input.Vehicle, ChargerId: input.Charger, Roster: input.Roster}
	result, nextAfter, err := s.readItemPage(ctx, caller, input.ItemPageParameters, filter)
	if err != nil {
		return nil, err
	}
	return &output[client.DeparturePage]{client.DeparturePage{Departures: convertAll(result.PlanningItems, decodeDeparture), NextAfter: nextAfter, Revision: result.Revision}}, nil
}

func (s *server) listVehicles(ctx context.Context, caller *wire.Token, input *ItemPageParameters) (*output[client.VehiclePage], error) {
	result, nextAfter, err := s.readItemPage(ctx, caller, *input, &wire.PlanningFilter{Kind: planning.KindVehicle})
	if err != nil {
		return nil, err
	}
	return &output[client.VehiclePage]{client.VehiclePage{Vehicles: convertAll(result.PlanningItems, decodeVehicle), NextAfter: nextAfter, Revision: result.Revision}}, nil
}

// listItemChanges compares the JSON of two items of one kind, of which one may be nil.
func listItemChanges(previous, current *wire.PlanningItem) []client.AuditChange {
	split := func(item *wire.PlanningItem) depotFields {
		var body any
		switch planning.GetHeader(item).Kind {
		case planning.KindDeparture:
			body = decodeDeparture(item)
		case planning.KindVehicle:
			body = decodeVehicle(item)
		case planning.KindSettings:
			body = decodeSettings(item)
		case planning.KindTariff:
			body = decodeTariff(item)
		}
		fields := splitObject(encodeJSON(body))
		delete(fields, "id")
		delete(fields, "version")
		return fields
	}
	return appendChanges(nil, "", split(previous), split(current))
}

// countPlanningWork returns the cost of batch, which may be nil, in rule operations.
func countPlanningWork(batch *wire.PlanningBatch) (work int) {
	const workPerItem, pricesPerWork = 3, 20
	for _, operation := range batch.GetOperations() {
		work += workPerItem + len(operation.Item.GetTariff().GetPrices())/pricesPerWork
	}
	return work
}
