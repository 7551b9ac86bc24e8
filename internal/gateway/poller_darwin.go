package gateway

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// waitTimeout bounds the time in which run notices that its context has ended.
const waitTimeout = 100 * time.Millisecond

// poller is a level-triggered kqueue.
type poller struct {
	descriptor int
}

func newPoller() (*poller, error) {
	descriptor, err := unix.Kqueue()
	return &poller{descriptor: descriptor}, os.NewSyscallError("kqueue", err)
}

// add watches descriptor until it is closed.
func (p *poller) add(descriptor int) error {
	change := unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD}
	_, err := unix.Kevent(p.descriptor, []unix.Kevent_t{change}, nil, nil)
	return os.NewSyscallError("kevent", err)
}

// run calls handle with batches of readable descriptors. It returns nil when ctx ends.
func (p *poller) run(ctx context.Context, handle func(descriptors []int)) error {
	var events [readBatchSize]unix.Kevent_t
	var descriptors [readBatchSize]int
	timeout := unix.NsecToTimespec(waitTimeout.Nanoseconds())
	for ctx.Err() == nil {
		eventCount, err := unix.Kevent(p.descriptor, nil, events[:], &timeout)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return os.NewSyscallError("kevent", err)
		}
		for index := range eventCount {
			descriptors[index] = int(events[index].Ident)
		}
		handle(descriptors[:eventCount])
	}
	return nil
}

func (p *poller) close() {
	_ = unix.Close(p.descriptor)
}

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return unix.Read(descriptor, buffer)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return unix.Write(descriptor, data)
}
