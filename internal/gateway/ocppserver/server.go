// Package ocppserver is the I/O around ocpp.Session: WebSocket connections of chargers
// and, for a proxy, of their CSMS. The gateway's event loop reads the former, and a second one the latter.
package ocppserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/deadlines"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Router connects chargers to their depots' owners. It calls no method of a Connection
// from within these.
type Router interface {
	// IsIsolated is true while a new connection is better served by another gateway.
	IsIsolated() bool
	// IsDeviceExpected is false if the owner may refuse peer, as far as its claim shows.
	IsDeviceExpected(peer pki.Peer) bool
	// BindPlannedCharger returns an error while the store counts peer as 0 A. It waits briefly for the owner to change that.
	BindPlannedCharger(ctx context.Context, peer pki.Peer) error
	// Attach adds an authenticated connection. The router then passes it frames with
	// Deliver, and ends it with Close.
	Attach(peer pki.Peer, connection *Connection) routing.ConnectionID
	// HandleStatus retains status.
	HandleStatus(id routing.ConnectionID, status *chargerpb.Status)
	// Detach may be called more than once.
	Detach(id routing.ConnectionID, reason routing.CloseReason)
}

// Config configures a Server.
type Config struct {
	// Passwords is nil to accept only client certificates.
	Passwords *passwordfile.File
	// Upstream is nil if the gateway answers the chargers' calls itself.
	Upstream *Upstream
}

// Server upgrades TLS connections to OCPP sessions.
type Server struct {
	config   Config
	node     *node.Node
	router   Router
	listener handoffListener
	// lastConnectionID makes the ids of one gateway unique. They are the Unix
	// microseconds of the upgrade, so those of different gateways differ too.
	lastConnectionID atomic.Uint64
	// startedAt is the origin of monotonic times.
	startedAt time.Time
	agreement atomic.Pointer[ocpp.Agreement]
	// agreedAt is the monotonic time of agreement, as a time.Duration.
	agreedAt atomic.Int64

	deadlines deadlines.Queue[*Connection]
	// largeMessageBudget is shared by the chargers.
	largeMessageBudget *wsconn.Budget

	// histories maps a device id to its ocpp.DeviceHistory, unless that is the zero value.
	histories sync.Map
	// refusedDeviceIDs is the set of devices that were refused, and have not been admitted since.
	refusedDeviceIDs sync.Map
	// relays maps a charger id to its newest relay, until that has released its claim.
	relays         sync.Map
	forwarderCount atomic.Int64
}

// New returns a server. Serve and RunTimers start it.
func New(config Config, localNode *node.Node, router Router) *Server {
	listener := handoffListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	listener.close = sync.OnceFunc(func() { close(listener.closed) })
	s := &Server{
		config: config, node: localNode, router: router, listener: listener, startedAt: time.Now(),
		largeMessageBudget: wsconn.NewDefaultBudget(),
	}
	s.agreement.Store(&ocpp.Agreement{})
	if config.Passwords != nil {
		localNode.WatchFiles("ocpp-passwords", config.Passwords)
	}
	if config.Upstream != nil && config.Upstream.Passwords != nil {
		localNode.WatchFiles("csms-passwords", config.Upstream.Passwords)
	}
	return s
}

// ObserveControllerTime takes the time of day in a message that has just arrived from a controller.
func (s *Server) ObserveControllerTime(controllerTime time.Time) {
	now := time.Now()
	if agreement, exists := ocpp.FindAgreement(controllerTime, now, now.Sub(s.startedAt)); exists {
		s.agreement.Store(&agreement)
		s.agreedAt.Store(int64(now.Sub(s.startedAt)))
	}
}

func (s *Server) checkClock(now time.Time) error {
	return s.agreement.Load().Check(now, now.Sub(s.startedAt))
}

// Serve upgrades connections until ctx ends. Sessions last until the router closes them.
func (s *Server) Serve(ctx context.Context) {
	server := &http.Server{
		Handler:        http.HandlerFunc(s.upgrade),
		ReadTimeout:    upgradeTimeout,
		WriteTimeout:   upgradeTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       s.node.NewHTTPErrorLog(),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, pendingConnectionKey{}, connection)
		},
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if s.config.Upstream != nil {
		var forwarding sync.WaitGroup
		defer forwarding.Wait()
		forwarding.Go(func() { s.forwardOrphans(ctx) })
	}
	_ = server.Serve(s.listener) // The listener fails only once it is closed.
}

func (s *Server) loadHistory(deviceID string) ocpp.DeviceHistory {
	stored, _ := s.histories.Load(deviceID)
	history, _ := stored.(ocpp.DeviceHistory)
	return history
}

func (s *Server) storeHistory(deviceID string, history ocpp.DeviceHistory) {
	if history == (ocpp.DeviceHistory{}) {
		s.histories.Delete(deviceID)
	} else {
		s.histories.Store(deviceID, history)
	}
}

func (s *Server) newConnectionID(now time.Time) uint64 {
	for {
		last := s.lastConnectionID.Load()
		if next := max(last+1, uint64(now.UnixMicro())); s.lastConnectionID.CompareAndSwap(last, next) {
			return next
		}
	}
}
