package verify

import (
	"cmp"
	"fmt"
	"slices"
)

// Check verifies the history in directory. It returns an error if the history is
// empty, corrupt or does not match its topology. A broken promise is not an
// error: the Report counts it.
func Check(directory string, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r, err := loadConsistentRecording(directory, options)
	if err != nil {
		return nil, err
	}
	if options.PlugDepotID != "" && r.fleet.depotsByID[options.PlugDepotID] == nil {
		return nil, fmt.Errorf("plug depot %q is not in the history's topology", options.PlugDepotID)
	}
	run, err := newTimeline(r.files, int64(cmp.Or(options.RecoveryTime, DefaultRecoveryTime)))
	if err != nil {
		return nil, err
	}
	v := &verification{recording: r, options: options, run: run, log: newRuleLog(r.files)}
	v.totalOperations = v.log.listTotalOperations()
	return v.checkPromises(), nil
}

// verification has what all depots share. It does not change while they are checked.
type verification struct {
	*recording
	options Options
	run     *timeline
	log     *ruleLog
	// totalOperations has the puts of rules with a total.
	totalOperations []*operation
}

func (v *verification) checkPromises() *Report {
	report := &Report{HostCount: len(v.hosts), ClockErrorMs: convertToMs(v.clocks.errorBound)}
	report.EventCount, report.SkippedEventCount = v.countEvents()
	report.IsLoadCutOff = v.run.isLoadCutOff
	var results checkResults
	results.exemptCounts[exemptAfterCutoff] = report.SkippedEventCount
	checkDurability(v.log, v.getRequestTolerance(), &results)
	checkers := v.checkDepots()
	report.CapAccount = v.mergeCapAccounts(checkers, &results)
	figures := figureBuilder{options: v.options, run: v.run, report: report}
	for _, checker := range checkers {
		results.merge(&checker.checkResults)
		figures.addDepot(checker)
	}
	v.checkTotals(checkers, &results, &figures)
	figures.computeFigures(v.log, &results)
	report.Warnings = v.listWarnings(checkers, &results)
	results.fillReport(report)
	report.Warnings = append(report.Warnings, v.listCutoffWarnings(report)...)
	return report
}

// getRequestTolerance returns the clock error between two requests.
func (v *verification) getRequestTolerance() int64 {
	hosts := map[int]bool{}
	for _, file := range v.files {
		if len(file.calls) > 0 {
			hosts[file.host] = true
		}
	}
	if len(hosts) > 1 {
		return 2 * v.clocks.errorBound
	}
	return 0
}

func (v *verification) checkDepots() []*depotChecker {
	rulesByDepot := v.log.splitByDepot(v.fleet)
	readingsByDepot := groupReadings(v.files)
	checkers := make([]*depotChecker, len(v.depots))
	for i, events := range v.depots {
		checkers[i] = &depotChecker{verification: v, depotEvents: events, savedRules: rulesByDepot[events.depot.index], readings: readingsByDepot[events.depot]}
	}
	// The busiest depot determines the total time, so it starts first.
	startOrder := slices.SortedFunc(slices.Values(checkers), func(a, b *depotChecker) int { return len(b.savedRules.operations) - len(a.savedRules.operations) })
	runParallel(len(startOrder), func(index int) { startOrder[index].checkDepot() })
	return checkers
}

func (v *verification) listWarnings(checkers []*depotChecker, results *checkResults) []string {
	warnings := append([]string{}, v.clocks.warnings...)
	addWarning := func(count int, format string) {
		if count > 0 {
			warnings = append(warnings, fmt.Sprintf(format, count))
		}
	}
	var truncatedCount, reversedCount, undeterminedCount, totalCount int
	for _, file := range v.files {
		if file.isTruncated {
			truncatedCount++
		}
	}
	for _, checker := range checkers {
		reversedCount += checker.reversedCount
		if len(checker.undetermined) > 0 {
			undeterminedCount++
		}
		if checker.isUnderTotal() {
			totalCount++
		}
	}
	addWarning(truncatedCount, "%d event files are shorter than their headers say; their last events are missing")
	addWarning(results.exemptCounts[exemptChargerWithoutState], "%d chargers have no recorded state")
	addWarning(reversedCount, "%d grants were applied before they were sent, so the clocks disagree")
	addWarning(results.exemptCounts[exemptUnreadWrite], "%d acknowledged puts and deletes were not read back")
	addWarning(totalCount, "%d depots are under a total at some time, so P4 and P8 are not checked in them")
	addWarning(undeterminedCount, "writes with unknown outcome leave the reference targets of %d depots undetermined for some time")
	if v.run.unhealthy.overlaps(interval{v.run.span.end - convergenceLimit, v.run.span.end}) {
		warnings = append(warnings, "the history ends during a fault or its recovery time, so unconverged changes are not violations")
	}
	return warnings
}

// depotChecker checks one depot and keeps its measurements.
type depotChecker struct {
	*verification
	*depotEvents
	checkResults
	savedRules   depotRules
	readings     []reading
	undetermined intervalSet

	changes, cuts []*change
	// lateCaps has the scheduled caps that did not hold at their start.
	lateCaps   []*change
	recoveries []recovery // by charger
	usage      usage
	activity   activity
	// These two are set for a depot under a total.
	feederLoad feederLoad
	totalHolds []enforcement
	// reversedCount counts the grants that were applied before they were sent.
	reversedCount int

	capWindows []capWindow
	capAccount CapAccount
}

func (c *depotChecker) checkDepot() {
	c.undetermined = newIntervalSet(append(c.listUnknownReadings(), c.savedRules.undetermined...))
	c.recoveries = make([]recovery, len(c.chargers))
	var exposures []exposureChange
	for i := range c.chargers {
		events := &c.chargers[i]
		c.countExemption(exemptChargerWithoutState, len(events.states) == 0)
		c.reversedCount += c.clocks.correctCharger(events, c.files)
		c.checkCharger(events)
		c.checkExpiries(events)
		c.activity.countEvents(events, c.run.measured)
		unrecordedStates := events.extrapolateStates(c.run.shutdown)
		c.exemptCounts[exemptDecreaseInShutdown] += len(unrecordedStates)
		exposures = events.appendExposureChanges(exposures, unrecordedStates, nil)
		if c.options.MeasureRecovery && len(c.run.faults) > 0 {
			c.recoveries[i] = c.findRecovery(events)
		}
	}
	c.checkOfflineLimits()
	sortExposures(exposures)
	c.checkOfflineDraw(exposures)
	c.accountForCaps(exposures)
	steps := c.listSteps(c.savedRules)
	c.checkCaps(exposures, steps)
	if bounds := c.listBounds(); c.isUnderTotal() {
		c.exemptCounts[exemptChangeUnderTotal] += len(steps)
		c.replayFeederLoad(exposures, steps)
	} else {
		c.replayReference(c.addUnansweredCuts(exposures), steps, bounds)
	}
	c.checkStops(exposures, steps)
}
