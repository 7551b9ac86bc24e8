package state

import (
	"bytes"

	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// This file has what the store's edge needs to confine a site node to its depot (D12). All methods are read-only.

// GetDelegationEpoch returns the only epoch for which a site of the depot may write, or 0.
func (s *State) GetDelegationEpoch(depotID string) uint64 {
	if own := s.fleet.Depots[depotID]; own != nil {
		return own.Delegation.GetEpoch()
	}
	return 0
}

// HoldsDelegation reports whether the depot is delegated to a site with this lock.
func (s *State) HoldsDelegation(depotID string, lockID []byte) bool {
	own := s.fleet.Depots[depotID]
	return own != nil && own.Delegation != nil && bytes.Equal(own.Delegation.LockId, lockID)
}

// LocateCharger reports whether the depot depotID has the charger, or else whether another does.
func (s *State) LocateCharger(chargerID, depotID string) (isInDepot, isElsewhere bool) {
	location, own := s.fleet.Chargers.GetCharger(chargerID), s.fleet.Depots[depotID]
	isInDepot = own != nil && (location.ConfiguredDepot == own || location.CountingDepot == own)
	return isInDepot, !isInDepot && location != fleet.ChargerLocation{}
}

// IsRemoved reports whether the topology lacks a depot, a charger, or with both ids that depot's charger. An owner with epoch
// has reported it at unixMicros, so the result is false while this state is older and may lack its addition. It is read-only.
func (s *State) IsRemoved(depotID, chargerID string, epoch uint64, unixMicros int64) bool {
	switch isInDepot, isElsewhere := s.LocateCharger(chargerID, depotID); {
	case s.revision < epoch || s.rules.Clock.UnixMicros <= unixMicros:
		return false
	case chargerID == "":
		return s.fleet.Depots[depotID] == nil
	default:
		return !isInDepot && (depotID != "" || !isElsewhere)
	}
}

// GetDepotPasswordRevision returns a revision that rises whenever the result of ListDepotPasswords may have changed.
func (s *State) GetDepotPasswordRevision(depotID string) uint64 {
	if own := s.fleet.Depots[depotID]; own != nil {
		return max(s.passwords.GetRevision(), own.EditRevision, own.Epoch)
	}
	return s.fleet.TopologyRevision
}

// ListDepotPasswords returns the stored passwords of the depot's chargers.
func (s *State) ListDepotPasswords(depotID string) (passwords []*wire.ChargerPassword) {
	own := s.fleet.Depots[depotID]
	if own == nil {
		return nil
	}
	for _, chargerID := range slices.Sorted(maps.Keys(own.DecodeLayout().IndexSlots())) {
		if hash := s.passwords.GetHash(chargerID); hash != "" {
			passwords = append(passwords, &wire.ChargerPassword{ChargerId: chargerID, Sha256: []byte(hash)})
		}
	}
	return passwords
}
