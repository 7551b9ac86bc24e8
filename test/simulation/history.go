package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// maxReportAge is the latest time, which no owner need have reported yet.
const maxReportAge = 5 * time.Second

// factTransferInterval is in commits, so that a history has both stored and queued records.
const factTransferInterval = 64

// storeFacts copies the state's facts to the record store, and returns what an entry may confirm.
func (s *store) storeFacts() []*wire.FactPosition {
	positions, err := s.state.CopyPendingFacts().Flush(&s.records)
	checkError(err)
	return positions
}

func (s *store) readHistory() []caphistory.Interval {
	filter := &wire.CapHistoryFilter{Until: s.readWallClock()}
	view := s.state.TakeView(&wire.Read{TokenId: s.tokenID, Query: &wire.Read_CapHistory{CapHistory: filter}})
	view.AdvanceClock(filter.Until + 1) // The store's clock is rounded down.
	result, err := view.ReadWithRecords(collection.NewReader(&s.records, facts.Collection), func() bool { return false })
	checkError(err)
	intervals, err := caphistory.BuildTimeline(filter, result.CapHistory.GetRecords(), filter.Until)
	checkError(err)
	return intervals
}

// historySample is what a reader has seen during a schedule.
type historySample struct {
	restoreCount int
	gaps         []caphistory.Interval
}

// sampleHistory reads the history, and requires that no gap of the previous sample has turned into enforced time.
// A restore may lose records, and a clock that jumps may repeat dates.
func (o *oracle) sampleHistory() {
	if o.store.hasClockJumped || o.violation != nil {
		return
	}
	previous := o.historySample
	o.historySample = historySample{restoreCount: len(o.restoreTimes)}
	for _, interval := range o.store.readHistory() {
		if interval.Gap != nil && interval.Period != nil {
			o.historySample.gaps = append(o.historySample.gaps, interval)
		}
		if interval.Gap != nil || interval.Excess != nil || previous.restoreCount != len(o.restoreTimes) {
			continue
		}
		for _, gap := range previous.gaps {
			// The earlier query's clock was rounded up.
			if start := max(gap.Start, interval.Start); start+1 < min(gap.End, interval.End) && gap.DepotID == interval.DepotID && gap.Period.Rule.Id == interval.Period.Rule.Id {
				o.reportViolation(PropertyHistory, "rule %s in %s had the gap {%v} from %v, which has turned into enforced time", gap.Period.Rule.Id, gap.DepotID, gap.Gap, o.store.getTime(start))
			}
		}
	}
}

// excess is a time in which the devices and the base load exceeded a safety or utility cap by one amount.
type excess struct {
	rule       *wire.Rule
	depotID    string
	start, end time.Duration
	amps       int32
}

// observeExcess runs after every event, for each cap and for each depot of a total. It
// returns what replaces open, the excess as of the previous event.
func (o *oracle) observeExcess(open *excess, p *promise, depotID string, loadAmps int32) *excess {
	amps := loadAmps - p.savedAmps
	if amps <= 0 || !p.rule.HasCapHistory() || !p.isActive || !o.site.hasDepot(depotID) {
		return nil
	}
	if open == nil || open.amps != amps || open.depotID != depotID {
		open = &excess{rule: p.rule, depotID: depotID, start: o.now, amps: amps}
		o.excesses = append(o.excesses, open)
	}
	open.end = o.now
	return open
}

// checkHistory ends a schedule.
func (o *oracle) checkHistory() {
	if o.store.getClockError() != 0 || o.violation != nil {
		return
	}
	o.sampleHistory()
	intervals := o.store.readHistory()
	for _, interval := range intervals {
		o.logf(label("history"), "%v to %v: %s in %s, excess {%v}, gap {%v}",
			o.store.getTime(interval.Start), o.store.getTime(interval.End), interval.Period.GetRule().GetId(), interval.DepotID, interval.Excess, interval.Gap)
	}
	for _, e := range o.excesses {
		// After a jump that all clocks have shared, an owner takes steps for passed that are not.
		followsMissedJump := hasSchedule(e.rule) && o.store.hasUnnoticedJump && e.end > o.store.unnoticedJumpAt
		if !followsMissedJump && o.store.hasUniqueDates(e.start-maxReportAge, e.end+maxReportAge) {
			o.checkExcessIsRecorded(e, intervals)
		}
	}
	for _, interval := range intervals {
		if interval.Excess != nil && interval.Excess.Total == nil && !interval.Period.IsRun() {
			o.checkExcessHasEvidence(interval)
		}
	}
}

