package access

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A gateway's credentials hold the ticket secret of all gateways, with which anybody can forge a charger's ticket.
// So gateways mix a salt into it that depends on the revoked keys, and no key gets the salt of a list that has it.

// TicketSeedBytes is the size of wire.Entry.TicketSeed.
const TicketSeedBytes = sha256.Size

// NeedsTicketSeed reports whether a key is revoked and the seed is still empty.
func (t *Table) NeedsTicketSeed() bool {
	return len(t.TicketSeed) == 0 && len(t.RevokedKeyIDs) > 0 && !t.Fleet.IsReplaying(migrate.NoTicketSeed)
}

// DeriveTicketSalt returns nil for a revoked key, and while none is revoked.
func (t *Table) DeriveTicketSalt(keyID, seed []byte) []byte {
	if t.isKeyRevoked(keyID) || len(seed) == 0 || len(t.RevokedKeyIDs) == 0 {
		return nil
	}
	mac := hmac.New(sha256.New, seed)
	for _, revokedID := range t.RevokedKeyIDs {
		mac.Write(revokedID)
	}
	return mac.Sum(nil)
}
