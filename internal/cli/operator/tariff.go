package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/planningcsv"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// shownPriceDuration covers the prices of a day-ahead market.
const shownPriceDuration = 48 * time.Hour

func newTariffCommand() *cobra.Command {
	return newGroupCommand("tariff", "Set a depot's energy prices", newTariffSetCommand(), newTariffApplyCommand(), newTariffShowCommand(), newTariffDeleteCommand())
}

func newTariffSetCommand() *cobra.Command {
	s := new(session)
	var tariff client.Tariff
	command := &cobra.Command{
		Use:   "set DEPOT --currency CODE [--price PRICE] [--window WINDOW]...",
		Short: "Replace a depot's tariff with daily prices",
		Long: `Replace a depot's tariff with daily prices for each kWh. The first window that matches applies,
and --price at other times. A window is HH:MM-HH:MM=PRICE in the depot's time zone, and may
start with its weekdays and a space.`,
		Example: `  ampgrant tariff set north --currency EUR --price 0.28 --window 22:00-06:00=0.16
  ampgrant tariff set north --currency GBP --price 0.19 --window "mon-fri 16:00-19:00=0.41"`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	flags := command.Flags()
	flags.StringVar(&tariff.Currency, "currency", "", "ISO 4217 `code`, such as EUR")
	flags.Func("price", "`price` of 1 kWh outside the windows", func(text string) error {
		price, err := parsePrice(text)
		tariff.PricePerKWh = &price
		return err
	})
	flags.Func("window", "daily `window` with its price; repeat it for several", func(text string) error {
		window, err := parsePriceWindow(text)
		tariff.Windows = append(tariff.Windows, window)
		return err
	})
	cobra.CheckErr(flags.SetAnnotation("window", RepeatableAnnotation, nil))
	cobra.CheckErr(command.MarkFlagRequired("currency"))
	command.MarkFlagsOneRequired("price", "window")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		tariff.Depot = arguments[0]
		result, err := s.api.PutTariff(ctx, tariff, client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "%s.", describeSave(result, "the tariff of "+tariff.Depot))
	})
}

func parsePrice(text string) (float64, error) {
	number, err := sheet.NormalizeNumber(strings.TrimSpace(text))
	if err != nil {
		return 0, errors.New("is ambiguous, because the separator may mark thousands or decimals; add a 0 to the decimals, or remove the separator")
	}
	price, err := strconv.ParseFloat(number, 64)
	if err != nil || math.IsNaN(price) || math.IsInf(price, 0) {
		return 0, errors.New("must be a price such as 0.28, without a currency")
	}
	return price, nil
}

func parsePriceWindow(text string) (window client.PriceWindow, err error) {
	period, price, hasPrice := strings.Cut(strings.TrimSpace(text), "=")
	if days, rest, hasSpace := strings.Cut(period, " "); hasSpace && !strings.ContainsAny(days, "0123456789") {
		window.Weekdays, period = strings.Split(days, ","), rest
	}
	times := timeRangeSeparator.Split(period, -1)
	if !hasPrice || len(times) != 2 {
		return window, errors.New("must have the form HH:MM-HH:MM=PRICE")
	}
	window.Start, window.End = times[0], times[1]
	window.PricePerKWh, err = parsePrice(price)
	return window, err
}

func newTariffApplyCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var path, currency string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "apply DEPOT... -f FILE",
		Short: "Save dated prices from a spreadsheet",
		Long: `Save dated prices, such as those of a day-ahead market, from a spreadsheet that was saved as CSV:

  start,price (EUR/MWh)
  2027-03-01 00:00,91.20
  2027-03-01 01:00,84.75

Times without a UTC offset are in the depot's time zone. A price lasts until the next one, or until
the time in the column end. The tariff keeps its daily prices, which apply where no dated one does,
and its dated prices of the last 7 days before the first of the file.`,
		Example:           "  ampgrant tariff apply north south -f prices.csv",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	addSheetFlag(command, &path)
	command.Flags().StringVar(&currency, "currency", "", "ISO 4217 `code` (default that of the header, or of the stored tariff)")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the prices, and save nothing")
	return s.bindCommand(command, func(ctx context.Context, depotIDs []string) error {
		data, err := parseFile(command, path, func(data []byte) (*[]byte, error) { return &data, nil })
		if err != nil {
			return err
		}
		fleet, err := s.fetchPlanningFleet(ctx, depotIDs)
		if err != nil {
			return err
		}
		tariffs := make([]client.Tariff, len(depotIDs))
		for index, id := range depotIDs {
			prices, err := planningcsv.ParsePrices(*data, time.Now(), cmp.Or(fleet.Locations[id], time.UTC))
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			} else if index == 0 {
				printNotices(command, prices.Notices...)
			}
			if tariffs[index], err = s.addDatedPrices(ctx, id, prices, strings.ToUpper(currency)); err != nil {
				return err
			}
			if err := prices.CheckCurrency(tariffs[index].Currency); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		_, err = applyBatches(tariffs, isDryRun, func(tariff client.Tariff, isDryRun bool) (*client.WriteResult, error) {
			return s.api.PutTariff(ctx, tariff, client.WriteOptions{IfVersion: &tariff.Version, DryRun: isDryRun})
		}, false)
		if err != nil {
			return err
		}
		return s.printResult(map[string]any{"tariffs": tariffs, "dry_run": isDryRun}, func(r *report) {
			for _, tariff := range tariffs {
				r.addDatedPrices(&tariff, fleet.Locations[tariff.Depot], isDryRun)
			}
		})
	})
}

