package sim

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/deadlines"
)

const (
	// Deadlines are rounded up, so that those of many devices share a wake-up. The coarse
	// resolution is for the periodic ones, and stays below 1% of their delay.
	fineResolution, coarseResolution = time.Millisecond, 8 * time.Millisecond
	minCoarseDelay                   = time.Second
)

// timers has the deadlines of all devices, and a timerfd that is readable while one is due.
type timers struct {
	epoch      time.Time
	descriptor int
	queue      deadlines.Queue[*device]
	// armMutex orders the settings of the timerfd.
	armMutex sync.Mutex
}

func newTimers() (*timers, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return &timers{epoch: time.Now(), descriptor: descriptor}, os.NewSyscallError("timerfd_create", err)
}

func (t *timers) schedule(d *device, now, deadline time.Time) {
	resolution := fineResolution
	if deadline.Sub(now) >= minCoarseDelay {
		resolution = coarseResolution
	}
	if t.queue.Schedule(&d.timer, (deadline.Sub(t.epoch) + resolution).Truncate(resolution)) {
		t.armDescriptor()
	}
}

// armDescriptor also clears an expiry. It is a raw call for the same reason as socket.CallNonblocking.
func (t *timers) armDescriptor() {
	t.armMutex.Lock()
	defer t.armMutex.Unlock()
	var setting unix.ItimerSpec
	if earliest, exists := t.queue.GetEarliest(); exists {
		setting.Value = unix.NsecToTimespec(int64(max(earliest-time.Since(t.epoch), 1)))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // Its arguments are valid.
}

func (t *timers) hasDueTimer(minLateness time.Duration) bool {
	earliest, exists := t.queue.GetEarliest()
	return exists && earliest <= time.Since(t.epoch)-minLateness
}

// fireTimers updates up to maxCount devices whose deadlines are at least minLateness ago, and reports whether it has reached that count.
// With a minLateness, input may be waiting, so each device first reads its connection. The caller then calls armDescriptor.
func (t *timers) fireTimers(maxCount int, minLateness time.Duration, buffers *readBuffers) (isFull bool) {
	for range maxCount / len(buffers.dueDevices) {
		due := t.queue.AppendDue(buffers.dueDevices[:0], time.Since(t.epoch)-minLateness)
		prefetch.Nodes(due)
		for _, d := range due {
			if minLateness > 0 {
				d.readFrames(buffers)
			}
			// The device has left the queue, so its next deadline must be scheduled whatever it is.
			d.update(func(time.Time) { d.timerDeadline = time.Time{} })
		}
		if len(due) < len(buffers.dueDevices) {
			return false
		}
	}
	return true
}
