package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// measurementIntervalPerCap is about twenty times what the measurement of one cap
	// costs, so that very many open excesses take little of the depot's time.
	measurementIntervalPerCap = 500 * time.Nanosecond
	// minNamingDuration leaves out the chargers of an excess that an ordinary round trip ends.
	minNamingDuration = 500 * time.Millisecond
	maxNamedCount     = 16
	// maxVersionPeakCount covers the versions of a burst that the store does not merge, the merged ones and the latest.
	maxVersionPeakCount = 18
)

type openExcess struct {
	record *wire.CapExcess
	rule   *wire.Rule
	// peak is what record has. current has been true since changedAt.
	peak, current measurement
	changedAt     unit.Instant
	isNamed       bool
}

// checkChanges opens the excesses that have begun, and reports whether all of them fit into a report.
func (h *History) checkChanges(d *Depot, now unit.Instant, raised []int32) (isComplete bool) {
	if !h.checkPutRules(d, now) || !h.checkDoubtedTotals(d, now) {
		return false
	}
	if h.unchecked.includesAll {
		raised = make([]int32, d.Layout.GetCounterCount())
		for counter := range raised {
			raised[counter] = int32(counter)
		}
	}
	return len(raised) == 0 || h.checkRaisedCounters(d, now, raised)
}

// checkRaisedCounters is apart from checkChanges because its iterator allocates, and most steps raise no counter.
func (h *History) checkRaisedCounters(d *Depot, now unit.Instant, raised []int32) (isComplete bool) {
	u := &h.unchecked
	recent := newHistoryPeriod(u.since)
	for rule := range d.Policy.IterateExceededRules(raised, func(counter int32) unit.Amps { return d.GetHighestLoad(counter, recent) }) {
		if m, _ := d.measureRecentExcess(rule, u.since); !h.observeExcess(d, now, rule, m, u.storeTime, false) {
			return false
		}
	}
	return true
}

// checkDoubtedTotals is checkChanges for the totals whose budgets a doubted load may exceed.
func (h *History) checkDoubtedTotals(d *Depot, now unit.Instant) (isComplete bool) {
	if len(d.BudgetIDs) == 0 || !d.HasDoubtedLoad() {
		return true
	}
	for _, budgetID := range d.BudgetIDs {
		totalID, _ := wire.ParseBudgetID(budgetID)
		total := d.Policy.GetRule(totalID)
		if total.HasCapHistory() && !h.observeExcess(d, now, total, d.measureHistory(total, unit.DistantFuture), h.unchecked.storeTime, false) {
			return false
		}
	}
	return true
}

// checkPutRules is checkChanges for the rules that were saved or have started.
func (h *History) checkPutRules(d *Depot, now unit.Instant) (isComplete bool) {
	u := &h.unchecked
	isExceeded := func(rule *wire.Rule) bool {
		return d.measureRule(rule, newHistoryPeriod(u.since.Add(-caphistory.MaxConfirmationInterval))).Amps > 0
	}
	for _, puts := range u.puts {
		rules := puts.own
		if puts.wide != nil && slices.ContainsFunc(puts.wide.ListLowestPutRules(), isExceeded) {
			rules = slices.Collect(puts.wide.IteratePutRules(puts.revision, d.Labels, d.TimeZone))
		}
		for _, rule := range rules {
			isRepeated := puts.known.GetActiveRule(rule.Id).GetVersion() == rule.Version
			if rule.HasCapHistory() && !isRepeated && !h.checkPutRule(d, now, rule, rule.Version > puts.revision) {
				return false
			}
		}
	}
	return true
}

// checkPutRule counts from before the rule's arrival, because the chargers may have been cut while it was on its way.
func (h *History) checkPutRule(d *Depot, now unit.Instant, rule *wire.Rule, isNewVersion bool) (fits bool) {
	u := &h.unchecked
	if isNewVersion {
		return h.observeExcess(d, now, rule, d.measureRule(rule, newHistoryPeriod(u.since)), u.storeTime, true)
	}
	// The store may confirm the owner after a start and before it activates the rule.
	m, startsAt := d.measureRecentExcess(rule, u.since.Add(-caphistory.MaxConfirmationInterval))
	return h.observeExcess(d, now, rule, m, min(u.storeTime, startsAt), false)
}

