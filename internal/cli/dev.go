package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/fleetfile"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

type devOptions struct {
	cluster          localcluster.Config
	topologyFile     string
	isIdle, hasSites bool
}

func newDevCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster with simulated chargers on this machine",
		Long: `Run a whole cluster on loopback, each node as a child process, until SIGINT or SIGTERM.

Once the cluster is ready, DIR/cluster.json lists its addresses, its tokens and
each node's pid and command line. A node that is killed is not restarted. A
later run in the same directory resumes with all its data.`,
		Example: `  ampgrant dev
  ampgrant dev --topology depots.yaml --idle
  ampgrant dev --data-dir /tmp/second --base-port 8400 --network cellular`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDev(command, options) },
	}
	flags, config := command.Flags(), &options.cluster
	flags.StringVar(&config.Directory, "data-dir", operator.DefaultDevDirectory, "`directory` of the cluster's credentials, data and logs")
	flags.StringVar(&options.topologyFile, "topology", "", "YAML, JSON or CSV topology `file` (default: that of the previous run, or a demo fleet)")
	flags.BoolVar(&options.cluster.AllowLoosening, "allow-loosening", false, "save --topology with allow_loosening=true, as for a higher rating than in the previous run")
	flags.StringSliceVar(&config.RewiredChargerIDs, "confirm-rewired", nil, "save --topology with these `IDs` as confirm_rewired, for chargers that were on other circuits or phases in the previous run")
	flags.IntVar(&config.BasePort, "base-port", 7400, "`port` of the api; simulators start 50 above it (0: any free range)")
	flags.BoolVar(&options.isIdle, "idle", false, "start all chargers unplugged, with no plug churn and no departures")
	flags.BoolVar(&options.hasSites, "sites", false, "give each depot a site node, and an offline limit of 100% unless it has one")
	addNodeCountAndNetworkFlags(flags, config)
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the simulators")
	flags.StringVar(&config.HistoryDirectory, "history-dir", "", "record a history for verify and bench in this `directory`")
	return command
}

func runDev(command *cobra.Command, options devOptions) error {
	ctx, config := command.Context(), options.cluster
	fleet, isNewDemo, err := loadDevFleet(options)
	if config.Fleet = fleet; err != nil {
		return err
	}
	if err := checkFleetProtocol(config.Fleet, config.Protocol); err != nil {
		return err
	}
	if options.hasSites {
		localcluster.AddSites(fleet.Depots)
	}
	config.Churn = !options.isIdle
	config.OnUnexpectedExit = func(node *localcluster.Node, err error) {
		command.PrintErrf("%s exited (%v) and is not restarted; its log is %s\n", node.Name, err, node.LogFile)
	}
	command.PrintErrf("Starting a cluster in %s\n", config.Directory)
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return nil //nolint:nilerr // A signal during the start is an ordinary stop.
		}
		return err
	}
	// A history has no plans, so verify would expect equal sharing.
	if isNewDemo && config.Churn && config.HistoryDirectory == "" {
		if err := saveDemoPlanning(ctx, client.New(cluster.APIURL, cluster.Tokens[token.RoleOperator]), fleet, time.Now()); err != nil && ctx.Err() == nil {
			return errors.Join(fmt.Errorf("save the demo's departures: %w", err), cluster.Stop())
		}
	}
	printDevSummary(command.OutOrStdout(), cluster, config)
	<-ctx.Done()
	command.PrintErrln("Stopping the cluster")
	return cluster.Stop()
}

func loadDevFleet(options devOptions) (fleet *topology.Fleet, isNewDemo bool, err error) {
	if options.topologyFile != "" {
		fleet, err = fleetfile.Read(options.topologyFile)
		return fleet, false, err
	}
	fleet, err = fleetfile.Read(filepath.Join(options.cluster.Directory, localcluster.TopologyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		fleet = localcluster.NewDemoFleet()
		for _, charger := range workload.SelectOCPPChargers(fleet, options.cluster.Protocol) {
			charger.Protocol, charger.OCPP = topology.ProtocolOCPP, &topology.OCPPModel{Trust: topology.TrustLeased}
			charger.SettleSeconds = new(int32(5))
		}
		return fleet, true, nil
	}
	return fleet, false, err
}

// checkFleetProtocol keeps --protocol from having no effect on the fleet of a file or a previous run.
func checkFleetProtocol(fleet *topology.Fleet, protocol string) error {
	isOCPP := func(charger *topology.Charger) bool { return charger.Protocol == topology.ProtocolOCPP }
	hasOCPP := slices.ContainsFunc(workload.SelectOCPPChargers(fleet, workload.ProtocolOCPP16), isOCPP)
	if protocol != "" && hasOCPP != workload.HasOCPP(protocol) {
		return fmt.Errorf("--protocol %s converts only the demo fleet of a new --data-dir; in a topology, set each charger's protocol", protocol)
	}
	return nil
}

// printDevSummary names the token files instead of printing secrets.
func printDevSummary(output io.Writer, cluster *localcluster.Cluster, config localcluster.Config) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tPID\tADDRESS\tMETRICS")
	for _, node := range cluster.GetNodes() {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", node.Name, node.GetPID(), node.Address, node.MetricsURL)
	}
	fmt.Fprintf(table, "\nDashboard:\t%s/\n", cluster.APIURL)
	fmt.Fprintf(table, "OCPP chargers:\twss://%s/CHARGER\n", cluster.GetNodes(localcluster.RoleGateway)[0].OCPPAddress)
	fmt.Fprintf(table, "Admin token:\t%s\n", cluster.GetTokenPath(token.RoleAdmin))
	fmt.Fprintf(table, "Tokens and nodes:\t%s\n", cluster.GetManifestPath())
	fmt.Fprintf(table, "Logs:\t%s\n", filepath.Dir(cluster.GetNodes()[0].LogFile))
	table.Flush()
	if len(config.Fleet.Depots) > 0 {
		depotID := config.Fleet.Depots[0].ID
		curl := fmt.Sprintf(`curl -H "Authorization: Bearer $(cat %s)"`, quoteForShell(cluster.GetTokenPath(token.RoleOperator)))
		fmt.Fprintf(output, "\nCap depot %s at a quarter of its rating, and see the chargers' limits:\n", depotID)
		fmt.Fprintf(output, "  %s -X PUT '%s/v1/rules/demo?wait=enforced' -H 'Content-Type: application/json' -d '%s'\n",
			curl, cluster.APIURL, fmt.Sprintf(`{"tier": "operator", "scope": {"depot": %q}, "max_percent": 25}`, depotID))
		fmt.Fprintf(output, "  %s %s/v1/depots/%s/status\n", curl, cluster.APIURL, url.PathEscape(depotID))
	}
	printSiteHint(output, cluster)
	fmt.Fprintln(output, "\nThe cluster is ready. Press Ctrl-C to stop it.")
}

// printSiteHint prints nothing without sites.
func printSiteHint(output io.Writer, cluster *localcluster.Cluster) {
	sites := cluster.GetNodes(localcluster.RoleSite)
	if len(sites) == 0 {
		return
	}
	var storePIDs string
	for _, store := range cluster.GetNodes(localcluster.RoleStore) {
		storePIDs += fmt.Sprintf(" %d", store.GetPID())
	}
	fmt.Fprintf(output, "\nTake the sites offline, see depot %s go on without the store, and end the outage:\n", sites[0].DepotID)
	fmt.Fprintf(output, "  kill -STOP%s\n  curl -s %s | grep ^ampgrant_controller_deliveries\n  kill -CONT%[1]s\n", storePIDs, sites[0].MetricsURL)
}

func quoteForShell(text string) string {
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
