// Package gateway connects chargers to the controllers that own their depots.
//
// It is the I/O around a routing.Router, which takes every decision: TLS
// connections and standby sessions on one side, one stream for each
// controller on the other.
// One reader serves all chargers' sockets from an event loop, and a few writers
// share one queue; journal/gateway-io.md has the measurements behind this.
// A gateway has no durable state, and never creates or extends a grant.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/core/idmap"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/pacing"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/ocppserver"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
)

const (
	// tickInterval is short so that each tick queues few heartbeats. It is also
	// the longest delay of a Status that nothing waits for.
	tickInterval   = 20 * time.Millisecond
	maxWorkerCount = 8
)

// Directory is the part of the store's client that a gateway uses.
type Directory interface {
	// WatchDirectory calls handle with each new directory until ctx ends.
	WatchDirectory(ctx context.Context, handle func(*wire.Directory))
	// IsDirectoryFresh reports whether the watch currently reaches a store leader.
	IsDirectoryFresh() bool
	// ListLiveControllers returns the names of those from which that leader has current requests.
	ListLiveControllers() []string
}

// Config configures Run.
type Config struct {
	Node *node.Node
	// Listener accepts chargers. Run closes it, and also uses its UDP port.
	Listener  *net.TCPListener
	Directory Directory
	// MaxConnections bounds the chargers' sockets, handshakes included. If it is
	// 0, the bound follows from the process's open-file limit.
	MaxConnections int
	// FailureDomain is equal for gateways that can fail together. By default,
	// those are the gateways of one machine.
	FailureDomain string
	// OCPP is nil to accept only native chargers.
	OCPP *OCPPConfig
	// OpenLocalRelay is set within a site node. It opens a stream to the controller in the same process, which
	// ends with ctx. Such a gateway dials no controller, and offers no standby sessions.
	OpenLocalRelay func(ctx context.Context) RelayTransport
	// ObserveUnclaimedStatus may be nil. It is called with the gateway locked.
	ObserveUnclaimedStatus routing.StatusObserver
}

type gateway struct {
	node      *node.Node
	logger    *slog.Logger
	directory Directory
	metrics   *metrics
	sockets   *polled.Set
	standby   *standbyServer
	// openLocalRelay is that of Config.
	openLocalRelay func(context.Context) RelayTransport
	// ticketSalt is nil before the first directory.
	ticketSalt atomic.Pointer[ticketSalt]
	// ocppServer is nil without Config.OCPP.
	ocppServer *ocppserver.Server
	admission  *admission
	backlog    backlogMonitor
	// isIsolated is a copy of the router's.
	isIsolated atomic.Bool
	// isReaderActive is set while the reader has yet to lock mutex for its batch, after which it sees to the uplinks.
	isReaderActive atomic.Bool
	// socketPermits has one permit for each socket that may still be accepted.
	socketPermits *semaphore.Weighted
	// frameSignal wakes one writer.
	frameSignal chan struct{}
	// uplinkSignal makes runTicker send the uplinks that are due.
	uplinkSignal chan struct{}

	// mutex guards the fields below. No I/O happens while it is held.
	mutex      sync.Mutex
	router     *routing.Router
	pacer      *pacing.Pacer
	isDraining bool
	// connectionsByID holds each connection until it is closed.
	connectionsByID idmap.Map[connection]
	// resumedOCPPSockets holds those that a ticket has authenticated, from the handshake on.
	resumedOCPPSockets map[*ocppSocket]struct{}
	// hasLateAuthentication makes runReauthentication check all connections again.
	hasLateAuthentication bool
	streams               []*relayStream
	// frameCount numbers the frames in the order in which the router returned them.
	frameCount uint64
}

// Run serves chargers until ctx ends. It then closes their connections within
// routing.MaxDrainDuration, relaying until the last one is closed, and returns nil.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	connectionLimit, err := getConnectionLimit(config.MaxConnections, config.OCPP != nil && config.OCPP.Server.Upstream != nil)
	if err != nil {
		return err
	}
	g, err := newGateway(config, connectionLimit)
	if err != nil {
		return err
	}
	defer g.sockets.Close()
	if g.openLocalRelay = config.OpenLocalRelay; g.openLocalRelay != nil {
		g.router.SetSite()
	}
	g.router.SetUnclaimedObserver(config.ObserveUnclaimedStatus)
	if g.standby, err = listenForStandby(g, config.Listener, config.FailureDomain); err != nil {
		return err
	}
	defer g.standby.socket.Close()

	ctx, stopAccepting := context.WithCancel(ctx)
	relayCtx, stopRelaying := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	var readErr error
	workers.Go(func() {
		defer stopAccepting()
		readErr = g.runReader(relayCtx)
	})
	workers.Go(func() { g.standby.serveRequests(relayCtx) })
	workers.Go(func() { g.runTicker(relayCtx) })
	workers.Go(func() { g.runLinks(relayCtx) })
	workers.Go(func() { g.runTicketRenewal(relayCtx) })
	workers.Go(func() { g.runReauthentication(relayCtx) })
	if g.ocppServer != nil {
		workers.Go(func() { g.ocppServer.RunTimers(relayCtx) })
	}
	// During a push, the reader occupies a processor too.
	for range getWorkerCount(2) {
		workers.Go(func() { g.runWriter(relayCtx) })
	}
	if g.openLocalRelay == nil {
		g.node.SetReadinessCheck(g.checkReadiness)
	}
	g.logger.Info("gateway started", "address", config.Listener.Addr().String(), "max_connections", connectionLimit)

	var acceptors sync.WaitGroup
	acceptors.Go(func() { g.admission.run(ctx, g.countAdmission) })
	if config.OCPP != nil {
		acceptors.Go(func() { g.runOCPPAcceptor(ctx, config.OCPP) })
	}
	g.runNativeAcceptor(ctx, config.Listener)
	acceptors.Wait()
	g.startDrain()
	// Every permit is free once the last socket is closed.
	err = g.socketPermits.Acquire(relayCtx, connectionLimit)
	for err == nil && g.hasConnections() {
		time.Sleep(tickInterval)
	}
	stopRelaying()
	workers.Wait()
	g.logger.Info("gateway drained")
	return errors.Join(readErr, err)
}

