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
var serverRoles = []localcluster.Role{localcluster.RoleStore, localcluster.RoleAPI, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleSite}

type usageByRole map[localcluster.Role]localcluster.Usage

// Resources is the consumption of all processes of one role in the measured interval.
type Resources struct {
	// CPUCores is the mean, and KernelCores its part in the kernel.
	CPUCores    float64 `json:"cpu_cores"`
	KernelCores float64 `json:"kernel_cores"`
	// WaitingThreadCount is the mean number of threads that were ready to run but had no CPU.
	WaitingThreadCount       float64 `json:"waiting_thread_count"`
	ContextSwitchesPerSecond float64 `json:"context_switches_per_second"`
	// RSSBytes is the highest sample.
	RSSBytes int64 `json:"rss_bytes"`
}

func (r Resources) add(other Resources) Resources {
	r.CPUCores += other.CPUCores
	r.KernelCores += other.KernelCores
	r.WaitingThreadCount += other.WaitingThreadCount
	r.ContextSwitchesPerSecond += other.ContextSwitchesPerSecond
	r.RSSBytes += other.RSSBytes
	return r
}

// getRates returns what the time between two samples adds to the means over duration.
func getRates(previous, current localcluster.Usage, duration time.Duration) Resources {
	// A sum drops when a process exits.
	getRate := func(previous, current float64) float64 { return max(0, current-previous) / duration.Seconds() }
	return Resources{
		CPUCores:                 getRate(previous.CPUSeconds, current.CPUSeconds),
		KernelCores:              getRate(previous.KernelSeconds, current.KernelSeconds),
		WaitingThreadCount:       getRate(previous.RunQueueSeconds, current.RunQueueSeconds),
		ContextSwitchesPerSecond: getRate(float64(previous.ContextSwitchCount), float64(current.ContextSwitchCount)),
	}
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
				total = total.add(getRates(previous[role], usage, duration))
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
		if len(cluster.GetNodes(role)) == 0 {
			continue
		}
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
