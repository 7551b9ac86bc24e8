package cli

import (
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench/offline"
)

func newBenchOfflineCommand() *cobra.Command {
	var config offline.Config
	var hasSites, isJSON bool
	command := &cobra.Command{
		Use:   "offline",
		Short: "Measure the current that depots keep through an outage",
		Long: `Run depots with and without an offline limit, with native and OCPP chargers, and at 30% and 85% occupancy, on
a new local cluster. Then cut their uplinks, or kill the store's majority.

The exit code is 1 if a depot with an offline limit keeps under 95% of its current or of that limit, whichever is less.
With --sites it is 1 if a depot uses under 95% of what it could, or if a vehicle stops, or waits for current for over 1 s beside the settle time,
although the offline limit has room for every vehicle's minimum.`,
		Example: "  ampgrant bench offline --fault quorum",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runOfflineBench(command, config, hasSites, isJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Fault, "fault", offline.FaultUplink, "what fails: "+offline.FaultUplink+" or "+offline.FaultQuorum)
	flags.Float64Var(&config.Scale, "scale", 0.005, "`factor` of the depot count of each configuration; 0.005 is two depots")
	flags.DurationVar(&config.SteadyDuration, "steady-duration", 2*time.Minute, "time from the vehicles' arrival until the outage")
	flags.DurationVar(&config.OutageDuration, "outage-duration", time.Minute, "length of the outage")
	flags.BoolVar(&hasSites, "sites", false, "give each depot a site node, exchange vehicles during the outage, and let the link flap after it")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func runOfflineBench(command *cobra.Command, config offline.Config, hasSites, isJSON bool) (err error) {
	if config.Directory, err = os.MkdirTemp("", "ampgrant-offline-"); err != nil {
		return err
	}
	config.Progress = log.New(command.ErrOrStderr(), "", log.Ltime)
	var result runResult
	if hasSites {
		result, err = offline.RunWithSites(command.Context(), config)
	} else {
		result, err = offline.Run(command.Context(), config)
	}
	if err == nil {
		err = printRunResult(command, result, isJSON)
	}
	if entries, _ := os.ReadDir(config.Directory); err != nil && len(entries) > 0 && command.Context().Err() == nil {
		return fmt.Errorf("%w\nthe logs are in %s", err, config.Directory)
	}
	return errors.Join(err, os.RemoveAll(config.Directory))
}
