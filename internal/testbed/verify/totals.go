package verify

import (
	"cmp"
	"slices"
	"time"
)

const (
	defaultVoltage = 230
	// maxBudgetDelay is how long budgets may take to follow a new total.
	maxBudgetDelay = int64(2 * time.Second)
)

// The history does not show how a total is divided, so a depot under one has no reference
// targets, and P4 and P8 are not checked in it. What is checked is the sum over the depots.

func (r *rule) isTotal() bool {
	return r != nil && min(r.totalMaxAmps, r.totalMaxWatts) != unsetAmount
}

func (d *depot) getWattsPerAmp() int32 {
	return phaseCount * d.voltage
}

// totalLimit is one of the two effects of a total.
type totalLimit struct {
	value          int32
	unit           string
	getUnitsPerAmp func(*depot) int32
}

func (r *rule) listTotalLimits() []totalLimit {
	return slices.DeleteFunc([]totalLimit{
		{r.totalMaxAmps, "A", func(*depot) int32 { return 1 }}, {r.totalMaxWatts, "W", (*depot).getWattsPerAmp},
	}, func(limit totalLimit) bool { return limit.value == unsetAmount })
}

// feederLoad is a depot's load on its most loaded phase.
type feederLoad struct {
	// vehicles is the limits of the plugged chargers, and demand what those would be without totals.
	exposure, vehicles, demand series
}

func (c *depotChecker) isUnderTotal() bool {
	isCovering := func(o *operation) bool { return o.rule.isTotal() && o.rule.appliesTo(c.depot) }
	return slices.ContainsFunc(c.totalOperations, isCovering)
}

// listTotalOperations includes those with unknown outcome.
func (l *ruleLog) listTotalOperations() (operations []*operation) {
	for _, history := range l.rules {
		for _, o := range slices.Concat(history.saved, history.unknown) {
			if o.rule.isTotal() {
				operations = append(operations, o)
			}
		}
	}
	return operations
}

func (c *depotChecker) replayFeederLoad(exposures []exposureChange, steps []ruleStep) {
	d := c.depot
	newRecorder := func(target *series) func(index int, amps int32, now int64) {
		current, sums := make([]int32, len(d.chargers)), make(phaseSums, len(d.nodes))
		return func(index int, amps int32, now int64) {
			if amps != current[index] {
				sums.add(d.chargers[index], amps-current[index])
				current[index] = amps
				target.setValue(now, sums.getHighest(d.root))
			}
		}
	}
	setExposure, setVehicle, setDemand := newRecorder(&c.feederLoad.exposure), newRecorder(&c.feederLoad.vehicles), newRecorder(&c.feederLoad.demand)
	for _, change := range exposures {
		setExposure(int(change.charger), change.amps, change.time)
	}
	rules := newRuleSet(d)
	reference := newAllocator(rules)
	updateDemand := func(now int64) {
		reference.computeTargets()
		for index, amps := range reference.targets {
			setDemand(index, amps*min(reference.demands[index].maxAmps, 1), now)
		}
	}
	for _, s := range c.listStatesByTime() {
		for ; len(steps) > 0 && steps[0].time <= s.time; steps = steps[1:] {
			rules.applyStep(steps[0])
			updateDemand(steps[0].time)
		}
		setVehicle(int(s.charger), s.activeAmps*min(s.demandMaxAmps, 1), s.time)
		if next := (demand{minAmps: s.demandMinAmps, maxAmps: s.demandMaxAmps, energyStep: s.energyStep}); next != reference.demands[s.charger] {
			reference.demands[s.charger] = next
			updateDemand(s.time)
		}
	}
}

// sumSeries adds up one series of each depot that the rule covers, in the limit's unit.
func sumSeries(checkers []*depotChecker, r *rule, limit totalLimit, getSeries func(*feederLoad) series) (sum series) {
	var changes []point
	for _, c := range checkers {
		if !r.appliesTo(c.depot) {
			continue
		}
		var previous int32
		for _, p := range getSeries(&c.feederLoad) {
			changes, previous = append(changes, point{p.time, (p.value - previous) * limit.getUnitsPerAmp(c.depot)}), p.value
		}
	}
	slices.SortStableFunc(changes, func(a, b point) int { return cmp.Compare(a.time, b.time) })
	var value int32
	for _, change := range changes {
		value += change.value
		sum.setValue(change.time, value)
	}
	return sum
}

