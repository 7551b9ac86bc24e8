package store

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const metricPrefix = "ampgrant_store_"

type metrics struct {
	acceptedWrites, overloadedWrites [laneCount]prometheus.Counter
	commitSeconds                    [laneCount]prometheus.Observer
	refusedWrites                    prometheus.Counter
	depotWrites                      prometheus.Counter
	controllerExpiries               prometheus.Counter
	congestedWrites                  prometheus.Counter
	lagReports                       prometheus.Counter
	shareChanges                     prometheus.Counter
	streamOverflows                  prometheus.Counter
	checksums                        prometheus.Counter
	applyDurations                   node.StageHistogram
}

func newMetrics(registry prometheus.Registerer, machine *machine) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	registerStateGauges(factory, machine)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "apply_seconds_total", Help: "Time that the state machine's goroutine has spent on entries. At a rate of 1 it is saturated."},
		func() float64 { return time.Duration(machine.applyNanos.Load()).Seconds() })
	registry.MustRegister(prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		for _, ruleID := range readState(machine, (*state.State).ListExceededTotalIDs) {
			samples <- prometheus.MustNewConstMetric(totalExceededDescription, prometheus.GaugeValue, 1, ruleID)
		}
	}))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		refusedWrites:      newCounter("refused_writes_total", "Writes that were invalid, forbidden or in conflict."),
		depotWrites:        newCounter("depot_writes_total", "Writes of targets and ceilings that controllers have sent."),
		controllerExpiries: newCounter("controller_expiries_total", "Controllers that lost their depots by a timeout."),
		congestedWrites:    newCounter("congested_writes_total", "Routine writes refused because the links to a majority of the stores were too slow."),
		lagReports:         newCounter("controller_lag_reports_total", "Heartbeats of controllers that were over 250 ms behind their streams. Each throttles routine writes."),
		shareChanges:       newCounter("controller_share_changes_total", "Changes of a controller's share of the depots, because it lacked CPU or has it again."),
		streamOverflows:    newCounter("stream_overflows_total", "Streams closed because their client read too slowly."),
		checksums:          newCounter("checksums_total", "State checksums that this member has computed for comparison."),
	}
	byLane := []string{"lane"}
	accepted := factory.NewCounterVec(prometheus.CounterOpts{Name: "writes_total", Help: "Successful writes of api nodes."}, byLane)
	overloaded := factory.NewCounterVec(prometheus.CounterOpts{Name: "overloaded_writes_total", Help: "Writes refused as backpressure."}, byLane)
	commitSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "proposal_duration_seconds", Help: "Time from the arrival of a proposal to its commit.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13),
	}, byLane)
	for lane := range laneCount {
		m.commitSeconds[lane] = commitSeconds.WithLabelValues(lane.String())
		if lane != laneControl {
			m.acceptedWrites[lane] = accepted.WithLabelValues(lane.String())
			m.overloadedWrites[lane] = overloaded.WithLabelValues(lane.String())
		}
	}
	return m
}

func registerStateGauges(factory promauto.Factory, machine *machine) {
	addGauge := func(name, help string, read func(*state.State) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(readState(machine, read)) })
	}
	addGauge("revision", "The revision of the latest applied change.", func(s *state.State) int { return int(s.GetRevision()) })
	addGauge("cluster_version", "The version whose behaviour the cluster has.", func(s *state.State) int { return int(s.GetClusterVersion()) })
	addGauge("is_unconfirmed", "1 from a restore or override until an admin confirms it.", func(s *state.State) int {
		if s.IsUnconfirmed() {
			return 1
		}
		return 0
	})
	addGauge("held_depots", "Depots whose limits wait for evidence or an attestation after a restore.", (*state.State).GetHeldDepotCount)
	addGauge("disabled_tokens", "Tokens that a restore has disabled.", func(s *state.State) int { return len(s.ListDisabledTokenIDs()) })
	addGauge("depots", "Depots, including removed ones that still drain.", func(s *state.State) int { return s.GetCounts().DepotCount })
	addGauge("chargers", "Configured chargers.", func(s *state.State) int { return s.GetCounts().ChargerCount })
	addGauge("rules", "Saved rules.", func(s *state.State) int { return s.GetCounts().RuleCount })
	addGauge("controllers", "Registered controllers.", func(s *state.State) int { return s.GetCounts().ControllerCount })
}

var totalExceededDescription = prometheus.NewDesc(metricPrefix+"total_exceeded",
	"1 while the depots of a total can together draw more than it.", []string{"rule"}, nil)

var nodeUpDescription = prometheus.NewDesc(metricPrefix+"node_up",
	"1 while this member has the heartbeats of an expected controller, gateway or api node.", []string{"role", "name"}, nil)

// nodeCollector has a series for each node that it lists.
type nodeCollector func() []*wire.NodeStatus

func (nodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- nodeUpDescription
}

func (listNodes nodeCollector) Collect(samples chan<- prometheus.Metric) {
	for _, status := range listNodes() {
		value := 0.0
		if status.Reachable {
			value = 1
		}
		samples <- prometheus.MustNewConstMetric(nodeUpDescription, prometheus.GaugeValue, value, status.Role, status.Name)
	}
}
