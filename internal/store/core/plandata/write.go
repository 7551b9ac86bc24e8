package plandata

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Limits on the table.
const (
	// MaxDepotItemCount applies to a depot's departures, and again to its vehicles.
	MaxDepotItemCount = 50_000
	// MaxSizeBytes bounds the encoded items, and with them the work of a takeover.
	MaxSizeBytes = 64 << 20
	// MaxVisitedDepotCount bounds the owners that one write of a vehicle reaches.
	MaxVisitedDepotCount = 64
	// MaxLeadTime is how far ahead a departure may be.
	MaxLeadTime = 366 * 24 * time.Hour
	// PriceRetention is how long a dated price outlasts its end, if later tariffs start after it.
	PriceRetention = 7 * 24 * time.Hour
	// maxRetainedPriceCount applies with Request.DropsFuturePrices.
	maxRetainedPriceCount = 1_000
)

// Fleet is what a request needs from the rest of the state.
type Fleet interface {
	HasDepot(id string) bool
	// FindChargerDepot returns "" for a charger that no depot's config has.
	FindChargerDepot(chargerID string) string
	CanAccessDepot(caller *wire.Token, depotID string) bool
}

// Request is the context of a write or a read.
type Request struct {
	Fleet  Fleet
	Caller *wire.Token
	// The rest is for a write. Revision is the one that it gets.
	Revision   uint64
	UnixMicros int64
	IsDryRun   bool
	// AllowsSimilarVehicleIDs is set for migrate.SimilarVehicleIDs.
	AllowsSimilarVehicleIDs bool
	// DropsFuturePrices is set for migrate.DroppedFuturePrices.
	DropsFuturePrices bool
}

// Change is the edit of one item. Either side may be nil.
type Change struct {
	Old, New *wire.PlanningItem
}

func refuse(code wire.Refusal_Code, field string, value any, format string, arguments ...any) *wire.Refusal {
	err := invalid.Errorf(field, value, format, arguments...)
	return &wire.Refusal{Code: code, Field: err.Field, Value: err.Value, Message: err.Message}
}

// ValidateBatch checks all that does not depend on the state. The error is an *invalid.Error.
func ValidateBatch(batch *wire.PlanningBatch) (operationIndex int, err error) {
	switch count := len(batch.GetOperations()); {
	case len(batch.GetTagKey()) != 0 && len(batch.TagKey) != planning.TagKeyBytes:
		return 0, invalid.Errorf("tag_key", "", "must have %d bytes", planning.TagKeyBytes)
	case count == 0 && len(batch.GetTagKey()) == 0:
		return 0, invalid.Errorf("operations", "", "a batch needs at least one operation")
	case count > planning.MaxBatchOperationCount:
		return 0, invalid.Errorf("operations", count, "exceeds the limit of %d operations in a batch", planning.MaxBatchOperationCount)
	}
	isSeen := make(map[string]bool, len(batch.Operations))
	for index, operation := range batch.Operations {
		key := getItemKey(operation.Kind, operation.Id)
		if isSeen[key] {
			return index, invalid.Errorf("id", operation.Id, "appears twice in the batch")
		} else if err := validateOperation(operation); err != nil {
			return index, err
		}
		isSeen[key] = true
	}
	return 0, nil
}

func validateOperation(operation *wire.PlanningOperation) error {
	switch header := planning.GetHeader(operation.Item); {
	case planning.GetKindName(operation.Kind) == "":
		return invalid.Errorf("kind", operation.Kind, "is unknown")
	case operation.Item == nil:
		return topology.ValidateID("id", operation.Id)
	case header.Kind != operation.Kind || header.ID != operation.Id:
		return invalid.Errorf("id", operation.Id, "differs from the kind or id of its item")
	}
	return planning.ValidateItem(operation.Item)
}

