package state

import (
	"bytes"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

// MaxRetiredDeviceCount is how many retired devices a charger remembers.
const MaxRetiredDeviceCount = 16

type depot struct {
	id string
	// config is nil if the depot was removed and its chargers are still draining.
	config *wire.Depot
	// circuitPaths maps each circuit of config to itself and its ancestors.
	circuitPaths map[string][]string

	// slots lists the chargers that count in this depot: the active ones in the
	// order of config, then the draining ones. It is immutable within an epoch.
	slots []slot
	// records is parallel to slots. A snapshot may hold it if isRecordsShared.
	records         []record
	isRecordsShared bool

	owner       *controller
	epoch       uint64
	revision    uint64
	writeNumber uint64
	// latestRuleUpdate is for recordRuleChange.
	latestRuleUpdate *wire.DepotUpdate
}

// slot is where a charger counts.
type slot struct {
	charger     *wire.Charger
	circuitPath []string
	isDraining  bool
	// isRetiring unbinds the device at the end of the drain.
	isRetiring bool
}

// record is a wire.ChargerRecord without its index and message overhead.
type record struct {
	targetAmps, limitCeilingAmps, fallbackCeilingAmps int32
	demandMinAmps, demandMaxAmps                      int32
	isResponsive                                      bool
	sessionEnergyWh                                   int64
	deviceID                                          []byte
	retiredDeviceIDs                                  [][]byte
}

func decodeRecord(encoded *wire.ChargerRecord) record {
	return record{
		targetAmps:          encoded.TargetAmps,
		limitCeilingAmps:    encoded.LimitCeilingAmps,
		fallbackCeilingAmps: encoded.FallbackCeilingAmps,
		demandMinAmps:       encoded.DemandMinAmps,
		demandMaxAmps:       encoded.DemandMaxAmps,
		isResponsive:        encoded.Responsive,
		sessionEnergyWh:     encoded.SessionEnergyWh,
		deviceID:            encoded.DeviceId,
		retiredDeviceIDs:    encoded.RetiredDeviceIds,
	}
}

func encodeRecords(records []record) []*wire.ChargerRecord {
	encoded := make([]*wire.ChargerRecord, len(records))
	for index := range records {
		record := &records[index]
		encoded[index] = &wire.ChargerRecord{
			Index:               uint32(index),
			TargetAmps:          record.targetAmps,
			LimitCeilingAmps:    record.limitCeilingAmps,
			FallbackCeilingAmps: record.fallbackCeilingAmps,
			DemandMinAmps:       record.demandMinAmps,
			DemandMaxAmps:       record.demandMaxAmps,
			Responsive:          record.isResponsive,
			SessionEnergyWh:     record.sessionEnergyWh,
			DeviceId:            record.deviceID,
			RetiredDeviceIds:    record.retiredDeviceIDs,
		}
	}
	return encoded
}

// isDrained reports that no grant of any epoch lets the charger draw current.
func (r *record) isDrained() bool {
	return r.limitCeilingAmps == 0 && r.fallbackCeilingAmps == 0
}

// canBind implements S12.
func (r *record) canBind(deviceID []byte) bool {
	isSame := func(other []byte) bool { return bytes.Equal(other, deviceID) }
	if len(r.deviceID) > 0 {
		return isSame(r.deviceID)
	}
	return !slices.ContainsFunc(r.retiredDeviceIDs, isSame)
}

// retireDevice returns the record that the next device starts from.
func (r *record) retireDevice() record {
	retired := r.retiredDeviceIDs
	if len(r.deviceID) > 0 {
		retired = append(slices.Clip(retired), r.deviceID)
	}
	return record{retiredDeviceIDs: retired[max(0, len(retired)-MaxRetiredDeviceCount):]}
}

func (d *depot) setConfig(config *wire.Depot) {
	d.config = config
	parents := make(map[string]string, len(config.GetCircuits()))
	for _, circuit := range config.GetCircuits() {
		parents[circuit.Id] = circuit.Parent
	}
	d.circuitPaths = make(map[string][]string, len(parents))
	for circuitID := range parents {
		for ancestorID := circuitID; ancestorID != ""; ancestorID = parents[ancestorID] {
			d.circuitPaths[circuitID] = append(d.circuitPaths[circuitID], ancestorID)
		}
	}
}

func (d *depot) getWritableRecords() []record {
	if d.isRecordsShared {
		d.records, d.isRecordsShared = slices.Clone(d.records), false
	}
	return d.records
}

func (d *depot) findSlot(chargerID string) int {
	return slices.IndexFunc(d.slots, func(slot slot) bool { return slot.charger.Id == chargerID })
}

func (d *depot) newUpdate() *wire.DepotUpdate {
	return &wire.DepotUpdate{DepotId: d.id, Epoch: d.epoch, Revision: d.revision}
}

func (d *depot) buildAssignment() *wire.Assignment {
	assignment := &wire.Assignment{
		Depot: &wire.Depot{
			Id:             d.id,
			TimeZone:       d.config.GetTimeZone(),
			Labels:         d.config.GetLabels(),
			ReserveStandby: d.config.GetReserveStandby(),
			Circuits:       d.config.GetCircuits(),
		},
		Records: encodeRecords(d.records),
	}
	for _, slot := range d.slots {
		if slot.isDraining {
			assignment.Draining = append(assignment.Draining, slot.encodeDraining())
		} else {
			assignment.Depot.Chargers = append(assignment.Depot.Chargers, slot.charger)
		}
	}
	return assignment
}

func (s *slot) encodeDraining() *wire.DrainingCharger {
	return &wire.DrainingCharger{Charger: s.charger, CircuitIds: s.circuitPath}
}

// acceptsWrite implements the store's side of S7 and S12. A write is accepted or
// ignored as a whole, because its owner acts on all of it once it is committed.
func (d *depot) acceptsWrite(write *wire.DepotWrite) bool {
	if d.owner == nil || write.Epoch != d.epoch || write.Number <= d.writeNumber {
		return false
	}
	return !slices.ContainsFunc(write.Records, func(written *wire.ChargerRecord) bool {
		return int(written.Index) >= len(d.records) ||
			len(written.DeviceId) > 0 && !d.records[written.Index].canBind(written.DeviceId)
	})
}

func (s *State) applyDepotWrite(write *wire.DepotWrite) {
	target := s.depots[write.DepotId]
	if target == nil || !target.acceptsWrite(write) {
		return
	}
	target.writeNumber = write.Number
	records := target.getWritableRecords()
	endsDrain := false
	for _, written := range write.Records {
		stored, next := &records[written.Index], decodeRecord(written)
		next.retiredDeviceIDs = stored.retiredDeviceIDs
		if len(stored.deviceID) > 0 {
			next.deviceID = stored.deviceID
		}
		*stored = next
		endsDrain = endsDrain || stored.isDrained() && target.slots[written.Index].isDraining
	}
	update := target.newUpdate()
	update.CommittedWriteNumber = write.Number
	s.effects.addDepotUpdate(target.owner, update)
	if endsDrain {
		s.revision++
		s.rebuildDepots([]*depot{target})
	}
}

// startEpoch gives the depot to owner, which may be nil or the present owner, in
// an epoch equal to the current revision.
func (s *State) startEpoch(depot *depot, owner *controller) {
	if depot.owner != owner {
		s.revokeDepot(depot)
	}
	depot.owner, depot.epoch, depot.revision, depot.writeNumber = owner, s.revision, s.revision, 0
	depot.latestRuleUpdate = nil
	s.effects.DirectoryChanged = true
	if owner != nil {
		s.effects.addDepotUpdate(owner, s.buildCatchUpUpdate(depot, 0))
	}
}

func (s *State) revokeDepot(depot *depot) {
	update := depot.newUpdate()
	update.Revoked = true
	s.effects.addDepotUpdate(depot.owner, update)
	s.effects.DirectoryChanged = true
}
