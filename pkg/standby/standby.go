// Package standby encodes the datagrams of a standby session, which is a
// charger's second path to its depot's owner. docs/gateway.md describes its use.
//
// As in NTS (RFC 8915), a TLS connection provides a key and an opaque ticket from
// which any gateway recovers that key. A session then takes one round trip and no
// public-key operation:
//
//	request  1 | id (8) | ticket | HMAC-SHA256 of all that, under the ticket's key
//	accept   2 | id (8) | salt (16) | counter (4) | sealed Welcome
//	data     3 | id (8) | counter (4) | sealed Uplink or Downlink
//
// The charger draws id and the gateway draws salt, so neither can be made to
// reuse a session key. That key is HKDF-SHA256 of the ticket's key, with salt and
// with "ampgrant standby session 1" and id as the info. Messages are sealed with
// AES-256-GCM. The additional data is all that precedes the message. The nonce
// is a byte that is 0 for the charger and 1 for the gateway, seven zeros, and the
// counter, which is big-endian and counts each side's datagrams from 1.
package standby

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// Kind is the first byte of a datagram.
type Kind byte

// The kinds of datagrams.
const (
	KindRequest Kind = iota + 1
	KindAccept
	KindData
)

const (
	// KeyBytes is the size of a ticket's key.
	KeyBytes = 32
	// MaxDatagramBytes bounds every valid datagram.
	MaxDatagramBytes = acceptBytes + counterBytes + frame.MaxPayloadBytes + sha256.Size

	headerBytes  = 1 + len(ID{})
	saltBytes    = 16
	acceptBytes  = headerBytes + saltBytes
	counterBytes = 4
)

var (
	// ErrInvalid means that a datagram is truncated, forged, repeated or overtaken.
	// The receiver ignores it, and the session goes on.
	ErrInvalid = errors.New("invalid datagram")
	// ErrExhausted ends a session whose counter would wrap.
	ErrExhausted = errors.New("the session has sent 2^32-1 datagrams")
)

// ID identifies a session.
type ID [8]byte

// ParseHeader returns Kind 0 for a datagram that is too short.
func ParseHeader(datagram []byte) (Kind, ID) {
	if len(datagram) < headerBytes {
		return 0, ID{}
	}
	return Kind(datagram[0]), ID(datagram[1:headerBytes])
}

func appendHeader(buffer []byte, kind Kind, id ID) []byte {
	return append(append(buffer, byte(kind)), id[:]...)
}

// NewRequest returns the datagram that asks a gateway for a new session.
func NewRequest(ticket, ticketKey []byte) (id ID, datagram []byte) {
	rand.Read(id[:])
	datagram = append(appendHeader(nil, KindRequest, id), ticket...)
	return id, append(datagram, computeRequestMAC(datagram, ticketKey)...)
}

func computeRequestMAC(content, ticketKey []byte) []byte {
	mac := hmac.New(sha256.New, ticketKey)
	mac.Write(content)
	return mac.Sum(nil)
}

// GetTicket returns the ticket in a request, or nil.
func GetTicket(request []byte) []byte {
	if len(request) < headerBytes+sha256.Size {
		return nil
	}
	return request[headerBytes : len(request)-sha256.Size]
}

// Session is one end of a session. Seal and Open may run at the same time, but
// neither with itself.
type Session struct {
	id ID
	// key is expanded for each datagram. A cipher takes 768 bytes, and an idle session has two datagrams in 25 s.
	key [KeyBytes]byte
	// The nonces end in the latest counter of each direction.
	sentNonce, receivedNonce [12]byte
	receivedCounter          uint32
}

func newSession(id ID, ticketKey, salt []byte, isGateway bool) (*Session, error) {
	key, err := hkdf.Key(sha256.New, ticketKey, salt, "ampgrant standby session 1"+string(id[:]), KeyBytes)
	if err != nil {
		return nil, err
	}
	session := &Session{id: id, key: [KeyBytes]byte(key)}
	if isGateway {
		session.sentNonce[0] = 1
	} else {
		session.receivedNonce[0] = 1
	}
	return session, nil
}

