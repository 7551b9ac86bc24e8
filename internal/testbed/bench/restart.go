package bench

import (
	"context"
	"net/http"
	"os"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	snapshotProgressMetric = "ampgrant_store_raft_snapshot_progress_ratio"
	// minSnapshotProgress leaves time for the kill. A small fleet takes minutes to reach it, so the wait ends after a third of the run.
	minSnapshotProgress = 0.95
	snapshotPollPeriod  = 25 * time.Millisecond
	recoveryPollPeriod  = 2 * time.Millisecond
)

// restartStoresLocked kills all stores when their logs are longest, as a power loss would, and measures the time from
// their start until one of the workload's writes is acknowledged.
func (f *faultInjector) restartStoresLocked(ctx context.Context, generator *load.Generator) error {
	stores := f.cluster.GetNodes(localcluster.RoleStore)
	progress, err := waitUntilSnapshotIsDue(ctx, stores[0], f.runDuration/3)
	if err != nil {
		return err
	}
	description := string(workload.FaultRestartStores)
	f.progress.Printf("fault: %s, at %.0f%% of the way to a snapshot", description, 100*progress)
	generator.RecordMarker(history.MarkerFaultStart, description)
	defer generator.RecordMarker(history.MarkerFaultEnd, description)
	if err := ForEachNode(stores, (*localcluster.Node).Kill); err != nil {
		return err
	}
	if err := ForEachNode(stores, func(store *localcluster.Node) error { return os.RemoveAll(store.RuntimeDirectory) }); err != nil {
		return err
	}
	startTime := time.Now()
	if err := ForEachNode(stores, (*localcluster.Node).Start); err != nil {
		return err
	}
	for !generator.GetLatestSaveTime().After(startTime) {
		// The workload's writes may have ended.
		if time.Since(startTime) > f.runDuration/3 && generator.ProbeWrite(ctx).StatusCode == http.StatusNotFound {
			break
		}
		if err := wait.Sleep(ctx, recoveryPollPeriod); err != nil {
			return err
		}
	}
	f.recoveryDuration = time.Since(startTime)
	return f.cluster.WaitUntilReady(ctx)
}

func waitUntilSnapshotIsDue(ctx context.Context, store *localcluster.Node, timeout time.Duration) (progress float64, err error) {
	for deadline := time.Now().Add(timeout); err == nil; err = wait.Sleep(ctx, snapshotPollPeriod) {
		if progress, err = store.ReadMetric(ctx, snapshotProgressMetric); err != nil || progress >= minSnapshotProgress || time.Now().After(deadline) {
			break
		}
	}
	return progress, err
}
