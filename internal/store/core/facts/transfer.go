package facts

import (
	"errors"
	"math"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// A batch takes a backlogDivisor-th of the queues, within these bounds before compression. Small batches
// delay the record store's other producers less, and large ones keep up although each waits for those.
const (
	minAppendBytes, maxAppendBytes = 1 << 20, 6 << 20
	backlogDivisor                 = 4
)

// Pending is a copy of the control state's queues.
type Pending struct {
	// Queues has the highest tier first.
	Queues []Queue
	// Budgets covers the streams of all Queues.
	Budgets []Budget
	// UnixMicros is the time by which facts expire.
	UnixMicros int64
}

// BuildAppendBatch returns the next facts and losses that records lacks, or nil.
// records may be stale, in which case the batch's conditions fail.
func (p *Pending) BuildAppendBatch(records kv.Reader) (*wire.RecordBatch, error) {
	queuedBytes := 0
	for index := range p.Queues {
		queuedBytes += p.Queues[index].sizeBytes
	}
	limitBytes := min(max(queuedBytes/backlogDivisor, minAppendBytes), maxAppendBytes)
	batch, freeBytes := &wire.RecordBatch{Collection: Collection}, limitBytes
	for index := 0; index < len(p.Queues) && freeBytes > 0; index++ {
		queue := &p.Queues[index]
		stored, err := openStoredStream(records, queue.stream.ID)
		if err != nil {
			return nil, err
		}
		cursor := stored.cursor
		added := queue.facts[queue.countThrough(cursor.ThroughNumber):]
		throughNumber := max(cursor.ThroughNumber, queue.confirmedNumber, queue.overflow.GetThroughNumber())
		if len(added) == 0 && throughNumber == cursor.ThroughNumber {
			continue
		}
		count := 0
		for ; count < len(added) && freeBytes > 0; count++ {
			// A large fact starts a batch, so that it fits collection.MaxBatchBytes.
			if len(added[count].Data) > minAppendBytes && freeBytes < limitBytes {
				freeBytes = 0
				break
			}
			freeBytes -= len(added[count].Data) + factOverheadBytes
		}
		if count == 0 && len(added) > 0 {
			break
		}
		// Migrated facts may be older than a loss, so only the last batch passes that.
		if count < len(added) {
			throughNumber = 0
		}
		if count > 0 {
			throughNumber = max(throughNumber, added[count-1].Number)
		}
		lastBlock, err := stored.findBlock(math.MaxUint64)
		if err != nil {
			return nil, err
		}
		cursor.Losses, cursor.ThroughNumber = queue.addUnstoredLosses(cursor), throughNumber
		stored.putFacts(batch, queue.stream, lastBlock, added[:count])
		stored.putCursor(batch)
	}
	if len(batch.Mutations) == 0 {
		return nil, nil
	}
	return batch, nil
}

// ListPositions returns the positions in records that the queues have not confirmed.
func (p *Pending) ListPositions(records kv.Reader) (positions []*wire.FactPosition, err error) {
	for index := range p.Queues {
		queue := &p.Queues[index]
		stored, err := openStoredStream(records, queue.stream.ID)
		if err != nil {
			return nil, err
		}
		if stored.cursor.ThroughNumber > queue.confirmedNumber {
			positions = append(positions, &wire.FactPosition{Stream: uint32(stored.id), Number: stored.cursor.ThroughNumber})
		}
	}
	return positions, nil
}

// Flush appends all facts and compacts, in a record store that has no other writer.
// It returns the positions for the next entry.
func (p *Pending) Flush(store kv.Writer) ([]*wire.FactPosition, error) {
	records := collection.NewReader(store, Collection)
	for _, buildBatch := range []func(kv.Reader) (*wire.RecordBatch, error){p.BuildAppendBatch, p.BuildCompactionBatch} {
		for {
			batch, err := buildBatch(records)
			if err != nil {
				return nil, err
			} else if batch == nil {
				break
			}
			if isApplied, err := collection.Apply(store, batch); err != nil {
				return nil, err
			} else if !isApplied {
				return nil, errors.New("another writer has changed the record store during a flush")
			}
		}
	}
	return p.ListPositions(records)
}
