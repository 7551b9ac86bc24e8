package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	maxDepotCount   = 2
	maxSlotCount    = 6
	circuitCount    = 3
	maxFallbackAmps = 10
	maxMinPause     = 20 * time.Second
	allPhases       = 1<<topology.PhaseCount - 1
)

// The names of the physical sites and fuses, which are also their initial ids.
var (
	depotIDs   = [maxDepotCount]string{"north", "south"}
	circuitIDs = [circuitCount]string{"transformer", "panel", "circuit"}
)

// site is the installation, and the rules that the administrator has saved.
type site struct {
	wiring
	rules []*wire.Rule
	slots []*slot
	// listedIDs has each site's ids in the latest topology that listed it.
	listedIDs [maxDepotCount]depotIDSet
}

// slot is a charger id.
type slot struct {
	id    string
	index int
	// settle is how long the slot's vehicles take to follow a limit that is in force.
	settle, minPause time.Duration
	// placement is where the charger is wired. It follows the configuration only
	// after the drain, which is when an electrician may move it.
	placement placement
	// idPath has the ids of the circuits above placement, as of when the charger was last configured there.
	idPath []string
	// lastConfig is the charger's config in the latest topology that listed it.
	lastConfig *wire.Charger
	// hasOverdrawn is set once any of its devices has ignored its limits.
	hasOverdrawn bool
	storedCharger
	// isolatedAt is when the store last accepted an isolation.
	isolatedAt time.Duration
}

