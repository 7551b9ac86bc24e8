package plandata

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// checkVehicleIDs refuses a new vehicle whose id has the key of another after changes, since a session that reports
// either id would match both. A stored vehicle can always be updated.
func (t *Table) checkVehicleIDs(request *Request, changes []Change) *wire.Refusal {
	if request.AllowsSimilarVehicleIDs {
		return nil
	}
	isDeleted, addedIDs := map[string]bool{}, map[string]string{}
	for _, change := range changes {
		if old := change.Old.GetVehicle(); old != nil && change.New == nil {
			isDeleted[old.Id] = true
		}
	}
	for index, change := range changes {
		added := change.New.GetVehicle()
		if added == nil || change.Old != nil {
			continue
		}
		key := string(charger.HashVehicleID(added.Id))
		otherID := addedIDs[key]
		for id := range iteratePrefix(&t.vehicleKeys, key, "") {
			if isDeleted[id] {
				continue
			}
			if otherID = id; !request.canAccessDepot(t.GetItem(planning.KindVehicle, id).Vehicle.DepotId) {
				otherID = "of another depot"
			}
		}
		if otherID != "" {
			refusal := refuse(wire.Refusal_CODE_CONFLICT, "id", added.Id,
				"differs from vehicle %s only in letter case or in the separators of a MAC address; use that id, or delete that vehicle", otherID)
			refusal.OperationIndex = uint32(index)
			return refusal
		}
		addedIDs[key] = added.Id
	}
	return nil
}
