// Package controller runs the reconcilers of the depots that the store assigns
// to this process, and connects them to the store, the gateways and the clock.
//
// The goroutine that receives a batch applies it to the depots concerned, and the scheduler
// then has each of them stepped once, so a busy depot acts on its latest state. Only the store's
// events are queued, for a depot that would delay the others. Lock order: depot.mutex, then
// Controller.claimMutex, then Controller.mutex, then the mutex of a relay, of the session or of the scheduler.
package controller

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	// tickPeriod is the resolution of the reconcilers' deadlines.
	tickPeriod = 10 * time.Millisecond
	// drainTimeout bounds the wait for other controllers to take the depots.
	drainTimeout = 2 * time.Second
	// handOverTimeout bounds the gradual part that precedes it, which also ends if no depot has left for handOverStepTimeout.
	handOverTimeout     = 15 * time.Second
	handOverStepTimeout = 500 * time.Millisecond
	// readinessTimeout is the age of the latest confirmation at which the
	// controller is no longer ready.
	readinessTimeout = 2 * time.Second
)

// Config configures a controller.
type Config struct {
	Node          *node.Node
	ListenAddress string
	// AdvertisedAddress is where other nodes reach ListenAddress. It defaults to
	// ListenAddress.
	AdvertisedAddress string
	StoreAddresses    []string
	// Recorder may be nil.
	Recorder   Recorder
	Reconciler reconciler.Config
}

// Controller is the state of a running controller.
type Controller struct {
	// These two belong to the session's receiver.
	timeline                meter.Timeline
	skipsConfirmationsUntil time.Duration

	rpc.UnimplementedControllerServer

	periods periods
	// site is nil in a central controller.
	site *siteState
	// passwordRelay is nil in a site.
	passwordRelay rpc.StoreServer

	config       Config
	startTime    time.Time
	metrics      *metrics
	pathMetrics  pathMetrics
	refusalLog   rate.Sometimes
	session      *session
	scheduler    *scheduler
	queries      queryLimiters
	eventWorkers sync.WaitGroup
	plans        *planQueue
	// wideRules is replaced by the session's receiver.
	wideRules atomic.Pointer[policy.WideRules]
	health    health
	// unconfirmed has the depots that have asked for a confirmation since the last one.
	unconfirmed      []*depot
	unconfirmedMutex sync.Mutex

	// claimMutex orders the claims of each depot on every relay. It is apart from mutex, which each attachment of a takeover needs.
	claimMutex sync.Mutex

	mutex  sync.RWMutex
	depots map[string]*depot
	// depotList is nil, or has the values of depots. Both lists are replaced under mutex, and read without it.
	depotList atomic.Pointer[[]*depot]
	relays    atomic.Pointer[[]*relay]
	// endedEpochs wait for their last energy report.
	endedEpochs []endedEpoch
}

// Run serves until ctx ends, then hands its depots over and returns nil.
func Run(ctx context.Context, config Config) error {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if config.AdvertisedAddress == "" {
		if listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
			return fmt.Errorf("--listen %q names no host that other nodes can dial: set --advertise", config.ListenAddress)
		}
		config.AdvertisedAddress = listener.Addr().String()
	}
	store, err := storeclient.New(config.Node, config.StoreAddresses)
	if err != nil {
		return err
	}
	defer store.Close()
	return newController(config, store).run(ctx, store, store, listener)
}

func (c *Controller) run(ctx context.Context, store *storeclient.Client, records RecordStore, listener net.Listener) error {
	// The session has all else that a controller needs, but not the revoked keys.
	watchContext, stopWatch := context.WithCancel(context.WithoutCancel(ctx))
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stopWatch()
	watcher.Go(func() { store.WatchDirectory(watchContext, func(*wire.Directory) {}) })
	// The last report follows the hand-over of the depots.
	watcher.Go(func() { (&recordReporter{controller: c, store: records}).run(watchContext) })
	c.passwordRelay = store.NewPasswordRelay()
	return c.serve(ctx, listener)
}

func newController(config Config, store sessionOpener) *Controller {
	return (&Controller{config: config, startTime: time.Now(), periods: centralPeriods}).initialize(store)
}

