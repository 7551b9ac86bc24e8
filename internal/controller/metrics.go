package controller

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/depotmetrics"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const metricPrefix = "ampgrant_controller_"

type metrics struct {
	deliveries           [wire.Lane_LANE_SAFETY + 1]prometheus.Counter
	supersededDeliveries prometheus.Counter
	statuses             prometheus.Counter
	writes               prometheus.Counter
	epochs               prometheus.Counter
	leaseExpiries        prometheus.Counter
	assertionFailures    prometheus.Counter
	refusals             prometheus.Counter
	takeoverDurations    prometheus.Histogram

	updateDurations, stepDurations, outboxDurations, confirmationDurations node.StageHistogram
}

func newMetrics(c *Controller) *metrics {
	factory := promauto.With(c.config.Node.Registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	m := &metrics{
		supersededDeliveries: newCounter("superseded_deliveries_total", "Grants and fences replaced by a newer one before they were sent."),
		statuses:             newCounter("statuses_total", "Status messages received."),
		writes:               newCounter("depot_writes_total", "Writes of targets and ceilings sent to the store."),
		epochs:               newCounter("epochs_total", "Epochs started, one for each depot that was created or taken over."),
		leaseExpiries:        newCounter("lease_expiries_total", "Chargers whose exposure fell to their fallback because a lease ended."),
		assertionFailures:    newCounter("assertion_failures_total", "Failed checks, after each of which a depot started a new epoch."),
		refusals:             newCounter("refused_devices_total", "Connections refused because another device is bound to the charger id."),
		takeoverDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "takeover_fence_seconds", Help: "Time from an assignment of depots until 90% of their chargers had answered their fences, up to 1 s.",
			Buckets: prometheus.ExponentialBuckets(0.025, 2, 6),
		}),
	}
	getStage := c.config.Node.GetStageHistogram
	m.updateDurations, m.stepDurations, m.outboxDurations = getStage("session_update"), getStage("step"), getStage("outbox")
	m.confirmationDurations = getStage("confirmation")
	deliveries := factory.NewCounterVec(
		prometheus.CounterOpts{Name: metricPrefix + "deliveries_total", Help: "Grants and fences sent to gateways."}, []string{"lane"})
	for lane := range m.deliveries {
		m.deliveries[lane] = deliveries.WithLabelValues(strings.ToLower(strings.TrimPrefix(wire.Lane(lane).String(), "LANE_")))
	}
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: metricPrefix + "confirmation_age_seconds", Help: "Time since the start of the latest confirmation."},
		func() float64 { return c.session.getConfirmationAge().Seconds() })
	c.config.Node.Registry.MustRegister(prometheus.CollectorFunc(c.collectDepotGauges))
	return m
}

// depotGauges are sums over the owned depots.
var depotGauges = []struct {
	name, help string
	getValue   func(*wire.DepotSummary) int32
}{
	{"depots", "Depots owned.", func(*wire.DepotSummary) int32 { return 1 }},
	{"over_cap_depots", "Depots with a cap that is not enforced.", func(s *wire.DepotSummary) int32 { return min(s.OverCapCount, 1) }},
	{"chargers", "Chargers in the owned depots.", (*wire.DepotSummary).GetChargerCount},
	{"connected_chargers", "Chargers with a connection.", (*wire.DepotSummary).GetConnectedCount},
	{"unresponsive_chargers", "Chargers that count as a fixed load.", (*wire.DepotSummary).GetUnresponsiveCount},
	{"waiting_chargers", "Chargers whose exposure is below their target.", (*wire.DepotSummary).GetWaitingCount},
	{"draining_chargers", "Chargers that count at a former position.", (*wire.DepotSummary).GetDrainingCount},
}

func (c *Controller) collectDepotGauges(output chan<- prometheus.Metric) {
	summaries := c.summarizeDepots()
	for _, gauge := range depotGauges {
		var sum int32
		for _, summary := range summaries {
			sum += gauge.getValue(summary)
		}
		description := prometheus.NewDesc(metricPrefix+gauge.name, gauge.help, nil, nil)
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(sum))
	}
	collectOfflineGauges(summaries, output)
	// A controller that is cut off from the store has lost its depots, and their chargers, without knowing it.
	if c.checkReadiness() == nil {
		depotmetrics.CollectProblems(summaries, output)
		c.collectDepotLoads(summaries, output)
	}
}
