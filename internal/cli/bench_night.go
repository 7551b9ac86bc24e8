package cli

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

type nightOptions struct {
	nightPath, tracePath, objective, outageTime string
	offlinePercent                              int32
	hasSite, omitsDepartures, isJSON            bool
}

func newBenchNightCommand() *cobra.Command {
	var options nightOptions
	command := &cobra.Command{
		Use:   "night",
		Short: "Run one night of a depot in simulated time, and count the vehicles that leave short",
		Long: `Run a night file through the store's state machine, the reconciler, its planner and the reference
chargers, in simulated time. The controller knows the roster and the prices from the start, and the
true arrivals, needs and base load only as they happen. docs/planning.md has the formats.

The exit code is 1 if a limit or a cap is exceeded in any minute.`,
		Example: "  ampgrant bench night --night vans.json --trace-file trace.json --objective cost",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runNight(command, &options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.nightPath, "night", "", "the night's JSON `file`")
	flags.StringVar(&options.tracePath, "trace-file", "", "write each session's limits to this `file`")
	flags.StringVar(&options.objective, "objective", "", "`name` of the plan's objective: cost or peak")
	flags.BoolVar(&options.omitsDepartures, "no-departures", false, "withhold the roster, so that the vehicles share equally")
	flags.Int32Var(&options.offlinePercent, "offline-percent", 0, "give the depot this `percent` of its rating as an offline limit")
	flags.BoolVar(&options.hasSite, "site-node", false, "let a site node own the depot, which needs an offline limit")
	flags.StringVar(&options.outageTime, "uplink-fails-at", "", "cut the depot off from this `time` on, such as 21:00, and omit later announcements of curtailments")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	_ = command.MarkFlagRequired("night") // It fails only for an unknown flag.
	command.MarkFlagsMutuallyExclusive("objective", "no-departures")
	return command
}

func runNight(command *cobra.Command, options *nightOptions) error {
	objective := chargeplan.Objective(options.objective)
	if objective != chargeplan.ObjectiveNone && !objective.DefersCharging() {
		return fmt.Errorf("--objective is %q, expected cost or peak", options.objective)
	}
	n, err := night.ReadFile(options.nightPath)
	if err != nil {
		return err
	}
	controller := &night.ReconcilerController{Objective: objective, OmitsDepartures: options.omitsDepartures}
	if options.offlinePercent != 0 {
		if err := n.SetOfflinePercent(options.offlinePercent); err != nil {
			return fmt.Errorf("--offline-percent: %w", err)
		}
	}
	if options.hasSite {
		if err := n.AddSiteNode(); err != nil {
			return fmt.Errorf("--site-node: %w", err)
		}
	}
	if options.outageTime != "" {
		if controller.OutageMinute, err = n.PrepareOutage(options.outageTime); err != nil {
			return fmt.Errorf("--uplink-fails-at: %w", err)
		}
	}
	trace, err := night.Run(command.Context(), n, controller)
	if err != nil {
		return err
	}
	if options.tracePath != "" {
		data, err := json.Marshal(trace)
		if err != nil {
			return err
		}
		if err := os.WriteFile(options.tracePath, append(data, '\n'), 0o644); err != nil { //nolint:gosec // A trace is no secret.
			return fmt.Errorf("--trace-file: %w", err)
		}
	}
	figures, err := night.Score(n, trace)
	if err != nil {
		return err
	}
	result := night.NewResult(n, figures, controller.ListPlanDurations())
	if options.offlinePercent != 0 {
		result.FallbackWrites = controller.CountFallbackWrites()
	}
	return printRunResult(command, result, options.isJSON)
}
