// Package offline measures how much of its current a depot keeps through the loss of its uplink or of the store's majority.
package offline

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

// The faults.
const (
	FaultUplink = "uplink"
	FaultQuorum = "quorum"
)

const (
	samplePeriod    = time.Second
	recoveryTimeout = 2 * time.Minute
	// recoveredPercent of the previous current ends the recovery.
	recoveredPercent = 99
)

// Config describes one run.
type Config struct {
	// Binary and Directory are as in localcluster.Config.
	Binary, Directory string
	Fault             string
	// Scale is that of the fleet of which each configuration gets a copy.
	Scale float64
	// SteadyDuration is the time from the vehicles' arrival until the outage, which must outlast every lease.
	SteadyDuration, OutageDuration time.Duration
	Progress                       *log.Logger
}

func (c Config) validate() error {
	if c.Fault != FaultUplink && c.Fault != FaultQuorum {
		return fmt.Errorf("fault %q is neither %s nor %s", c.Fault, FaultUplink, FaultQuorum)
	}
	if c.OutageDuration <= ocppLeaseSeconds*time.Second {
		return fmt.Errorf("an outage of %v does not outlast the leases of %d s", c.OutageDuration, ocppLeaseSeconds)
	}
	return nil
}

type run struct {
	Config
	cluster *localcluster.Cluster
	depots  []*depot
}

// Run starts a local cluster with every configuration at once, and stops it again.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &run{Config: config}
	fleet, err := r.buildFleet(0, 100, 50)
	if err != nil {
		return nil, err
	}
	if r.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: r.Binary, Directory: r.Directory, Fleet: fleet, GatewayCount: 2}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	for _, phase := range []func(context.Context) error{r.cluster.WaitUntilConnected, r.plugVehicles, r.runOutage} {
		if err := phase(ctx); err != nil {
			return nil, err
		}
	}
	return r.buildResult(), nil
}

func (r *run) plugVehicles(ctx context.Context) error {
	r.Progress.Printf("plugging the vehicles in, %v before the outage", r.SteadyDuration)
	err := r.patchChargers(ctx, func(demandAmps int32) sim.ChargerPatch { return sim.ChargerPatch{DemandMaxAmps: &demandAmps} })
	return errors.Join(err, wait.Sleep(ctx, r.SteadyDuration))
}

func (r *run) runOutage(ctx context.Context) error {
	if err := r.sample(ctx, func(d *depot, amps int32, _ int) { d.previousAmps, d.keptAmps = amps, amps }); err != nil {
		return err
	}
	r.Progress.Printf("starting an outage of the %s, for %v", r.Fault, r.OutageDuration)
	if err := r.setOutage(ctx, true); err != nil {
		return err
	}
	for end := time.Now().Add(r.OutageDuration); time.Now().Before(end); {
		err := r.sample(ctx, func(d *depot, amps int32, readyCount int) {
			d.keptAmps, d.readyCount = min(d.keptAmps, amps), readyCount
		})
		if err != nil {
			return err
		}
	}
	r.Progress.Print("ending the outage")
	repairTime := time.Now()
	err := r.setOutage(ctx, false)
	for err == nil && slices.ContainsFunc(r.depots, func(d *depot) bool { return d.recoveryTime == 0 }) {
		if time.Since(repairTime) > recoveryTimeout {
			return fmt.Errorf("a depot lacks its previous current %v after the outage", recoveryTimeout)
		}
		err = r.sample(ctx, func(d *depot, amps int32, _ int) {
			if d.recoveryTime == 0 && amps*100 >= d.previousAmps*recoveredPercent {
				d.recoveryTime = time.Since(repairTime)
			}
		})
	}
	return err
}

func (r *run) setOutage(ctx context.Context, isDown bool) (err error) {
	if r.Fault == FaultUplink {
		loss := 0.0
		if isDown {
			loss = 1
		}
		return r.patchChargers(ctx, func(int32) sim.ChargerPatch { return sim.ChargerPatch{UplinkLoss: &loss, DownlinkLoss: &loss} })
	}
	stores := r.cluster.GetNodes(localcluster.RoleStore)
	for _, store := range stores[:len(stores)/2+1] {
		if isDown {
			err = errors.Join(err, store.Kill())
		} else {
			err = errors.Join(err, store.Start())
		}
	}
	return err
}

// patchChargers passes getPatch the demand of each charger's vehicle, or 0.
func (r *run) patchChargers(ctx context.Context, getPatch func(demandAmps int32) sim.ChargerPatch) error {
	demands := map[string]int32{}
	for _, d := range r.depots {
		maps.Copy(demands, d.demands)
	}
	for index, simulator := range r.cluster.GetNodes(localcluster.RoleSimulator) {
		chargers, err := r.cluster.ListChargers(ctx, simulator)
		if err != nil {
			return err
		}
		var items []sim.BatchItem
		for _, charger := range chargers {
			items = append(items, sim.BatchItem{ID: charger.ID, ChargerPatch: getPatch(demands[charger.ID])})
		}
		if err := r.cluster.Request(ctx, http.MethodPost, r.cluster.SimulatorURLs[index]+"/v1/chargers:batch", map[string]any{"chargers": items}, nil); err != nil {
			return err
		}
	}
	return nil
}

// sample passes record the current of each depot's vehicles and the number of its idle chargers with a limit. It takes samplePeriod.
func (r *run) sample(ctx context.Context, record func(d *depot, amps int32, readyCount int)) error {
	limits := map[string]int32{}
	for _, simulator := range r.cluster.GetNodes(localcluster.RoleSimulator) {
		chargers, err := r.cluster.ListChargers(ctx, simulator)
		if err != nil {
			return err
		}
		for _, charger := range chargers {
			limits[charger.ID] = charger.ActiveAmps
		}
	}
	for _, d := range r.depots {
		var amps int32
		var readyCount int
		for id, demandAmps := range d.demands {
			if amps += min(limits[id], demandAmps); demandAmps == 0 && limits[id] > 0 {
				readyCount++
			}
		}
		record(d, amps, readyCount)
	}
	return wait.Sleep(ctx, samplePeriod)
}
