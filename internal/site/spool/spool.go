// Package spool stands between a site's controller and the record store, and keeps the reports of an outage through a restart.
//
// The queue is in memory, and one goroutine copies its changes to disk. Another sends it, so a slow
// or failed disk delays neither the controller nor the reports, and costs only their durability.
package spool

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller"
	"github.com/veltra-depots/ampgrant/internal/site/core/backlog"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	retryInterval = time.Second
	// restoreTimeout is how long new reports wait for those on disk. The store ignores the events of an epoch once it has later ones.
	restoreTimeout = time.Minute
	// Close waits for the store for up to drainTimeout, and then for the disk for up to closeTimeout.
	drainTimeout, closeTimeout = time.Second, 2 * time.Second
	drainCheckInterval         = 10 * time.Millisecond
)

// Config configures Open.
type Config struct {
	FileSystem vfs.FS
	Directory  string
	Store      controller.RecordStore
	Logger     *slog.Logger
	// Registry may be nil.
	Registry prometheus.Registerer
}

// Spool is a controller.SiteRecordStore whose reports return at once. It is safe for concurrent use.
type Spool struct {
	config     Config
	stop       context.CancelFunc
	failureLog rate.Sometimes
	// sendSignal and saveSignal have capacity 1. The other channels are closed when their goroutine has reached that state.
	sendSignal, saveSignal                 chan struct{}
	restored, senderStopped, writerStopped chan struct{}
	// These two are valid once restored is closed.
	inheritedState   *wire.ReportingState
	latestUnixMicros int64

	mutex sync.Mutex
	queue backlog.Queue
}

// Open does not wait for the disk.
func Open(config Config) *Spool {
	ctx, stop := context.WithCancel(context.Background())
	s := &Spool{
		config: config, stop: stop, failureLog: rate.Sometimes{Interval: time.Minute}, sendSignal: make(chan struct{}, 1), saveSignal: make(chan struct{}, 1),
		restored: make(chan struct{}), senderStopped: make(chan struct{}), writerStopped: make(chan struct{}),
	}
	addGauge := func(name, help string, getValue func() int) {
		promauto.With(config.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "ampgrant_site_spool_" + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("bytes", "The reports of energy and events that the record store does not have yet.", func() int { return s.getUsage().SizeBytes })
	addGauge("unsaved_reports", "Those of them that are not on the site's disk either, and that a restart would lose.", func() int { return s.getUsage().UnsavedCount })
	go s.runSender(ctx)
	go s.runWriter(ctx)
	return s
}

// Close returns within drainTimeout and closeTimeout, also if the disk hangs.
func (s *Spool) Close() {
	for deadline := time.Now().Add(drainTimeout); s.getUsage().SizeBytes > 0 && time.Now().Before(deadline); {
		time.Sleep(drainCheckInterval)
	}
	s.stop()
	<-s.senderStopped
	select {
	case <-s.writerStopped:
	case <-time.After(closeTimeout):
	}
	if count := s.getUsage().UnsavedCount; count > 0 {
		s.config.Logger.Error("reports of energy and events are lost, since neither the store nor the disk has taken them", "count", count)
	}
}

// ReportEnergy returns recordclient.ErrFull if the spool is.
func (s *Spool) ReportEnergy(_ context.Context, report *wire.EnergyReport) error {
	return s.appendReport(&wire.RecordCommand{Kind: &wire.RecordCommand_Energy{Energy: report}})
}

// ReportEvents is like ReportEnergy.
func (s *Spool) ReportEvents(_ context.Context, report *wire.EventReport) error {
	return s.appendReport(&wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: report}})
}

// QueryEnergy asks the store.
func (s *Spool) QueryEnergy(ctx context.Context, query *wire.EnergyQuery) (*wire.EnergyPage, error) {
	return s.config.Store.QueryEnergy(ctx, query)
}

// SaveReportingState does not wait for the disk.
func (s *Spool) SaveReportingState(state *wire.ReportingState) {
	s.changeQueue(func(queue *backlog.Queue) { queue.SetState(state) })
}

