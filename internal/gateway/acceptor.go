package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/handshake"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
	"github.com/veltra-depots/ampgrant/internal/gateway/tlsrecord"
)

const (
	// handshakeTimeout includes the wait for admission.
	handshakeTimeout = 10 * time.Second
	// reservedFileCount leaves file descriptors for links and monitoring.
	reservedFileCount = 256
	// explainedRefusalsPerSecond bounds the handshakes whose only result is a retry delay. Other
	// connections are closed before theirs, so firmware that ignores the delay costs no more.
	explainedRefusalsPerSecond = 20
	// evictionTimeout bounds the wait for the socket of an evicted connection.
	evictionTimeout  = 50 * time.Millisecond
	acceptRetryDelay = 50 * time.Millisecond
	// sendBufferBytes bounds the kernel memory of a charger that does not read. It
	// holds hundreds of unsent grants. Once it is full, every frame in it is stale,
	// and the charger is better served by a new connection.
	sendBufferBytes = 32 << 10
)

// Listen opens a listener for Config. It sends no TCP keepalives, since the
// protocol has heartbeats of its own.
func Listen(ctx context.Context, address string) (*net.TCPListener, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen %q: %w", address, err)
	}
	return listener.(*net.TCPListener), nil
}

// getConnectionLimit leaves a second file for each charger by default if hasCSMS is set. The dials to the
// CSMS would otherwise take those that the links to the controllers need.
func getConnectionLimit(maxConnections int, hasCSMS bool) (int64, error) {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return 0, fmt.Errorf("get open-file limit: %w", err)
	}
	highest := int64(min(fileLimit.Cur, 1<<30)) - reservedFileCount
	limit := int64(maxConnections)
	if limit == 0 && hasCSMS {
		limit = highest / 2
	} else if limit == 0 {
		limit = highest
	}
	if limit < 1 || limit > highest {
		return 0, fmt.Errorf("--max-connections %d must be between 1 and %d, the open-file limit %d less %d",
			limit, highest, fileLimit.Cur, reservedFileCount)
	}
	return limit, nil
}

// acceptor turns TCP connections into authenticated ones. Each handshake has a
// goroutine, because crypto/tls cannot suspend one.
type acceptor struct {
	gateway    *gateway
	tlsConfig  *tls.Config
	ticketKeys ticketKeyRotator
	// allowsResumption is unset while ticketKeys may be known to a revoked gateway.
	allowsResumption atomic.Bool
	// isRefusing reports whether the gateway would end a new connection at once.
	isRefusing        func() bool
	explainedRefusals *rate.Limiter
	// takeOver runs the handshake. If it succeeds, the connection keeps its share of socketPermits.
	takeOver func(*admittedConnection, trustEpoch) error
}

func newAcceptor(g *gateway, tlsConfig *tls.Config, isRefusing func() bool) *acceptor {
	return &acceptor{
		gateway: g, tlsConfig: tlsConfig, ticketKeys: ticketKeyRotator{tlsConfig: tlsConfig},
		isRefusing: isRefusing, explainedRefusals: rate.NewLimiter(explainedRefusalsPerSecond, explainedRefusalsPerSecond),
	}
}

// runNativeAcceptor accepts native chargers until ctx ends.
func (g *gateway) runNativeAcceptor(ctx context.Context, listener *net.TCPListener) {
	a := newAcceptor(g, g.node.Credentials.ServerConfig(pki.RoleCharger), g.isIsolated.Load)
	a.takeOver = a.authenticate
	a.run(ctx, listener)
}

// run accepts connections until ctx ends, and returns once no handshake is left.
func (a *acceptor) run(ctx context.Context, listener *net.TCPListener) {
	a.tlsConfig.UnwrapSession = a.openTicket
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for ctx.Err() == nil {
		tcpConnection, err := listener.AcceptTCP()
		switch {
		case err != nil && ctx.Err() == nil:
			a.gateway.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		case err != nil:
		case a.isRefusing() && !a.explainedRefusals.Allow():
			tcpConnection.Close()
			a.gateway.metrics.unavailableRefusals.Inc()
		case !a.gateway.acquireSocket(ctx):
			// Closing sends the charger to another gateway sooner than a full backlog would.
			tcpConnection.Close()
			a.gateway.metrics.rejectedConnections.Inc()
		default:
			epoch, connection := a.gateway.getTrustEpoch(), a.gateway.admission.queue.Add(tcpConnection)
			a.updateTicketKeys()
			handshakes.Go(func() { a.serve(ctx, connection, epoch) })
		}
	}
}

