package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const recordFileName = "record.jsonl.gz"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "audit", Short: "Record a cluster's behavior and check it against the promises", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newProvisionCommand(), newRecordCommand(), newCheckCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func addFleetFlags(flags *pflag.FlagSet, options *provisionOptions) {
	flags.StringVar(&options.binary, "ampgrant", "ampgrant", "path of the ampgrant binary")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of all random choices")
	flags.IntVar(&options.depotCount, "depots", 20, "number of depots")
	flags.IntVar(&options.chargersPerDepot, "chargers-per-depot", 24, "number of chargers in each depot")
}

func addDurationFlags(flags *pflag.FlagSet, options *recordOptions) {
	flags.DurationVar(&options.faultDuration, "fault-duration", 150*time.Second, "length of the phase with faults and topology changes")
	flags.DurationVar(&options.healthyDuration, "healthy-duration", 10*time.Second, "length of the following phase, in which P4 is measured")
}

type runOptions struct {
	cluster   clusterOptions
	provision provisionOptions
	record    recordOptions
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use: "run OUTPUT_DIRECTORY", Short: "Start a local cluster, inject faults, record and check", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.cluster.directory = arguments[0]
			if err := recordLocalCluster(command.Context(), options); err != nil {
				return err
			}
			return checkFile(command, filepath.Join(arguments[0], recordFileName))
		},
	}
	addFleetFlags(command.Flags(), &options.provision)
	addDurationFlags(command.Flags(), &options.record)
	command.Flags().IntVar(&options.cluster.basePort, "base-port", 15000, "first of 22 ports, on a loopback address of this run's own")
	command.Flags().IntVar(&options.cluster.storeCount, "stores", 3, "number of stores: 3 or 5")
	return command
}

func recordLocalCluster(ctx context.Context, options runOptions) (err error) {
	if err := os.MkdirAll(options.cluster.directory, 0o700); err != nil {
		return err
	}
	record, err := createRecord(filepath.Join(options.cluster.directory, recordFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	options.cluster.binary = options.provision.binary
	c, err := createCluster(ctx, options.cluster, record)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	options.provision.initDirectory = c.initDirectory
	s, err := provisionSite(ctx, options.provision)
	if err != nil {
		return err
	}
	if err := c.repair(ctx); err != nil {
		return err
	}
	options.record.seed = options.provision.seed
	options.record.apiURLs, options.record.gateways = c.listAddresses("api", "http://"), c.listAddresses("gateway", "")
	options.record.injectFaults = (&injector{c, rand.New(rand.NewPCG(options.record.seed, 0))}).injectFaults
	return recordCluster(ctx, s, record, options.record)
}

func newProvisionCommand() *cobra.Command {
	var options provisionOptions
	command := &cobra.Command{
		Use: "provision INIT_DIRECTORY SITE_FILE", Short: "Write a fleet, its keys and the tokens of a cluster to a file for record", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.initDirectory = arguments[0]
			s, err := provisionSite(command.Context(), options)
			if err != nil {
				return err
			}
			return writeSite(arguments[1], s)
		},
	}
	addFleetFlags(command.Flags(), &options)
	return command
}

func newRecordCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{
		Use: "record SITE_FILE RECORD_FILE", Short: "Replace the topology of a new, running cluster and record under load", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(options.apiURLs) == 0 || len(options.gateways) == 0 {
				return errors.New("--apis and --gateways are required")
			}
			s, err := readSite(arguments[0])
			if err != nil {
				return err
			}
			record, err := createRecord(arguments[1])
			if err != nil {
				return err
			}
			return errors.Join(recordCluster(command.Context(), s, record, options), record.Close())
		},
	}
	addDurationFlags(command.Flags(), &options)
	command.Flags().Uint64Var(&options.seed, "seed", 1, "seed of the load")
	command.Flags().StringSliceVar(&options.apiURLs, "apis", nil, "base URLs of the api nodes")
	command.Flags().StringSliceVar(&options.gateways, "gateways", nil, "addresses of the gateways")
	command.Flags().StringVar(&options.apiCAFile, "api-ca-file", "", "PEM file with the CA of the api nodes' HTTPS certificates")
	return command
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check RECORD_FILE", Short: "Check a record, and exit with 1 after a violation", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return checkFile(command, arguments[0]) },
	}
}

func checkFile(command *cobra.Command, path string) error {
	events, err := readRecord(path)
	if err != nil {
		return err
	}
	result := checkRecord(events)
	if _, err := fmt.Fprint(command.OutOrStdout(), result); err != nil {
		return err
	}
	if len(result.violations) > 0 {
		return fmt.Errorf("%s: %d checks failed", path, len(result.violations))
	}
	return nil
}
