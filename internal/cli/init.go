package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/provision"
)

const defaultInitDirectory = "ampgrant-cluster"

func newInitCommand() *cobra.Command {
	var directory string
	var stores, controllers, gateways, apis []string
	var options pki.LeafOptions
	command := &cobra.Command{
		Use:   "init --stores NAME=HOST:PORT,...",
		Short: "Create the credentials, tokens and store data of a new cluster",
		Long: `Create a new cluster in an empty directory: the certificate authorities, one
subdirectory for each node, and one token for each role. Nothing is overwritten.

Each store's data directory is for its first start only. Never copy it again: a
store that has lost its disk starts with an empty directory and --peers.`,
		Example: `  ampgrant init --stores store-1=10.0.0.1:7410,store-2=10.0.0.2:7410,store-3=10.0.0.3:7410
  ampgrant init node gateway gateway-3
  ampgrant init charger north-001 north-001.csr > north-001.crt`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodes, err := parseStoreSpecs(stores)
			if err != nil {
				return err
			}
			nodes = appendNodeSpecs(nodes, pki.RoleController, controllers)
			nodes = appendNodeSpecs(nodes, pki.RoleGateway, gateways)
			nodes = appendNodeSpecs(nodes, pki.RoleAPI, apis)
			for index := range nodes {
				nodes[index].Certificate = options
			}
			if err := provision.Create(provision.Directory(directory), nodes); err != nil {
				return err
			}
			return printInitSummary(command.OutOrStdout(), provision.Directory(directory), nodes)
		},
	}
	command.PersistentFlags().StringVar(&directory, "output-dir", defaultInitDirectory, "`directory` of the cluster's files")
	flags := command.Flags()
	addStoresFlag(command, &stores)
	flags.StringSliceVar(&controllers, "controllers", []string{"controller-1", "controller-2"}, "`names` of the controllers")
	flags.StringSliceVar(&gateways, "gateways", []string{"gateway-1", "gateway-2"}, "`names` of the gateways")
	flags.StringSliceVar(&apis, "apis", []string{"api-1"}, "`names` of the api nodes")
	for _, name := range []string{"controllers", "gateways", "apis"} {
		cobra.CheckErr(flags.SetAnnotation(name, operator.AllowsEmptyAnnotation, nil))
	}
	addValidityFlag(command, &options)
	addGatewayHostsFlag(command, &options)
	command.AddCommand(newInitFromSecretCommand(), newInitNodeCommand(&directory), newInitSiteCommand(&directory), newInitChargerCommand(&directory), newInitChargersCommand(&directory),
		newInitChargerPasswordCommand(&directory), newInitRenewCommand(&directory), newInitRotateCommand(&directory))
	return command
}

func newInitNodeCommand(directory *string) *cobra.Command {
	var options pki.LeafOptions
	command := &cobra.Command{
		Use:   "node ROLE NAME",
		Short: "Issue the credentials of a further store, controller, gateway or api node",
		Long: `Issue the credentials of a further node, with the authority in --output-dir.

A further store gets no data directory. It joins through "ampgrant cluster".
Without --gateway-hosts, a gateway gets those of the other gateways in --output-dir.`,
		Example: "  ampgrant init node controller controller-3",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			files, role, name := provision.Directory(*directory), pki.Role(arguments[0]), arguments[1]
			if err := provision.AddNode(files, role, name, options); err != nil {
				return err
			}
			if role == pki.RoleGateway {
				hosts, err := pki.ReadGatewayHosts(files.GetCredentialsPath(name))
				if err != nil {
					return err
				}
				fmt.Fprintf(command.ErrOrStderr(), "Its --gateway-hosts, which OCPP chargers verify: %s.\n", cmp.Or(strings.Join(hosts, ", "), "none"))
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Copy %s to the host of %s, and pass it as --credentials.\n", files.GetCredentialsPath(name), name)
			return err
		},
	}
	addValidityFlag(command, &options)
	addGatewayHostsFlag(command, &options)
	return command
}

func parseStoreSpecs(stores []string) ([]provision.NodeSpec, error) {
	var nodes []provision.NodeSpec
	for _, store := range stores {
		name, address, ok := strings.Cut(store, "=")
		if !ok {
			return nil, fmt.Errorf("--stores entry %q is not NAME=HOST:PORT", store)
		}
		nodes = append(nodes, provision.NodeSpec{Role: pki.RoleStore, Name: name, Address: address})
	}
	return nodes, nil
}

func appendNodeSpecs(nodes []provision.NodeSpec, role pki.Role, names []string) []provision.NodeSpec {
	for _, name := range names {
		nodes = append(nodes, provision.NodeSpec{Role: role, Name: name})
	}
	return nodes
}

func printInitSummary(output io.Writer, directory provision.Directory, nodes []provision.NodeSpec) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "COPY\tTO\tAS")
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\thost of %s\tampgrant %s --credentials\n", directory.GetCredentialsPath(node.Name), node.Name, node.Role)
		if node.Role == pki.RoleStore {
			fmt.Fprintf(table, "%s\thost of %s, once\tampgrant store --data-dir\n", directory.GetDataPath(node.Name), node.Name)
		}
	}
	fmt.Fprintf(table, "%s\tthe clients\tbearer tokens, one for each role\n", directory.GetTokensPath())
	fmt.Fprintf(table, "%s\twhere chargers are provisioned\tinput of \"ampgrant init charger\", or ampgrant sim --credentials\n", directory.GetChargerIssuerPath())
	fmt.Fprintf(table, "%s\toffline storage\tinput of \"ampgrant init node\", \"renew\" and \"rotate\"\n", directory.GetAuthorityPath())
	return table.Flush()
}