// ApplyBatch applies all of a valid batch or none of it. It does not modify batch.
func (t *Table) ApplyBatch(request *Request, batch *wire.PlanningBatch) ([]Change, *wire.Refusal) {
	savesOnlyTariffs := !slices.ContainsFunc(batch.Operations, func(operation *wire.PlanningOperation) bool { return operation.Item.GetTariff() == nil })
	if role := request.Caller.Role; role != token.RoleOperator && role != token.RoleAdmin && (role != token.RoleUtility || !savesOnlyTariffs) {
		return nil, refuse(wire.Refusal_CODE_FORBIDDEN, "token", request.Caller.Id, "has the role %s; this change needs the role operator or admin", role)
	}
	tagKey := t.tagKey
	if len(tagKey) == 0 {
		tagKey = batch.TagKey
	}
	changes := make([]Change, len(batch.Operations))
	for index, operation := range batch.Operations {
		change, refusal := t.resolveOperation(request, operation)
		if len(operation.Item.GetVehicle().GetTagHashes()) > 0 && (len(tagKey) == 0 || !bytes.Equal(tagKey, batch.TagKey)) {
			refusal = cmp.Or(refusal, refuse(wire.Refusal_CODE_CONFLICT, "tags", "", "were hashed with another key than the store's, as after a restore; make a new call"))
		}
		if changes[index] = change; refusal != nil {
			refusal.OperationIndex = uint32(index)
			return nil, refusal
		}
	}
	if refusal := cmp.Or(t.checkTags(request, changes), t.checkVehicleIDs(request, changes), t.checkLimits(changes)); refusal != nil || request.IsDryRun {
		return nil, refusal
	}
	t.tagKey = tagKey
	t.applyChanges(changes)
	return changes, nil
}

// applyChanges removes first, so that a tag can move to another vehicle.
func (t *Table) applyChanges(changes []Change) {
	for _, change := range changes {
		t.removeItem(change.Old)
	}
	for _, change := range changes {
		t.addItem(change.New)
	}
}

func (t *Table) resolveOperation(request *Request, operation *wire.PlanningOperation) (Change, *wire.Refusal) {
	change := Change{Old: t.GetItem(operation.Kind, operation.Id), New: operation.Item.CloneVT()}
	old, subject := planning.GetHeader(change.Old), planning.GetKindName(operation.Kind)+" "+operation.Id
	var refusal *wire.Refusal
	if change.New != nil {
		refusal = t.completeItem(request, operation, change)
	}
	switch {
	case refusal != nil:
	case change.New == nil && (change.Old == nil || !request.canAccessDepot(old.DepotID)):
		refusal = refuseUnknownItem(operation.Kind, operation.Id)
	case change.Old != nil && !request.canAccessDepot(old.DepotID):
		refusal = refuse(wire.Refusal_CODE_FORBIDDEN, "id", operation.Id, "is in use outside the depots to which token %s is limited", request.Caller.Id)
	default:
		refusal = operation.Precondition.Check(subject, change.Old != nil, old.Version)
	}
	return change, refusal
}

func refuseUnknownItem(kind wire.PlanningKind, id string) *wire.Refusal {
	if kind == planning.KindSettings || kind == planning.KindTariff {
		return refuse(wire.Refusal_CODE_NOT_FOUND, "id", id, "this depot has no %s", planning.GetKindName(kind))
	}
	return refuse(wire.Refusal_CODE_NOT_FOUND, "id", id, "no such %s", planning.GetKindName(kind))
}

func (r *Request) canAccessDepot(id string) bool {
	return r.Fleet.CanAccessDepot(r.Caller, id)
}

// checkDepot takes the code for a depot that does not exist.
func (r *Request) checkDepot(id string, code wire.Refusal_Code) *wire.Refusal {
	switch {
	case !r.canAccessDepot(id):
		return refuse(wire.Refusal_CODE_FORBIDDEN, "depot", id, "is outside the depots to which token %s is limited", r.Caller.Id)
	case !r.Fleet.HasDepot(id):
		return refuse(code, "depot", id, "no such depot")
	}
	return nil
}

