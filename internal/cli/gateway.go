package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

type gatewayOptions struct {
	node           node.Options
	listenAddress  string
	storeAddresses []string
	maxConnections int
	failureDomain  string
	ocpp           ocppOptions
}

func newGatewayCommand() *cobra.Command {
	var options gatewayOptions
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which connects chargers to their depots' controllers",
		Long: "Accept chargers over mutual TLS and relay their frames. A gateway keeps no state on disk.\n" +
			"On SIGINT or SIGTERM it sends its chargers to the other gateways within 15 s.",
		Example: "  ampgrant gateway --credentials cluster/gateway-1 --listen :7430 --stores 10.0.0.1:7410,10.0.0.2:7410,10.0.0.3:7410",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runGateway(command.Context(), options) },
	}
	flags := command.Flags()
	options.node.AddFlags(flags)
	flags.StringVar(&options.listenAddress, "listen", "", "`address` to which chargers connect, over TCP and UDP")
	flags.StringVar(&options.failureDomain, "failure-domain", "", "`name` shared by gateways that can fail together, such as a rack (default: this machine)")
	addStoresFlag(command, &options.storeAddresses)
	flags.IntVar(&options.maxConnections, "max-connections", 0, "most connections of chargers (default: just under the open-file limit, or half of it with --csms)")
	options.ocpp.addFlags(command)
	requireFlags(command, "listen")
	return command
}

func runGateway(ctx context.Context, options gatewayOptions) error {
	options.node.Role = pki.RoleGateway
	localNode, err := node.Start(options.node)
	if err != nil {
		return err
	}
	defer localNode.Close()
	store, err := storeclient.New(localNode, options.storeAddresses)
	if err != nil {
		return err
	}
	defer store.Close()
	config, release, err := options.prepare(ctx, localNode, store)
	if err != nil {
		return err
	}
	defer release()
	return gateway.Run(ctx, config)
}

// prepare opens the listeners, and keeps the certificate and the passwords current until release is called.
func (o *gatewayOptions) prepare(ctx context.Context, localNode *node.Node, store *storeclient.Client) (config gateway.Config, release func(), err error) {
	config = gateway.Config{Node: localNode, Directory: store, MaxConnections: o.maxConnections, FailureDomain: o.failureDomain}
	if config.OCPP, err = o.ocpp.load(ctx, localNode); err != nil {
		return config, nil, err
	}
	if config.Listener, err = gateway.Listen(ctx, o.listenAddress); err != nil {
		return config, nil, err
	}
	ctx, stopWatches := context.WithCancel(ctx)
	go store.ExtendCertificates(ctx, localNode)
	if config.OCPP == nil {
		return config, stopWatches, nil
	}
	server := &config.OCPP.Server
	if server.Passwords == nil {
		server.Passwords = passwordfile.NewEmpty()
	}
	server.Passwords.ExpectStored()
	go store.WatchPasswords(ctx, server.Passwords.SetStored)
	if server.Upstream == nil {
		return config, stopWatches, nil
	}
	outbox := store.NewRecordClient()
	server.Upstream.Outbox = outbox
	return config, func() { stopWatches(); outbox.Close() }, nil
}
