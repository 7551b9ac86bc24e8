package handshake

import (
	"encoding/binary"
	"io"

	"golang.org/x/crypto/cryptobyte"
)

// These are from RFC 8446, and extensionSessionTicket from RFC 5077.
const (
	recordHeaderBytes      = 5
	maxRecordBytes         = 1 << 14
	recordTypeHandshake    = 22
	extensionSessionTicket = 35
	extensionPreSharedKey  = 41
)

// readFirstRecord returns only a header if that starts no handshake. crypto/tls then reports the error.
func readFirstRecord(source io.Reader) ([]byte, error) {
	record := make([]byte, recordHeaderBytes)
	if _, err := io.ReadFull(source, record); err != nil {
		return nil, err
	}
	if length := int(binary.BigEndian.Uint16(record[3:])); record[0] == recordTypeHandshake && length <= maxRecordBytes {
		record = append(record, make([]byte, length)...)
	}
	_, err := io.ReadFull(source, record[recordHeaderBytes:])
	return record, err
}

// findTicket returns the first session ticket in the record of a ClientHello, or nil. crypto/tls
// shows a ticket only after the key exchange, which is most of a handshake's cost.
func findTicket(record []byte) []byte {
	const messageHeaderBytes, versionBytes, randomBytes = 4, 2, 32
	hello := cryptobyte.String(record)
	var skipped, extensions cryptobyte.String
	if !hello.Skip(recordHeaderBytes+messageHeaderBytes+versionBytes+randomBytes) ||
		!hello.ReadUint8LengthPrefixed(&skipped) || // legacy_session_id
		!hello.ReadUint16LengthPrefixed(&skipped) || // cipher_suites
		!hello.ReadUint8LengthPrefixed(&skipped) || // legacy_compression_methods
		!hello.ReadUint16LengthPrefixed(&extensions) {
		return nil
	}
	var extensionType uint16
	var content, identities, ticket cryptobyte.String
	for extensions.ReadUint16(&extensionType) && extensions.ReadUint16LengthPrefixed(&content) {
		switch {
		case extensionType == extensionSessionTicket && !content.Empty():
			return content
		case extensionType == extensionPreSharedKey && content.ReadUint16LengthPrefixed(&identities) && identities.ReadUint16LengthPrefixed(&ticket):
			return ticket
		}
	}
	return nil
}
