package cli

import (
	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

func newBenchReportCommand() *cobra.Command {
	var options verify.Options
	var isJSON bool
	command := &cobra.Command{
		Use:     "report HISTORY_DIR",
		Short:   "Verify the history of an earlier benchmark and report its figures",
		Long:    "Verify the history of an earlier benchmark and report its figures. The files of several machines may be in subdirectories.",
		Example: "  ampgrant bench report history --json --series 100ms",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return printBenchResult(command, arguments[0], options, isJSON)
		},
	}
	addReportFlags(command, &options, &isJSON)
	return command
}

func printBenchResult(command *cobra.Command, historyDirectory string, options verify.Options, isJSON bool) error {
	result, err := bench.Evaluate(historyDirectory, options)
	if err != nil {
		return err
	}
	return printRunResult(command, result, isJSON)
}
