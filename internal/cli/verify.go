package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

func newVerifyCommand() *cobra.Command {
	var options verify.Options
	var shard, exportDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify HISTORY_DIR",
		Short: "Check a recorded history against the promises P1 to P5",
		Long: `Checks every event of a history that bench or chaos recorded, and computes the
benchmark figures. Exits with 1 if a promise is violated or the history is invalid.`,
		Example: `  ampgrant verify history
  ampgrant verify history --json --series 100ms
  ampgrant verify history --shard 0/10 --export small && ampgrant verify small --shard 0/10`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var err error
			if options.Shard.Index, options.Shard.Count, err = parseShard(shard); err != nil {
				return err
			}
			if exportDirectory != "" {
				return verify.Export(arguments[0], exportDirectory, options.Shard)
			}
			report, err := verify.Check(arguments[0], options)
			if err != nil {
				return err
			}
			return printVerifyReport(command.OutOrStdout(), report, isJSON)
		},
	}
	flags := command.Flags()
	addReportFlags(command, &options, &isJSON)
	flags.DurationVar(&options.RecoveryTime, "recovery-time", verify.DefaultRecoveryTime, "time after a fault during which P4 does not apply")
	flags.BoolVar(&options.IsRunning, "running", false, "the files were copied from a running cluster: check only the time that all of them cover")
	flags.StringVar(&shard, "shard", "0/1", "check only every COUNT-th depot, as INDEX/COUNT")
	flags.StringVar(&exportDirectory, "export", "", "write a compressed copy of the history, or of the shard, to this new directory and check nothing")
	flags.BoolVar(&options.LatencyPerDepot, "latency-per-depot", false, "measure convergence for each depot of a change (flip)")
	flags.DurationVar(&options.FaultWindow, "fault-window", 0, "measure convergence only for changes this soon after a fault (failover)")
	flags.StringVar(&options.PlugDepotID, "plug-depot", "", "measure plug-to-limit only in this depot (hub)")
	flags.BoolVar(&options.ListCapExcesses, "cap-excesses", false, "with --json, list when the chargers exceeded safety and utility caps")
	flags.BoolVar(&options.MeasureRecovery, "measure-recovery", false, "measure the recovery from the first fault (storm)")
	return command
}

// printVerifyReport returns an error if the report has a violation.
func printVerifyReport(output io.Writer, report *verify.Report, isJSON bool) (err error) {
	if isJSON {
		err = json.NewEncoder(output).Encode(report)
	} else {
		_, err = fmt.Fprint(output, report.FormatFigures(), "\n", report.FormatPromises())
	}
	if err == nil && report.ViolationCount > 0 {
		return fmt.Errorf("the history has %d violations", report.ViolationCount)
	}
	return err
}
