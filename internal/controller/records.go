package controller

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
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
	// After a pause of the process, the next reports wait for the Statuses in its sockets. The later ones date the earlier ones.
	minPause, delayAfterPause = time.Second, 500 * time.Millisecond
	// maxEndedBytes bounds the encoded reports of ended epochs that wait for the record store.
	maxEndedBytes = 128 << 20
	// formerOwnerDelay is how long an epoch's first events wait after an outage of the record store. The
	// former owners repeat theirs in that time, and those would otherwise follow newer states and become a gap.
	formerOwnerDelay = 2 * accounting.CollectionPeriod
	// peakPeriod is how old the peak of a billing period may be in a plan.
	peakPeriod = 5 * time.Minute
	// exitReportTimeout bounds the attempts to save reports when the process stops. The record store may hold each of four batches for 40 ms.
	exitReportTimeout = 700 * time.Millisecond
)

// RecordStore is the part of the record store's client that the controller uses.
type RecordStore interface {
	ReportEnergy(context.Context, *wire.EnergyReport) error
	ReportEvents(context.Context, *wire.EventReport) error
	QueryEnergy(context.Context, *wire.EnergyQuery) (*wire.EnergyPage, error)
}

// SiteRecordStore is the RecordStore of a site node.
type SiteRecordStore interface {
	RecordStore
	// SaveReportingState takes each change before the reports that depend on it, and retains it.
	SaveReportingState(*wire.ReportingState)
}

// recordReporter saves the depots' readings and events in the record store. No step waits for it.
type recordReporter struct {
	controller *Controller
	store      RecordStore
	senders    sync.WaitGroup
	epochs     map[*depot]*epochReports
	endedBytes atomic.Int64
	// outageUntil is the instant from which no former owner should still repeat a report, by those that this process has had to wait for.
	outageUntil atomic.Int64
}

