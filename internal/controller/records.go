package controller

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/events"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	// finalReportTimeout bounds the attempts to save the reports of an epoch that has ended.
	finalReportTimeout = time.Minute
	// peakPeriod is how old the peak of a billing period may be in a plan.
	peakPeriod = 5 * time.Minute
	// exitReportTimeout bounds them when the process stops.
	exitReportTimeout = 500 * time.Millisecond
)

// recordStore is the part of the record store's client that the controller uses.
type recordStore interface {
	ReportEnergy(context.Context, *wire.EnergyReport) error
	ReportEvents(context.Context, *wire.EventReport) error
	QueryEnergy(context.Context, *wire.EnergyQuery) (*wire.EnergyPage, error)
}

// recordReporter saves the depots' readings and events in the record store. No step waits for it.
type recordReporter struct {
	controller *Controller
	store      recordStore
	senders    sync.WaitGroup
	epochs     map[*depot]*epochReports
}

// epochReports belongs to the goroutine of recordReporter.run.
type epochReports struct {
	tracker events.Tracker
	// saved is closed once the latest reports are saved or given up. Those of one epoch are sent in order.
	saved chan struct{}
	// peakDueAt is the instant of the next query of the peak. The query sets it too.
	peakDueAt atomic.Int64
}

func (e *epochReports) isSending() bool {
	select {
	case <-e.saved:
		return false
	default:
		return e.saved != nil
	}
}

// run reports once more when ctx ends.
func (r *recordReporter) run(ctx context.Context) {
	sendContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	r.epochs = map[*depot]*epochReports{}
	for mode := accounting.Periodic; mode != accounting.Final; {
		if wait.Sleep(ctx, accounting.CollectionPeriod) != nil {
			mode = accounting.Final
		}
		for _, d := range r.controller.listDepots() {
			r.collectReports(sendContext, d, mode)
		}
		for _, ended := range r.controller.takeEndedEpochs() {
			r.sendReports(sendContext, ended.depot, ended.reconciler.CollectEnergy(r.controller.readInstant(), accounting.Final), nil)
			delete(r.epochs, ended.depot)
		}
	}
	defer time.AfterFunc(exitReportTimeout, cancel).Stop()
	r.senders.Wait()
}

func (r *recordReporter) getEpoch(d *depot) *epochReports {
	if r.epochs[d] == nil {
		r.epochs[d] = &epochReports{}
	}
	return r.epochs[d]
}

func (r *recordReporter) collectReports(ctx context.Context, d *depot, mode accounting.Mode) {
	epoch := r.getEpoch(d)
	if mode == accounting.Periodic && epoch.isSending() {
		mode = accounting.Deferred
	}
	var energy *wire.EnergyReport
	var header, changes *wire.EventReport
	needsCaps := false
	d.useReconciler(func(current *reconciler.Reconciler) {
		energy = current.CollectEnergy(r.controller.readInstant(), mode)
		header, needsCaps = current.ObserveStates(r.controller.readInstant(), &epoch.tracker)
		if now := r.controller.readInstant(); mode == accounting.Periodic && int64(now) >= epoch.peakDueAt.Load() {
			r.queryPeak(ctx, d, epoch, current.BuildPeakQuery(now))
		}
	})
	if needsCaps {
		_ = r.observeCaps(d, &epoch.tracker) // The depot has left, or the panic is logged.
	}
	if header != nil && mode != accounting.Deferred {
		if changes = epoch.tracker.TakeReport(); changes != nil {
			header.Number, header.Events, changes = changes.Number, changes.Events, header
		}
	}
	r.sendReports(ctx, d, energy, changes)
}

// queryPeak does nothing if query is nil. After a failure, the next collection repeats it.
func (r *recordReporter) queryPeak(ctx context.Context, d *depot, epoch *epochReports, query *wire.EnergyQuery) {
	if query == nil {
		return
	}
	epoch.peakDueAt.Store(int64(r.controller.readClock() + peakPeriod))
	r.senders.Go(func() {
		if page, err := r.store.QueryEnergy(ctx, query); err == nil {
			d.useReconciler(func(current *reconciler.Reconciler) { current.SetPeakWatts(page.PeakWatts) })
		} else {
			epoch.peakDueAt.Store(0)
		}
	})
}

func (r *recordReporter) observeCaps(d *depot, tracker *events.Tracker) (err error) {
	defer r.controller.recoverQuery(&err)
	snapshot, err := r.controller.takeSnapshot(d.id, nil)
	if err == nil && snapshot.Summary.Epoch == d.epoch {
		tracker.ObserveCaps(snapshot)
	}
	return err
}

// sendReports skips a report that is nil.
func (r *recordReporter) sendReports(ctx context.Context, d *depot, energy *wire.EnergyReport, changes *wire.EventReport) {
	if energy == nil && changes == nil {
		return
	}
	epoch, saved := r.getEpoch(d), make(chan struct{})
	previous := epoch.saved
	epoch.saved = saved
	r.senders.Go(func() {
		defer close(saved)
		if previous != nil {
			<-previous
		}
		if changes != nil {
			r.retryReport(ctx, d, func() error { return r.store.ReportEvents(ctx, changes) })
		}
		if energy != nil {
			r.retryReport(ctx, d, func() error { return r.store.ReportEnergy(ctx, energy) })
		}
	})
}

func (r *recordReporter) retryReport(ctx context.Context, d *depot, send func() error) {
	for ownedAt := time.Now(); ctx.Err() == nil && time.Since(ownedAt) < finalReportTimeout; _ = wait.Sleep(ctx, accounting.CollectionPeriod) {
		switch err := send(); {
		case err == nil:
			return
		case !errors.Is(err, recordclient.ErrUnavailable) && !errors.Is(err, recordclient.ErrFull):
			r.controller.config.Node.Logger.Error("the record store refuses a report", "depot", d.id, "error", err)
			return
		case r.controller.getDepot(d.id) == d:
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
