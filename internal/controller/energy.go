package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// finalReportTimeout bounds the attempts to save the readings of an epoch that has ended.
const finalReportTimeout = time.Minute

// energyStore is the part of the record store's client that the controller uses.
type energyStore interface {
	ReportEnergy(context.Context, *wire.EnergyReport) error
	QueryEnergy(context.Context, *wire.EnergyQuery) (*wire.EnergyPage, error)
}

// energyReporter saves the depots' readings in the record store, with one report of each epoch at a time. No step waits for it.
type energyReporter struct {
	controller *Controller
	store      energyStore
	senders    sync.WaitGroup
	// reports has a channel for each epoch with a report, which is closed once that is saved or given up.
	reports map[*depot]chan struct{}
}

// run reports once more when ctx ends, for up to drainTimeout.
func (e *energyReporter) run(ctx context.Context) {
	sendContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	e.reports = map[*depot]chan struct{}{}
	for mode := accounting.Periodic; mode != accounting.Final; {
		if wait.Sleep(ctx, accounting.CollectionPeriod) != nil {
			mode = accounting.Final
		}
		for _, d := range e.controller.listDepots() {
			d.useReconciler(func(r *reconciler.Reconciler) { e.collect(sendContext, d, r, mode) })
		}
		for _, ended := range e.controller.takeEndedEpochs() {
			e.collect(sendContext, ended.depot, ended.reconciler, accounting.Final)
			delete(e.reports, ended.depot)
		}
	}
	defer time.AfterFunc(drainTimeout, cancel).Stop()
	e.senders.Wait()
}

func (e *energyReporter) collect(ctx context.Context, d *depot, r *reconciler.Reconciler, mode accounting.Mode) {
	previous := e.reports[d]
	select {
	case <-previous:
	default:
		if previous != nil && mode == accounting.Periodic {
			mode = accounting.Deferred
		}
	}
	report := r.CollectEnergy(e.controller.readInstant(), mode)
	if report == nil {
		return
	}
	saved := make(chan struct{})
	e.reports[d] = saved
	e.senders.Go(func() {
		defer close(saved)
		if previous != nil {
			<-previous
		}
		e.saveReport(ctx, d, report)
	})
}

func (e *energyReporter) saveReport(ctx context.Context, d *depot, report *wire.EnergyReport) {
	for ownedAt := time.Now(); ctx.Err() == nil && time.Since(ownedAt) < finalReportTimeout; _ = wait.Sleep(ctx, accounting.CollectionPeriod) {
		switch err := e.store.ReportEnergy(ctx, report); {
		case err == nil:
			return
		case !errors.Is(err, recordclient.ErrUnavailable) && !errors.Is(err, recordclient.ErrFull):
			e.controller.config.Node.Logger.Error("the record store refuses an energy report", "depot", d.id, "error", err)
			return
		case e.controller.getDepot(d.id) == d:
			ownedAt = time.Now()
		}
	}
}

// endedEpoch has a reconciler that nothing else uses any more.
type endedEpoch struct {
	depot      *depot
	reconciler *reconciler.Reconciler
}

func (c *Controller) takeEndedEpochs() []endedEpoch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ended := c.endedEpochs
	c.endedEpochs = nil
	return ended
}