func (s *Session) newAEAD() (cipher.AEAD, error) {
	block, err := aes.NewCipher(s.key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// AcceptRequest returns the gateway's end of a session, and the answer to request.
// Anyone can repeat a request, so only a later datagram proves that the charger is there.
func AcceptRequest(request, ticketKey []byte, welcome frame.Message) (session *Session, answer []byte, err error) {
	contentBytes := len(request) - sha256.Size
	if contentBytes < headerBytes || !hmac.Equal(request[contentBytes:], computeRequestMAC(request[:contentBytes], ticketKey)) {
		return nil, nil, ErrInvalid
	}
	_, id := ParseHeader(request)
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	if session, err = newSession(id, ticketKey, salt, true); err != nil {
		return nil, nil, err
	}
	answer, err = session.appendSealed(append(appendHeader(nil, KindAccept, id), salt...), welcome)
	return session, answer, err
}

// OpenAccept returns the charger's end of a session and the payload of the answer to
// its request. The caller has checked that the answer has the id of that request. ticketKey is
// the one that made the request, even if a Welcome has brought another since.
func OpenAccept(answer, ticketKey []byte) (session *Session, payload []byte, err error) {
	if len(answer) < acceptBytes {
		return nil, nil, ErrInvalid
	}
	_, id := ParseHeader(answer)
	if session, err = newSession(id, ticketKey, answer[headerBytes:acceptBytes], false); err != nil {
		return nil, nil, err
	}
	payload, err = session.openSealed(answer, acceptBytes)
	return session, payload, err
}

// GetID returns the id in the session's datagrams.
func (s *Session) GetID() ID {
	return s.id
}

// Seal returns the datagram of message, in the memory of buffer if that has room.
func (s *Session) Seal(buffer []byte, message frame.Message) ([]byte, error) {
	return s.appendSealed(appendHeader(buffer[:0], KindData, s.id), message)
}

func (s *Session) appendSealed(datagram []byte, message frame.Message) ([]byte, error) {
	counterField := s.sentNonce[len(s.sentNonce)-counterBytes:]
	counter := binary.BigEndian.Uint32(counterField)
	if counter == math.MaxUint32 {
		return nil, ErrExhausted
	}
	aead, err := s.newAEAD()
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(counterField, counter+1)
	datagram = append(datagram, counterField...)
	start, end := len(datagram), len(datagram)+message.SizeVT()
	datagram = slices.Grow(datagram, end-start+aead.Overhead())[:end]
	if _, err := message.MarshalToSizedBufferVT(datagram[start:]); err != nil {
		return nil, err
	}
	sealed := aead.Seal(datagram[start:start], s.sentNonce[:], datagram[start:], datagram[:start])
	return datagram[:start+len(sealed)], nil
}

// Open returns the payload of a data datagram, which it overwrites. It rejects one that
// a later one has overtaken, since the latest Grant and Status replace all before them.
func (s *Session) Open(datagram []byte) (payload []byte, err error) {
	return s.openSealed(datagram, headerBytes)
}

func (s *Session) openSealed(datagram []byte, counterOffset int) ([]byte, error) {
	start := counterOffset + counterBytes
	if len(datagram) < start {
		return nil, ErrInvalid
	}
	counter := binary.BigEndian.Uint32(datagram[counterOffset:])
	if counter <= s.receivedCounter {
		return nil, ErrInvalid
	}
	aead, err := s.newAEAD()
	if err != nil {
		return nil, err
	}
	copy(s.receivedNonce[len(s.receivedNonce)-counterBytes:], datagram[counterOffset:start])
	payload, err := aead.Open(datagram[start:start], s.receivedNonce[:], datagram[start:], datagram[:start])
	if err != nil {
		return nil, ErrInvalid
	}
	s.receivedCounter = counter
	return payload, nil
}
