package replica

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/node"
)

type metrics struct {
	isLeader        prometheus.Gauge
	hasLeader       prometheus.Gauge
	writeSeconds    prometheus.Histogram
	writtenEntries  prometheus.Counter
	snapshotSeconds prometheus.Histogram
	snapshotBytes   prometheus.Gauge
	sentSnapshots   prometheus.Counter
	droppedMessages prometheus.Counter
}

func registerMetrics(registry prometheus.Registerer, metricPrefix string, getStatus func() Status) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	addStatusGauge := func(name, help string, getValue func(Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(getStatus()) })
	}
	addStatusGauge("raft_term", "The Raft term.", func(s Status) float64 { return float64(s.Term) })
	addStatusGauge("raft_commit_index", "The highest committed log index.", func(s Status) float64 { return float64(s.CommitIndex) })
	addStatusGauge("raft_applied_index", "The highest applied log index.", func(s Status) float64 { return float64(s.AppliedIndex) })
	addStatusGauge("raft_snapshot_progress_ratio", "Rises from 0 at a snapshot to 1 when the next is due.", func(s Status) float64 { return s.SnapshotProgress })
	addStatusGauge("lag_seconds", "Age of the oldest entry that another member has applied and this one has not.", func(s Status) float64 { return s.Lag.Seconds() })
	addStatusGauge("is_limited_by_follower", "1 while this leader admits routine writes only as fast as a slow follower takes them.", func(s Status) float64 {
		return node.ConvertBool[float64](slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return member.LimitsWrites }))
	})
	addStatusGauge("is_recovering", "1 while this node counts toward no quorum because its disk may be old.",
		func(s Status) float64 { return node.ConvertBool[float64](s.IsRecovering()) })
	addStatusGauge("stall_ratio", "Share of time for which this node expects to get no processor as a leader.", func(s Status) float64 { return float64(s.StallPercent) / 100 })
	addStatusGauge("cpu_loss_ratio", "Recent share of time in which this node's threads had work and got no processor.", func(s Status) float64 { return float64(s.CPULossPercent) / 100 })
	addStatusGauge("is_disk_full", "1 while this node's disk has no room beyond its reserve.", func(s Status) float64 { return node.ConvertBool[float64](s.IsDiskFull) })
	addStatusGauge("members", "Members of the store.", func(s Status) float64 { return float64(len(s.Members)) })
	addStatusGauge("voters", "Members that count toward the quorum, reachable or not.", countVoters)
	addStatusGauge("healthy_members", "Members that are reachable from this node and that vote.", countHealthyMembers)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "checksum_mismatches_total", Help: "State checksums from which another member's differed."},
		func() float64 { return float64(getStatus().ChecksumMismatchCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "time_gaps_total", Help: "Suspends, resumes and long stalls after which this member has rejoined."},
		func() float64 { return float64(getStatus().GapCount) })
	return &metrics{
		isLeader:  factory.NewGauge(prometheus.GaugeOpts{Name: "is_leader", Help: "1 while this node leads the store."}),
		hasLeader: factory.NewGauge(prometheus.GaugeOpts{Name: "has_leader", Help: "1 while this node knows a leader."}),
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "raft_write_seconds", Help: "Duration of a group commit, fsync included.", Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		writtenEntries: factory.NewCounter(prometheus.CounterOpts{Name: "raft_written_entries_total", Help: "Log entries written to disk."}),
		snapshotSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "raft_snapshot_seconds", Help: "Duration of storing a snapshot.", Buckets: prometheus.ExponentialBuckets(0.01, 2, 12),
		}),
		snapshotBytes:   factory.NewGauge(prometheus.GaugeOpts{Name: "raft_snapshot_bytes", Help: "Size of the last snapshot that this node took."}),
		sentSnapshots:   factory.NewCounter(prometheus.CounterOpts{Name: "raft_sent_snapshots_total", Help: "Snapshots sent to other members."}),
		droppedMessages: factory.NewCounter(prometheus.CounterOpts{Name: "raft_dropped_messages_total", Help: "Messages dropped for slow or unreachable peers."}),
	}
}

func (m *metrics) observeLeadership(leadership Leadership) {
	m.isLeader.Set(node.ConvertBool[float64](leadership.IsLeader))
	m.hasLeader.Set(node.ConvertBool[float64](leadership.Name != ""))
}

func countHealthyMembers(status Status) float64 {
	count := 0.0
	for _, member := range status.Members {
		count += node.ConvertBool[float64](member.Healthy)
	}
	return count
}

func countVoters(status Status) float64 {
	count := 0.0
	for _, member := range status.Members {
		count += node.ConvertBool[float64](member.RaftID != 0)
	}
	return count
}
