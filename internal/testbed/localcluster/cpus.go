package localcluster

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A starved node runs on one CPU for starvedRunTime of each starvedPeriod, as under a CPU quota of a tenth of a core.
const (
	starvedPeriod  = 100 * time.Millisecond
	starvedRunTime = 10 * time.Millisecond
)

// listAllowedCPUs returns the CPUs on which the calling thread may run, in ascending order.
func listAllowedCPUs() (cpus []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// divideCPUs gives the first serverCount allowed CPUs to the servers, and the others to the load.
func divideCPUs(serverCount int) (serverCPUs, loadCPUs []int, err error) {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return nil, nil, err
	}
	if serverCount < 1 || serverCount >= len(cpus) {
		return nil, nil, fmt.Errorf("--server-cpus %d must be between 1 and %d, since this process may use %d CPUs and the load needs one", serverCount, len(cpus)-1, len(cpus))
	}
	return cpus[:serverCount], cpus[serverCount:], nil
}

// reserveControllerCPUs takes them from those of the servers.
func (c *Cluster) reserveControllerCPUs() (err error) {
	cpus, count := c.serverCPUs, c.config.ControllerCount
	if cpus == nil && c.config.PinsControllers {
		cpus, err = listAllowedCPUs()
	}
	if err != nil || !c.config.PinsControllers || len(cpus) < 2*count {
		return err
	}
	if c.controllerCPUs, c.serverCPUs = cpus[:count], cpus[count:]; c.loadCPUs == nil {
		c.loadCPUs = c.serverCPUs
	}
	return nil
}

// pinThread takes a threadID of 0 for the calling thread.
func pinThread(threadID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(threadID, &set)
}

// pinProcess makes two passes, because a thread that starts during the first can inherit the former CPUs.
func pinProcess(processID int, cpus []int) error {
	for range 2 {
		threads, err := procfs.AllThreads(processID)
		if errors.Is(err, os.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := pinThread(thread.PID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %d to CPUs %v: %w", thread.PID, cpus, err)
			}
		}
	}
	return nil
}

// PinLoad moves the calling process to the CPUs that Config.ServerCPUCount leaves, until unpin.
func (c *Cluster) PinLoad() (unpin func() error, err error) {
	if c.loadCPUs == nil {
		return func() error { return nil }, nil
	}
	allCPUs, err := listAllowedCPUs()
	if err != nil {
		return nil, err
	}
	return func() error { return pinProcess(os.Getpid(), allCPUs) }, pinProcess(os.Getpid(), c.loadCPUs)
}

// Starve leaves the node's current process a tenth of one CPU, until endStarvation.
func (n *Node) Starve() (endStarvation func() error, err error) {
	p := n.getRunningProcess()
	if p == nil {
		return nil, fmt.Errorf("%s is not running", n.Name)
	}
	cpus := n.cpus
	if cpus == nil {
		if cpus, err = listAllowedCPUs(); err != nil {
			return nil, err
		}
	}
	if err := pinProcess(p.command.Process.Pid, cpus[n.port%len(cpus):][:1]); err != nil {
		return nil, err
	}
	ended, result := make(chan struct{}), make(chan error, 1)
	go func() { result <- p.throttle(ended) }()
	return sync.OnceValue(func() error {
		close(ended)
		return errors.Join(<-result, pinProcess(p.command.Process.Pid, cpus))
	}), nil
}

// throttle returns with the process running, once ended is closed or the process has exited.
func (p *process) throttle(ended <-chan struct{}) error {
	for !p.hasExited() {
		if err := p.sendSignal(syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(starvedPeriod - starvedRunTime)
		if err := p.sendSignal(syscall.SIGCONT); err != nil {
			return err
		}
		select {
		case <-ended:
			return nil
		case <-time.After(starvedRunTime):
		}
	}
	return nil
}
