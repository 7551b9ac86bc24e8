package migrate

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ConvertToHashedForm returns change, or a copy that earlier releases would have encoded for the same request. They
// had no ocpp.output, and what they stored is now a stated dc. So the two values swap, and stay distinct. It accepts nil.
func ConvertToHashedForm(change *wire.TopologyChange) *wire.TopologyChange {
	isInWatts := func(charger *wire.Charger) bool {
		return topology.RateUnit(charger.Ocpp.GetUnit()) == topology.UnitWatts
	}
	if !slices.ContainsFunc(change.GetPutDepots(), func(depot *wire.Depot) bool { return slices.ContainsFunc(depot.Chargers, isInWatts) }) {
		return change
	}
	converted := change.CloneVT()
	for _, depot := range converted.PutDepots {
		for _, charger := range depot.Chargers {
			switch model := charger.Ocpp; {
			case model.GetOutput() == wire.OcppModel_OUTPUT_UNSTATED:
				model.Output = wire.OcppModel_OUTPUT_DC
			case isInWatts(charger) && model.Output == wire.OcppModel_OUTPUT_DC:
				model.Output = wire.OcppModel_OUTPUT_UNSTATED
			}
		}
	}
	return converted
}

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