// measureRecentExcess returns the rule's peak from since on, and its start if that has only just passed.
// The step ceilings then tell a peak after the start from one that a step ended in time.
func (d *Depot) measureRecentExcess(rule *wire.Rule, since unit.Instant) (m measurement, startsAt unit.StoreTime) {
	if m = d.measureRule(rule, newHistoryPeriod(since)); m.Amps == 0 || !HasStart(rule) {
		return m, math.MaxInt64
	}
	startsAt, exists := d.Calendar.FindStart(rule, d.Clock.GetPassedTime())
	if !exists || startsAt > d.Clock.GetPassedTime() {
		return m, math.MaxInt64
	}
	fromStart := Period{From: startsAt, since: d.Clock.GetEarliest(startsAt)}
	confirmedAmps := min(m.ConfirmedAmps, d.measureRule(rule, fromStart).Amps)
	fromStart.countsDoubts = true
	if bound := d.measureRule(rule, fromStart); bound.Amps < m.Amps {
		m = bound
	}
	m.ConfirmedAmps = confirmedAmps
	return m, startsAt
}

// observeExcess records that a rule may have been exceeded by m at some time from start on.
func (h *History) observeExcess(d *Depot, now unit.Instant, rule *wire.Rule, m measurement, start unit.StoreTime, startsWithVersion bool) (fits bool) {
	if m.Amps == 0 {
		return true
	}
	e := h.latest[rule.Id]
	if e != nil && e.continues(rule, m, start) {
		if rule.Version != e.rule.Version && !rule.IsBudget() {
			e.addVersionPeak(rule.Version)
		}
		if e.rule, e.record.Version = rule, rule.Version; m.Amps > e.peak.Amps {
			d.setPeak(e, m)
		}
		e.setCurrent(now, m)
		d.raiseVersionPeak(e, m)
		return true
	}
	if len(h.open) == maxOpenExcessCount {
		return false
	}
	added := h.openExcess(d, rule, m, start)
	added.changedAt, *added.record.StartsWithVersion = now, startsWithVersion
	if e != nil {
		added.record.IsContinuation = e.current.Amps > 0 && e.isLasting(start)
		e.setCurrent(now, measurement{})
	}
	return true
}

// continues reports whether e's record can stand for the excess m too. A brief excess goes on through later
// versions, or a rule that changes often would split a long one into many brief ones.
func (e *openExcess) continues(rule *wire.Rule, m measurement, storeTime unit.StoreTime) bool {
	if rule.Version == e.rule.Version {
		return m.Amps <= e.peak.Amps || !e.isSplitDue(m, storeTime)
	}
	return rule.IsSafety() == e.record.IsSafety && !e.isLasting(storeTime) && (e.current.Amps > 0 || unit.StoreTime(e.record.Start) >= storeTime)
}

func (e *openExcess) isLasting(storeTime unit.StoreTime) bool {
	return storeTime.Sub(unit.StoreTime(e.record.Start)) >= caphistory.MinLastingExcess
}

// isSplitDue reports whether m should get a record of its own. An excess of the base load alone
// changes with every reading and may last for hours, so it gets one for each metering interval.
func (e *openExcess) isSplitDue(m measurement, storeTime unit.StoreTime) bool {
	switch {
	case m.isEstimate() != e.record.IsEstimate:
		return true
	case m.Amps == e.peak.Amps || m.isEstimate():
		return false
	case m.ChargerAmps == 0 && e.peak.ChargerAmps == 0:
		return storeTime.Sub(unit.StoreTime(e.record.Start)) >= caphistory.MinLastingPeriod
	}
	isLargeChange := caphistory.IsLargeChange(int64(e.peak.capAmps+e.peak.Amps), int64(m.capAmps+m.Amps))
	return caphistory.IsSplitDue(e.record, isLargeChange, int64(storeTime))
}

