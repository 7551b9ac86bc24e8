package billing

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const maxListedViolationCount = 20

// Result has the figures of a run.
type Result struct {
	Phases []PhaseResult `json:"phases"`
	// MessageCount counts the messages that were answered to a charger or appended to the backlog.
	MessageCount int `json:"message_count"`
	LostCount    int `json:"lost_count"`
	// DuplicateCount counts repeated arrivals at the CSMS, and ListedDuplicateCount the messages that the outbox has marked.
	DuplicateCount       int `json:"duplicate_count"`
	ListedDuplicateCount int `json:"listed_duplicate_count"`
	violationList
}

// PhaseResult has the figures of one phase.
type PhaseResult struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// PendingCount is the backlog at the end.
	PendingCount uint64 `json:"pending_count"`
	// AnswerMs is from a charger's first attempt to send a message until its answer.
	AnswerMs verify.Distribution `json:"answer_ms"`
	// SafetyCutMs is from the request of a lower cap until the answer that it is enforced.
	SafetyCutMs verify.Distribution `json:"safety_cut_ms"`
	// These are the highest of any one node.
	StoreRSSBytes   int64 `json:"store_rss_bytes"`
	GatewayRSSBytes int64 `json:"gateway_rss_bytes"`
}

type violationList struct {
	ViolationCount int `json:"violation_count"`
	// Violations describes the first ones.
	Violations []string `json:"violations,omitempty"`
}

func (v *violationList) add(format string, values ...any) {
	if v.ViolationCount++; v.ViolationCount <= maxListedViolationCount {
		v.Violations = append(v.Violations, fmt.Sprintf(format, values...))
	}
}

// messageKey has the message id that the CSMS sees, which a gateway chooses.
type messageKey struct {
	chargerID, messageID string
}

// buildResult waits for the last deliveries, after the load has stopped.
func (r *run) buildResult(ctx context.Context) (*Result, error) {
	if err := r.waitForBacklog(ctx, 0); err != nil {
		return nil, err
	}
	status, err := r.fetchBilling(ctx)
	if err != nil {
		return nil, err
	}
	isListed, err := r.fetchListedDuplicates(ctx)
	if err != nil {
		return nil, err
	}
	sentCounts, resentNumbers := r.backlog.countMessages(), map[string]map[int]bool{}
	for _, c := range r.chargers {
		sentCounts[c.id], resentNumbers[c.id] = int(c.answeredCount.Load()), c.resentNumbers
	}
	result := r.csms.checkArrivals(sentCounts, func(repeated duplicate) bool {
		return isListed[messageKey{repeated.chargerID, repeated.messageID}] || resentNumbers[repeated.chargerID][repeated.number]
	})
	result.Phases, result.ListedDuplicateCount = r.recorder.phases, len(isListed)
	if status.RejectedCount > 0 {
		result.add("%d messages were rejected, although the CSMS accepts all", status.RejectedCount)
	}
	return result, nil
}

func (r *run) fetchListedDuplicates(ctx context.Context) (map[messageKey]bool, error) {
	isListed, filter := map[messageKey]bool{}, client.BillingFilter{Limit: client.MaxBillingPageCount}
	for hasMore := true; hasMore; hasMore = filter.After != "" {
		page, err := r.api.ListBillingMessages(ctx, client.BillingDuplicated, filter)
		if err != nil {
			return nil, err
		}
		for _, message := range page.Messages {
			isListed[messageKey{message.Charger, message.MessageID}] = true
		}
		filter.After = page.NextAfter
	}
	return isListed, nil
}

// checkArrivals takes the acknowledged messages by charger. isExplained reports whether the outbox has marked a message or its charger has repeated it.
func (c *csms) checkArrivals(sentCounts map[string]int, isExplained func(duplicate) bool) *Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := &Result{violationList: c.violations, DuplicateCount: len(c.duplicates)}
	for chargerID, sentCount := range sentCounts {
		arrivedCount := 0
		if arrived := c.chargers[chargerID]; arrived != nil {
			arrivedCount = arrived.count
		}
		result.MessageCount, result.LostCount = result.MessageCount+sentCount, result.LostCount+max(0, sentCount-arrivedCount)
		if arrivedCount != sentCount {
			result.add("%d of the %d messages of charger %s have arrived", arrivedCount, sentCount, chargerID)
		}
	}
	for _, repeated := range c.duplicates {
		if !c.followsLostReply(repeated) {
			result.add("message %d of charger %s arrived at %s and again, without a fault that could lose its reply",
				repeated.number, repeated.chargerID, repeated.earlierAt.Format("15:04:05.000"))
		} else if !isExplained(repeated) {
			result.add("message %d of charger %s arrived twice, and is not listed as possibly duplicated", repeated.number, repeated.chargerID)
		}
	}
	return result
}

// CheckValidity returns an error if a message was lost, reordered, misattributed or repeated without cause.
func (r *Result) CheckValidity() error {
	if r.ViolationCount > 0 {
		return fmt.Errorf("the run has %d violations, starting with:\n%s", r.ViolationCount, strings.Join(r.Violations, "\n"))
	}
	return nil
}

// Format returns the figures as text.
func (r *Result) Format() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\tSECONDS\tPENDING\tANSWERS/S\tANSWER MS P50/P99/MAX\tSAFETY CUT MS P50/P99/MAX\tSTORE MIB\tGATEWAY MIB")
	for _, phase := range r.Phases {
		fmt.Fprintln(table, phase.formatRow("\t"))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	fmt.Fprintf(&text, "\nMessages: %d. Lost: %d. Arrived twice: %d. Listed as possibly duplicated: %d. Violations: %d.\n",
		r.MessageCount, r.LostCount, r.DuplicateCount, r.ListedDuplicateCount, r.ViolationCount)
	return text.String()
}

func (p PhaseResult) formatRow(separator string) string {
	formatLatencies := func(d verify.Distribution) string { return fmt.Sprintf("%.1f/%.0f/%.0f", d.P50, d.P99, d.Max) }
	return strings.ReplaceAll(fmt.Sprintf("%s\t%.0f\t%d\t%.0f\t%s\t%s\t%d\t%d", p.Name, p.Seconds, p.PendingCount, float64(p.AnswerMs.Count)/p.Seconds,
		formatLatencies(p.AnswerMs), formatLatencies(p.SafetyCutMs), p.StoreRSSBytes>>20, p.GatewayRSSBytes>>20), "\t", separator)
}
