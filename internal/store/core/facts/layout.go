package facts

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// Collection is the name of the record store's collection that has all streams.
const Collection = "facts"

// A key is one of these kinds, a stream's ID, and a big-endian number.
const (
	// cursorKind has the number 0.
	cursorKind = 'c'
	// blockKind has the number of the block's first fact.
	blockKind = 'b'
	// runKind has the number of the run's last fact.
	runKind = 'r'
	// singleFactKind has one uncompressed fact, as earlier builds stored each. These precede the runs of their stream.
	singleFactKind = 'f'
)

const (
	maxBlockCount = 1024
	maxBlockBytes = 256 << 10
	// factOverheadBytes is what a Budget counts for a fact's number and its part of the index.
	factOverheadBytes = 24
	// maxLossCount bounds a cursor. Beyond it, the oldest two losses are joined.
	maxLossCount = 64
)

func buildKey(kind, streamID byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind, streamID}, number)
}

// buildRange includes first and last. No fact has the highest number.
func buildRange(kind, streamID byte, first, last uint64) kv.Range {
	return kv.Range{Start: buildKey(kind, streamID, first), End: buildKey(kind, streamID, min(last, math.MaxUint64-1)+1)}
}

type termHash [4]byte

func hashTerm(term []byte) (hash termHash) {
	sum := fnv.New32a()
	_, _ = sum.Write(term) // It never returns an error.
	binary.BigEndian.PutUint32(hash[:], sum.Sum32())
	return hash
}

// storedStream reads one stream in the record store.
type storedStream struct {
	records kv.Reader
	id      byte
	cursor  *wire.FactCursor
	// encodedCursor is the condition of a batch.
	encodedCursor []byte
	decoder       runDecoder
}

func openStoredStream(records kv.Reader, id byte) (*storedStream, error) {
	s := &storedStream{records: records, id: id, cursor: &wire.FactCursor{}}
	var err error
	if s.encodedCursor, err = records.Get(buildKey(cursorKind, id, 0)); err == nil {
		err = s.cursor.UnmarshalVT(s.encodedCursor)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cursor of stream %d: %w", id, err)
	}
	return s, nil
}

// scanBlocks visits the blocks whose first numbers are from first to last.
func (s *storedStream) scanBlocks(first, last uint64, isReverse bool, visit func(*wire.FactBlock) bool) error {
	keys := buildRange(blockKind, s.id, first, last)
	keys.IsReverse = isReverse
	var decodeErr error
	err := s.records.Scan(keys, func(_, value []byte) bool {
		block := &wire.FactBlock{}
		decodeErr = block.UnmarshalVT(value)
		return decodeErr == nil && visit(block)
	})
	if err = cmp.Or(err, decodeErr); err != nil {
		return fmt.Errorf("read the blocks of stream %d: %w", s.id, err)
	}
	return nil
}

// findBlock returns the last block that starts at or before number, or nil.
func (s *storedStream) findBlock(number uint64) (found *wire.FactBlock, err error) {
	err = s.scanBlocks(0, number, true, func(block *wire.FactBlock) bool { found = block; return false })
	return found, err
}

// scanFacts visits the facts from first through the block that ends at blockEnd. Their data is valid only during the call.
func (s *storedStream) scanFacts(first, blockEnd uint64, isReverse bool, visit func(Fact) bool) (err error) {
	kinds, continues := [...]byte{singleFactKind, runKind}, true
	if isReverse {
		slices.Reverse(kinds[:])
	}
	for index := 0; index < len(kinds) && continues && err == nil; index++ {
		err = s.scanKind(kinds[index], first, blockEnd, isReverse, func(fact Fact) bool { continues = visit(fact); return continues })
	}
	return err
}

