package verify

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// FormatPromises returns a table of the checks, then the violations, exemptions and warnings.
func (r *Report) FormatPromises() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECK\tCHECKED\tVIOLATIONS\tRESULT")
	for _, promise := range PromiseNames {
		checks := r.Promises[promise].Checks
		for _, name := range slices.Sorted(maps.Keys(checks)) {
			counts := checks[name]
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\n", promise, name, counts.CheckedCount, counts.ViolationCount, counts.formatResult())
		}
	}
	table.Flush()
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "violation: %s\n", violation)
	}
	for _, reason := range exemptionNames {
		if count := r.ExemptCounts[reason]; count > 0 {
			fmt.Fprintf(&text, "exempt: %s: %d\n", reason, count)
		}
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "warning: %s\n", warning)
	}
	return text.String()
}

func (v Violation) String() string {
	return fmt.Sprintf("%s %s at %s: %s", v.Promise, v.Check, formatTime(v.UnixNanos), v.Message)
}

func (c Counts) formatResult() string {
	switch {
	case c.ViolationCount > 0:
		return "FAILED"
	case c.CheckedCount == 0:
		return "not exercised"
	default:
		return "ok"
	}
}

// FormatFigures returns a table of the latencies and a list of the other figures.
func (r *Report) FormatFigures() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LATENCY (ms)\tP50\tP99\tMAX\tCOUNT")
	writeRow := func(name string, d Distribution) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n", name, formatMs(d.P50), formatMs(d.P99), formatMs(d.Max), d.Count)
	}
	writeRow("convergence", r.ConvergenceMs)
	writeRow("convergence outside faults", r.HealthyConvergenceMs)
	writeRow("convergence, hottest depot", r.HottestDepotConvergenceMs)
	writeRow("safety cut", r.SafetyCutMs)
	writeRow("plug to limit", r.PlugToLimitMs)
	if r.ReadingToLimitMs != nil {
		writeRow("reading to limit", *r.ReadingToLimitMs)
	}
	writeRow("write acknowledgement", r.WriteAckMs)
	if r.TotalEnforcedMs.Count > 0 {
		writeRow("total enforced", r.TotalEnforcedMs)
	}
	for _, outage := range r.Outages {
		writeRow(outage.Fault+": convergence", outage.ConvergenceMs)
		writeRow(outage.Fault+": safety cut", outage.SafetyCutMs)
	}
	table.Flush()
	if stages := r.ConvergenceStagesMs; stages != (ConvergenceStages{}) {
		fmt.Fprintf(&text, "a typical change: %s\nthe slowest 1%%: %s\n", stages.Typical, stages.Slowest)
	}
	fmt.Fprintf(&text, "%d chargers, %.1f s, %.0f changes/s (%.1f%% without effect), %.0f grants/s (%.0f renewals/s)\n",
		r.ChargerCount, r.DurationSeconds, r.ChangesPerSecond, 100*r.NoEffectFraction, r.GrantsPerSecond, r.RenewalsPerSecond)
	fmt.Fprintf(&text, "utilization %.2f%%, mismatch %.3f%%, %d failed writes, %d lease expiries, %d vehicles stopped\n",
		100*r.Utilization, 100*r.MismatchFraction, r.FailedWriteCount, r.LeaseExpiryCount, r.StopCount)
	if r.RecoveryChargerCount > 0 {
		fmt.Fprintf(&text, "recovery of %d chargers: %s ms\n", r.RecoveryChargerCount, formatMs(r.RecoveryMs))
	}
	if r.LateMs != nil {
		fmt.Fprintf(&text, "the last scheduled cap held %s ms late\n", formatMs(*r.LateMs))
	}
	if r.HostCount > 1 {
		fmt.Fprintf(&text, "%d hosts, clock error %.2f ms\n", r.HostCount, r.ClockErrorMs)
	}
	return text.String()
}

func (s Stages) String() string {
	return fmt.Sprintf("send %.1f, decide %.1f, release %.1f, deliver %.1f ms", s.Send, s.Decide, s.Release, s.Deliver)
}

func formatMs(milliseconds float64) string {
	if milliseconds >= NeverMs {
		return "never"
	}
	return fmt.Sprintf("%.1f", milliseconds)
}

func formatTime(unixNanos int64) string {
	return time.Unix(0, unixNanos).UTC().Format("15:04:05.000000")
}
