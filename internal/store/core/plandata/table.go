// Package plandata is the part of the control state that holds departures, vehicles, plan settings and tariffs.
// It authorizes and applies their writes, and computes what each depot's owner is told of them.
package plandata

import (
	"encoding/binary"
	"iter"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// Table has all items. Its zero value is empty.
type Table struct {
	// items maps getItemKey to an encoded wire.PlanningItem. The next six are derived from it.
	items packed.Map
	// depotItems has the key DEPOT/ITEM_KEY for each item.
	depotItems packed.Map
	// departureTimes has the key of each departure's time and id.
	departureTimes packed.Map
	// tagOwners maps the hash of a tag to its vehicle's id.
	tagOwners packed.Map
	// vehicleKeys has charger.HashVehicleID of each vehicle's id, followed by that id.
	vehicleKeys packed.Map
	// visitCounts maps VEHICLE/DEPOT to the number of the depot's departures that name the vehicle.
	visitCounts counters
	// itemCounts maps DEPOT/KIND to the number of such items.
	itemCounts counters
	sizeBytes  int

	// revisions maps a depot's id to the revision of the latest update for it.
	revisions counters
	tagKey    []byte
}

// separator is in no id.
const separator = "/"

// counters holds no zero.
type counters struct {
	packed.Map
}

func (c *counters) getValue(key string) uint64 {
	data, _ := c.Get(key)
	value, _ := binary.Uvarint(data)
	return value
}

func (c *counters) setValue(key string, value uint64) {
	if value == 0 {
		c.Delete(key)
	} else {
		c.Put(key, string(binary.AppendUvarint(nil, value)))
	}
}

func (c *counters) addValue(key string, change int) {
	c.setValue(key, c.getValue(key)+uint64(change))
}

// iteratePrefix yields the rest of each key that starts with prefix, from prefix+firstSuffix on.
func iteratePrefix(entries *packed.Map, prefix, firstSuffix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key := range entries.Ascend(prefix + firstSuffix) {
			if suffix, hasPrefix := strings.CutPrefix(string(key), prefix); !hasPrefix || !yield(suffix) {
				return
			}
		}
	}
}

// getItemKey starts with one byte for the kind.
func getItemKey(kind wire.PlanningKind, id string) string {
	return string(rune(kind)) + id
}

func getDepotKey(depotID string, kind wire.PlanningKind, id string) string {
	return depotID + separator + getItemKey(kind, id)
}

func getTimeKey(departure *wire.Departure) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(departure.DepartureUnixMicros))) + departure.Id
}

// Clone takes time proportional to the number of pages. It is not read-only.
func (t *Table) Clone() Table {
	return Table{
		items: t.items.Clone(), depotItems: t.depotItems.Clone(), departureTimes: t.departureTimes.Clone(), tagOwners: t.tagOwners.Clone(),
		vehicleKeys: t.vehicleKeys.Clone(), visitCounts: counters{t.visitCounts.Clone()}, itemCounts: counters{t.itemCounts.Clone()}, sizeBytes: t.sizeBytes,
		revisions: counters{t.revisions.Clone()}, tagKey: t.tagKey,
	}
}

// GetItem returns a copy, or nil if there is no such item.
func (t *Table) GetItem(kind wire.PlanningKind, id string) *wire.PlanningItem {
	return t.decodeItem(getItemKey(kind, id))
}

func (t *Table) decodeItem(key string) *wire.PlanningItem {
	data, exists := t.items.Get(key)
	if !exists {
		return nil
	}
	return facts.MustDecode(data, &wire.PlanningItem{})
}

// GetTagKey returns nil until a write has set the key.
func (t *Table) GetTagKey() []byte {
	return t.tagKey
}

// addItem needs an item whose id and tags the table lacks. It ignores nil.
func (t *Table) addItem(item *wire.PlanningItem) {
	t.updateIndexes(item, 1, (*packed.Map).Put)
}

// removeItem needs an item of the table. It ignores nil.
func (t *Table) removeItem(item *wire.PlanningItem) {
	t.updateIndexes(item, -1, func(entries *packed.Map, key, _ string) { entries.Delete(key) })
}

func (t *Table) updateIndexes(item *wire.PlanningItem, countChange int, update func(entries *packed.Map, key, value string)) {
	if item == nil {
		return
	}
	header, encoded := planning.GetHeader(item), facts.AppendMessage(nil, item)
	update(&t.items, getItemKey(header.Kind, header.ID), string(encoded))
	update(&t.depotItems, getDepotKey(header.DepotID, header.Kind, header.ID), "")
	t.itemCounts.addValue(getDepotKey(header.DepotID, header.Kind, ""), countChange)
	t.sizeBytes += countChange * len(encoded)
	if item.Vehicle != nil {
		update(&t.vehicleKeys, string(charger.HashVehicleID(header.ID))+header.ID, "")
	}
	for _, hash := range item.Vehicle.GetTagHashes() {
		update(&t.tagOwners, string(hash), header.ID)
	}
	if departure := item.Departure; departure != nil {
		update(&t.departureTimes, getTimeKey(departure), "")
		if departure.VehicleId != "" {
			t.visitCounts.addValue(departure.VehicleId+separator+departure.DepotId, countChange)
		}
	}
}

// IterateEncodedItems yields the values of wire.Snapshot.PlanningItems.
func (t *Table) IterateEncodedItems() iter.Seq2[[]byte, []byte] {
	return t.items.Ascend("")
}

// EncodeHeader returns the table's other fields of a snapshot.
func (t *Table) EncodeHeader() *wire.Snapshot {
	header := &wire.Snapshot{TagKey: t.tagKey}
	for depotID := range iteratePrefix(&t.revisions.Map, "", "") {
		header.PlanningRevisions = append(header.PlanningRevisions, &wire.PlanningRevision{DepotId: depotID, Revision: t.revisions.getValue(depotID)})
	}
	return header
}

// Restore returns the table of snapshot.
func Restore(snapshot *wire.Snapshot) Table {
	table := Table{tagKey: snapshot.TagKey}
	for _, item := range snapshot.PlanningItems {
		table.addItem(item)
	}
	for _, stored := range snapshot.PlanningRevisions {
		table.revisions.setValue(stored.DepotId, stored.Revision)
	}
	return table
}