func (s *storedStream) scanKind(kind byte, first, blockEnd uint64, isReverse bool, visit func(Fact) bool) error {
	keys := buildRange(kind, s.id, first, blockEnd)
	keys.IsReverse = isReverse
	var decodeErr error
	err := s.records.Scan(keys, func(key, value []byte) bool {
		if kind == singleFactKind {
			return visit(Fact{binary.BigEndian.Uint64(key[2:]), value})
		}
		var facts []Fact
		if facts, decodeErr = s.decoder.decodeRun(value); isReverse {
			slices.Reverse(facts)
		}
		return decodeErr == nil && !slices.ContainsFunc(facts, func(fact Fact) bool { return fact.Number >= first && !visit(fact) })
	})
	if err = cmp.Or(err, decodeErr); err != nil {
		return fmt.Errorf("read the facts of stream %d from number %d: %w", s.id, first, err)
	}
	return nil
}

// putFacts continues block, which may be nil.
func (s *storedStream) putFacts(batch *wire.RecordBatch, stream *Stream, block *wire.FactBlock, added []Fact) {
	var encoder runEncoder
	hashes := map[termHash]bool{}
	for hash := range slices.Chunk(block.GetTermHashes(), len(termHash{})) {
		hashes[termHash(hash)] = true
	}
	for index, fact := range added {
		summary := stream.Summarize(fact.Data)
		if block == nil || isFull(block) {
			block = &wire.FactBlock{FirstNumber: fact.Number, Start: summary.Start}
			clear(hashes)
		}
		sizeBytes := uint64(len(fact.Data) + factOverheadBytes)
		block.LastNumber, block.Count, block.SizeBytes = fact.Number, block.Count+1, block.SizeBytes+sizeBytes
		block.Start, block.End = min(block.Start, summary.Start), max(block.End, summary.End)
		for _, term := range summary.Terms {
			if hash := hashTerm(term); len(term) > 0 && !hashes[hash] {
				hashes[hash], block.TermHashes = true, append(block.TermHashes, hash[:]...)
			}
		}
		s.cursor.SizeBytes += sizeBytes
		endsBlock := isFull(block) || index == len(added)-1
		if encoder.addFact(fact); endsBlock || encoder.isFull() {
			batch.Mutations = append(batch.Mutations, &wire.RecordMutation{Key: buildKey(runKind, s.id, fact.Number), Value: encoder.takeRun()})
		}
		if endsBlock {
			batch.Mutations = append(batch.Mutations, &wire.RecordMutation{Key: buildKey(blockKind, s.id, block.FirstNumber), Value: AppendMessage(nil, block)})
		}
	}
}

func isFull(block *wire.FactBlock) bool {
	return block.Count >= maxBlockCount || block.SizeBytes >= maxBlockBytes
}

// deleteBlocks takes consecutive blocks.
func (s *storedStream) deleteBlocks(batch *wire.RecordBatch, blocks []*wire.FactBlock) {
	for _, kind := range []byte{singleFactKind, runKind, blockKind} {
		keys := buildRange(kind, s.id, blocks[0].FirstNumber, blocks[len(blocks)-1].LastNumber)
		batch.Mutations = append(batch.Mutations, &wire.RecordMutation{Key: keys.Start, EndKey: keys.End})
	}
	for _, block := range blocks {
		s.cursor.SizeBytes -= block.SizeBytes
	}
}

// putCursor completes the stream's part of batch.
func (s *storedStream) putCursor(batch *wire.RecordBatch) {
	key := buildKey(cursorKind, s.id, 0)
	batch.Conditions = append(batch.Conditions, &wire.RecordCondition{Key: key, Value: s.encodedCursor})
	batch.Mutations = append(batch.Mutations, &wire.RecordMutation{Key: key, Value: AppendMessage(nil, s.cursor)})
}

// addLoss returns a new list, in which losses that overlap or are adjacent are joined.
func addLoss(losses []*wire.FactLoss, added *wire.FactLoss) (joined []*wire.FactLoss) {
	sorted := append(slices.Clone(losses), added)
	slices.SortFunc(sorted, func(a, b *wire.FactLoss) int { return cmp.Compare(a.AfterNumber, b.AfterNumber) })
	for index, loss := range sorted {
		if last := len(joined) - 1; last >= 0 && (loss.AfterNumber <= joined[last].ThroughNumber || len(sorted)-index >= maxLossCount) {
			joined[last] = joinLosses(joined[last], loss)
		} else {
			joined = append(joined, loss)
		}
	}
	return joined
}
