package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// spareProcessorCount exceeds the long tasks that one token's requests can start outside any slot.
	spareProcessorCount = 8
	// spareProcessorDuration keeps the changes rare, since each stops the world.
	spareProcessorDuration = 10 * time.Second
)

// RequestSpareProcessors announces long tasks, and does not block. GOMAXPROCS is then raised for some seconds.
//
// The runtime notices network input promptly only on an idle processor, and otherwise runs each step of a request
// after the 10 ms time slices of all long tasks. The kernel prefers a thread that has slept. See journal/write-path.md.
func (n *Node) RequestSpareProcessors() {
	wait.Notify(n.processorRequests)
}

// serveProcessorRequests returns when ctx ends. setCount is runtime.GOMAXPROCS.
func serveProcessorRequests(ctx context.Context, requests <-chan struct{}, setCount func(int) (previousCount int)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-requests:
		}
		configuredCount := setCount(setCount(0) + spareProcessorCount)
		for wait.Sleep(ctx, spareProcessorDuration) == nil && len(requests) > 0 {
			<-requests
		}
		setCount(configuredCount)
	}
}

// hasCPUQuota reports whether the runtime follows a container's limit. More threads would use up the quota
// early, and the kernel would then stop all of them.
func hasCPUQuota() bool {
	return os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < runtime.NumCPU()
}
