package store

import (
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// decodeAheadCount entries of a replay are decoded while the previous ones are applied. Decoding is a quarter of the work.
const decodeAheadCount = 256

// entryDecoder fills in the proposals that another member or term has made.
type entryDecoder struct {
	entries   [][]byte
	proposals []*proposal
	// decodedCount leading proposals are ready. The worker decodes those up to startedCount, and sets err.
	decodedCount, startedCount int
	worker                     sync.WaitGroup
	err                        error
}

func (d *entryDecoder) decodeRange(start, end int) {
	for index := start; index < end && d.err == nil; index++ {
		if d.proposals[index] == nil {
			d.proposals[index] = &proposal{entry: &wire.Entry{}}
			d.err = d.proposals[index].entry.UnmarshalVT(d.entries[index][proposalIDBytes:])
		}
	}
}

// waitForEntry takes each index in turn.
func (d *entryDecoder) waitForEntry(index int) error {
	if len(d.entries) <= decodeAheadCount { // An entry is then still in the processor's cache when it is applied.
		d.decodeRange(index, index+1)
		return d.err
	}
	if index < d.decodedCount {
		return nil
	}
	if d.worker.Wait(); d.startedCount == 0 {
		d.startedCount = decodeAheadCount
		d.decodeRange(0, d.startedCount)
	}
	if d.err != nil {
		return d.err
	}
	start, end := d.startedCount, min(d.startedCount+decodeAheadCount, len(d.entries))
	if d.decodedCount, d.startedCount = start, end; start < end {
		d.worker.Go(func() { d.decodeRange(start, end) })
	}
	return nil
}
