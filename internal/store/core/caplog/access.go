package caplog

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// firstLookback is how far before an entry the first read of spans goes. It suffices for a reader that follows the audit trail.
const firstLookback = time.Hour

// AccessHistory says which depots a limited token could have accessed at a change, by their names and labels of that time.
type AccessHistory struct {
	reader *Reader
	// spans has, by depot id, the accessible ones that end at or after loadedFrom.
	spans      map[string][]*wire.DepotSpan
	loadedFrom int64
}

// NewAccessHistory reads spans only once they are needed. After its use, check r.GetError.
func (r *Reader) NewAccessHistory() *AccessHistory {
	return &AccessHistory{reader: r, loadedFrom: math.MaxInt64}
}

func (a *AccessHistory) loadSpans(unixMicros int64) {
	if unixMicros >= a.loadedFrom {
		return
	}
	if a.loadedFrom = math.MinInt64; a.spans == nil {
		a.loadedFrom = unixMicros - firstLookback.Microseconds()
	}
	a.spans = map[string][]*wire.DepotSpan{}
	records, _ := a.reader.readSpans(facts.Selection{From: a.loadedFrom})
	for _, record := range records {
		if a.reader.Caller.CanAccessDepot(record.DepotId, record.Span.Labels) {
			a.spans[record.DepotId] = append(a.spans[record.DepotId], record.Span)
		}
	}
}

// hasChange goes by dates for a span from before format version 5. The first spans of an upgraded cluster stand for all earlier time.
func (a *AccessHistory) hasChange(span *wire.DepotSpan, change *wire.AuditEntry) bool {
	hasStarted, hasEnded := span.Start <= change.UnixMicros, span.End != 0 && span.End <= change.UnixMicros
	if span.StartRevision != 0 {
		hasStarted = span.StartRevision <= change.Version
	}
	if span.EndRevision != 0 {
		hasEnded = span.EndRevision <= change.Version
	}
	return (hasStarted || span.Start == a.reader.Log.startedAt) && !hasEnded
}

// CouldAccessDepot reports whether the token's limits included a depot at change.
func (a *AccessHistory) CouldAccessDepot(change *wire.AuditEntry, depotID string) bool {
	if slices.Contains(a.reader.Caller.DepotIds, depotID) {
		return true
	}
	a.loadSpans(change.UnixMicros)
	return slices.ContainsFunc(a.spans[depotID], func(span *wire.DepotSpan) bool { return a.hasChange(span, change) })
}

// CouldAccessLabels reports whether the token's limits included any depot that had labels at change.
func (a *AccessHistory) CouldAccessLabels(change *wire.AuditEntry, labels map[string]string) bool {
	a.loadSpans(change.UnixMicros)
	scope := &rules.Scope{Labels: labels}
	for _, spans := range a.spans {
		if slices.ContainsFunc(spans, func(span *wire.DepotSpan) bool { return a.hasChange(span, change) && scope.MatchesLabels(span.Labels) }) {
			return true
		}
	}
	return false
}
