package caplog

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// firstLookback is how far before an entry the first read of spans goes. It suffices for a reader that follows the audit trail.
const firstLookback = time.Hour

// AccessHistory says which depots a limited token could have accessed at a change, by their names and labels of that time.
type AccessHistory struct {
	reader *Reader
	token  *wire.Token
	// spans has, by depot id, the accessible ones that end at or after loadedFrom.
	spans      map[string][]*wire.DepotSpan
	loadedFrom int64
	// unknownSpans has, by depot id, the merged ones that may have been accessible. losses has the times of the deleted ones.
	unknownSpans map[string][]*wire.DepotSpan
	losses       []*wire.FactLoss
	// HasDenialInDoubt is set when a method returns false for lack of the labels. The caller resets it.
	HasDenialInDoubt bool
}

// mayHaveSelected is false without labels, which select no depot.
func mayHaveSelected(labels map[string]string, span *wire.DepotSpan) bool {
	return len(labels) > 0 && caphistory.MayHaveLabels(span, labels)
}

// NewAccessHistory reads spans only once they are needed. After its use, check r.GetError.
func (r *Reader) NewAccessHistory(token *wire.Token) *AccessHistory {
	return &AccessHistory{reader: r, token: token, loadedFrom: math.MaxInt64}
}

func (a *AccessHistory) loadSpans(unixMicros int64) {
	if unixMicros >= a.loadedFrom {
		return
	}
	if a.loadedFrom = math.MinInt64; a.spans == nil {
		a.loadedFrom = unixMicros - firstLookback.Microseconds()
	}
	a.spans, a.unknownSpans = map[string][]*wire.DepotSpan{}, map[string][]*wire.DepotSpan{}
	if log := a.reader.openLog(findStream(spanClass, false)); log != nil {
		a.losses = log.ListLosses()
	}
	records, _ := a.reader.readSpans(facts.Selection{From: a.loadedFrom})
	for _, record := range records {
		if a.token.CanAccessDepot(record.DepotId, record.Span.Labels) {
			a.spans[record.DepotId] = append(a.spans[record.DepotId], record.Span)
		} else if mayHaveSelected(a.token.Labels, record.Span) {
			a.unknownSpans[record.DepotId] = append(a.unknownSpans[record.DepotId], record.Span)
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
	if slices.Contains(a.token.DepotIds, depotID) {
		return true
	}
	a.loadSpans(change.UnixMicros)
	hasChange := func(span *wire.DepotSpan) bool { return a.hasChange(span, change) }
	if slices.ContainsFunc(a.spans[depotID], hasChange) {
		return true
	}
	if slices.ContainsFunc(a.unknownSpans[depotID], hasChange) || len(a.token.Labels) > 0 && a.hasLostSpans(change) {
		a.HasDenialInDoubt = true
	}
	return false
}

func (a *AccessHistory) hasLostSpans(change *wire.AuditEntry) bool {
	return slices.ContainsFunc(a.losses, func(loss *wire.FactLoss) bool {
		return loss.Start <= change.UnixMicros && change.UnixMicros <= loss.End
	})
}

// CouldAccessLabels reports whether the token's limits included any depot that had labels at change.
func (a *AccessHistory) CouldAccessLabels(change *wire.AuditEntry, labels map[string]string) bool {
	a.loadSpans(change.UnixMicros)
	hasSpan := func(spansByDepot map[string][]*wire.DepotSpan, isSelected func(*wire.DepotSpan) bool) bool {
		for _, spans := range spansByDepot {
			if slices.ContainsFunc(spans, func(span *wire.DepotSpan) bool { return a.hasChange(span, change) && isSelected(span) }) {
				return true
			}
		}
		return false
	}
	scope := &rules.Scope{Labels: labels}
	if hasSpan(a.spans, func(span *wire.DepotSpan) bool { return scope.MatchesLabels(span.Labels) }) {
		return true
	}
	isPossible := func(span *wire.DepotSpan) bool { return mayHaveSelected(labels, span) }
	if a.hasLostSpans(change) || hasSpan(a.spans, isPossible) || hasSpan(a.unknownSpans, isPossible) {
		a.HasDenialInDoubt = true
	}
	return false
}
