package openadr

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxPriceCount selects the earliest prices, and later ones follow as those pass.
const maxPriceCount = 2000

// savePrices replaces the dated prices of each depot's tariff, and keeps its other prices.
func (c *Client) savePrices(ctx context.Context, now time.Time, s *schedule) error {
	segments, problems := s.listSegments(typePrice)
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
	if len(prices) == 0 {
		return errors.Join(problems...)
	}
	depots, err := c.listDepots(ctx)
	for _, depot := range depots {
		if err := c.saveDepotPrices(ctx, depot.ID, currency, prices); err != nil {
			problems = append(problems, fmt.Errorf("save the prices of depot %s: %w", depot.ID, err))
		}
	}
	return errors.Join(append(problems, err)...)
}

func (c *Client) saveDepotPrices(ctx context.Context, depotID, currency string, prices []planning.DatedPrice) error {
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