// listTotalHolds returns the times during which o had to hold in all its depots.
func listTotalHolds(checkers []*depotChecker, o *operation) (holds []enforcement) {
	isFirst := true
	for _, c := range checkers {
		if !o.rule.appliesTo(c.depot) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(c.totalHolds), func(e enforcement) bool { return e.operation != o })
		if isFirst {
			holds, isFirst = own, false
		}
		holds = slices.DeleteFunc(holds, func(e enforcement) bool { return !slices.Contains(own, e) })
	}
	return holds
}

// checkTotals checks P1 for the sums over depots, and computes the figures of totals.
func (v *verification) checkTotals(checkers []*depotChecker, results *checkResults, figures *figureBuilder) {
	var waits []sample
	var used usage
	var enforced []interval
	for _, o := range v.totalOperations {
		if o.write.waitsForEnforcement && v.run.measured.contains(o.write.scheduled) {
			waits = append(waits, sample{o.write.scheduled, o.write.replied - o.write.scheduled})
		}
		holds := listTotalHolds(checkers, o)
		if len(holds) == 0 {
			continue
		}
		// What vehicles could draw under several totals at once depends on the division.
		isOnlyTotal := !slices.ContainsFunc(v.totalOperations, func(other *operation) bool { return other.history != o.history })
		for _, limit := range o.rule.listTotalLimits() {
			exposure := sumSeries(checkers, o.rule, limit, func(l *feederLoad) series { return l.exposure })
			for _, e := range holds {
				results.checkTotal(e, limit, exposure)
				if o.write.isEnforced {
					enforced = append(enforced, e.interval)
				}
				if isOnlyTotal && len(o.rule.listTotalLimits()) == 1 {
					v.addTotalUsage(&used, checkers, e, limit)
				}
			}
		}
	}
	enforcedSet := newIntervalSet(enforced)
	for _, f := range v.run.faults {
		if enforcedSet.overlaps(interval{f.start, f.start + 1}) {
			figures.report.FaultsUnderTotalCount++
		}
	}
	figures.report.TotalEnforcedMs, figures.report.TotalUtilization = summarizeSamples(waits), divideOrZero(used.deliveredAmpNanos, used.targetAmpNanos)
	figures.usage.deliveredAmpNanos += used.deliveredAmpNanos
	figures.usage.targetAmpNanos += used.targetAmpNanos
}

func (t *checkResults) checkTotal(e enforcement, limit totalLimit, exposure series) {
	check := func(now int64, value int32) {
		if t.countCheck(checkTotals, value > limit.value) {
			t.addViolation(checkTotals, now, "the depots of rule %s version %d have an exposure of %d %s, above the total of %d %s that has had to hold since %s",
				e.operation.ruleID, e.operation.write.version, value, limit.unit, limit.value, limit.unit, formatTime(e.start))
		}
	}
	initial, _ := exposure.getRange(interval{e.start, e.start})
	check(e.start, initial)
	for _, p := range exposure {
		if e.contains(p.time) {
			check(p.time, p.value)
		}
	}
}

// addTotalUsage samples what vehicles were allowed, and what they could have drawn within the total.
func (v *verification) addTotalUsage(used *usage, checkers []*depotChecker, e enforcement, limit totalLimit) {
	const period = int64(10 * time.Millisecond)
	vehicles := sumSeries(checkers, e.operation.rule, limit, func(l *feederLoad) series { return l.vehicles })
	demand := sumSeries(checkers, e.operation.rule, limit, func(l *feederLoad) series { return l.demand })
	unitsPerAmp := float64(limit.getUnitsPerAmp(&depot{voltage: defaultVoltage}))
	end := min(e.end, v.run.measured.end, v.run.clientEnd)
	for now := max(e.start+maxBudgetDelay, v.run.measured.start); now < end; now += period {
		if v.run.unhealthy.overlaps(interval{now - maxBudgetDelay, now}) {
			continue
		}
		allowed, _ := vehicles.getRange(interval{now, now})
		possible, _ := demand.getRange(interval{now, now})
		possible = min(possible, limit.value)
		used.deliveredAmpNanos += float64(period) * float64(min(allowed, possible)) / unitsPerAmp
		used.targetAmpNanos += float64(period) * float64(possible) / unitsPerAmp
	}
}
