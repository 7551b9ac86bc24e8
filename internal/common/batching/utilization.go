package batching

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	sampleInterval = 100 * time.Millisecond
	// Scarcity is 0 up to spareUtilization, and 1 from scarceUtilization on. Above that, a thread usually waits longer
	// for a processor than for a batch.
	spareUtilization  = 0.55
	scarceUtilization = 0.80
	// smoothingFactor is the weight of one sample. Batching lowers the utilization that it follows, and with a larger
	// factor that feedback would overshoot.
	smoothingFactor = 0.15
	// minScarcity ends the decay.
	minScarcity = 0.1
)

// FollowUtilization adjusts the scarcity until ctx ends. It fails if the kernel's counters cannot be read.
func (p *Policy) FollowUtilization(ctx context.Context) error {
	var filter scarcityFilter
	previous, err := readCPUTimes()
	for err == nil && wait.Sleep(ctx, sampleInterval) == nil {
		var current cpuTimes
		if current, err = readCPUTimes(); err == nil {
			utilization := current.computeUtilization(previous, runtime.GOMAXPROCS(0))
			p.setScarcity(filter.addSample(utilization))
			p.busyPercent.Store(uint32(100 * utilization))
			previous = current
		}
	}
	return err
}

// ComputeScarcity takes the busy fraction of any resource for which batches queue.
func ComputeScarcity(utilization float64) float64 {
	return min(max((utilization-spareUtilization)/(scarceUtilization-spareUtilization), 0), 1)
}

type scarcityFilter struct {
	average float64
}

func (f *scarcityFilter) addSample(utilization float64) (scarcity float64) {
	if f.average += smoothingFactor * (ComputeScarcity(utilization) - f.average); f.average < minScarcity {
		return 0
	}
	return f.average
}

// cpuTimes has cumulative counters.
type cpuTimes struct {
	readAt         time.Time
	processSeconds float64
	// idleSeconds is by the number of each CPU on which the process may run. Unlike the busy times, which the kernel
	// samples at its ticks, it is exact.
	idleSeconds map[int]float64
}

func readCPUTimes() (cpuTimes, error) {
	var allowedCPUs unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowedCPUs); err != nil {
		return cpuTimes{}, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var processTime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &processTime); err != nil {
		return cpuTimes{}, fmt.Errorf("read the process's CPU time: %w", err)
	}
	statistics, err := os.ReadFile("/proc/stat")
	if err != nil {
		return cpuTimes{}, err
	}
	idleSeconds, err := parseIdleSeconds(string(statistics), &allowedCPUs)
	return cpuTimes{time.Now(), time.Duration(processTime.Nano()).Seconds(), idleSeconds}, err
}

// parseIdleSeconds reads the lines "cpuN user nice system idle iowait ..." of /proc/stat. Package procfs parses
// the whole file with fmt, which took 4% of a gateway's CPU.
func parseIdleSeconds(statistics string, allowedCPUs *unix.CPUSet) (map[int]float64, error) {
	// Linux reports these times in units of 10 ms on all architectures that Go supports.
	const ticksPerSecond = 100
	idleSeconds := make(map[int]float64, allowedCPUs.Count())
	for line := range strings.Lines(statistics) {
		name, times, _ := strings.Cut(line, " ")
		numberText, isCPU := strings.CutPrefix(name, "cpu")
		if !isCPU {
			break
		}
		number, err := strconv.Atoi(numberText)
		if err != nil || !allowedCPUs.IsSet(number) { // The first line is the sum.
			continue
		}
		fields := strings.Fields(times)
		if len(fields) < 5 {
			return nil, fmt.Errorf("/proc/stat has %d times for %s, expected at least 5", len(fields), name)
		}
		for _, field := range fields[3:5] {
			ticks, err := strconv.ParseUint(field, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("/proc/stat: %w", err)
			}
			idleSeconds[number] += float64(ticks) / ticksPerSecond
		}
	}
	return idleSeconds, nil
}

// computeUtilization returns the busy fraction of the allowed CPUs, or that of the process's own processorCount
// if it is higher. The runtime derives that count from a container's CPU limit.
func (t cpuTimes) computeUtilization(previous cpuTimes, processorCount int) float64 {
	elapsedSeconds := t.readAt.Sub(previous.readAt).Seconds()
	utilization := (t.processSeconds - previous.processSeconds) / elapsedSeconds / float64(processorCount)
	var idleSeconds, totalSeconds float64
	for number, seconds := range t.idleSeconds {
		if previousSeconds, wasAllowed := previous.idleSeconds[number]; wasAllowed {
			idleSeconds, totalSeconds = idleSeconds+seconds-previousSeconds, totalSeconds+elapsedSeconds
		}
	}
	if totalSeconds == 0 {
		return utilization
	}
	return max(utilization, 1-idleSeconds/totalSeconds)
}
