package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"net"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
)

// These are from RFC 8446, whose sections the comments below cite.
const (
	maxPlaintextBytes = 1 << 14
	maxRecordBytes    = headerBytes + maxPlaintextBytes + 256
	nonceBytes        = 12

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23

	levelWarning = 1
	levelFatal   = 2

	messageNewSessionTicket = 4
	messageHeaderBytes      = 4
	// maxMessageBytes is that of crypto/tls.
	maxMessageBytes = 1 << 16

	alertCloseNotify       = 0
	alertUnexpectedMessage = 10
	alertBadRecordMAC      = 20
	alertRecordOverflow    = 22
	alertDecodeError       = 50
	alertProtocolVersion   = 70
	alertUserCanceled      = 90
)

const (
	// maxIgnoredRecordCount bounds consecutive records without data, as in crypto/tls.
	maxIgnoredRecordCount = 16
	// maxTicketCount bounds the records that crypto/tls sends under the traffic key during its handshake.
	maxTicketCount = 8
)

var (
	headerPrefix = []byte{typeApplicationData, 3, 3}
	// keyUpdate and keyUpdateRequest and a server's tickets are the only handshake messages that may still arrive (4.6.3).
	keyUpdate, keyUpdateRequest = []byte{24, 0, 0, 1, 0}, []byte{24, 0, 0, 1, 1}
)

type cipherSuite struct {
	keyBytes int
	newHash  func() hash.Hash
	newAEAD  func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, newAESGCM},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {chacha20poly1305.KeySize, sha256.New, chacha20poly1305.New},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label with an empty context (7.1).
func (s *cipherSuite) expandLabel(secret []byte, label string, byteCount int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(s.newHash, secret, string([]byte{0, byte(byteCount), byte(len(label))})+label+"\x00", byteCount)
}

// direction protects the records that one side sends.
type direction struct {
	aead cipher.AEAD
	// sequence is that of the next record. At a million records a second it would wrap after 500,000 years.
	sequence uint64
	// nonce is a field only to spare each record an allocation.
	iv, nonce [nonceBytes]byte
	secret    []byte
}

// setSecret derives the traffic key (7.3).
func (d *direction) setSecret(suite *cipherSuite, secret []byte) error {
	key, keyErr := suite.expandLabel(secret, "key", suite.keyBytes)
	iv, ivErr := suite.expandLabel(secret, "iv", nonceBytes)
	aead, aeadErr := suite.newAEAD(key)
	if err := errors.Join(keyErr, ivErr, aeadErr); err != nil {
		return err
	}
	*d = direction{aead: aead, iv: [nonceBytes]byte(iv), secret: secret}
	return nil
}

// updateSecret follows a KeyUpdate (7.2).
func (d *direction) updateSecret(suite *cipherSuite) error {
	secret, err := suite.expandLabel(d.secret, "traffic upd", len(d.secret))
	if err != nil {
		return err
	}
	return d.setSecret(suite, secret)
}

// takeNonce returns the nonce of the next record (5.3).
func (d *direction) takeNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.sequence)
	d.sequence++
	return d.nonce[:]
}

// sealRecord appends one TLSCiphertext (5.2).
func (d *direction) sealRecord(records []byte, contentType byte, content []byte) []byte {
	encryptedBytes := len(content) + 1 + d.aead.Overhead()
	records = slices.Grow(records, headerBytes+encryptedBytes)
	records = binary.BigEndian.AppendUint16(append(records, headerPrefix...), uint16(encryptedBytes))
	inner := append(append(records, content...), contentType)[len(records):]
	return d.aead.Seal(records, d.takeNonce(), inner, records[len(records)-headerBytes:])
}

// openRecord appends the TLSInnerPlaintext of record.
func (d *direction) openRecord(plaintext, record []byte) ([]byte, error) {
	return d.aead.Open(slices.Grow(plaintext, len(record)), d.takeNonce(), record[headerBytes:], record[:headerBytes])
}

// compactLayer is the record layer of TLS 1.3 after its handshake.
type compactLayer struct {
	inbound, outbound direction
	// partialRecord and partialMessage are nil between records and between messages.
	partialRecord, partialMessage []byte
	// openErr is the first error of Open.
	openErr                  error
	suite                    *cipherSuite
	ignoredRecordCount       int
	isKeyUpdateDue, isClient bool
}

// newCompactLayer continues where handshaken has stopped, which must not be used again.
func newCompactLayer(suiteID uint16, secrets trafficSecrets, handshaken Layer, isClient bool) (*compactLayer, error) {
	l := &compactLayer{suite: cipherSuites[suiteID], isClient: isClient}
	if l.suite == nil || secrets.client == nil || secrets.server == nil {
		return nil, fmt.Errorf("no traffic keys for cipher suite %s", tls.CipherSuiteName(suiteID))
	}
	received, sent := secrets.client, secrets.server
	if isClient {
		received, sent = sent, received
	}
	// This record is never sent. It shows the next sequence number, and that both layers have the same key.
	probe, err := handshaken.Seal(nil, []byte{0})
	if err := errors.Join(err, l.inbound.setSecret(l.suite, received), l.outbound.setSecret(l.suite, sent)); err != nil {
		return nil, err
	}
	for range maxTicketCount + 1 {
		if _, err := l.outbound.openRecord(nil, probe); err == nil {
			l.outbound.sequence--
			return l, nil
		}
	}
	return nil, errors.New("the derived traffic key does not open a record of crypto/tls")
}

