// Package mirror keeps an owner's copy of what the store holds about a depot and no admin could
// repeat after a restore: bindings, ceilings, losses of trust and readings.
package mirror

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Depot follows one epoch, and its zero value precedes the first update. It shares memory with the
// messages that it is given, and modifies none. It is not safe for concurrent use.
type Depot struct {
	epoch, layoutRevision uint64
	isUnconfirmed         bool
	config                *wire.Depot
	draining              []*wire.DrainingCharger
	// records is indexed like wire.Assignment.Records.
	records  []record
	readings map[string]*wire.Reading
}

type record struct {
	limitAmps, fallbackAmps     int32
	isConfigured, isOverdrawing bool
	deviceID, deviceState       []byte
	retiredDeviceIDs            [][]byte
}

// ApplyUpdate takes each update of the epoch.
func (d *Depot) ApplyUpdate(update *wire.DepotUpdate) {
	if assignment := update.Assignment; assignment != nil {
		d.epoch, d.layoutRevision = update.Epoch, max(update.Epoch, assignment.EditRevision)
		d.isUnconfirmed = assignment.IsUnconfirmed
		d.config, d.draining, d.records = assignment.Depot, assignment.Draining, make([]record, len(assignment.Records))
		for index, stored := range assignment.Records {
			d.records[index].retiredDeviceIDs = stored.RetiredDeviceIds
			d.records[index].update(stored)
		}
	}
	for _, reading := range update.Readings {
		if d.readings == nil {
			d.readings = map[string]*wire.Reading{}
		}
		d.readings[reading.CircuitId] = reading
	}
}

// ApplyWrite takes each write when it is sent. Its contents are true even if the store never commits it.
func (d *Depot) ApplyWrite(write *wire.DepotWrite) {
	if write.LayoutRevision == d.layoutRevision {
		for _, written := range write.Records {
			d.records[written.Index].update(written)
		}
	}
}

func (r *record) update(written *wire.ChargerRecord) {
	r.limitAmps, r.fallbackAmps = written.LimitCeilingAmps, written.FallbackCeilingAmps
	r.isConfigured, r.isOverdrawing = written.IsConfigured, written.IsOverdrawing
	if len(written.DeviceId) > 0 {
		r.deviceID = written.DeviceId
	}
	if written.OcppDeviceState != nil {
		r.deviceState = written.OcppDeviceState
	}
}

// BuildLostEpoch returns the report for a later generation of the store.
func (d *Depot) BuildLostEpoch() *wire.LostEpoch {
	lost := &wire.LostEpoch{Epoch: d.epoch, IsUnconfirmed: d.isUnconfirmed, Depot: d.config.CloneVT()}
	var slots []*wire.DrainingCharger
	for _, charger := range lost.Depot.Chargers {
		slots = append(slots, &wire.DrainingCharger{Charger: charger, CircuitIds: []string{charger.Circuit}})
	}
	lost.Depot.Chargers = nil
	for index, slot := range append(slots, d.draining...) {
		r := &d.records[index]
		lost.Chargers = append(lost.Chargers, &wire.LostCharger{Slot: slot, Record: &wire.ChargerRecord{
			LimitCeilingAmps: r.limitAmps, FallbackCeilingAmps: r.fallbackAmps, IsConfigured: r.isConfigured, IsOverdrawing: r.isOverdrawing,
			DeviceId: r.deviceID, RetiredDeviceIds: r.retiredDeviceIDs, OcppDeviceState: removeHandover(r.deviceState),
		}})
	}
	for _, circuitID := range slices.Sorted(maps.Keys(d.readings)) {
		if reading := d.readings[circuitID]; len(reading.Amps) > 0 {
			lost.Readings = append(lost.Readings, reading)
		}
	}
	return lost
}

// removeHandover keeps drivers' tags out of the report, which a backup may contain. Only a doubt about the guard remains.
func removeHandover(encoded []byte) []byte {
	var deviceState chargerpb.OcppDeviceState
	if len(encoded) == 0 || deviceState.UnmarshalVT(encoded) != nil {
		return nil
	}
	handover := deviceState.Handover
	deviceState.Handover, deviceState.HandoverConnectionId = nil, 0
	if handover.GetGuardFailure() != "" || handover.GetIsGuardUnconfirmed() {
		deviceState.Handover = &chargerpb.OcppHandover{IsGuardUnconfirmed: true}
	}
	encoded, _ = deviceState.MarshalVT() // The generated code has no failing path for this message.
	return encoded
}
