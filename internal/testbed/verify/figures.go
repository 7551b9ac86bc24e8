package verify

import (
	"cmp"
	"slices"
	"time"
)

// sample is the latency of a change that started at start, or never.
type sample struct{ start, latency int64 }

func summarizeSamples(samples []sample) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	latencies := make([]int64, len(samples))
	for i, s := range samples {
		latencies[i] = s.latency
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 {
		return min(convertToMs(latencies[(len(latencies)*percent+99)/100-1]), NeverMs)
	}
	return Distribution{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100), Count: len(samples)}
}

// result is the outcome of a change in one depot, or of a write in all its depots.
type result struct {
	sample
	write          *write
	grants         grantTimes
	isScheduled    bool
	isReading      bool
	isAffecting    bool
	isUnmeasurable bool
}

// listResults returns the results of the changes in the measured interval.
func (c *depotChecker) listResults(changes []*change) []result {
	var results []result
	for _, measured := range changes {
		if !c.run.measured.contains(measured.start) || measured.isPlan || measured.write != nil && measured.write.outcome != outcomeAcknowledged {
			continue
		}
		r := result{sample: sample{start: measured.start}, write: measured.write, grants: measured.grants, isScheduled: measured.isScheduled, isReading: measured.isReading, isAffecting: measured.affectedCount > 0}
		if r.isAffecting {
			r.latency = measured.end - measured.start
		}
		if measured.end == never {
			r.latency = never
		}
		r.isUnmeasurable = c.undetermined.overlaps(interval{r.start, r.start + convergenceLimit}) ||
			measured.end == never && !c.run.isLongBeforeEnd(measured)
		results = append(results, r)
	}
	return results
}

// mergeByWrite returns one result for each write, with its slowest depot's latency.
func mergeByWrite(results []result) []result {
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(a.write.version, b.write.version) })
	var merged []result
	for _, next := range results {
		if len(merged) == 0 || merged[len(merged)-1].write != next.write {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		if next.latency > last.latency {
			last.latency, last.grants = next.latency, next.grants
		}
		last.isAffecting = last.isAffecting || next.isAffecting
		last.isUnmeasurable = last.isUnmeasurable || next.isUnmeasurable
	}
	return merged
}

// selectSamples returns the latencies of the measurable, affecting results that
// satisfy isSelected, which may be nil.
func selectSamples(results []result, isSelected func(result) bool) []sample {
	var samples []sample
	for _, r := range results {
		if r.isAffecting && !r.isUnmeasurable && (isSelected == nil || isSelected(r)) {
			samples = append(samples, r.sample)
		}
	}
	return samples
}

// figureBuilder combines the measurements of all depots.
type figureBuilder struct {
	options Options
	run     *timeline
	report  *Report

	writes, cuts, arrivals  []result
	hottestWrites, readings []result
	scheduled, lateCaps     []result
	recoveries              []sample
	usage                   usage
	grantCount              int
	renewalCount            int
}

func (b *figureBuilder) addDepot(c *depotChecker) {
	var writes []result
	for _, r := range c.listResults(c.changes) {
		switch {
		case r.write != nil:
			writes = append(writes, r)
		case r.isReading:
			b.readings = append(b.readings, r)
		case r.isScheduled:
			b.scheduled = append(b.scheduled, r)
		case b.options.PlugDepotID == "" || b.options.PlugDepotID == c.depot.id:
			b.arrivals = append(b.arrivals, r)
		}
	}
	if len(writes) > len(b.hottestWrites) {
		b.hottestWrites, b.report.HottestDepotID = writes, c.depot.id
	}
	b.writes, b.cuts = append(b.writes, writes...), append(b.cuts, c.listResults(c.cuts)...)
	b.lateCaps = append(b.lateCaps, c.listResults(c.lateCaps)...)
	for _, r := range c.recoveries {
		if r.isAffected {
			b.recoveries = append(b.recoveries, sample{latency: r.matchTime - b.run.faults[0].start})
		}
	}
	b.usage.deliveredAmpNanos += c.usage.deliveredAmpNanos
	b.usage.targetAmpNanos += c.usage.targetAmpNanos
	b.usage.mismatchNanos += c.usage.mismatchNanos
	b.usage.chargerNanos += c.usage.chargerNanos
	b.grantCount += c.activity.grantCount
	b.renewalCount += c.activity.renewalCount
	b.report.LimitChangeCount += c.activity.limitChangeCount
	b.report.StopCount += c.activity.stopCount
	b.report.LeaseExpiryCount += c.activity.leaseExpiryCount
	b.report.ChargerCount += len(c.chargers)
}

