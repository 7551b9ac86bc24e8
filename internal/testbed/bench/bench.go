// Package bench runs a workload on a cluster, verifies the recorded history and
// reports the figures. docs/workloads.md describes the method.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench/abuse"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const generatorThreadCount = 6

// Config describes the run of one load generator.
type Config struct {
	Workload *workload.Workload
	// HistoryDirectory receives the generator's requests and its summary. For
	// Evaluate, it must also hold the files of all controllers and simulators.
	HistoryDirectory string
	Progress         *log.Logger
	// ShardIndex, ShardCount and ConnectionCount are as in load.Config.
	ShardIndex, ShardCount, ConnectionCount int
	// FailsOverQuickly is as in load.Config. The Outage workload implies it.
	FailsOverQuickly bool
	// WritesInBulk is as in load.Config.
	WritesInBulk bool
	// StartTime, unless it is zero, is when the measured interval starts.
	StartTime time.Time
}

// testbed is the cluster under load.
type testbed struct {
	target load.Target
	// getUsage returns the consumption of the cluster's processes on this machine.
	getUsage func() (usageByRole, error)
	// injectFault returns when the affected nodes are running again.
	injectFault func(context.Context, *load.Generator, workload.Fault) error
	// recoveryDuration, unless it is nil, has the result of a restart once all faults have ended.
	recoveryDuration *time.Duration
}

// RunOnNewCluster starts a cluster, runs the workload on it and stops it. It
// sets the Fleet, Seed and HistoryDirectory of clusterConfig.
func RunOnNewCluster(ctx context.Context, config Config, clusterConfig localcluster.Config) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	clusterConfig.OnUnexpectedExit = func(node *localcluster.Node, err error) {
		cancel(fmt.Errorf("%s exited (%w); its log ends with:\n%s", node.Name, err, node.ReadLogTail(30)))
	}
	if clusterConfig.GatewayCount == 0 && config.Workload.Name == workload.Storm {
		clusterConfig.GatewayCount = getStormGatewayCount(config.Workload.CountChargers())
	}
	if clusterConfig.APICount == 0 && !clusterConfig.Zones.IsEnabled() {
		clusterConfig.APICount = getDefaultAPICount(config.Workload)
	}
	if config.Workload.Name == workload.Overload {
		clusterConfig.ControllerCount, clusterConfig.PinsControllers = cmp.Or(clusterConfig.ControllerCount, workload.OverloadControllerCount), true
	}
	clusterConfig.UsesHTTPS = true
	var proxiedRoles []localcluster.Role
	if hasPartitions(config.Workload) {
		proxiedRoles = append(proxiedRoles, localcluster.RoleController)
	}
	clusterConfig.Fleet = config.Workload.Fleet
	network, _, err := StartNetwork(ctx, &clusterConfig, config.Workload.Seed, proxiedRoles...)
	if err != nil {
		return err
	}
	defer network.Close()
	if clusterConfig.Zones.IsEnabled() && config.ConnectionCount == 0 {
		config.ConnectionCount = GetZoneConnectionCount(config.Workload)
	}
	cluster, err := StartCluster(ctx, config, clusterConfig)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	unpin, err := cluster.PinLoad()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unpin()) }()
	injector := &faultInjector{
		cluster: cluster, network: network, progress: config.Progress, runDuration: config.Workload.GetDuration(), faultCounts: map[localcluster.Role]int{},
	}
	return runLoad(ctx, config, testbed{
		target:           GetTarget(cluster),
		getUsage:         func() (usageByRole, error) { return getClusterUsage(cluster) },
		injectFault:      injector.injectFault,
		recoveryDuration: &injector.recoveryDuration,
	})
}

// getDefaultAPICount follows the deployment guide. Outage needs a second node to fail over to.
func getDefaultAPICount(w *workload.Workload) int {
	const requestsPerSecondPerNode, maxCount = 20_000, 4
	count := min(1+w.EstimateEventRate()/requestsPerSecondPerNode, maxCount)
	if w.Name == workload.Outage {
		return max(count, 2)
	}
	return count
}

// StartCluster starts a local cluster for the workload that records its history.
func StartCluster(ctx context.Context, config Config, clusterConfig localcluster.Config) (*localcluster.Cluster, error) {
	clusterConfig.Fleet, clusterConfig.Seed = config.Workload.Fleet, config.Workload.Seed
	clusterConfig.HistoryDirectory = config.HistoryDirectory
	config.Progress.Printf("starting a cluster for %d chargers in %d depots", config.Workload.CountChargers(), len(config.Workload.Fleet.Depots))
	startTime := time.Now()
	cluster, err := localcluster.Start(ctx, clusterConfig)
	if err == nil {
		config.Progress.Printf("all chargers are connected, %.1f s after the start", time.Since(startTime).Seconds())
	}
	return cluster, err
}

