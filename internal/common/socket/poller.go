package socket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PollBatchSize bounds the descriptors in one batch of Run.
const PollBatchSize = 64

// Poller is a level-triggered epoll instance. The runtime's network poller waits
// for it, so waiting occupies no thread, and the thread that reads the sockets can go on
// to handle their data.
type Poller struct {
	descriptor int
	// notifier is a second epoll instance, which reports the first only while the
	// reader waits for it. If the runtime watched the first, each frame would wake
	// a thread, also while the reader is busy or asleep.
	notifier *os.File
}

// NewPoller returns a Poller that watches nothing. The caller closes it.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	notifier, err := newNotifier(descriptor)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create epoll notifier: %w", err), unix.Close(descriptor))
	}
	return &Poller{descriptor: descriptor, notifier: notifier}, nil
}

func newNotifier(watchedDescriptor int) (*os.File, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	// os.NewFile registers only a non-blocking descriptor.
	err = errors.Join(unix.SetNonblock(descriptor, true), unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, watchedDescriptor, &unix.EpollEvent{}))
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "epoll"), nil
}

// Events is a set of conditions for which a Poller reports a descriptor. An error or a hang-up meets each of them.
type Events uint32

// The conditions.
const (
	Readable Events = unix.EPOLLIN
	Writable Events = unix.EPOLLOUT
)

// Add watches descriptor for Readable until it is closed.
func (p *Poller) Add(descriptor int) error {
	return p.ChangeEvents(descriptor, 0, Readable)
}

// ChangeEvents replaces the events for which descriptor is watched. Either set may be empty.
func (p *Poller) ChangeEvents(descriptor int, previous, next Events) error {
	operation := unix.EPOLL_CTL_MOD
	switch {
	case previous == next:
		return nil
	case previous == 0:
		operation = unix.EPOLL_CTL_ADD
	case next == 0:
		operation = unix.EPOLL_CTL_DEL
	}
	event := unix.EpollEvent{Events: uint32(next), Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, operation, descriptor, &event))
}

// Run calls handle with batches of ready descriptors. It returns nil when ctx ends.
func (p *Poller) Run(ctx context.Context, handle func(descriptors []int)) error {
	return p.RunBatches(ctx, PollBatchSize, handle)
}

// RunBatches is Run with up to batchSize descriptors in a batch.
func (p *Poller) RunBatches(ctx context.Context, batchSize int, handle func(descriptors []int)) error {
	raw, err := p.notifier.SyscallConn()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = p.notifier.SetReadDeadline(time.Now()) })()
	events, descriptors := make([]unix.EpollEvent, batchSize), make([]int, batchSize)
	var callErr error
	err = raw.Read(func(notifier uintptr) (isDone bool) {
		// Consuming the notifier's event disarms it.
		_, callErr = pollEvents(int(notifier), events)
		for callErr == nil && ctx.Err() == nil {
			var eventCount int
			eventCount, callErr = pollEvents(p.descriptor, events)
			if eventCount == 0 {
				callErr = errors.Join(callErr, p.armNotifier(notifier))
				return callErr != nil
			}
			for index := range eventCount {
				descriptors[index] = int(events[index].Fd)
			}
			handle(descriptors[:eventCount])
		}
		return true
	})
	if ctx.Err() != nil {
		return nil
	}
	return errors.Join(err, os.NewSyscallError("epoll", callErr))
}

func pollEvents(descriptor int, events []unix.EpollEvent) (eventCount int, err error) {
	return CallNonblocking(unix.SYS_EPOLL_PWAIT, descriptor, unsafe.Pointer(&events[0]), len(events))
}

// armNotifier makes notifier report the poller once. It is a raw call for the
// same reason as CallNonblocking.
func (p *Poller) armNotifier(notifier uintptr) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, notifier, unix.EPOLL_CTL_MOD, uintptr(p.descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// Close must not be called during Run.
func (p *Poller) Close() {
	p.notifier.Close()
	unix.Close(p.descriptor)
}
