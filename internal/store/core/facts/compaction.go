package facts

import (
	"bytes"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// mergeWindowBytes is the input of one merge. With 400 depots it has about 50 facts of each.
const mergeWindowBytes = 2 << 20

// Budget is the retention of some streams. Its size is the sum of their ReservedBytes, and a stream may use what the others leave.
// Above that size, the oldest facts of the streams that exceed their reserves are merged, and then deleted, in the order of Streams.
type Budget struct {
	Name      string
	Retention time.Duration
	Streams   []*Stream
}

// GetLimitBytes returns the size of the budget.
func (b *Budget) GetLimitBytes() (limitBytes uint64) {
	for _, stream := range b.Streams {
		limitBytes += stream.ReservedBytes
	}
	return limitBytes
}

// ReadUsedBytes returns the size of the budget's stored facts.
func (b *Budget) ReadUsedBytes(records kv.Reader) (uint64, error) {
	_, usedBytes, err := b.openStreams(records)
	return usedBytes, err
}

func (b *Budget) openStreams(records kv.Reader) (opened []*storedStream, usedBytes uint64, err error) {
	for _, stream := range b.Streams {
		stored, err := openStoredStream(records, stream.ID)
		if err != nil {
			return nil, 0, err
		}
		opened, usedBytes = append(opened, stored), usedBytes+stored.cursor.SizeBytes
	}
	return opened, usedBytes, nil
}

// BuildCompactionBatch returns one step towards the budgets, or nil if records is within them.
func (p *Pending) BuildCompactionBatch(records kv.Reader) (*wire.RecordBatch, error) {
	for index := range p.Budgets {
		if batch, err := p.Budgets[index].buildBatch(records, p.UnixMicros); batch != nil || err != nil {
			return batch, err
		}
	}
	return nil, nil
}

func (b *Budget) buildBatch(records kv.Reader, unixMicros int64) (*wire.RecordBatch, error) {
	opened, usedBytes, err := b.openStreams(records)
	if err != nil {
		return nil, err
	}
	isExpired := func(block *wire.FactBlock) bool { return block.End < unixMicros-b.Retention.Microseconds() }
	for _, stored := range opened {
		if batch, err := stored.buildDeletion(isExpired); batch != nil || err != nil {
			return batch, err
		}
	}
	if usedBytes <= b.GetLimitBytes() {
		return nil, nil
	}
	for index, stored := range opened {
		if stream := b.Streams[index]; stored.cursor.SizeBytes > stream.ReservedBytes && stream.Merge != nil {
			if batch, err := stored.buildMerge(stream); batch != nil || err != nil {
				return batch, err
			}
		}
	}
	for index, stored := range opened {
		if reservedBytes := b.Streams[index].ReservedBytes; stored.cursor.SizeBytes > reservedBytes {
			excessBytes := int64(min(stored.cursor.SizeBytes-reservedBytes, usedBytes-b.GetLimitBytes()))
			return stored.buildDeletion(func(block *wire.FactBlock) bool {
				excessBytes -= int64(block.SizeBytes)
				return excessBytes > -int64(block.SizeBytes)
			})
		}
	}
	return nil, nil
}

// buildDeletion deletes the oldest blocks, up to the first that isDeleted refuses. It returns nil if there are none.
func (s *storedStream) buildDeletion(isDeleted func(*wire.FactBlock) bool) (*wire.RecordBatch, error) {
	var blocks []*wire.FactBlock
	var loss *wire.FactLoss
	err := s.scanBlocks(0, math.MaxUint64, false, func(block *wire.FactBlock) bool {
		if !isDeleted(block) {
			return false
		}
		block.TermHashes = nil
		blocks, loss = append(blocks, block), joinLosses(loss, &wire.FactLoss{ThroughNumber: block.LastNumber, Start: block.Start, End: block.End})
		return true
	})
	if err != nil || len(blocks) == 0 {
		return nil, err
	}
	batch := &wire.RecordBatch{Collection: Collection}
	s.deleteBlocks(batch, blocks)
	s.cursor.Losses = addLoss(s.cursor.Losses, loss)
	s.putCursor(batch)
	return batch, nil
}

// buildMerge merges the oldest window that has not been merged. It returns nil if only the newest block would fill one.
func (s *storedStream) buildMerge(stream *Stream) (*wire.RecordBatch, error) {
	var blocks []*wire.FactBlock
	var windowBytes uint64
	isFilled := false
	err := s.scanBlocks(s.cursor.MergedNumber+1, math.MaxUint64, false, func(block *wire.FactBlock) bool {
		if isFilled = windowBytes >= mergeWindowBytes; !isFilled {
			blocks, windowBytes = append(blocks, block), windowBytes+block.SizeBytes
		}
		return !isFilled
	})
	if err != nil || !isFilled {
		return nil, err
	}
	s.cursor.MergedNumber = blocks[len(blocks)-1].LastNumber
	var window []Fact
	err = s.scanFacts(blocks[0].FirstNumber, s.cursor.MergedNumber, false, func(fact Fact) bool {
		window = append(window, Fact{fact.Number, bytes.Clone(fact.Data)})
		return true
	})
	if err != nil {
		return nil, err
	}
	merged, err := stream.Merge(s.records, window)
	if err != nil {
		return nil, err
	}
	batch := &wire.RecordBatch{Collection: Collection}
	if len(merged) < len(window) {
		s.deleteBlocks(batch, blocks)
		s.putFacts(batch, stream, nil, merged)
	}
	s.putCursor(batch)
	return batch, nil
}
