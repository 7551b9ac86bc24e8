package client

import (
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"time"
)

// auditPollInterval is the pause of an export that has caught up.
const auditPollInterval = 250 * time.Millisecond

// AuditFilter selects audit entries. A zero field selects all.
type AuditFilter struct {
	Rule  string
	Token string
	// Tier is a tier of rules, or "admin" for all other changes.
	Tier string
	// Before is the NextBefore of the previous page. An export ignores it.
	Before uint64
	// Limit is the page size.
	Limit uint32
}

// AuditPage is one page of the audit trail, newest first.
type AuditPage struct {
	Entries []AuditEntry `json:"entries"`
	// Gaps lists the tiers that lack entries within this page, or before it if it is the last.
	Gaps []AuditGap `json:"gaps,omitempty"`
	// NextBefore is 0 on the last page.
	NextBefore uint64 `json:"next_before,omitempty"`
}

// AuditExportPage is one page of the audit trail, oldest first.
type AuditExportPage struct {
	Entries []AuditEntry `json:"entries"`
	// Gaps lists the tiers that lack entries after the requested position.
	Gaps []AuditGap `json:"gaps,omitempty"`
	// NextAfter is the position from which to continue, now or later.
	NextAfter uint64 `json:"next_after"`
	HasMore   bool   `json:"has_more"`
}

// AuditGap says that the store does not have the entries of a tier above AfterNumber,
// up to and including ThroughNumber.
type AuditGap struct {
	Tier string `json:"tier"`
	// AfterNumber is 0 unless the store has earlier entries of the tier.
	AfterNumber   uint64    `json:"after_number,omitempty"`
	ThroughNumber uint64    `json:"through_number"`
	ThroughTime   time.Time `json:"through_time"`
}

// AuditEntry records who changed what and when.
type AuditEntry struct {
	// Number counts the entries of all tiers from 1.
	Number  uint64    `json:"number"`
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"`
	// Token is the id of the writer's token.
	Token string `json:"token"`
	// Action is, for example, "put_rule" or "revoke_token".
	Action string `json:"action"`
	// Subject is the id of the rule, depot, charger or token.
	Subject string `json:"subject"`
	// Tier is the higher one of Rule and PreviousRule, or "admin" without a rule.
	Tier string `json:"tier"`
	// Rule is the saved rule, or the deleted one.
	Rule *Rule `json:"rule,omitempty"`
	// PreviousRule is the rule that was replaced or deleted.
	PreviousRule *Rule `json:"previous_rule,omitempty"`
	// Reason is that of Rule.
	Reason string `json:"reason,omitempty"`
	// Changes says what changed in a depot, a departure, a vehicle, plan settings or a tariff.
	Changes []AuditChange `json:"changes,omitempty"`
	// OmittedChangeCount counts the changed circuits and chargers beyond the entry's limit.
	OmittedChangeCount int `json:"omitted_change_count,omitempty"`
}

// AuditChange is one difference in a depot. A value is absent if the field had its
// default, or if the circuit or charger did not exist.
type AuditChange struct {
	// Field is, for example, "circuits[main].rating_amps" or "chargers[north-001]".
	Field    string          `json:"field"`
	Previous json.RawMessage `json:"previous,omitempty"`
	New      json.RawMessage `json:"new,omitempty"`
}

func (f *AuditFilter) newQuery(positionName string, position uint64) url.Values {
	return newQuery(map[string]string{"rule": f.Rule, "token": f.Token, "tier": f.Tier},
		map[string]uint64{positionName: position, "limit": uint64(f.Limit)})
}

// ListAuditEntries returns one page of the audit trail, newest first.
func (c *Client) ListAuditEntries(ctx context.Context, filter AuditFilter) (*AuditPage, error) {
	for {
		page, err := fetchJSON[AuditPage](ctx, c, newGetRequest("/v1/audit", filter.newQuery("before", filter.Before)))
		// The store ends a page early if few entries match.
		if err != nil || len(page.Entries)+len(page.Gaps) > 0 || page.NextBefore == 0 {
			return page, err
		}
		filter.Before = page.NextBefore
	}
}

// AuditExportOptions say where an export starts and ends.
type AuditExportOptions struct {
	// After is the number of the last entry that an earlier export has handled, or 0.
	After uint64
	// Follow waits for new entries until the context ends, and retries for as long
	// as the cluster is unavailable.
	Follow bool
	// OnRetry, if it is not nil, gets the errors that Follow retries.
	OnRetry func(error)
}

// ExportAuditEntries passes the audit trail to handle, oldest first and each entry
// once. A page lists the gaps that no earlier page has listed. An error of handle
// ends the export.
func (c *Client) ExportAuditEntries(ctx context.Context, filter AuditFilter, options AuditExportOptions, handle func(*AuditExportPage) error) error {
	// A tier's gaps come in the order of their numbers.
	reportedThrough := map[string]uint64{}
	for after := options.After; ; {
		page, err := fetchJSON[AuditExportPage](ctx, c, newGetRequest("/v1/audit:export", filter.newQuery("after", after)))
		if err != nil {
			if !options.Follow || !isRetryable(err) || ctx.Err() != nil {
				return err
			}
			if options.OnRetry != nil {
				options.OnRetry(err)
			}
		} else {
			page.Gaps = slices.DeleteFunc(page.Gaps, func(gap AuditGap) bool { return gap.ThroughNumber <= reportedThrough[gap.Tier] })
			for _, gap := range page.Gaps {
				reportedThrough[gap.Tier] = gap.ThroughNumber
			}
			if err := handle(page); err != nil {
				return err
			}
			if after = page.NextAfter; page.HasMore {
				continue
			}
		}
		if !options.Follow {
			return nil
		}
		if !sleepBeforeRetry(ctx, err, auditPollInterval) {
			return ctx.Err()
		}
	}
}
