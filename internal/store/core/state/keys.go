package state

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

const (
	// MaxRevokedKeyCount bounds the list that every directory repeats. For more keys,
	// rotate the CAs.
	MaxRevokedKeyCount = 10_000
	// minDevicePageSize is the number of chargers after which a page of devices takes
	// no further depot.
	minDevicePageSize = 1_000
)

const (
	actionRevokeKey    = "revoke_key"
	actionReinstateKey = "reinstate_key"
)

// ListRevokedKeys returns the ids in byte order. It is read-only, and no later change
// modifies its result.
func (s *State) ListRevokedKeys() [][]byte {
	return s.access.RevokedKeyIDs
}

// revokeKey succeeds for a key that is revoked already, so that a runbook's step can be repeated.
func (s *State) revokeKey(write *wire.Write, keyID []byte) *wire.WriteResult {
	if s.isReplaying(migrate.NoKeyRevocation) {
		return &wire.WriteResult{Refusal: refusals.ConvertInvalid(wire.Refusal_CODE_INVALID, errNoChange)}
	}
	index, isRevoked := slices.BinarySearchFunc(s.access.RevokedKeyIDs, keyID, bytes.Compare)
	if isRevoked {
		if !write.DryRun {
			s.setLaterKey(keyID, true)
		}
		return &wire.WriteResult{Version: s.revision}
	}
	if len(s.access.RevokedKeyIDs) >= MaxRevokedKeyCount {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "id", hex.EncodeToString(keyID),
			"exceeds the limit of %d revoked keys; rotate the CAs instead", MaxRevokedKeyCount)}
	}
	return s.replaceRevokedKeys(write, slices.Insert(slices.Clone(s.access.RevokedKeyIDs), index, keyID), actionRevokeKey, keyID)
}

func (s *State) reinstateKey(write *wire.Write, keyID []byte) *wire.WriteResult {
	if s.isReplaying(migrate.NoKeyRevocation) {
		return &wire.WriteResult{Refusal: refusals.ConvertInvalid(wire.Refusal_CODE_INVALID, errNoChange)}
	}
	index, isRevoked := slices.BinarySearchFunc(s.access.RevokedKeyIDs, keyID, bytes.Compare)
	if !isRevoked {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "id", hex.EncodeToString(keyID), "is not revoked")}
	}
	return s.replaceRevokedKeys(write, slices.Delete(slices.Clone(s.access.RevokedKeyIDs), index, index+1), actionReinstateKey, keyID)
}

func (s *State) replaceRevokedKeys(write *wire.Write, keyIDs [][]byte, action string, changedID []byte) *wire.WriteResult {
	if write.DryRun {
		return &wire.WriteResult{}
	}
	s.revision++
	s.access.RevokedKeyIDs = keyIDs
	s.access.ForgetRevokedNodeKeys(s.revision)
	s.setLaterKey(changedID, action == actionRevokeKey)
	s.effects.DirectoryChanged = true
	s.recordAudit(write.TokenId, action, hex.EncodeToString(changedID))
	return &wire.WriteResult{Version: s.revision}
}

// readDevices lists each charger in the depot that counts it, with the device bound to it.
func (s *State) readDevices(caller *wire.Token, filter *wire.DeviceFilter) *wire.ReadResult {
	depots, refusal := s.listCandidateDeviceDepots(caller, filter)
	result := &wire.ReadResult{Refusal: refusal}
	for _, depot := range depots {
		if depot.ID <= filter.GetAfterDepotId() || !s.access.CanAccessDepot(caller, depot.ID) {
			continue
		}
		if len(result.Devices) >= minDevicePageSize {
			result.Truncated = true
			break
		}
		for index, slot := range depot.DecodeLayout().Slots {
			if filter.GetChargerId() == "" || filter.ChargerId == slot.Charger.Id {
				bound := depot.GetBinding(index)
				result.Devices = append(result.Devices, &wire.DeviceBinding{
					ChargerId: slot.Charger.Id, DepotId: depot.ID, DeviceId: bound.DeviceID, RetiredDeviceIds: bound.RetiredDeviceIDs,
				})
			}
		}
	}
	return result
}

func (s *State) listCandidateDeviceDepots(caller *wire.Token, filter *wire.DeviceFilter) ([]*fleet.Depot, *wire.Refusal) {
	depots := s.fleet.SortedDepots
	if id := filter.GetDepotId(); id != "" {
		if refusal := s.checkDepotAccess(caller, id); refusal != nil {
			return nil, refusal
		}
		depots = []*fleet.Depot{s.fleet.Depots[id]}
	}
	if id := filter.GetChargerId(); id != "" {
		found, refusal := s.findChargerDepot(caller, id)
		if refusal != nil || !slices.Contains(depots, found) {
			return nil, refusal
		}
		depots = []*fleet.Depot{found}
	}
	return depots, nil
}
