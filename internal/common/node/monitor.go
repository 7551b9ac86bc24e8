package node

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	monitorReadTimeout = 10 * time.Second
	monitorIdleTimeout = 2 * time.Minute
	maxScrapesInFlight = 8
)

// monitor is the HTTP server of the monitoring endpoints.
type monitor struct {
	server  http.Server
	address net.Addr
	serving sync.WaitGroup
}

// SetReadinessCheck sets the function behind /readyz, which returns why the node
// cannot serve, or nil. It is called concurrently. A node without one is not ready.
func (n *Node) SetReadinessCheck(check func() error) {
	n.readinessCheck.Store(&check)
}

// SetHealthCheck sets the function behind /healthz, which returns why the process
// needs a restart, or nil. It must not block. A node without one is healthy.
func (n *Node) SetHealthCheck(check func() error) {
	n.healthCheck.Store(&check)
}

// CheckHealth returns the result of the health check.
func (n *Node) CheckHealth() error {
	if check := n.healthCheck.Load(); check != nil {
		return (*check)()
	}
	return nil
}

// refusalDuration is how long readiness mentions a refused certificate. It spans many attempts to reconnect.
const refusalDuration = 5 * time.Second

// CheckReadiness returns the result of the readiness check, unless a certificate is invalid.
func (n *Node) CheckReadiness() error {
	if err := n.CheckCertificates(); err != nil {
		return err
	}
	check := n.readinessCheck.Load()
	if check == nil {
		return errors.New("node is starting")
	}
	err := (*check)()
	// A node need not learn of its own revocation: its peers may apply it first, and cut it off.
	if refusedAt := n.refusedAt.Load(); err != nil && refusedAt != nil && time.Since(*refusedAt) < refusalDuration {
		return fmt.Errorf("%w; a peer refuses this node's certificate, as when its key is revoked or its CA is not trusted", err)
	}
	return err
}

func (n *Node) startMonitor(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	m := &monitor{address: listener.Addr()}
	m.server.Handler = n.newMonitorHandler(listener.Addr().(*net.TCPAddr).IP)
	m.server.ReadHeaderTimeout = monitorReadTimeout
	m.server.IdleTimeout = monitorIdleTimeout
	m.serving.Go(func() {
		if err := m.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Logger.Error("monitoring endpoints stopped", "error", err)
		}
	})
	n.monitor = m
	return nil
}

func (m *monitor) stop() {
	_ = m.server.Close() // It reports only a failure to close the listener.
	m.serving.Wait()
}

// newMonitorHandler serves pprof only if listenIP is a loopback address, since
// it is unauthenticated and a profile slows the process.
func (n *Node) newMonitorHandler(listenIP net.IP) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapesInFlight}))
	mux.Handle("GET /healthz", newCheckHandler(n.CheckHealth))
	mux.Handle("GET /readyz", newCheckHandler(n.CheckReadiness))
	if listenIP.IsLoopback() {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// ConvertBool returns the value of a gauge for a condition.
func ConvertBool[T int64 | float64](value bool) T {
	if value {
		return 1
	}
	return 0
}
