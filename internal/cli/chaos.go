package cli

import (
	"log"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/chaos"
)

func newChaosCommand() *cobra.Command {
	var config chaos.Config
	var isJSON bool
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a local cluster under load, and verify the history",
		Long: `Start a local cluster, run the peak workload, and inject faults one after the
other until --duration has passed. Then verify the recorded history.

The exit code is 1 after a violation. The logs and the history of such a run are kept.

Scenarios:
` + chaos.DescribeScenarios(),
		Example: `  ampgrant chaos --seed 7 --duration 5m
  ampgrant chaos --scenario majority-loss --scale 1 --duration 1s --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := enterZones(command.Flags(), &config.Cluster.Zones); err != nil {
				return err
			}
			config.Progress = log.New(command.ErrOrStderr(), "", log.Ltime|log.Lmicroseconds)
			return withRunDirectory(command, &config.Cluster.Directory, &config.Cluster.HistoryDirectory, func() error {
				result, err := chaos.Run(command.Context(), config)
				if err != nil {
					return err
				}
				return printRunResult(command, result, isJSON)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Scenario, "scenario", chaos.MixScenario, "`name` of a scenario above")
	addWorkloadFlags(flags, &config.Workload, 0.1)
	addLocalClusterFlags(flags, &config.Cluster, &config.Cluster.HistoryDirectory)
	addZoneFlags(flags, &config.Cluster.Zones)
	flags.BoolVar(&isJSON, "json", false, "print one JSON object")
	return command
}
