package gateway

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

const (
	// standbyTicketLifetime equals that of a TLS session ticket.
	standbyTicketLifetime  = pastTicketKeyCount * ticketKeyPeriod
	standbyTicketSaltBytes = 16
)

var errInvalidTicket = errors.New("the standby ticket is forged, expired or of another ticket secret")

// standbyTicketContent is followed by the charger's id. A ticket is a salt, which is random after its ticketSecretID,
// and the sealed content. Its keys follow from that salt and the gateways' shared secret.
type standbyTicketContent struct {
	DeviceID, CAKeyID pki.KeyID
	// The times are Unix seconds.
	IssueTime, CertificateExpiryTime int64
}

// ticketSecretID starts a ticket, so that a gateway with several secrets tries only one.
type ticketSecretID [4]byte

func deriveTicketSecretID(secret []byte) ticketSecretID {
	hash := sha256.Sum256(append([]byte("ampgrant ticket secret id 1 "), secret...))
	return ticketSecretID(hash[:])
}

func (id ticketSecretID) isInTicket(ticket []byte) bool {
	return bytes.HasPrefix(ticket, id[:])
}

// deriveTicketKeys returns the cipher of one ticket, which therefore needs no
// nonce, and the key with which the charger proves that it owns the ticket.
func deriveTicketKeys(secret, salt []byte) (aead cipher.AEAD, nonce, ticketKey []byte, err error) {
	keys, err := hkdf.Key(sha256.New, secret, salt, "ampgrant standby ticket 1", 2*standby.KeyBytes)
	if err != nil {
		return nil, nil, nil, err
	}
	block, err := aes.NewCipher(keys[:standby.KeyBytes])
	if err != nil {
		return nil, nil, nil, err
	}
	if aead, err = cipher.NewGCM(block); err != nil {
		return nil, nil, nil, err
	}
	return aead, make([]byte, aead.NonceSize()), keys[standby.KeyBytes:], nil
}

func sealStandbyTicket(secret []byte, peer pki.Peer, now time.Time) (ticket, ticketKey []byte, err error) {
	salt := make([]byte, standbyTicketSaltBytes)
	secretID := deriveTicketSecretID(secret)
	rand.Read(salt[copy(salt, secretID[:]):])
	aead, nonce, ticketKey, err := deriveTicketKeys(secret, salt)
	if err != nil {
		return nil, nil, err
	}
	content, err := binary.Append(nil, binary.BigEndian, standbyTicketContent{pki.KeyID(peer.DeviceID), peer.CAKeyID, now.Unix(), peer.ExpiryTime.Unix()})
	return aead.Seal(salt, nonce, append(content, peer.Name...), nil), ticketKey, err
}

func openStandbyTicket(secret, ticket []byte, now time.Time) (peer pki.Peer, ticketKey []byte, err error) {
	if len(ticket) < standbyTicketSaltBytes {
		return pki.Peer{}, nil, errInvalidTicket
	}
	aead, nonce, ticketKey, err := deriveTicketKeys(secret, ticket[:standbyTicketSaltBytes])
	if err != nil {
		return pki.Peer{}, nil, err
	}
	opened, err := aead.Open(nil, nonce, ticket[standbyTicketSaltBytes:], nil)
	if err != nil {
		return pki.Peer{}, nil, errInvalidTicket
	}
	var content standbyTicketContent
	contentBytes, err := binary.Decode(opened, binary.BigEndian, &content)
	peer = pki.Peer{
		Role: pki.RoleCharger, Name: string(opened[contentBytes:]), DeviceID: content.DeviceID[:],
		CAKeyID: content.CAKeyID, ExpiryTime: time.Unix(content.CertificateExpiryTime, 0), IsStandby: true,
	}
	if err != nil || now.After(peer.ExpiryTime) || now.Sub(time.Unix(content.IssueTime, 0)) > standbyTicketLifetime {
		return pki.Peer{}, nil, errInvalidTicket
	}
	return peer, ticketKey, nil
}
