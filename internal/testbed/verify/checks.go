package verify

import (
	"cmp"
	"fmt"
	"slices"
)

// maxListedViolations bounds Report.Violations for each check.
const maxListedViolations = 10

// check is one condition of a promise. The package comment defines each.
type check int

const (
	checkRatings check = iota
	checkBaseLoads
	checkRaisingGrants
	checkEnforcedCaps
	checkScheduledCaps
	checkTotals
	checkRestoreIncreases
	checkOfflineDraw
	checkReadBack
	checkReadContent
	checkRefusedWrites
	checkVersionOrder
	checkLinearizability
	checkGrantOrder
	checkRuleVersionOrder
	checkRuleVersionExists
	checkConvergenceP99
	checkConvergence
	checkFinalLimits
	checkSlowChargers
	checkLeaseExpiry
	checkBootLimit
	checkGrantedLimit
	checkFallbackMinimum
	checkOfflineLimits
	checkFallbackRaises
	checkNeedlessStops
	checkNeedlessExpiries
	checkMinPause
	checkCount
)

var checkNames = [checkCount]struct{ promise, name string }{
	checkRatings:           {promiseCaps, "ratings"},
	checkBaseLoads:         {promiseCaps, "base_loads"},
	checkRaisingGrants:     {promiseCaps, "raising_grants"},
	checkEnforcedCaps:      {promiseCaps, "enforced_caps"},
	checkScheduledCaps:     {promiseCaps, "scheduled_caps"},
	checkTotals:            {promiseCaps, "totals"},
	checkRestoreIncreases:  {promiseCaps, "restore_increases"},
	checkOfflineDraw:       {promiseCaps, "offline_draw"},
	checkReadBack:          {promiseDurability, "read_back"},
	checkReadContent:       {promiseDurability, "read_content"},
	checkRefusedWrites:     {promiseDurability, "refused_writes"},
	checkVersionOrder:      {promiseDurability, "version_order"},
	checkLinearizability:   {promiseDurability, "linearizability"},
	checkGrantOrder:        {promiseOrder, "grant_order"},
	checkRuleVersionOrder:  {promiseOrder, "rule_version_order"},
	checkRuleVersionExists: {promiseOrder, "rule_version_exists"},
	checkConvergenceP99:    {promiseConvergence, "p99"},
	checkConvergence:       {promiseConvergence, "changes_converge"},
	checkFinalLimits:       {promiseConvergence, "final_limits"},
	checkSlowChargers:      {promiseConvergence, "slow_chargers"},
	checkLeaseExpiry:       {promiseLease, "lease_expiry"},
	checkBootLimit:         {promiseLease, "boot_limit"},
	checkGrantedLimit:      {promiseLease, "granted_limit"},
	checkFallbackMinimum:   {promiseLease, "fallback_minimum"},
	checkOfflineLimits:     {promiseLease, "offline_limits"},
	checkFallbackRaises:    {promiseLease, "fallback_raises"},
	checkNeedlessStops:     {promiseNoStop, "needless_stops"},
	checkNeedlessExpiries:  {promiseNoStop, "needless_expiries"},
	checkMinPause:          {promiseNoStop, "min_pause"},
}

// checkResults collects the results of checks. Each goroutine has its own.
type checkResults struct {
	counts       [checkCount]Counts
	violations   [checkCount][]Violation
	exemptCounts [exemptionCount]int
}

// countCheck counts one evaluation of c and returns isViolated.
func (t *checkResults) countCheck(c check, isViolated bool) bool {
	t.counts[c].CheckedCount++
	return isViolated
}

func (t *checkResults) addViolation(c check, now int64, format string, arguments ...any) {
	t.counts[c].ViolationCount++
	if listed := t.violations[c]; len(listed) < maxListedViolations || now < listed[len(listed)-1].UnixNanos {
		t.listViolations(c, Violation{checkNames[c].promise, checkNames[c].name, now, fmt.Sprintf(format, arguments...)})
	}
}

// listViolations keeps the earliest violations of c.
func (t *checkResults) listViolations(c check, violations ...Violation) {
	listed := slices.Concat(t.violations[c], violations)
	slices.SortStableFunc(listed, func(a, b Violation) int { return cmp.Compare(a.UnixNanos, b.UnixNanos) })
	t.violations[c] = listed[:min(len(listed), maxListedViolations)]
}

func (t *checkResults) merge(other *checkResults) {
	for c := range checkCount {
		t.counts[c].add(other.counts[c])
		t.listViolations(c, other.violations[c]...)
	}
	for reason, count := range other.exemptCounts {
		t.exemptCounts[reason] += count
	}
}

func (c *Counts) add(other Counts) {
	c.CheckedCount += other.CheckedCount
	c.ViolationCount += other.ViolationCount
}

func (t *checkResults) fillReport(report *Report) {
	report.Promises, report.Violations = map[string]Promise{}, []Violation{}
	report.ExemptCounts = map[string]int{}
	for reason, name := range exemptionNames {
		report.ExemptCounts[name] = t.exemptCounts[reason]
	}
	for c, names := range checkNames {
		promise, exists := report.Promises[names.promise]
		if !exists {
			promise.Checks = map[string]Counts{}
		}
		promise.add(t.counts[c])
		promise.Checks[names.name] = t.counts[c]
		report.Promises[names.promise] = promise
		report.ViolationCount += t.counts[c].ViolationCount
		report.Violations = append(report.Violations, t.violations[c]...)
	}
	for _, name := range PromiseNames {
		if report.Promises[name].CheckedCount == 0 {
			report.Warnings = append(report.Warnings, fmt.Sprintf("no event of the history exercises %s", name))
		}
	}
}
