package facts

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// Fact is an encoded record. Numbers rise within a stream, and need not be consecutive.
type Fact struct {
	Number uint64
	Data   []byte
}

// Summary is what the index has of a fact.
type Summary struct {
	// Start and End are the Unix microseconds that the fact describes.
	Start, End int64
	// Terms are the values by which a Selection finds the fact. They may be empty, and may share the fact's memory.
	Terms [2][]byte
}

// Stream is one kind of fact in one tier. No stream evicts the facts of a stream in another Budget.
type Stream struct {
	// ID is part of the stored keys.
	ID byte
	// QueueBytes is the size to which a Supervisor bounds the stream's Queue.
	QueueBytes int
	// ReservedBytes is the part of its Budget that no other stream can take.
	ReservedBytes uint64
	// Summarize is called for each fact that is stored, and by the applier for each that a full queue drops.
	Summarize func(data []byte) Summary
	// Merge, unless it is nil, returns fewer facts that stand for stored, with a subset of their numbers and in order.
	Merge func(records kv.Reader, stored []Fact) ([]Fact, error)
}

// Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// AppendMessage appends the fields of source. Concatenated protobuf messages decode as their union.
func AppendMessage(data []byte, source Message) []byte {
	start, sizeBytes := len(data), source.SizeVT()
	data = slices.Grow(data, sizeBytes)[:start+sizeBytes]
	// The generated encoders fail only for required fields, which proto3 does not have.
	_, _ = source.MarshalToSizedBufferVT(data[start:])
	return data
}

// AppendFieldHeader appends the tag and the length of a protobuf field whose content follows.
func AppendFieldHeader(data []byte, field protowire.Number, contentBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.BytesType), uint64(contentBytes))
}

// MustDecode merges data, which this process has encoded, into destination.
func MustDecode[M Message](data []byte, destination M) M {
	if err := destination.UnmarshalVT(data); err != nil {
		panic(fmt.Sprintf("decode a %T of the state: %v", destination, err))
	}
	return destination
}
