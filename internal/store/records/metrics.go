package records

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	metricPrefix        = "ampgrant_records_"
	billingMetricPrefix = "ampgrant_billing_"
)

type metrics struct {
	failures prometheus.Counter
}

func registerMetrics(registry prometheus.Registerer, s *Store) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("is_ready", "1 while this member votes in the record group, knows its leader and has caught up.",
		func() float64 { return node.ConvertBool[float64](s.IsReady()) })
	addGauge("is_serving", "1 while this member leads the record store and accepts commands.",
		func() float64 { return node.ConvertBool[float64](s.group.Load().getServingTerm() != nil) })
	addGauge("disk_bytes", "Size of the record store's files.", func() float64 { return float64(s.disk.usedBytes.Load()) })
	addGauge("disk_free_bytes", "Free space of the data directory's file system.", func() float64 { return float64(s.disk.freeBytes.Load()) })
	registry.MustRegister(prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		g := s.group.Load()
		if g != nil {
			g.registry.Collect(samples)
		}
		if g.getServingTerm() != nil {
			collectBilling(samples, g.summarizeBilling())
		}
	}))
	return &metrics{
		failures: factory.NewCounter(prometheus.CounterOpts{Name: "failures_total", Help: "Failures that stopped this member's replica of the record store."}),
	}
}

// collectBilling is for the leader alone, so the figures are current and need no aggregation.
func collectBilling(samples chan<- prometheus.Metric, summary *wire.BillingSummary) {
	addSample := func(kind prometheus.ValueType, name, help string, value uint64) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(billingMetricPrefix+name, help, nil, nil), kind, float64(value))
	}
	var oldestAge time.Duration
	if summary.OldestUnixMicros != 0 {
		oldestAge = max(0, time.Since(time.UnixMicro(summary.OldestUnixMicros)))
	}
	totals := summary.Totals
	addSample(prometheus.GaugeValue, "pending_messages", "Messages that wait for delivery to the CSMS.", totals.PendingCount)
	addSample(prometheus.GaugeValue, "held_messages", "Pending messages that wait for an admin after a restore.", summary.HeldCount)
	addSample(prometheus.GaugeValue, "rejected_messages", "Messages that the CSMS has rejected, and that wait for an admin.", totals.RejectedCount)
	addSample(prometheus.GaugeValue, "queues", "Chargers with pending messages.", summary.QueueCount)
	addSample(prometheus.GaugeValue, "oldest_pending_seconds", "Age of the oldest pending message that is not held.", uint64(oldestAge.Seconds()))
	addSample(prometheus.GaugeValue, "bytes", "Size of the pending and rejected messages.", totals.SizeBytes)
	addSample(prometheus.GaugeValue, "quota_bytes", "The size from which the outbox refuses messages.", summary.QuotaBytes)
	addSample(prometheus.CounterValue, "appended_messages_total", "Messages that entered the outbox.", totals.AppendedCount)
	addSample(prometheus.CounterValue, "delivered_messages_total", "Messages of the outbox that the CSMS has accepted.", totals.DeliveredCount)
	addSample(prometheus.CounterValue, "possibly_duplicated_messages_total", "Delivered messages that the CSMS may have received twice.", totals.PossiblyDuplicatedCount)
}
