package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newClusterClockCommand() *cobra.Command {
	return newGroupCommand("clock", "Compare and correct the clock by which rules start and end", newClockStatusCommand(), newClockCorrectCommand())
}

func newClockStatusCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "status",
		Short:   "Compare the store's clock with the wall clock of each node",
		Example: "  ampgrant cluster clock status",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error { return s.printClock(ctx) })
}

func newClockCorrectCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:   "correct stores|controllers",
		Short: "Set the store's clock to the median of the stores or of the controllers",
		Long: `Set the store's clock to the median of the stores or of the controllers, and ignore the other
source until it agrees again. A step forward ends the rules that have ended by the new time.

This is needed only if the wrong wall clocks cannot be set. Once both sources agree, the store corrects itself.`,
		Example:   "  ampgrant cluster clock correct controllers",
		ValidArgs: []string{client.ClockSourceStores, client.ClockSourceControllers},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}, func(ctx context.Context, arguments []string) error {
		if err := s.api.CorrectClock(ctx, arguments[0]); err != nil {
			return err
		}
		if err := s.printClock(ctx); err != nil {
			return markPartialChange(fmt.Errorf("corrected the clock, but reading it failed: %w", err))
		}
		return nil
	})
}

func (s *session) printClock(ctx context.Context) error {
	status, err := s.api.GetClock(ctx)
	if err != nil {
		return err
	}
	return s.printResult(status, func(r *report) { r.addClockStatus(status) })
}

func (r *report) addClockStatus(status *client.ClockStatus) {
	r.addLine("The store's clock reads %s. Corrections: %d.", status.Time.Format(time.RFC3339), status.CorrectionCount)
	if status.Disputed {
		r.addLine("The clocks disagree, so rules start %s early and end %s late. Set the wrong clocks, or run 'ampgrant cluster clock correct'.",
			convertClockSeconds(status.LeadSeconds), convertClockSeconds(status.LagSeconds))
	}
	if !status.Verified {
		r.addLine("It has been started from the stores' wall clocks, and waits for a comparison with a controller's.")
	}
	if status.OverruledSource != "" {
		r.addLine("The %s are overruled until they agree again.", status.OverruledSource)
	}
	r.startTable("CLOCK", "ROLE", "AHEAD BY")
	r.addRow(client.ClockSourceStores, "median", formatClockOffset(status.StoresOffsetSeconds))
	r.addRow(client.ClockSourceControllers, "median", formatClockOffset(status.ControllersOffsetSeconds))
	for _, node := range status.Nodes {
		r.addRow(node.Name, node.Role, formatClockOffset(&node.OffsetSeconds))
	}
}

func formatClockOffset(seconds *float64) string {
	if seconds == nil {
		return "unknown"
	}
	return convertClockSeconds(*seconds).String()
}

func convertClockSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}
