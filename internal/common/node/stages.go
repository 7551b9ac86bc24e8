package node

import (
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// StageHistogram has the durations of one stage on the path from a change to its limits. Its zero value discards them.
type StageHistogram struct {
	observer prometheus.Observer
}

// GetStageHistogram returns the series of ampgrant_stage_duration_seconds with this label. docs/operations.md lists the stages.
func (n *Node) GetStageHistogram(stage string) StageHistogram {
	n.stagesOnce.Do(func() {
		n.stages = prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ampgrant_stage_duration_seconds", Help: "Time that a batch spends in one stage on the path from a change to its limits.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 11),
		}, []string{"stage"})
		n.Registry.MustRegister(n.stages)
	})
	return StageHistogram{n.stages.WithLabelValues(stage)}
}

// RecordDuration is safe for concurrent use.
func (h StageHistogram) RecordDuration(duration time.Duration) {
	if h.observer != nil {
		h.observer.Observe(duration.Seconds())
	}
}

// newRuntimeCollector adds to the default metrics how long goroutines wait for a processor, and the collector's CPU time.
func newRuntimeCollector() prometheus.Collector {
	return collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(
		collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/sched/latencies:|^/cpu/classes/gc/mark/`)}))
}
