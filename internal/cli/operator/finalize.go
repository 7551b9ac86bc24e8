package operator

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newClusterFinalizeCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:   "finalize",
		Short: "End an upgrade: turn on the new release's formats and features",
		Long: `Raise the cluster version to that of the nodes, once all of them run the same release. Until then the
cluster keeps the previous release's formats, and any node can go back to that release. Afterwards none can.`,
		Example: "  ampgrant cluster finalize",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		result, err := s.api.FinalizeUpgrade(ctx)
		if err != nil {
			return err
		}
		return s.printMessage(result, "The cluster has version %d. An archiver of an earlier release saves no more bases, so upgrade it too.", result.ClusterVersion)
	})
}

// addUpgradeStatus adds nothing unless a node runs a later release than the cluster has.
func (r *report) addUpgradeStatus(status *client.ClusterStatus) {
	var earlierNames []string
	upgradedCount := 0
	addNode := func(name string, version uint32) {
		if version > status.ClusterVersion {
			upgradedCount++
		} else {
			earlierNames = append(earlierNames, name)
		}
	}
	for _, store := range status.Stores {
		addNode(store.Name, store.Version)
	}
	for _, controller := range status.Controllers {
		addNode(controller.Name, controller.Version)
	}
	for _, node := range slices.Concat(status.Gateways, status.APIs) {
		addNode(node.Name, node.Version)
	}
	for _, site := range status.Sites {
		addNode(cmp.Or(site.Name, "the site node of depot "+site.Depot), site.Version)
	}
	switch {
	case upgradedCount == 0 || status.ClusterVersion == 0:
	case len(earlierNames) > 0:
		r.addLine("An upgrade from version %d is in progress. Not upgraded yet: %s.", status.ClusterVersion, strings.Join(earlierNames, ", "))
	default:
		r.addLine("All nodes are upgraded. The cluster keeps version %d, and can go back, until 'ampgrant cluster finalize'.", status.ClusterVersion)
	}
}