// completeItem checks change.New against the state, and fills in what the store adds to it.
func (t *Table) completeItem(request *Request, operation *wire.PlanningOperation, change Change) *wire.Refusal {
	switch item := change.New; operation.Kind {
	case planning.KindDeparture:
		item.Departure.Version = request.Revision
		return cmp.Or(t.locateDeparture(request, item.Departure), checkDepartureTime(item.Departure.DepartureUnixMicros, request.UnixMicros))
	case planning.KindVehicle:
		if item.Vehicle.Version, item.Vehicle.TagCount = request.Revision, 0; operation.KeepsTags {
			item.Vehicle.TagHashes = change.Old.GetVehicle().GetTagHashes()
		}
		return cmp.Or(request.checkDepot(item.Vehicle.DepotId, wire.Refusal_CODE_INVALID), t.checkVisits(operation.Id))
	case planning.KindSettings:
		item.Settings.Version = request.Revision
	case planning.KindTariff:
		item.Tariff.Version = request.Revision
		return cmp.Or(request.checkDepot(operation.Id, wire.Refusal_CODE_NOT_FOUND), retainPrices(request, item.Tariff, change.Old.GetTariff()))
	}
	return request.checkDepot(operation.Id, wire.Refusal_CODE_NOT_FOUND)
}

// locateDeparture fills in the depot. Its refusals name no depot that the caller may not access.
func (t *Table) locateDeparture(request *Request, departure *wire.Departure) *wire.Refusal {
	const code = wire.Refusal_CODE_INVALID
	if departure.DepotId != "" {
		if refusal := request.checkDepot(departure.DepotId, code); refusal != nil {
			return refusal
		}
	}
	if departure.ChargerId != "" {
		depotID := request.Fleet.FindChargerDepot(departure.ChargerId)
		switch {
		case depotID == "" || !request.canAccessDepot(depotID):
			return refuse(code, "charger", departure.ChargerId, "no such charger")
		case departure.DepotId != "" && departure.DepotId != depotID:
			return refuse(code, "charger", departure.ChargerId, "is in depot %s, not in %s", depotID, departure.DepotId)
		}
		departure.DepotId = depotID
		return nil
	}
	vehicle := t.GetItem(planning.KindVehicle, departure.VehicleId).GetVehicle()
	switch {
	case vehicle == nil:
		return refuse(code, "vehicle", departure.VehicleId, "no such vehicle; register it, or name its charger")
	case departure.DepotId == "" && (!request.canAccessDepot(vehicle.DepotId) || !request.Fleet.HasDepot(vehicle.DepotId)):
		return refuse(code, "vehicle", departure.VehicleId, "belongs to no depot that token %s can access; name the depot of this departure", request.Caller.Id)
	}
	departure.DepotId = cmp.Or(departure.DepotId, vehicle.DepotId)
	return nil
}

func (t *Table) checkVisits(vehicleID string) *wire.Refusal {
	depotCount := 0
	for range iteratePrefix(&t.visitCounts.Map, vehicleID+separator, "") {
		if depotCount++; depotCount > MaxVisitedDepotCount {
			return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "id", vehicleID, "has departures in more than %d depots; give each vehicle an id of its own", MaxVisitedDepotCount)
		}
	}
	return nil
}

func checkDepartureTime(departureMicros, nowMicros int64) *wire.Refusal {
	if nowMicros-DepartureRetention.Microseconds() < departureMicros && departureMicros <= nowMicros+MaxLeadTime.Microseconds() {
		return nil
	}
	formatTime := func(unixMicros int64) string { return time.UnixMicro(unixMicros).UTC().Format(time.RFC3339) }
	return refuse(wire.Refusal_CODE_INVALID, "departure_time", formatTime(departureMicros),
		"must be from 24 h before to 366 days after the present time (%s)", formatTime(nowMicros))
}

