package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addStoresFlag(command *cobra.Command, addresses *[]string) {
	command.Flags().StringSliceVar(addresses, "stores", nil, "`addresses` of the store nodes")
	requireFlags(command, "stores")
}

// parseShard parses the value of --shard, "INDEX/COUNT".
func parseShard(text string) (index, count int, err error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return 0, 0, fmt.Errorf("shard %q is not INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	return index, count, nil
}

func addReportFlags(command *cobra.Command, options *verify.Options, isJSON *bool) {
	command.Flags().BoolVar(isJSON, "json", false, "print one JSON object")
	command.Flags().DurationVar(&options.SeriesInterval, "series", 0, "add a latency time series with this `interval` to the JSON object")
}

func addWorkloadFlags(flags *pflag.FlagSet, config *workload.Config, defaultScale float64) {
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the fleet, the events and the faults")
	flags.Float64Var(&config.Scale, "scale", defaultScale, "`factor` of the depot count and the rates; 1 is 60,000 chargers")
	flags.Float64Var(&config.ChangesPerSecond, "rate", 0, "rule `changes` per second (default: 5,000 times the scale)")
	flags.BoolVar(&config.HasMeters, "meters", false, "give each transformer a base load, and send its reading once a second")
	flags.Int32Var(&config.OfflinePercent, "offline-percent", 0, "give each depot under load this `percent` of its rating as an offline limit")
	flags.BoolVar(&config.HasSites, "sites", false, "give each depot under load a site node; --network then applies to its uplink")
	flags.BoolVar(&config.HasDepartures, "departures", false, "give each charger under load a departure, and change one in 600 in each second")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "length of the run, without start and warm-up")
}

func addLocalClusterFlags(flags *pflag.FlagSet, config *localcluster.Config, historyDirectory *string) {
	addNodeCountAndNetworkFlags(flags, config)
	flags.StringVar(historyDirectory, "history-dir", "", "keep the history in this `directory`")
	flags.StringVar(&config.Directory, "data-dir", "", "keep the cluster's data and logs in this `directory`")
	flags.IntVar(&config.BasePort, "base-port", 0, "first `port` of the cluster (default: any free range)")
}

// addNodeCountAndNetworkFlags adds the flags that dev, bench and chaos share.
func addNodeCountAndNetworkFlags(flags *pflag.FlagSet, config *localcluster.Config) {
	flags.IntVar(&config.StoreCount, "stores", 0, "`count` of store nodes: 1, 3 or 5 (default 3; a resumed cluster keeps its count)")
	flags.IntVar(&config.ControllerCount, "controllers", 0, "`count` of controllers (default: 2, or 3 above 40,000 chargers)")
	flags.IntVar(&config.GatewayCount, "gateways", 0, "`count` of gateways (default: by fleet size, at least 2)")
	flags.IntVar(&config.APICount, "apis", 0, "`count` of api nodes (default: 1 for dev, 2 for chaos, by workload and rate for bench)")
	flags.IntVar(&config.SimulatorCount, "sims", 0, "`count` of simulators (default: one for each 10,000 chargers)")
	flags.Func("protocol", "`name` of what the simulated chargers speak: "+strings.Join(workload.Protocols, ", ")+" (default native)", func(value string) error {
		config.Protocol = value
		return workload.CheckProtocol(value)
	})
	flags.StringVar(&config.Network, "network", "none", "`profile` of the chargers' links: none, cellular or lossy")
}
