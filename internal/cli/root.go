// Package cli defines the ampgrant commands and their flags, one file for each.
// The operator's client is in the package operator.
package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
)

const (
	nodeGroupTitle = "Run a node:"
	testGroupTitle = "Test:"
)

// Execute runs the command that arguments name and returns its exit code.
// SIGINT and SIGTERM cancel the command's context.
func Execute(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	return executeCommand(ctx, root)
}

func executeCommand(ctx context.Context, root *cobra.Command) (exitCode int) {
	// Cobra has no type for usage errors. They are those that precede RunE.
	hasRun := false
	visitCommands(root, func(command *cobra.Command) {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				hasRun = true
				return run(command, arguments)
			}
		}
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	root.PrintErr("ampgrant: ")
	for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
		root.PrintErrln(operator.EscapeText(strings.ReplaceAll(line, "\t", "  ")))
	}
	if hasRun {
		return operator.GetExitCode(err)
	}
	root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	return operator.ExitUsage
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "ampgrant",
		Short: "Leased current limits for chargers behind shared fuses",
		Long: `Leased current limits for chargers behind shared fuses.

Exit codes: 0 success, 1 other failure, 2 usage, 3 refused, 4 unavailable or
outcome unknown, 5 saved but not enforced.`,
		Example: `  ampgrant dev     # a demo cluster; then, in a second terminal:
  ampgrant status
  ampgrant rule set demo --tier operator --depot north --max-percent 25 --wait
  ampgrant explain north-001`,
		Version:           getVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: checkArguments,
	}
	addCommandGroup(root, "Set up:", newDevCommand(), newInitCommand(), newChargerCommand())
	addCommandGroup(root, "Operate:", operator.NewCommands()...)
	addCommandGroup(root, nodeGroupTitle, newStoreCommand(), newControllerCommand(), newGatewayCommand(), newSiteCommand(), newAPICommand())
	addCommandGroup(root, testGroupTitle, newSimCommand(), newBenchCommand(), newChaosCommand(), newVerifyCommand(), newZoneRelayCommand())
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		visitCommands(command, refuseUnknownSubcommands)
	}
	visitCommands(root, wrapFlagValues)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// refuseUnknownSubcommands makes a parent command runnable. Otherwise cobra
// answers an unknown subcommand below the root with help and exit code 0.
func refuseUnknownSubcommands(command *cobra.Command) {
	if !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

// getVersion returns the tag or pseudo-version that the Go toolchain recorded.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
