package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// replaceTopologyTimeout covers the read and the write together, but not the decoding and comparison of a large body.
	replaceTopologyTimeout = 4500 * time.Millisecond
	// maxReplaceAttempts bounds the retries after concurrent topology changes.
	maxReplaceAttempts = 5
)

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
	requestHash := sha256.Sum256(input.RawBody)
	request := &replacement{putTopologyInput: input, precondition: precondition, bodySHA256: requestHash[:], storeCalls: callBudget{replaceTopologyTimeout}}
	if !isCSV(input.ContentType) {
		var body struct {
			topology.Fleet
			schema.Evidence
		}
		notices, err := document.Parse(input.RawBody, &body, body.Complete)
		if err != nil {
			return nil, err
		}
		body.Notices = append(notices, body.Notices...)
		request.fleet, request.clientSchema = &body.Fleet, input.resolveClientSchema(&body.Evidence, input.CallTime, input.AllowLoosening)
	}
	summary, err := s.replaceTopology(ctx, caller, request)
	for attempt := 1; attempt < maxReplaceAttempts && hasRefusalCode(err, wire.Refusal_CODE_VERSION_MISMATCH); attempt++ {
		summary, err = s.replaceTopology(ctx, caller, request)
	}
	if isRefusalOfContent(err) && input.IdempotencyKey != "" && !input.DryRun {
		summary, err = s.commitRefusal(ctx, caller, request, err)
	}
	return &output[client.WriteResult]{summary}, err
}

// replacement is a PUT of the whole topology.
type replacement struct {
	*putTopologyInput
	// fleet is nil for a CSV body, which takes the values of absent columns from the stored topology.
	fleet *topology.Fleet
	// clientSchema is as in a wire.Write. The columns of a CSV body declare its fields, so it has 0.
	clientSchema uint32
	precondition *wire.Precondition
	bodySHA256   []byte
	storeCalls   callBudget
}

// callBudget is a timeout that runs only during calls.
type callBudget struct {
	remaining time.Duration
}

// startCall returns the call's context, and a function that ends the call.
func (b *callBudget) startCall(ctx context.Context) (context.Context, func()) {
	deadline := time.Now().Add(b.remaining)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	return ctx, func() {
		b.remaining = time.Until(deadline)
		cancel()
	}
}

func (s *server) writeReplacement(ctx context.Context, caller *wire.Token, request *replacement, change *wire.TopologyChange) (*wire.WriteResult, error) {
	ctx, endCall := request.storeCalls.startCall(ctx)
	defer endCall()
	return s.writeStore(ctx, caller, request.WriteParameters, &wire.Write{Change: &wire.Write_Topology{Topology: change}})
}

// replaceTopology writes the difference between the stored topology and the request,
// on condition that the stored one has not changed since it was read.
func (s *server) replaceTopology(ctx context.Context, caller *wire.Token, request *replacement) (summary client.WriteResult, err error) {
	readCtx, endCall := request.storeCalls.startCall(ctx)
	current, err := s.readDepots(readCtx, caller)
	endCall()
	if err != nil {
		return summary, err
	}
	fleet := request.fleet
	if fleet == nil {
		if fleet, err = topologycsv.ParseUpdate(request.RawBody, convertAll(current.Depots, (*wire.Depot).Decode)); err != nil {
			return summary, err
		}
	}
	requested, merger := convertAll(fleet.Depots, func(depot topology.Depot) *wire.Depot { return wire.EncodeDepot(&depot) }), schema.Merger{ClientSchema: request.clientSchema}
	merger.MergeDepots(current.Depots, requested)
	change, summary := diffTopology(current.Depots, requested)
	// A request without a difference succeeds whatever its If-Match, as its retry must. It is sent to the
	// store all the same, which records its key, or a delayed copy of it would undo the next change.
	hasDifference := len(change.PutDepots)+len(change.DeletedDepotIds) > 0
	if header := request.precondition.FindFailedHeader(true, current.TopologyRevision); header == "If-None-Match" || header != "" && hasDifference {
		return summary, newFieldProblem(http.StatusPreconditionFailed, header, "", "the topology exists, and its ETag is %s", formatETag(current.TopologyRevision))
	}
	if ids := change.DeletedDepotIds; len(ids) > 0 && !request.AllowRemoval {
		return summary, newFieldProblem(http.StatusConflict, "depots", ids[0],
			"is missing; the body lacks %d of the stored depots, and removing them needs allow_removal=true", len(ids))
	}
	change.IfRevision, change.AllowLoosening, change.RequestSha256 = &current.TopologyRevision, request.AllowLoosening, request.bodySHA256
	change.ConfirmedRewiredIds = request.ConfirmRewired
	if hasDifference {
		change.Precondition = request.precondition // It shows the store that the write is no late copy.
	}
	result, err := s.writeReplacement(ctx, caller, request, change)
	if result.GetIsRepeat() {
		summary = client.WriteResult{} // The saved write may have had another difference.
		merger.Omitted = nil
	}
	summary.Version, summary.DryRun, summary.Notices = result.GetVersion(), request.DryRun, describeOmittedFields(merger.Omitted)
	describeFleet(&summary, fleet)
	return summary, err
}

// isRefusalOfContent is false for nil, and for an error of overload or unavailability.
func isRefusalOfContent(err error) bool {
	if p, ok := errors.AsType[*problem](err); ok {
		return p.Status == http.StatusConflict || p.Status == http.StatusPreconditionFailed
	}
	_, isInvalid := errors.AsType[*invalid.Error](err)
	_, isRefusal := errors.AsType[refusalError](err)
	return isInvalid || isRefusal
}

// commitRefusal orders refusal, which depends on the stored topology, with the other transmissions
// of the request. It returns the version of an earlier one that was saved. Otherwise it returns
// refusal, and the store refuses the later transmissions of the call.
func (s *server) commitRefusal(ctx context.Context, caller *wire.Token, request *replacement, refusal error) (client.WriteResult, error) {
	change := &wire.TopologyChange{RequestSha256: request.bodySHA256, IsRefused: true}
	result, err := s.writeReplacement(ctx, caller, request, change)
	// A refusal with a field is about the token or the key, and takes precedence.
	if recorded, ok := errors.AsType[refusalError](err); ok && recorded.Field == "" {
		err = refusal
	}
	return client.WriteResult{Version: result.GetVersion()}, err
}

func diffTopology(current, requested []*wire.Depot) (*wire.TopologyChange, client.WriteResult) {
	var change wire.TopologyChange
	var summary client.WriteResult
	unmatched := indexByID(current)
	for _, depot := range requested {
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
