package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

func newBenchMarkCommand() *cobra.Command {
	kinds := []string{history.MarkerFaultStart, history.MarkerFaultEnd}
	return &cobra.Command{
		Use:     "mark HISTORY_DIR " + strings.Join(kinds, "|") + " DESCRIPTION",
		Short:   "Record the start or the end of a fault that you inject yourself",
		Example: `  ampgrant bench mark history fault_start "power off store-2"`,
		Args:    cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if !slices.Contains(kinds, arguments[1]) {
				return fmt.Errorf("marker kind %q is not one of %v", arguments[1], kinds)
			}
			writer, err := history.Create(arguments[0], "marker")
			if err != nil {
				return err
			}
			writer.Record(&historypb.Event{Marker: &historypb.Marker{Kind: arguments[1], Description: arguments[2]}})
			return writer.Close()
		},
	}
}
