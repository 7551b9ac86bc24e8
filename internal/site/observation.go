package site

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/site/core/observer"
	"github.com/veltra-depots/ampgrant/internal/site/spool"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// observation runs an observer.Observer from the start of the process until its first epoch. It is the controller's record store.
type observation struct {
	*spool.Spool
	logger    *slog.Logger
	readClock func() unit.Instant
	// isOffline is false while the site reaches the store. The depot then has another owner, or is about to get this one.
	isOffline func() bool

	// mutex follows the gateway's in the lock order.
	mutex    sync.Mutex
	observer *observer.Observer
	hasEnded bool
	// unsent has the reports that a full spool has refused.
	unsent []*wire.RecordCommand
}

// handleStatus is gateway.Config.ObserveUnclaimedStatus.
func (o *observation) handleStatus(chargerID string, deviceID []byte, status *chargerpb.Status) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.observer != nil && o.isOffline() {
		o.observer.HandleStatus(o.readClock(), chargerID, deviceID, status)
	}
}

// run collects until ctx ends. A site that gets its epoch within assignmentTimeout starts no observer.
func (o *observation) run(ctx context.Context) {
	defer o.end()
	if wait.Sleep(ctx, assignmentTimeout) != nil {
		return
	}
	state, latestUnixMicros := o.WaitForInheritedState(ctx)
	if state == nil {
		return
	}
	location, err := topology.LoadLocation(state.Context.GetTimeZone())
	if err != nil {
		o.logger.Error("the site records nothing until it reaches the store", "error", err)
		return
	}
	o.mutex.Lock()
	if !o.hasEnded { // A machine without a battery for its clock starts at an earlier time.
		o.observer = observer.New(state, location, o.readClock(), unit.StoreTime(max(time.Now().UnixMicro(), latestUnixMicros)))
	}
	o.mutex.Unlock()
	for isRunning := true; isRunning && wait.Sleep(ctx, accounting.CollectionPeriod) == nil; {
		o.mutex.Lock()
		if isRunning = o.observer != nil; isRunning && o.isOffline() {
			o.collectLocked(accounting.Periodic)
		}
		o.mutex.Unlock()
	}
}

func (o *observation) collectLocked(mode accounting.Mode) {
	if mode == accounting.Periodic && len(o.unsent) > 0 {
		mode = accounting.Deferred
	}
	o.unsent = append(o.unsent, o.observer.Collect(o.readClock(), mode)...)
	for len(o.unsent) > 0 && o.AppendInherited(o.unsent[0], mode == accounting.Final) {
		o.unsent = o.unsent[1:]
	}
}

func (o *observation) end() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.observer != nil {
		o.collectLocked(accounting.Final)
	}
	o.observer, o.hasEnded = nil, true
}

// SaveReportingState precedes the first report of an epoch, so the observer's last reports do too.
func (o *observation) SaveReportingState(state *wire.ReportingState) {
	o.end()
	o.Spool.SaveReportingState(state)
}
