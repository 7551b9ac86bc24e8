package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/abuse"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	minUtilization = 0.95
	// failoverWindow is how long after a fault a change counts for the failover figure.
	failoverWindow = 2 * time.Second
)

// Result is the verified outcome of a benchmark.
type Result struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	verify.Report
	// The server figures sum Roles over store, api, controller and gateway.
	ServerCPUCores float64                         `json:"server_cpu_cores"`
	ServerRSSBytes int64                           `json:"server_rss_bytes"`
	Roles          map[localcluster.Role]Resources `json:"roles"`
	Load           load.Statistics                 `json:"load"`
	// LinkBytesPerChargerDay extrapolates the traffic of the measured interval.
	LinkBytesPerChargerDay float64            `json:"link_bytes_per_charger_day"`
	Abuse                  []abuse.Statistics `json:"abuse,omitempty"`
}

// Evaluate verifies the history of a benchmark. Of options, it overrides the
// fields that depend on the workload.
func Evaluate(historyDirectory string, options verify.Options) (*Result, error) {
	summary, err := readSummaries(historyDirectory)
	if err != nil {
		return nil, err
	}
	name := summary.Header.Name
	options.LatencyPerDepot = name == workload.Flip || name == workload.Schedule
	options.MeasureSchedule = name == workload.Schedule
	options.MeasureOutages = name == workload.Outage || name == workload.Starve
	options.ListOutages = options.ListOutages || name == workload.Overload
	options.MeasureRecovery = name == workload.Storm
	options.PlugDepotID = summary.Header.HubDepot
	if name == workload.Failover {
		options.FaultWindow = failoverWindow
	}
	report, err := verify.Check(historyDirectory, options)
	if err != nil {
		return nil, err
	}
	result := &Result{Workload: name, Seed: summary.Header.Seed, Report: *report, Roles: summary.Resources, Load: summary.Load, Abuse: summary.Abuse}
	result.RecoveryMs = cmp.Or(summary.RecoveryMs, report.RecoveryMs)
	// The history lacks the writes that the generator could not send at all.
	result.FailedWriteCount = int(summary.Load.FailedWriteCount)
	if chargerSeconds := float64(report.ChargerCount) * report.DurationSeconds; chargerSeconds > 0 {
		result.LinkBytesPerChargerDay = math.Round(float64(summary.LinkBytes) / chargerSeconds * (24 * time.Hour).Seconds())
	}
	for _, role := range serverRoles {
		result.ServerCPUCores += summary.Resources[role].CPUCores
		result.ServerRSSBytes += summary.Resources[role].RSSBytes
	}
	return result, nil
}

// CheckValidity returns the reasons why the run does not count.
func (r *Result) CheckValidity() error {
	errs := []error{abuse.CheckStatistics(r.Abuse)}
	if slices.Contains([]string{workload.Abuse, workload.Overload, workload.Restart}, r.Workload) && r.LeaseExpiryCount > 0 {
		errs = append(errs, fmt.Errorf("lease_expiry_count is %d, expected 0", r.LeaseExpiryCount))
	}
	if r.ViolationCount > 0 {
		errs = append(errs, fmt.Errorf("violation_count is %d, expected 0", r.ViolationCount))
	}
	for _, violation := range slices.CompactFunc(slices.Clone(r.Violations), func(a, b verify.Violation) bool { return a.Check == b.Check }) {
		errs = append(errs, fmt.Errorf("first violation of %s", violation))
	}
	if r.FailedWriteCount > 0 || r.Load.FailedChargerEventCount > 0 {
		errs = append(errs, fmt.Errorf("%d writes and %d charger events failed, the first with: %s",
			r.FailedWriteCount, r.Load.FailedChargerEventCount, r.Load.FirstError))
	}
	if r.IsLoadCutOff {
		errs = append(errs, fmt.Errorf("the load was verified only in part, because an event file is still open (%d events skipped)", r.SkippedEventCount))
	}
	hasFaults := workload.Header{Name: r.Workload}.HasFaults()
	if !hasFaults && r.Utilization < minUtilization {
		errs = append(errs, fmt.Errorf("utilization is %.4f, expected at least %v", r.Utilization, minUtilization))
	}
	return errors.Join(errs...)
}

// Format returns the result as tables.
func (r *Result) Format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "workload %s, seed %d\n\n%s\n%s", r.Workload, r.Seed, r.FormatPromises(), r.FormatFigures())
	fmt.Fprintf(&text, "%.2f MB per charger per day on the link\n", r.LinkBytesPerChargerDay/1e6)
	if r.Workload == workload.Restart {
		fmt.Fprintf(&text, "writes resumed %.0f ms after the start of the stores\n", r.RecoveryMs)
	}
	if r.Workload == workload.Overload && len(r.Outages) > 0 {
		fmt.Fprintf(&text, "safety cut p99: %.0f ms before the kill, %.0f ms in the worst second through it; %d changes were shed\n",
			r.SafetyCutBeforeFaultsMs.P99, r.Outages[0].SafetyCutMs.P99, r.Load.ShedChangeCount)
	}
	lag, rejected := r.Load.SendLagMs, r.Load.RejectedWriteCounts
	fmt.Fprintf(&text, "sender lag p50 %.2f, p99 %.2f, max %.1f ms; %d retries; status 429 for %d safety, %d utility, %d operator writes\n\n",
		lag.P50, lag.P99, lag.Max, r.Load.RetryCount, rejected[rules.TierSafety], rejected[rules.TierUtility], rejected[rules.TierOperator])
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tCPU (cores)\tRSS (MiB)\tKERNEL (cores)\tWAITING THREADS\tCONTEXT SWITCHES/s")
	for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
		used := r.Roles[role]
		fmt.Fprintf(table, "%s\t%.2f\t%d\t%.2f\t%.2f\t%.0f\n", role, used.CPUCores, used.RSSBytes>>20, used.KernelCores, used.WaitingThreadCount, used.ContextSwitchesPerSecond)
	}
	fmt.Fprintf(table, "all servers\t%.2f\t%d\t\n", r.ServerCPUCores, r.ServerRSSBytes>>20)
	if len(r.Abuse) > 0 {
		fmt.Fprintln(table, "\nABUSE\tSUCCEEDED\tSTATUS 429\tLONGEST GAP (ms)")
	}
	for _, kind := range r.Abuse {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", kind.Kind, kind.SuccessCount, kind.RefusedCount, kind.LongestGapMs)
	}
	table.Flush()
	return text.String()
}