// epochReports belongs to the goroutine of recordReporter.run.
type epochReports struct {
	tracker   events.Tracker
	collectAt time.Duration
	// header is the latest of Reconciler.ObserveStates.
	header *wire.EventReport
	// saved is closed once the latest reports are saved or given up. Those of one epoch are sent in order.
	saved chan struct{}
	// followsOutage is set if the first report had to be repeated. Only the senders use it.
	followsOutage bool
	// peakDueAt is the instant of the next query of the peak. The query sets it too.
	peakDueAt atomic.Int64
	// savedState is a site's latest, without its date and its planning. That is from savedItems.
	savedState *wire.ReportingState
	savedItems *planning.Depot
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
		sleptAt := r.controller.readClock()
		if wait.Sleep(ctx, accounting.CollectionPeriod/collectionSlotCount) != nil || r.controller.readClock()-sleptAt > minPause && wait.Sleep(ctx, delayAfterPause) != nil {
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
				r.sendFinalReports(sendContext, ended)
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
	var energy []*wire.EnergyReport
	var header *wire.EventReport
	var capView *report.View
	if d.deadline.Load() <= int64(r.controller.readClock()) { // Its latest events still await their step.
		r.controller.stepDepot(d)
		r.controller.flushOutput()
	}
	var state *wire.ReportingState
	var items *planning.Depot
	d.useReconciler(func(current *reconciler.Reconciler) {
		if r.controller.site != nil {
			state, items = current.BuildReportingState(r.controller.readInstant())
		}
		energy = r.collectEnergy(current, mode)
		header, capView = current.ObserveStates(r.controller.readInstant(), &epoch.tracker)
		if now := r.controller.readInstant(); mode == accounting.Periodic && int64(now) >= epoch.peakDueAt.Load() {
			r.queryPeak(ctx, d, epoch, current.BuildPeakQuery(now))
		}
	})
	if state != nil {
		r.saveState(epoch, state, items)
	}
	if capView != nil {
		_ = r.observeCaps(&epoch.tracker, unit.StoreTime(header.UnixMicros), capView) // The panic is logged.
	}
	if epoch.header = cmp.Or(header, epoch.header); mode != accounting.Deferred {
		r.sendReports(ctx, d, energy, epoch.takeEvents(mode), func() {})
	}
}

// saveState does nothing if only the date of state has changed.
func (r *recordReporter) saveState(epoch *epochReports, state *wire.ReportingState, items *planning.Depot) {
	undated := &wire.ReportingState{EventEpoch: state.EventEpoch, EnergyEpoch: state.EnergyEpoch, Context: state.Context, Chargers: state.Chargers}
	if items != epoch.savedItems || !undated.EqualVT(epoch.savedState) {
		epoch.savedState, epoch.savedItems, state.Planning = undated, items, items.EncodeAccountingItems()
		r.controller.site.records.SaveReportingState(state)
	}
}

func (r *recordReporter) collectEnergy(source *reconciler.Reconciler, mode accounting.Mode) (reports []*wire.EnergyReport) {
	for {
		report := source.CollectEnergy(r.controller.readInstant(), mode)
		if report == nil {
			return reports
		}
		if reports = append(reports, report); !source.HasEnergyBacklog() {
			return reports
		}
	}
}

// takeEvents empties the tracker's queue.
func (e *epochReports) takeEvents(mode accounting.Mode) (reports []*wire.EventReport) {
	if e.header == nil {
		return nil
	}
	for report := e.tracker.TakeReport(); report != nil; report = e.tracker.TakeReport() {
		reports = append(reports, report)
	}
	if mode == accounting.Final {
		reports = append(reports, e.tracker.TakeFinalReport())
	}
	for _, report := range reports {
		report.DepotId, report.Epoch, report.UnixMicros, report.Labels = e.header.DepotId, e.header.Epoch, e.header.UnixMicros, e.header.Labels
	}
	return reports
}

// sendFinalReports sends all that an ended epoch has left, for as long as the process runs.
func (r *recordReporter) sendFinalReports(ctx context.Context, ended endedEpoch) {
	energy, changes := r.collectEnergy(ended.reconciler, accounting.Final), r.getEpoch(ended.depot).takeEvents(accounting.Final)
	sizeBytes := sumSizes(energy) + sumSizes(changes)
	if r.endedBytes.Load()+sizeBytes > maxEndedBytes {
		r.controller.config.Node.Logger.Error("dropping the last readings and events of an epoch, since too many wait for the record store", "depot", ended.depot.id, "max_bytes", maxEndedBytes)
		return
	}
	r.endedBytes.Add(sizeBytes)
	r.sendReports(ctx, ended.depot, energy, changes, func() { r.endedBytes.Add(-sizeBytes) })
}

func sumSizes[Report interface{ SizeVT() int }](reports []Report) (sizeBytes int64) {
	for _, report := range reports {
		sizeBytes += int64(report.SizeVT())
	}
	return sizeBytes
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

// sendReports calls release once the reports are saved or given up.
func (r *recordReporter) sendReports(ctx context.Context, d *depot, energy []*wire.EnergyReport, changes []*wire.EventReport, release func()) {
	if len(energy)+len(changes) == 0 {
		return
	}
	epoch, saved := r.getEpoch(d), make(chan struct{})
	previous := epoch.saved
	epoch.saved = saved
	r.senders.Go(func() {
		defer close(saved)
		defer release()
		if previous != nil {
			<-previous
		} else {
			if len(energy) > 0 { // Energy may come in any order, so it finds out whether the record store is available.
				epoch.followsOutage = r.retryReport(ctx, d, func() error { return r.store.ReportEnergy(ctx, energy[0]) })
				energy = energy[1:]
			}
			if delay := time.Duration(r.outageUntil.Load()) - r.controller.readClock(); delay > 0 {
				_ = wait.Sleep(ctx, delay)
			}
		}
		for _, report := range changes {
			report.FollowsOutage = epoch.followsOutage && report.Number == 1
			r.retryReport(ctx, d, func() error { return r.store.ReportEvents(ctx, report) })
		}
		for _, report := range energy {
			r.retryReport(ctx, d, func() error { return r.store.ReportEnergy(ctx, report) })
		}
	})
}

func (r *recordReporter) retryReport(ctx context.Context, d *depot, send func() error) (hasRetried bool) {
	for startedAt := r.controller.readClock(); ctx.Err() == nil; _ = wait.Sleep(ctx, accounting.CollectionPeriod) {
		err := send()
		if now := r.controller.readClock(); now-startedAt >= accounting.CollectionPeriod {
			r.outageUntil.Store(int64(now + formerOwnerDelay))
		}
		switch {
		case err == nil:
			return hasRetried
		case !recordclient.IsTransient(err):
			r.controller.config.Node.Logger.Error("the record store refuses a report", "depot", d.id, "error", err)
			return hasRetried
		}
		hasRetried = true
	}
	return hasRetried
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
