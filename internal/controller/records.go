package controller

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/events"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	// collectionSlotCount spreads the depots over each period, so that neither this process nor the record store gets a burst.
	collectionSlotCount = 20
	// firstCollectionDelay keeps an epoch's first reports, which have every charger, out of its takeover.
	firstCollectionDelay = time.Second
	// finalReportTimeout bounds the attempts to save the reports of an epoch that has ended.
	finalReportTimeout = time.Minute
	// peakPeriod is how old the peak of a billing period may be in a plan.
	peakPeriod = 5 * time.Minute
	// exitReportTimeout bounds them when the process stops. The record store may hold each of four batches for 40 ms.
	exitReportTimeout = 700 * time.Millisecond
)

// RecordStore is the part of the record store's client that the controller uses.
type RecordStore interface {
	ReportEnergy(context.Context, *wire.EnergyReport) error
	ReportEvents(context.Context, *wire.EventReport) error
	QueryEnergy(context.Context, *wire.EnergyQuery) (*wire.EnergyPage, error)
}

// recordReporter saves the depots' readings and events in the record store. No step waits for it.
type recordReporter struct {
	controller *Controller
	store      RecordStore
	senders    sync.WaitGroup
	epochs     map[*depot]*epochReports
}

// epochReports belongs to the goroutine of recordReporter.run.
type epochReports struct {
	tracker   events.Tracker
	collectAt time.Duration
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
		if wait.Sleep(ctx, accounting.CollectionPeriod/collectionSlotCount) != nil {
			mode = accounting.Final
		}
		now := r.controller.readClock()
		for _, d := range r.controller.listDepots() {
			if epoch := r.getEpoch(d); now >= epoch.collectAt || mode == accounting.Final {
				epoch.collectAt = max(epoch.collectAt+accounting.CollectionPeriod, now+accounting.CollectionPeriod/2)
				r.collectReports(sendContext, d, mode)
			}
		}
		for _, ended := range r.controller.takeEndedEpochs() {
			if ended.reconciler != nil {
				r.sendReports(sendContext, ended.depot, ended.reconciler.CollectEnergy(r.controller.readInstant(), accounting.Final), nil)
			}
			delete(r.epochs, ended.depot)
		}
	}
	defer time.AfterFunc(exitReportTimeout, cancel).Stop()
	r.senders.Wait()
}

func (r *recordReporter) getEpoch(d *depot) *epochReports {
	if r.epochs[d] == nil {
		r.epochs[d] = &epochReports{collectAt: r.controller.readClock() + firstCollectionDelay + rand.N(accounting.CollectionPeriod)}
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
	var capView *report.View
	if d.deadline.Load() <= int64(r.controller.readClock()) { // Its latest events still await their step.
		r.controller.stepDepot(d)
		r.controller.flushOutput()
	}
	d.useReconciler(func(current *reconciler.Reconciler) {
		energy = current.CollectEnergy(r.controller.readInstant(), mode)
		header, capView = current.ObserveStates(r.controller.readInstant(), &epoch.tracker)
		if now := r.controller.readInstant(); mode == accounting.Periodic && int64(now) >= epoch.peakDueAt.Load() {
			r.queryPeak(ctx, d, epoch, current.BuildPeakQuery(now))
		}
	})
	if capView != nil {
		_ = r.observeCaps(&epoch.tracker, unit.StoreTime(header.UnixMicros), capView) // The panic is logged.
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

func (r *recordReporter) observeCaps(tracker *events.Tracker, storeTime unit.StoreTime, view *report.View) (err error) {
	defer r.controller.recoverQuery(&err)
	tracker.ObserveCaps(storeTime, view)
	return nil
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
		case !recordclient.IsTransient(err):
			r.controller.config.Node.Logger.Error("the record store refuses a report", "depot", d.id, "error", err)
			return
		case r.controller.getDepot(d.id) == d:
			ownedAt = time.Now()
		}
	}
}

// endedEpoch has a reconciler that nothing else uses any more, or nil if it ended before it had one.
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
