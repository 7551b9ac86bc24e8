package billing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// recorder collects the figures of each phase. An event counts in the phase in which it ends.
type recorder struct {
	mutex     sync.Mutex
	phases    []PhaseResult
	current   PhaseResult
	startedAt time.Time
	// The latencies are in milliseconds.
	answerLatencies, cutLatencies []float64
}

func (r *recorder) startPhase(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current, r.startedAt = PhaseResult{Name: name}, time.Now()
}

func (r *recorder) endPhase(status *client.BillingStatus) PhaseResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.Seconds, r.current.PendingCount = time.Since(r.startedAt).Seconds(), status.PendingCount
	r.current.AnswerMs, r.current.SafetyCutMs = summarizeLatencies(r.answerLatencies), summarizeLatencies(r.cutLatencies)
	r.phases, r.answerLatencies, r.cutLatencies = append(r.phases, r.current), nil, nil
	return r.current
}

func summarizeLatencies(latencies []float64) verify.Distribution {
	count := len(latencies)
	if count == 0 {
		return verify.Distribution{}
	}
	slices.Sort(latencies)
	return verify.Distribution{P50: latencies[count/2], P99: latencies[count*99/100], Max: latencies[count-1], Count: count}
}

func (r *recorder) recordAnswer(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answerLatencies = append(r.answerLatencies, latency.Seconds()*1000)
}

func (r *recorder) recordCut(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cutLatencies = append(r.cutLatencies, latency.Seconds()*1000)
}

func (r *recorder) sampleMemory(ctx context.Context, cluster *localcluster.Cluster) {
	for wait.Sleep(ctx, pollInterval) == nil {
		storeBytes, gatewayBytes := findHighestRSS(cluster, localcluster.RoleStore), findHighestRSS(cluster, localcluster.RoleGateway)
		r.mutex.Lock()
		r.current.StoreRSSBytes, r.current.GatewayRSSBytes = max(r.current.StoreRSSBytes, storeBytes), max(r.current.GatewayRSSBytes, gatewayBytes)
		r.mutex.Unlock()
	}
}

func findHighestRSS(cluster *localcluster.Cluster, role localcluster.Role) (highestBytes int64) {
	for _, node := range cluster.GetNodes(role) {
		usage, _ := node.GetUsage() // It fails for a node that has just been killed.
		highestBytes = max(highestBytes, usage.RSSBytes)
	}
	return highestBytes
}
