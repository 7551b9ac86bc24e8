package api

import (
	"context"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// drainlessRenameVersion is the first cluster version without migrate.RenamedCircuitsDrain.
const drainlessRenameVersion = 6

// previewTopology leaves out the depots that do not exist yet, since they have no vehicle.
func (s *server) previewTopology(ctx context.Context, caller *wire.Token, input *bodyInput) (*output[client.Effect], error) {
	var fleet client.Fleet
	if _, err := document.Parse(input.RawBody, &fleet, fleet.Complete); err != nil {
		return nil, err
	}
	entries, previews := s.directory.getLatest().depots, map[string]*wire.DepotPreview{}
	renamesSkipDrain := s.store.GetClusterView().ClusterVersion >= drainlessRenameVersion
	for index, depot := range fleet.Depots {
		if entry := entries[depot.ID]; entry != nil && caller.CanAccessDepot(entry.Id, entry.Labels) {
			previews[depot.ID] = &wire.DepotPreview{DepotId: depot.ID, Config: wire.EncodeDepot(&fleet.Depots[index]), RenamesSkipDrain: renamesSkipDrain}
		}
	}
	endDecoding(ctx)
	response, err := s.fetchPreviews(ctx, previews, &wire.PreviewRequest{})
	if err != nil {
		return nil, err
	}
	return &output[client.Effect]{*newEffect(convertAll(response.Changes, convertTargetChange))}, nil
}
