package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// minListedExcess leaves the time that P4 allows for a cut out of CapAccount.Excesses.
const minListedExcess = convergenceLimit

// CapAccount is the verifier's account of the safety and utility caps, from the chargers'
// side. It leaves out circuits with a base load. On the others, an uncontrolled charger counts at its hardware maximum.
type CapAccount struct {
	// Excesses has those of at least a second.
	Excesses []CapExcess `json:"excesses"`
	// Checks and Disagreements compare the whole account with Options.CapHistory.
	Checks        map[string]Counts `json:"checks,omitempty"`
	Disagreements []string          `json:"disagreements,omitempty"`
}

// CapExcess is an interval in which the true exposure was above a version's cap.
type CapExcess struct {
	Rule    string    `json:"rule"`
	Version uint64    `json:"version"`
	Depot   string    `json:"depot"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	// Amps is the highest excess on any one circuit or charger. That of total_max_watts is in watts.
	Amps int32 `json:"amps"`
}

// capWindow is a time in which a version was certainly saved and active in a depot.
type capWindow struct {
	interval
	operation *operation
	// excesses has one element for each node and each sum that exceeded a cap.
	excesses []excessPiece
	// baseLoadExcesses has those of the circuits with a base load instead. They explain a recorded excess, but
	// their amounts are not compared with it, because the history does not show when a reading was saved.
	baseLoadExcesses []excessPiece
}

type excessPiece struct {
	interval
	amps int32
}

// accountForCaps fills c.capWindows if the options ask for it.
func (c *depotChecker) accountForCaps(exposures []exposureChange) {
	if !c.options.needsCapAccount() {
		return
	}
	sumsByNode := c.listSumChanges(exposures)
	var windows []capWindow
	for _, o := range c.savedRules.operations {
		if o.rule.appliesTo(c.depot) && o.rule.tier != "operator" {
			windows = c.appendCapWindows(windows, o)
		}
	}
	for index := range windows {
		window := &windows[index]
		for _, limit := range window.operation.rule.listCaps(c.depot) {
			excesses := &window.excesses
			if c.countExemption(exemptCapHistoryWindow, c.depot.nodes[limit.node].maxBaseLoadAmps > 0) {
				excesses = &window.baseLoadExcesses
			}
			*excesses = window.appendExcesses(*excesses, sumsByNode[limit.node], window.operation.rule.getGrossCap(c.depot, limit.node))
		}
	}
	c.capWindows = windows
}

func (o *Options) needsCapAccount() bool {
	return o.ListCapExcesses || o.CapHistory != nil
}

// addTotalExcesses gives the excesses of each total to its windows in every depot. It
// skips a daily one, which is not active in all time zones at once.
func addTotalExcesses(checkers []*depotChecker, o *operation, results *checkResults) {
	limits := o.rule.listTotalLimits()
	if results.countExemption(exemptCapHistoryWindow, len(limits) != 1 || o.rule.schedule != nil && o.rule.schedule.dailyStart != "") {
		return
	}
	sums := sumSeries(checkers, o.rule, limits[0], func(l *feederLoad) series { return l.exposure })
	for _, c := range checkers {
		for index := range c.capWindows {
			if window := &c.capWindows[index]; window.operation == o {
				window.excesses = window.appendExcesses(window.excesses, sums, limits[0].value)
			}
		}
	}
}

// listSumChanges returns each node's exposure plus base load, on its highest phase.
func (c *depotChecker) listSumChanges(exposures []exposureChange) []series {
	byNode := make([]series, len(c.depot.nodes))
	sums, current := slices.Clone(c.depot.maxBaseLoad), make([]int32, len(c.depot.chargers))
	addPoints := func(nodes []int, now int64) {
		for _, node := range nodes {
			byNode[node] = append(byNode[node], point{now, sums.getHighest(node)})
		}
	}
	baseLoad, baseLoads := c.depot.maxBaseLoad, c.listReferenceBaseLoads()
	applyBaseLoads := func(until int64) {
		for ; len(baseLoads) > 0 && baseLoads[0].time <= until; baseLoads = baseLoads[1:] {
			sums.replaceBaseLoad(baseLoad, baseLoads[0].baseLoad)
			baseLoad = baseLoads[0].baseLoad
			addPoints(c.depot.circuitsChildrenFirst, baseLoads[0].time)
		}
	}
	for _, change := range exposures {
		applyBaseLoads(change.time)
		changed := c.depot.chargers[change.charger]
		// Its profiles prove nothing, so a cap is enforced only if its hardware maximum fits.
		if model := changed.ocpp; model != nil && (model.isUncontrolled || c.depot.id == c.options.UncontrolledDepotID) {
			change.amps = model.hardwareMaxAmps
		}
		sums.add(changed, change.amps-current[change.charger])
		current[change.charger] = change.amps
		addPoints(changed.path, change.time)
	}
	applyBaseLoads(c.run.span.end)
	return byNode
}

func (c *depotChecker) appendCapWindows(windows []capWindow, o *operation) []capWindow {
	saved := interval{max(o.write.saveWindow.end, c.run.span.start), c.run.span.end}
	if next := o.position + 1; next < len(o.history.saved) {
		saved.end = min(saved.end, o.history.saved[next].write.saveWindow.start)
	}
	for _, unknown := range o.history.unknown {
		if unknown.mayReplace(o, never) {
			saved.end = min(saved.end, unknown.write.sent)
		}
	}
	for saved.start < saved.end {
		end := min(o.rule.schedule.findTransition(c.depot, saved), saved.end)
		if o.rule.schedule.isActive(c.depot, saved.start) {
			windows = append(windows, capWindow{interval: interval{saved.start, end}, operation: o})
		}
		saved.start = end
	}
	return windows
}

func (w *capWindow) appendExcesses(excesses []excessPiece, sums series, capAmps int32) []excessPiece {
	first := max(sort.Search(len(sums), func(i int) bool { return sums[i].time > w.start })-1, 0)
	for index := first; index < len(sums) && sums[index].time < w.end; index++ {
		piece := excessPiece{interval{max(sums[index].time, w.start), w.end}, sums[index].value - capAmps}
		if index+1 < len(sums) {
			piece.end = min(piece.end, sums[index+1].time)
		}
		if piece.amps > 0 && piece.start < piece.end {
			excesses = append(excesses, piece)
		}
	}
	return excesses
}

// joinExcesses returns the union of their intervals.
func joinExcesses(excesses []excessPiece) intervalSet {
	var intervals []interval
	for _, piece := range excesses {
		intervals = append(intervals, piece.interval)
	}
	return newIntervalSet(intervals)
}

// getHighestExcess returns 0 if no cap was exceeded within the interval.
func (w *capWindow) getHighestExcess(within interval) (amps int32) {
	for _, piece := range w.excesses {
		if piece.getOverlap(within) > 0 {
			amps = max(amps, piece.amps)
		}
	}
	return amps
}

func (w *capWindow) listLastingExcesses() intervalSet {
	return slices.DeleteFunc(joinExcesses(w.excesses), func(joined interval) bool { return joined.end-joined.start < minListedExcess })
}

func (w *capWindow) appendLastingExcesses(excesses []CapExcess, depotID string) []CapExcess {
	for _, joined := range w.listLastingExcesses() {
		excesses = append(excesses, CapExcess{
			Rule: w.operation.ruleID, Version: w.operation.write.version, Depot: depotID,
			Start: time.Unix(0, joined.start).UTC(), End: time.Unix(0, joined.end).UTC(), Amps: w.getHighestExcess(joined),
		})
	}
	return excesses
}

// mergeCapAccounts returns nil unless the options ask for the account.
func (v *verification) mergeCapAccounts(checkers []*depotChecker, results *checkResults) *CapAccount {
	if !v.options.needsCapAccount() {
		return nil
	}
	for _, o := range v.totalOperations {
		addTotalExcesses(checkers, o, results)
	}
	merged := &CapAccount{Excesses: []CapExcess{}, Checks: map[string]Counts{}}
	for _, checker := range checkers {
		for _, window := range checker.capWindows {
			merged.Excesses = window.appendLastingExcesses(merged.Excesses, checker.depot.id)
		}
		if v.options.CapHistory != nil {
			checker.compareCapHistory(checker.capWindows)
		}
		merged.Disagreements = append(merged.Disagreements, checker.capAccount.Disagreements...)
		for name, counts := range checker.capAccount.Checks {
			counts.add(merged.Checks[name])
			merged.Checks[name] = counts
		}
	}
	slices.SortStableFunc(merged.Excesses, func(a, b CapExcess) int { return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Rule, b.Rule)) })
	return merged
}
