package state

import (
	"bytes"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// RemoveDriverTokens takes drivers' id tags and PINs out of the OCPP handovers, because a backup holds no secret.
func (s *Snapshot) RemoveDriverTokens() {
	for index, removed := range s.header.RemovedBindings {
		if redacted, hasChanged := removeDriverTokens(removed.OcppDeviceState); hasChanged {
			s.header.RemovedBindings[index] = removed.CloneVT()
			s.header.RemovedBindings[index].OcppDeviceState = redacted
		}
	}
	for depotIndex := range s.depots {
		d, isShared := &s.depots[depotIndex], true
		for index := range d.records {
			stored := d.getBinding(index)
			redacted, hasChanged := removeDriverTokens(stored.ocppDeviceState)
			if !hasChanged {
				continue
			}
			if isShared {
				d.records, d.bindings, isShared = slices.Clone(d.records), slices.Clone(d.bindings), false
			}
			stored.ocppDeviceState = redacted
			d.records[index].binding = d.bindings.appendBinding(stored)
		}
	}
}

func removeDriverTokens(encoded []byte) (redacted []byte, hasChanged bool) {
	var deviceState chargerpb.OcppDeviceState
	if deviceState.UnmarshalVT(encoded) != nil || deviceState.Handover == nil {
		return nil, false
	}
	ocpp.RemoveDriverTokens(deviceState.Handover)
	redacted, _ = deviceState.MarshalVT() // The generated code has no failing path for this message.
	return redacted, !bytes.Equal(redacted, encoded)
}