// addDatedPrices returns the depot's tariff with prices in place of its dated ones. currency is the flag's value.
func (s *session) addDatedPrices(ctx context.Context, depotID string, prices *planningcsv.PriceSheet, currency string) (client.Tariff, error) {
	tariff, err := s.api.GetTariff(ctx, depotID)
	if isAbsentItem(err) {
		tariff = &client.Tariff{Depot: depotID}
	} else if err != nil {
		return client.Tariff{}, err
	}
	currency = cmp.Or(currency, prices.Currency, tariff.Currency)
	switch {
	case currency == "":
		return *tariff, newExitError(ExitUsage, "the header names no currency and %s has no tariff, so this needs --currency", depotID)
	case cmp.Or(prices.Currency, currency) != currency:
		return *tariff, newExitError(ExitUsage, "--currency %s differs from the header's %s", currency, prices.Currency)
	case cmp.Or(tariff.Currency, currency) != currency:
		return *tariff, newExitError(ExitRefused, "the tariff of %s is in %s, not %s; delete it first", depotID, tariff.Currency, currency)
	}
	tariff.Currency, tariff.Prices = currency, prices.Prices
	return *tariff, nil
}

func (r *report) addDatedPrices(tariff *client.Tariff, location *time.Location, isDryRun bool) {
	verb, prices := "Saved", tariff.Prices
	if isDryRun {
		verb = "Would save"
	}
	lowest, highest := math.Inf(1), math.Inf(-1)
	for _, price := range prices {
		lowest, highest = min(lowest, price.PricePerKWh), max(highest, price.PricePerKWh)
	}
	r.addLine("%s %s for %s from %s until %s, of %.4f to %.4f %s/kWh.", verb, formatCount(len(prices), "price"), tariff.Depot,
		formatDepotTime(&prices[0].StartTime, location), formatDepotTime(&prices[len(prices)-1].EndTime, location), lowest, highest, tariff.Currency)
}

func newTariffShowCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{
		Use: "show DEPOT", Short: "Show a depot's prices for the next 48 hours; --json has the tariff itself", Example: "  ampgrant tariff show north",
		Args: cobra.ExactArgs(1), ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		tariff, err := s.api.GetTariff(ctx, arguments[0])
		if err != nil {
			return err
		}
		location, err := s.findScopeLocation(ctx, client.Scope{Depot: arguments[0]})
		if err != nil {
			return err
		}
		return s.printResult(tariff, func(r *report) {
			start := time.Now()
			end := start.Add(shownPriceDuration)
			r.startTable("FROM", tariff.Currency+"/KWH")
			for _, price := range planning.ListPrices(tariff.Encode(), start, end, location) {
				if price.Start.After(start) {
					r.addRow(formatDepotTime(&start, location), "no price")
				}
				r.addRow(formatDepotTime(&price.Start, location), fmt.Sprintf("%.4f", float64(price.MicrosPerKWh)/1e6))
				start = price.End
			}
			if start.Before(end) {
				r.addRow(formatDepotTime(&start, location), "no price")
			}
		})
	})
}

func newTariffDeleteCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{
		Use: "delete DEPOT", Short: "Delete a depot's tariff", Example: "  ampgrant tariff delete north", Args: cobra.ExactArgs(1), ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		result, err := s.api.DeleteTariff(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Deleted the tariff of %s at version %d.", arguments[0], result.Version)
	})
}
