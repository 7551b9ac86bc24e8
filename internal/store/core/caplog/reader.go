package caplog

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// Reader answers one query.
type Reader struct {
	Log   *Log
	Fleet Fleet
	// Records is a snapshot of facts.Collection that is no newer than Log.
	Records kv.Reader
	Caller  *wire.Token
	// UnixMicros is a date that no unapplied entry precedes.
	UnixMicros int64
	// IsCanceled may be nil.
	IsCanceled func() bool

	// err is the first error of any scan, which then ends early.
	err error
}

// GetError returns the first error of the record store.
func (r *Reader) GetError() error {
	return r.err
}

// openLog returns nil after an error.
func (r *Reader) openLog(streamIndex int) *facts.Log {
	log, err := facts.OpenLog(&r.Log.queues[streamIndex], r.Records, 0)
	r.err = cmp.Or(r.err, err)
	return log
}

func (r *Reader) isStopped() bool {
	return r.err != nil || r.IsCanceled != nil && r.IsCanceled()
}

// selection is a facts.Selection that may also skip the records of all depots but one.
type selection struct {
	facts.Selection
	depotID string
}

// mayNeed spares most records their decoding.
func (s *selection) mayNeed(data []byte) bool {
	// The depot id is the first field of a record that has one.
	if field, _, tagBytes := protowire.ConsumeTag(data); field == 1 && s.depotID != "" {
		if depotID, _ := protowire.ConsumeBytes(data[tagBytes:]); string(depotID) != s.depotID {
			return false
		}
	}
	return !slices.ContainsFunc(s.Terms, func(term string) bool { return !bytes.Contains(data, []byte(term)) })
}

// scanRecords yields the records of classes that selection needs, and perhaps others.
func (r *Reader) scanRecords(selection facts.Selection, classes ...wire.CapRecordClass) iter.Seq[*wire.CapRecord] {
	return r.scanDepotRecords(selection, "", classes...)
}

// scanDepotRecords skips the records of other depots, unless depotID is empty.
func (r *Reader) scanDepotRecords(selected facts.Selection, depotID string, classes ...wire.CapRecordClass) iter.Seq[*wire.CapRecord] {
	return func(yield func(*wire.CapRecord) bool) {
		for _, class := range classes {
			for index := range slices.Backward(streams[:]) {
				if streams[index].class == class && !r.scanStream(index, &selection{selected, depotID}, yield) {
					return
				}
			}
		}
	}
}

func (r *Reader) scanStream(streamIndex int, selection *selection, yield func(*wire.CapRecord) bool) (isComplete bool) {
	log := r.openLog(streamIndex)
	if log == nil {
		return false
	}
	for fact := range log.Scan(selection.Selection) {
		if !selection.mayNeed(fact.Data) || r.Log.isVoid(fact.Number) {
			continue
		}
		record := &wire.CapRecord{}
		if err := record.UnmarshalVT(fact.Data); err != nil {
			r.err = fmt.Errorf("decode cap record %d: %w", fact.Number, err)
		}
		if r.isStopped() || !yield(record) {
			return false
		}
	}
	r.err = cmp.Or(r.err, log.GetError())
	return r.err == nil
}

// readSpans returns the open spans, and at least the ended ones that selection needs, each with the gaps of restores.
func (r *Reader) readSpans(selection facts.Selection) (spans, restores []*wire.CapRecord) {
	for record := range r.scanRecords(selection, spanClass) {
		if record.Span != nil {
			spans = append(spans, record)
		} else {
			restores = append(restores, record)
		}
	}
	for _, stored := range getSortedValues(r.Log.depots) {
		spans = append(spans, &wire.CapRecord{DepotId: stored.DepotId, Span: stored.Span, Era: r.Log.era})
	}
	return spans, restores
}
