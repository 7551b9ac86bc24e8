package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	// idleDepotCount is enough for each of a few controllers to own one.
	idleDepotCount = 6
	// settleTime is how long after a fault's recovery P4 applies again.
	settleTime = time.Second

	minConnectionCount  = 128
	connectionsPerDepot = 5
	maxConnectionCount  = 2048
)

// Config describes a run.
type Config struct {
	Scenario string
	// Workload gives the Seed, Scale and ChangesPerSecond of the peak workload,
	// and the Duration during which faults start.
	Workload workload.Config
	// Cluster gives the Directory, HistoryDirectory, Network and node counts.
	Cluster  localcluster.Config
	Progress *log.Logger
}

// run is the state of one call of Run.
type run struct {
	config bench.Config
	// faultPeriod is how long after the start of the load new faults start.
	faultPeriod   time.Duration
	hasOCPP       bool
	zoneRoundTrip time.Duration
	// depots are those of the workload, without quirkDepotID.
	depots []topology.Depot
	// quirkExcess is the first excess in that depot since the last check, or nil.
	quirkExcess atomic.Pointer[error]
	kinds       []faultKind
	network     bench.Network
	// uplinks is nil without sites.
	uplinks      *bench.Uplinks
	cluster      *localcluster.Cluster
	generator    *load.Generator
	sender       *load.Sender
	faults       []*FaultRecord
	expectations expectationLog
	capHistory   map[string]verify.CapHistory

	// toleratedExit is a node that may exit by itself during the current fault.
	toleratedExit atomic.Pointer[node]
	crashMutex    sync.Mutex
	// crashes holds the unexpected exits since the last check.
	crashes error
}

// Run injects the scenario's faults one after the other, at least one, and
// verifies the history. A violation is part of the result, not an error.
func Run(ctx context.Context, config Config) (*Result, error) {
	kinds, unavailableNames, err := selectFaultKinds(config.Scenario, workload.HasOCPP(config.Cluster.Protocol))
	if err != nil {
		return nil, err
	}
	if config.Workload.HasMeters = config.Workload.HasMeters || config.Scenario == meterScenario; !config.Workload.HasMeters {
		kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return kind.name == meterScenario })
	}
	if !config.Cluster.Zones.IsEnabled() {
		if config.Scenario == zoneLossScenario {
			return nil, fmt.Errorf("scenario %q needs a --zone-round-trip", config.Scenario)
		}
		kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return kind.name == zoneLossScenario })
	}
	if config.Workload.HasSites = config.Workload.HasSites || config.Scenario != MixScenario && kinds[0].needsSites; !config.Workload.HasSites {
		kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return kind.needsSites })
	} else if config.Scenario == offlineScenario {
		return nil, fmt.Errorf("scenario %q is for depots without sites; use site-outage", config.Scenario)
	}
	if config.Scenario == offlineScenario || config.Workload.HasSites {
		config.Workload.OfflinePercent = cmp.Or(config.Workload.OfflinePercent, defaultOfflinePercent)
	}
	if config.Workload.OfflinePercent == 0 || config.Workload.HasSites {
		kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return kind.name == offlineScenario })
	}
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	r := &run{
		config:        bench.Config{HistoryDirectory: config.Cluster.HistoryDirectory, Progress: config.Progress, FailsOverQuickly: true},
		faultPeriod:   config.Workload.Duration,
		hasOCPP:       workload.HasOCPP(config.Cluster.Protocol),
		zoneRoundTrip: config.Cluster.Zones.RoundTrip,
		kinds:         kinds,
		expectations:  expectationLog{counts: make(map[string]verify.Counts), failures: []string{}},
	}
	// The load must outlast the last fault. It stops early once that has ended.
	config.Workload.Duration += 2 * faultTimeout
	if r.config.Workload, err = workload.Generate(config.Workload); err != nil {
		return nil, err
	}
	r.config.Workload.UseProtocol(config.Cluster.Protocol)
	r.depots = r.config.Workload.Fleet.Depots
	if r.labelFeederDepots(); config.Workload.HasSites {
		localcluster.AddSites(r.getFeederDepots()[1:2]) // Both totals then have a share that a silent site holds.
	}
	r.lengthenOCPPLeases()
	r.addQuirks()
	// Writes must keep reaching the cluster while a fault stalls earlier ones.
	r.config.ConnectionCount = min(minConnectionCount+connectionsPerDepot*len(r.getBusyDepots()), maxConnectionCount)
	if config.Cluster.Zones.IsEnabled() {
		r.config.ConnectionCount = max(r.config.ConnectionCount, bench.GetZoneConnectionCount(r.config.Workload))
	}
	if err := r.runOnCluster(ctx, config.Cluster); err != nil {
		return nil, err
	}
	config.Progress.Print("verifying the history")
	result, err := r.evaluateHistory()
	if err != nil {
		return nil, err
	}
	result.Scenario, result.UnavailableFaults = config.Scenario, unavailableNames
	return result, nil
}

