package node

import (
	"context"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// startBatching returns the function that stops following the load. Only a server adjusts its collector.
func (n *Node) startBatching(role pki.Role) (stop func()) {
	n.Batching = batching.NewPolicy(0)
	n.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ampgrant_cpu_scarcity",
		Help: "How long the node waits to collect batches: 0 with spare processors, and 1 at the longest intervals.",
	}, n.Batching.GetScarcity))
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		if err := n.Batching.FollowUtilization(ctx); err != nil {
			n.Logger.Warn("batching does not follow the CPU's utilization", "error", err)
		}
	}()
	if role != "" {
		go adjustHeapHeadroom(ctx, n.Batching)
	}
	if n.processorRequests = make(chan struct{}, 1); !hasCPUQuota() {
		go serveProcessorRequests(ctx, n.processorRequests, runtime.GOMAXPROCS)
	}
	return cancel
}
