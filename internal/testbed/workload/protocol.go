package workload

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// The values of --protocol. With ProtocolMixed, every circuit has native chargers and
// OCPP chargers of both versions.
const (
	ProtocolNative  = "native"
	ProtocolOCPP16  = "ocpp1.6"
	ProtocolOCPP201 = "ocpp2.0.1"
	ProtocolMixed   = "mixed"
)

// Protocols lists the values of --protocol.
var Protocols = []string{ProtocolNative, ProtocolOCPP16, ProtocolOCPP201, ProtocolMixed}

// CheckProtocol accepts one of Protocols, or "" for ProtocolNative.
func CheckProtocol(protocol string) error {
	if protocol != "" && !slices.Contains(Protocols, protocol) {
		return fmt.Errorf("protocol %q is not one of %v", protocol, Protocols)
	}
	return nil
}

// SelectOCPPChargers returns the chargers of fleet that speak OCPP under protocol.
func SelectOCPPChargers(fleet *topology.Fleet, protocol string) (selected []*topology.Charger) {
	for _, depot := range fleet.Depots {
		for index := range depot.Chargers {
			if protocol == ProtocolOCPP16 || protocol == ProtocolOCPP201 || protocol == ProtocolMixed && index%2 == 1 {
				selected = append(selected, &depot.Chargers[index])
			}
		}
	}
	return selected
}

// UseProtocol makes chargers speak OCPP with the timing of native ones, so that the
// figures of both protocols compare: 30 s leases, no settle time and no pauses.
//
// Their vehicles arrive empty. The energy of a session that began while a gateway was cut
// off never reaches the owner, and the verifier could not tell which targets to expect.
func (w *Workload) UseProtocol(protocol string) {
	model := &topology.OCPPModel{Trust: topology.TrustLeased, LeaseSeconds: topology.MinLeaseSeconds}
	isOCPP := map[string]bool{}
	for _, charger := range SelectOCPPChargers(w.Fleet, protocol) {
		charger.Protocol, charger.OCPP, isOCPP[charger.ID] = topology.ProtocolOCPP, model, true
		charger.SettleSeconds, charger.MinPauseSeconds, charger.MinIncreaseIntervalSeconds = new(int32(0)), new(int32(0)), new(int32(0))
	}
	if len(isOCPP) == 0 {
		return
	}
	removeEnergy := func(event Event) {
		if event.Charger != nil && isOCPP[event.Charger.ID] {
			event.Charger.SessionEnergyWh = nil
		}
	}
	for _, event := range w.Setup {
		removeEnergy(event)
	}
	events := w.Events
	w.Events = func(yield func(Event, error) bool) {
		for event, err := range events {
			if removeEnergy(event); !yield(event, err) {
				return
			}
		}
	}
}

// HasOCPP reports whether any charger speaks OCPP under a valid protocol.
func HasOCPP(protocol string) bool {
	return protocol != "" && protocol != ProtocolNative
}
