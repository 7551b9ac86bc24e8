package state

import (
	"bytes"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxRetiredDeviceCount is how many retired devices a charger remembers.
const MaxRetiredDeviceCount = 16

// binding ties a charger id to a device (S12).
type binding struct {
	deviceID         []byte
	retiredDeviceIDs [][]byte
}

func (b binding) canBind(deviceID []byte) bool {
	isSame := func(other []byte) bool { return bytes.Equal(other, deviceID) }
	if len(b.deviceID) > 0 {
		return isSame(b.deviceID)
	}
	return !slices.ContainsFunc(b.retiredDeviceIDs, isSame)
}

// retireDevice returns the binding that the next device starts from.
func (b binding) retireDevice() binding {
	retired := b.retiredDeviceIDs
	if len(b.deviceID) > 0 {
		retired = append(retired, b.deviceID)
	}
	return binding{retiredDeviceIDs: retired[max(0, len(retired)-MaxRetiredDeviceCount):]}
}

// bindingSpan is the position of a binding in a bindingLog.
type bindingSpan struct {
	start, end uint32
}

// bindingLog holds each binding as the fields of a wire.ChargerRecord. It is only
// appended to, so a snapshot may share it. A charger binds once at most before
// rebuildDepots starts a new log.
type bindingLog []byte

func (l *bindingLog) appendBinding(added binding) bindingSpan {
	start := len(*l)
	*l = appendMessage(*l, &wire.ChargerRecord{DeviceId: added.deviceID, RetiredDeviceIds: added.retiredDeviceIDs})
	return bindingSpan{uint32(start), uint32(len(*l))}
}

func (l *bindingLog) getFields(span bindingSpan) []byte {
	return (*l)[span.start:span.end]
}

func (l *bindingLog) getBinding(span bindingSpan) binding {
	decoded := decodeMessage(l.getFields(span), &wire.ChargerRecord{})
	return binding{decoded.DeviceId, decoded.RetiredDeviceIds}
}

// keepRetiredDevices remembers the retired devices of a charger that leaves the
// topology. Otherwise removing its id and adding it again would admit a stolen one.
func (s *State) keepRetiredDevices(chargerID string, removed binding) {
	if len(removed.retiredDeviceIDs) > 0 && s.IsVersionAtLeast(Version2) {
		s.removedBindings[chargerID] = &wire.DeviceBinding{ChargerId: chargerID, RetiredDeviceIds: removed.retiredDeviceIDs}
	}
}

// takeRetiredDevices returns the binding that an added charger starts from.
func (s *State) takeRetiredDevices(chargerID string) binding {
	removed := s.removedBindings[chargerID]
	delete(s.removedBindings, chargerID)
	return binding{retiredDeviceIDs: slices.Clip(removed.GetRetiredDeviceIds())}
}
