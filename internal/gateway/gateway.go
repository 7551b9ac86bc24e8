// Package gateway connects chargers to the controllers that own their depots.
//
// It is the I/O around a routing.Router, which takes every decision: TLS
// connections on one side, one gRPC stream for each controller on the other.
// A gateway has no durable state, and never creates or extends a grant.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/core/routing"
	"github.com/veltra-depots/ampgrant/internal/node"
	"github.com/veltra-depots/ampgrant/internal/wire"
)

// tickInterval is short so that each tick queues few heartbeats.
const tickInterval = 20 * time.Millisecond

// Directory is the part of the store's client that a gateway uses.
type Directory interface {
	// WatchDirectory calls handle with each new directory until ctx ends.
	WatchDirectory(ctx context.Context, handle func(*wire.Directory))
	// IsDirectoryFresh reports whether the watch currently reaches a store leader.
	IsDirectoryFresh() bool
}

// Config configures Run.
type Config struct {
	Node *node.Node
	// Listener accepts chargers. Run closes it.
	Listener  *net.TCPListener
	Directory Directory
	// MaxConnections bounds the chargers' sockets, handshakes included. If it is
	// 0, the bound follows from the process's open-file limit.
	MaxConnections int
}

type gateway struct {
	node      *node.Node
	logger    *slog.Logger
	directory Directory
	metrics   *metrics
	// frameSignal wakes one writer.
	frameSignal chan struct{}

	// mutex guards the fields below. No I/O happens while it is held.
	mutex      sync.Mutex
	router     *routing.Router
	isDraining bool
	// connections holds each authenticated socket until it is closed.
	connections map[routing.ConnectionID]*connection
	streams     []*relayStream
	// frameCount numbers the frames in the order in which the router returned them.
	frameCount uint64
}

// Run serves chargers until ctx ends. It then closes their connections over
// routing.DrainDuration, relaying until the last one is closed, and returns nil.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	g := &gateway{
		node:        config.Node,
		logger:      config.Node.Logger,
		directory:   config.Directory,
		frameSignal: make(chan struct{}, 1),
		router:      routing.New(),
		connections: make(map[routing.ConnectionID]*connection),
	}
	g.metrics = registerMetrics(config.Node.Registry, g)
	acceptor, err := newAcceptor(g, config)
	if err != nil {
		return err
	}

	relayCtx, stopRelaying := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopRelaying()
	workers.Go(func() { g.runTicker(relayCtx) })
	workers.Go(func() { g.runLinks(relayCtx) })
	for range writerCount {
		workers.Go(func() { g.runWriter(relayCtx) })
	}
	workers.Go(func() {
		<-ctx.Done()
		g.startDrain()
	})

	g.node.SetReadinessCheck(g.checkReadiness)
	g.logger.Info("gateway started", "address", config.Listener.Addr().String(), "max_connections", acceptor.maxSocketCount)
	acceptor.run(ctx)
	g.logger.Info("gateway drained")
	return nil
}

// unlockAndSignal releases the mutex after a call that may have changed the
// router, and wakes the goroutines that have work.
func (g *gateway) unlockAndSignal() {
	if g.router.QueuedFrameCount() > 0 {
		signal(g.frameSignal)
	}
	for _, stream := range g.streams {
		if stream.routed.IsClosed() {
			stream.cancel(errStreamTimeout)
		} else if stream.routed.HasUplink() {
			signal(stream.uplinkSignal)
		}
	}
	g.mutex.Unlock()
}

// signal wakes the receiver of a channel with capacity 1, without blocking.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (g *gateway) runTicker(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for start := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			isDirectoryFresh := g.directory.IsDirectoryFresh()
			g.mutex.Lock()
			g.router.Tick(time.Since(start), isDirectoryFresh)
			g.unlockAndSignal()
		}
	}
}

func (g *gateway) startDrain() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isDraining = true
	g.router.Drain()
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
	case !isDirectoryFresh && g.router.StreamCount() == 0:
		return errors.New("neither a store leader nor a controller is reachable")
	default:
		return nil
	}
}
