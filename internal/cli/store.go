package cli

import (
	"context"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

type storeOptions struct {
	node          node.Options
	listenAddress string
	config        store.Config
}

func newStoreCommand() *cobra.Command {
	var options storeOptions
	command := &cobra.Command{
		Use:   "store",
		Short: "Run a member of the replicated store",
		Long: "Replicate the topology, rules, depot owners and charger ceilings with Raft.\n" +
			"Only 'ampgrant init' creates a cluster. With an empty data directory, the member rejoins through --peers.\n" +
			"On SIGINT or SIGTERM a leader first transfers its leadership.",
		Example: "  ampgrant store --credentials cluster/store-1 --listen :7410 --data-dir /var/lib/ampgrant --runtime-dir /run/ampgrant",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runStore(command.Context(), options) },
	}
	flags := command.Flags()
	options.node.AddFlags(flags)
	flags.StringVar(&options.listenAddress, "listen", "", "`address` to which all other nodes connect")
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "`directory` of the log and the snapshots")
	flags.StringVar(&options.config.RuntimeDirectory, "runtime-dir", "",
		"`directory` on tmpfs, with which a restarted process proves that its disk is current")
	flags.StringToStringVar(&options.config.Peers, "peers", nil, "the members as `name=address` pairs, for a rejoin with an empty disk")
	flags.DurationVar(&options.config.ControllerTimeout, "controller-timeout", store.DefaultControllerTimeout,
		"silence after which a controller's depots move to the others")
	flags.DurationVar(&options.config.HeartbeatInterval, "heartbeat-interval", replica.DefaultHeartbeatInterval,
		"interval of the leader's heartbeats; the same on all members")
	flags.DurationVar(&options.config.ElectionTimeout, "election-timeout", replica.DefaultElectionTimeout,
		"silence after which the leader is replaced; the same on all members")
	requireFlags(command, "listen", "data-dir", "runtime-dir")
	return command
}

// prepareRuntimeDirectory creates the directory, and refuses one on a disk. A
// rollback of that disk would take the mark along, and an old log would look current.
func prepareRuntimeDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return fmt.Errorf("--runtime-dir: %w", err)
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return fmt.Errorf("--runtime-dir %q: %w", path, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("--runtime-dir %q must be on tmpfs, for example under /run or /dev/shm", path)
	}
	return nil
}

func runStore(ctx context.Context, options storeOptions) error {
	if err := prepareRuntimeDirectory(options.config.RuntimeDirectory); err != nil {
		return err
	}
	options.node.Role = pki.RoleStore
	localNode, err := node.Start(options.node)
	if err != nil {
		return err
	}
	defer localNode.Close()
	listener, err := net.Listen("tcp", options.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	config := options.config
	config.Node, config.Listener = localNode, listener
	return store.Run(ctx, config)
}
