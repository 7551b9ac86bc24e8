package localcluster

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource consumption of one or more nodes.
type Usage struct {
	// CPUSeconds is user and system time since the cluster started, including
	// that of processes that have exited.
	CPUSeconds float64
	// KernelSeconds is the system time, and RunQueueSeconds the time for which threads were ready to run but had no CPU.
	// They and ContextSwitchCount cover only the processes that are running.
	KernelSeconds, RunQueueSeconds float64
	ContextSwitchCount             uint64
	// RSSBytes is the current resident memory.
	RSSBytes int64
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	u.CPUSeconds += other.CPUSeconds
	u.KernelSeconds += other.KernelSeconds
	u.RunQueueSeconds += other.RunQueueSeconds
	u.ContextSwitchCount += other.ContextSwitchCount
	u.RSSBytes += other.RSSBytes
	return u
}

// GetUsage returns the node's consumption.
func (n *Node) GetUsage() (Usage, error) {
	n.mutex.Lock()
	current, pastCPUTime := n.process, n.pastCPUTime
	n.mutex.Unlock()
	if current == nil {
		return Usage{}, nil
	}
	usage, err := current.getUsage()
	usage.CPUSeconds += pastCPUTime.Seconds()
	return usage, err
}

func (p *process) getUsage() (Usage, error) {
	usage, err := ReadProcessUsage(p.command.Process.Pid)
	if err == nil && !p.hasExited() {
		return usage, nil
	}
	// A child's entry in /proc disappears just before runProcess closes exited.
	select {
	case <-p.exited:
		return Usage{CPUSeconds: p.getFinalCPUTime().Seconds()}, nil
	case <-time.After(probeTimeout):
		return Usage{}, err
	}
}

// ReadProcessUsage returns the consumption of one running process.
func ReadProcessUsage(pid int) (Usage, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return Usage{}, err
	}
	usage := Usage{CPUSeconds: stat.CPUTime(), KernelSeconds: procfs.ProcStat{STime: stat.STime}.CPUTime(), RSSBytes: int64(stat.ResidentMemory())}
	for _, thread := range threads {
		// A thread that has just exited counts as zero.
		schedstat, _ := thread.Schedstat()
		usage.RunQueueSeconds += time.Duration(schedstat.WaitingNanoseconds).Seconds()
		usage.ContextSwitchCount += schedstat.RunTimeslices
	}
	return usage, nil
}

// GetUsage returns the sum over the nodes that have one of the roles, or over all
// nodes if no role is given.
func (c *Cluster) GetUsage(roles ...Role) (Usage, error) {
	var total Usage
	for _, node := range c.GetNodes(roles...) {
		usage, err := node.GetUsage()
		if err != nil {
			return Usage{}, fmt.Errorf("read usage of %s: %w", node.Name, err)
		}
		total = total.Add(usage)
	}
	return total, nil
}