// checkExcessIsRecorded requires a gap, or an excess that is no smaller, for all of e. For a total, the
// gap may be in any depot, since the cause of the excess may be there. intervals is ordered by start.
func (o *oracle) checkExcessIsRecorded(e *excess, intervals []caphistory.Interval) {
	// The store's clock is rounded to microseconds.
	coveredUntil, end := e.start+time.Microsecond, min(e.end-time.Microsecond, o.now-maxReportAge)
	for _, interval := range intervals {
		isOfRule := interval.Period == nil || interval.Period.Rule.Id == e.rule.Id && (interval.DepotID == e.depotID || e.rule.IsTotal() && interval.Gap != nil)
		isSufficient := interval.Gap != nil || getRecordedAmps(interval.Excess) >= e.amps
		// For a rule that changes often, the state briefly_exceeded stands for all excesses under a second.
		switch intervalEnd := o.store.getTime(interval.End); {
		case !isOfRule || o.store.getTime(interval.Start) > coveredUntil:
		case isSufficient:
			coveredUntil = max(coveredUntil, intervalEnd)
		case max(interval.Period.GetBriefExcessAmps(), convertExcessWatts(interval.Period.GetBriefExcessWatts())) >= e.amps:
			coveredUntil = max(coveredUntil, min(intervalEnd, coveredUntil+caphistory.MinLastingExcess))
		}
	}
	if o.statistics.RecordedExcessCount++; coveredUntil < end {
		o.reportViolation(PropertyHistory, "rule %s version %d was exceeded by %d A in %s from %v to %v, but the history has less at %v",
			e.rule.Id, e.rule.Version, e.amps, e.depotID, e.start, e.end, coveredUntil)
	}
}

// convertExcessWatts rounds up, because getTotalAmps rounds the cap down.
func convertExcessWatts(watts int64) (amps int32) {
	return int32((watts + wattsPerAmp - 1) / wattsPerAmp)
}

// getRecordedAmps accepts a nil record.
func getRecordedAmps(record *wire.CapExcess) int32 {
	switch total := record.GetTotal(); {
	case total == nil:
		return record.GetExcessAmps()
	case total.IsInWatts:
		return convertExcessWatts(total.Excess)
	default:
		return int32(total.Excess)
	}
}

// checkExcessHasEvidence rejects a recorded excess that no limits of that time add up to. Stored ceilings, and a
// draining charger that counts twice, may explain only its unconfirmed part, which must not be all of it.
func (o *oracle) checkExcessHasEvidence(interval caphistory.Interval) {
	// An excess has one amount, its peak, even if the timeline shows it in several intervals.
	start, end := o.store.getTime(interval.Excess.Start), o.store.getTime(cmp.Or(interval.Excess.End, o.store.readWallClock()))+caphistory.HeartbeatPeriod
	if !o.store.hasUniqueDates(start, end) {
		return
	}
	var boundAmps int32
	for _, circuits := range o.computeHighestBaseLoad(0) {
		boundAmps = max(boundAmps, slices.Max(circuits[0][:]))
	}
	confirmedBoundAmps := boundAmps
	for _, d := range o.listAllDevices() {
		var limitAmps, ceilingAmps int32
		oldest := d.findOldestInput(start) - d.slot.settle
		for _, entry := range d.observation.states.listSince(oldest) {
			if state := &entry.value; entry.since <= end {
				limitAmps, ceilingAmps = max(limitAmps, state.exposureAmps), max(ceilingAmps, state.limitCeilingAmps, state.fallbackCeilingAmps)
				// The exposure omits a grant that was lost or that a reboot has voided, of which no owner can know.
				limitAmps = max(limitAmps, state.grantedAmps)
				// An edit cannot lower what such a charger counts for.
				if state.uncontrolledAmps > 0 || d.slot.hasOverdrawn {
					limitAmps = max(limitAmps, d.getHardwareMaxAmps())
				}
			}
		}
		// An owner also counts its own earlier grants until they expire, if it has no answer to a later one.
		epoch := d.observation.states.listSince(start)[0].value.epoch
		for _, entry := range d.observation.states.listSince(oldest - o.getLongestHold(d)) {
			if entry.since <= end && entry.value.epoch == epoch {
				limitAmps = max(limitAmps, entry.value.grantedAmps)
			}
		}
		confirmedBoundAmps += limitAmps
		// After two depots have swapped their ids, one of them may count a draining charger as its own and as the other's.
		if boundAmps += max(limitAmps, ceilingAmps); d.observation.hadState(oldest, func(s *deviceState) bool { return s.isDraining }) {
			boundAmps += max(limitAmps, ceilingAmps)
		}
	}
	record := interval.Excess
	amps := record.CapAmps + record.ExcessAmps
	if amps > boundAmps || amps-record.UnconfirmedAmps > confirmedBoundAmps || record.UnconfirmedAmps >= record.ExcessAmps {
		o.reportViolation(PropertyHistory, "the history has %d A (%d A unconfirmed) under rule %s in %s from %v, but limits and base loads were at most %d A, or %d A with ceilings",
			amps, record.UnconfirmedAmps, interval.Period.Rule.Id, interval.DepotID, start, confirmedBoundAmps, boundAmps)
	}
}

func (d *device) getHardwareMaxAmps() int32 {
	if d.logic == nil {
		return ocppMaxAmps
	}
	return 32
}
