package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/testbed/zones"
)

// zoneFlagNames starts with the flag that the others need.
var zoneFlagNames = []string{"zone-round-trip", "zone-jitter", "zone-loss", "zone-rate", "zone-near-round-trip", "congestion-control"}

func addZoneFlags(flags *pflag.FlagSet, config *zones.Config) {
	flags.DurationVar(&config.RoundTrip, "zone-round-trip", 0, "put the servers into three zones with this round trip between them (needs root)")
	flags.DurationVar(&config.Jitter, "zone-jitter", 0, "most that is added to a round trip between zones (default: a tenth of it)")
	flags.Float64Var(&config.LossPercent, "zone-loss", 0, "`percent` of the packets between zones that are lost")
	flags.Float64Var(&config.MegabitsPerSecond, "zone-rate", 0, "`Mbit/s` in each direction between two zones (default: no limit)")
	flags.DurationVar(&config.NearRoundTrip, "zone-near-round-trip", 0, "give the first two zones this round trip, without loss or a limit")
	flags.StringVar(&config.CongestionControl, "congestion-control", "cubic", "TCP's `algorithm` between zones: "+strings.Join(zones.CongestionControls, " or "))
}

// enterZones must precede everything that the command creates, since it executes the program again if there are zones.
func enterZones(flags *pflag.FlagSet, config *zones.Config) error {
	if !config.IsEnabled() {
		for _, name := range zoneFlagNames[1:] {
			if flags.Changed(name) {
				return fmt.Errorf("--%s requires a --zone-round-trip above 0", name)
			}
		}
		return nil
	}
	if !flags.Changed("zone-jitter") {
		config.Jitter = config.RoundTrip / 10
	}
	if err := config.Validate(); err != nil {
		return err
	}
	return zones.EnterNamespace()
}

func newZoneRelayCommand() *cobra.Command {
	return &cobra.Command{
		Use:     zones.RelayCommand,
		Short:   "Forward the packets between zones, as a child of bench or chaos",
		Args:    cobra.NoArgs,
		Example: "  ampgrant bench --zone-round-trip 20ms   # starts it",
		Hidden:  true,
		RunE: func(command *cobra.Command, _ []string) error {
			return zones.RunRelay(command.InOrStdin(), command.OutOrStdout())
		},
	}
}
