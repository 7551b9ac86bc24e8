package api

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

type putItemInput struct {
	ID string `path:"id"`
	WriteParameters
	VersionParameters
	RawBody []byte
}

type itemBatchInput struct {
	WriteParameters
	RawBody []byte
}

type itemWriteOutput struct {
	ETag string `header:"ETag"`
	Body client.WriteResult
}

// decodeBody sets *id, which is the field of body with the name idField, to the path's id before it calls validate.
func (input *putItemInput) decodeBody(body any, idField string, id *string, validate func() error) (notices []string, err error) {
	return document.ParseJSON(input.RawBody, body, func() error {
		if *id != "" && *id != input.ID {
			return invalid.Errorf(idField, *id, "differs from the id in the path")
		}
		*id = input.ID
		return validate()
	})
}

// putItem is the handler for an item without tags, which encode returns once body is decoded.
func (s *server) putItem(ctx context.Context, caller *wire.Token, input *putItemInput, body any, idField string, id *string, encode func() *wire.PlanningItem) (*itemWriteOutput, error) {
	notices, err := input.decodeBody(body, idField, id, func() error { return planning.ValidateItem(encode()) })
	if err != nil {
		return nil, err
	}
	return s.writeItem(ctx, caller, input.WriteParameters, input.VersionParameters, newPutOperation(encode()), nil, notices)
}

func (s *server) putDeparture(ctx context.Context, caller *wire.Token, input *putItemInput) (*itemWriteOutput, error) {
	var body client.Departure
	return s.putItem(ctx, caller, input, &body, "id", &body.ID, func() *wire.PlanningItem { return &wire.PlanningItem{Departure: body.Encode()} })
}

func (s *server) putSettings(ctx context.Context, caller *wire.Token, input *putItemInput) (*itemWriteOutput, error) {
	var body client.PlanSettings
	return s.putItem(ctx, caller, input, &body, "depot", &body.Depot, func() *wire.PlanningItem { return &wire.PlanningItem{Settings: body.Encode()} })
}

func (s *server) putTariff(ctx context.Context, caller *wire.Token, input *putItemInput) (*itemWriteOutput, error) {
	var body client.Tariff
	return s.putItem(ctx, caller, input, &body, "depot", &body.Depot, func() *wire.PlanningItem { return &wire.PlanningItem{Tariff: body.Encode()} })
}

func (s *server) putVehicle(ctx context.Context, caller *wire.Token, input *putItemInput) (*itemWriteOutput, error) {
	var body client.Vehicle
	notices, err := input.decodeBody(&body, "id", &body.ID, body.Validate)
	if err != nil {
		return nil, err
	}
	operations, tagKey, err := s.encodeVehicles(ctx, caller, []client.Vehicle{body}, input.DryRun)
	if err != nil {
		return nil, err
	}
	return s.writeItem(ctx, caller, input.WriteParameters, input.VersionParameters, operations[0], tagKey, notices)
}

func newPutOperation(item *wire.PlanningItem) *wire.PlanningOperation {
	header := planning.GetHeader(item)
	return &wire.PlanningOperation{Kind: header.Kind, Id: header.ID, Item: item}
}

// encodeVehicles hashes the tags, so that none leaves this node. tagKey is nil if no vehicle has one.
func (s *server) encodeVehicles(ctx context.Context, caller *wire.Token, vehicles []client.Vehicle, isDryRun bool) (operations []*wire.PlanningOperation, tagKey []byte, err error) {
	if slices.ContainsFunc(vehicles, func(vehicle client.Vehicle) bool { return len(vehicle.Tags) > 0 }) {
		if tagKey, err = s.obtainTagKey(ctx, caller, isDryRun); err != nil {
			return nil, nil, err
		}
	}
	for index := range vehicles {
		operation := newPutOperation(&wire.PlanningItem{Vehicle: vehicles[index].Encode(tagKey)})
		operation.KeepsTags = vehicles[index].Tags == nil
		operations = append(operations, operation)
	}
	return operations, tagKey, nil
}

// obtainTagKey creates the cluster's key on first use. That is a write of its own, so that
// all transmissions of a call hash with the same key and have the same body.
func (s *server) obtainTagKey(ctx context.Context, caller *wire.Token, isDryRun bool) ([]byte, error) {
	readKey := func() ([]byte, error) {
		result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_TagKey{TagKey: true}})
		return result.GetTagKey(), err
	}
	if tagKey, err := readKey(); err != nil || len(tagKey) > 0 {
		return tagKey, err
	}
	proposedKey := make([]byte, planning.TagKeyBytes)
	if _, _ = rand.Read(proposedKey); isDryRun { // Read never fails.
		return proposedKey, nil
	}
	if _, err := s.writeItems(ctx, caller, WriteParameters{}, &wire.PlanningBatch{TagKey: proposedKey}, nil); err != nil {
		return nil, err
	}
	return readKey()
}

