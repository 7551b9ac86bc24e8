package migrate

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ListReleasedChanges returns the other forms in which earlier releases encoded the request of change, which may be nil.
func ListReleasedChanges(change *wire.TopologyChange) (released []*wire.TopologyChange) {
	if change == nil || len(change.RequestSha256) > 0 {
		return nil
	}
	// fbd6c88 and cd1c64c encoded a stated default voltage as unset.
	isDefault := func(depot *wire.Depot) bool { return depot.Voltage == topology.DefaultVoltage }
	if slices.ContainsFunc(change.PutDepots, isDefault) {
		unset := change.CloneVT()
		for _, depot := range unset.PutDepots {
			if isDefault(depot) {
				depot.Voltage = 0
			}
		}
		released = append(released, unset)
	}
	// f5d0639 encoded a depot's If-Match as if_revision.
	if change.PreconditionDepotId != "" {
		first := &wire.TopologyChange{PutDepots: change.PutDepots, DeletedDepotIds: change.DeletedDepotIds}
		if versions := change.Precondition.GetIfMatch().GetVersions(); len(versions) == 1 {
			first.IfRevision = &versions[0]
		}
		released = append(released, first)
	}
	return released
}
