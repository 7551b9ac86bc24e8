package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// saltGracePeriod is how long a replaced salt still opens standby tickets. Without it, revocations that come faster
	// than runTicketRenewal would leave no valid ticket. It covers two renewals of 75,000 chargers.
	saltGracePeriod      = 30 * time.Second
	maxReplacedSaltCount = 10_000
)

// ticketSalt makes the ticket secret in a revoked gateway's credentials useless. It is replaced, never modified.
type ticketSalt struct {
	// value is the latest wire.Directory.TicketSalt. It is empty while no key is revoked.
	value []byte
	// isCurrent is unset if the latest directory has revoked keys but no salt. value is then the previous one.
	isCurrent bool
	// replaced has the earlier values, oldest first. It omits the empty one, whose secret is in every gateway's credentials.
	replaced []replacedSalt
	// gatewayRevocationRevision is that of the directory from which value is.
	gatewayRevocationRevision uint64
}

type replacedSalt struct {
	value      []byte
	secretID   ticketSecretID
	expiryTime time.Time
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

// selectStandbySecret returns the only secret that can open ticket at now. s may be nil.
func (s *ticketSalt) selectStandbySecret(credentials *pki.Credentials, ticket []byte, now time.Time) []byte {
	secret := s.deriveSecret(credentials)
	if s == nil || len(s.replaced) == 0 || deriveTicketSecretID(secret).isInTicket(ticket) {
		return secret
	}
	for _, replaced := range slices.Backward(s.replaced) {
		if replaced.secretID.isInTicket(ticket) && now.Before(replaced.expiryTime) {
			return (&ticketSalt{value: replaced.value}).deriveSecret(credentials)
		}
	}
	return secret
}

// applyDirectory returns s if directory changes nothing. s may be nil.
func (s *ticketSalt) applyDirectory(directory *wire.Directory, credentials *pki.Credentials, now time.Time) *ticketSalt {
	next := &ticketSalt{value: directory.TicketSalt, isCurrent: len(directory.TicketSalt) > 0 || len(directory.RevokedKeyIds) == 0}
	if next.isCurrent {
		next.gatewayRevocationRevision = directory.GatewayRevocationRevision
	}
	if s == nil {
		return next
	}
	if !next.isCurrent {
		next.value, next.gatewayRevocationRevision = s.value, s.gatewayRevocationRevision
	}
	if next.gatewayRevocationRevision != s.gatewayRevocationRevision {
		return next // The revoked gateway knows the earlier salts.
	}
	isSameValue := bytes.Equal(s.value, next.value)
	if isSameValue && s.isCurrent == next.isCurrent {
		return s
	}
	next.replaced = slices.Clone(s.replaced[max(len(s.replaced)+1-maxReplacedSaltCount, 0):])
	next.replaced = slices.DeleteFunc(next.replaced, func(replaced replacedSalt) bool { return !now.Before(replaced.expiryTime) })
	if !isSameValue && len(s.value) > 0 {
		next.replaced = append(next.replaced, replacedSalt{s.value, deriveTicketSecretID(s.deriveSecret(credentials)), now.Add(saltGracePeriod)})
	}
	return next
}

func (g *gateway) getTicketSecret() []byte {
	return g.ticketSalt.Load().deriveSecret(g.node.Credentials)
}

// updateTicketSalt replaces g.ticketSalt only if it changes. Only one goroutine may call it.
func (g *gateway) updateTicketSalt(directory *wire.Directory) {
	g.ticketSalt.Store(g.ticketSalt.Load().applyDirectory(directory, g.node.Credentials, time.Now()))
}
