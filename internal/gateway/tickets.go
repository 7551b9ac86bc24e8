package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"time"
)

const (
	ticketKeyPeriod = 24 * time.Hour
	// pastTicketKeyCount covers the seven days for which TLS 1.3 lets a ticket live.
	pastTicketKeyCount = 7
)

// ticketKeyRotator derives session ticket keys from a shared secret and the
// date. All gateways thus accept each other's tickets, also after a restart,
// without exchanging anything. A wrong wall clock costs only full handshakes.
type ticketKeyRotator struct {
	secret    []byte
	tlsConfig *tls.Config
	// periodStart identifies the period whose key encrypts new tickets.
	periodStart time.Time
}

// updateKeys installs the keys for secret and now, unless they are installed already.
func (r *ticketKeyRotator) updateKeys(secret []byte, now time.Time) {
	if now.Truncate(ticketKeyPeriod).Equal(r.periodStart) && bytes.Equal(secret, r.secret) {
		return
	}
	r.secret, r.periodStart = secret, now.Truncate(ticketKeyPeriod)
	// The first key encrypts. The next period's key serves a gateway whose clock is ahead.
	keys := [][32]byte{r.deriveKey(0), r.deriveKey(1)}
	for age := 1; age <= pastTicketKeyCount; age++ {
		keys = append(keys, r.deriveKey(-age))
	}
	r.tlsConfig.SetSessionTicketKeys(keys)
}

func (r *ticketKeyRotator) deriveKey(periodOffset int) [32]byte {
	start := r.periodStart.Add(time.Duration(periodOffset) * ticketKeyPeriod)
	mac := hmac.New(sha256.New, r.secret)
	fmt.Fprintf(mac, "ampgrant session ticket key v1 %d", start.Unix())
	return [32]byte(mac.Sum(nil))
}