// WaitForInheritedState returns what an earlier process has saved, and the latest date on the disk. It returns nil without one, or if ctx ends.
func (s *Spool) WaitForInheritedState(ctx context.Context) (state *wire.ReportingState, latestUnixMicros int64) {
	select {
	case <-s.restored:
		return s.inheritedState, s.latestUnixMicros
	case <-ctx.Done():
		return nil, 0
	}
}

// AppendInherited is backlog.Queue.AppendInherited. It follows WaitForInheritedState.
func (s *Spool) AppendInherited(report *wire.RecordCommand, isFinal bool) (isAccepted bool) {
	s.changeQueue(func(queue *backlog.Queue) { isAccepted = queue.AppendInherited(report, isFinal) })
	wait.Notify(s.sendSignal)
	return isAccepted
}

func (s *Spool) appendReport(report *wire.RecordCommand) (err error) {
	s.changeQueue(func(queue *backlog.Queue) {
		if !queue.Append(report) {
			err = recordclient.ErrFull
		}
	})
	wait.Notify(s.sendSignal)
	return err
}

// changeQueue wakes the writer.
func (s *Spool) changeQueue(change func(*backlog.Queue)) {
	s.useQueue(change)
	wait.Notify(s.saveSignal)
}

func (s *Spool) useQueue(action func(*backlog.Queue)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action(&s.queue)
}

func (s *Spool) getUsage() (usage backlog.Usage) {
	s.useQueue(func(queue *backlog.Queue) { usage = queue.GetUsage() })
	return usage
}

func (s *Spool) runSender(ctx context.Context) {
	defer close(s.senderStopped)
	select {
	case <-s.restored:
	case <-time.After(restoreTimeout):
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		var batch *backlog.Batch
		switch s.useQueue(func(queue *backlog.Queue) { batch = queue.SealFirst() }); {
		case batch == nil:
			select {
			case <-s.sendSignal:
			case <-ctx.Done():
			}
		case s.sendBatch(ctx, batch):
			s.changeQueue(func(queue *backlog.Queue) { queue.Remove(batch) })
		default:
			_ = wait.Sleep(ctx, retryInterval)
		}
	}
}

// sendBatch returns false if the batch must be repeated.
func (s *Spool) sendBatch(ctx context.Context, batch *backlog.Batch) (isFinished bool) {
	isFinal := func(err error) bool {
		if recordclient.IsTransient(err) {
			return false
		}
		if err != nil {
			s.config.Logger.Error("the record store refuses a report", "error", err)
		}
		return true
	}
	energy, events := batch.MergeReports()
	return (events == nil || isFinal(s.config.Store.ReportEvents(ctx, events))) && (energy == nil || isFinal(s.config.Store.ReportEnergy(ctx, energy)))
}

func (s *Spool) logDiskFailure(err error) {
	s.failureLog.Do(func() {
		s.config.Logger.Error("the spool cannot use its disk, so a restart during an outage would lose energy readings and events", "directory", s.config.Directory, "error", err)
	})
}

// runWriter saves once more after the sender has stopped.
func (s *Spool) runWriter(ctx context.Context) {
	defer close(s.writerStopped)
	d := &disk{config: s.config, reportFailure: s.logDiskFailure}
	entries, err := d.open()
	for ; err != nil; entries, err = d.open() {
		if s.logDiskFailure(err); wait.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
	defer d.close()
	s.changeQueue(func(queue *backlog.Queue) {
		s.latestUnixMicros = max(queue.Restore(entries, d.wasCorrupt), d.inheritedState.GetUnixMicros())
	})
	s.inheritedState = d.inheritedState
	close(s.restored)
	wait.Notify(s.sendSignal)
	var retry <-chan time.Time
	for isLast := false; !isLast; {
		select {
		case <-s.saveSignal:
		case <-retry:
		case <-s.senderStopped:
			isLast = true
		}
		var change backlog.Change
		s.useQueue(func(queue *backlog.Queue) { change = queue.GetChange() })
		if err := d.applyChange(change); err != nil {
			s.logDiskFailure(err)
			retry = time.After(retryInterval)
		} else {
			s.useQueue(func(queue *backlog.Queue) { queue.RecordSaved(change) })
		}
	}
}
