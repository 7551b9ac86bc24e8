// Package operator defines the commands with which an operator inspects and
// changes a cluster. All but offline validation and recovery use the REST API.
package operator

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The annotations that exempt a flag from a check of the root command.
const (
	// RepeatableAnnotation marks a function flag that accumulates its values.
	RepeatableAnnotation = "ampgrant_repeatable"
	// AllowsEmptyAnnotation marks a flag whose empty value selects nothing.
	AllowsEmptyAnnotation = "ampgrant_allows_empty"
)

// NewCommands returns the top-level commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(), newExplainCommand(), newRuleCommand(), newTopologyCommand(), newTokenCommand(), newClusterCommand(),
		newDeviceCommand(), newKeyCommand(), newMeterCommand(), newShortfallsCommand(), newBillingCommand(),
		newDepartureCommand(), newVehicleCommand(), newPlanCommand(), newTariffCommand(), newReadinessCommand(),
		newEnergyCommand(), newSessionsCommand(), newEventsCommand(), newPasswordCommand(), newLoginCommand(), newLogoutCommand(), newOpenADRCommand(),
	}
}

// session is the state of one invocation of a command that uses the API.
type session struct {
	printer
	connection connectionOptions
	api        *client.Client
	// rewritesDocuments is set if a rule or topology that the command reads is replaced, or printed
	// to be applied later. An unknown field is then an error, and otherwise a warning.
	rewritesDocuments bool
	// shouldWait and waitTimeout are set by the flags of addWaitFlags.
	shouldWait  bool
	waitTimeout time.Duration
	// isDistantDepot caches listDistantDepots during a wait.
	isDistantDepot map[string]bool
}

type runFunc func(ctx context.Context, arguments []string) error

// bindCommand adds the connection and output flags to command, and makes it
// create the client and call run.
func (s *session) bindCommand(command *cobra.Command, run runFunc) *cobra.Command {
	s.connection.addFlags(command.Flags())
	return s.bindOfflineCommand(command, func(ctx context.Context, arguments []string) (err error) {
		if command.Flags().Changed("wait-timeout") && !s.shouldWait {
			return newExitError(ExitUsage, "--wait-timeout needs --wait")
		}
		if s.api, err = s.connection.newClient(s.getWaitTimeout()); err != nil {
			return &exitError{code: ExitUsage, cause: err}
		}
		if !s.rewritesDocuments {
			s.api.OnUnknownField = func(err error) { command.PrintErrln("Warning: the output omits a field:", EscapeText(err.Error())) }
		}
		return run(ctx, arguments)
	})
}

// newGroupCommand returns a command whose examples are its subcommands' first ones.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	var examples []string
	for _, subcommand := range subcommands {
		example, _, _ := strings.Cut(subcommand.Example, "\n")
		examples = append(examples, example)
	}
	command := &cobra.Command{Use: name, Short: summary, Example: strings.Join(examples, "\n")}
	command.AddCommand(subcommands...)
	return command
}
