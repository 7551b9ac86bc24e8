package cli

import (
	"errors"
	"log"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

type benchOptions struct {
	workload workload.Config
	run      bench.Config
	cluster  localcluster.Config
	existing existingClusterOptions
	verify   verify.Options

	traceDirectory, newTraceDirectory, newTopologyDirectory string
	isRunSkipped, isVerificationSkipped, isJSON             bool
}

func newBenchCommand() *cobra.Command {
	var options benchOptions
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload, verify its history and report the figures",
		Long: `Run a workload on a new local cluster or on a running one, verify the recorded
history and report the figures.

The exit code is 1 after a violation, a failed write, or a utilization below 95%
in a workload without faults. The logs and the history of such a run are kept.`,
		Example: `  ampgrant bench --workload peak --scale 0.05 --duration 10s
  ampgrant bench --workload flip --network cellular --json
  sudo ampgrant bench --scale 0.25 --rate 5000 --zone-round-trip 70ms --zone-loss 0.1
  ampgrant bench --workload peak --write-trace trace --no-run && ampgrant bench --trace trace`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runBench(command, &options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.workload.Name, "workload", workload.Peak, "`name`: "+strings.Join(workload.Names, ", "))
	addWorkloadFlags(flags, &options.workload, 1)
	flags.DurationVar(&options.workload.WarmUp, "warm-up", 3*time.Second, "length of the load before the measurement")
	flags.BoolVar(&options.workload.ShortLivedRules, "short-lived-rules", false, "save charger caps under new ids and delete them after 5 s")
	flags.StringVar(&options.traceDirectory, "trace", "", "replay the trace in this `directory` instead of a generated workload")
	flags.StringVar(&options.newTraceDirectory, "write-trace", "", "write the workload as a trace to this `directory`")
	flags.StringVar(&options.newTopologyDirectory, "write-topology", "", "write only topology.json to this `directory`, and exit")
	flags.BoolVar(&options.isRunSkipped, "no-run", false, "exit after --write-trace")
	flags.BoolVar(&options.run.WritesInBulk, "bulk", false, "send routine writes in bulk requests, through the Go client's BulkWriter")
	flags.IntVar(&options.run.ConnectionCount, "connections", 0, "`count` of connections for routine writes (default: by rate and fleet)")
	flags.IntVar(&options.cluster.ServerCPUCount, "server-cpus", 0, "pin all servers together to this `count` of CPUs, and the simulators and the generator to the others")
	flags.BoolVar(&options.isVerificationSkipped, "no-verify", false, "leave the figures to a later \"bench report\"")
	addLocalClusterFlags(flags, &options.cluster, &options.run.HistoryDirectory)
	addZoneFlags(flags, &options.cluster.Zones)
	options.existing.addFlags(flags)
	addReportFlags(command, &options.verify, &options.isJSON)
	for _, name := range []string{"seed", "scale", "rate", "duration", "warm-up", "short-lived-rules", "meters", "offline-percent", "sites", "departures"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
	for _, name := range []string{"network", "data-dir", "base-port", "stores", "controllers", "gateways", "apis", "sims", "server-cpus", "zone-round-trip"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
		command.MarkFlagsMutuallyExclusive("token-file", name)
	}
	command.AddCommand(newBenchReportCommand(), newBenchMarkCommand(), newBenchBillingCommand(), newBenchNightCommand(), newBenchOfflineCommand())
	return command
}

func runBench(command *cobra.Command, options *benchOptions) error {
	if err := enterZones(command.Flags(), &options.cluster.Zones); err != nil {
		return err
	}
	if options.workload.Name == workload.Overload && !command.Flags().Changed("scale") {
		options.workload.Scale = workload.OverloadScale
	}
	if err := options.loadWorkload(); err != nil {
		return err
	}
	if options.newTopologyDirectory != "" {
		return options.run.Workload.WriteTopology(options.newTopologyDirectory)
	}
	if options.isRunSkipped {
		return nil
	}
	options.run.Progress = log.New(command.ErrOrStderr(), "", log.Ltime)
	if options.existing.isSelected() {
		if err := runOnExistingCluster(command.Context(), options); err != nil {
			return err
		}
		return reportRun(command, options)
	}
	if options.isVerificationSkipped && options.run.HistoryDirectory == "" {
		return errors.New("--no-verify requires --history-dir")
	}
	return withRunDirectory(command, &options.cluster.Directory, &options.run.HistoryDirectory, func() error {
		if err := bench.RunOnNewCluster(command.Context(), options.run, options.cluster); err != nil {
			return err
		}
		return reportRun(command, options)
	})
}

// loadWorkload sets o.run.Workload, and writes the trace if there is to be one.
func (o *benchOptions) loadWorkload() (err error) {
	if o.isRunSkipped && o.newTraceDirectory == "" {
		return errors.New("--no-run requires --write-trace")
	}
	if o.traceDirectory != "" {
		o.run.Workload, err = workload.ReadTrace(o.traceDirectory)
	} else {
		o.run.Workload, err = workload.Generate(o.workload)
	}
	if err != nil {
		return err
	}
	o.run.Workload.UseProtocol(o.cluster.Protocol)
	if o.newTraceDirectory == "" {
		return nil
	}
	return o.run.Workload.WriteTrace(o.newTraceDirectory)
}

func reportRun(command *cobra.Command, options *benchOptions) error {
	if options.isVerificationSkipped {
		options.run.Progress.Printf("not verified; the history is in %s", options.run.HistoryDirectory)
		return nil
	}
	options.run.Progress.Print("verifying the history")
	return printBenchResult(command, options.run.HistoryDirectory, options.verify, options.isJSON)
}
