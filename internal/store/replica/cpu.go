package replica

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

// cpuTimes has cumulative counters, in seconds.
type cpuTimes struct {
	// threads has, by thread id, for how long each of the process's threads has run, and has waited for a processor.
	threads map[int]threadTimes
	// These cover the machine. A hypervisor steals time only from a processor that has work.
	busySeconds, stealSeconds float64
}

type threadTimes struct {
	runSeconds, waitSeconds float64
}

// runCPUChecks tells the core how much of its CPU time the process loses. Without the kernel's counters, the core knows only its missed ticks.
func (r *Replica) runCPUChecks() error {
	previous, err := readCPUTimes()
	for err == nil && wait.Sleep(r.lifetime, consensus.CPUWindowTimeouts*r.coreConfig.ElectionTimeout) == nil {
		var current cpuTimes
		if current, err = readCPUTimes(); err == nil {
			r.update(func() {
				r.core.RecordCPULoss(current.computeLossPercent(previous, r.config.Node.Batching.GetScarcity()))
			})
			previous = current
		}
	}
	if err != nil {
		r.config.Node.Logger.Warn("cannot measure the CPU time that this member loses", "error", err)
	}
	<-r.lifetime.Done()
	return nil
}

func readCPUTimes() (cpuTimes, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTimes{}, err
	}
	process, err := files.Self()
	if err != nil {
		return cpuTimes{}, err
	}
	threads, err := files.AllThreads(process.PID)
	if err != nil {
		return cpuTimes{}, err
	}
	machine, err := files.Stat()
	total := machine.CPUTotal
	times := cpuTimes{map[int]threadTimes{}, total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal}
	for _, thread := range threads {
		// A thread may have ended meanwhile.
		if scheduled, err := thread.Schedstat(); err == nil {
			times.threads[thread.PID] = threadTimes{time.Duration(scheduled.RunningNanoseconds).Seconds(), time.Duration(scheduled.WaitingNanoseconds).Seconds()}
		}
	}
	return times, err
}

// computeLossPercent returns the share of the time since previous in which a thread had work and did not run. Threads that wake each
// other wait for 40% of their time on a half idle machine too, so that waiting counts only as far as scarcity, from 0 to 1, says.
func (t cpuTimes) computeLossPercent(previous cpuTimes, scarcity float64) uint32 {
	var runSeconds, waitSeconds float64
	for id, thread := range t.threads {
		runSeconds += thread.runSeconds - previous.threads[id].runSeconds
		waitSeconds += thread.waitSeconds - previous.threads[id].waitSeconds
	}
	computeShare := func(lost, served float64) float64 {
		if lost <= 0 {
			return 0
		}
		return lost / (lost + max(served, 0))
	}
	waitShare := scarcity * computeShare(waitSeconds, runSeconds)
	stealShare := computeShare(t.stealSeconds-previous.stealSeconds, t.busySeconds-previous.busySeconds)
	return uint32(100 * (1 - (1-waitShare)*(1-stealShare)))
}
