package state

import (
	"regexp"
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// deviceReport matches the calls in a handover that describe the device, and are not for billing.
var deviceReport = regexp.MustCompile(`^\[2,"(?:[^"\\]|\\.)*","(?:Boot|Status)Notification",`)

func (s *State) keepBillingCopies(encoded []byte) []byte {
	if !s.IsVersionAtLeast(Version4) {
		return nil
	}
	return extractBillingCopies(encoded)
}

// extractBillingCopies returns the part of an encoded OcppDeviceState that the next device of the charger
// must still deliver to the CSMS, or nil. The old device repeats nothing, so each message is the only copy.
func extractBillingCopies(encoded []byte) []byte {
	var old chargerpb.OcppDeviceState
	if old.UnmarshalVT(encoded) != nil || old.Handover == nil {
		return nil
	}
	kept := &chargerpb.OcppHandover{
		UnrelayedCalls:     slices.DeleteFunc(old.Handover.UnrelayedCalls, deviceReport.Match),
		BillingStates:      old.Handover.BillingStates,
		TransactionAliases: old.Handover.TransactionAliases,
		MayHaveDisabled:    true, // As for a device without a handover.
	}
	if len(kept.UnrelayedCalls) == 0 && len(kept.TransactionAliases) == 0 {
		return nil
	}
	for _, state := range kept.BillingStates {
		state.IsOnlyCopy = true
	}
	return appendMessage(nil, &chargerpb.OcppDeviceState{Handover: kept})
}
