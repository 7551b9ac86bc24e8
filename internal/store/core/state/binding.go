package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// MaxRetiredDeviceCount is how many retired devices a charger remembers.
const MaxRetiredDeviceCount = 16

// binding ties a charger id to a device (S12).
type binding struct {
	deviceID         []byte
	retiredDeviceIDs [][]byte
	// ocppDeviceState is an encoded chargerpb.OcppDeviceState. Only its billing messages outlast the device.
	ocppDeviceState []byte
}

func (b binding) canBind(deviceID []byte) bool {
	if len(b.deviceID) > 0 {
		return bytes.Equal(b.deviceID, deviceID)
	}
	return !b.hasRetired(deviceID)
}

func (b binding) hasRetired(deviceID []byte) bool {
	return slices.ContainsFunc(b.retiredDeviceIDs, func(retired []byte) bool { return bytes.Equal(retired, deviceID) })
}

func (b binding) isEqual(other binding) bool {
	return bytes.Equal(b.deviceID, other.deviceID) && bytes.Equal(b.ocppDeviceState, other.ocppDeviceState) &&
		slices.EqualFunc(b.retiredDeviceIDs, other.retiredDeviceIDs, bytes.Equal)
}

// retireDevice returns the binding that the next device starts from.
func (s *State) retireDevice(b binding) binding {
	retired := b.retiredDeviceIDs
	if len(b.deviceID) > 0 {
		retired = append(retired, b.deviceID)
	}
	return binding{retiredDeviceIDs: retired[max(0, len(retired)-MaxRetiredDeviceCount):], ocppDeviceState: s.keepBillingCopies(b.ocppDeviceState)}
}

// bindingSpan is the position of a binding in a bindingLog.
type bindingSpan struct {
	start, end uint32
}

// bindingLog holds each binding as the fields of a wire.ChargerRecord. It is only
// appended to, so a snapshot may share it.
type bindingLog []byte

func (l *bindingLog) appendBinding(added binding) bindingSpan {
	start := len(*l)
	*l = appendMessage(*l, &wire.ChargerRecord{DeviceId: added.deviceID, RetiredDeviceIds: added.retiredDeviceIDs, OcppDeviceState: added.ocppDeviceState})
	return bindingSpan{uint32(start), uint32(len(*l))}
}

func (l *bindingLog) getFields(span bindingSpan) []byte {
	return (*l)[span.start:span.end]
}

func (l *bindingLog) getBinding(span bindingSpan) binding {
	return decodeBinding(decodeMessage(l.getFields(span), &wire.ChargerRecord{}))
}

func decodeBinding(encoded *wire.ChargerRecord) binding {
	return binding{encoded.DeviceId, encoded.RetiredDeviceIds, encoded.OcppDeviceState}
}

// writeBinding applies the part of written that concerns the device. The records must be writable.
func (d *depot) writeBinding(written *wire.ChargerRecord) {
	if len(written.DeviceId) == 0 && written.OcppDeviceState == nil {
		return
	}
	next, previousCapacity := d.getBinding(int(written.Index)), cap(d.bindings)
	if len(next.deviceID) == 0 {
		next.deviceID = written.DeviceId
	}
	if written.OcppDeviceState != nil {
		next.ocppDeviceState = written.OcppDeviceState
	}
	d.records[written.Index].binding = d.bindings.appendBinding(next)
	if cap(d.bindings) != previousCapacity {
		d.compactBindings()
	}
}

// compactBindings drops the replaced bindings, and leaves room for as many bytes again.
func (d *depot) compactBindings() {
	var compacted bindingLog
	for index := range d.records {
		span, start := &d.records[index].binding, len(compacted)
		compacted = append(compacted, d.bindings.getFields(*span)...)
		*span = bindingSpan{uint32(start), uint32(len(compacted))}
	}
	d.bindings = slices.Grow(compacted, len(compacted))
}

// keepRetiredDevices remembers the retired devices and the billing messages of a charger that leaves the
// topology. Otherwise removing its id and adding it again would admit a stolen one.
func (s *State) keepRetiredDevices(chargerID string, removed binding) {
	billingCopies := s.keepBillingCopies(removed.ocppDeviceState)
	if (len(removed.retiredDeviceIDs) > 0 || billingCopies != nil) && !s.isReplaying(migrate.NoRetiredDevicesAfterRemoval) {
		s.removedBindings[chargerID] = &wire.DeviceBinding{ChargerId: chargerID, RetiredDeviceIds: removed.retiredDeviceIDs, OcppDeviceState: billingCopies}
	}
}

// takeRetiredDevices returns the binding that an added charger starts from.
func (s *State) takeRetiredDevices(chargerID string) binding {
	removed := s.removedBindings[chargerID]
	delete(s.removedBindings, chargerID)
	return binding{retiredDeviceIDs: slices.Clip(removed.GetRetiredDeviceIds()), ocppDeviceState: removed.GetOcppDeviceState()}
}

// keepTimers follows keepRetiredDevices. Otherwise removing a charger and adding it again would end its minimum pause.
func (s *State) keepTimers(chargerID string, removed *record) (isKept bool) {
	if max(removed.pausedUntilUnixMicros, removed.pacedUntilUnixMicros) <= s.clock.unixMicros || s.isReplaying(migrate.NoTimersAfterRemoval) {
		return false
	}
	kept := cmp.Or(s.removedBindings[chargerID].CloneVT(), &wire.DeviceBinding{ChargerId: chargerID})
	kept.PausedUntilUnixMicros, kept.PacedUntilUnixMicros = removed.pausedUntilUnixMicros, removed.pacedUntilUnixMicros
	s.removedBindings[chargerID] = kept
	return true
}

// deleteEndedTimers deletes the entries of removed chargers that have nothing else.
func (s *State) deleteEndedTimers() {
	maps.DeleteFunc(s.removedBindings, func(_ string, kept *wire.DeviceBinding) bool {
		return len(kept.RetiredDeviceIds)+len(kept.OcppDeviceState) == 0 && max(kept.PausedUntilUnixMicros, kept.PacedUntilUnixMicros) <= s.clock.unixMicros
	})
}

// restoreTimers precedes takeRetiredDevices.
func (s *State) restoreTimers(chargerID string, added *record) {
	kept := s.removedBindings[chargerID]
	added.pausedUntilUnixMicros, added.pacedUntilUnixMicros = kept.GetPausedUntilUnixMicros(), kept.GetPacedUntilUnixMicros()
}
