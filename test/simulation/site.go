package simulation

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	maxDepotCount = 2
	maxSlotCount  = 6
	circuitCount  = 3
)

var (
	depotIDs   = [maxDepotCount]string{"north", "south"}
	circuitIDs = [circuitCount]string{"transformer", "panel", "circuit"}
)

// site is the installation as the administrator has configured it.
type site struct {
	// depots holds the latest config of each depot, also of a deleted one.
	depots    []*wire.Depot
	isDeleted [maxDepotCount]bool
	rules     []*wire.Rule
	slots     []*slot
}

// slot is a charger id, with what the store holds for it.
type slot struct {
	id string
	// placement is where the store counts the charger.
	placement  placement
	isDraining bool
	// record is nil if the store does not count the charger.
	record *wire.ChargerRecord
	// boundKey is the key of the bound device, if any.
	boundKey string
}

// placement is the position of a charger in the wiring. Bit i of circuitMask
// stands for circuitIDs[i].
type placement struct {
	depotIndex  int
	circuitMask uint32
	phaseMask   uint32
}

// createSite configures depots so small and tight that nearly every increase
// needs another charger's cut.
func (w *world) createSite() {
	depotCount := drawOne(w.scheduler, 1, 1, maxDepotCount)
	for _, id := range depotIDs[:depotCount] {
		w.site.depots = append(w.site.depots, &wire.Depot{Id: id, ReserveStandby: w.drawBool(0.2), Circuits: []*wire.Circuit{
			{Id: circuitIDs[0], RatingAmps: w.drawRating()},
			{Id: circuitIDs[1], Parent: circuitIDs[0], RatingAmps: w.drawRating()},
			{Id: circuitIDs[2], Parent: drawOne(w.scheduler, circuitIDs[:2]...), RatingAmps: w.drawRating()},
		}})
	}
	for index := range depotCount + 1 + w.random.IntN(3) {
		depot, config := w.site.depots[index%depotCount], w.drawCharger(w.addSlot().id)
		depot.Chargers = append(depot.Chargers, config)
		if decoded := depot.Decode(); decoded.Validate() != nil {
			config.FallbackAmps = 0
		}
	}
	if !w.putTopology(w.site.depots, w.site.isDeleted) {
		panic("the store refused the initial topology")
	}
}

func (w *world) addSlot() *slot {
	added := &slot{id: fmt.Sprintf("c%d", len(w.site.slots))}
	w.site.slots = append(w.site.slots, added)
	w.addDevice(added)
	return added
}

func (w *world) drawRating() int32 {
	return 12 + w.random.Int32N(37)
}

func (w *world) drawCharger(id string) *wire.Charger {
	return &wire.Charger{
		Id:           id,
		Circuit:      drawOne(w.scheduler, circuitIDs[:]...),
		MaxAmps:      drawOne[int32](w.scheduler, 16, 32, 32),
		MinAmps:      topology.DefaultMinAmps,
		FallbackAmps: drawOne[int32](w.scheduler, 0, 6, 6, 10),
		PhaseMask:    drawOne[uint32](w.scheduler, 0b111, 0b111, 0b111, 0b001, 0b010, 0b011),
	}
}

func (w *world) drawDemand() charger.Demand {
	return charger.Demand{
		MinAmps:         drawOne[int32](w.scheduler, 0, 0, 0, 10),
		MaxAmps:         drawOne[int32](w.scheduler, 0, 0, 8, 16, 32, 32),
		SessionEnergyWh: w.random.Int64N(3 * charger.EnergyStepWh),
	}
}

// putTopology reports whether the store saved the change.
func (w *world) putTopology(depots []*wire.Depot, isDeleted [maxDepotCount]bool) bool {
	change := &wire.TopologyChange{}
	for index, depot := range depots {
		if !isDeleted[index] {
			change.PutDepots = append(change.PutDepots, depot.CloneVT())
		} else if !w.site.isDeleted[index] {
			change.DeletedDepotIds = append(change.DeletedDepotIds, depot.Id)
		}
	}
	if w.isTracing() {
		w.logf(label("admin"), "puts topology %s, deleting %v", formatDepots(change.PutDepots), change.DeletedDepotIds)
	}
	version := w.store.commitWrite(&wire.Write{Change: &wire.Write_Topology{Topology: change}})
	if version != 0 {
		w.site.depots, w.site.isDeleted = depots, isDeleted
		w.oracle.updateCaps(version)
	}
	return version != 0
}

func formatDepots(depots []*wire.Depot) (text string) {
	for _, depot := range depots {
		text += " " + depot.Id + ":"
		for _, c := range depot.Circuits {
			text += fmt.Sprintf(" [%s<%s %d A]", c.Id, c.Parent, c.RatingAmps)
		}
		for _, c := range depot.Chargers {
			text += fmt.Sprintf(" [%s<%s %d/%d A, phases %03b]", c.Id, c.Circuit, c.MaxAmps, c.FallbackAmps, c.PhaseMask)
		}
	}
	return text
}

// findCharger returns the configured depot and config of a charger, or nils.
func findCharger(depots []*wire.Depot, id string) (*wire.Depot, *wire.Charger) {
	for _, depot := range depots {
		for _, config := range depot.Chargers {
			if config.Id == id {
				return depot, config
			}
		}
	}
	return nil, nil
}

func (s *site) getSlot(id string) *slot {
	return s.slots[slices.IndexFunc(s.slots, func(other *slot) bool { return other.id == id })]
}

// recordSnapshot copies the store's view of each charger.
func (s *site) recordSnapshot(snapshot *wire.Snapshot) {
	for _, target := range s.slots {
		*target = slot{id: target.id}
	}
	for _, depot := range snapshot.Depots {
		depotIndex := slices.Index(depotIDs[:], depot.Id)
		for position, record := range depot.Records {
			var config *wire.Charger
			var path []string
			if drainingIndex := position - len(depot.ActiveIndexes); drainingIndex >= 0 {
				config, path = depot.Draining[drainingIndex].Charger, depot.Draining[drainingIndex].CircuitIds
			} else {
				config = depot.Config.Chargers[depot.ActiveIndexes[position]]
				path = listAncestors(depot.Config, config.Circuit)
			}
			target := s.getSlot(config.Id)
			target.placement = placement{depotIndex: depotIndex, phaseMask: config.PhaseMask}
			for _, id := range path {
				target.placement.circuitMask |= 1 << slices.Index(circuitIDs[:], id)
			}
			target.isDraining, target.record, target.boundKey = position >= len(depot.ActiveIndexes), record, string(record.DeviceId)
		}
	}
}

func listAncestors(depot *wire.Depot, circuitID string) (path []string) {
	for ; circuitID != ""; circuitID = depot.Circuits[slices.Index(circuitIDs[:], circuitID)].Parent {
		path = append(path, circuitID)
	}
	return path
}

// recordDepotWrite applies a write that the store has accepted, which is much
// cheaper than another snapshot.
func (s *site) recordDepotWrite(write *wire.DepotWrite) {
	for _, target := range s.slots {
		if target.record == nil || depotIDs[target.placement.depotIndex] != write.DepotId {
			continue
		}
		for _, record := range write.Records {
			if record.Index != target.record.Index {
				continue
			}
			if target.record = record; target.boundKey == "" {
				target.boundKey = string(record.DeviceId)
			}
		}
	}
}
