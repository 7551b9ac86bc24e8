package cli

import (
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench/billing"
)

func newBenchBillingCommand() *cobra.Command {
	var config billing.Config
	var isJSON bool
	command := &cobra.Command{
		Use:   "billing",
		Short: "Run billing messages through outages of the CSMS, a store and a gateway",
		Long: `Run OCPP chargers against a CSMS on a new local cluster. Build a backlog while the CSMS is down, kill
stores and gateways, and drain it. Safety caps are cut throughout.

The exit code is 1 if a message is lost, out of order, or repeated without a lost reply.
The defaults need 10 GB of disk.`,
		Example: "  ampgrant bench billing --backlog 20000 --chargers 50 --rate 100 --phase-duration 2s",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runBillingBench(command, config, isJSON) },
	}
	flags := command.Flags()
	flags.IntVar(&config.Rate, "rate", 1000, "messages a second of all connected chargers")
	flags.IntVar(&config.PayloadBytes, "payload-bytes", 500, "size of a message's payload")
	flags.IntVar(&config.ChargerCount, "chargers", 1000, "`count` of connected OCPP chargers")
	flags.IntVar(&config.BacklogCount, "backlog", 4_000_000, "`count` of further messages, of removed chargers")
	flags.DurationVar(&config.PhaseDuration, "phase-duration", 20*time.Second, "length of each phase that waits for nothing else")
	flags.StringVar(&config.Directory, "data-dir", "", "keep the cluster's data and logs in this `directory`")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func runBillingBench(command *cobra.Command, config billing.Config, isJSON bool) (err error) {
	if err := checkDirectoryIsEmpty("--data-dir", config.Directory); err != nil {
		return err
	}
	temporaryDirectory := ""
	if config.Directory == "" {
		if temporaryDirectory, err = os.MkdirTemp("", "ampgrant-billing-"); err != nil {
			return err
		}
		config.Directory = temporaryDirectory
	}
	config.Progress = log.New(command.ErrOrStderr(), "", log.Ltime)
	result, err := billing.Run(command.Context(), config)
	if err == nil {
		err = printRunResult(command, result, isJSON)
	}
	if entries, _ := os.ReadDir(config.Directory); err != nil && len(entries) > 0 && command.Context().Err() == nil {
		return fmt.Errorf("%w\nthe logs are in %s", err, config.Directory)
	}
	return errors.Join(err, os.RemoveAll(temporaryDirectory))
}
