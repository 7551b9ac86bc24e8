package verify

// NeverMs is the latency of a change that never converged. JSON has no infinity.
const NeverMs = 1e9

// PromiseNames lists the keys of Report.Promises in order.
var PromiseNames = []string{promiseCaps, promiseDurability, promiseOrder, promiseConvergence, promiseLease, promiseNoStop}

const (
	promiseCaps        = "P1"
	promiseDurability  = "P2"
	promiseOrder       = "P3"
	promiseConvergence = "P4"
	promiseLease       = "P5"
	promiseNoStop      = "P8"
)

// Report is the result of Check. docs/history.md defines its fields.
type Report struct {
	ViolationCount int                `json:"violation_count"`
	Promises       map[string]Promise `json:"promises"`
	// Violations holds the earliest violations of each check.
	Violations []Violation `json:"violations"`
	// Warnings names what the history did not allow to be checked.
	Warnings []string `json:"warnings"`
	// ExemptCounts has, for each reason, the number of events that a check did not judge.
	ExemptCounts map[string]int `json:"exempt_counts"`

	Figures

	EventCount int `json:"event_count"`
	// SkippedEventCount counts the events of a running cluster that were too late
	// to be checked. EventCount does not include them.
	SkippedEventCount int `json:"skipped_event_count"`
	// IsLoadCutOff is set if a client was still active after the last checked event.
	IsLoadCutOff bool `json:"load_cut_off"`
	// HostCount is the number of clocks in the history. ClockErrorMs bounds the
	// error that remains after their offsets were removed; it is 0 for one host.
	HostCount    int     `json:"host_count"`
	ClockErrorMs float64 `json:"clock_error_ms"`

	Series []SeriesBucket `json:"series,omitempty"`

	CapAccount *CapAccount `json:"cap_account,omitempty"`
}

// Counts says how often a condition was evaluated and how often it was false.
type Counts struct {
	CheckedCount   int `json:"checked_count"`
	ViolationCount int `json:"violation_count"`
}

// Promise has the counts of each check of one promise, and their totals.
type Promise struct {
	Counts
	Checks map[string]Counts `json:"checks"`
}

// Violation is one counterexample to a promise.
type Violation struct {
	Promise   string `json:"promise"`
	Check     string `json:"check"`
	UnixNanos int64  `json:"unix_nanos"`
	// Message names the circuit, charger or rule, and the values.
	Message string `json:"message"`
}

// Figures are the measurements between the markers measure_start and
// measure_end, or of the whole history if it has no such markers.
type Figures struct {
	ChargerCount    int     `json:"charger_count"`
	DurationSeconds float64 `json:"duration_seconds"`
	// ChangesPerSecond counts the acknowledged puts and deletes.
	ChangesPerSecond float64 `json:"changes_per_second"`
	// FailedWriteCount includes the UnknownWriteCount writes with unknown outcome.
	FailedWriteCount  int `json:"failed_write_count"`
	UnknownWriteCount int `json:"unknown_write_count"`
	// LeaseExpiryCount covers the whole history, and no impaired charger.
	LeaseExpiryCount int `json:"lease_expiry_count"`
	// LimitChangeCount counts the changes of a charger's active limit.
	LimitChangeCount int `json:"limit_change_count"`
	// StopCount counts those of them that take a plugged vehicle to 0 A.
	StopCount        int     `json:"stop_count"`
	Utilization      float64 `json:"utilization"`
	MismatchFraction float64 `json:"mismatch_fraction"`
	NoEffectFraction float64 `json:"no_effect_fraction"`
	// GrantsPerSecond includes the RenewalsPerSecond grants that repeat a limit.
	GrantsPerSecond   float64 `json:"grants_per_second"`
	RenewalsPerSecond float64 `json:"renewals_per_second"`
	// UnmeasuredChangeCount counts the changes without a latency, because a
	// write with unknown outcome left their reference targets undetermined or
	// the history ends within a second of them.
	UnmeasuredChangeCount int `json:"unmeasured_change_count"`

	ConvergenceMs       Distribution      `json:"convergence_ms"`
	ConvergenceStagesMs ConvergenceStages `json:"convergence_stages_ms,omitzero"`
	// HealthyConvergenceMs covers the changes outside faults. P4 limits its p99.
	HealthyConvergenceMs      Distribution `json:"healthy_convergence_ms"`
	HottestDepotID            string       `json:"hottest_depot_id"`
	HottestDepotConvergenceMs Distribution `json:"hottest_depot_convergence_ms"`
	SafetyCutMs               Distribution `json:"safety_cut_ms"`
	PlugToLimitMs             Distribution `json:"plug_to_limit_ms"`
	WriteAckMs                Distribution `json:"write_ack_ms"`
	// ReadingToLimitMs is set for a history with meters.
	ReadingToLimitMs *Distribution `json:"reading_to_limit_ms,omitempty"`
	// TotalEnforcedMs covers the writes of totals that wait until they are enforced.
	TotalEnforcedMs Distribution `json:"total_enforced_ms,omitzero"`
	// TotalUtilization is the part of Utilization under a total. It needs a history with only one.
	TotalUtilization float64 `json:"total_utilization,omitzero"`
	// FaultsUnderTotalCount counts the faults that started while a total was reported as enforced.
	FaultsUnderTotalCount int `json:"faults_under_total_count,omitzero"`

	// RecoveryMs and RecoveryChargerCount are set by Options.MeasureRecovery.
	RecoveryMs           float64 `json:"recovery_ms,omitempty"`
	RecoveryChargerCount int     `json:"recovery_charger_count,omitempty"`
	// LateMs is set by Options.MeasureSchedule, and Outages by Options.MeasureOutages.
	LateMs  *float64 `json:"late_ms,omitempty"`
	Outages []Outage `json:"outages,omitempty"`
	// SafetyCutBeforeFaultsMs is set with Outages. It has the cuts that started before the first fault.
	SafetyCutBeforeFaultsMs Distribution `json:"safety_cut_before_faults_ms,omitzero"`
}

// Distribution summarizes latencies in milliseconds, by nearest rank.
type Distribution struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

// SeriesBucket has the latencies of the changes that started in one interval.
type SeriesBucket struct {
	// StartSeconds counts from measure_start.
	StartSeconds  float64      `json:"start_seconds"`
	ConvergenceMs Distribution `json:"convergence_ms"`
	SafetyCutMs   Distribution `json:"safety_cut_ms"`
	PlugToLimitMs Distribution `json:"plug_to_limit_ms"`
}