// computeFigures completes the report's figures and checks the p99 of P4.
func (b *figureBuilder) computeFigures(log *ruleLog, results *checkResults) {
	report := b.report
	report.DurationSeconds = time.Duration(b.run.measured.end - b.run.measured.start).Seconds()
	report.GrantsPerSecond = divideOrZero(float64(b.grantCount), report.DurationSeconds)
	report.RenewalsPerSecond = divideOrZero(float64(b.renewalCount), report.DurationSeconds)
	report.Utilization = divideOrZero(b.usage.deliveredAmpNanos, b.usage.targetAmpNanos)
	report.MismatchFraction = divideOrZero(b.usage.mismatchNanos, b.usage.chargerNanos)
	report.RecoveryMs, report.RecoveryChargerCount = summarizeSamples(b.recoveries).P99, len(b.recoveries)
	b.countWrites(log)

	byWrite := mergeByWrite(b.writes)
	b.countEffects(byWrite)
	results.exemptCounts[exemptChangeUnmeasured] = report.UnmeasuredChangeCount
	b.checkHealthyConvergence(byWrite, results)
	changes := byWrite
	if b.options.LatencyPerDepot {
		changes = b.writes
	}
	convergence := selectSamples(changes, b.isInConvergenceFigure)
	cuts, arrivals := selectSamples(mergeByWrite(b.cuts), nil), selectSamples(b.arrivals, nil)
	report.ConvergenceMs, report.SafetyCutMs, report.PlugToLimitMs = summarizeSamples(convergence), summarizeSamples(cuts), summarizeSamples(arrivals)
	report.ConvergenceStagesMs = computeStages(changes, b.isInConvergenceFigure)
	report.HottestDepotConvergenceMs = summarizeSamples(selectSamples(b.hottestWrites, b.isInConvergenceFigure))
	if b.options.ListOutages || b.options.MeasureOutages {
		// A client that waits for enforcement cannot tell a slow answer from a failed api node.
		isPrompt := func(r result) bool { return !r.write.waitsForEnforcement }
		b.computeOutages(selectSamples(changes, isPrompt), selectSamples(mergeByWrite(b.cuts), isPrompt), arrivals)
	}
	if len(b.readings) > 0 {
		report.ReadingToLimitMs = new(summarizeSamples(selectSamples(b.readings, nil)))
	}
	if b.options.MeasureSchedule {
		report.ConvergenceMs = summarizeSamples(selectSamples(b.scheduled, nil))
		report.LateMs = new(summarizeSamples(selectSamples(b.lateCaps, nil)).Max)
	}
	if b.options.SeriesInterval > 0 {
		// A plot shows the whole run, whatever Options.FaultWindow is.
		b.computeSeries(selectSamples(changes, b.isOfMeasuredKind), cuts, arrivals)
	}
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func (b *figureBuilder) isOfMeasuredKind(r result) bool {
	return !b.options.LatencyPerDepot || !r.write.isSafetyWrite()
}

func (b *figureBuilder) isInConvergenceFigure(r result) bool {
	followsFault := func(f fault) bool {
		return interval{f.start, f.start + int64(b.options.FaultWindow)}.contains(r.start)
	}
	return b.isOfMeasuredKind(r) && (b.options.FaultWindow <= 0 || slices.ContainsFunc(b.run.faults, followsFault))
}

func (b *figureBuilder) countWrites(log *ruleLog) {
	var acknowledgements []sample
	operationCount := 0
	for _, w := range log.requested {
		switch {
		case !b.run.measured.contains(w.scheduled):
		case w.outcome == outcomeAcknowledged:
			operationCount += len(w.operations)
			if !w.waitsForEnforcement {
				acknowledgements = append(acknowledgements, sample{w.scheduled, w.replied - w.scheduled})
			}
		case w.outcome == outcomeRefused:
			b.report.FailedWriteCount++
		default:
			b.report.FailedWriteCount++
			b.report.UnknownWriteCount++
		}
	}
	b.report.ChangesPerSecond = divideOrZero(float64(operationCount), b.report.DurationSeconds)
	b.report.WriteAckMs = summarizeSamples(acknowledgements)
}

func (b *figureBuilder) countEffects(byWrite []result) {
	noEffectCount := 0
	for _, r := range byWrite {
		if r.isUnmeasurable {
			b.report.UnmeasuredChangeCount++
		} else if !r.isAffecting {
			noEffectCount++
		}
	}
	b.report.NoEffectFraction = divideOrZero(float64(noEffectCount), float64(len(byWrite)-b.report.UnmeasuredChangeCount))
}

// checkHealthyConvergence leaves out the changes that a fault could have delayed
// past the limit.
func (b *figureBuilder) checkHealthyConvergence(byWrite []result, results *checkResults) {
	healthy := summarizeSamples(selectSamples(byWrite, func(r result) bool {
		return !results.countExemption(exemptChangeInFault, b.run.unhealthy.overlaps(interval{r.start, r.start + convergenceLimit}))
	}))
	b.report.HealthyConvergenceMs = healthy
	results.counts[checkConvergenceP99].CheckedCount = healthy.Count
	if healthy.P99 > convertToMs(convergenceLimit) {
		results.addViolation(checkConvergenceP99, b.run.measured.end, "the p99 in ms of %d changes on a healthy network is %s, above %s",
			healthy.Count, formatMs(healthy.P99), formatMs(convertToMs(convergenceLimit)))
	}
}

func (b *figureBuilder) computeSeries(convergence, cuts, arrivals []sample) {
	width, measured := int64(b.options.SeriesInterval), b.run.measured
	bucketCount := max(0, (measured.end-measured.start+width-1)/width)
	splitSamples := func(samples []sample) [][]sample {
		buckets := make([][]sample, bucketCount)
		for _, s := range samples {
			index := (s.start - measured.start) / width
			buckets[index] = append(buckets[index], s)
		}
		return buckets
	}
	convergenceBuckets, cutBuckets, arrivalBuckets := splitSamples(convergence), splitSamples(cuts), splitSamples(arrivals)
	for index := range bucketCount {
		b.report.Series = append(b.report.Series, SeriesBucket{
			StartSeconds:  time.Duration(index * width).Seconds(),
			ConvergenceMs: summarizeSamples(convergenceBuckets[index]),
			SafetyCutMs:   summarizeSamples(cutBuckets[index]),
			PlugToLimitMs: summarizeSamples(arrivalBuckets[index]),
		})
	}
}

// activity counts events of chargers.
type activity struct {
	grantCount, renewalCount           int
	limitChangeCount, leaseExpiryCount int
	stopCount                          int
}

func (a *activity) countEvents(events *chargerEvents, measured interval) {
	for i, g := range events.grants {
		if measured.contains(g.time) {
			a.grantCount++
			if i > 0 && events.grants[i-1].limitAmps == g.limitAmps {
				a.renewalCount++
			}
		}
	}
	for i := 1; i < len(events.states); i++ {
		s := &events.states[i]
		if s.hasLeaseExpired && !s.isImpaired {
			a.leaseExpiryCount++
		}
		if s.activeAmps != events.states[i-1].activeAmps && measured.contains(s.time) {
			a.limitChangeCount++
			if s.activeAmps == 0 && s.demandMaxAmps > 0 {
				a.stopCount++
			}
		}
	}
}
