package bench

import (
	"context"
	"os"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

const (
	// roleLoad is the load generator's own process.
	roleLoad       localcluster.Role = "load"
	sampleInterval                   = time.Second
)

// serverRoles are the roles that a deployment runs.
var serverRoles = []localcluster.Role{localcluster.RoleStore, localcluster.RoleAPI, localcluster.RoleController, localcluster.RoleGateway}

type usageByRole map[localcluster.Role]localcluster.Usage

// Resources is the consumption of all processes of one role in the measured interval.
type Resources struct {
	// CPUCores is the mean.
	CPUCores float64 `json:"cpu_cores"`
	// RSSBytes is the highest sample.
	RSSBytes int64 `json:"rss_bytes"`
}

func measureResources(ctx context.Context, getUsage func() (usageByRole, error), start time.Time, duration time.Duration) (map[localcluster.Role]Resources, error) {
	resources := make(map[localcluster.Role]Resources)
	var previous usageByRole
	for elapsed := time.Duration(0); ; elapsed = min(elapsed+sampleInterval, duration) {
		if err := wait.Sleep(ctx, time.Until(start.Add(elapsed))); err != nil {
			return nil, err
		}
		current, err := getUsage()
		if err != nil {
			return nil, err
		}
		if current[roleLoad], err = localcluster.ReadProcessUsage(os.Getpid()); err != nil {
			return nil, err
		}
		for role, usage := range current {
			total := resources[role]
			if previous != nil {
				// The sum drops when a process of a running cluster exits.
				total.CPUCores += max(0, usage.CPUSeconds-previous[role].CPUSeconds) / duration.Seconds()
			}
			total.RSSBytes = max(total.RSSBytes, usage.RSSBytes)
			resources[role] = total
		}
		if previous = current; elapsed == duration {
			return resources, nil
		}
	}
}

// measureLinkBytes returns the chargers' traffic in the measured interval.
func measureLinkBytes(ctx context.Context, generator *load.Generator, start time.Time, duration time.Duration) (int64, error) {
	var totals [2]int64
	for index, at := range []time.Time{start, start.Add(duration)} {
		err := wait.Sleep(ctx, time.Until(at))
		if err == nil {
			totals[index], err = generator.GetLinkBytes(ctx)
		}
		if err != nil {
			return 0, err
		}
	}
	return totals[1] - totals[0], nil
}

func getClusterUsage(cluster *localcluster.Cluster) (usageByRole, error) {
	usage := make(usageByRole)
	for _, role := range localcluster.Roles {
		var err error
		if usage[role], err = cluster.GetUsage(role); err != nil {
			return nil, err
		}
	}
	return usage, nil
}

func getProcessUsage(nodes []localcluster.ManifestNode) usageByRole {
	usage := make(usageByRole)
	for _, node := range nodes {
		own, _ := localcluster.ReadProcessUsage(node.PID) // A process that has exited counts as zero.
		usage[node.Role] = usage[node.Role].Add(own)
	}
	return usage
}