// initialize completes c. The node's monitor is already serving, so it gets c's collectors and checks last.
func (c *Controller) initialize(store sessionOpener) *Controller {
	localNode := c.config.Node
	c.depots, c.config.Reconciler.CountDepots = map[string]*depot{}, c.countDepots
	c.relays.Store(new([]*relay))
	c.scheduler, c.queries = newScheduler(localNode.Batching, c.startTime), newQueryLimiters()
	c.plans = newPlanQueue(localNode.Registry)
	c.refusalLog.First, c.refusalLog.Interval = 100, time.Second
	c.session = newSession(c, store)
	c.metrics, c.pathMetrics = newMetrics(c), newPathMetrics(c)
	localNode.SetHealthCheck(c.checkHealth)
	localNode.SetReadinessCheck(c.checkReadiness)
	return c
}

// serve takes a nil listener for a site.
func (c *Controller) serve(ctx context.Context, listener net.Listener) error {
	server := c.config.Node.NewGRPCServer(pki.RoleGateway, pki.RoleAPI)
	rpc.RegisterControllerServer(server, c)
	if c.passwordRelay != nil {
		rpc.RegisterStoreServer(server, c.passwordRelay)
	}

	// The loops outlive ctx by the drain.
	loopContext, stopLoops := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLoops()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { c.runHealthChecks(loopContext); return nil })
	if listener != nil {
		group.Go(func() error { return server.Serve(listener) })
	}
	group.Go(func() error { c.session.run(loopContext); return nil })
	group.Go(func() error { c.runStepWorkers(loopContext); return nil })
	group.Go(func() error { c.runPlanWorkers(loopContext); return nil })
	group.Go(func() error { c.runMonitor(loopContext); return nil })
	c.config.Node.Logger.Info("controller started", "address", c.config.AdvertisedAddress)

	<-ctx.Done()
	if c.site == nil {
		c.handOverDepots()
		c.drain()
	} else {
		c.drainSite()
	}
	stopLoops()
	server.Stop()
	defer c.eventWorkers.Wait()
	return group.Wait()
}

// handOverDepots lets the store move the depots in steps. The fences of all chargers
// at once would delay every change in them, as after a failure.
func (c *Controller) handOverDepots() {
	c.session.requestMove(&c.session.isHandingOver)
	startedAt := c.readClock()
	lowestCount, loweredAt := c.countDepots(), startedAt
	for lowestCount > 0 && c.readClock() < min(startedAt+handOverTimeout, loweredAt+handOverStepTimeout) {
		time.Sleep(tickPeriod)
		if count := c.countDepots(); count < lowestCount {
			lowestCount, loweredAt = count, c.readClock()
		}
	}
}

// drain waits until the store has moved the depots, which it cannot do for the
// last controller. Stopping earlier is safe too, only slower.
func (c *Controller) drain() {
	c.session.requestMove(&c.session.isDraining)
	c.waitForDrain(func() bool { return c.countDepots() == 0 })
}

// waitForDrain returns false after the drain timeout.
func (c *Controller) waitForDrain(isDone func() bool) bool {
	for deadline := c.readClock() + c.periods.drainTimeout; !isDone(); time.Sleep(tickPeriod) {
		if c.readClock() >= deadline {
			return false
		}
	}
	return true
}

func (c *Controller) checkReadiness() error {
	if age := c.session.getConfirmationAge(); age > readinessTimeout {
		return fmt.Errorf("the store has confirmed nothing for %v", age.Round(time.Second))
	}
	return c.checkHealth()
}

// readClock returns monotonic time. Except at a site, it stands still while the machine is
// suspended, which only makes the reconcilers hold reservations longer.
func (c *Controller) readClock() time.Duration {
	if c.site != nil {
		return readBootClock() - c.site.bootOrigin
	}
	return time.Since(c.startTime)
}

// readInstant is readClock for the core.
func (c *Controller) readInstant() unit.Instant {
	return unit.Instant(c.readClock())
}

func (c *Controller) getDepot(id string) *depot {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.depots[id]
}

func (c *Controller) countDepots() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.depots)
}

// listDepots returns a list that the caller must not modify.
func (c *Controller) listDepots() []*depot {
	if cached := c.depotList.Load(); cached != nil {
		return *cached
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	depots := slices.AppendSeq(make([]*depot, 0, len(c.depots)), maps.Values(c.depots))
	c.depotList.Store(&depots)
	return depots
}

// listRelays returns a list that the caller must not modify.
func (c *Controller) listRelays() []*relay {
	return *c.relays.Load()
}
