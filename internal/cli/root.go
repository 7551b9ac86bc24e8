// Package cli defines the ampgrant commands and their flags, one file for each.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Execute runs the command that arguments name and returns its exit code.
// SIGINT and SIGTERM cancel the command's context.
func Execute(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ampgrant:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "ampgrant",
		Short:         "Leased current limits for chargers behind shared fuses",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newAPICommand())
	root.AddCommand(newControllerCommand())
	root.AddCommand(newDevCommand())
	root.AddCommand(newInitCommand())
	root.AddCommand(newStoreCommand())
	root.AddCommand(newSimCommand())
	root.AddCommand(newGatewayCommand())
	root.AddCommand(newBenchCommand())
	root.AddCommand(newChaosCommand())
	root.AddCommand(newVerifyCommand())
	return root
}
