package state

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// ComputeChecksum returns the SHA-256 of the encoded snapshot with the entries of each
// protobuf map sorted, since the generated encoder writes them in random order. It
// follows the schema, so it covers a new field without a change here, unless that is
// a bytes field with an encoded map inside. It may run concurrently with any method
// of the State.
func (s *Snapshot) ComputeChecksum() ([]byte, error) {
	writer := &checksumWriter{hash: sha256.New(), maps: findMaps(new(wire.Snapshot).ProtoReflect().Descriptor())}
	if err := s.Encode(writer); err != nil {
		return nil, err
	}
	return writer.hash.Sum(nil), nil
}

// mapIndex has those fields of a message type that are maps, with the value nil, or
// that contain one.
type mapIndex map[protowire.Number]mapIndex

// findMaps requires that no message type contains itself.
func findMaps(message protoreflect.MessageDescriptor) mapIndex {
	index := mapIndex{}
	for position := range message.Fields().Len() {
		field := message.Fields().Get(position)
		if field.IsMap() {
			index[field.Number()] = nil
		} else if field.Message() != nil {
			if nested := findMaps(field.Message()); len(nested) > 0 {
				index[field.Number()] = nested
			}
		}
	}
	return index
}

// checksumWriter hashes an encoded message, and buffers only its incomplete last field, if that may contain a map.
type checksumWriter struct {
	hash    hash.Hash
	maps    mapIndex
	pending []byte
	// plainBytes are missing of a field without maps. The idempotency keys are such a field, of up to 30 MB.
	plainBytes int
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	plain := data[:min(len(data), w.plainBytes)]
	w.hash.Write(plain)
	w.plainBytes -= len(plain)
	w.pending = append(w.pending, data[len(plain):]...)
	rest := w.pending[w.hashFields(w.pending, w.maps, true):]
	if fieldBytes := w.measurePlainField(rest); fieldBytes > 0 {
		w.hash.Write(rest)
		w.plainBytes, rest = fieldBytes-len(rest), nil
	}
	if len(rest) < len(w.pending) {
		w.pending = append(w.pending[:0], rest...)
	}
	return len(data), nil
}

// measurePlainField returns the size of the incomplete field at the start of data, or 0 if that is unknown or it may contain a map.
func (w *checksumWriter) measurePlainField(data []byte) int {
	number, wireType, tagBytes := protowire.ConsumeTag(data)
	if _, hasMap := w.maps[number]; tagBytes < 0 || wireType != protowire.BytesType || hasMap {
		return 0
	}
	contentBytes, lengthBytes := protowire.ConsumeVarint(data[tagBytes:])
	if lengthBytes < 0 {
		return 0
	}
	return tagBytes + lengthBytes + int(contentBytes)
}

// isRuleWithoutLabels spares most of a snapshot the search for maps. Its hash is the same.
func isRuleWithoutLabels(number protowire.Number, field []byte) bool {
	if number != rulesField {
		return false
	}
	content, _ := protowire.ConsumeBytes(field[protowire.SizeTag(number):])
	return !ruleset.MayHaveLabels(content)
}

// hashFields hashes the complete fields at the start of data, and returns their size.
func (w *checksumWriter) hashFields(data []byte, maps mapIndex, isTopLevel bool) int {
	var mapEntries [][]byte
	// The fields from plainStart to offset contain no map, and are hashed at once.
	plainStart, offset := 0, 0
	for offset < len(data) {
		number, _, fieldBytes := protowire.ConsumeField(data[offset:])
		if fieldBytes < 0 {
			break
		}
		field := data[offset : offset+fieldBytes]
		if nested, hasMap := maps[number]; hasMap && (!isTopLevel || !isRuleWithoutLabels(number, field)) {
			w.hash.Write(data[plainStart:offset])
			plainStart = offset + fieldBytes
			if nested == nil {
				mapEntries = append(mapEntries, field)
			} else {
				content, _ := protowire.ConsumeBytes(field[protowire.SizeTag(number):])
				w.hash.Write(field[:fieldBytes-len(content)])
				w.hashFields(content, nested, false)
			}
		}
		offset += fieldBytes
	}
	w.hash.Write(data[plainStart:offset])
	slices.SortFunc(mapEntries, bytes.Compare)
	for _, entry := range mapEntries {
		w.hash.Write(entry)
	}
	return offset
}