func (e *openExcess) setCurrent(now unit.Instant, m measurement) {
	if m.Excess != e.current.Excess {
		e.changedAt = now
	}
	e.current = m // An edit may have changed the circuit's index alone.
}

func (h *History) openExcess(d *Depot, rule *wire.Rule, m measurement, start unit.StoreTime) *openExcess {
	e := &openExcess{rule: rule, current: m, changedAt: unit.DistantPast, record: &wire.CapExcess{
		RuleId: rule.Id, FirstVersion: rule.Version, Version: rule.Version, IsSafety: rule.IsSafety(), Start: int64(start), StartsWithVersion: new(false),
	}}
	if d.setPeak(e, m); h.latest == nil {
		h.latest = map[string]*openExcess{}
	}
	h.open, h.latest[rule.Id] = append(h.open, e), e
	return e
}

func (d *Depot) setPeak(e *openExcess, m measurement) {
	e.peak, e.record.IsEstimate = m, e.record.IsEstimate || m.isEstimate()
	var peak wire.VersionPeak
	d.setPeakAmounts(&peak, e.rule, m)
	caphistory.SetExcessAmounts(e.record, &peak)
}

// addVersionPeak precedes the continuation of e under another version, whose cap may differ.
func (e *openExcess) addVersionPeak(version uint64) {
	record := e.record
	peaks := record.VersionPeaks
	switch count := len(peaks); count {
	case 0:
		peaks = []*wire.VersionPeak{{
			FirstVersion: record.FirstVersion, Version: record.Version, ExcessAmps: record.ExcessAmps, CapAmps: record.CapAmps,
			CircuitId: record.CircuitId, BaseLoadAmps: record.BaseLoadAmps, BaseLoadSource: record.BaseLoadSource, Voltage: record.Voltage,
			UnconfirmedAmps: record.UnconfirmedAmps,
		}}
	case maxVersionPeakCount:
		merged := slices.MaxFunc(peaks[count-2:], func(a, b *wire.VersionPeak) int { return cmp.Compare(a.ExcessAmps, b.ExcessAmps) })
		merged.FirstVersion, merged.Version = peaks[count-2].FirstVersion, peaks[count-1].Version
		peaks = append(peaks[:count-2], merged)
	}
	peaks = append(peaks, &wire.VersionPeak{FirstVersion: version, Version: version})
	record.VersionPeaks = peaks
}

func (d *Depot) raiseVersionPeak(e *openExcess, m measurement) {
	if peaks := e.record.VersionPeaks; len(peaks) > 0 && int32(m.Amps) > peaks[len(peaks)-1].ExcessAmps {
		d.setPeakAmounts(peaks[len(peaks)-1], e.rule, m)
		e.record.IsEstimate = e.record.IsEstimate || m.isEstimate()
	}
}

func (d *Depot) setPeakAmounts(record *wire.VersionPeak, rule *wire.Rule, m measurement) {
	record.ExcessAmps, record.CapAmps, record.BaseLoadAmps = int32(m.Amps), int32(m.capAmps), int32(m.BaseLoadAmps)
	record.UnconfirmedAmps = int32(m.Amps - m.ConfirmedAmps)
	if record.CircuitId, record.BaseLoadSource = "", ""; m.circuit != layout.NoCircuit {
		record.CircuitId = d.Layout.Circuits[m.circuit].ID
	}
	if rule.MaxWatts != nil {
		record.Voltage = d.Layout.Voltage
	}
	if m.BaseLoadAmps > 0 {
		record.BaseLoadSource = d.getBaseLoadSource(m.circuit, m.BaseLoadAmps)
	}
}