// GetTarget returns the URLs and tokens of a local cluster.
func GetTarget(cluster *localcluster.Cluster) load.Target {
	target := load.Target{SimulatorURLs: cluster.SimulatorURLs, Tokens: cluster.Tokens, RootCAs: cluster.APIRootCAs}
	for _, node := range cluster.GetNodes(localcluster.RoleAPI) {
		target.APIURLs = append(target.APIURLs, cluster.GetAPIURL(node))
	}
	return target
}

// RunOnExistingCluster runs the workload on a cluster that it does not control,
// so it skips the workload's faults. It measures the consumption of nodes, which
// must run on this machine.
func RunOnExistingCluster(ctx context.Context, config Config, target load.Target, nodes []localcluster.ManifestNode) error {
	if err := config.Workload.WriteTopology(config.HistoryDirectory); err != nil {
		return err
	}
	return runLoad(ctx, config, testbed{
		target:   target,
		getUsage: func() (usageByRole, error) { return getProcessUsage(nodes), nil },
		injectFault: func(_ context.Context, _ *load.Generator, fault workload.Fault) error {
			config.Progress.Printf("fault %s is due, and is not injected into a running cluster", fault)
			return nil
		},
	})
}

// WithGenerator calls run with a generator for target that has applied the
// workload's setup, and then reads the rules back.
func WithGenerator(ctx context.Context, config Config, target load.Target, run func(*load.Generator) error) (err error) {
	writer, err := history.Create(config.HistoryDirectory, "load")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	generator, err := load.NewGenerator(load.Config{
		Target: target, Workload: config.Workload, History: writer, Progress: config.Progress,
		ShardIndex: config.ShardIndex, ShardCount: max(config.ShardCount, 1), ConnectionCount: config.ConnectionCount,
		FailsOverQuickly: config.FailsOverQuickly || config.Workload.Name == workload.Outage, WritesInBulk: config.WritesInBulk,
	})
	if err != nil {
		return err
	}
	if err := generator.Prepare(ctx); err != nil {
		return err
	}
	defer generator.StartMeters(ctx)()
	if err := run(generator); err != nil {
		return err
	}
	return generator.ReadBackRules(ctx)
}

// GetAbuseFraction gives a fleet below scale 1 smaller requests than the limits allow.
func GetAbuseFraction(w *workload.Workload) float64 {
	const chargersAtScaleOne = 60_000
	return float64(w.CountChargers()) / chargersAtScaleOne
}

func runLoad(ctx context.Context, config Config, bed testbed) error {
	// More threads only spin in search of work, on cores that the cluster needs.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(generatorThreadCount, runtime.NumCPU())))
	return WithGenerator(ctx, config, bed.target, func(generator *load.Generator) error {
		var abuser *abuse.Abuser
		if config.Workload.Name == workload.Abuse && config.ShardIndex == 0 && len(bed.target.APIURLs) > 0 {
			var err error
			if abuser, err = abuse.Prepare(ctx, bed.target, GetAbuseFraction(config.Workload)); err != nil {
				return err
			}
		}
		group, ctx := errgroup.WithContext(ctx)
		sender, start := generator.Connect(ctx), config.StartTime
		if start.IsZero() {
			start = sender.GetEarliestStart()
		}
		config.Progress.Printf("running %s; the measurement starts in %.1f s", config.Workload.Name, time.Until(start).Seconds())
		summary := generatorSummary{Version: summaryVersion, Header: config.Workload.Header}
		group.Go(func() (err error) {
			summary.Resources, err = measureResources(ctx, bed.getUsage, start, config.Workload.GetDuration())
			return err
		})
		group.Go(func() (err error) {
			summary.LinkBytes, err = measureLinkBytes(ctx, generator, start, config.Workload.GetDuration())
			return err
		})
		group.Go(func() error {
			return sender.Run(ctx, start, func(fault workload.Fault) {
				group.Go(func() error { return bed.injectFault(ctx, generator, fault) })
			})
		})
		if abuser != nil {
			group.Go(func() error {
				summary.Abuse = abuser.Run(ctx, time.Until(start)+config.Workload.GetDuration())
				return abuser.Remove(ctx)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if bed.recoveryDuration != nil {
			summary.RecoveryMs = float64(bed.recoveryDuration.Microseconds()) / 1000
		}
		summary.Load = generator.GetStatistics()
		return summary.writeFile(config.HistoryDirectory)
	})
}
