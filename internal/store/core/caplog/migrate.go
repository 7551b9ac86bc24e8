package caplog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// isReplaying reports whether the entry is of a release with behavior, and must record what that did.
func (r Recorder) isReplaying(behavior migrate.Behavior) bool {
	return behavior.AppliesTo(r.FormatVersion)
}

// legacyNightCount is how many nights a depot kept before version 5.
const legacyNightCount = 4

// legacyMiB is what each tier kept of each class before version 5.
var legacyMiB = [...]int{
	lastingPeriod: 16, deletedPeriod: 4, replacedPeriod: 12, lastingExcess: 8, briefExcess: 12, runExcess: 2, frequentExcess: 4, gapClass: 8, spanClass: 1,
}

func (l *Log) appendLegacyRecord(record *wire.CapRecord) {
	queue := &l.queues[findStream(record.Class, record.IsSafety)]
	oldestFacts := queue.ListFacts()
	queue.AppendLegacy(0, facts.AppendMessage(nil, record), facts.LegacySize{Count: math.MaxInt, Bytes: legacyMiB[record.Class] << 20})
	// Those versions dated a loss by the time at which its newest record was appended.
	if droppedCount := len(oldestFacts) + 1 - len(queue.ListFacts()); droppedCount > 0 {
		setLegacyLoss(queue, facts.MustDecode(oldestFacts[droppedCount-1].Data, &wire.CapRecord{}).AppendedAt)
	}
}

func setLegacyLoss(queue *facts.Queue, end int64) {
	queue.RestoreHeader(&wire.StoredFactQueue{Overflow: &wire.FactLoss{ThroughNumber: 1, End: end}})
}

func (l *Log) restoreLegacyRecords(snapshot *wire.Snapshot) {
	for _, record := range snapshot.CapRecords {
		l.appendLegacyRecord(record)
	}
	for _, gap := range snapshot.CapHistory.Displaced {
		setLegacyLoss(&l.queues[findStream(gap.DisplacedClass, gap.Tier == wire.GetCapTier(true))], gap.End)
	}
}

// ListLegacySpans returns the ended spans and the gaps of restores in a log from before version 5.
func (l *Log) ListLegacySpans() (records []*wire.CapRecord) {
	for _, fact := range l.queues[findStream(spanClass, false)].ListFacts() {
		records = append(records, facts.MustDecode(fact.Data, &wire.CapRecord{}))
	}
	return records
}

// MigrateScopes ends the periods that have outlasted a move or a circuit before version 4.
func (r Recorder) MigrateScopes() {
	for _, ruleID := range r.ListOpenRuleIDs() {
		rule := r.Fleet.FindRule(ruleID)
		r.splitPeriod(r.loadOpenPeriod(ruleID), rule, rule)
	}
}

// Migrate converts a log from before version 5. It drops nothing, and modifies no clone of the log.
func (r Recorder) Migrate() {
	if r.FormatVersion = migrate.Version5; !r.isStarted {
		return
	}
	r.latestNumber = 1 // That of the losses.
	for index := range r.queues {
		legacy, migrated := &r.queues[index], facts.NewQueue(&streams[index].Stream)
		migrated.RestoreHeader(legacy.EncodeHeader())
		for _, fact := range legacy.ListFacts() {
			r.latestNumber++
			record := facts.MustDecode(fact.Data, &wire.CapRecord{Number: r.latestNumber})
			migrated.Load(record.Number, facts.AppendMessage(nil, record))
		}
		r.queues[index] = migrated
	}
	for _, stored := range getSortedValues(r.removedDepots) {
		r.appendNights(stored.DepotId, describeNights(stored).Report.Nights)
	}
	clear(r.removedDepots)
	for id, stored := range r.depots {
		r.depots[id] = describeNights(stored)
	}
	for _, ruleID := range r.ListOpenRuleIDs() {
		open, isTotal := r.loadOpenPeriod(ruleID), r.Fleet.FindRule(ruleID).IsTotal()
		if open.Current.HasTotal = new(isTotal); open.Run != nil {
			open.Run.HasTotal = new(isTotal || open.Run.LowestAmps == nil)
		}
		r.saveOpenPeriod(open)
	}
}

// describeNights returns a copy whose nights have the depot's present labels and time zone, since no others are known.
func describeNights(stored *wire.StoredDepotHistory) *wire.StoredDepotHistory {
	stored = stored.CloneVT()
	for _, night := range stored.Report.Nights {
		night.TimeZone, night.Labels = stored.Span.TimeZone, stored.Span.Labels
	}
	return stored
}

// mayHaveHadTotal allows for a run from before version 5, which does not say.
func mayHaveHadTotal(period *wire.CapPeriod) bool {
	return period.Rule.IsTotal() || period.IsRun() && *cmp.Or(period.HasTotal, new(period.LowestAmps == nil))
}

// retainRemovedNights is endNights before version 5.
func (r Recorder) retainRemovedNights(stored *wire.StoredDepotHistory) {
	if nights := stored.Report.Nights; len(nights) > 0 && !r.isReplaying(migrate.IncompleteGaps) {
		span := &wire.DepotSpan{TimeZone: stored.Span.TimeZone, End: r.UnixMicros}
		r.removedDepots[stored.DepotId] = &wire.StoredDepotHistory{DepotId: stored.DepotId, Span: span, Report: &wire.CapReport{Nights: nights}}
	}
}

// takeRemovedNights returns the nights that an added depot started from before version 5.
func (l *Log) takeRemovedNights(depotID string) []*wire.NightTotals {
	removed := l.removedDepots[depotID]
	delete(l.removedDepots, depotID)
	return removed.GetReport().GetNights()
}

func (r Recorder) expireRemovedDepots() {
	maps.DeleteFunc(r.removedDepots, func(_ string, removed *wire.StoredDepotHistory) bool {
		return r.UnixMicros-removed.Span.End > (legacyNightCount * 24 * time.Hour).Microseconds()
	})
}

// rewindLegacyDates is RecordStepBack before version 5, which moved the future dates of open records to the present.
func (r Recorder) rewindLegacyDates() {
	now := r.UnixMicros
	for _, ruleID := range r.ListOpenRuleIDs() {
		open := r.loadOpenPeriod(ruleID)
		if max(open.Current.Start, open.TotalExcess.GetStart()) <= now {
			continue
		}
		open.Current.Start = min(open.Current.Start, now)
		if run := open.Run; run != nil {
			run.Start, run.End = min(run.Start, now), min(run.End, now)
		}
		if excess := open.TotalExcess; excess != nil {
			excess.Start = min(excess.Start, now)
		}
		r.saveOpenPeriod(open)
	}
	for _, id := range slices.Collect(maps.Keys(r.depots)) {
		stored := r.depots[id].CloneVT()
		stored.Span.Start, stored.Report.ObservedUntil = min(stored.Span.Start, now), min(stored.Report.ObservedUntil, now)
		r.depots[id] = stored
	}
}
