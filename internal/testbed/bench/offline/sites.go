package offline

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

const (
	// siteOfflineDelay is the silence after which a site keeps to its offline limit.
	siteOfflineDelay = 10 * time.Second
	ocppSettleTime   = topology.DefaultOCPPSettleSeconds * time.Second
	// vacancyDuration passes from a departure to the next arrival. An earlier one may wait for an OCPP charger's min_increase_interval_seconds, online too.
	vacancyDuration = topology.DefaultOCPPMinIncreaseIntervalSeconds * time.Second
	// arrivalDuration passes from there to the next departure. An earlier one makes the arrival wait for the departed vehicle's settle time instead.
	arrivalDuration = ocppSettleTime + 5*time.Second
	// finalDuration follows the last repair. An OCPP charger may repeat a waiting stop only after 17 s, and its queue counts as empty 3 s later.
	// Its assumed vehicle's current then takes a settle time to move, and a second move waits for an increase interval and another.
	finalDuration = 25*time.Second + 2*ocppSettleTime + topology.DefaultOCPPMinIncreaseIntervalSeconds*time.Second
)

// flapDurations alternate between a working link and an outage, around siteOfflineDelay.
var flapDurations = []time.Duration{2 * time.Second, 3 * time.Second, 500 * time.Millisecond, 12 * time.Second, 3 * time.Second, 9 * time.Second}

// siteRun is a run in which each depot has a site node.
type siteRun struct {
	*run
	network  bench.Network
	recorder *history.Writer
	// outage is the long one. The link flaps from its end.
	outageStart, outageEnd time.Time
	// maxAmps has that of each charger.
	maxAmps map[string]int32
}

// RunWithSites is Run for depots with a site node. Vehicles come and go during the outage, and the link then flaps.
func RunWithSites(ctx context.Context, config Config) (*SiteResult, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &siteRun{run: &run{Config: config}, maxAmps: map[string]int32{}}
	fleet, err := r.buildFleet(100, 50)
	if err != nil {
		return nil, err
	}
	localcluster.AddSites(fleet.Depots)
	for _, depot := range fleet.Depots {
		for _, charger := range depot.Chargers {
			r.maxAmps[charger.ID] = charger.MaxAmps
		}
	}
	clusterConfig := localcluster.Config{Binary: r.Binary, Directory: r.Directory, Fleet: fleet, GatewayCount: 2, HistoryDirectory: filepath.Join(r.Directory, "history")}
	if err := r.runCluster(ctx, clusterConfig); err != nil {
		return nil, err
	}
	r.Progress.Print("verifying the history")
	report, err := verify.Check(clusterConfig.HistoryDirectory, verify.Options{})
	if err != nil {
		return nil, err
	}
	return r.buildSiteResult(clusterConfig.HistoryDirectory, report)
}

func (r *siteRun) runCluster(ctx context.Context, config localcluster.Config) (err error) {
	if r.network, _, err = bench.StartNetwork(ctx, &config, 1); err != nil {
		return err
	}
	defer r.network.Close()
	if r.cluster, err = localcluster.Start(ctx, config); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	if r.recorder, err = history.Create(config.HistoryDirectory, "bench"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.recorder.Close()) }()
	// The arrival of all vehicles at once is no part of the measurement.
	r.recordMarker(history.MarkerFaultStart)
	for _, phase := range []func(context.Context) error{r.plugVehicles, r.runSiteOutage, r.flapLink} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	r.recordMarker(history.MarkerFaultEnd)
	defer r.recordMarker(history.MarkerMeasureEnd)
	return wait.Sleep(ctx, finalDuration)
}

func (r *siteRun) recordMarker(kind string) {
	r.recorder.Record(&historypb.Event{Marker: &historypb.Marker{Kind: kind}})
}

// runFault calls during while the sites have no store.
func (r *siteRun) runFault(ctx context.Context, during func() error) error {
	repair := func() error { return r.setOutage(ctx, false) }
	if r.Fault == FaultUplink {
		unblock := r.network.BlockLinks(bench.ListUplinks(r.cluster, r.cluster.GetNodes(localcluster.RoleSite)...))
		repair = func() error { unblock(); return nil }
	} else if err := r.setOutage(ctx, true); err != nil {
		return err
	}
	r.recordMarker(history.MarkerUplinkCut)
	err := during()
	r.recordMarker(history.MarkerUplinkRepair)
	return errors.Join(err, repair())
}

func (r *siteRun) runSiteOutage(ctx context.Context) error {
	r.Progress.Printf("starting an outage of the %s, for %v", r.Fault, r.OutageDuration)
	r.outageStart = time.Now()
	r.outageEnd = r.outageStart.Add(r.OutageDuration)
	for _, d := range r.depots {
		d.usableUntil = r.outageStart.Add(siteOfflineDelay)
	}
	return r.runFault(ctx, func() error {
		delay := siteOfflineDelay
		// The last arrival must get its current before the outage ends.
		for ; time.Until(r.outageEnd) > delay+vacancyDuration+ocppSettleTime+maxArrivalDelay; delay = arrivalDuration {
			err := errors.Join(wait.Sleep(ctx, delay), r.toggleVehicles(ctx, selectDepartures), wait.Sleep(ctx, vacancyDuration), r.toggleVehicles(ctx, selectArrivals))
			if err != nil {
				return err
			}
		}
		return wait.Sleep(ctx, time.Until(r.outageEnd))
	})
}

// listUnchanged returns the chargers with or without a vehicle at which none has come or gone.
func (d *depot) listUnchanged(hasVehicle bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.demands)), func(id string) bool { return d.hasChanged[id] || (d.demands[id] > 0) != hasVehicle })
}

func selectDepartures(d *depot) []string {
	ids := d.listUnchanged(true)[:2]
	d.vacatedID = ids[0]
	return ids
}

// selectArrivals includes a charger whose previous vehicle's stop still waits for the store.
func selectArrivals(d *depot) []string {
	return []string{d.vacatedID, d.listUnchanged(false)[0]}
}

// toggleVehicles unplugs or plugs a vehicle at the selected chargers of each depot.
func (r *siteRun) toggleVehicles(ctx context.Context, selectChargers func(*depot) []string) error {
	for _, d := range r.depots {
		d.addUsableTime(time.Now())
		for _, id := range selectChargers(d) {
			amps := r.maxAmps[id] - d.demands[id]
			d.demands[id], d.hasChanged[id] = amps, true
			if err := r.cluster.Request(ctx, http.MethodPatch, r.cluster.GetChargerURL(id), sim.ChargerPatch{DemandMaxAmps: &amps}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *siteRun) flapLink(ctx context.Context) error {
	r.Progress.Print("ending the outage, after which the link flaps")
	for durations := range slices.Chunk(flapDurations, 2) {
		if err := errors.Join(wait.Sleep(ctx, durations[0]), r.runFault(ctx, func() error { return wait.Sleep(ctx, durations[1]) })); err != nil {
			return err
		}
	}
	return nil
}
