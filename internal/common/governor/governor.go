// Package governor runs a lightly loaded process on one processor (GOMAXPROCS=1),
// and on all of them during bursts and garbage collections. With one processor, Go
// wakes no other thread for a goroutine that has become ready, which is most of the
// cost of a small message. journal/wakeups.md has the measurements.
//
// Its state is global, because GOMAXPROCS is.
package governor

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

// ProcessorCount is GOMAXPROCS at start. Size worker pools by it.
var ProcessorCount = runtime.GOMAXPROCS(0)

const (
	samplePeriod = 10 * time.Millisecond
	// All processors stay in use for holdDuration after a sample that shows load,
	// and for burstDuration, about the length of a flip, after ExpectBurst.
	holdDuration  = 50 * time.Millisecond
	burstDuration = 250 * time.Millisecond
	// maxSchedulingDelay detects the saturation of a process that gets less than a
	// whole core from a busy host.
	maxSchedulingDelay = 4 * time.Millisecond
	// saturationCores in one period ends the serial state.
	saturationCores = 0.95
	// The process stays parallel while its moving average exceeds sustainedCores. On
	// one processor, the same work would take about 0.8 cores.
	sustainedCores      = 1.1
	averagedPeriodCount = 5
)

var process governor

type governor struct {
	mutex    sync.Mutex
	isSerial bool
	// taskCount is the number of calls of RunParallel in progress.
	taskCount    int
	burstEndTime time.Time
	holdEndTime  time.Time
	averageCores float64
}

// ExpectBurst switches to all processors at once. Call it before a large batch,
// which the governor would otherwise notice only after 10 to 20 ms.
func ExpectBurst() {
	process.update(func() { process.burstEndTime = time.Now().Add(burstDuration) })
}

// RunParallel calls task with all processors in use. On one processor, a long
// computation would delay other goroutines by a time slice of 10 ms or more.
func RunParallel(task func()) {
	process.update(func() { process.taskCount++ })
	defer process.update(func() { process.taskCount-- })
	task()
}

// update applies change under the mutex, and leaves the serial state if necessary.
func (g *governor) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	g.setSerialLocked(g.isSerial && g.isQuietLocked(time.Now()))
}

func (g *governor) isQuietLocked(now time.Time) bool {
	return g.taskCount == 0 && !now.Before(g.burstEndTime) && !now.Before(g.holdEndTime)
}

func (g *governor) setSerialLocked(isSerial bool) {
	if isSerial == g.isSerial {
		return
	}
	if g.isSerial = isSerial; isSerial {
		runtime.GOMAXPROCS(1)
	} else {
		runtime.GOMAXPROCS(ProcessorCount)
	}
}

// observeLoad takes the latest period's sample. Only it enters the serial state.
func (g *governor) observeLoad(now time.Time, usedCores float64, schedulingDelay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.averageCores += (usedCores - g.averageCores) / averagedPeriodCount
	if schedulingDelay > maxSchedulingDelay || g.averageCores > sustainedCores || g.isSerial && usedCores > saturationCores {
		g.holdEndTime = now.Add(holdDuration)
	}
	g.setSerialLocked(g.isQuietLocked(now))
}

// Run sets GOMAXPROCS until ctx ends. A process calls it at most once at a time.
func Run(ctx context.Context) {
	defer ExpectBurst()
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	for ctx.Err() == nil {
		startTime, startCPU := time.Now(), readCPUTime()
		dueTime := <-ticker.C
		runtime.Gosched() // A timer's goroutine otherwise overtakes the run queue.
		schedulingDelay := time.Since(dueTime)
		// A late tick is followed by a short period, in which one batch would look like saturation.
		usedCores := float64(readCPUTime()-startCPU) / float64(max(time.Since(startTime), samplePeriod))
		if runtime.GOMAXPROCS(0) < ProcessorCount && isCollectionNear() {
			RunParallel(runtime.GC)
			ticker.Reset(samplePeriod)
		}
		process.observeLoad(time.Now(), usedCores, schedulingDelay)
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
