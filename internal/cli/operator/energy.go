package operator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	minuteLayout = "2006-01-02 15:04 -07:00"
	// maxListedIntervalCount is that of two days. A longer period is listed by day.
	maxListedIntervalCount = 2 * 96
)

func newEnergyCommand() *cobra.Command {
	s := new(session)
	var period client.Period
	var isCSV bool
	command := &cobra.Command{
		Use:   "energy DEPOT",
		Short: "Show or export a depot's energy, cost and peak",
		Long: `Show the chargers' energy, its cost and the highest mean power of a quarter of an hour, in the depot's
local time. A period of over two days is listed by day; --csv and --json always have every quarter of an hour.`,
		Example:           "  ampgrant energy north\n  ampgrant energy north --from 2027-01-01 --until 2027-02-01 --csv > january.csv",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	periodFlags := addPeriodFlags(command, "24 hours")
	command.Flags().BoolVar(&isCSV, "csv", false, "print CSV")
	s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if err := s.resolvePeriod(ctx, periodFlags, client.Scope{Depot: arguments[0]}, &period.From, &period.Until); err != nil {
			return err
		}
		if isCSV {
			return s.api.DownloadEnergyCSV(ctx, arguments[0], period, command.OutOrStdout())
		}
		energy, err := s.api.GetEnergy(ctx, arguments[0], period)
		if err != nil {
			return err
		}
		return s.printResult(energy, func(r *report) { r.addEnergy(energy) })
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func formatEnergy(energyWh int64) string {
	return fmt.Sprintf("%.1f kWh", float64(energyWh)/1000)
}

func formatMeanPower(watts int64) string {
	return fmt.Sprintf("%.1f kW", float64(watts)/1000)
}

func formatCosts(costs []client.Cost, unpricedWh int64) string {
	texts := make([]string, len(costs))
	for index, cost := range costs {
		texts[index] = fmt.Sprintf("%.2f %s", cost.Amount, cost.Currency)
	}
	if len(costs) > 0 && unpricedWh > 0 {
		texts = append(texts, formatEnergy(unpricedWh)+" without a price")
	}
	return strings.Join(texts, " and ")
}

func formatEnergyCost(energy client.Energy) string {
	if energy.Cost == nil {
		return ""
	}
	return formatCosts([]client.Cost{{Amount: *energy.Cost, Currency: energy.Currency}}, energy.UnpricedWh)
}

func (r *report) addRetention(retainedFrom time.Time) {
	if !retainedFrom.IsZero() {
		r.addLine("The records before %s have been deleted.", retainedFrom.Format(time.RFC3339))
	}
}

func (r *report) addEnergy(energy *client.DepotEnergy) {
	location, summary := client.LoadLocation(energy.TimeZone), energy.Summary
	formatTime := func(instant time.Time) string { return instant.In(location).Format(minuteLayout) }
	r.addLine("From %s until %s, the chargers of %s reported %s.", formatTime(energy.From), formatTime(energy.Until), energy.Depot, formatEnergy(summary.EnergyWh))
	if len(summary.Costs) > 0 {
		r.addLine("Cost: %s", formatCosts(summary.Costs, summary.UnpricedWh))
	}
	if summary.PeakWatts > 0 {
		r.addLine("Peak: %s in the 15 minutes from %s", formatMeanPower(summary.PeakWatts), formatTime(summary.PeakStart))
	}
	if summary.EstimatedWh > 0 {
		r.addLine("The time of %s is estimated, because its readings were far apart.", formatEnergy(summary.EstimatedWh))
	}
	if summary.HasGap {
		r.addLine("Energy may be missing, because a charger was cut off and may not have reported all of that time.")
	}
	r.addRetention(energy.RetainedFrom)
	switch count := len(energy.Intervals); {
	case count > maxListedIntervalCount:
		r.addEnergyDays(energy.Intervals, location)
	case count > 0:
		r.startTable("START", "ENERGY", "CHARGERS", "BASE LOAD", "COST")
		for _, interval := range energy.Intervals {
			baseLoad := ""
			if interval.BaseLoadWatts != nil {
				baseLoad = formatMeanPower(*interval.BaseLoadWatts)
			}
			r.addRow(formatTime(interval.Start), formatEnergy(interval.EnergyWh), formatMeanPower(interval.ChargerWatts), baseLoad, formatEnergyCost(interval.Energy))
		}
	}
}

func (r *report) addEnergyDays(intervals []client.EnergyInterval, location *time.Location) {
	getDate := func(index int) string { return intervals[index].Start.In(location).Format(time.DateOnly) }
	r.startTable("DAY", "ENERGY", "PEAK", "COST")
	for first, end := 0, 1; end <= len(intervals); end++ {
		if end == len(intervals) || getDate(end) != getDate(first) {
			day := client.SummarizeEnergy(intervals[first:end])
			r.addRow(getDate(first), formatEnergy(day.EnergyWh), formatMeanPower(day.PeakWatts), formatCosts(day.Costs, day.UnpricedWh))
			first = end
		}
	}
}
