package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ticketSalt makes the ticket secret in a revoked gateway's credentials useless. It is replaced, never modified.
type ticketSalt struct {
	// value is the latest wire.Directory.TicketSalt. It is empty while no key is revoked.
	value []byte
	// isCurrent is unset if the latest directory has revoked keys but no salt. value is then the previous one.
	isCurrent bool
}

// deriveSecret returns the secret of TLS session tickets and standby tickets. s may be nil.
func (s *ticketSalt) deriveSecret(credentials *pki.Credentials) []byte {
	if s == nil || len(s.value) == 0 {
		return credentials.GetTicketSecret()
	}
	mac := hmac.New(sha256.New, credentials.GetTicketSecret())
	mac.Write([]byte("ampgrant salted ticket secret v1 "))
	mac.Write(s.value)
	return mac.Sum(nil)
}

func (g *gateway) getTicketSecret() []byte {
	return g.ticketSalt.Load().deriveSecret(g.node.Credentials)
}

// updateTicketSalt replaces g.ticketSalt only if it changes. Only one goroutine may call it.
func (g *gateway) updateTicketSalt(directory *wire.Directory) {
	previous := g.ticketSalt.Load()
	next := &ticketSalt{value: directory.TicketSalt, isCurrent: len(directory.TicketSalt) > 0 || len(directory.RevokedKeyIds) == 0}
	if previous != nil && !next.isCurrent {
		next.value = previous.value
	}
	if previous == nil || previous.isCurrent != next.isCurrent || !bytes.Equal(previous.value, next.value) {
		g.ticketSalt.Store(next)
	}
}
