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
			"On SIGINT or SIGTERM it sends its chargers to the other gateways within two seconds.",
		Example: "  ampgrant gateway --credentials cluster/gateway-1 --listen :7430 --stores 10.0.0.1:7410,10.0.0.2:7410,10.0.0.3:7410",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runGateway(command.Context(), options) },
	}
	flags := command.Flags()
	options.node.AddFlags(flags)
	flags.StringVar(&options.listenAddress, "listen", "", "`address` to which chargers connect, over TCP and UDP")
	flags.StringVar(&options.failureDomain, "failure-domain", "", "`name` shared by gateways that can fail together, such as a rack (default: this machine)")
	addStoresFlag(command, &options.storeAddresses)
	flags.IntVar(&options.maxConnections, "max-connections", 0, "most connections of chargers (default: just under the open-file limit)")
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
	ocppConfig, err := options.ocpp.load(ctx, localNode)
	if err != nil {
		return err
	}
	if ocppConfig != nil && ocppConfig.Server.Upstream != nil {
		outbox := store.NewRecordClient()
		defer outbox.Close()
		ocppConfig.Server.Upstream.Outbox = outbox
	}
	listener, err := gateway.Listen(ctx, options.listenAddress)
	if err != nil {
		return err
	}
	extensionCtx, stopExtensions := context.WithCancel(ctx)
	defer stopExtensions()
	go store.ExtendCertificates(extensionCtx, localNode)
	if ocppConfig != nil {
		if ocppConfig.Server.Passwords == nil {
			ocppConfig.Server.Passwords = passwordfile.NewEmpty()
		}
		go store.WatchPasswords(extensionCtx, ocppConfig.Server.Passwords.SetStored)
	}
	return gateway.Run(ctx, gateway.Config{
		Node: localNode, Listener: listener, Directory: store, MaxConnections: options.maxConnections, FailureDomain: options.failureDomain, OCPP: ocppConfig,
	})
}
