package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Up to Version4, a charger's device state held copies of its billing messages. The raise to Version5 moves
// them to State.version4Billing, where no edit of a charger reaches them, until the leader has imported them into the outbox.

func (s *State) migrateBilling() {
	moveBilling := func(chargerID string, deviceState []byte, isConfiguredWithOneConnector bool) {
		if handover := migrate.ReadBilling(deviceState); handover != nil {
			var device chargerpb.OcppDeviceState
			hasOneConnector := isConfiguredWithOneConnector && device.UnmarshalVT(deviceState) == nil && device.ConnectorCount <= 1
			s.version4Billing = append(s.version4Billing, &wire.Version4Billing{ChargerId: chargerID, Handover: handover, HasOneConnector: hasOneConnector})
		}
	}
	for _, removed := range maputil.GetSortedValues(s.fleet.RemovedBindings) {
		moveBilling(removed.ChargerId, removed.OcppDeviceState, false)
		if delete(s.fleet.RemovedBindings, removed.ChargerId); len(removed.RetiredDeviceIds) > 0 {
			s.fleet.RemovedBindings[removed.ChargerId] = &wire.DeviceBinding{ChargerId: removed.ChargerId, RetiredDeviceIds: removed.RetiredDeviceIds}
		}
	}
	for _, depot := range s.fleet.SortedDepots {
		var layout *fleet.Layout
		for index := range depot.Records {
			stored := depot.GetBinding(index).OCPPDeviceState
			remaining := migrate.RemoveBilling(stored)
			if len(remaining) == len(stored) {
				continue
			}
			if layout == nil {
				layout = depot.DecodeLayout()
				depot.GetWritableRecords()
			}
			config := layout.Slots[index].Charger
			moveBilling(config.Id, stored, config.Ocpp.GetConnectors() <= 1)
			depot.WriteBinding(&wire.ChargerRecord{Index: uint32(index), OcppDeviceState: remaining})
		}
	}
}

// removeVersion4Billing edits written, whose owner may have read the device state before the raise.
func (s *State) removeVersion4Billing(written *wire.ChargerRecord) *wire.ChargerRecord {
	if s.IsVersionAtLeast(Version5) {
		written.OcppDeviceState = migrate.RemoveBilling(written.OcppDeviceState)
	}
	return written
}

// ListVersion4Billing returns what the outbox has yet to import, and whether that comes from a restore. It is read-only.
func (s *State) ListVersion4Billing() (billing []*wire.Version4Billing, isRestored bool) {
	return s.version4Billing, s.recovery != nil
}

// HasMigratedBilling reports whether the outbox has all that earlier versions have stored. It is read-only.
func (s *State) HasMigratedBilling() bool {
	return s.IsVersionAtLeast(Version5) && len(s.version4Billing) == 0
}

func (s *State) applyBillingImport(isComplete bool) {
	if isComplete {
		s.version4Billing = nil
	}
}
