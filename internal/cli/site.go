package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/controller"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/site"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

type siteOptions struct {
	gatewayOptions
	controller                      controller.Config
	lockDirectory, historyDirectory string
}

func newSiteCommand() *cobra.Command {
	options := siteOptions{controller: controller.Config{Reconciler: reconciler.DefaultConfig}}
	command := &cobra.Command{
		Use:   "site",
		Short: "Run a site node, which manages one depot from its LAN through outages",
		Long: `Be the controller and the gateway of the depot in the certificate, which needs site_node: true.
Without the store, the site goes on within the depot's offline limit. Each start needs the store.
On SIGINT or SIGTERM it returns the depot to the central controllers.`,
		Example: "  ampgrant site --credentials cluster/site-north/credentials --lock-dir /var/lib/ampgrant --listen :7430 --stores 10.0.0.1:7410,10.0.0.2:7410,10.0.0.3:7410",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSite(command.Context(), options) },
	}
	flags := command.Flags()
	options.node.AddFlags(flags)
	flags.StringVar(&options.listenAddress, "listen", "", "`address` to which native chargers connect")
	flags.StringVar(&options.lockDirectory, "lock-dir", "", "`directory` of the machine's lock file and of its unsent records, on a local disk. Never copy it to another machine")
	addStoresFlag(command, &options.storeAddresses)
	addReconcilerFlags(command, &options.controller, &options.historyDirectory)
	options.ocpp.addFlags(command)
	requireFlags(command, "listen", "lock-dir")
	return command
}

func runSite(ctx context.Context, options siteOptions) error {
	if err := checkReconcilerFlags(&options.controller); err != nil {
		return err
	}
	lock, err := site.AcquireLock(options.lockDirectory)
	if err != nil {
		return fmt.Errorf("--lock-dir: %w", err)
	}
	defer lock.Release()
	options.node.Role = pki.RoleSite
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
	config := site.Config{Controller: options.controller, Store: store, Lock: lock, SpoolDirectory: filepath.Join(options.lockDirectory, "spool")}
	config.Controller.Node, options.failureDomain = localNode, localNode.Name
	var release func()
	if config.Gateway, release, err = options.prepare(ctx, localNode, store); err != nil {
		return err
	}
	defer release()
	return runWithHistory(&config.Controller, options.historyDirectory, func() error { return site.Run(ctx, config) })
}
