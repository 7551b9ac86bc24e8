package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

// metrics holds the counters of events that the router does not see.
type metrics struct {
	fullHandshakes      prometheus.Counter
	resumedHandshakes   prometheus.Counter
	failedHandshakes    prometheus.Counter
	rejectedConnections prometheus.Counter
	overloadRefusals    prometheus.Counter
	unavailableRefusals prometheus.Counter
	evictions           prometheus.Counter
	brokenStreams       prometheus.Counter
	uplinkBatches       prometheus.Counter
	ignoredDatagrams    prometheus.Counter
	reauthentications   prometheus.Counter
	backlogSeconds      prometheus.Counter
}

func registerMetrics(registry prometheus.Registerer, g *gateway) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("ampgrant_gateway_", registry))
	registerRouterMetrics(factory, g)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	handshakes := factory.NewCounterVec(prometheus.CounterOpts{Name: "handshakes_total", Help: "TLS handshakes with chargers, by result."}, []string{"result"})
	refusals := factory.NewCounterVec(prometheus.CounterOpts{Name: "refused_handshakes_total", Help: "Connections closed before their handshake, by reason."}, []string{"reason"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "waiting_handshakes", Help: "Handshakes that wait for admission."},
		func() float64 { return float64(g.admission.queue.GetWaitingCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "handshake_rate_limit", Help: "Handshakes that may start in a second."},
		func() float64 { return float64(g.admission.limiter.Limit()) })
	return &metrics{
		overloadRefusals:    refusals.WithLabelValues("overload"),
		unavailableRefusals: refusals.WithLabelValues("unavailable"),
		evictions:           newCounter("evicted_connections_total", "Unauthenticated connections that were closed for a newer one at --max-connections."),
		fullHandshakes:      handshakes.WithLabelValues("full"),
		resumedHandshakes:   handshakes.WithLabelValues("resumed"),
		failedHandshakes:    handshakes.WithLabelValues("failed"),
		rejectedConnections: newCounter("rejected_connections_total", "Connections closed before the handshake because of --max-connections."),
		brokenStreams:       newCounter("broken_streams_total", "Streams to controllers that failed or timed out."),
		ignoredDatagrams:    newCounter("ignored_datagrams_total", "Datagrams that were invalid, repeated, of no session, or requests that were not accepted or not served in time."),
		reauthentications:   newCounter("reauthentications_total", "Connections and standby sessions that were closed after the revocation of a gateway."),
		backlogSeconds:      newCounter("backlog_seconds_total", "Time in which input or frames waited for a whole tick, or the process for a processor."),
		uplinkBatches:       newCounter("uplink_batches_total", "Messages sent to controllers."),
	}
}

func registerRouterMetrics(factory promauto.Factory, g *gateway) {
	addGauge := func(name, help string, get func(*routing.Router) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return float64(get(g.router))
		})
	}
	addGauge("connections", "Authenticated connections of chargers.", (*routing.Router).GetConnectionCount)
	addGauge("standby_sessions", "Standby sessions of chargers.", (*routing.Router).GetStandbyCount)
	addGauge("streams", "Open streams to controllers.", (*routing.Router).GetStreamCount)
	addGauge("queued_frames", "Frames that wait to be written to chargers.", (*routing.Router).GetQueuedFrameCount)

	addCounter := func(name, help string, labels prometheus.Labels, get func(routing.Counters) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return float64(get(g.router.GetCounters()))
		})
	}
	addCounter("received_frames_total", "Frames received from chargers.", nil,
		func(c routing.Counters) uint64 { return c.ReceivedFrames })
	addCounter("sent_frames_total", "Frames sent to chargers, heartbeats included.", nil,
		func(c routing.Counters) uint64 { return c.SentFrames })
	addCounter("superseded_deliveries_total", "Queued frames that a newer one replaced before they were sent.", nil,
		func(c routing.Counters) uint64 { return c.SupersededDeliveries })
	addCounter("dropped_deliveries_total", "Frames for a connection that was closed or attached to another controller, and spare ones during an overload.", nil,
		func(c routing.Counters) uint64 { return c.DroppedDeliveries })
	addCounter("superseded_statuses_total", "Statuses that were not relayed because a newer one had arrived.", nil,
		func(c routing.Counters) uint64 { return c.SupersededStatuses })
	for reason := range routing.CloseReasonCount {
		addCounter("closed_connections_total", "Authenticated connections that ended, by reason.", prometheus.Labels{"reason": reason.String()},
			func(c routing.Counters) uint64 { return c.Closes[reason] })
	}
}
