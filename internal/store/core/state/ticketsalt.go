package state

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A gateway's credentials hold the ticket secret of all gateways, with which anybody can forge a charger's ticket.
// So gateways mix a salt into it that depends on the revoked keys, and no key gets the salt of a list that has it.

// TicketSeedBytes is the size of wire.Entry.TicketSeed.
const TicketSeedBytes = sha256.Size

// NeedsTicketSeed reports whether the leader must propose a seed. It is read-only.
func (s *State) NeedsTicketSeed() bool {
	return len(s.ticketSeed) == 0 && len(s.revokedKeyIDs) > 0 && !s.isReplaying(migrate.NoTicketSeed)
}

func (s *State) applyTicketSeed(seed []byte) {
	if len(seed) > 0 && s.NeedsTicketSeed() {
		s.ticketSeed, s.effects.DirectoryChanged = seed, true
	}
}

// DeriveTicketSalt returns wire.Directory.TicketSalt for the gateway whose key is keyID. A revoked key
// gets none, because its stream can still be open when the revocation is applied. provisionalSeed is used
// from a restore until the next seed, so that no gateway starts with the unsalted secret. It is read-only.
func (s *State) DeriveTicketSalt(keyID, provisionalSeed []byte) []byte {
	seed := s.ticketSeed
	if s.NeedsTicketSeed() && s.recovery != nil {
		seed = provisionalSeed
	}
	_, isRevoked := slices.BinarySearchFunc(s.revokedKeyIDs, keyID, bytes.Compare)
	if isRevoked || len(seed) == 0 || len(s.revokedKeyIDs) == 0 {
		return nil
	}
	mac := hmac.New(sha256.New, seed)
	for _, revokedID := range s.revokedKeyIDs {
		mac.Write(revokedID)
	}
	return mac.Sum(nil)
}

// RemoveTicketSeed is for a backup, which holds no secret. The restored cluster draws another seed.
func (s *Snapshot) RemoveTicketSeed() {
	s.header.TicketSeed = nil
}
