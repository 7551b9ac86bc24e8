package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

const (
	// handshakeTimeout includes the wait for admission.
	handshakeTimeout = 10 * time.Second
	// reservedFileCount leaves file descriptors for links and monitoring.
	reservedFileCount = 256
	acceptRetryDelay  = 50 * time.Millisecond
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

func getConnectionLimit(maxConnections int) (int64, error) {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return 0, fmt.Errorf("get open-file limit: %w", err)
	}
	highest := int64(min(fileLimit.Cur, 1<<30)) - reservedFileCount
	limit := int64(maxConnections)
	if limit == 0 {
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
	admission        *admission
	// takeOver runs the handshake. If it succeeds, the connection keeps its share of socketPermits.
	takeOver func(*net.TCPConn, trustEpoch) error
}

func newAcceptor(g *gateway) *acceptor {
	tlsConfig := g.node.Credentials.ServerConfig(pki.RoleCharger)
	a := &acceptor{
		gateway:    g,
		tlsConfig:  tlsConfig,
		ticketKeys: ticketKeyRotator{tlsConfig: tlsConfig},
		admission:  newAdmission(getWorkerCount(1)),
	}
	a.takeOver = a.authenticate
	return a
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
		case err == nil && a.gateway.socketPermits.TryAcquire(1):
			epoch := a.gateway.getTrustEpoch()
			a.updateTicketKeys()
			handshakes.Go(func() { a.serve(ctx, tcpConnection, epoch) })
		case err == nil:
			// Closing sends the charger to another gateway sooner than a full backlog would.
			tcpConnection.Close()
			a.gateway.metrics.rejectedConnections.Inc()
		case ctx.Err() == nil:
			a.gateway.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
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

func (a *acceptor) serve(ctx context.Context, tcpConnection *net.TCPConn, epoch trustEpoch) {
	defer context.AfterFunc(ctx, func() { tcpConnection.Close() })()
	if err := a.takeOver(tcpConnection, epoch); err != nil {
		tcpConnection.Close()
		a.gateway.socketPermits.Release(1)
		a.gateway.metrics.failedHandshakes.Inc()
		a.gateway.node.LogHandshakeFailure(tcpConnection.RemoteAddr().String(), err)
	}
}

// authenticate runs the handshake and, if it succeeds, passes the connection to the gateway.
func (a *acceptor) authenticate(tcpConnection *net.TCPConn, epoch trustEpoch) error {
	if err := tcpConnection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	admitted := a.admission.admit(tcpConnection)
	defer admitted.release()
	c := &tlsConnection{socket: socket.Polled{Blocking: admitted}}
	c.tls = tls.Server(&c.socket, a.tlsConfig)
	if err := c.tls.Handshake(); err != nil {
		return err
	}
	state := c.tls.ConnectionState()
	peer, err := pki.GetPeer(state)
	if err != nil {
		return err
	}
	if err := tcpConnection.SetWriteBuffer(sendBufferBytes); err != nil {
		return err
	}
	if err := c.socket.Detach(tcpConnection); err != nil {
		return err
	}
	a.countHandshake(state)
	c.authentication = authentication{epoch: epoch, isByTicket: state.DidResume, isNative: true}
	a.gateway.addTLSConnection(c, peer)
	return nil
}

func (a *acceptor) countHandshake(state tls.ConnectionState) {
	if state.DidResume {
		a.gateway.metrics.resumedHandshakes.Inc()
	} else {
		a.gateway.metrics.fullHandshakes.Inc()
	}
}
