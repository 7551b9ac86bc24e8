package archive

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	// completeTime is nil while nothing can be restored. The archive has every write that was acknowledged before it.
	completeTime   atomic.Pointer[time.Time]
	gaps, logBytes prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	m := &metrics{
		gaps: factory.NewCounter(prometheus.CounterOpts{
			Name: "ampgrant_archive_gaps_total", Help: "Times that the store no longer had the entries after the archive, which then needed a new base.",
		}),
		logBytes: factory.NewCounter(prometheus.CounterOpts{Name: "ampgrant_archive_log_bytes_total", Help: "Bytes appended to the archive's segments."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ampgrant_archive_lag_seconds", Help: "Age of the oldest write that a restore of the archive could lose. Without a base, the time since 1970.",
	}, func() float64 {
		if completeTime := m.completeTime.Load(); completeTime != nil {
			return time.Since(*completeTime).Seconds()
		}
		return float64(time.Now().Unix())
	})
	return m
}

// setCompleteTime never raises the lag.
func (m *metrics) setCompleteTime(completeTime time.Time) {
	if previous := m.completeTime.Load(); previous == nil || completeTime.After(*previous) {
		m.completeTime.Store(&completeTime)
	}
}
