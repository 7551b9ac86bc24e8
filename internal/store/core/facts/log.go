package facts

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// ErrStale means that the reader of the record store lacks facts that the queue no longer has.
var ErrStale = errors.New("this replica of the record store has not caught up")

// UnverifiedReader is a replica that may be behind the record store, so a fact that it lacks may have been stored.
type UnverifiedReader struct{ kv.Reader }

// Log reads the stored and the queued facts of a stream.
type Log struct {
	queue  *Queue
	stored *storedStream
	err    error
}

// OpenLog takes a snapshot of the Collection that is no newer than queue. The caller reads only the
// facts above afterNumber, for which the queue may suffice while the record store is unavailable.
func OpenLog(queue *Queue, records kv.Reader, afterNumber uint64) (*Log, error) {
	stored, err := openStoredStream(records, queue.stream.ID)
	if err != nil {
		return nil, err
	}
	if _, isUnverified := records.(UnverifiedReader); isUnverified && max(stored.cursor.ThroughNumber, afterNumber) < queue.overflow.GetThroughNumber() {
		return nil, ErrStale
	}
	if stored.cursor.ThroughNumber < queue.confirmedNumber {
		if afterNumber < queue.confirmedNumber {
			return nil, ErrStale
		}
		stored.cursor.ThroughNumber = queue.confirmedNumber
	}
	return &Log{queue: queue, stored: stored}, nil
}

// Selection restricts a scan. Its zero value selects all facts, oldest first.
type Selection struct {
	// After and Before exclude their numbers. A Before of 0 is unbounded.
	After, Before uint64
	IsReverse     bool
	// The remaining fields only let a scan skip facts, so the caller must still check those that it gets.
	// A fact is needed if its Summary has all Terms that are not empty, and overlaps From to Until. An Until of 0 is unbounded.
	Terms       []string
	From, Until int64
}

// Scan yields facts whose data is valid only until the next. After it, check GetError.
func (l *Log) Scan(selection Selection) iter.Seq[Fact] {
	first, last := selection.After+1, cmp.Or(selection.Before, math.MaxUint64)-1
	queued := l.queue.facts[:l.queue.countThrough(last)]
	queued = queued[min(l.queue.countThrough(max(selection.After, l.stored.cursor.ThroughNumber)), len(queued)):]
	return func(yield func(Fact) bool) {
		if !selection.IsReverse {
			if l.scanStored(&selection, first, last, yield) {
				slices.Values(queued)(yield)
			}
			return
		}
		for _, fact := range slices.Backward(queued) {
			if !yield(fact) {
				return
			}
		}
		l.scanStored(&selection, first, last, yield)
	}
}

func (l *Log) scanStored(selection *Selection, first, last uint64, yield func(Fact) bool) (isComplete bool) {
	if first > min(last, l.stored.cursor.ThroughNumber) {
		return true
	}
	var hashes []termHash
	for _, term := range selection.Terms {
		if term != "" {
			hashes = append(hashes, hashTerm([]byte(term)))
		}
	}
	firstBlock, err := l.stored.findBlock(first)
	if isComplete = err == nil; isComplete {
		err = l.stored.scanBlocks(firstBlock.GetFirstNumber(), last, selection.IsReverse, func(block *wire.FactBlock) bool {
			lacksTerm := slices.ContainsFunc(hashes, func(hash termHash) bool { return !bytes.Contains(block.TermHashes, hash[:]) })
			if lacksTerm || block.LastNumber < first || block.End < selection.From || selection.Until != 0 && block.Start > selection.Until {
				return true
			}
			l.err = cmp.Or(l.err, l.stored.scanFacts(max(first, block.FirstNumber), block.LastNumber, selection.IsReverse, func(fact Fact) bool {
				isComplete = fact.Number > last || yield(fact)
				return isComplete
			}))
			return isComplete && l.err == nil
		})
	}
	l.err = cmp.Or(l.err, err)
	return isComplete && l.err == nil
}

// GetError returns the first error that has ended a scan.
func (l *Log) GetError() error {
	return l.err
}

// ListLosses returns what the stream lacks, in number order.
func (l *Log) ListLosses() []*wire.FactLoss {
	return l.queue.addUnstoredLosses(l.stored.cursor)
}

// addUnstoredLosses returns the losses of cursor, and those above it that the queue no longer has.
func (q *Queue) addUnstoredLosses(cursor *wire.FactCursor) []*wire.FactLoss {
	losses := cursor.Losses
	// The record store has lost confirmed facts, as in the restore of a backup without them.
	if cursor.ThroughNumber < q.confirmedNumber {
		losses = addLoss(losses, &wire.FactLoss{AfterNumber: cursor.ThroughNumber, ThroughNumber: q.confirmedNumber, End: q.confirmedUnixMicros})
	}
	if q.overflow.GetThroughNumber() > cursor.ThroughNumber {
		overflow := q.overflow.CloneVT()
		overflow.AfterNumber = max(overflow.AfterNumber, cursor.ThroughNumber)
		losses = addLoss(losses, overflow)
	}
	return losses
}