func (c *Config) applyDefaults() error {
	if c.Workload.Duration <= 0 {
		return fmt.Errorf("duration %v must be above 0", c.Workload.Duration)
	}
	c.Workload.Name, c.Workload.IdleDepotCount = workload.Peak, idleDepotCount+feederDepotCount
	if !c.Cluster.Zones.IsEnabled() {
		c.Cluster.APICount = cmp.Or(c.Cluster.APICount, 2)
	}
	cluster := &c.Cluster
	if slices.Contains([]int{cluster.StoreCount, cluster.ControllerCount, cluster.GatewayCount, cluster.APICount}, 1) {
		return errors.New("a count of 1 for stores, controllers, gateways or api nodes leaves no node to take over")
	}
	return nil
}

func (r *run) runOnCluster(ctx context.Context, config localcluster.Config) (err error) {
	// Proxying every charger would exceed the limit of open files, and the simulators can impair those links.
	config.Fleet = r.config.Workload.Fleet
	r.network, r.uplinks, err = bench.StartNetwork(ctx, &config, r.config.Workload.Seed, localcluster.RoleStore, localcluster.RoleController)
	if err != nil {
		return err
	}
	defer r.network.Close()
	config.OnUnexpectedExit = r.recordCrash
	if r.cluster, err = bench.StartCluster(ctx, r.config, config); err != nil {
		return err
	}
	stores := r.cluster.GetNodes(localcluster.RoleStore)
	defer func() {
		err = errors.Join(err, r.cluster.Stop(), bench.ForEachNode(stores, func(store *node) error { return unmountVolume(store.DataDirectory) }))
	}()
	if slices.ContainsFunc(r.kinds, func(kind faultKind) bool { return kind.needsRoot }) {
		if err := r.moveStoresToVolumes(ctx, stores); err != nil {
			return err
		}
	}
	return bench.WithGenerator(ctx, r.config, bench.GetTarget(r.cluster), func(generator *load.Generator) error {
		r.generator = generator
		if err := r.runLoadAndFaults(ctx); err != nil {
			return err
		}
		return r.exportCapHistory(ctx)
	})
}

func (r *run) moveStoresToVolumes(ctx context.Context, stores []*node) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, store := range stores {
		if err := store.Terminate(); err != nil {
			return err
		}
		if err := moveToVolume(ctx, store.DataDirectory); err != nil {
			return err
		}
		if err := store.Start(); err != nil {
			return err
		}
		if err := store.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) recordCrash(crashed *node, err error) {
	if r.toleratedExit.Load() == crashed {
		return
	}
	r.crashMutex.Lock()
	defer r.crashMutex.Unlock()
	r.crashes = errors.Join(r.crashes, fmt.Errorf("%s exited (%w); its log ends with:\n%s", crashed.Name, err, crashed.ReadLogTail(20)))
}

func (r *run) takeCrashes() error {
	r.crashMutex.Lock()
	defer r.crashMutex.Unlock()
	crashes := r.crashes
	r.crashes = nil
	return crashes
}

func (r *run) getBusyDepots() []topology.Depot {
	return r.depots[:len(r.depots)-idleDepotCount-feederDepotCount]
}

func (r *run) getIdleDepots() []topology.Depot {
	return r.depots[len(r.getBusyDepots()):][:idleDepotCount]
}

func (r *run) evaluateHistory() (*Result, error) {
	if err := checkChargerHistory(r.config.HistoryDirectory, r.getIdleDepots(), r.faults, &r.expectations); err != nil {
		return nil, err
	}
	report, err := verify.Check(r.config.HistoryDirectory, verify.Options{
		ListOutages: true, RecoveryTime: settleTime, CapHistory: r.capHistory, UncontrolledDepotID: r.config.Workload.UncontrolledDepot,
		StoreClockLag: min(time.Duration(len(r.faults))*r.zoneRoundTrip, wire.ClockTolerance),
	})
	if err != nil {
		return nil, err
	}
	if report.SkippedEventCount > 0 {
		return nil, fmt.Errorf("%d events were not verified, because a process still has its event file open", report.SkippedEventCount)
	}
	checkSingleFailures(r.faults, report.Outages, &r.expectations)
	checkSafetyCuts(r.faults, report.Outages, &r.expectations)
	r.expectations.addCapAccount(report.CapAccount)
	report.ViolationCount += len(r.expectations.failures)
	return &Result{
		Seed: r.config.Workload.Seed, Report: *report, Load: r.generator.GetStatistics(),
		Expectations: r.expectations.counts, FailedExpectations: r.expectations.failures,
		FaultCount: len(r.faults), Faults: r.faults,
	}, nil
}