func (s *server) writeItem(ctx context.Context, caller *wire.Token, parameters WriteParameters, versions VersionParameters,
	operation *wire.PlanningOperation, tagKey []byte, notices []string,
) (*itemWriteOutput, error) {
	precondition, err := versions.getPrecondition()
	if err != nil {
		return nil, err
	}
	if operation.Precondition = precondition; precondition.GetOnlyVersion() != nil {
		operation.Precondition = newVersionPrecondition(*precondition.GetOnlyVersion())
	}
	return s.writeItems(ctx, caller, parameters, &wire.PlanningBatch{Operations: []*wire.PlanningOperation{operation}, TagKey: tagKey}, notices)
}

// newVersionPrecondition takes 0 for an item that must not exist.
func newVersionPrecondition(version uint64) *wire.Precondition {
	if version == 0 {
		return &wire.Precondition{IfNoneMatch: &wire.VersionSet{Any: true}}
	}
	return &wire.Precondition{IfMatch: &wire.VersionSet{Versions: []uint64{version}}}
}

func (s *server) writeItems(ctx context.Context, caller *wire.Token, parameters WriteParameters, batch *wire.PlanningBatch, notices []string) (*itemWriteOutput, error) {
	written, err := s.applyWrite(ctx, caller, parameters, &wire.Write{Change: &wire.Write_Planning{Planning: batch}})
	if err != nil {
		return nil, err
	}
	response := &itemWriteOutput{Body: written.Body}
	if response.Body.Notices = notices; !parameters.DryRun {
		response.ETag = formatETag(written.Body.Version)
	}
	return response, nil
}

func (s *server) applyDepartureBatch(ctx context.Context, caller *wire.Token, input *itemBatchInput) (*itemWriteOutput, error) {
	var body client.DepartureBatch
	batch := &wire.PlanningBatch{}
	notices, err := document.ParseJSON(input.RawBody, &body, func() error {
		return validateItemBatch(len(body.Put), body.Delete, func(index int) error {
			item := &wire.PlanningItem{Departure: body.Put[index].Encode()}
			batch.Operations = append(batch.Operations, newPutOperation(item))
			return planning.ValidateItem(item)
		})
	})
	if err != nil {
		return nil, err
	}
	return s.writeItemBatch(ctx, caller, input, batch, planning.KindDeparture, body.Delete, body.IfVersions, notices)
}

func (s *server) applyVehicleBatch(ctx context.Context, caller *wire.Token, input *itemBatchInput) (*itemWriteOutput, error) {
	var body client.VehicleBatch
	notices, err := document.ParseJSON(input.RawBody, &body, func() error {
		return validateItemBatch(len(body.Put), body.Delete, func(index int) error { return body.Put[index].Validate() })
	})
	if err != nil {
		return nil, err
	}
	batch := &wire.PlanningBatch{}
	if batch.Operations, batch.TagKey, err = s.encodeVehicles(ctx, caller, body.Put, input.DryRun); err != nil {
		return nil, err
	}
	return s.writeItemBatch(ctx, caller, input, batch, planning.KindVehicle, body.Delete, body.IfVersions, notices)
}

func validateItemBatch(putCount int, deletedIDs []string, validatePut func(index int) error) error {
	switch count := putCount + len(deletedIDs); {
	case count == 0:
		return invalid.Errorf("put", "", "a batch needs at least one put or delete")
	case count > planning.MaxBatchOperationCount:
		return invalid.Errorf("put", count, "exceeds the limit of %d puts and deletes in a batch", planning.MaxBatchOperationCount)
	}
	var errs invalid.List
	for index := range putCount {
		errs.AddElement("put", index, validatePut(index))
	}
	for index, id := range deletedIDs {
		errs.AddElement("delete", index, topology.ValidateID("", id))
	}
	return errs.Err()
}

// writeItemBatch adds the deletions and conditions to batch, which has the puts.
func (s *server) writeItemBatch(ctx context.Context, caller *wire.Token, input *itemBatchInput, batch *wire.PlanningBatch,
	kind wire.PlanningKind, deletedIDs []string, ifVersions map[string]uint64, notices []string,
) (*itemWriteOutput, error) {
	putCount := len(batch.Operations)
	for _, id := range deletedIDs {
		batch.Operations = append(batch.Operations, &wire.PlanningOperation{Kind: kind, Id: id})
	}
	for _, operation := range batch.Operations {
		if version, exists := ifVersions[operation.Id]; exists {
			operation.Precondition = newVersionPrecondition(version)
			delete(ifVersions, operation.Id)
		}
	}
	if len(ifVersions) > 0 {
		return nil, invalid.Errorf("if_versions", slices.Min(slices.Collect(maps.Keys(ifVersions))), "is not an id in put or delete")
	}
	response, err := s.writeItems(ctx, caller, input.WriteParameters, batch, notices)
	if refusal, ok := errors.AsType[refusalError](err); ok {
		switch index := int(refusal.OperationIndex); {
		case refusal.Code == wire.Refusal_CODE_VERSION_MISMATCH:
			refusal.Field = "if_versions." + batch.Operations[index].Id
		case !slices.Contains([]string{"id", "depot", "vehicle", "charger", "departure_time", "tags"}, refusal.Field):
		case index < putCount:
			refusal.Field = fmt.Sprintf("put[%d].%s", index, refusal.Field)
		default:
			refusal.Field = fmt.Sprintf("delete[%d]", index-putCount)
		}
	}
	return response, err
}
