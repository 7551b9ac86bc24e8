package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/provision"
)

func newInitSiteCommand(directory *string) *cobra.Command {
	var name string
	var options pki.LeafOptions
	command := &cobra.Command{
		Use:   "site DEPOT",
		Short: "Issue the credentials of a depot's site node",
		Long: `Issue credentials that are valid only for DEPOT, with the authority in --output-dir.

Native chargers verify the server name that the command prints, and OCPP chargers one
of --hosts. No other node may have these, so that a stolen key passes at no other depot.`,
		Example: "  ampgrant init site north --hosts north.depots.example.com",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.DepotID = arguments[0]
			if err := topology.ValidateID("DEPOT", options.DepotID); err != nil {
				return err
			}
			files, name := provision.Directory(*directory), cmp.Or(name, provision.GetDefaultSiteName(options.DepotID))
			if err := provision.AddNode(files, pki.RoleSite, name, options); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Copy %s to the machine at %s, and pass it to \"ampgrant site\" as --credentials.\n"+
				"Its native chargers verify the server name %s.\n", files.GetCredentialsPath(name), options.DepotID, pki.GetSiteServerName(name))
			return err
		},
	}
	command.Flags().StringVar(&name, "name", "", "`name` of the node, from which its server name follows (default: site-DEPOT)")
	command.Flags().StringSliceVar(&options.Hosts, "hosts", nil, "DNS `names` and IP addresses of the site node, for chargers that verify them, as with OCPP")
	addValidityFlag(command, &options)
	return command
}