// acquireSocket takes one of socketPermits, if necessary from a connection that is not authenticated.
func (g *gateway) acquireSocket(ctx context.Context) (isAcquired bool) {
	if g.socketPermits.TryAcquire(1) {
		return true
	}
	if !g.admission.queue.Evict() {
		return false
	}
	g.metrics.evictions.Inc()
	ctx, cancel := context.WithTimeout(ctx, evictionTimeout)
	defer cancel()
	return g.socketPermits.Acquire(ctx, 1) == nil
}

func (a *acceptor) updateTicketKeys() {
	salt := a.gateway.ticketSalt.Load()
	a.ticketKeys.updateKeys(salt.deriveSecret(a.gateway.node.Credentials), time.Now())
	a.allowsResumption.Store(salt != nil && salt.isCurrent)
}

// openTicket is a tls.Config.UnwrapSession, for which a nil session selects a full handshake.
func (a *acceptor) openTicket(ticket []byte, state tls.ConnectionState) (session *tls.SessionState, err error) {
	if a.allowsResumption.Load() {
		session, err = a.tlsConfig.DecryptTicket(ticket, state)
	}
	return session, err
}

func (a *acceptor) serve(ctx context.Context, connection *handshake.Connection, epoch trustEpoch) {
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	err := a.runHandshake(connection, epoch)
	if err == nil {
		return
	}
	connection.Close()
	a.gateway.socketPermits.Release(1)
	if errors.Is(err, handshake.ErrOverloaded) || errors.Is(err, handshake.ErrAbandoned) {
		a.gateway.metrics.overloadRefusals.Inc()
	} else {
		a.gateway.metrics.failedHandshakes.Inc()
	}
	a.gateway.node.LogHandshakeFailure(connection.RemoteAddr().String(), err)
}

func (a *acceptor) runHandshake(connection *handshake.Connection, epoch trustEpoch) error {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	admitted, err := a.gateway.admission.admit(connection, a.tlsConfig)
	if err != nil {
		return err
	}
	return a.takeOver(admitted, epoch)
}

// secureConnection runs the handshake, and releases its permit.
func (a *acceptor) secureConnection(admitted *admittedConnection) (*tlsrecord.Conn, error) {
	defer admitted.release()
	secured, err := tlsrecord.Accept(admitted, a.tlsConfig)
	if err == nil {
		secured.Conn = admitted.Connection
	}
	return secured, err
}

// authenticate runs the handshake and, if it succeeds, passes the connection to the gateway.
func (a *acceptor) authenticate(admitted *admittedConnection, epoch trustEpoch) error {
	secured, err := a.secureConnection(admitted)
	if err != nil {
		return err
	}
	g, state := a.gateway, secured.ConnectionState()
	c := &tlsConnection{partialFrame: secured.Unread}
	if c.peer, err = pki.GetPeer(state); err != nil {
		return err
	}
	admitted.Forget()
	tcpConnection := admitted.Conn.(*net.TCPConn)
	if err := tcpConnection.SetWriteBuffer(sendBufferBytes); err != nil {
		return err
	}
	c.socket, err = g.sockets.Add(polled.Config{Connection: tcpConnection, Layer: secured.Layer, HandleClose: func() { g.socketPermits.Release(1) }})
	if err != nil {
		return err
	}
	a.countHandshake(state)
	c.authentication = authentication{epoch: epoch, isByTicket: state.DidResume, isNative: true}
	g.addTLSConnection(c)
	return nil
}

func (a *acceptor) countHandshake(state tls.ConnectionState) {
	if state.DidResume {
		a.gateway.metrics.resumedHandshakes.Inc()
	} else {
		a.gateway.metrics.fullHandshakes.Inc()
	}
}
