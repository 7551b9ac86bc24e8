package plandata

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
)

// RenameDepot gives the departures, vehicles, plan settings and tariff of oldID to newID, as of revision.
// The last two replace any that an earlier depot has left under newID.
func (t *Table) RenameDepot(oldID, newID string, revision uint64) (changes []Change) {
	for _, item := range slices.Collect(t.iterateDepotItems(oldID)) {
		switch moved := item.CloneVT(); {
		case moved.Departure != nil:
			moved.Departure.DepotId, moved.Departure.Version = newID, revision
			changes = append(changes, Change{Old: item, New: moved})
		case moved.Vehicle != nil:
			moved.Vehicle.DepotId, moved.Vehicle.Version = newID, revision
			changes = append(changes, Change{Old: item, New: moved})
		case moved.Settings != nil:
			moved.Settings.DepotId, moved.Settings.Version = newID, revision
			changes = append(changes, Change{Old: item}, Change{Old: t.GetItem(planning.KindSettings, newID), New: moved})
		case moved.Tariff != nil:
			moved.Tariff.DepotId, moved.Tariff.Version = newID, revision
			changes = append(changes, Change{Old: item}, Change{Old: t.GetItem(planning.KindTariff, newID), New: moved})
		}
	}
	t.applyChanges(changes)
	return changes
}
