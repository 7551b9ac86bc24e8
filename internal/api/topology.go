package api

import (
	"context"
	"reflect"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerTopologyOperations(r *router) {
	register(r, operation{id: "get-topology", route: "GET /v1/topology", summary: "Get the topology"}, s.getTopology)
	register(r, operation{
		id: "put-topology", route: "PUT /v1/topology", summary: "Replace the whole topology, given as JSON, YAML or CSV",
		access: accessAdmin, bodyType: reflect.TypeFor[client.Fleet](), maxBodyBytes: document.MaxBytes,
	}, s.putTopology)
	register(r, operation{
		id: "patch-topology", route: "PATCH /v1/topology", summary: "Put and remove some depots atomically, and keep the others",
		access: accessAdmin, bodyType: reflect.TypeFor[client.TopologyPatch](), maxBodyBytes: document.MaxBytes,
	}, s.patchTopology)
	register(r, operation{
		id: "preview-topology", route: "POST /v1/topology:preview", summary: "List the vehicles that these depots would stop, and change nothing",
		access: accessAdmin, bodyType: reflect.TypeFor[client.Fleet](), maxBodyBytes: largeBodyBytes,
	}, s.previewTopology)
	register(r, operation{id: "get-depot", route: "GET /v1/depots/{id}", summary: "Get a depot's configuration"}, s.getDepot)
	register(r, operation{
		id: "put-depot", route: "PUT /v1/depots/{id}", summary: "Create or replace a depot, given as JSON or YAML",
		access: accessAdmin, bodyType: reflect.TypeFor[depotBody](), maxBodyBytes: largeBodyBytes,
	}, s.putDepot)
	register(r, operation{id: "delete-depot", route: "DELETE /v1/depots/{id}", summary: "Remove a depot", access: accessAdmin}, s.deleteDepot)
	register(r, operation{
		id: "retire-charger", route: "POST /v1/chargers/{id}/retire", summary: "Drain a charger's device so that another may replace it",
		access: accessAdmin,
	}, s.retireCharger)
	register(r, operation{
		id: "isolate-charger", route: "POST /v1/chargers/{id}/isolate", summary: "Attest that a draining or planned charger is electrically isolated",
		access: accessAdmin,
	}, s.isolateCharger)
	register(r, operation{
		id: "reset-charger", route: "POST /v1/chargers/{id}/reset", summary: "Trust a charger again that was measured above its limit",
		access: accessAdmin,
	}, s.resetCharger)
}

// readDepots reads the listed depots, or all of them.
func (s *server) readDepots(ctx context.Context, caller *wire.Token, ids ...string) (*wire.ReadResult, error) {
	return s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Topology{Topology: &wire.TopologyFilter{DepotIds: ids}}})
}

func (s *server) getTopology(ctx context.Context, caller *wire.Token, _ *struct{}) (*versionedOutput[client.Fleet], error) {
	result, err := s.readDepots(ctx, caller)
	if err != nil {
		return nil, err
	}
	fleet := client.Fleet{Depots: convertAll(result.Depots, (*wire.Depot).Decode)}
	return newVersionedOutput(result.TopologyRevision, fleet), nil
}

func (s *server) getDepot(ctx context.Context, caller *wire.Token, input *idInput) (*versionedOutput[client.Depot], error) {
	result, err := s.readDepots(ctx, caller, input.ID)
	if err != nil {
		return nil, err
	}
	return newVersionedOutput(result.TopologyRevision, result.Depots[0].Decode()), nil
}

// TopologyParameters are the parameters of every change of the topology.
type TopologyParameters struct {
	WriteParameters
	VersionParameters
	SchemaParameters
	AllowLoosening bool     `query:"allow_loosening" doc:"Accepts that the change loosens physical assumptions, or safety or utility rules, instead of refusing it"`
	ConfirmRewired []string `query:"confirm_rewired" doc:"The ids of exactly the chargers that the change puts on other circuits or phases, separated by commas"`
}

type patchTopologyInput struct {
	TopologyParameters
	RawBody []byte
}

func (s *server) patchTopology(ctx context.Context, caller *wire.Token, input *patchTopologyInput) (*output[client.WriteResult], error) {
	var patch struct {
		client.TopologyPatch
		schema.Evidence
	}
	fleet := new(topology.Fleet)
	notices, err := document.Parse(input.RawBody, &patch, func() error {
		var errs invalid.List
		fleet.Depots = patch.Depots
		errs.Add(fleet.Complete())
		for index, id := range patch.RemovedDepots {
			errs.AddElement("removed_depots", index, topology.ValidateID("", id))
		}
		if len(patch.Depots)+len(patch.RemovedDepots) == 0 {
			errs.Add(invalid.Errorf("depots", "", "the body lists no depot to put or to remove"))
		}
		return errs.Err()
	})
	if err != nil {
		return nil, err
	}
	change := &wire.TopologyChange{DeletedDepotIds: patch.RemovedDepots, ConfirmedRewiredIds: patch.ConfirmRewired}
	for index := range patch.Depots {
		change.PutDepots = append(change.PutDepots, wire.EncodeDepot(&patch.Depots[index]))
	}
	response, err := s.changeTopology(ctx, caller, input.TopologyParameters, "", change, &patch.Evidence)
	if err == nil {
		describeFleet(&response.Body, &topology.Fleet{Depots: patch.Depots, Notices: append(notices, fleet.Notices...)})
	}
	return response, err
}

