package gateway

import (
	"context"
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/socket"
)

// poller is a level-triggered epoll instance. It is itself registered with the
// runtime's network poller, so waiting occupies no thread, and the thread that
// reads the chargers' frames can go on to relay them.
type poller struct {
	descriptor int
	file       *os.File
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only a non-blocking descriptor.
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(descriptor))
	}
	return &poller{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}, nil
}

// add watches descriptor until it is closed.
func (p *poller) add(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// run calls handle with batches of readable descriptors. It returns nil when ctx ends.
func (p *poller) run(ctx context.Context, handle func(descriptors []int)) error {
	raw, err := p.file.SyscallConn()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = p.file.SetReadDeadline(time.Now()) })()
	var events [readBatchSize]unix.EpollEvent
	var descriptors [readBatchSize]int
	var waitErr error
	err = raw.Read(func(uintptr) (isDone bool) {
		for ctx.Err() == nil {
			var eventCount int
			eventCount, waitErr = socket.CallNonblocking(unix.SYS_EPOLL_PWAIT, p.descriptor, unsafe.Pointer(&events), len(events))
			if eventCount == 0 {
				return waitErr != nil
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
	return errors.Join(err, os.NewSyscallError("epoll_pwait", waitErr))
}

func (p *poller) close() {
	p.file.Close()
}
