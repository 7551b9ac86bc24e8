package plandata

import (
	"cmp"
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// DepotUpdate is for the owner of one depot.
type DepotUpdate struct {
	DepotID string
	Update  *wire.PlanningUpdate
}

// updateBuilder collects the final state of each item that a depot's owner may see differently.
type updateBuilder struct {
	table      *Table
	updates    []DepotUpdate
	byDepot    map[string]*wire.PlanningUpdate
	isIncluded map[string]bool
}

// PublishChanges returns the updates for changes, which have been applied at revision.
func (t *Table) PublishChanges(changes []Change, revision uint64) []DepotUpdate {
	builder := updateBuilder{table: t, byDepot: map[string]*wire.PlanningUpdate{}, isIncluded: map[string]bool{}}
	for _, change := range changes {
		builder.addChange(change)
	}
	for _, update := range builder.updates {
		t.revisions.setValue(update.DepotID, revision)
	}
	return builder.updates
}

func (b *updateBuilder) addChange(change Change) {
	header := planning.GetHeader(cmp.Or(change.New, change.Old))
	for _, item := range [...]*wire.PlanningItem{change.Old, change.New} {
		if item == nil {
			continue
		}
		depotID := planning.GetHeader(item).DepotID
		b.addItem(depotID, header, change.New)
		if visitor := b.table.findVisitor(item.Departure); visitor != nil {
			b.addItem(depotID, planning.GetHeader(visitor), visitor)
		}
	}
	if header.Kind == planning.KindVehicle {
		for depotID := range iteratePrefix(&b.table.visitCounts.Map, header.ID+separator, "") {
			b.addItem(depotID, header, change.New)
		}
	}
}

// findVisitor returns the vehicle of departure, which may be nil, if that is registered in another depot.
func (t *Table) findVisitor(departure *wire.Departure) *wire.PlanningItem {
	if departure.GetVehicleId() == "" {
		return nil
	}
	if _, isAtHome := t.depotItems.Get(getDepotKey(departure.DepotId, planning.KindVehicle, departure.VehicleId)); isAtHome {
		return nil
	}
	return t.GetItem(planning.KindVehicle, departure.VehicleId)
}

// addItem takes the stored item with the kind and id of header, or nil.
func (b *updateBuilder) addItem(depotID string, header planning.Header, stored *wire.PlanningItem) {
	key := getDepotKey(depotID, header.Kind, header.ID)
	if b.isIncluded[key] {
		return
	}
	b.isIncluded[key] = true
	update := b.byDepot[depotID]
	if update == nil {
		update = &wire.PlanningUpdate{}
		b.byDepot[depotID], b.updates = update, append(b.updates, DepotUpdate{depotID, update})
	}
	if planning.GetHeader(stored).DepotID == depotID || stored.GetVehicle() != nil && b.table.visitCounts.getValue(header.ID+separator+depotID) > 0 {
		b.table.putInUpdate(update, stored)
	} else {
		update.DeletedItems = append(update.DeletedItems, &wire.PlanningItemId{Kind: header.Kind, Id: header.ID})
	}
}

func (t *Table) putInUpdate(update *wire.PlanningUpdate, item *wire.PlanningItem) {
	if update.PutItems = append(update.PutItems, item); item.Vehicle != nil {
		update.TagKey = t.tagKey
	}
}

// BuildCatchUpUpdate returns all items of a depot, or nil if an owner that has the updates up to knownRevision lacks none. It is read-only.
func (t *Table) BuildCatchUpUpdate(depotID string, knownRevision uint64) *wire.PlanningUpdate {
	if t.revisions.getValue(depotID) <= knownRevision {
		return nil
	}
	update, isIncluded := &wire.PlanningUpdate{ReplacesItems: true}, map[string]bool{}
	for item := range t.iterateDepotItems(depotID) {
		t.putInUpdate(update, item)
		if visitor := t.findVisitor(item.Departure); visitor != nil && !isIncluded[visitor.Vehicle.Id] {
			isIncluded[visitor.Vehicle.Id] = true
			t.putInUpdate(update, visitor)
		}
	}
	return update
}

// BuildItemsUpdate returns the present state of some items as a depot's owner must see it, or nil without ids. It is read-only.
func (t *Table) BuildItemsUpdate(depotID string, ids []*wire.PlanningItemId) *wire.PlanningUpdate {
	builder := updateBuilder{table: t, byDepot: map[string]*wire.PlanningUpdate{}, isIncluded: map[string]bool{}}
	for _, id := range ids {
		builder.addItem(depotID, planning.Header{Kind: id.Kind, ID: id.Id}, t.GetItem(id.Kind, id.Id))
	}
	return builder.byDepot[depotID]
}

func (t *Table) iterateDepotItems(depotID string) iter.Seq[*wire.PlanningItem] {
	return func(yield func(*wire.PlanningItem) bool) {
		for key := range iteratePrefix(&t.depotItems, depotID+separator, "") {
			if !yield(t.decodeItem(key)) {
				return
			}
		}
	}
}
