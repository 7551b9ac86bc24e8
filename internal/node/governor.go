package node

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

// ProcessorCount is GOMAXPROCS at start. Size worker pools by it, since
// Options.SaveCPU lowers GOMAXPROCS while the node is lightly loaded.
var ProcessorCount = runtime.GOMAXPROCS(0)

const (
	// saveCPUBatchInterval is Node.BatchInterval with Options.SaveCPU. The
	// runtime's timers resolve nothing shorter.
	saveCPUBatchInterval = time.Millisecond

	governorPeriod = 10 * time.Millisecond
	// parallelHold is how long all processors stay in use after a saturated period.
	parallelHold = 50 * time.Millisecond
	// The same work costs nearly twice the CPU on several processors as on one,
	// so saturation means more than one core in that state.
	serialSaturationCores   = 0.95
	parallelSaturationCores = 1.8
)

// governor decides when a process needs more than one processor. With one, Go
// wakes no other thread to run a goroutine that has become ready.
type governor struct {
	isParallel    bool
	parallelUntil time.Time
}

// observe takes the CPU use of the latest period and updates isParallel.
func (g *governor) observe(now time.Time, usedCores float64) {
	if usedCores > parallelSaturationCores || !g.isParallel && usedCores > serialSaturationCores {
		g.parallelUntil = now.Add(parallelHold)
	}
	g.isParallel = now.Before(g.parallelUntil)
}

// runGovernor sets GOMAXPROCS until ctx ends.
func runGovernor(ctx context.Context) {
	defer runtime.GOMAXPROCS(ProcessorCount)
	ticker := time.NewTicker(governorPeriod)
	defer ticker.Stop()
	g := governor{isParallel: true}
	for ctx.Err() == nil {
		startTime, startCPU := time.Now(), readCPUTime()
		<-ticker.C
		g.observe(time.Now(), float64(readCPUTime()-startCPU)/float64(time.Since(startTime)))
		if g.isParallel {
			runtime.GOMAXPROCS(ProcessorCount)
			continue
		}
		if isCollectionNear() {
			// On one processor, the collector would run in slices of 10 ms.
			runtime.GOMAXPROCS(ProcessorCount)
			runtime.GC()
			ticker.Reset(governorPeriod)
		}
		runtime.GOMAXPROCS(1)
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// isCollectionNear reports whether the heap is two thirds of the way to its goal.
// The runtime starts a collection from 70%.
func isCollectionNear() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	liveBytes, goalBytes, heapBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return heapBytes > liveBytes/3+goalBytes/3*2
}
