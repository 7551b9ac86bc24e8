package operator

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const startMemberHint = "Start it with an empty --data-dir; it votes once it has caught up."

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Inspect the cluster, change store members, back up and restore",
		newClusterStatusCommand(), newClusterAddCommand(), newClusterRemoveCommand(), newClusterReplaceCommand(), newClusterForgetCommand(), newClusterClockCommand(), newClusterFinalizeCommand(),
		newClusterBackupCommand(), newClusterRestoreCommand(), newClusterOverrideCommand(), newClusterConfirmCommand(), newClusterAttestCommand(), newClusterCloseSiteCommand())
}

func newClusterStatusCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "status",
		Aliases: []string{"list"},
		Short:   "List all nodes and what is wrong; exit with 4 without a quorum",
		Example: "  ampgrant cluster status",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		status, err := s.api.GetCluster(ctx)
		if err != nil {
			return err
		}
		if !status.HasQuorum {
			err = newExitError(ExitUnavailable, "api node %s reaches no store leader", status.APINode)
		}
		return cmp.Or(s.printResult(status, func(r *report) { r.addClusterStatus(status) }), err)
	})
}

func (r *report) addClusterStatus(status *client.ClusterStatus) {
	r.addLine("Healthy: %s. Quorum: %s. Depots: %d, of which without a live controller: %d.",
		formatBool(status.Healthy), formatBool(status.HasQuorum), status.DepotCount, status.UnownedDepotCount)
	for _, problem := range status.Problems {
		r.addLine("%s", problem)
	}
	r.addUpgradeStatus(status)
	r.startTable("STORE", "ADDRESS", "ROLE", "REACHABLE", "PROBLEM")
	for _, store := range status.Stores {
		role := "learner"
		if store.Leader {
			role = "leader"
		} else if store.Voter {
			role = "voter"
		}
		r.addRow(store.Name, store.Address, role, formatBool(store.Reachable), store.UnavailableReason)
	}
	r.addRecordStoreTable(status.Stores)
	r.startTable("CONTROLLER", "ADDRESS", "DEPOTS", "REACHABLE", "DRAINING")
	for _, controller := range status.Controllers {
		r.addRow(controller.Name, controller.Address, controller.DepotCount, formatBool(controller.Reachable), formatBool(controller.Draining))
	}
	r.addNodeTable("GATEWAY", status.Gateways)
	r.addNodeTable("API", status.APIs)
	r.addSiteTable(status.Sites)
}

// addRecordStoreTable leaves out the members that are unreachable.
func (r *report) addRecordStoreTable(stores []client.StoreStatus) {
	stores = slices.DeleteFunc(slices.Clone(stores), func(store client.StoreStatus) bool { return store.Records == nil })
	if len(stores) > 0 {
		r.startTable("RECORD STORE", "ROLE", "DISK", "PROBLEM")
	}
	for _, store := range stores {
		r.addRow(store.Name, store.Records.State, fmt.Sprintf("%d MiB", store.Records.DiskBytes>>20), store.Records.UnavailableReason)
	}
}

func (r *report) addNodeTable(role string, nodes []client.NodeStatus) {
	r.startTable(role, "REACHABLE", "PROBLEM")
	for _, node := range nodes {
		r.addRow(node.Name, formatBool(node.Reachable), node.UnavailableReason)
	}
}

func newClusterForgetCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "forget NAME",
		Short:   "Stop expecting a controller, gateway or api node that is shut down for good",
		Long:    "Stop listing a controller, gateway or api node as down. If it starts again, it is expected again.",
		Example: "  ampgrant cluster forget gateway-3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, arguments []string) error {
		if err := s.api.ForgetNode(ctx, arguments[0]); err != nil {
			return err
		}
		return s.printMessage(membershipChange{Removed: arguments[0]}, "Forgot %s.", arguments[0])
	})
}

// membershipChange is the JSON output of add, remove, replace and forget.
type membershipChange struct {
	Removed string              `json:"removed,omitempty"`
	Added   *client.StoreMember `json:"added,omitempty"`
}

func parseMember(name, address string) (client.StoreMember, error) {
	member := client.StoreMember{Name: name, Address: address}
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
		return member, invalid.Errorf("address", address, "must have the form HOST:PORT")
	}
	return member, topology.ValidateID("name", name)
}

func newClusterAddCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "add NAME ADDRESS",
		Short:   "Add a store member",
		Long:    "Add a store member, whose credentials 'ampgrant init node store NAME' issues.\n" + startMemberHint,
		Example: "  ampgrant cluster add store-4 10.0.0.4:7410",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, arguments []string) error {
		member, err := parseMember(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		if err := s.api.AddMember(ctx, member); err != nil {
			return err
		}
		return s.printMessage(membershipChange{Added: &member}, "Added %s. %s", member.Name, startMemberHint)
	})
}

func newClusterRemoveCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:               "remove NAME",
		Short:             "Remove a store member, unless that would cost the quorum",
		Example:           "  ampgrant cluster remove store-4",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listMemberNames),
	}, func(ctx context.Context, arguments []string) error {
		if err := s.api.RemoveMember(ctx, arguments[0]); err != nil {
			return err
		}
		return s.printMessage(membershipChange{Removed: arguments[0]}, "Removed %s. Stop its process if it still runs.", arguments[0])
	})
}

func newClusterReplaceCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:   "replace OLD_NAME NEW_NAME ADDRESS",
		Short: "Remove a store member, then add another",
		Long: `Remove a store member, then add another. The names may be equal.

A member that keeps its name and address needs no command: start it with an empty --data-dir.`,
		Example:           "  ampgrant cluster replace store-2 store-4 10.0.0.4:7410",
		Args:              cobra.ExactArgs(3),
		ValidArgsFunction: s.completeIDs(listMemberNames),
	}, func(ctx context.Context, arguments []string) error {
		member, err := parseMember(arguments[1], arguments[2])
		if err != nil {
			return err
		}
		return s.replaceMember(ctx, arguments[0], member)
	})
}

func (s *session) replaceMember(ctx context.Context, oldName string, member client.StoreMember) error {
	status, err := s.api.GetCluster(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(status.Stores, func(store client.StoreStatus) bool {
		return store.Name != oldName && (store.Name == member.Name || store.Address == member.Address)
	}) {
		return newExitError(ExitRefused, "another member already has the name %q or the address %q", member.Name, member.Address)
	}
	if err := s.api.RemoveMember(ctx, oldName); err != nil {
		return err
	}
	if err := s.api.AddMember(ctx, member); err != nil {
		return markPartialChange(fmt.Errorf("removed %s, but adding %s failed; finish with 'cluster add': %w", oldName, member.Name, err))
	}
	return s.printMessage(membershipChange{Removed: oldName, Added: &member}, "Removed %s and added %s. %s", oldName, member.Name, startMemberHint)
}
