package openadr

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// These select the earliest, and later ones follow as those pass. The store takes 16 totals on
	// a depot, which must include those that await their deletion.
	maxRuleCount, maxTotalCount = 500, 7
	// endMargin leaves alone what is about to end, because the store refuses a rule that has.
	endMargin = 5 * time.Second
)

// earliestRuleTime is the earliest that the API accepts.
var earliestRuleTime = time.Unix(0, 0).UTC()

func (c *Client) getRulePrefix() string {
	return "openadr." + c.Name + ":"
}

// buildRules names each rule by its content. So no write replaces a rule, and only a deletion can lift a cap.
// problems has an error for each event that may have further caps.
func (c *Client) buildRules(now time.Time, s *schedule) (entries []client.RuleEntry, problems []error) {
	problems = slices.Clone(s.problems)
	for _, payloadType := range []string{typeImportLimit, typeSimple} {
		segments, errs := s.listSegments(payloadType)
		if problems = append(problems, errs...); payloadType == typeSimple && len(segments) > 0 && len(c.SimplePercents) == 0 {
			problems = append(problems, newEventProblem(segments[0].eventID, errors.New("SIMPLE needs --simple-percents")))
			continue
		}
		maxCount := len(entries) + maxRuleCount
		if payloadType == typeImportLimit && c.Scope.Depot == "" {
			maxCount = maxTotalCount
		}
		for _, part := range segments {
			part.start = getLater(part.start, earliestRuleTime)
			rule := client.Rule{Tier: client.TierUtility, Scope: c.Scope, StartTime: &part.start, Reason: fmt.Sprintf("OpenADR event %.128q of program %.128q", part.eventID, c.ProgramName)}
			if part.end.Before(distantFuture) {
				rule.EndTime = &part.end
			}
			switch {
			case len(entries) == maxCount, !part.end.After(now.Add(endMargin)), payloadType == typeSimple && part.value == 0, part.value > rules.MaxWatts:
				continue
			case payloadType == typeSimple:
				rule.MaxPercent = &c.SimplePercents[int(part.value)-1]
			case c.Scope.Depot != "":
				rule.MaxWatts = new(int32(part.value))
			default:
				rule.TotalMaxWatts = new(int32(part.value))
			}
			content, _ := json.Marshal(rule) // A rule has no value that JSON lacks.
			hash := sha256.Sum256(content)
			entries = append(entries, client.RuleEntry{ID: fmt.Sprintf("%s%s-%x", c.getRulePrefix(), part.start.Format("20060102T1504Z"), hash[:6]), Rule: rule})
		}
	}
	sortByStart(entries)
	return entries, problems
}

// saveRules lifts a cap only if two successive polls have understood the whole program and not found it there.
// One list may lack an event because another was deleted between its pages.
func (c *Client) saveRules(ctx context.Context, now time.Time, s *schedule, previouslyUnlisted map[string]bool) error {
	expected, problems := c.buildRules(now, s)
	saved, err := c.API.ListAllRules(ctx, client.RuleFilter{Tier: client.TierUtility, IDPrefix: c.getRulePrefix()})
	if err != nil {
		return errors.Join(append(problems, fmt.Errorf("list the saved caps: %w", err))...)
	}
	update := newRuleUpdate(now, expected, saved)
	if len(problems) == 0 {
		c.unlistedRuleIDs, update.withdrawnIDs = update.unlistedIDs, previouslyUnlisted
	}
	for batch, isNeeded := update.buildBatch(); isNeeded; batch, isNeeded = update.buildBatch() {
		_, err := c.API.ApplyRuleBatch(ctx, batch, client.WriteOptions{})
		refusal, _ := errors.AsType[*client.Problem](err)
		switch {
		case err == nil:
			update.recordSuccess(batch)
			c.LogChange(fmt.Sprintf("Saved %d caps, and deleted %d.", len(batch.Put), len(batch.Delete)))
		case refusal == nil || refusal.Status != http.StatusUnprocessableEntity || len(batch.Put) == 0:
			return errors.Join(append(problems, fmt.Errorf("save the caps: %w", err))...)
		default:
			if ids := update.recordRefusal(batch, refusal.Field); len(ids) > 0 {
				problems = append(problems, fmt.Errorf("%d caps are not saved, the first of them %s: %w", len(ids), ids[0], err))
			}
		}
	}
	return errors.Join(problems...)
}
