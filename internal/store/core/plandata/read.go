package plandata

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ReadItem returns the one item that filter names, without the hashes of tags. It is read-only.
func (t *Table) ReadItem(request *Request, filter *wire.PlanningFilter) *wire.ReadResult {
	item := t.GetItem(filter.Kind, filter.Id)
	if item != nil && request.canAccessDepot(planning.GetHeader(item).DepotID) {
		return &wire.ReadResult{PlanningItems: []*wire.PlanningItem{removeTagHashes(item)}}
	}
	refusal := refuseUnknownItem(filter.Kind, filter.Id)
	if filter.DepotId != "" {
		refusal = cmp.Or(request.checkDepot(filter.DepotId, wire.Refusal_CODE_NOT_FOUND), refusal)
	}
	return &wire.ReadResult{Refusal: refusal}
}

// ListItems returns one page, without the hashes of tags. It is read-only.
func (t *Table) ListItems(request *Request, filter *wire.PlanningFilter, pageSize int, isCanceled func() bool) *wire.ReadResult {
	ids := iteratePrefix(&t.items, getItemKey(filter.Kind, ""), filter.AfterId)
	if filter.DepotId != "" {
		// A removed depot's items stay readable, so that they can be deleted or moved.
		hasItems := t.itemCounts.getValue(getDepotKey(filter.DepotId, filter.Kind, "")) > 0
		if refusal := request.checkDepot(filter.DepotId, wire.Refusal_CODE_NOT_FOUND); refusal != nil && (!hasItems || refusal.Code == wire.Refusal_CODE_FORBIDDEN) {
			return &wire.ReadResult{Refusal: refusal}
		}
		ids = iteratePrefix(&t.depotItems, getDepotKey(filter.DepotId, filter.Kind, ""), filter.AfterId)
	}
	result := &wire.ReadResult{}
	for id := range ids {
		if isCanceled() {
			break
		}
		item := t.GetItem(filter.Kind, id)
		if id == filter.AfterId || !matchesFilter(item.Departure, filter) || !request.canAccessDepot(planning.GetHeader(item).DepotID) {
			continue
		}
		if result.Truncated = len(result.PlanningItems) == pageSize; result.Truncated {
			break
		}
		result.PlanningItems = append(result.PlanningItems, removeTagHashes(item))
	}
	return result
}

func matchesFilter(departure *wire.Departure, filter *wire.PlanningFilter) bool {
	matches := func(expected, actual string) bool { return expected == "" || expected == actual }
	return matches(filter.VehicleId, departure.GetVehicleId()) && matches(filter.ChargerId, departure.GetChargerId()) && matches(filter.Roster, departure.GetRoster())
}

// removeTagHashes does not modify item, which may be nil.
func removeTagHashes(item *wire.PlanningItem) *wire.PlanningItem {
	if item.GetVehicle() == nil {
		return item
	}
	vehicle := item.Vehicle.CloneVT()
	vehicle.TagHashes, vehicle.TagCount = nil, uint32(len(vehicle.TagHashes))
	return &wire.PlanningItem{Vehicle: vehicle}
}

// BuildAuditEntry leaves the token, version and time to its caller.
func (c Change) BuildAuditEntry() *wire.AuditEntry {
	header, verb := planning.GetHeader(cmp.Or(c.New, c.Old)), "put_"
	if c.New == nil {
		verb = "delete_"
	}
	return &wire.AuditEntry{
		Action: verb + planning.GetKindName(header.Kind), SubjectId: header.ID, PlanningItem: summarizeItem(c.New), PreviousPlanningItem: summarizeItem(c.Old),
	}
}

// summarizeItem leaves out the hashes of tags, and the dated prices, which are replaced daily.
func summarizeItem(item *wire.PlanningItem) *wire.PlanningItem {
	if tariff := item.GetTariff(); tariff != nil {
		return &wire.PlanningItem{Tariff: &wire.Tariff{
			DepotId: tariff.DepotId, Version: tariff.Version, Currency: tariff.Currency, BaseMicrosPerKwh: tariff.BaseMicrosPerKwh, Windows: tariff.Windows,
		}}
	}
	return removeTagHashes(item)
}
