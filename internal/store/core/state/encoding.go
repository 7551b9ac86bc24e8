package state

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The state keeps rules, topology and device ids in their protobuf encoding, which
// has no pointer for the garbage collector to follow. See journal/state-machine.md.

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// appendMessage appends the fields of source. Concatenated protobuf messages
// decode as their union.
func appendMessage(data []byte, source message) []byte {
	start, sizeBytes := len(data), source.SizeVT()
	data = slices.Grow(data, sizeBytes)[:start+sizeBytes]
	// The generated encoders fail only for required fields, which proto3 does not have.
	_, _ = source.MarshalToSizedBufferVT(data[start:])
	return data
}

// appendFieldHeader starts a field of sizeBytes that holds a message or bytes.
func appendFieldHeader(data []byte, field protowire.Number, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.BytesType), uint64(sizeBytes))
}

// decodeMessage merges data, which this package has encoded, into destination.
func decodeMessage[M message](data []byte, destination M) M {
	if err := destination.UnmarshalVT(data); err != nil {
		panic(fmt.Sprintf("decode a %T of the state: %v", destination, err))
	}
	return destination
}
