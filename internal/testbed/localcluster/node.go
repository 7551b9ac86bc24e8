package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// terminateTimeout is how long a node may take to drain after SIGTERM.
const terminateTimeout = 20 * time.Second

// Node is one node of the cluster, across restarts of its process. Its fields
// do not change once it has started, and its methods are safe for concurrent use.
type Node struct {
	Name string
	Role Role
	// ListenAddress is where the node listens. Address is what other nodes
	// dial; it differs only with Config.StartProxy or Config.Zones.
	ListenAddress, Address string
	// DepotID is set for a site.
	DepotID string
	// OCPPAddress is a gateway's or a site's listener for OCPP chargers.
	OCPPAddress string
	// SourceAddress is the node's own, in 127.1.0.0/16. A proxy tells its clients
	// apart by it, and simulators do not compete for source ports.
	SourceAddress string
	// Zone is 0 for a simulator, and without Config.Zones. A server with a zone has a SourceAddress from that package.
	Zone int
	// MonitorURL is the base of /healthz, /readyz and /debug/pprof.
	MonitorURL string
	// MetricsURL is MonitorURL with the path /metrics.
	MetricsURL string
	// LogFile receives the output of all the node's processes.
	LogFile string
	// DataDirectory is set for stores, sites and simulators, RuntimeDirectory for stores.
	DataDirectory, RuntimeDirectory string
	// Command is the binary and its arguments.
	Command []string

	port, monitorPort int
	// dialedHost is set with Zone.
	dialedHost       string
	environment      []string
	onUnexpectedExit func(*Node, error)
	// cpus is nil if the node may use all that this process may.
	cpus []int

	mutex   sync.Mutex
	process *process
	// pastCPUTime is the total of the processes before the current one.
	pastCPUTime time.Duration
}

// process is one run of a node.
type process struct {
	command    *exec.Cmd
	isStopping atomic.Bool
	isPaused   atomic.Bool
	// exited is closed once exitErr and command.ProcessState are set.
	exited  chan struct{}
	exitErr error
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) getFinalCPUTime() time.Duration {
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}

// Start starts the node's process. It does not wait for readiness.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil && !n.process.hasExited() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Env = n.environment
	command.Stdout, command.Stderr = logFile, logFile
	// In its own process group, a node does not get the terminal's SIGINT, so
	// that Stop can end the nodes in order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	next := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go n.runProcess(next, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	if n.process != nil {
		n.pastCPUTime += n.process.getFinalCPUTime()
	}
	n.process = next
	return nil
}

// runProcess holds its thread for the life of the child, because Linux sends
// Pdeathsig when the parent thread exits, not the parent process. A pinned thread
// then ends. Any other is kept, since it may be the parent of another package's child.
func (n *Node) runProcess(p *process, started chan<- error) {
	runtime.LockOSThread()
	var err error
	if n.cpus != nil {
		err = pinThread(0, n.cpus)
	} else {
		defer runtime.UnlockOSThread()
	}
	if err == nil {
		err = p.command.Start()
	}
	started <- err
	if err != nil {
		return
	}
	defer close(p.exited)
	p.exitErr = p.command.Wait()
	if !p.isStopping.Load() && n.onUnexpectedExit != nil {
		n.onUnexpectedExit(n, errors.New(p.command.ProcessState.String()))
	}
}

// getRunningProcess returns nil if the node is down.
func (n *Node) getRunningProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil || n.process.hasExited() {
		return nil
	}
	return n.process
}

// GetPID returns the process id, or 0 if the node is down.
func (n *Node) GetPID() int {
	if p := n.getRunningProcess(); p != nil {
		return p.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool {
	return n.getRunningProcess() != nil
}

// IsPaused reports whether the node's process is stopped by Pause.
func (n *Node) IsPaused() bool {
	p := n.getRunningProcess()
	return p != nil && p.isPaused.Load()
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the node is down.
func (n *Node) Kill() error {
	p := n.getRunningProcess()
	if p == nil {
		return nil
	}
	p.isStopping.Store(true)
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return fmt.Errorf("kill %s: %w", n.Name, err)
	}
	<-p.exited
	return nil
}

// Terminate sends SIGTERM and waits for the exit. It returns an error if the node
// exits with a failure or has to be killed. It does nothing if the node is down.
func (n *Node) Terminate() error {
	p := n.getRunningProcess()
	if p == nil {
		return nil
	}
	p.isStopping.Store(true)
	if err := errors.Join(p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)); err != nil {
		return fmt.Errorf("terminate %s: %w", n.Name, err)
	}
	select {
	case <-p.exited:
		if p.exitErr != nil {
			return fmt.Errorf("%s failed after SIGTERM (log: %s): %w", n.Name, n.LogFile, p.exitErr)
		}
		return nil
	case <-time.After(terminateTimeout):
		return errors.Join(fmt.Errorf("%s did not exit within %s of SIGTERM (log: %s)", n.Name, terminateTimeout, n.LogFile), n.Kill())
	}
}

// Restart kills the node if it is running, and starts it. It does not wait for
// readiness.
func (n *Node) Restart() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return n.Start()
}

// Pause sends SIGSTOP and waits until it has taken effect.
func (n *Node) Pause() error {
	return n.setPaused(true, syscall.SIGSTOP)
}

// Resume sends SIGCONT.
func (n *Node) Resume() error {
	return n.setPaused(false, syscall.SIGCONT)
}

func (n *Node) setPaused(isPaused bool, signal syscall.Signal) error {
	p := n.getRunningProcess()
	if p == nil {
		return fmt.Errorf("%s is not running", n.Name)
	}
	p.isPaused.Store(isPaused)
	if err := p.sendSignal(signal); err != nil {
		return err
	}
	// The other threads run on until the one that receives SIGSTOP is scheduled.
	for p.isPaused.Load() && !p.hasExited() && p.hasUnstoppedThread() {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// hasUnstoppedThread ignores threads in uninterruptible sleep, which stop before they return to user mode.
func (p *process) hasUnstoppedThread() bool {
	threads, _ := procfs.AllThreads(p.command.Process.Pid) // An exited process has none.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S")
	})
}

// sendSignal succeeds if the process has just exited.
func (p *process) sendSignal(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