func (l *compactLayer) Open(plaintext, records []byte) ([]byte, error) {
	hasPartialRecord := l.partialRecord != nil
	if hasPartialRecord {
		records = append(l.partialRecord, records...)
	}
	inputBytes := len(records)
	for l.openErr == nil && len(records) >= headerBytes {
		if l.openErr = checkHeader(records); l.openErr != nil || len(records) < getRecordBytes(records) {
			break
		}
		recordBytes := getRecordBytes(records)
		plaintext, l.openErr = l.openRecord(plaintext, records[:recordBytes])
		records = records[recordBytes:]
	}
	switch {
	case l.openErr != nil || len(records) == 0:
		l.partialRecord = nil
	case hasPartialRecord && len(records) == inputBytes:
		l.partialRecord = records
	default:
		l.partialRecord = bytes.Clone(records)
	}
	return plaintext, l.openErr
}

func checkHeader(header []byte) error {
	switch {
	case header[0] != typeApplicationData:
		return tls.AlertError(alertUnexpectedMessage)
	case !bytes.HasPrefix(header, headerPrefix):
		return tls.AlertError(alertProtocolVersion)
	case getRecordBytes(header) > maxRecordBytes:
		return tls.AlertError(alertRecordOverflow)
	}
	return nil
}

// openRecord appends the application data of record, if it has any.
func (l *compactLayer) openRecord(plaintext, record []byte) ([]byte, error) {
	opened, err := l.inbound.openRecord(plaintext, record)
	if err != nil {
		return plaintext, tls.AlertError(alertBadRecordMAC)
	}
	inner := opened[len(plaintext):]
	if len(inner) > maxPlaintextBytes+1 {
		return plaintext, tls.AlertError(alertRecordOverflow)
	}
	if inner = bytes.TrimRight(inner, "\x00"); len(inner) == 0 { // This removes the padding (5.4).
		return plaintext, tls.AlertError(alertUnexpectedMessage)
	}
	contentType, content := inner[len(inner)-1], inner[:len(inner)-1]
	if contentType == typeApplicationData && len(content) > 0 && l.partialMessage == nil {
		l.ignoredRecordCount = 0
		return opened[:len(plaintext)+len(content)], nil
	}
	return plaintext, l.handleControlRecord(contentType, content)
}

func (l *compactLayer) handleControlRecord(contentType byte, content []byte) error {
	switch l.ignoredRecordCount++; {
	case l.ignoredRecordCount > maxIgnoredRecordCount:
	case contentType == typeHandshake && len(content) > 0:
		return l.handleMessages(append(l.partialMessage, content...))
	case l.partialMessage != nil: // No other record may interrupt a handshake message (5.1).
	case contentType == typeApplicationData:
		return nil
	case contentType != typeAlert:
	case len(content) != 2:
		return tls.AlertError(alertDecodeError)
	case content[1] == alertCloseNotify:
		return io.EOF
	case content[1] == alertUserCanceled:
		return nil
	default:
		return &net.OpError{Op: "remote error", Err: errors.New(tls.AlertError(content[1]).Error())} // crypto/tls has this form too.
	}
	return tls.AlertError(alertUnexpectedMessage)
}

// handleMessages takes handshake messages up to the end of a record. A KeyUpdate must end there, since the key changes (5.1).
func (l *compactLayer) handleMessages(messages []byte) error {
	l.partialMessage = nil
	for l.isClient && len(messages) > 0 && messages[0] == messageNewSessionTicket {
		messageBytes := messageHeaderBytes
		if len(messages) >= messageHeaderBytes {
			messageBytes += int(binary.BigEndian.Uint32(messages) & (1<<24 - 1))
		}
		if messageBytes > maxMessageBytes {
			return tls.AlertError(alertUnexpectedMessage)
		} else if len(messages) < messageBytes {
			l.partialMessage = messages
			return nil
		}
		messages = messages[messageBytes:]
	}
	switch {
	case len(messages) == 0:
		return nil
	case bytes.Equal(messages, keyUpdateRequest):
		l.isKeyUpdateDue = true
	case bytes.Equal(messages, keyUpdate):
	case bytes.HasPrefix(keyUpdate, messages):
		l.partialMessage = messages
		return nil
	default:
		return tls.AlertError(alertUnexpectedMessage)
	}
	return l.inbound.updateSecret(l.suite)
}

func (l *compactLayer) Seal(records, plaintext []byte) ([]byte, error) {
	// A requested update must precede the next application data, and answers all requests so far (4.6.3).
	if l.isKeyUpdateDue {
		l.isKeyUpdateDue, records = false, l.outbound.sealRecord(records, typeHandshake, keyUpdate)
		if err := l.outbound.updateSecret(l.suite); err != nil {
			return records, err
		}
	}
	for content := range slices.Chunk(plaintext, maxPlaintextBytes) {
		records = l.outbound.sealRecord(records, typeApplicationData, content)
	}
	return records, nil
}

func (l *compactLayer) SealAlert(records []byte) []byte {
	if alert, isLocal := errors.AsType[tls.AlertError](l.openErr); isLocal {
		return l.outbound.sealRecord(records, typeAlert, []byte{levelFatal, byte(alert)})
	}
	return l.outbound.sealRecord(records, typeAlert, []byte{levelWarning, alertCloseNotify})
}

func (l *compactLayer) PrefetchKeys() {
	prefetch.Value(l.inbound.aead)
	prefetch.Value(l.outbound.aead)
}