func (h *History) measureOpenExcesses(d *Depot, now unit.Instant) (dueAt unit.Instant) {
	if len(h.open) > 0 && now < h.nextMeasurementAt && !h.unchecked.includesAll {
		return h.nextMeasurementAt
	}
	capCount := 0
	for _, e := range h.open {
		var m measurement
		if h.latest[e.rule.Id] == e && d.Policy.GetRule(e.rule.Id).GetVersion() == e.rule.Version {
			m = d.measureHistory(e.rule, unit.DistantFuture)
		}
		if e.setCurrent(now, m); m.Amps > e.peak.Amps {
			d.setPeak(e, m)
		}
		d.raiseVersionPeak(e, m)
		if capCount++; e.rule.ChargerMaxAmps != nil || !d.Readings.IsEmpty() {
			capCount += len(d.Layout.Chargers)
		}
	}
	// Below a millisecond the pause would cost more timers than it saves measurements.
	h.nextMeasurementAt = now.Add((time.Duration(capCount) * measurementIntervalPerCap).Truncate(time.Millisecond))
	return unit.DistantFuture
}

// dateExcesses ends or splits each excess that changed before the latest confirmation was
// requested. All changes up to that confirmation must have been checked.
func (h *History) dateExcesses(d *Depot) {
	storeTime, confirmedAt := h.observedUntil, d.Clock.GetStoreConfirmedAt()
	clear(h.unchecked.puts)
	h.unchecked = uncheckedChanges{storeTime: storeTime, since: confirmedAt, puts: h.unchecked.puts[:0]}
	for _, e := range h.open {
		start := unit.StoreTime(e.record.Start)
		switch {
		case e.changedAt < confirmedAt && (e.current.Amps == 0 || e.isSplitDue(e.current, storeTime)), start > storeTime:
			e.record.End = int64(max(storeTime, start+1))
			if h.ended, h.endedCount = append(h.ended, e.record), h.endedCount+1; h.latest[e.rule.Id] == e {
				delete(h.latest, e.rule.Id)
			}
			if e.current.Amps > 0 {
				next := h.openExcess(d, e.rule, e.current, storeTime)
				if next.record.IsContinuation = !e.record.IsEstimate; next.record.IsContinuation {
					d.nameChargers(next)
				}
			}
		case e.current.ChargerAmps > 0 && storeTime.Sub(start) >= minNamingDuration && (!e.isNamed || h.isHeartbeatDue):
			d.nameChargers(e)
		}
	}
	h.open = slices.DeleteFunc(h.open, func(e *openExcess) bool { return e.record.End != 0 })
	if droppedCount := len(h.ended) - maxEndedExcessCount; droppedCount > 0 {
		h.ended, h.observedFrom, h.gapCause = slices.Delete(h.ended, 0, droppedCount), storeTime, wire.CapGap_CAUSE_DISPLACED
	}
}

// nameChargers lists the chargers that may draw more than the rules leave for them.
func (d *Depot) nameChargers(e *openExcess) {
	var named []*wire.ExcessCharger
	for _, index := range d.listExceedingChargers(e.rule, newHistoryPeriod(unit.DistantFuture)) {
		exposureAmps := d.Ledger.GetAccount(index).GetSteppedExposure()
		excessAmps, reason := d.Chargers.GetExcess(index)
		if e.current.circuit == layout.NoCircuit {
			excessAmps = exposureAmps - e.current.capAmps
		}
		if excessAmps > 0 {
			named = append(named, &wire.ExcessCharger{
				Id: d.Layout.Chargers[index].ID, ExposureAmps: int32(exposureAmps), ExcessAmps: int32(excessAmps), Reason: reason, IsUnreachable: reason == "unreachable",
			})
		}
	}
	// A charger that was cut off for 15 s remains a cause of the record after it has reconnected.
	for _, earlier := range e.record.Chargers {
		switch index := slices.IndexFunc(named, func(c *wire.ExcessCharger) bool { return c.Id == earlier.Id }); {
		case !earlier.IsUnreachable:
		case index < 0:
			named = append(named, earlier)
		case !named[index].IsUnreachable:
			named[index] = earlier
		}
	}
	slices.SortStableFunc(named, func(a, b *wire.ExcessCharger) int { return cmp.Compare(b.ExcessAmps, a.ExcessAmps) })
	e.record.Chargers, e.isNamed = slices.Clone(named[:min(len(named), maxNamedCount)]), true
	e.record.OmittedChargerCount = uint32(len(named) - len(e.record.Chargers))
}
