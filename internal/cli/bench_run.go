package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/localcluster"
	"github.com/veltra-depots/ampgrant/internal/workload"
)

// This file has what the bench and chaos commands share.

func addWorkloadFlags(flags *pflag.FlagSet, config *workload.Config, defaultScale float64) {
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the fleet, the events and the faults")
	flags.Float64Var(&config.Scale, "scale", defaultScale, "`factor` of the depot count and the rates; 1 is 60,000 chargers")
	flags.Float64Var(&config.ChangesPerSecond, "rate", 0, "rule `changes` per second (default: 5,000 times the scale)")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "length of the run, without start and warm-up")
}

func addLocalClusterFlags(flags *pflag.FlagSet, config *localcluster.Config, historyDirectory *string) {
	flags.StringVar(&config.Network, "network", "none", "`profile` of the chargers' links: none, cellular or lossy")
	flags.StringVar(historyDirectory, "history-dir", "", "keep the history in this `directory`")
	flags.StringVar(&config.Directory, "data-dir", "", "keep the cluster's data and logs in this `directory`")
	flags.IntVar(&config.BasePort, "base-port", 0, "first `port` of the cluster (default: any free range)")
	flags.IntVar(&config.StoreCount, "stores", 3, "`count` of store nodes")
	flags.IntVar(&config.ControllerCount, "controllers", 2, "`count` of controllers")
	flags.IntVar(&config.GatewayCount, "gateways", 0, "`count` of gateways (default: by fleet size)")
	flags.IntVar(&config.APICount, "apis", 0, "`count` of api nodes (default: 1 for bench, 2 for chaos)")
	flags.IntVar(&config.SimulatorCount, "sims", 0, "`count` of simulators (default: one for each 10,000 chargers)")
}

// withRunDirectory sets the directories that the user left empty to temporary
// ones, which it keeps if run fails.
func withRunDirectory(command *cobra.Command, dataDirectory, historyDirectory *string, run func() error) error {
	if err := errors.Join(checkDirectoryIsEmpty("--data-dir", *dataDirectory), checkDirectoryIsEmpty("--history-dir", *historyDirectory)); err != nil {
		return err
	}
	temporaryDirectory, err := os.MkdirTemp("", "ampgrant-"+command.Name()+"-")
	if err != nil {
		return err
	}
	*dataDirectory = cmp.Or(*dataDirectory, filepath.Join(temporaryDirectory, "cluster"))
	*historyDirectory = cmp.Or(*historyDirectory, filepath.Join(temporaryDirectory, "history"))
	err = run()
	if entries, _ := os.ReadDir(temporaryDirectory); err != nil && len(entries) > 0 && command.Context().Err() == nil {
		return fmt.Errorf("%w\nthe logs are in %s and the history is in %s", err, *dataDirectory, *historyDirectory)
	}
	return errors.Join(err, os.RemoveAll(temporaryDirectory))
}

func checkDirectoryIsEmpty(flagName, directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s %q is not empty", flagName, directory)
	}
	return nil
}

type runResult interface {
	Format() string
	CheckValidity() error
}

// printRunResult prints an invalid result too, and then returns the reason.
func printRunResult(command *cobra.Command, result runResult, isJSON bool) error {
	var err error
	if isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), result.Format())
	}
	return errors.Join(err, result.CheckValidity())
}
