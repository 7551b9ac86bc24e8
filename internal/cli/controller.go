package cli

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/controller"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

func newControllerCommand() *cobra.Command {
	var options node.Options
	var historyDirectory string
	config := controller.Config{Reconciler: reconciler.DefaultConfig}
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller, which grants limits to the chargers of its depots",
		Long: "Own the depots that the store assigns, and move their chargers to their targets.\n" +
			"A controller keeps no state on disk. On SIGINT or SIGTERM it hands its depots to the others.",
		Example: "  ampgrant controller --credentials cluster/controller-1 --listen 10.0.0.4:7420 --stores 10.0.0.1:7410,10.0.0.2:7410,10.0.0.3:7410",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := checkReconcilerFlags(&config); err != nil {
				return err
			}
			if err := checkAdvertisedAddress(config.AdvertisedAddress); err != nil {
				return err
			}
			options.Role = pki.RoleController
			if config.Node, err = node.Start(options); err != nil {
				return err
			}
			defer config.Node.Close()
			return runWithHistory(&config, historyDirectory, func() error { return controller.Run(command.Context(), config) })
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` to which gateways and api nodes connect")
	flags.StringVar(&config.AdvertisedAddress, "advertise", "", "`address` at which other nodes reach --listen (default: the same)")
	addStoresFlag(command, &config.StoreAddresses)
	addReconcilerFlags(command, &config, &historyDirectory)
	requireFlags(command, "listen")
	return command
}

func addReconcilerFlags(command *cobra.Command, config *controller.Config, historyDirectory *string) {
	flags := command.Flags()
	flags.StringVar(historyDirectory, "history-dir", "", "`directory` in which to record a history for \"ampgrant verify\"")
	flags.DurationVar(&config.Reconciler.Delivery.AcknowledgementTimeout, "acknowledgement-timeout", config.Reconciler.Delivery.AcknowledgementTimeout,
		"time after which neighbours are lowered to cover for a charger whose limit is not in force")
}

func checkReconcilerFlags(config *controller.Config) error {
	if timeout := config.Reconciler.Delivery.AcknowledgementTimeout; timeout <= 0 {
		return fmt.Errorf("--acknowledgement-timeout %v must be positive", timeout)
	}
	return nil
}

// runWithHistory sets config.Recorder for the duration of run, unless historyDirectory is empty.
func runWithHistory(config *controller.Config, historyDirectory string, run func() error) error {
	if historyDirectory == "" {
		return run()
	}
	writer, err := history.Create(historyDirectory, config.Node.Name)
	if err != nil {
		return err
	}
	config.Recorder = writer
	return errors.Join(run(), writer.Close())
}

// checkAdvertisedAddress refuses an address at which each node would dial its own machine.
func checkAdvertisedAddress(address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("--advertise %q names no host that other nodes can dial; with the systemd unit, set HOST_ADDRESS in ampgrant.env", address)
	}
	return nil
}
