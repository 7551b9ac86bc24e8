package api

import (
	"context"
	"crypto/sha256"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// replaceTopologyTimeout covers the read and the write together.
	replaceTopologyTimeout = 4500 * time.Millisecond
	// maxReplaceAttempts bounds the retries after concurrent topology changes.
	maxReplaceAttempts = 5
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
		id: "isolate-charger", route: "POST /v1/chargers/{id}/isolate", summary: "Attest that a draining charger is electrically isolated",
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
	AllowLoosening bool `query:"allow_loosening" doc:"Accepts that the change loosens physical assumptions, or safety or utility rules, instead of refusing it"`
}

type putTopologyInput struct {
	TopologyParameters
	ContentType  string `header:"Content-Type" doc:"text/csv for a spreadsheet; any other body is JSON or YAML"`
	AllowRemoval bool   `query:"allow_removal" doc:"Removes the stored depots that the body lacks, instead of refusing the write"`
	RawBody      []byte
}

func (s *server) putTopology(ctx context.Context, caller *wire.Token, input *putTopologyInput) (*output[client.WriteResult], error) {
	precondition, err := input.getPrecondition()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, replaceTopologyTimeout)
	defer cancel()
	var fleet *topology.Fleet
	if !isCSV(input.ContentType) {
		if fleet, err = topology.Parse(input.RawBody); err != nil {
			return nil, err
		}
	}
	for attempt := 1; ; attempt++ {
		response, err := s.replaceTopology(ctx, caller, input, fleet, precondition)
		if precondition.GetIfMatch().GetVersions() != nil || attempt == maxReplaceAttempts || !hasRefusalCode(err, wire.Refusal_CODE_VERSION_MISMATCH) {
			return response, err
		}
	}
}

// replaceTopology writes the difference between the stored topology and fleet,
// on condition that the stored one has not changed since it was read. fleet is nil
// for a CSV body, which takes the values of absent columns from the stored topology.
func (s *server) replaceTopology(ctx context.Context, caller *wire.Token, input *putTopologyInput, fleet *topology.Fleet, precondition *wire.Precondition) (*output[client.WriteResult], error) {
	current, err := s.readDepots(ctx, caller)
	if err != nil {
		return nil, err
	}
	if fleet == nil {
		if fleet, err = topologycsv.ParseUpdate(input.RawBody, convertAll(current.Depots, (*wire.Depot).Decode)); err != nil {
			return nil, err
		}
	}
	if precondition.FindFailedHeader(true, current.TopologyRevision) == "If-None-Match" {
		return nil, newFieldProblem(http.StatusPreconditionFailed, "If-None-Match", input.IfNoneMatch,
			"the topology exists, and has revision %d", current.TopologyRevision)
	}
	change, summary := diffTopology(current.Depots, fleet)
	summary.Notices, summary.Warnings = fleet.Notices, fleet.ListWarnings()
	if ids := change.DeletedDepotIds; len(ids) > 0 && !input.AllowRemoval {
		return nil, newFieldProblem(http.StatusConflict, "depots", ids[0],
			"is missing; the body lacks %d of the stored depots, and removing them needs allow_removal=true", len(ids))
	}
	// A request without a difference succeeds whatever its If-Match, as its retry must. It is sent to the
	// store all the same, which records its key, or a delayed copy of it would undo the next change.
	if len(change.PutDepots)+len(change.DeletedDepotIds) > 0 {
		change.IfRevision, change.Precondition, change.AllowLoosening = &current.TopologyRevision, precondition, input.AllowLoosening
	}
	requestHash := sha256.Sum256(input.RawBody)
	change.RequestSha256 = requestHash[:]
	response, err := s.applyWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_Topology{Topology: change}})
	if err != nil {
		return nil, err
	}
	summary.Version, summary.DryRun = response.Body.Version, response.Body.DryRun
	return &output[client.WriteResult]{summary}, nil
}

func diffTopology(current []*wire.Depot, fleet *topology.Fleet) (*wire.TopologyChange, client.WriteResult) {
	var change wire.TopologyChange
	var summary client.WriteResult
	unmatched := indexByID(current)
	for index := range fleet.Depots {
		depot := wire.EncodeDepot(&fleet.Depots[index])
		stored := unmatched[depot.Id]
		delete(unmatched, depot.Id)
		switch {
		case stored == nil:
			summary.AddedDepots = append(summary.AddedDepots, depot.Id)
		case !stored.EqualVT(depot):
			summary.ChangedDepots = append(summary.ChangedDepots, depot.Id)
		default:
			continue
		}
		change.PutDepots = append(change.PutDepots, depot)
	}
	change.DeletedDepotIds = slices.Sorted(maps.Keys(unmatched))
	summary.RemovedDepots = change.DeletedDepotIds
	return &change, summary
}

type patchTopologyInput struct {
	TopologyParameters
	RawBody []byte
}

func (s *server) patchTopology(ctx context.Context, caller *wire.Token, input *patchTopologyInput) (*output[client.WriteResult], error) {
	var patch client.TopologyPatch
	notices, err := document.Parse(input.RawBody, &patch, func() error {
		var errs invalid.List
		errs.Add((&topology.Fleet{Depots: patch.Depots}).ValidateOnHost())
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
	change := &wire.TopologyChange{DeletedDepotIds: patch.RemovedDepots}
	for index := range patch.Depots {
		change.PutDepots = append(change.PutDepots, wire.EncodeDepot(&patch.Depots[index]))
	}
	response, err := s.changeTopology(ctx, caller, input.TopologyParameters, "", change)
	if err == nil {
		response.Body.Notices, response.Body.Warnings = notices, (&topology.Fleet{Depots: patch.Depots}).ListWarnings()
	}
	return response, err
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
	var body depotBody
	notices, err := document.Parse(input.RawBody, &body, func() error {
		body.Depot.ID = input.ID
		return invalid.Join(validatePathID(input.ID, body.ID), body.Validate(), body.CheckTimeZone())
	})
	if err != nil {
		return nil, err
	}
	change := &wire.TopologyChange{PutDepots: []*wire.Depot{wire.EncodeDepot(&body.Depot)}}
	response, err := s.changeTopology(ctx, caller, input.TopologyParameters, input.ID, change)
	if err == nil {
		response.Body.Notices, response.Body.Warnings = notices, (&topology.Fleet{Depots: []topology.Depot{body.Depot}}).ListWarnings()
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
	return s.changeTopology(ctx, caller, input.TopologyParameters, input.ID, &wire.TopologyChange{DeletedDepotIds: []string{input.ID}})
}

func (s *server) changeTopology(ctx context.Context, caller *wire.Token, parameters TopologyParameters, depotID string, change *wire.TopologyChange) (*output[client.WriteResult], error) {
	var err error
	if change.Precondition, err = parameters.getPrecondition(); err != nil {
		return nil, err
	}
	change.AllowLoosening, change.PreconditionDepotId = parameters.AllowLoosening, depotID
	return s.applyWrite(ctx, caller, parameters.WriteParameters, &wire.Write{Change: &wire.Write_Topology{Topology: change}})
}

// actionInput is the input of a write that consists of an id.
type actionInput struct {
	ID string `path:"id" pattern:"^[A-Za-z0-9._:*#+-]{1,128}$" patternDescription:"an id"`
	WriteParameters
}

func (s *server) retireCharger(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	return s.applyWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: input.ID}})
}

func (s *server) isolateCharger(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	return s.applyWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_IsolateChargerId{IsolateChargerId: input.ID}})
}

func (s *server) resetCharger(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	return s.applyWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: input.ID}})
}
