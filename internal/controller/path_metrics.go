package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

type pathMetrics struct {
	reroutedFrames prometheus.Counter
}

func newPathMetrics(c *Controller) pathMetrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, c.config.Node.Registry))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "silent_gateways", Help: "Gateways with an open stream that do not answer pings."}, c.countSilentGateways)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "two_path_chargers", Help: "Chargers that can be reached through two gateways."}, c.countTwoPathChargers)
	return pathMetrics{
		reroutedFrames: factory.NewCounter(prometheus.CounterOpts{Name: "rerouted_frames_total", Help: "Unanswered frames sent again because their path ended or went silent."}),
	}
}

func (c *Controller) countSilentGateways() (count float64) {
	for _, r := range c.listRelays() {
		if r.IsSilent() {
			count++
		}
	}
	return count
}

func (c *Controller) countTwoPathChargers() (count float64) {
	for _, d := range c.listDepots() {
		d.useReconciler(func(*reconciler.Reconciler) {
			for index := range d.paths {
				if d.paths[index].HasTwoPaths() {
					count++
				}
			}
		})
	}
	return count
}
