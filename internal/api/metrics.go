package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newMetrics(registry prometheus.Registerer, admission *admission, memory *memoryBudget) *metrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ampgrant_api_connections",
		Help: "Open client connections.",
	}, func() float64 { return float64(admission.connectionCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ampgrant_api_reserved_bytes",
		Help: "Estimated memory of the bodies and responses in progress.",
	}, func() float64 { return float64(memory.getReservedBytes()) })
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ampgrant_api_requests_total",
			Help: "Finished requests by operation and HTTP status.",
		}, []string{"operation", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "ampgrant_api_request_duration_seconds",
			Help:    "Time from a request's header to its response, including any wait for enforcement.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}, []string{"operation"}),
	}
}

// newObserver returns the function that records a finished request of an operation.
func (m *metrics) newObserver(operationID string) func(status int, startTime time.Time) {
	duration := m.durations.WithLabelValues(operationID)
	successes := m.requests.WithLabelValues(operationID, strconv.Itoa(http.StatusOK))
	return func(status int, startTime time.Time) {
		duration.Observe(time.Since(startTime).Seconds())
		if status == http.StatusOK {
			successes.Inc()
		} else {
			m.requests.WithLabelValues(operationID, strconv.Itoa(status)).Inc()
		}
	}
}
