package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// handshakeLogInterval applies to each cause by itself, so that a load balancer's
	// probes do not hide an expired certificate.
	handshakeLogInterval = 10 * time.Second
	// remoteAlertOperation is the net.OpError.Op of a TLS alert from the peer.
	remoteAlertOperation = "remote error"
)

// handshakeCause classifies errors by their text, which is all that net/http reports.
type handshakeCause struct {
	name       string
	level      slog.Level
	substrings []string
}

// handshakeCauses is searched in order, and its last entry matches every error.
var handshakeCauses = [...]handshakeCause{
	{"refused_by_peer", slog.LevelWarn, []string{remoteAlertOperation}},
	{"expired", slog.LevelWarn, []string{"expired or is not yet valid"}},
	{"revoked", slog.LevelWarn, []string{"is revoked"}},
	{"unknown_ca", slog.LevelWarn, []string{"unknown authority", "no longer trusted"}},
	{"version", slog.LevelError, []string{"speaks none of this node's versions"}},
	{"timeout", slog.LevelInfo, []string{"i/o timeout", "deadline exceeded"}},
	{"disconnected", slog.LevelInfo, []string{"EOF", "connection reset", "broken pipe"}},
	{"other", slog.LevelWarn, []string{""}},
}

// handshakeLog limits the rate of log lines about failed handshakes.
type handshakeLog struct {
	mutex   sync.Mutex
	byCause [len(handshakeCauses)]struct {
		failureCount, countAtLastLine int
		lastLineTime                  time.Time
	}
}

// countFailure returns how many failures a line stands for, or 0 if none is due.
func (l *handshakeLog) countFailure(causeIndex int, now time.Time) (unloggedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := &l.byCause[causeIndex]
	state.failureCount++
	if now.Sub(state.lastLineTime) < handshakeLogInterval {
		return 0
	}
	unloggedCount = state.failureCount - state.countAtLastLine
	state.countAtLastLine, state.lastLineTime = state.failureCount, now
	return unloggedCount
}

func (l *handshakeLog) registerMetrics(registry prometheus.Registerer) {
	for index, cause := range handshakeCauses {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "ampgrant_failed_handshakes_total", Help: "Failed TLS handshakes with nodes, chargers and clients.",
			ConstLabels: prometheus.Labels{"cause": cause.name},
		}, func() float64 {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			return float64(l.byCause[index].failureCount)
		})
	}
}

// LogHandshakeFailure counts a failed TLS handshake with the peer at address, and logs it
// unless a failure with the same cause was logged recently.
func (n *Node) LogHandshakeFailure(address string, err error) {
	if errors.Is(err, net.ErrClosed) || errors.Is(err, context.Canceled) {
		return // This node has abandoned the handshake.
	}
	message := err.Error()
	index := slices.IndexFunc(handshakeCauses[:], func(cause handshakeCause) bool {
		return slices.ContainsFunc(cause.substrings, func(substring string) bool { return strings.Contains(message, substring) })
	})
	count := n.handshakeLog.countFailure(index, time.Now())
	if count == 0 {
		return
	}
	cause := handshakeCauses[index]
	attributes := []any{"cause", cause.name, "count", count, "address", address, "error", message}
	if refused, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && len(refused.UnverifiedCertificates) > 0 {
		attributes = append(attributes, "peer", refused.UnverifiedCertificates[0].Subject.CommonName)
	}
	n.Logger.Log(context.Background(), cause.level, "handshake failed", attributes...)
}

// NewHTTPErrorLog returns the http.Server.ErrorLog of a server with TLS.
func (n *Node) NewHTTPErrorLog() *log.Logger {
	return log.New(httpErrorWriter{n}, "", 0)
}

type httpErrorWriter struct {
	node *Node
}

func (w httpErrorWriter) Write(line []byte) (int, error) {
	message := strings.TrimSpace(string(line))
	if rest, isHandshake := strings.CutPrefix(message, "http: TLS handshake error from "); isHandshake {
		address, cause, _ := strings.Cut(rest, ": ")
		w.node.LogHandshakeFailure(address, errors.New(cause))
	} else {
		w.node.Logger.Warn(message)
	}
	return len(line), nil
}
