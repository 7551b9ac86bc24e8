package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// The state keeps rules, topology and device ids in their protobuf encoding, which
// has no pointer for the garbage collector to follow. See journal/state-machine.md.

// appendMessage appends the fields of source. Concatenated protobuf messages
// decode as their union.
func appendMessage(data []byte, source facts.Message) []byte {
	return facts.AppendMessage(data, source)
}

// appendFieldHeader starts a field of sizeBytes that holds a message or bytes.
func appendFieldHeader(data []byte, field protowire.Number, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.BytesType), uint64(sizeBytes))
}

// decodeMessage merges data, which this package has encoded, into destination.
func decodeMessage[M facts.Message](data []byte, destination M) M {
	return facts.MustDecode(data, destination)
}
