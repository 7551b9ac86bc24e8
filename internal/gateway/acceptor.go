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

	"github.com/veltra-depots/ampgrant/internal/pki"
)

const (
	handshakeTimeout = 10 * time.Second
	// reservedFileCount leaves file descriptors for links and monitoring.
	reservedFileCount = 256
	acceptRetryDelay  = 50 * time.Millisecond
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

// acceptor turns TCP connections into authenticated ones.
type acceptor struct {
	gateway        *gateway
	listener       *net.TCPListener
	tlsConfig      *tls.Config
	maxSocketCount int64
	socketCount    atomic.Int64
}

func newAcceptor(g *gateway, config Config) (*acceptor, error) {
	maxSocketCount, err := getConnectionLimit(config.MaxConnections)
	if err != nil {
		return nil, err
	}
	tlsConfig := config.Node.Credentials.ServerConfig(pki.RoleCharger)
	tlsConfig.SessionTicketsDisabled = true
	return &acceptor{gateway: g, listener: config.Listener, tlsConfig: tlsConfig, maxSocketCount: maxSocketCount}, nil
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

// run accepts connections until ctx ends, and returns once all are closed.
func (a *acceptor) run(ctx context.Context) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { a.listener.Close() })()
	for ctx.Err() == nil {
		tcpConnection, err := a.listener.AcceptTCP()
		switch {
		case err != nil && ctx.Err() == nil:
			a.gateway.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		case err != nil:
		case a.socketCount.Load() >= a.maxSocketCount:
			// Closing sends the charger to another gateway sooner than a full backlog would.
			tcpConnection.Close()
			a.gateway.metrics.rejectedConnections.Inc()
		default:
			a.socketCount.Add(1)
			handlers.Go(func() {
				defer a.socketCount.Add(-1)
				defer tcpConnection.Close()
				a.serve(ctx, tcpConnection)
			})
		}
	}
}

func (a *acceptor) serve(ctx context.Context, tcpConnection *net.TCPConn) {
	tlsConnection, peer, err := a.authenticate(ctx, tcpConnection)
	if err != nil {
		a.gateway.metrics.failedHandshakes.Inc()
		a.gateway.logger.Debug("handshake failed", "address", tcpConnection.RemoteAddr(), "error", err)
		return
	}
	a.gateway.metrics.fullHandshakes.Inc()
	a.gateway.readFrames(a.gateway.addConnection(tlsConnection, peer))
}

func (a *acceptor) authenticate(ctx context.Context, tcpConnection *net.TCPConn) (*tls.Conn, pki.Peer, error) {
	socket, err := newSocket(tcpConnection)
	if err != nil {
		return nil, pki.Peer{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tlsConnection := tls.Server(socket, a.tlsConfig)
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		return nil, pki.Peer{}, err
	}
	peer, err := pki.GetPeer(tlsConnection.ConnectionState())
	return tlsConnection, peer, err
}
