package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

const (
	// Polling sees every way of replacing a file, also a symbolic link that is switched.
	certificatePollInterval = 500 * time.Millisecond
	// certificateLogInterval spaces the repetitions of an unchanged problem.
	certificateLogInterval = time.Minute
	maxLoggedChargerCount  = 20
)

// FileSource is a set of credential files that a node reloads.
type FileSource interface {
	Reload() (isChanged bool, err error)
}

// CertificateSource is a *pki.Credentials or a *pki.KeyPairFiles.
type CertificateSource interface {
	FileSource
	GetExpiryTime() time.Time
	CheckValidity(now time.Time) error
}

// certificateWatcher holds a node's sources.
type certificateWatcher struct {
	mutex   sync.Mutex
	sources map[string]CertificateSource
	stops   []func()
	running sync.WaitGroup
}

// WatchExpiry reloads source until Close, and exports its expiry time with the label certificate=name.
func (n *Node) WatchExpiry(name string, source CertificateSource) {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"certificate": name}, n.Registry))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ampgrant_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which a certificate of this node, or its CA's, expires.",
	}, func() float64 { return float64(source.GetExpiryTime().Unix()) })
	n.WatchFiles(name, source)
}

// WatchCertificates is WatchExpiry, and makes the node unready while source is invalid.
func (n *Node) WatchCertificates(name string, source CertificateSource) {
	n.WatchExpiry(name, source)
	w := &n.certificates
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sources == nil {
		w.sources = map[string]CertificateSource{}
	}
	w.sources[name] = source
}

// WatchFiles reloads source until Close. It logs a failure, and exports it with the label certificate=name.
func (n *Node) WatchFiles(name string, source FileSource) {
	reloadFailed := promauto.With(n.Registry).NewGauge(prometheus.GaugeOpts{
		ConstLabels: prometheus.Labels{"certificate": name},
		Name:        "ampgrant_certificate_reload_failed",
		Help:        "1 while the files on disk cannot be loaded, so that the node uses earlier ones and could not restart.",
	})
	ctx, stop := context.WithCancel(context.Background())
	w := &n.certificates
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stops = append(w.stops, stop)
	w.running.Go(func() { n.pollFiles(ctx, name, source, reloadFailed) })
}

func (n *Node) pollFiles(ctx context.Context, name string, source FileSource, reloadFailed prometheus.Gauge) {
	logger := n.Logger.With("certificate", name)
	var reloadProblem, validityProblem, rotationProblem repetitionFilter
	for ticks := time.Tick(certificatePollInterval); ; {
		var now time.Time
		select {
		case <-ctx.Done():
			return
		case now = <-ticks:
		}
		isChanged, err := source.Reload()
		if err == nil {
			reloadFailed.Set(0)
		} else {
			reloadFailed.Set(1)
		}
		certificates, hasCertificates := source.(CertificateSource)
		if !hasCertificates {
			if reloadProblem.isDue(err != nil, now) {
				logger.Error("cannot reload a file; its earlier content stays in use", "error", err)
			} else if isChanged {
				logger.Info("file reloaded")
			}
			continue
		}
		if reloadProblem.isDue(err != nil, now) {
			logger.Error("cannot reload certificates; the earlier ones stay in use", "error", err)
		}
		if isChanged {
			logger.Info("certificates reloaded", "expiry_time", certificates.GetExpiryTime())
		}
		if err := certificates.CheckValidity(now); validityProblem.isDue(err != nil, now) {
			logger.Error("peers refuse this node's certificate", "error", err)
		}
		if credentials, ok := source.(*pki.Credentials); ok && rotationProblem.isDue(!isChanged, now) {
			withCertificate, withPassword := credentials.ListPreviousCAChargers()
			n.logChargers("chargers still use the previous CA", withCertificate)
			n.logChargers("chargers with passwords may trust only the previous CA", withPassword)
		}
	}
}

func (n *Node) logChargers(message string, chargerIDs []string) {
	if len(chargerIDs) > 0 {
		n.Logger.Info(message, "count", len(chargerIDs), "first_ids", chargerIDs[:min(len(chargerIDs), maxLoggedChargerCount)])
	}
}

// repetitionFilter passes a condition when it begins, and then once in certificateLogInterval.
type repetitionFilter struct {
	lastTime time.Time
}

func (f *repetitionFilter) isDue(isPresent bool, now time.Time) bool {
	if !isPresent {
		f.lastTime = time.Time{}
		return false
	}
	if now.Sub(f.lastTime) < certificateLogInterval {
		return false
	}
	f.lastTime = now
	return true
}

// CheckCertificates returns why peers refuse one of the node's certificates, or nil.
func (n *Node) CheckCertificates() error {
	n.certificates.mutex.Lock()
	defer n.certificates.mutex.Unlock()
	var errs []error
	for name, source := range n.certificates.sources {
		if err := source.CheckValidity(time.Now()); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
	}
	return errors.Join(errs...)
}

// watchCredentials starts what every node with credentials has.
func (n *Node) watchCredentials() {
	n.handshakeLog.registerMetrics(n.Registry)
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() float64) {
		promauto.With(n.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, getValue)
	}
	addGauge("ampgrant_node_ready", "1 while /readyz passes.", prometheus.Labels{"role": string(n.Credentials.Role)}, func() float64 {
		if n.CheckReadiness() != nil {
			return 0
		}
		return 1
	})
	if n.Credentials.Role.ServesChargers() {
		for index, credential := range []string{"certificate", "password"} {
			addGauge("ampgrant_gateway_previous_ca_connections",
				"Connections of chargers that the last step of a CA rotation may lock out. Those with a password count until that step.",
				prometheus.Labels{"credential": credential}, func() float64 {
					withCertificate, withPassword := n.Credentials.ListPreviousCAChargers()
					return float64([]int{len(withCertificate), len(withPassword)}[index])
				})
		}
		addGauge("ampgrant_gateway_charger_expiry_timestamp_seconds",
			"Unix time at which the first certificate of a connected charger expires.", nil, func() float64 {
				if expiryTime, exists := n.Credentials.GetChargerExpiryTime(); exists {
					return float64(expiryTime.Unix())
				}
				return math.Inf(1)
			})
	}
	n.WatchCertificates("credentials", n.Credentials)
}

func (w *certificateWatcher) stop() {
	w.mutex.Lock()
	for _, stop := range w.stops {
		stop()
	}
	w.mutex.Unlock()
	w.running.Wait()
}
