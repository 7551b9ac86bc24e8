package api

import (
	"fmt"
	"os"
	"syscall"
)

// pollerProbe measures one pass through the runtime's queue of ready connections, in which a safety write cannot overtake.
// A byte in a pipe waits in that queue too. See journal/rest-api.md.
type pollerProbe struct {
	reader, writer *os.File
}

func newPollerProbe() (pollerProbe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return pollerProbe{}, fmt.Errorf("create the poller's probe: %w", err)
	}
	return pollerProbe{reader, writer}, nil
}

// waitForPoller returns after the connections that are ready now have been
// reported, or at once after close. A plain Read would find the byte without the poller.
func (p pollerProbe) waitForPoller() {
	raw, err := p.reader.SyscallConn()
	if err != nil {
		return
	}
	probe, isSent := make([]byte, 1), false
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if isSent {
			_, _ = syscall.Read(int(descriptor), probe)
			return true
		}
		_, err := p.writer.Write(probe)
		isSent = true
		return err != nil
	})
}

func (p pollerProbe) close() {
	p.reader.Close()
	p.writer.Close()
}