// describeFleet adds the notices and warnings of a request's depots to its result.
func describeFleet(result *client.WriteResult, requested *topology.Fleet) {
	result.Notices, result.Warnings = slices.Concat(requested.Notices, requested.ListOmissions(), result.Notices), requested.ListWarnings()
}

// depotBody makes the id optional, because the path has it.
type depotBody struct {
	ID string `json:"id,omitempty"`
	topology.Depot
}

type putDepotInput struct {
	ID string `path:"id"`
	TopologyParameters
	RawBody []byte
}

func (s *server) putDepot(ctx context.Context, caller *wire.Token, input *putDepotInput) (*output[client.WriteResult], error) {
	var body struct {
		depotBody
		schema.Evidence
	}
	var conversions []string
	notices, err := document.Parse(input.RawBody, &body, func() error {
		body.Depot.ID = input.ID
		if err := body.ConvertWatts(&conversions); err != nil {
			return err
		}
		return invalid.Join(validatePathID(input.ID, body.ID), body.Validate(), body.CheckTimeZone())
	})
	if err != nil {
		return nil, err
	}
	change := &wire.TopologyChange{PutDepots: []*wire.Depot{wire.EncodeDepot(&body.Depot)}}
	response, err := s.changeTopology(ctx, caller, input.TopologyParameters, input.ID, change, &body.Evidence)
	if err == nil {
		describeFleet(&response.Body, &topology.Fleet{Depots: []topology.Depot{body.Depot}, Notices: append(notices, conversions...)})
	}
	return response, err
}

type deleteDepotInput struct {
	ID string `path:"id"`
	TopologyParameters
}

func (s *server) deleteDepot(ctx context.Context, caller *wire.Token, input *deleteDepotInput) (*output[client.WriteResult], error) {
	if err := topology.ValidateID("id", input.ID); err != nil {
		return nil, err
	}
	return s.changeTopology(ctx, caller, input.TopologyParameters, input.ID, &wire.TopologyChange{DeletedDepotIds: []string{input.ID}}, new(schema.Evidence))
}

func (s *server) changeTopology(ctx context.Context, caller *wire.Token, parameters TopologyParameters, depotID string, change *wire.TopologyChange, body *schema.Evidence) (*output[client.WriteResult], error) {
	var err error
	if change.Precondition, err = parameters.getPrecondition(); err != nil {
		return nil, err
	}
	change.AllowLoosening, change.PreconditionDepotId = parameters.AllowLoosening, depotID
	change.ConfirmedRewiredIds = append(change.ConfirmedRewiredIds, parameters.ConfirmRewired...)
	result, err := s.writeStore(ctx, caller, parameters.WriteParameters, &wire.Write{
		Change:       &wire.Write_Topology{Topology: change},
		ClientSchema: parameters.resolveClientSchema(body, parameters.CallTime, parameters.AllowLoosening),
	})
	if err != nil {
		return nil, err
	}
	return &output[client.WriteResult]{client.WriteResult{Version: result.Version, DryRun: parameters.DryRun, Notices: describeOmittedFields(result.OmittedFields)}}, nil
}

// actionInput is the input of a write that consists of an id. Its handler validates the id as its creation does.
type actionInput struct {
	ID string `path:"id"`
	WriteParameters
}

// applyChargerWrite submits write, which changes the charger that input names.
func (s *server) applyChargerWrite(ctx context.Context, caller *wire.Token, input *actionInput, write *wire.Write) (*output[client.WriteResult], error) {
	if err := topology.ValidateChargerID("id", input.ID); err != nil {
		return nil, err
	}
	return s.applyWrite(ctx, caller, input.WriteParameters, write)
}

func (s *server) retireCharger(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	return s.applyChargerWrite(ctx, caller, input, &wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: input.ID}})
}

func (s *server) isolateCharger(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	return s.applyChargerWrite(ctx, caller, input, &wire.Write{Change: &wire.Write_IsolateChargerId{IsolateChargerId: input.ID}})
}

func (s *server) resetCharger(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	return s.applyChargerWrite(ctx, caller, input, &wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: input.ID}})
}