func newGateway(config Config, connectionLimit int64) (*gateway, error) {
	sockets, err := polled.NewSet()
	if err != nil {
		return nil, err
	}
	g := &gateway{
		node:               config.Node,
		logger:             config.Node.Logger,
		directory:          config.Directory,
		sockets:            sockets,
		socketPermits:      semaphore.NewWeighted(connectionLimit),
		frameSignal:        make(chan struct{}, 1),
		uplinkSignal:       make(chan struct{}, 1),
		admission:          newAdmission(getWorkerCount(1)),
		pacer:              pacing.New(),
		router:             routing.New(),
		resumedOCPPSockets: make(map[*ocppSocket]struct{}),
	}
	if config.OCPP != nil {
		g.ocppServer = ocppserver.New(config.OCPP.Server, g.node, ocppRouter{g})
	}
	g.metrics = registerMetrics(config.Node.Registry, g)
	return g, nil
}

// getWorkerCount returns how many goroutines may compute while reservedCount
// processors stay free. One must stay idle for a safety cut to be noticed: the
// runtime otherwise polls the network only every 10 ms.
func getWorkerCount(reservedCount int) int {
	return min(max(runtime.GOMAXPROCS(0)-reservedCount, 1), maxWorkerCount)
}

// unlockAndSignal releases the mutex after a call that may have changed the router,
// and leaves the output to other goroutines. See also writer.unlockAndSend.
func (g *gateway) unlockAndSignal() {
	if !g.isReaderActive.Load() && slices.ContainsFunc(g.streams, func(stream *relayStream) bool { return stream.routed.HasUplink() }) {
		wait.Notify(g.uplinkSignal)
	}
	g.unlockAndWakeWriter()
}

func (g *gateway) unlockAndWakeWriter() {
	if g.backlog.writes.report(g.router.GetQueuedFrameCount() > 0); g.router.GetDueFrameCount() > 0 {
		wait.Notify(g.frameSignal)
	}
	g.mutex.Unlock()
}

// runTicker advances the router's time. It also sends for the goroutines that serve one
// charger each, so that a storm of handshakes shares its messages to the controllers.
func (g *gateway) runTicker(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	w := g.newWriter()
	start, now := time.Now(), time.Duration(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.uplinkSignal:
			g.mutex.Lock()
			w.unlockAndSend()
			time.Sleep(minReadInterval)
		case <-ticker.C:
			isDirectoryFresh := g.directory.IsDirectoryFresh()
			g.mutex.Lock()
			g.router.SetLiveControllers(g.directory.ListLiveControllers())
			previous := now
			now = time.Since(start)
			backlog := g.backlog.takeBacklog(now - previous)
			if backlog != pacing.NoBacklog {
				g.metrics.backlogSeconds.Add((now - previous).Seconds())
			}
			g.router.RecordStall(getStallDuration(now - previous))
			g.router.SetBacklogged(backlog != pacing.NoBacklog)
			g.router.Tick(now, isDirectoryFresh)
			g.isIsolated.Store(g.router.IsIsolated())
			g.pacer.Tick(now, backlog)
			g.admission.limiter.SetLimit(rate.Limit(g.pacer.GetRate()))
			for _, stream := range g.streams {
				if stream.routed.IsClosed() {
					stream.cancel(errStreamTimeout)
				}
			}
			w.unlockAndSend()
		}
	}
}

func (g *gateway) countAdmission() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pacer.CountHandshake()
}

func (g *gateway) startDrain() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isDraining = true
	g.router.Drain()
}

// hasConnections reports whether a charger has yet to get its Close.
func (g *gateway) hasConnections() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.connectionsByID.Len() > 0
}

// checkRelaying fails if a new standby session would be of no use.
func (g *gateway) checkRelaying() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isDraining || g.router.GetStreamCount() == 0 {
		return errors.New("the gateway is draining or reaches no controller")
	}
	return nil
}

// checkReadiness passes during a store outage as long as a controller is
// reachable, since the gateway then still relays.
func (g *gateway) checkReadiness() error {
	isDirectoryFresh := g.directory.IsDirectoryFresh()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.isDraining:
		return errors.New("the gateway is draining")
	case !g.router.HasDirectory():
		return errors.New("no directory has been received from the store")
	case !isDirectoryFresh && g.router.GetStreamCount() == 0:
		return errors.New("neither a store leader nor a controller is reachable")
	default:
		return nil
	}
}
