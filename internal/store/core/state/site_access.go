package state

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// This file has what the store's edge needs to confine a site node to its depot (D12). All methods are read-only.

// GetDelegationEpoch returns the only epoch for which a site of the depot may write, or 0.
func (s *State) GetDelegationEpoch(depotID string) uint64 {
	if own := s.depots[depotID]; own != nil {
		return own.delegation.GetEpoch()
	}
	return 0
}

// LocateCharger reports whether the depot depotID has the charger, or else whether another does.
func (s *State) LocateCharger(chargerID, depotID string) (isInDepot, isElsewhere bool) {
	location, own := s.chargers.getCharger(chargerID), s.depots[depotID]
	isInDepot = own != nil && (location.configuredDepot == own || location.countingDepot == own)
	return isInDepot, !isInDepot && location != chargerLocation{}
}

// GetDepotPasswordRevision returns a revision that rises whenever the result of ListDepotPasswords may have changed.
func (s *State) GetDepotPasswordRevision(depotID string) uint64 {
	if own := s.depots[depotID]; own != nil {
		return max(s.passwords.GetRevision(), own.editRevision, own.epoch)
	}
	return s.topologyRevision
}

// ListDepotPasswords returns the stored passwords of the depot's chargers.
func (s *State) ListDepotPasswords(depotID string) (passwords []*wire.ChargerPassword) {
	own := s.depots[depotID]
	if own == nil {
		return nil
	}
	for _, chargerID := range slices.Sorted(maps.Keys(own.decodeLayout().indexSlots())) {
		if hash := s.passwords.GetHash(chargerID); hash != "" {
			passwords = append(passwords, &wire.ChargerPassword{ChargerId: chargerID, Sha256: []byte(hash)})
		}
	}
	return passwords
}
