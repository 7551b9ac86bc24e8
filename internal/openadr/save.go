package openadr

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// These select the earliest, and later ones follow as those pass. The store takes 16 totals on
	// a depot, which must include those that await their deletion.
	maxRuleCount, maxTotalCount, maxPriceCount = 500, 7, 2000
	// endMargin leaves alone what is about to end, because the store refuses a rule that has.
	endMargin = 5 * time.Second
)

func (c *Client) getRulePrefix() string {
	return "openadr." + c.Name + ":"
}

// buildRules names each rule by its content. So no write replaces a rule, and only a deletion can lift a cap.
func (c *Client) buildRules(now time.Time, s *schedule) (entries []client.RuleEntry) {
	for _, payloadType := range []string{typeImportLimit, typeSimple} {
		maxCount := len(entries) + maxRuleCount
		if payloadType == typeImportLimit && c.Scope.Depot == "" {
			maxCount = maxTotalCount
		}
		for _, part := range s.segments[payloadType] {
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
	slices.SortStableFunc(entries, func(a, b client.RuleEntry) int { return a.StartTime.Compare(*b.StartTime) })
	return entries
}

// saveRules deletes a rule only if two successive polls have understood the whole program and not found it there.
// One list may lack an event because another was deleted between its pages.
func (c *Client) saveRules(ctx context.Context, now time.Time, s *schedule, previouslyUnlisted map[string]bool) error {
	saved, err := c.API.ListAllRules(ctx, client.RuleFilter{Tier: client.TierUtility, IDPrefix: c.getRulePrefix()})
	if err != nil {
		return fmt.Errorf("list the saved caps: %w", err)
	}
	unlisted, savedIDs := map[string]bool{}, map[string]bool{}
	for _, entry := range saved {
		savedIDs[entry.ID] = true
		if len(s.problems) == 0 && (entry.EndTime == nil || entry.EndTime.After(now.Add(endMargin))) {
			unlisted[entry.ID] = true
		}
	}
	var batch client.RuleBatch
	for _, entry := range c.buildRules(now, s) {
		if delete(unlisted, entry.ID); !savedIDs[entry.ID] {
			batch.Put = append(batch.Put, entry)
		}
	}
	for _, entry := range saved {
		if unlisted[entry.ID] && previouslyUnlisted[entry.ID] {
			batch.Delete = append(batch.Delete, entry.ID)
		}
	}
	if c.unlistedRuleIDs = unlisted; len(batch.Put)+len(batch.Delete) == 0 {
		return nil
	}
	_, err = c.API.ApplyRuleBatch(ctx, batch, client.WriteOptions{})
	if client.HasStatus(err, http.StatusUnprocessableEntity) && len(batch.Put) > 1 {
		// A later rule may be past a limit of the store. That must not keep the next cap from being saved.
		batch = client.RuleBatch{Put: batch.Put[:1]}
		if _, firstErr := c.API.ApplyRuleBatch(ctx, batch, client.WriteOptions{}); firstErr == nil {
			c.LogChange("Saved the cap " + batch.Put[0].ID + ".")
		}
	}
	if err != nil {
		return fmt.Errorf("save the caps: %w", err)
	}
	c.LogChange(fmt.Sprintf("Saved %d caps, and deleted %d.", len(batch.Put), len(batch.Delete)))
	return nil
}

// savePrices replaces the dated prices of each depot's tariff, and keeps its other prices.
func (c *Client) savePrices(ctx context.Context, now time.Time, depotIDs []string, segments []segment) error {
	var prices []planning.DatedPrice
	currency, end := "", now.Truncate(day).Add(horizon+day)
	for _, part := range segments {
		if !part.overlaps(period{now, end}) || len(prices) == maxPriceCount {
			continue
		}
		if currency != "" && part.currency != currency {
			return fmt.Errorf("the program has prices in both %.10s and %.10s, so none is saved", currency, part.currency)
		}
		if currency = part.currency; part.end.After(end) {
			part.end = end
		}
		prices = append(prices, planning.DatedPrice{StartTime: part.start, EndTime: part.end, PricePerKWh: part.value})
	}
	var errs []error
	for _, depotID := range depotIDs {
		if err := c.saveDepotPrices(ctx, depotID, currency, prices); err != nil {
			errs = append(errs, fmt.Errorf("save the prices of depot %s: %w", depotID, err))
		}
	}
	return errors.Join(errs...)
}

func (c *Client) saveDepotPrices(ctx context.Context, depotID, currency string, prices []planning.DatedPrice) error {
	if len(prices) == 0 {
		return nil
	}
	tariff, err := c.API.GetTariff(ctx, depotID)
	if client.HasStatus(err, http.StatusNotFound) {
		tariff, err = &client.Tariff{Depot: depotID, Currency: currency}, nil
	}
	if err != nil {
		return err
	}
	if tariff.Currency != currency {
		return fmt.Errorf("its tariff is in %s, and the program's prices are in %.10s", tariff.Currency, currency)
	}
	later := slices.DeleteFunc(tariff.Prices, func(price planning.DatedPrice) bool { return !price.EndTime.After(prices[0].StartTime) })
	if slices.EqualFunc(later, prices, func(a, b planning.DatedPrice) bool {
		return a.StartTime.Sub(b.StartTime).Abs() < time.Millisecond && a.EndTime.Sub(b.EndTime).Abs() < time.Millisecond && math.Abs(a.PricePerKWh-b.PricePerKWh) < 1e-7
	}) {
		return nil
	}
	tariff.Prices = prices
	if _, err := c.API.PutTariff(ctx, *tariff, client.WriteOptions{IfVersion: &tariff.Version}); err != nil {
		return err
	}
	c.LogChange(fmt.Sprintf("Saved %d prices of depot %s.", len(prices), depotID))
	return nil
}
