package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

const (
	actionCreatePassword = "create_password"
	actionDeletePassword = "delete_password"
)

// GetPasswordRevision returns that of the passwords' latest change. It is read-only.
func (s *State) GetPasswordRevision() uint64 {
	return s.passwords.GetRevision()
}

// ClonePasswords needs the same exclusion as Apply.
func (s *State) ClonePasswords() passwords.Table {
	return s.passwords.Clone()
}

func (s *State) applyPasswordBatch(write *wire.Write, batch *wire.PasswordBatch) *wire.WriteResult {
	result, slotIndexes := &wire.WriteResult{}, map[*fleet.Depot]map[string]int{}
	var changes []*wire.ChargerPassword
	for _, password := range batch.Passwords {
		id, storedHash := password.ChargerId, s.passwords.GetHash(password.ChargerId)
		if len(password.Sha256) == 0 {
			if storedHash == "" {
				return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "charger", id, "has no stored password")}
			}
			changes = append(changes, password)
			continue
		}
		home := s.fleet.Chargers.GetCharger(id).CountingDepot
		if home == nil {
			return &wire.WriteResult{Refusal: fleet.RefuseUnknownCharger(id)}
		}
		if slotIndexes[home] == nil {
			slotIndexes[home] = home.DecodeLayout().IndexSlots()
		}
		switch isBound := len(home.GetBinding(slotIndexes[home][id]).DeviceID) > 0; {
		case !batch.Replaces && (isBound || storedHash != ""):
			result.KeptChargerIds = append(result.KeptChargerIds, id)
		case isBound:
			return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "charger", id,
				"has a bound device, and another password would be another device; retire the charger, and wait until it has drained")}
		default:
			changes = append(changes, password)
		}
	}
	if len(changes) > 0 && len(changes[0].Sha256) > 0 && s.passwords.GetCount()+len(changes) > passwords.MaxCount {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "chargers", len(changes), "would exceed the limit of %d passwords", passwords.MaxCount)}
	}
	if write.DryRun || len(changes) == 0 {
		return result
	}
	s.revision++
	for _, password := range changes {
		action := actionCreatePassword
		if len(password.Sha256) == 0 {
			action = actionDeletePassword
		}
		s.passwords.Put(s.revision, password)
		s.recordAudit(write.TokenId, action, password.ChargerId)
	}
	result.Version = s.revision
	return result
}
