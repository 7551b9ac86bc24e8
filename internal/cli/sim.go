package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/fleetfile"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

// simOptions holds the flags that need loading or parsing, beside the others in config.
type simOptions struct {
	node         node.Options
	config       sim.Config
	topologyPath string
	tokenPath    string
	shard        string
	network      string
	sites        []string
}

func newSimCommand() *cobra.Command {
	var options simOptions
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run simulated chargers",
		Long: "Run the chargers of a topology file, each with its own TLS connection, clock and persistent state.\n" +
			"--credentials is the directory of the charger issuer.",
		Example: `  ampgrant sim --credentials cluster/charger-issuer --topology fleet.yaml --shard 0/4 \
    --gateways 10.0.0.1:7430,10.0.0.2:7430 --listen 127.0.0.1:7450 --token-file admin.token --data-dir sim-0`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSim(command.Context(), options) },
	}
	flags := command.Flags()
	options.node.AddFlags(flags)
	flags.StringVar(&options.topologyPath, "topology", "", "topology `file` (YAML, JSON or CSV)")
	flags.StringVar(&options.shard, "shard", "0/1", "run part `INDEX/COUNT` of the fleet; INDEX starts at 0")
	flags.StringSliceVar(&options.config.GatewayAddresses, "gateways", nil, "`addresses` of the gateways")
	flags.StringSliceVar(&options.config.OCPPGatewayAddresses, "ocpp-gateways", nil, "`addresses` of the gateways' --ocpp-listen")
	flags.StringSliceVar(&options.sites, "sites", nil, "site nodes, as `DEPOT=NAME=ADDRESS=OCPP_ADDRESS`; their chargers prefer them, and get no --network")
	flags.StringVar((*string)(&options.config.OCPPVersion), "ocpp-version", "", "`version` of the OCPP chargers: ocpp1.6 or ocpp2.0.1 (default: half each)")
	flags.StringVar(&options.config.ListenAddress, "listen", "", "loopback `address` of the control API")
	flags.StringVar(&options.tokenPath, "token-file", "", "`file` with the bearer token of the control API")
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "`directory` of the chargers' keys, boot ids and fallbacks")
	flags.StringVar(&options.config.HistoryDirectory, "history-dir", "", "`directory` in which to record a history for \"ampgrant verify\"")
	flags.StringVar(&options.network, "network", "none", "network `profile`: none, cellular or lossy")
	flags.Uint64Var(&options.config.Seed, "seed", 1, "seed of delays, losses and churn")
	flags.BoolVar(&options.config.Churn, "churn", false, "make vehicles arrive, charge and leave")
	flags.BoolVar(&options.config.IsSinglePath, "single-path", false, "open no standby sessions, like firmware without a second path")
	requireFlags(command, "topology", "gateways", "listen", "token-file", "data-dir")
	return command
}

func runSim(ctx context.Context, options simOptions) (err error) {
	config := options.config
	if err := loadShard(&config, options.topologyPath, options.shard, options.sites); err != nil {
		return err
	}
	if config.Network, err = sim.GetNetworkProfile(options.network); err != nil {
		return err
	}
	if config.AdminToken, err = operator.ReadTokenFile(options.tokenPath); err != nil {
		return err
	}
	if config.Issuer, err = pki.LoadChargerIssuer(options.node.CredentialsDirectory); err != nil {
		return err
	}
	// A simulator is not a node of the cluster, so it has no node certificate.
	options.node.CredentialsDirectory = ""
	if config.Node, err = node.Start(options.node); err != nil {
		return err
	}
	defer config.Node.Close()
	return sim.Run(ctx, config)
}

func loadShard(config *sim.Config, topologyPath, shardText string, siteTexts []string) error {
	index, count, err := parseShard(shardText)
	if err != nil {
		return err
	}
	fleet, err := fleetfile.Read(topologyPath)
	if err != nil {
		return err
	}
	config.Chargers, config.VoltagesByCharger = sim.Shard{Index: index, Count: count}.SelectChargers(fleet), map[string]int32{}
	config.Homes = sim.AssignHomes(fleet, config.Chargers)
	sitesByDepot := map[string]sim.Site{}
	for _, text := range siteTexts {
		depotID, site, err := sim.ParseSite(text)
		if sitesByDepot[depotID] = site; err != nil {
			return err
		}
	}
	config.SitesByCharger = map[string]sim.Site{}
	for _, depot := range fleet.Depots {
		for _, charger := range depot.Chargers {
			if site, exists := sitesByDepot[depot.ID]; exists {
				config.SitesByCharger[charger.ID] = site
			}
			if depot.Voltage != nil {
				config.VoltagesByCharger[charger.ID] = *depot.Voltage
			}
		}
	}
	return nil
}
