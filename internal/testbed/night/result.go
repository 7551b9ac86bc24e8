package night

import (
	"fmt"
	"slices"
	"time"
)

// Result is what ampgrant bench night prints.
type Result struct {
	Name string `json:"name"`
	*Figures
	Optimum   Optimum `json:"optimum"`
	PlanCount int     `json:"plan_count"`
	// PlanP99Ms is wall time.
	PlanP99Ms float64 `json:"plan_p99_ms"`
	// FallbackWrites is nil without an offline limit.
	FallbackWrites *FallbackWrites `json:"fallback_writes,omitempty"`
}

// NewResult combines a night's figures with the durations of its plans.
func NewResult(n *Night, figures *Figures, planDurations []time.Duration) *Result {
	result := &Result{Name: n.Name, Figures: figures, Optimum: n.Optimum, PlanCount: len(planDurations)}
	if len(planDurations) > 0 {
		result.PlanP99Ms = float64(slices.Sorted(slices.Values(planDurations))[len(planDurations)*99/100]) / float64(time.Millisecond)
	}
	return result
}

// Format returns the figures as text.
func (r *Result) Format() string {
	sessionCount := float64(max(r.SessionCount, 1))
	text := fmt.Sprintf(`night      %s, %d sessions
short      %d (optimum %d), of which stranded %d
energy     %.0f kWh delivered, %.0f kWh missing (optimum %.0f)
cost       %.2f EUR (optimum %.2f)
peak       %.0f kW (optimum %.0f)
a session  %.2f stops, %.1f changes
plans      %d, p99 %.1f ms
`, r.Name, r.SessionCount, r.ShortCount, r.Optimum.ShortCount, r.StrandedCount, r.DeliveredKWh, r.MissingKWh, r.Optimum.MissingKWh,
		r.CostEUR, r.Optimum.CostEUR, r.PeakKW, r.Optimum.PeakKW, float64(r.StopCount)/sessionCount, float64(r.ChangeCount)/sessionCount, r.PlanCount, r.PlanP99Ms)
	if writes := r.FallbackWrites; writes != nil {
		text += fmt.Sprintf("a charger  %.1f fallback writes, at most %d, and at most %d raises\n", writes.Mean, writes.Max, writes.MaxRaiseCount)
	}
	return text
}

// CheckValidity returns nil, because Score has refused any invalid trace.
func (r *Result) CheckValidity() error {
	return nil
}
