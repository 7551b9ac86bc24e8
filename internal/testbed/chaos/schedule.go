package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

const (
	// healthyInterval precedes and follows each fault. P4 is checked in the part
	// after settleTime.
	healthyInterval = settleTime + 1500*time.Millisecond
	// finalInterval gives the verifier the 5 healthy seconds that it needs to
	// check the final limits.
	finalInterval   = 2 * time.Second
	recoveryTimeout = time.Minute
	faultTimeout    = 5 * time.Minute
)

var errLoadStopped = errors.New("the last fault has ended")

// newRandom returns a generator that is independent of the workload's.
func (r *run) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(^r.config.Workload.Seed, uint64(stream)))
}

func (r *run) runLoadAndFaults(ctx context.Context) error {
	if err := r.startQuirkDepot(ctx); err != nil {
		return err
	}
	loadContext, stopLoad := context.WithCancelCause(ctx)
	var clients sync.WaitGroup
	var loadErr error
	r.sender = r.generator.Connect(ctx)
	// The peak workload has no faults of its own.
	clients.Go(func() { loadErr = r.sender.Run(loadContext, r.sender.GetEarliestStart(), nil) })
	for index := range readerCount {
		clients.Go(func() { r.readRules(ctx, loadContext, r.newRandom(-1-index)) })
	}
	for index := range enforcerCount {
		clients.Go(func() { r.enforceCuts(ctx, loadContext, r.newRandom(-1-readerCount-index), index) })
	}
	for index, run := range []func(ctx, loadContext context.Context, random *rand.Rand){r.enforceFeederTotal, r.scheduleBranchTotal, r.moveFeederDemand} {
		clients.Go(func() { run(ctx, loadContext, r.newRandom(feederRandomStream-index)) })
	}
	clients.Go(func() { r.watchQuirkDepot(ctx, loadContext) })
	err := r.injectFaults(ctx)
	stopLoad(errLoadStopped)
	clients.Wait()
	if errors.Is(loadErr, errLoadStopped) {
		return err
	}
	return errors.Join(err, loadErr)
}

// injectFaults stops early if the cluster does not recover, since further faults
// would exceed what it must tolerate.
func (r *run) injectFaults(ctx context.Context) error {
	deadline := time.Now().Add(r.faultPeriod)
	if err := wait.Sleep(ctx, healthyInterval); err != nil {
		return err
	}
	for len(r.faults) == 0 || time.Now().Before(deadline) {
		number := len(r.faults) + 1
		random := r.newRandom(number)
		kind := drawFaultKind(r.kinds, random)
		record := &FaultRecord{Number: number, Kind: kind.name, Start: time.Now(), kind: kind}
		r.faults = append(r.faults, record)
		hasRecovered, err := (&injection{run: r, random: random, record: record}).runFault(ctx)
		if err != nil {
			return errors.Join(fmt.Errorf("fault %d, %s: %w", number, kind.name, err), r.takeCrashes())
		}
		if !hasRecovered {
			break
		}
	}
	return wait.Sleep(ctx, finalInterval)
}

func (i *injection) runFault(ctx context.Context) (hasRecovered bool, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, faultTimeout, fmt.Errorf("the fault has not ended after %v", faultTimeout))
	defer cancel()
	if prepare := i.record.kind.prepare; prepare != nil {
		if err := prepare(i, ctx); err != nil {
			return false, err
		}
	}
	failedBefore := i.generator.GetStatistics().FailedWriteCount
	description := fmt.Sprintf("%d %s", i.record.Number, i.record.Kind)
	i.generator.RecordMarker(history.MarkerFaultStart, description)
	if err := i.record.kind.inject(i, ctx); err != nil {
		return false, err
	}
	repairTime := time.Now()
	recoveryErr := i.waitForRecovery(ctx)
	i.record.RecoveryMs = time.Since(repairTime).Milliseconds()
	i.generator.RecordMarker(history.MarkerFaultEnd, description)
	i.check(expectRecovery, recoveryErr)
	if recoveryErr != nil {
		i.logStep("no recovery: %v", recoveryErr)
	} else {
		i.logStep("recovered after %d ms", i.record.RecoveryMs)
	}
	if err := wait.Sleep(ctx, healthyInterval); err != nil {
		return false, err
	}
	i.checkQuirkDepot(ctx)
	crashErr := i.takeCrashes()
	i.check(expectNoCrash, crashErr)
	if !i.record.kind.isOutage && !i.record.kind.mayFailWrites {
		i.check(expectNoFailedWrite, checkNoNewFailures(i.generator.GetStatistics().FailedWriteCount-failedBefore))
	}
	return recoveryErr == nil && crashErr == nil, nil
}

func checkNoNewFailures(failedWriteCount int64) error {
	if failedWriteCount > 0 {
		return fmt.Errorf("%d writes failed despite retries", failedWriteCount)
	}
	return nil
}

func (i *injection) waitForRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("%v have passed", recoveryTimeout))
	defer cancel()
	if err := i.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := i.waitUntilWritable(ctx); err != nil {
		return err
	}
	for i.sender.HasBacklog() {
		if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
			return fmt.Errorf("writes still wait in the load generator: %w", err)
		}
	}
	if err := i.cluster.WaitUntilConnected(ctx); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, max(time.Until(i.earliestRecoveryTime), 0)); err != nil {
		return err
	}
	if err := i.generator.WaitForConvergence(ctx, recoveryTimeout); err != nil {
		return err
	}
	// This comes last, so that it gives no other recovery more time.
	return i.cluster.WaitForRecordStore(ctx)
}