// retainPrices keeps the dated prices before the first new one. An upload of tomorrow's prices would
// otherwise erase those of tonight, and those of the sessions that have not been priced yet. old may be nil.
func retainPrices(request *Request, tariff, old *wire.Tariff) *wire.Refusal {
	if len(tariff.Prices) == 0 || old.GetCurrency() != tariff.Currency {
		return nil
	}
	var retained []*wire.DatedPrice
	for _, price := range old.Prices {
		end := min(price.EndUnixMicros, tariff.Prices[0].StartUnixMicros)
		if price.StartUnixMicros < end && end > request.UnixMicros-PriceRetention.Microseconds() {
			retained = append(retained, &wire.DatedPrice{StartUnixMicros: price.StartUnixMicros, EndUnixMicros: end, MicrosPerKwh: price.MicrosPerKwh})
		}
	}
	// The earliest are dropped first.
	droppedCount := max(0, len(retained)+len(tariff.Prices)-planning.MaxDatedPriceCount)
	if request.DropsFuturePrices {
		droppedCount = max(0, len(retained)-maxRetainedPriceCount)
	} else if droppedCount > 0 && retained[droppedCount-1].EndUnixMicros > request.UnixMicros {
		return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "prices", len(tariff.Prices),
			"would exceed the limit of %d dated prices together with the earlier ones that have not ended; upload fewer, or upload them later", planning.MaxDatedPriceCount)
	}
	tariff.Prices = slices.Concat(retained[droppedCount:], tariff.Prices)
	return nil
}

// checkTags refuses a tag that two vehicles would have after changes.
func (t *Table) checkTags(request *Request, changes []Change) *wire.Refusal {
	// A released tag has the owner "".
	owners := map[string]string{}
	for _, change := range changes {
		for _, hash := range change.Old.GetVehicle().GetTagHashes() {
			owners[string(hash)] = ""
		}
	}
	for index, change := range changes {
		for _, hash := range change.New.GetVehicle().GetTagHashes() {
			owner, isChanged := owners[string(hash)]
			if stored, exists := t.tagOwners.Get(string(hash)); exists && !isChanged {
				if owner = string(stored); !request.canAccessDepot(t.GetItem(planning.KindVehicle, owner).Vehicle.DepotId) {
					owner = "of another depot"
				}
			}
			if owner != "" {
				refusal := refuse(wire.Refusal_CODE_CONFLICT, "tags", "", "vehicle %s has a tag that vehicle %s has too", change.New.Vehicle.Id, owner)
				refusal.OperationIndex = uint32(index)
				return refusal
			}
			owners[string(hash)] = change.New.Vehicle.Id
		}
	}
	return nil
}

// checkLimits never refuses changes that raise no count or size.
func (t *Table) checkLimits(changes []Change) *wire.Refusal {
	addedCounts, addedBytes := map[string]int{}, 0
	getCountKey := func(item *wire.PlanningItem) string {
		header := planning.GetHeader(item)
		return getDepotKey(header.DepotID, header.Kind, "")
	}
	for _, change := range changes {
		addedCounts[getCountKey(change.Old)]--
		addedCounts[getCountKey(change.New)]++
		addedBytes += change.New.SizeVT() - change.Old.SizeVT()
	}
	const code = wire.Refusal_CODE_LIMIT_EXCEEDED
	for _, change := range changes {
		key, header := getCountKey(change.New), planning.GetHeader(change.New)
		if count := int(t.itemCounts.getValue(key)) + addedCounts[key]; change.New != nil && addedCounts[key] > 0 && count > MaxDepotItemCount {
			return refuse(code, "operations", count, "exceeds the limit of %d %ss in depot %s", MaxDepotItemCount, planning.GetKindName(header.Kind), header.DepotID)
		}
	}
	if sizeBytes := t.sizeBytes + addedBytes; addedBytes > 0 && sizeBytes > MaxSizeBytes {
		return refuse(code, "operations", sizeBytes, "exceeds the limit of %d bytes for all departures, vehicles and tariffs", MaxSizeBytes)
	}
	return nil
}
