package state

import (
	"regexp"
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var driverTokenField = regexp.MustCompile(`(?i)"id(Tag|Token)"`)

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
	handover := deviceState.Handover
	for _, transaction := range slices.Concat(handover.Running, handover.Interrupted) {
		transaction.IdToken = ""
	}
	handover.UnrelayedCalls = slices.DeleteFunc(handover.UnrelayedCalls, driverTokenField.Match)
	handover.BillingStates = nil // A short PIN could be found from a digest.

	redacted, _ = deviceState.MarshalVT() // The generated code has no failing path for this message.
	return redacted, len(redacted) != len(encoded)
}