// storedCharger is what the store holds for a slot.
type storedCharger struct {
	// depotID is the depot that counts the charger. Its owner may be nil.
	depotID    string
	owner      *controller
	epoch      uint64
	maxAmps    int32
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

// listCounters yields each fuse and phase that carries the charger's current.
func (p placement) listCounters(yield func(circuit, phase int) bool) {
	for circuit := range circuitCount {
		for phase := range topology.PhaseCount {
			if p.circuitMask>>circuit&(p.phaseMask>>phase)&1 != 0 && !yield(circuit, phase) {
				return
			}
		}
	}
}

// createSite configures depots so small and tight that nearly every increase
// needs another charger's cut.
func (w *world) createSite() {
	depotCount := drawOne(w.scheduler, 1, 1, maxDepotCount)
	if w.HasTotals {
		depotCount = maxDepotCount
	} else if w.HasQuirks {
		depotCount = 1
	}
	for _, id := range depotIDs[:depotCount] {
		w.site.depots = append(w.site.depots, &wire.Depot{Id: id, ReserveStandby: w.drawBool(0.2), Circuits: []*wire.Circuit{
			{Id: circuitIDs[0], RatingAmps: w.drawRating()},
			{Id: circuitIDs[1], Parent: circuitIDs[0], RatingAmps: w.drawRating()},
			{Id: circuitIDs[2], Parent: drawOne(w.scheduler, circuitIDs[:2]...), RatingAmps: w.drawRating()},
		}})
	}
	nativeCount := depotCount + 1 + w.random.IntN(3)
	if w.HasOCPP {
		w.addStations()
		nativeCount = depotCount
	}
	for index := range nativeCount {
		depot, config := w.site.depots[index%depotCount], w.drawCharger(w.addNativeSlot().id)
		depot.Chargers = append(depot.Chargers, config)
		if decoded := depot.Decode(); decoded.Validate() != nil {
			config.FallbackAmps = 0
		}
	}
	if w.HasMeters {
		w.addMeters()
	}
	if w.options.HasLeaseOverload {
		w.allowLeaseOverloads()
	}
	if w.options.HasOfflineLimits {
		w.addOfflineLimits()
	}
	if w.options.HasSites {
		w.addSites()
	}
	w.site.ids = newInitialIDs()
	w.site.keepsRemovedDepots = w.HasEdits
	initial := w.site.wiring
	w.site.wiring = wiring{}
	if !w.putTopology(initial) {
		panic("the store refused the initial topology")
	}
}

func (w *world) addSlot(maxSettle time.Duration) *slot {
	index := len(w.site.slots)
	added := &slot{id: fmt.Sprintf("c%d", index), index: index, settle: drawOne(w.scheduler, 0, maxSettle)}
	if w.HasMinPause {
		added.minPause = drawOne(w.scheduler, 0, 5*time.Second, maxMinPause)
	}
	w.site.slots = append(w.site.slots, added)
	return added
}

func (w *world) addNativeSlot() *slot {
	added := w.addSlot(w.maxSettle)
	w.addDevice(added)
	return added
}

func (w *world) drawRating() int32 {
	return 12 + w.random.Int32N(37)
}

func (w *world) drawCharger(id string) *wire.Charger {
	return &wire.Charger{
		Id:              id,
		Circuit:         drawOne(w.scheduler, circuitIDs[:]...),
		MaxAmps:         drawOne[int32](w.scheduler, 16, 32, 32),
		MinAmps:         topology.DefaultMinAmps,
		FallbackAmps:    drawOne[int32](w.scheduler, 0, 6, 6, maxFallbackAmps),
		PhaseMask:       drawOne[uint32](w.scheduler, 0b111, 0b111, 0b111, 0b001, 0b010, 0b011),
		SettleSeconds:   int32(w.site.getSlot(id).settle / time.Second),
		MinPauseSeconds: int32(w.site.getSlot(id).minPause / time.Second),
	}
}

func (w *world) drawDemand() charger.Demand {
	return charger.Demand{
		MinAmps:         drawOne[int32](w.scheduler, 0, 0, 0, 10),
		MaxAmps:         drawOne[int32](w.scheduler, 0, 0, 0, 5, 8, 16, 16, 32, 32, 32),
		SessionEnergyWh: w.random.Int64N(3 * charger.EnergyStepWh),
	}
}

// putTopology reports whether the store saved the change.
func (w *world) putTopology(edited wiring) bool {
	previous := w.site.wiring
	change := &wire.TopologyChange{PutDepots: edited.buildConfigs(), AllowLoosening: true}
	for _, config := range previous.buildConfigs() {
		if !slices.ContainsFunc(change.PutDepots, func(other *wire.Depot) bool { return other.Id == config.Id }) {
			change.DeletedDepotIds = append(change.DeletedDepotIds, config.Id)
		}
	}
	if w.isTracing() {
		w.logf(label("admin"), "puts topology %s, deleting %v; the wires are%s", formatDepots(change.PutDepots), change.DeletedDepotIds, formatDepots(edited.depots))
	}
	if (w.HasEdits || w.keepsHighReadings) && w.store.losesHighReading(change) {
		return false
	}
	w.site.wiring = edited
	version := w.store.commitWrite(&wire.Write{Change: &wire.Write_Topology{Topology: change}})
	if version == 0 {
		w.site.wiring = previous
		return false
	}
	for index, depot := range edited.depots {
		if !edited.isDeleted[index] {
			w.site.listedIDs[index] = edited.ids[index]
		}
		for _, config := range depot.Chargers {
			w.site.getSlot(config.Id).lastConfig = config
		}
	}
	w.oracle.updateCaps(version)
	w.oracle.offlineVersions = append(w.oracle.offlineVersions, offlineVersion{version, edited.listOfflineLimits()})
	if w.store.isUnconfirmed { // An added charger counts at its maximum, because the backup may lack it (S15).
		for depotIndex := range edited.depots {
			w.oracle.markSitePending(depotIndex)
		}
	}
	return true
}

func formatDepots(depots []*wire.Depot) (text string) {
	for _, depot := range depots {
		if text += " " + depot.Id + ":"; depot.HasSite {
			text += " (site)"
		}
		for _, c := range depot.Circuits {
			text += fmt.Sprintf(" [%s<%s %d A, base load %d A]", c.Id, c.Parent, c.RatingAmps, c.MaxBaseLoadAmps)
			if amps := depot.ResolveOfflineLimit(c); amps != nil {
				text += fmt.Sprintf("(offline %d A)", *amps)
			}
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

// recordSnapshot copies the store's view of each charger. Nothing is rewired by a topology that lacks edits.
func (s *site) recordSnapshot(snapshot *wire.Snapshot, isTopologyCurrent bool) {
	for _, target := range s.slots {
		target.storedCharger = storedCharger{}
	}
	for _, depot := range snapshot.Depots {
		for position, record := range depot.Records {
			var target *slot
			switch drainingIndex := position - len(depot.ActiveIndexes); {
			case drainingIndex < 0:
				config := depot.Config.Chargers[depot.ActiveIndexes[position]]
				target = s.getSlot(config.Id)
				if target.maxAmps = config.MaxAmps; isTopologyCurrent {
					target.placement, target.idPath = s.findPlacement(target.id), s.findIDPath(target.id)
				}
			case depot.Draining[drainingIndex].IsForeign:
				continue
			default:
				target = s.getSlot(depot.Draining[drainingIndex].Charger.Id)
				target.isDraining, target.maxAmps = true, depot.Draining[drainingIndex].Charger.MaxAmps
			}
			target.depotID, target.record, target.boundKey = depot.Id, record, string(record.DeviceId)
		}
	}
}

// recordDepotWrite applies a write that the store has accepted, which is much
// cheaper than another snapshot.
func (s *site) recordDepotWrite(write *wire.DepotWrite) {
	for _, target := range s.slots {
		if target.record == nil || target.depotID != write.DepotId {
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
