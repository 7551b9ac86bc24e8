package facts

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// A run is one value of the record store, with consecutive facts of one block. It is an S2 block that has, for each fact, the
// varints of the rise of its number and of its size, and then its data. The member that builds a batch thus compresses it
// once, and the logs, the links and the storage engines of all members handle a fifth of the bytes under a hundredth of the keys.

// maxRunBytes is what a reader of one fact may have to decompress, in about 20 µs.
const maxRunBytes = 32 << 10

var errInvalidRun = errors.New("a run of facts is truncated")

// runEncoder's zero value is ready to use.
type runEncoder struct {
	plain, compressed []byte
	lastNumber        uint64
}

func (e *runEncoder) addFact(fact Fact) {
	e.plain = protowire.AppendBytes(binary.AppendUvarint(e.plain, fact.Number-e.lastNumber), fact.Data)
	e.lastNumber = fact.Number
}

func (e *runEncoder) isFull() bool {
	return len(e.plain) >= maxRunBytes
}

// takeRun returns the facts that were added since its previous call.
func (e *runEncoder) takeRun() []byte {
	e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], e.plain)
	e.plain, e.lastNumber = e.plain[:0], 0
	return slices.Clone(e.compressed)
}

// runDecoder's zero value is ready to use.
type runDecoder struct {
	plain []byte
	facts []Fact
}

// decodeRun returns facts that are valid until its next call.
func (d *runDecoder) decodeRun(run []byte) (_ []Fact, err error) {
	if d.plain, err = s2.Decode(d.plain[:cap(d.plain)], run); err != nil {
		return nil, err
	}
	d.facts = d.facts[:0]
	for rest, number := d.plain, uint64(0); len(rest) > 0; {
		rise, riseBytes := protowire.ConsumeVarint(rest)
		data, dataBytes := protowire.ConsumeBytes(rest[max(riseBytes, 0):])
		if riseBytes < 0 || dataBytes < 0 {
			return nil, errInvalidRun
		}
		rest, number = rest[riseBytes+dataBytes:], number+rise
		d.facts = append(d.facts, Fact{number, data})
	}
	return d.facts, nil
}
