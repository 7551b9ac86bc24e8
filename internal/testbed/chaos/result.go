package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// FaultRecord describes one injected fault.
type FaultRecord struct {
	// Number counts from 1.
	Number int       `json:"number"`
	Kind   string    `json:"kind"`
	Start  time.Time `json:"start"`
	Steps  []string  `json:"steps"`
	// RecoveryMs runs from the removal of the cause until all nodes are ready
	// and all chargers are at their targets.
	RecoveryMs int64 `json:"recovery_ms"`

	kind           faultKind
	faultyChargers map[string]bool
}

// Result is the verified outcome of a scenario. Its ViolationCount is the sum
// over Promises and Expectations.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	verify.Report
	Expectations       map[string]verify.Counts `json:"expectations"`
	FailedExpectations []string                 `json:"failed_expectations"`
	FaultCount         int                      `json:"fault_count"`
	Faults             []*FaultRecord           `json:"faults"`
	// UnavailableFaults names the faults that the mix left out for lack of root.
	UnavailableFaults []string        `json:"unavailable_faults,omitempty"`
	Load              load.Statistics `json:"load"`
}

// CheckValidity returns an error if a promise or an expectation was violated.
func (r *Result) CheckValidity() error {
	if r.ViolationCount > 0 {
		return fmt.Errorf("violation_count is %d in scenario %s with seed %d, expected 0", r.ViolationCount, r.Scenario, r.Seed)
	}
	return nil
}

// Format returns the result as tables.
func (r *Result) Format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "scenario %s, seed %d, %d faults\n\n", r.Scenario, r.Seed, r.FaultCount)
	counts, slowestMs := make(map[string]int), make(map[string]int64)
	for _, fault := range r.Faults {
		counts[fault.Kind]++
		slowestMs[fault.Kind] = max(slowestMs[fault.Kind], fault.RecoveryMs)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tCOUNT\tSLOWEST RECOVERY (ms)")
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", kind, counts[kind], slowestMs[kind])
	}
	fmt.Fprintln(table, "\nEXPECTATION\tCHECKED\tVIOLATIONS")
	for _, name := range slices.Sorted(maps.Keys(r.Expectations)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", name, r.Expectations[name].CheckedCount, r.Expectations[name].ViolationCount)
	}
	table.Flush()
	for _, failure := range r.FailedExpectations {
		fmt.Fprintf(&text, "violation: %s\n", failure)
	}
	for _, name := range r.UnavailableFaults {
		fmt.Fprintf(&text, "warning: fault %s needs root and was left out\n", name)
	}
	fmt.Fprintf(&text, "\n%s\n%s", r.FormatPromises(), r.FormatFigures())
	return text.String()
}
