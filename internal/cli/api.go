package cli

import (
	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/api"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

func newAPICommand() *cobra.Command {
	var options node.Options
	var config api.Config
	command := &cobra.Command{
		Use:   "api",
		Short: "Run an api node, which serves the REST API",
		Long: "Serve the REST API. An api node keeps no state on disk, and any number may run.\n" +
			"On SIGINT or SIGTERM it stops accepting connections and finishes the requests in progress.",
		Example: "  ampgrant api --credentials cluster/api-1 --listen :7400 --tls-cert api.crt --tls-key api.key \\\n" +
			"    --stores 10.0.0.1:7410,10.0.0.2:7410,10.0.0.3:7410",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Role = pki.RoleAPI
			if config.Node, err = node.Start(options); err != nil {
				return err
			}
			defer config.Node.Close()
			return api.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7400", "`address` to which clients connect; without TLS, a loopback address")
	addStoresFlag(command, &config.StoreAddresses)
	flags.StringVar(&config.TLSCertificateFile, "tls-cert", "", "PEM `file` with the certificate chain for HTTPS")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM `file` with the private key for HTTPS")
	config.SignOn.AddFlags(flags)
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}
