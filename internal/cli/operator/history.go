package operator

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// historyTimeLayout has milliseconds, since most excesses are that short.
const historyTimeLayout = time.DateTime + ".000 -07:00"

func newRuleHistoryCommand() *cobra.Command {
	s := new(session)
	var filter client.HistoryFilter
	var isCSV bool
	command := &cobra.Command{
		Use:   "history [RULE]",
		Short: "Show or export when safety and utility caps were enforced or exceeded",
		Long: `Show when a safety or utility rule, or every such rule of a depot, was active, and when
and where it was enforced or exceeded. Deleted rules are included. A summary and the longest
excesses come first. The tables have each depot's local time.`,
		Example: `  ampgrant rule history curtail-feeder
  ampgrant rule history --depot north --from -24h
  ampgrant rule history curtail-feeder --state exceeded --order longest --limit 50
  ampgrant rule history curtail-feeder --from 2027-01-01T00:00:00+01:00 --until 2027-02-01T00:00:00+01:00 --csv > january.csv`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, arguments []string) error {
			if strings.Join(arguments, "") == "" && filter.Depot == "" {
				return errors.New("name a RULE, a --depot or both")
			}
			return nil
		}),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}
	flags := command.Flags()
	flags.StringVar(&filter.Depot, "depot", "", "only the depot with this `id`")
	period := addPeriodFlags(command, "90 days")
	flags.StringVar((*string)(&filter.State), "state", "", "list only the intervals with this `state`, such as exceeded or gap")
	flags.StringVar((*string)(&filter.Order), "order", string(client.OrderOldest), "the `interval` that comes first: oldest, latest or longest")
	flags.Uint32Var(&filter.Limit, "limit", 0, "`count` of intervals, at most 1000 (default all)")
	flags.Uint32Var(&filter.Offset, "offset", 0, "`count` of intervals to skip")
	flags.BoolVar(&isCSV, "csv", false, "print CSV")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		filter.Rule = strings.Join(arguments, "")
		if err := s.resolvePeriod(ctx, period, client.Scope{Depot: filter.Depot}, &filter.From, &filter.Until); err != nil {
			return err
		}
		if isCSV {
			return s.api.DownloadCapHistoryCSV(ctx, filter, command.OutOrStdout())
		}
		history, err := s.api.GetCapHistory(ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(history, func(r *report) { r.addCapHistory(history) })
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func (r *report) addCapHistory(history *client.CapHistory) {
	r.addLine("From %s until %s:", history.From.Format(time.RFC3339), history.Until.Format(time.RFC3339))
	for _, sentence := range history.Summary.Text {
		r.addLine("%s", sentence)
	}
	r.addCapIntervals("The longest excesses", history.Summary.LongestExcesses, history.Summary.LastingExcesses.Count)
	r.addCapIntervals("Intervals", history.Intervals, history.IntervalCount)
}

func (r *report) addCapIntervals(title string, intervals []client.CapInterval, totalCount int) {
	if totalCount == 0 {
		return
	}
	r.endTable()
	r.addLine("")
	r.addLine("%s, %d of %d:", title, len(intervals), totalCount)
	r.startTable("START", "END", "DURATION", "RULE", "DEPOT", "CAP", "STATE", "DETAIL")
	for _, interval := range intervals {
		location := interval.LoadLocation()
		duration := interval.End.Sub(interval.Start).Round(time.Millisecond).String()
		if interval.Ongoing {
			duration += " so far"
		}
		r.addRow(interval.Start.In(location).Format(historyTimeLayout), interval.End.In(location).Format(historyTimeLayout), duration,
			interval.Rule, interval.Depot, interval.Cap, interval.State, interval.Detail)
	}
}

func newShortfallsCommand() *cobra.Command {
	s := new(session)
	var filter client.ShortfallFilter
	command := &cobra.Command{
		Use:   "shortfalls",
		Short: "List the vehicles that were paused or below their demand for longest in a night",
		Long: `List the vehicles that were paused, or held below their demand, for longest in one night.
A night lasts from 18:00 to 08:00 in the depot's time zone. A vehicle is known by its charger.`,
		Example: "  ampgrant shortfalls\n  ampgrant shortfalls --depot north --paused --night 2027-01-07",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&filter.Depot, "depot", "", "only the depot with this `id`")
	flags.StringVar(&filter.Night, "night", "", "the local `date` on which the night began (default the latest night that has begun)")
	flags.BoolVar(&filter.PausedOnly, "paused", false, "rank by the time paused alone")
	flags.Uint32Var(&filter.Limit, "limit", 20, "`count` of vehicles, at most 10000")
	flags.Uint32Var(&filter.Offset, "offset", 0, "`count` of vehicles to skip")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		list, err := s.api.ListShortfalls(ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(list, func(r *report) { r.addShortfalls(list) })
	})
}

func (r *report) addShortfalls(list *client.ShortfallList) {
	toDuration := func(seconds uint32) time.Duration { return time.Duration(seconds) * time.Second }
	if len(list.Shortfalls) == 0 {
		r.addLine("No vehicle is on record as paused or below its demand.")
	} else {
		r.startTable("CHARGER", "DEPOT", "NIGHT", "PAUSED", "BELOW DEMAND")
	}
	for _, shortfall := range list.Shortfalls {
		r.addRow(shortfall.Charger, shortfall.Depot, shortfall.Night, toDuration(shortfall.PausedSeconds), toDuration(shortfall.LimitedSeconds))
	}
	if list.OmittedCount > 0 {
		r.addLine("%d more; raise --limit or --offset.", list.OmittedCount)
	}
	// Every night in progress lacks its last seconds.
	incompleteCount, worst := 0, client.DepotNight{}
	for _, night := range list.Nights {
		if night.IsTruncated {
			r.addLine("Only the %d longest of %s are on record.", caphistory.MaxShortfallCount, night.Depot)
		}
		if toDuration(night.MissingSeconds) >= time.Minute {
			incompleteCount++
		}
		if night.MissingSeconds > worst.MissingSeconds {
			worst = night
		}
	}
	if incompleteCount > 0 {
		r.addLine("The record is incomplete for %d of %d depots. The most is missing for %s: %s.", incompleteCount, len(list.Nights), worst.Depot, toDuration(worst.MissingSeconds))
	}
}
